package groups_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
	"tidewatch.example/tidewatch/internal/testing/long"
)

var (
	firstRun = flag.Uint64("first-run", 0, "the first seed of the random runs with groups")
	runs     = flag.Uint64("runs", long.Count[uint64](3, 1), "how many seeds it tries")
)

// Real replicas write, grant, revoke, withdraw, tighten a policy, go offline, and start again narrowed
// or from a backup. Each claim to be synced or acknowledged is checked, and in the end they must agree.
func TestRandomRunsWithGroups(t *testing.T) {
	for seed := *firstRun; seed < *firstRun+*runs; seed++ {
		fakeclock.Run(t, fmt.Sprint(seed), func(t *testing.T) {
			fakeclock.Parallel(t)
			r := newRandomRun(t, seed)
			for range 60 {
				r.step()
			}
			r.finish()
		})
	}
}

// A lead's grant is in the root, and the others' are in their groups. The policy bars the ids that end in some digit.
const randomSchema = `
	CREATE ROLE steward GRANTED BY founder;
	CREATE ROLE lead GRANTED BY steward ALLOWANCE 500 MB, 200 MB IN ROOT;
	CREATE ROLE foreman GRANTED BY lead ALLOWANCE 5 MB;
	CREATE ROLE clerk GRANTED BY foreman ALLOWANCE 100 KB;
	CREATE TABLE notes (id INTEGER PRIMARY KEY);
	CREATE TABLE tasks (org TEXT, id INTEGER, PRIMARY KEY (org, id)) PARTITION BY (org);
	CREATE POLICY anything ON notes USING (has_role('lead'));
	CREATE POLICY most ON tasks USING (has_role('clerk', org)) WITH CHECK (id %% 10 <> %d);`

var (
	randomRoles  = []string{"steward", "lead", "foreman", "clerk"}
	randomGroups = []string{"east", "north", "south"}
)

type randomDevice struct {
	*tidewatch.DB
	dir, backup string
	options     tidewatch.Options
	paused      bool
	restored    bool // so it may have lost what it acknowledged

	// These are about all that has happened to it, whether or not that still stands.
	scopes     []string
	granters   []*randomDevice
	wasRevoked bool
	hasActed   bool // it has granted, revoked, withdrawn or submitted
}

type randomWrite struct {
	op     tidewatch.ID
	group  string
	author *randomDevice
	id     int
}

type randomRun struct {
	t           *testing.T
	random      *rand.Rand
	hub         *randomDevice
	devices     []*randomDevice // all but the hub
	writes      []randomWrite
	revocations []tidewatch.ID
	barriers    []tidewatch.ID // revocations, withdrawals and policy changes

	barredDigits []int
	claims       *claims // nil unless every claim is checked
}

func pick[T any](r *randomRun, among []T) T { return among[r.random.IntN(len(among))] }

func newRandomRun(t *testing.T, seed uint64) *randomRun {
	r := &randomRun{t: t, random: rand.New(rand.NewPCG(seed, 0))}
	options := tidewatch.Options{Listen: []string{"127.0.0.1:0"}, AnyPort: true, NoDiscovery: true}
	r.hub = &randomDevice{dir: t.TempDir(), options: options}
	options.DB = must(tidewatch.Init(r.hub.dir, fmt.Sprintf(randomSchema, 10)))
	r.open(r.hub)
	for _, grant := range [][2]string{{"steward", "*"}, {"lead", "*"}, {"lead", "north"}, {"foreman", "north"}, {"clerk", "north"}, {"clerk", "south"}} {
		d := &randomDevice{dir: t.TempDir(), options: options}
		granter := r.hub
		if len(r.devices) > 0 {
			granter = r.devices[r.random.IntN(len(r.devices))]
		}
		g := tidewatch.Grant{Key: must(tidewatch.DeviceKey(d.dir)), Role: grant[0], Scope: grant[1]}
		granted, err := granter.Grant(t.Context(), g)
		if err != nil {
			granted = must(r.hub.Grant(t.Context(), g))
		}
		Await(t, r.hub.DB, granted)
		d.scopes, d.granters, granter.hasActed = []string{g.Scope}, []*randomDevice{granter}, true
		d.options.Peers = slices.Concat(r.hub.options.Listen, granter.options.Listen)
		r.open(d)
		must(0, d.Ready(t.Context()))
		r.devices = append(r.devices, d)
	}
	return r
}

