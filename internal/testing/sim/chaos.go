package sim

import (
	"fmt"
	"math"
	"runtime/debug"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/liar"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

// convergeWithin is the promise, once honest replicas are connected and writes stop.
const convergeWithin = 30 * time.Second

// An Outcome describes a run of Chaos.
type Outcome struct {
	Replicas, Operations int
	Faults               map[string]int
	Converged            time.Duration // after the network healed
	// Obstacle says what the links had to carry, if converging took longer than is promised.
	Obstacle string
	Trace    uint64 // equal for equal seeds
}

type chaos struct {
	*world
	*auditor
	variant Variant
	// core replicas are honest, never revoked, and connected to each other once
	// the network has healed. The first also holds the founder's key.
	core    []*node
	leaves  []*node // honest too, but liable to be revoked
	spare   []*ledgertest.Author
	gangs   []gang   // in place of spare, in a partitioned database
	targets []op.Key // keys that may be revoked
	revoked []op.ID
	forgers []*liar.Dealer
	absent  []*ledgertest.Author // members whose devices are not simulated
	passing [][2]*node           // links that churn has made

	keepingCuts int // how many cuts have been planned that keep something

	faults   map[string]int
	backups  map[*node]*disktest.FS
	restores map[*node]int
	healed   bool

	heavyBytes int       // of the heavy chains and backlogs that have been written
	carriage   *carriage // of the heavy chains
}

// Chaos runs a random network through writes, revocations, faults and liars,
// checking the promises throughout. Then it heals the network, with the liars
// still in it, and demands convergence.
func Chaos(seed uint64) (Outcome, error) { return Variant{}.Chaos(seed) }

// A Variant makes Chaos take a path that it would seldom find.
type Variant struct {
	Groups bool // the database is partitioned, and most replicas follow one group
	// GrantsInRoot goes with Groups. Without it, volunteers' grants are in their groups, as under rules 1.
	GrantsInRoot bool
	Backlogs     bool // there are 40,000 members, and replicas come by thousands of their operations
	Phones       bool // every line is a phone's
	Restores     bool // one device is restored about once a second
	SlowDisks    bool // a save takes up to half a second, so that whole exchanges fit inside one
}

// VariantFor gives each seed of a long search a variant. Of every twenty, seven have none, and one
// has backlogs, which take the longest.
func VariantFor(seed uint64) Variant {
	switch n := seed % 20; {
	case n == 0:
		return Variant{Backlogs: true}
	case n <= 3:
		return Variant{Phones: true}
	case n <= 6:
		return Variant{Restores: true}
	case n <= 9:
		return Variant{SlowDisks: true}
	case n <= 12:
		return Variant{Groups: true}
	}
	return Variant{}
}

// Chaos is the function of that name, in this variant.
func (v Variant) Chaos(seed uint64) (out Outcome, err error) {
	w := newWorld(seed, simnet.Path{}, simnet.Line{})
	if v.Groups {
		w = newGroupWorld(seed, simnet.Path{}, simnet.Line{})
		w.grantsInRoot = v.GrantsInRoot
	}
	w.costs = LaptopCosts
	w.costs.Fsync = pick(w, []time.Duration{time.Millisecond, 5 * time.Millisecond, 60 * time.Millisecond})
	w.Path = simnet.Path{
		Delay: time.Millisecond + w.UpTo(80*time.Millisecond), Spread: w.UpTo(100 * time.Millisecond),
		Loss: w.Rand.Float64() * 0.05, Cubic: w.Rand.IntN(3) == 0,
	}
	w.line = pick(w, []simnet.Line{simnet.PhoneLine, broadband, simnet.FieldLine})
	if v.Phones {
		w.line = simnet.PhoneLine
	}
	if v.SlowDisks {
		w.costs.Fsync = 250 * time.Millisecond
	}
	c := &chaos{variant: v, world: w, auditor: newAuditor(w), faults: map[string]int{}, backups: map[*node]*disktest.FS{}, restores: map[*node]int{}}
	c.carriage, w.onFrame = newCarriage(), c.noteCarriage
	defer func() {
		if r := recover(); r != nil {
			w.failf("panic: %v\n%s", r, debug.Stack())
		}
		w.close()
		if w.err != nil {
			err = fmt.Errorf("seed %d: %w", seed, w.err)
		}
	}()
	populate, attack := c.populate, c.attack
	if v.Groups {
		populate, attack = c.populateGroups, c.attackGroups
	}
	populate()
	length := 5*time.Second + w.UpTo(20*time.Second)
	end := w.Now().Add(length)
	w.Poisson(pick(w, []float64{0.5, 3, 15}), end, c.anyoneWrites)
	w.Poisson(0.3, end, c.governs)
	w.Poisson(pick(w, []float64{0.2, 1, 3}), end, c.fault)
	w.Poisson(pick(w, []float64{0.01, 0.3, 0.6}), end, attack)
	w.Poisson(pick(w, []float64{0.01, 0.5, 2}), end, c.churn)
	if v.Backlogs {
		for range 1 + w.Rand.IntN(2) {
			w.After(w.UpTo(length), c.backlog)
		}
	}
	if v.Groups {
		w.Poisson(0.1, end, c.narrowPolicy)
	}
	if v.Restores {
		c.restoreOften(end)
	}
	w.Run(length)
	took := c.healAndConverge()
	return Outcome{len(w.nodes), c.model.Len(), c.faults, took, c.obstacle(took), w.Trace}, nil
}

// obstacle is why a run may take that long and pass, or empty if it kept the promise. See bound.
func (c *chaos) obstacle(took time.Duration) string {
	load := "large operations"
	if c.variant.Backlogs {
		load = "a backlog"
	}
	switch {
	case took <= convergeWithin:
		return ""
	case c.line.Up < broadband.Up:
		return load + " on phones' lines"
	case c.Path.Cubic:
		return load + " over CUBIC with loss"
	}
	return "no known cause"
}

func (c *chaos) populate() {
	w := c.world
	size := 2 + w.Rand.IntN(pick(w, []int{4, 4, 4, 12, 12, 12, 12, 40, 40, 300}))
	if c.variant.Backlogs {
		size = 2 + w.Rand.IntN(5)
		c.absent = w.enrol("coordinator", 40_000)
	}
	core, leaves := w.enrol("coordinator", size), w.enrol("coordinator", w.Rand.IntN(3))
	liars := w.enrol("coordinator", w.Rand.IntN(2+size/8))
	c.spare = w.enrol("coordinator", 16)
	for i, a := range slices.Concat(core, leaves) {
		n := w.newNode(a)
		n.shows = i < 2
		if w.Rand.IntN(4) == 0 {
			n.skew = w.UpTo(2*365*24*time.Hour) - 365*24*time.Hour
		}
		if w.Rand.IntN(4) == 0 {
			n.Slowdown = 8
		}
		if i < size {
			c.core = append(c.core, n)
		} else {
			c.leaves, c.targets = append(c.leaves, n), append(c.targets, a.Key())
		}
		if i > 0 && w.Rand.IntN(8) == 0 {
			c.start(n, false)
		} else {
			c.start(n, false, w.base...)
		}
	}
	extra := w.Rand.IntN(4)
	for i, n := range c.core[1:] {
		w.join(n, c.core[w.Rand.IntN(i+1)])
		for range extra {
			w.join(n, pick(w, c.core))
		}
	}
	for _, n := range c.leaves {
		c.attach(n, 2)
	}
	for _, a := range liars {
		n := w.newNode(a)
		n.honest, n.relay = false, liar.NewRelay(pick(w, liar.Kinds), w.Rand.Uint64())
		n.start(w.base...)
		c.attach(n, 12)
	}
}

func (c *chaos) attach(n *node, most int) {
	for range 1 + c.Rand.IntN(most) {
		c.join(n, pick(c.world, c.core))
	}
}

func (c *chaos) anyHonest() *node { return pick(c.world, slices.Concat(c.core, c.leaves)) }

func (c *chaos) rows() op.Rows {
	id := fmt.Sprint(c.Rand.IntN(5))
	switch c.Rand.IntN(8) {
	case 0:
		return op.Rows{{Verb: op.Delete, Key: ledgertest.Shelter(group, id)[0].Key}}
	case 1, 2:
		return ledgertest.Shelter(group, id)
	}
	return ledgertest.Report(group, id, c.Rand.Int64N(100))
}

func (c *chaos) anyoneWrites() {
	n := c.anyHonest()
	c.write(n, n.author.Signer, c.rowsFor(n), func(p oplog.Pos) { c.outrun(n, p) })
}

// governs has the founder revoke someone, or take a revocation back.
func (c *chaos) governs() {
	n, founder := c.core[0], c.founder.Signer
	if !n.Up() || n.isSaving() || len(c.targets) == 0 {
		return
	}
	if len(c.revoked) > 0 && c.Rand.IntN(3) == 0 {
		c.write(n, founder, op.Withdrawal{Revocation: pick(c.world, c.revoked)}, nil)
		return
	}
	target, keepsNone := pick(c.world, c.targets), c.Rand.IntN(2) == 0
	keep := author.Keep{None: true}
	if !keepsNone {
		// These cuts name the target's cancelled work and leave it out in turn, so that nothing more is drawn.
		ways := []author.Keep{{SinceMs: new(int64(math.MaxInt64))}, {Live: true}}
		keep = ways[c.keepingCuts%len(ways)]
		c.keepingCuts++
	}
	plan, _ := n.writer.PlanRevocation(founder.Key(), target, keep)
	for _, body := range plan.Revocations {
		c.write(n, founder, body, func(p oplog.Pos) {
			c.faults["revocation"]++
			c.revoked = append(c.revoked, n.log.ID(p))
		})
	}
}

func (c *chaos) healAndConverge() time.Duration {
	w := c.world
	c.healed = true
	c.partition(1)
	for _, n := range c.nodes {
		n.Resume()
		n.fs.SetLimit(0)
		n.fs.SetHook(nil)
	}
	for w.err == nil && slices.ContainsFunc(c.core, func(n *node) bool { return !n.Up() }) {
		w.Run(100 * time.Millisecond)
	}
	start, bound := w.Now(), c.bound()
	for w.err == nil && (!c.coreConverged() || slices.ContainsFunc(c.core, (*node).isSaving)) {
		w.Run(100 * time.Millisecond)
		if w.Now().Sub(start) > bound {
			w.failf("no convergence in %v:%s", bound, c.describe())
		}
	}
	c.checkPhonesWereBusy(start)
	if w.err == nil {
		c.compareWithModel(c.core[0])
		if c.variant.Groups {
			c.compareWithModel(c.core[1])
			c.compareWithModel(pick(w, c.core))
		}
		c.compareTables(c.core[0], c.core[1])
		c.checkBlame()
	}
	return w.Now().Sub(start)
}

func (c *chaos) coreConverged() bool {
	// A fault that began before the healing may still take a replica down after it.
	if slices.ContainsFunc(c.core, func(n *node) bool { return !n.Up() }) {
		return false
	}
	if c.variant.Groups {
		return c.groupsConverged()
	}
	return c.converged(c.core)
}

// checkPhonesWereBusy keeps a stall from hiding in the bound, which can be many minutes on phones.
// All the time since healing counts against the promise, except while a first copy of a heavy
// operation was on its way. It is for the Phones variant, on paths that CUBIC does not narrow.
func (c *chaos) checkPhonesWereBusy(healed time.Time) {
	if !c.variant.Phones || c.Path.Cubic || c.variant.Backlogs {
		return
	}
	took := c.Now().Sub(healed)
	carrying := c.carriage.between(healed, c.Now())
	if took-carrying > convergeWithin {
		c.failf("converging took %v, of which only %v went on first copies of heavy operations:%s", took, carrying, c.describe())
	}
}

// noteCarriage records the frames that go to or from the core.
func (c *chaos) noteCarriage(from, to *node, frame []byte) {
	if slices.Contains(c.core, from) || slices.Contains(c.core, to) {
		c.carriage.note(c.Now(), to, frame, c.line.Up)
	}
}

var broadband = simnet.Line{Up: 10e6 / 8, Down: 50e6 / 8}

// bound is how long the core may take to converge. That is the promise, unless links are
// too slow to keep it: a phone's uplink, or a lossy path under CUBIC. Then the time is added
// that it takes to send the heavy operations twice to every peer of the replica with most peers.
// The grants of 40,000 members are heavy too, and count twice for each replica that still lacks them.
func (c *chaos) bound() time.Duration {
	const margin = 2
	var secondsPerByte float64
	if c.line.Up < broadband.Up {
		for _, n := range c.core {
			secondsPerByte = max(secondsPerByte, float64(len(n.Peers()))/c.line.Up)
		}
	}
	if c.Path.Cubic {
		secondsPerByte = max(secondsPerByte, 1/c.Path.StreamRate())
	}
	seconds := float64(c.heavyBytes) * secondsPerByte
	if secondsPerByte > 0 && c.variant.Backlogs {
		seconds += float64(c.lackedBaseBytes()) / min(c.line.Up, c.Path.StreamRate())
	}
	return convergeWithin + time.Duration(margin*seconds*float64(time.Second))
}

// lackedBaseBytes is how much of the base history the honest replicas have yet to get, in all.
func (c *chaos) lackedBaseBytes() (bytes int) {
	for _, n := range slices.Concat(c.core, c.leaves) {
		for _, v := range c.base {
			if n.Up() && n.history.Find(v.Op().ID) == 0 {
				bytes += v.Op().Size()
			}
		}
	}
	return bytes
}

// checkBlame checks that a replica whose peers are all honest has charged none.
func (c *chaos) checkBlame() {
	for _, n := range c.core {
		if slices.ContainsFunc(n.Peers(), func(h *simnet.Host) bool { return !nodeOf(h).honest }) {
			continue
		}
		for _, reason := range []string{"signature", "invalid", "protocol"} {
			if n.metric("sync_refused_total", reason) > 0 {
				c.failf("replica %d charged an honest peer for %s", n.index, reason)
			}
		}
	}
}

func (c *chaos) describe() (s string) {
	s = fmt.Sprintf(" %+v, %+v, faults %v", c.Path, c.line, c.faults)
	for _, n := range c.core[:min(len(c.core), 12)] {
		if !n.Up() {
			s += fmt.Sprintf("\nreplica %d: down", n.index)
			continue
		}
		s += fmt.Sprintf("\nreplica %d: %d operations, %d cancelled, %d unsaved, %d orphans;", n.index,
			n.log.Saved(), n.ledger.Cancelled().Len(), n.history.Len()-n.history.Saved(), n.engine.Orphans())
		for _, p := range n.engine.Peers() {
			if l := n.open[p.Link]; l != nil && (p.Behind > 0 || !p.CaughtUp || p.Useless) {
				s += fmt.Sprintf(" {to %d: %d behind, started %v, useless %v %s}", nodeOf(l.Peer()).index, p.Behind, p.Started, p.Useless, p.Refusal)
			}
		}
	}
	return s
}
