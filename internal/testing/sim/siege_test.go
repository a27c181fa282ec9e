package sim

import (
	"flag"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/liar"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

var (
	siegeFrom  = flag.Uint64("siege-from", 0, "the first seed of the sieges")
	siegeSeeds = flag.Uint64("siege-seeds", 0, "and the number of seeds, in place of one for each tactic and one that mixes them")
)

// A victim has one honest link, and liars on all its others. In an even seed they all keep to one tactic
// (tactics_test.go), and in an odd one they mix them at random. Once honest writes stop, those must cross the
// honest link both ways within 30 s. The victim's memory and log must stay within their bounds throughout.
//
// With -v the test ends with a report, which says how many runs took longer, and why.
func TestLiarsNeitherStallNorFillAReplica(t *testing.T) {
	t.Parallel()
	var seeds []uint64
	for i := range *siegeSeeds {
		seeds = append(seeds, *siegeFrom+i)
	}
	if len(seeds) == 0 {
		seeds = []uint64{1, 3, 5}
		for i := 0; i < len(tactics) && !racing; i++ {
			seeds = append(seeds, uint64(2*i))
		}
	}
	report := siegeReport{slow: map[string]int{}}
	t.Cleanup(func() { t.Log(&report) })
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSiege(seed)
			defer s.close()
			s.run()
			report.add(s)
			t.Logf("%s: %+v", s.name, s.damage)
			if s.err != nil {
				t.Errorf("%s: %v\nreplay with -siege-from %d -siege-seeds 1", s.name, s.err, seed)
			}
		})
	}
}

// A siegeReport sums up some runs.
type siegeReport struct {
	mu           sync.Mutex
	runs, failed int
	worst        siegeDamage
	slow         map[string]int // the runs that took over 30 s, by cause
}

func (r *siegeReport) add(s *siege) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.runs++
	if s.err != nil {
		r.failed++
	}
	if s.delayedBy != "" {
		r.slow[s.delayedBy]++
	}
	worst, d := r.worst, s.damage
	r.worst = siegeDamage{max(worst.Took, d.Took), max(worst.Bytes, d.Bytes), max(worst.Orphans, d.Orphans), max(worst.Branches, d.Branches)}
}

func (r *siegeReport) String() string {
	var causes strings.Builder
	slow := 0
	for _, cause := range slices.Sorted(maps.Keys(r.slow)) {
		slow += r.slow[cause]
		fmt.Fprintf(&causes, "\n%d with %s", r.slow[cause], cause)
	}
	return fmt.Sprintf("%d runs, %d failed, at worst %+v; %d took over 30 s%s", r.runs, r.failed, r.worst, slow, &causes)
}

// A siegeDamage is the most that liars have cost a victim.
type siegeDamage struct {
	Took     time.Duration // for the honest writes to cross, once they had stopped
	Bytes    int           // that its engine held on to
	Orphans  int
	Branches int // of one key, which were stored for operations that are invalid or were never judged
}

type siege struct {
	*world
	name                   string
	victim, honest, origin *node
	liars                  []*besieger
	writesEnd              time.Time

	// The honest peer has the backlog, and the victim has not. The liars know all of it.
	backlog   []op.Verified
	known     liar.Store
	cancelled []op.Verified // a revoked key's chain, on which the backlog builds
	early     op.Verified   // a write under a grant that is in the backlog
	proof     *op.Op        // the forged copy of a proof that the honest peer has made
	twins     [2][]op.Verified
	needed    []op.ID // all that must reach the victim and its peer

	damage    siegeDamage
	delayedBy string // why the run took over 30 s, if it did
}

var twinPairs = sync.OnceValue(func() (pairs [2][2]*op.Signer) {
	pairs[0][0], pairs[0][1] = twinKeys("coordinator")
	pairs[1][0], pairs[1][1] = twinKeys("puppet")
	return pairs
})