func (r *randomRun) open(d *randomDevice) {
	db := must(tidewatch.Open(d.dir, d.options))
	r.t.Cleanup(func() { db.Close() })
	d.DB, d.paused, d.options.Listen = db, false, must(db.Status()).Addrs[:1]
}

func (r *randomRun) note(d *randomDevice, what string, result tidewatch.Result, err error) {
	r.t.Logf("%s: %s: %.12v %v", d.Key().Short(), what, result.Op, err)
}

func (r *randomRun) noteBarrier(d *randomDevice, what string, result tidewatch.Result, err error) {
	r.note(d, what, result, err)
	d.hasActed = d.hasActed || err == nil
	r.barriers = append(r.barriers, result.Ops...)
	if result.Op != nil {
		r.barriers = append(r.barriers, *result.Op)
	}
}

// step has some device try something. Much of that is refused, which is of no interest.
func (r *randomRun) step() {
	ctx, actor, other := r.t.Context(), pick(r, append([]*randomDevice{r.hub}, r.devices...)), pick(r, r.devices)
	switch choice := r.random.IntN(20); {
	case choice < 7:
		r.write(actor)
	case choice < 10:
		g := tidewatch.Grant{Key: other.Key(), Role: pick(r, randomRoles[1:]), Scope: pick(r, randomGroups)}
		result, err := actor.Grant(ctx, g)
		r.note(actor, fmt.Sprint("grant ", g.Key.Short(), " ", g.Role, " ", g.Scope), result, err)
		if err == nil {
			other.scopes, other.granters, actor.hasActed = append(other.scopes, g.Scope), append(other.granters, actor), true
		}
	case choice < 12:
		revocation := tidewatch.Revocation{Key: other.Key(), KeepNone: r.random.IntN(2) == 0}
		result, err := actor.Revoke(ctx, revocation)
		r.noteBarrier(actor, fmt.Sprint("revoke ", other.Key().Short(), " ", revocation.KeepNone), result, err)
		other.wasRevoked = other.wasRevoked || err == nil
		if err == nil && result.Op != nil {
			r.revocations = append(r.revocations, *result.Op)
		}
	case choice < 14 && len(r.revocations) > 0:
		revocation := pick(r, r.revocations)
		result, err := actor.Do(ctx, tidewatch.Action{Withdraw: &revocation})
		r.noteBarrier(actor, "withdraw "+revocation.Short(), result, err)
	case choice == 14:
		r.propose(other)
	case choice < 17:
		r.togglePause(other)
	case choice == 17:
		r.restart(other)
	default:
		r.checkAcknowledgements()
	}
	time.Sleep(time.Duration(r.random.IntN(100)) * time.Millisecond)
}

func (r *randomRun) togglePause(d *randomDevice) {
	d.paused = !d.paused
	r.note(d, fmt.Sprint("pause ", d.paused), tidewatch.Result{}, nil)
	if d.paused {
		must(0, d.Pause())
		return
	}
	r.claims.beforeLinking(d)
	must(0, d.Resume())
	r.claims.watch(d)
}

// awaitStart waits until a device answers. One that the run has restored, and that knows it, needs the devices to which it has been linked, since
// any of those may alone have its later write. The paused ones among them come back for just that long.
func (r *randomRun) awaitStart(d *randomDevice) {
	dials := func(from, to *randomDevice) bool { return slices.Contains(from.options.Peers, to.options.Listen[0]) }
	var resumed []*randomDevice
	for began := time.Now(); d.CatchingUp() != nil; time.Sleep(time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			r.t.Fatalf("%s does not answer, though its peers are back: %v", d.Key().Short(), d.CatchingUp())
		}
		for _, peer := range r.devices {
			if d.restored && peer.paused && (dials(d, peer) || dials(peer, d)) && time.Since(began) > limit.CatchUpPatience && d.IsPartlyRestored() {
				r.togglePause(peer)
				resumed = append(resumed, peer)
			}
		}
	}
	for _, peer := range resumed {
		r.togglePause(peer)
	}
}

func (r *randomRun) write(d *randomDevice) {
	group, id := pick(r, append([]string{""}, randomGroups...)), r.random.IntN(1e9)
	if groups := r.read(d, `SELECT 1`).Groups; len(groups) > 0 && groups[0] != "*" {
		group = pick(r, groups)
	}
	sql, args := `INSERT INTO tasks VALUES (?, ?)`, []any{group, id}
	if group == "" {
		sql, args = `INSERT INTO notes VALUES (?)`, args[1:]
	}
	result, err := d.Exec(r.t.Context(), sql, args...)
	r.note(d, fmt.Sprint("write ", args), result, err)
	if err == nil {
		r.writes = append(r.writes, randomWrite{*result.Op, group, d, id})
	}
}

