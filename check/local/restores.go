package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/check/agent"
	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/liar"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/replica"
	"tidewatch.example/tidewatch/check/wire"
)

// restore kills a replica, and replaces its folder with its backup or with only its key.
func (t *scenario) restore(a *agent.Agent, fromBackup bool) error {
	a.LoseDisk()
	if err := os.RemoveAll(a.Folder.Dir); err != nil {
		return err
	}
	if fromBackup {
		a.Record.Add(record.Event{Kind: record.Fault, Name: record.OldDisk})
		return replica.Folder{Dir: t.disks[a.Index].backup}.CopyTo(a.Folder.Dir)
	}
	a.Record.Add(record.Event{Kind: record.Fault, Name: record.EmptyDisk})
	return a.WriteKey()
}

// falseKeeper empties the disk of a replica to which a liar has said that it keeps a log.
// The replica must wait for the liar and name it, and then go on at its owner's word.
func (t *scenario) falseKeeper() error {
	victim := t.anyone()
	if err := t.synced(victim); err != nil {
		return err
	}
	target, _ := victim.Target()
	victim.Liar.Attack(t.ctx, target, liar.FalseKeeper, liar.Pushed, true)
	// The replica's longer list of keepers reaches its peer before a later write does.
	if _, err := t.newWriteReaches(victim, t.other(victim)); err != nil {
		return err
	}
	if err := errors.Join(t.restore(victim, false), victim.Start(t.ctx)); err != nil {
		return err
	}
	namesLiar := func() bool {
		status, _ := victim.Look(t.ctx)
		return t.awaitsDestroyedDevices(status.Reason)
	}
	if !wait(t.ctx, agent.Convergence, namesLiar) {
		return errors.New("a restored replica did not say that it waits for a member that has left")
	}
	return t.synced(victim)
}

// keyBranches is how many branches a key may have. One more suspends it.
const keyBranches = 4

// A restoredKey is one key of the device that is restored again and again.
type restoredKey struct {
	*scenario
	victim, peer *agent.Agent
	restores     int     // so far. Each may add one branch
	proof        wire.ID // against its grant
	// endDoubt ends the span in which the key may be suspended, so that its clients may be refused.
	endDoubt func()
}

// restores brings one device back from an old or empty disk, again and again. It mostly writes before it has caught up,
// which forks its key. Every branch up to the fourth must reach the peers. The fifth must suspend the key everywhere:
// the founders then say what to keep, and the device goes on under a new key.
func (t *scenario) restores() error {
	k := &restoredKey{scenario: t, victim: t.anyone()}
	k.peer = t.other(k.victim)
	if err := k.renew(); err != nil {
		return err
	}
	if err := t.repeat(t.Size.Restores, k.round); err != nil {
		return err
	}
	t.quiesce()
	if k.isSuspendedAt(k.peer) {
		return k.recover()
	}
	return k.renew()
}

func (k *restoredKey) round(round int) error {
	if round%7 == 0 {
		if err := errors.Join(k.backUpOne(k.ctx, k.victim), k.synced(k.victim)); err != nil {
			return err
		}
		pause(k.ctx, k.Hold)
	}
	if round == 0 {
		// The key's first branch must go beyond the backup, or the first restore would not fork it.
		if _, err := k.newWriteReaches(k.victim, k.peer); err != nil {
			return err
		}
	}
	if k.isSuspendedAt(k.victim) || k.isSuspendedAt(k.peer) {
		if err := k.recover(); err != nil {
			return err
		}
	}
	k.restores++
	if k.restores == keyBranches {
		k.endDoubt = k.victim.Record.Span(record.Event{Kind: record.Fault, Name: record.SuspendedKey})
	}
	// The first rounds each leave a branch with the peers. Some of the rest are cut short.
	ways := []func(*agent.Agent) (wire.ID, error){k.writeToBackup, k.writeToBackup, k.writeToFounding, k.writeCutOff, k.comeBackEmpty}
	if round < Short.Restores {
		ways = ways[:3]
	}
	written, err := ways[k.rng.IntN(len(ways))](k.victim)
	hasty := k.rng.IntN(3) == 0 && round >= Short.Restores
	if err != nil || hasty || written == (wire.ID{}) {
		pause(k.ctx, k.upTo(k.Hold))
		return err
	}
	if round == keyBranches-1 {
		written = k.proof // This is certainly the fifth branch.
	}
	err = k.eventually(fmt.Sprintf("%.12s", written), func() bool { return k.peer.Shows(k.ctx, written) || k.isSuspendedAt(k.peer) })
	if round%6 == 5 {
		k.quiesce()
	}
	pause(k.ctx, k.upTo(k.Hold/2))
	return err
}