func newSiege(seed uint64) *siege {
	w := newWorld(seed, simnet.Path{}, simnet.Line{})
	w.costs = LaptopCosts
	w.line = pick(w, []simnet.Line{simnet.PhoneLine, broadband, simnet.FieldLine})
	w.Path = simnet.Path{Delay: time.Millisecond + w.UpTo(80*time.Millisecond), Spread: w.UpTo(100 * time.Millisecond), Loss: w.Rand.Float64() * 0.03}
	s := &siege{world: w, name: "mixed", known: liar.Store{}}
	repertoire := tactics
	if seed%2 == 0 {
		repertoire = tactics[seed/2%uint64(len(tactics)):][:1]
		s.name = repertoire[0].bug
	}
	members := w.enrol("coordinator", 3)
	s.victim, s.honest, s.origin = w.newNode(members[0]), w.newNode(members[1]), w.newNode(members[2])
	for range 1 + w.Rand.IntN(4) {
		s.liars = append(s.liars, s.newBesieger(repertoire))
	}
	shown := s.writeBacklog()
	s.victim.start(append(slices.Clone(w.base), shown)...)
	s.honest.start(w.base...)
	s.origin.start(slices.Concat(w.base, s.backlog)...)
	for _, v := range slices.Concat(w.base, s.backlog) {
		s.known.Add(v.Op())
	}
	return s
}

// writeBacklog makes the history that the tactics play on. It returns a write that the victim shows
// at first, and that a proof in the backlog cancels.
func (s *siege) writeBacklog() (shown op.Verified) {
	keys := s.enrol("coordinator", 4)
	granted := s.base[len(s.base)-1]
	thief, carrier, planter, forker := keys[0], keys[1], keys[2], keys[3]
	s.base = append(s.base, s.founder.Revoke(thief))
	add := func(v op.Verified) op.Verified {
		s.backlog = append(s.backlog, v)
		return v
	}

	// The planter's first puppet has a name like a coordinator's, and its second like its third.
	twins := twinPairs()
	coordinator, appointed := s.founder.Enrol(twins[0][0], "coordinator", group)
	add(appointed)
	var puppets []*ledgertest.Author
	for _, key := range []*op.Signer{twins[0][1], twins[1][0], twins[1][1]} {
		puppet, planted := planter.Enrol(key, "volunteer", group)
		s.base, puppets = append(s.base, planted), append(puppets, puppet)
	}
	for i := range s.twins {
		s.twins[i] = []op.Verified{puppets[i].Next(op.Merge{})}
	}
	newcomer, enrolled := coordinator.Enrol(ledgertest.Signer("newcomer"), "volunteer", group)
	add(enrolled)
	latecomer, last := coordinator.Enrol(ledgertest.Signer("latecomer"), "volunteer", group)
	add(last)
	s.early = add(latecomer.Next(op.Merge{}))

	for range 1 + s.Rand.IntN(400) {
		last = add(puppets[2].Next(op.Merge{}))
	}
	for range 1 + s.Rand.IntN(400) {
		last = add(newcomer.Next(op.Merge{}, last))
	}
	pieces := pick(s.world, []int{2, 20, 2000})
	for range 1 + s.Rand.IntN(4*limit.BulkAncestors) {
		s.cancelled = append(s.cancelled, add(thief.Next(op.Merge{})))
		if s.Rand.IntN(pieces) == 0 {
			add(carrier.Next(op.Merge{}, s.cancelled[len(s.cancelled)-1]))
		}
	}
	s.needed = ledgertest.IDs(s.early, add(s.founder.Revoke(planter)), add(carrier.Next(op.Merge{}, s.cancelled[len(s.cancelled)-1], last)))

	var evidence []op.SignedHeader
	nobody := &ledgertest.Author{Signer: ledgertest.Signer("nobody"), DB: forker.DB, Uses: forker.Uses}
	for range limit.KeyBranches + 1 {
		shown = branchOf(forker, op.Merge{})
		s.backlog = slices.Insert(s.backlog, 0, shown)
		evidence = append(evidence, branchOf(nobody, op.Merge{}).Op().SignedHeader())
	}
	var err error
	if s.proof, err = op.NewProof(forker.Uses[0], granted.Op().Header(), evidence); err != nil {
		panic(err)
	}
	s.needed = append(s.needed, s.proof.ID)
	return shown
}