// propose has the founder change the policy or revoke a device, and submits that at two replicas.
func (r *randomRun) propose(d *randomDevice) {
	digit := r.random.IntN(10)
	action := tidewatch.Action{Schema: fmt.Sprintf(randomSchema, digit)}
	if r.random.IntN(2) == 0 {
		action = tidewatch.Action{Revoke: &tidewatch.Revocation{Key: d.Key(), KeepNone: true}}
		d.wasRevoked = true
	} else {
		r.barredDigits = append(r.barredDigits, digit)
	}
	proposal, err := r.hub.Propose(r.t.Context(), action)
	if err != nil {
		return
	}
	for _, at := range []*randomDevice{r.hub, pick(r, r.devices)} {
		result, err := at.Submit(r.t.Context(), proposal.File)
		r.noteBarrier(at, fmt.Sprint("submit ", action.Revoke), result, err)
	}
}

func (r *randomRun) read(d *randomDevice, sql string, args ...any) tidewatch.Rows {
	return must(d.Read(r.t.Context(), tidewatch.Query{SQL: sql, Args: args, Stale: true}))
}

func (r *randomRun) holds(d *randomDevice, id tidewatch.ID) bool {
	return second(d.StaleOp(r.t.Context(), id)) == nil
}

func (r *randomRun) isLiveAtHub(id tidewatch.ID) bool {
	o, err := r.hub.Op(r.t.Context(), id)
	return err == nil && o.Status != tidewatch.Cancelled
}

// restart may narrow a device, or restore it. If it is then synced, it must have what the hub had before.
func (r *randomRun) restart(d *randomDevice) {
	if d.backup != "" {
		r.claims.beforeRestore(d)
	}
	must(0, d.Close())
	r.claims.beforeLinking(d)
	d.options.Follow = nil
	if r.random.IntN(2) == 0 {
		d.options.Follow = []string{pick(r, randomGroups)}
	}
	if d.backup == "" {
		d.backup = BackUp(r.t, d.dir)
	} else {
		d.dir, d.backup, d.restored = d.backup, "", true
	}
	had := slices.DeleteFunc(slices.Clone(r.writes), func(w randomWrite) bool { return !r.isLiveAtHub(w.op) })
	inFlight := slices.DeleteFunc(slices.Clone(r.barriers), func(id tidewatch.ID) bool { return r.holds(r.hub, id) })
	scopesBefore, began := r.scopesOf(d), time.Now()
	r.open(d)
	r.note(d, fmt.Sprint("restart ", d.options.Follow, d.backup == ""), tidewatch.Result{}, nil)
	r.claims.watch(d)
	r.awaitStart(d)

	// A device may give up on a hub that is slow to answer, and be synced with another member.
	mayHaveGivenUp := time.Since(began) >= limit.CatchUpPatience
	status, answer := must(d.Status()), r.read(d, `SELECT 1`)
	isServedByHub := slices.ContainsFunc(status.Peers, func(p tidewatch.Peer) bool {
		return p.Key == r.hub.Key() && p.Refusal == "" && (p.CaughtUp || !mayHaveGivenUp)
	})
	if !answer.Synced || !isServedByHub {
		return
	}
	for _, w := range had {
		covers := func(groups []string) bool {
			return w.group == "" || slices.Contains(groups, w.group) || slices.Contains(groups, "*")
		}
		isClaimed := covers(answer.Groups) && !slices.Contains(answer.UnsyncedGroups, w.group)
		if !isClaimed || !covers(scopesBefore) || r.holds(d, w.op) {
			continue
		}
		if r.hubHasSeenEveryState(d, inFlight) && covers(r.scopesOf(d)) && r.isLiveAtHub(w.op) {
			r.t.Errorf("%s is synced in %v, and lacks %s in %q", d.Key().Short(), answer.Groups, w.op.Short(), w.group)
		}
	}
}