func (k *restoredKey) isSuspendedAt(a *agent.Agent) bool { return a.Shows(k.ctx, k.proof) }

// recover checks that the key is suspended everywhere, has the founders keep its longest branches, and replaces it.
func (k *restoredKey) recover() error {
	k.logf("replica %d is suspended, after %d restores", k.victim.Index, k.restores)
	if k.restores < keyBranches {
		k.victim.Record.Judge(record.Suspension, fmt.Errorf("a key was suspended after only %d restores", k.restores))
	}
	if err := errors.Join(k.reaches(k.proof, k.agents...), k.synced(k.victim)); err != nil {
		return err
	}
	_, err := k.victim.Execute(k.ctx, k.transaction(app.NewShelter(app.Org(k.victim.Index), k.unique())))
	var broken error
	if replica.StatusOf(err) != http.StatusForbidden {
		broken = fmt.Errorf("a write with a suspended key did not get 403: %v", err)
	}
	k.victim.Record.Judge(record.Suspension, broken)
	k.quiesce()

	cut, err := k.longestBranches()
	if err != nil {
		return err
	}
	revocation := k.world.ByFounders(&wire.Op{Kind: wire.Revocation, Revokes: []wire.Ref{k.victim.Grant()}, Cut: cut}, k.newKey())
	if err := errors.Join(k.peer.Import(k.ctx, revocation), k.reaches(revocation.ID(), k.agents...)); err != nil {
		return err
	}
	return k.renew()
}

// longestBranches is as many of the key's branches at the peer as a cut may keep.
func (k *restoredKey) longestBranches() (cut []wire.ID, err error) {
	ops, err := k.peer.Export(k.ctx, nil, nil)
	key := k.victim.Key().ID()
	tips := map[wire.ID]uint64{} // their seqs
	for _, op := range ops {
		id := op.ID()
		k.world.History.Add(id, op)
		if op.Author == key {
			delete(tips, op.Prev)
			tips[id] = op.Seq
		}
	}
	cut = slices.SortedFunc(maps.Keys(tips), func(a, b wire.ID) int { return cmp.Compare(tips[b], tips[a]) })
	return cut[:min(len(cut), keyBranches)], err
}

// renew gives the device a new key, and lets its clients write the first branch.
func (k *restoredKey) renew() error {
	err := k.renewKey(k.ctx, k.victim)
	if k.endDoubt != nil {
		k.endDoubt()
	}
	k.endDoubt = nil
	k.restores = 0
	k.proof = k.world.ProofID(k.victim.Grant())
	return errors.Join(err, k.synced(k.victim))
}

func (t *scenario) writeToBackup(a *agent.Agent) (wire.ID, error) {
	t.logf("replica %d writes to its backup", a.Index)
	if err := t.restore(a, true); err != nil {
		return wire.ID{}, err
	}
	op, err := t.writeOffline(a)
	return op, errors.Join(err, a.Start(t.ctx))
}

func (t *scenario) writeToFounding(a *agent.Agent) (wire.ID, error) {
	t.logf("replica %d writes with only its key and its grant", a.Index)
	if err := errors.Join(t.restore(a, false), a.ImportFounding()); err != nil {
		return wire.ID{}, err
	}
	op, err := t.writeOffline(a)
	return op, errors.Join(err, a.Start(t.ctx))
}

func (t *scenario) writeOffline(a *agent.Agent) (wire.ID, error) {
	id := t.unique()
	return a.WriteOffline(id, fmt.Sprintf("INSERT INTO diary VALUES ('%s', '%s', 'restored')", app.Org(a.Index), id))
}

// writeCutOff has the clients write to a backup that can reach nobody.
func (t *scenario) writeCutOff(a *agent.Agent) (op wire.ID, err error) {
	t.logf("replica %d serves from its backup, cut off", a.Index)
	defer t.cutOff(a)()
	if err := errors.Join(t.restore(a, true), a.Start(t.ctx)); err != nil {
		return op, err
	}
	wait(t.ctx, agent.Convergence, a.Serving)
	pause(t.ctx, t.Hold+t.upTo(2*t.Hold))
	return op, nil
}