// branchOf signs another branch from where an author's chain ends.
func branchOf(a *ledgertest.Author, body op.Body, parents ...op.Verified) op.Verified {
	a.Time++
	branch := *a
	return branch.Next(body, parents...)
}

func (s *siege) run() {
	// A replica that gets a large cancelled past from a peer leaves it off its list, so the victim must fetch it backwards.
	s.join(s.origin, s.honest)
	s.runUntil(convergeWithin, "the honest peer has the backlog", func() bool { return s.lacks(s.honest) == 0 })

	lead := s.UpTo(6 * time.Second)
	s.writesEnd = s.Now().Add(lead + time.Second + s.UpTo(6*time.Second))
	for _, b := range s.liars {
		b.begin()
	}
	s.After(lead, func() { s.join(s.victim, s.honest) })
	// A write at the origin descends from all the backlog, and would bring in what a liar has had set aside.
	writers := []*node{s.victim, s.origin}[:1+s.Rand.IntN(2)]
	s.Poisson(3, s.writesEnd, func() {
		n := pick(s.world, writers)
		n.write(n.author.Signer, ledgertest.Shelter(group, "s"), func(p oplog.Pos) { s.needed = append(s.needed, n.log.ID(p)) })
	})
	s.victim.afterReceiving = s.checkOrphans
	s.checkMemoryEvery(3 * time.Second)
	s.Run(s.writesEnd.Sub(s.Now()))

	const stall = 5 * time.Minute
	s.After(convergeWithin, func() {
		if s.damage.Took == 0 {
			s.delayedBy = s.diagnose()
		}
	})
	s.damage.Took = s.runUntil(stall, "the honest writes cross", func() bool {
		return s.lacks(s.victim)+s.lacks(s.honest) == 0 && !s.victim.isSaving() && !s.origin.isSaving()
	})
	if s.damage.Took > convergeWithin {
		s.failf("the honest writes crossed after %v, with %s", s.damage.Took, s.delayedBy)
	}
	s.Run(s.UpTo(10 * time.Second))
	s.checkMemory()

	// Some of what the liars write is live, so they must stop before the replicas can be compared.
	for _, b := range s.liars {
		b.end()
	}
	s.runUntil(convergeWithin, "the replicas agree", func() bool { return liveIn(s.victim) == liveIn(s.honest) })
	s.checkLog()
}

// runUntil returns how long it took for something to come true.
func (s *siege) runUntil(most time.Duration, what string, isDone func() bool) time.Duration {
	began := s.Now()
	for s.Run(250 * time.Millisecond); s.err == nil && !isDone(); s.Run(250 * time.Millisecond) {
		if s.Now().Sub(began) > most {
			s.failf("not within %v: %s, with %s", most, what, s.diagnose())
		}
	}
	return s.Now().Sub(began)
}

// lacks counts the needed operations that a replica has not saved.
func (s *siege) lacks(n *node) (count int) {
	for _, id := range s.needed {
		if !n.history.IsSaved(n.history.Find(id)) {
			count++
		}
	}
	return count
}

func liveIn(n *node) (d digest) {
	cancelled := n.ledger.Cancelled()
	for p := oplog.Pos(1); p <= n.log.Saved(); p++ {
		if !cancelled.Has(p) {
			d.add(n.log.ID(p))
		}
	}
	return d
}