// hubHasSeenEveryState waits for the hub to get the barriers that it lacked and that d holds, since those may
// excuse d. One barrier gives two states, before and after. With more, one may have undone another in between.
func (r *randomRun) hubHasSeenEveryState(d *randomDevice, inFlight []tidewatch.ID) bool {
	var arrived []tidewatch.ID
	for _, id := range inFlight {
		if (r.holds(d, id) || r.holds(r.hub, id)) && !slices.Contains(arrived, id) {
			arrived = append(arrived, id)
		}
	}
	ctx, cancel := context.WithTimeout(r.t.Context(), Convergence)
	defer cancel()
	_, _ = r.hub.Read(ctx, tidewatch.Query{SQL: `SELECT 1`, Stale: true, After: arrived}) // A cancelled one never comes.
	return len(arrived) <= 1
}

func (r *randomRun) checkAcknowledgements() {
	for _, w := range r.writes {
		o, _ := w.author.StaleOp(r.t.Context(), w.op)
		for _, d := range append([]*randomDevice{r.hub}, r.devices...) {
			if d.restored || !slices.Contains(o.AckedBy, d.Key()) {
				continue
			}
			ctx, cancel := context.WithTimeout(r.t.Context(), Convergence) // It is saved, and may not be shown yet.
			_, err := d.Read(ctx, tidewatch.Query{SQL: `SELECT 1`, Stale: true, After: []tidewatch.ID{w.op}})
			cancel()
			if err != nil {
				r.t.Errorf("%s is said to have saved %s: %v", d.Key().Short(), w.op.Short(), err)
			}
		}
	}
}

// scopesOf is the scopes of a device's live grants, as the hub has them.
func (r *randomRun) scopesOf(d *randomDevice) (scopes []string) {
	for _, row := range r.read(r.hub, `SELECT DISTINCT scope FROM tidewatch_grants WHERE key = ? AND status = 'live' ORDER BY 1`, d.Key()).Rows {
		scopes = append(scopes, row[0].Text())
	}
	return scopes
}

// difference says how a device disagrees with the hub, or is empty.
func (r *randomRun) difference(d *randomDevice) string {
	want := r.scopesOf(d)
	isMember := len(want) > 0
	if slices.Contains(want, "*") {
		want = []string{"*"}
	}
	if only := d.options.Follow; len(only) > 0 && slices.Equal(want, []string{"*"}) {
		want = only
	} else if len(only) > 0 {
		want = slices.DeleteFunc(want, func(group string) bool { return !slices.Contains(only, group) })
	}
	const tasks = `SELECT * FROM tasks WHERE instr(?1, org) OR ?1 = '*' ORDER BY 1, 2`
	ours := r.read(d, tasks, "*")
	if !slices.Equal(ours.Groups, want) {
		return fmt.Sprintf("it follows %v, and should follow %v", ours.Groups, want)
	}
	if theirs := r.read(r.hub, tasks, strings.Join(want, " ")); fmt.Sprint(ours.Rows) != fmt.Sprint(theirs.Rows) {
		return fmt.Sprintf("it has the tasks %v, and the hub %v", ours.Rows, theirs.Rows)
	}
	if !isMember {
		return ""
	}
	status, hubs := must(d.Status()), must(r.hub.Status()).Partitions
	for _, p := range status.Partitions {
		isSame := func(q tidewatch.Partition) bool {
			return (p.Group == nil) == (q.Group == nil) && (p.Group == nil || *p.Group == *q.Group)
		}
		if at := slices.IndexFunc(hubs, isSame); at >= 0 && hubs[at].StateHash != p.StateHash {
			return fmt.Sprintf("its hash of the hub's partition %d differs", at)
		}
	}
	if !status.Synced {
		return "it is not synced: " + status.Reason
	}
	return ""
}

func (r *randomRun) finish() {
	for _, d := range r.devices {
		must(0, d.Resume())
	}
	// They must go on agreeing for a little, since what was offline has yet to arrive at first.
	var agreedAt time.Time
	for deadline := time.Now().Add(Convergence); agreedAt.IsZero() || time.Since(agreedAt) < time.Second; time.Sleep(100 * time.Millisecond) {
		at := slices.IndexFunc(r.devices, func(d *randomDevice) bool { return r.difference(d) != "" })
		switch {
		case at < 0 && agreedAt.IsZero():
			agreedAt = time.Now()
		case at >= 0 && time.Now().After(deadline):
			d := r.devices[at]
			r.t.Fatalf("%s: %s; it has %+v, and the hub is %s", d.Key().Short(), r.difference(d), must(d.Status()).Peers, r.hub.Key().Short())
		case at >= 0:
			agreedAt = time.Time{}
		}
	}
	r.checkAcknowledgements()
}