func (t *scenario) comeBackEmpty(a *agent.Agent) (op wire.ID, err error) {
	t.logf("replica %d comes back with only its key", a.Index)
	return op, errors.Join(t.restore(a, false), a.Start(t.ctx), t.synced(a))
}

// invites has several devices show one ticket: at once, and after its inviter is restored from before it was used.
func (t *scenario) invites() error {
	return t.repeat(t.Size.Rounds, func(round int) error {
		inviter := t.anyone()
		if err := t.renewKeyIfForked(t.ctx, inviter); err != nil {
			return err
		}
		ticket, err := t.invite(inviter)
		if err != nil {
			return err
		}
		var guests []*guest
		defer func() { t.dismiss(inviter, guests) }()
		for range 3 {
			g, err := t.newGuest(ticket)
			if err != nil {
				return err
			}
			guests = append(guests, g)
		}
		if err := errors.Join(t.backUpOne(t.ctx, inviter), t.synced(inviter)); err != nil {
			return err
		}
		var race sync.WaitGroup
		for _, g := range guests[:2] {
			race.Go(func() { g.redeem(t.ctx, inviter, agent.Convergence) })
		}
		race.Wait()
		for _, g := range guests[:2] {
			g.Kill()
			t.noteDestroyed(g.key)
			if g.grant != (wire.ID{}) {
				err = errors.Join(err, t.reaches(g.grant, t.agents...))
			}
		}
		return errors.Join(err, t.reuse(inviter, guests[2], t.Size.Patient && round%2 == 1))
	})
}

// reuse restores an inviter, and has a guest knock from the moment that it is up.
func (t *scenario) reuse(inviter *agent.Agent, g *guest, cutOff bool) error {
	heal := func() {}
	if cutOff {
		heal = t.cutOff(inviter)
	}
	err := errors.Join(t.restore(inviter, true), inviter.Start(t.ctx))
	if cutOff && err == nil {
		g.redeem(t.ctx, inviter, 7*time.Second)
	}
	heal()
	if err == nil {
		g.redeem(t.ctx, inviter, agent.Convergence)
	}
	return err
}

func (t *scenario) invite(inviter *agent.Agent) (string, error) {
	if err := t.synced(inviter); err != nil {
		return "", err
	}
	request := map[string]any{"role": "observer", "scope": app.Org(inviter.Index)}
	answer, err := replica.Call[struct{ Ticket string }](t.ctx, inviter.Process().API, "POST /v1/invites", request)
	return answer.Ticket, err
}

// A guest is a new device that has a ticket.
type guest struct {
	*replica.Process
	key, grant wire.ID
	ticket     string
	admitted   bool
}

func (t *scenario) newGuest(ticket string) (*guest, error) {
	key := t.newKey()
	folder := replica.Folder{Binary: t.Binary, Dir: filepath.Join(t.data, t.unique())}
	if err := folder.WriteKey(key.PrivateKey); err != nil {
		return nil, err
	}
	log, err := os.Create(folder.Dir + ".log")
	if err != nil {
		return nil, err
	}
	defer log.Close()
	args := []string{"--db", t.world.DB.String(), "--listen", "127.0.0.1:0", "--no-discovery"}
	p, err := folder.Serve(t.ctx, replica.Options{Args: args, Log: log})
	if err != nil {
		return nil, err
	}
	if tamper := t.agents[0].Tamper; tamper != nil {
		p.API.Transport = tamper(p.API.Transport)
	}
	return &guest{Process: p, key: key.ID(), ticket: ticket}, nil
}

// redeem shows the ticket until it works, is refused, or the time is up.
func (g *guest) redeem(ctx context.Context, inviter *agent.Agent, limit time.Duration) {
	wait(ctx, limit, func() bool {
		answer, err := replica.Call[replica.Op](ctx, g.API, "POST /v1/join", map[string]any{"ticket": g.ticket, "addrs": []string{inviter.Addr()}})
		if err == nil {
			g.grant, _ = wire.ParseID(answer.Op)
			g.admitted = true
		}
		return err == nil || replica.StatusOf(err)/100 == 4
	})
}

// dismiss kills the guests of one ticket, and records who they were and how many got in.
func (t *scenario) dismiss(inviter *agent.Agent, guests []*guest) {
	event := record.Event{Kind: record.Ticket}
	for _, g := range guests {
		g.Kill()
		t.noteDestroyed(g.key)
		event.Keys = append(event.Keys, g.key.String())
		if g.admitted {
			event.Count++
		}
	}
	inviter.Record.Add(event)
}