// diagnose says which way the honest link is held up, and by what.
func (s *siege) diagnose() string {
	state := "the victim's writes unsent"
	if s.lacks(s.victim) > 0 {
		state = "the victim's list stuck"
	}
	if s.victim.engine.Backlog().UplinkFull {
		state += " and its uplink full"
	}
	var playing []string
	for _, b := range s.liars {
		playing = append(playing, b.tactic.bug)
	}
	slices.Sort(playing)
	return fmt.Sprintf("%s, at %.0f Mbit/s, under %s", state, 8*s.line.Up/1e6, strings.Join(slices.Compact(playing), ", "))
}

// checkOrphans holds the victim to its quota. Each orphan is charged 192 bytes at least, and 832 once it is aside.
func (s *siege) checkOrphans(n *node) {
	orphans := n.engine.Orphans()
	s.damage.Orphans = max(s.damage.Orphans, orphans)
	if most := len(n.Peers())*(limit.LinkBytes+limit.HeadBytes)/192 + limit.AsideBytes/832; orphans > most {
		s.failf("the victim holds %d orphans, where %d are allowed", orphans, most)
	}
}

func (s *siege) checkMemoryEvery(gap time.Duration) {
	s.checkMemory()
	s.After(gap, func() { s.checkMemoryEvery(gap) })
}

// checkMemory does not rely on the engine's own accounts. Its bound leaves out limit.EarnedPool,
// since nobody here delivers enough to earn much of that.
func (s *siege) checkMemory() {
	const entryBytes = 256
	bytes := reachableFrom(reflect.ValueOf(s.victim.engine), map[uintptr]bool{})
	s.damage.Bytes = max(s.damage.Bytes, bytes)
	perLink := limit.LinkBytes + limit.HeadBytes + wire.FirstWindow*entryBytes
	if most := (1+len(s.liars))*perLink + limit.AsideBytes + limit.AncestorsBytes; bytes > most {
		s.failf("the victim's engine holds %d bytes, where %d are allowed", bytes, most)
	}
}

// reachableFrom is about the memory that a value points to, the history apart.
func reachableFrom(v reflect.Value, seen map[uintptr]bool) (bytes int) {
	switch v.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Map:
		if v.IsNil() || seen[v.Pointer()] || v.Type() == reflect.TypeFor[*history.History]() {
			return 0
		}
		seen[v.Pointer()] = true
	}
	switch v.Kind() {
	case reflect.Pointer, reflect.Interface:
		if !v.IsNil() {
			bytes = int(v.Elem().Type().Size()) + reachableFrom(v.Elem(), seen)
		}
	case reflect.Struct:
		for i := range v.NumField() {
			bytes += reachableFrom(v.Field(i), seen)
		}
	case reflect.Map:
		for entry := v.MapRange(); entry.Next(); {
			bytes += int(v.Type().Key().Size()+v.Type().Elem().Size()) + reachableFrom(entry.Value(), seen)
		}
	case reflect.Slice, reflect.Array:
		element := v.Type().Elem()
		if v.Kind() == reflect.Slice {
			bytes = v.Cap() * int(element.Size())
		}
		for i := 0; i < v.Len() && element.Kind() > reflect.Complex128; i++ {
			bytes += reachableFrom(v.Index(i), seen)
		}
	}
	return bytes
}

// checkLog holds each forked key to the quota on loans. A liar has two accounts: its own as a member,
// and the one that all other keys share. By the parent rule, a loan has few branches in its past.
func (s *siege) checkLog() {
	const most = 2 * limit.Loans * (1 + limit.KeyBranches)
	for _, b := range s.liars {
		stored := map[op.Key]int{}
		for _, o := range b.branches {
			if s.victim.history.Find(o.ID) != 0 {
				stored[o.Author]++
				s.damage.Branches = max(s.damage.Branches, stored[o.Author])
			}
		}
	}
	if s.damage.Branches > most {
		s.failf("the victim has stored %d branches of one key, where %d are allowed", s.damage.Branches, most)
	}
}
