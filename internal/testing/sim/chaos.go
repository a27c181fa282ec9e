package sim

import (
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/liar"
)

// convergeWithin is the promise, once honest replicas are connected and writes stop.
const convergeWithin = 30 * time.Second

// An Outcome describes a run of Chaos.
type Outcome struct {
	Replicas, Operations int
	Faults               map[string]int
	Converged            time.Duration // after the network healed
	Trace                uint64        // equal for equal seeds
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
	targets []op.Key // keys that may be revoked
	revoked []op.ID
	forgers []*node

	faults   map[string]int
	backups  map[*node]*disktest.FS
	restores map[*node]int
	healed   bool
}

// Chaos runs a random network through writes, revocations, faults and liars,
// checking the promises throughout. Then it heals the network, with the liars
// still in it, and demands convergence.
func Chaos(seed uint64) (Outcome, error) { return Variant{}.Chaos(seed) }

// A Variant makes Chaos take a path that it would seldom find.
type Variant struct {
	Cuts     bool // replicas reconcile as they would after days apart
	Phones   bool // every uplink is a phone's, and has heavy chains to carry; see excuse
	Restores bool // one device is restored about once a second
}

// Chaos is the function of that name, in this variant.
func (v Variant) Chaos(seed uint64) (out Outcome, err error) {
	w := newWorld(seed, Links{})
	w.alwaysCut = v.Cuts
	w.links = Links{
		Delay: time.Millisecond + w.upTo(80*time.Millisecond), Spread: w.upTo(100 * time.Millisecond),
		Loss: w.rand.Float64() * 0.05, Uplink: pick(w, []float64{0.75e6, 10e6, 50e6}) / 8,
	}
	if v.Phones {
		w.links.Uplink = phoneUplink
	}
	c := &chaos{variant: v, world: w, auditor: newAuditor(w), faults: map[string]int{}, backups: map[*node]*disktest.FS{}, restores: map[*node]int{}}
	defer func() {
		if r := recover(); r != nil {
			w.failf("panic: %v\n%s", r, debug.Stack())
		}
		for _, n := range w.nodes {
			n.stop(nil, 0)
		}
		if err = w.err; err != nil {
			err = fmt.Errorf("seed %d: %w", seed, err)
		}
	}()
	c.populate()
	w.excuse.core = func(n *node) bool { return n.index < len(c.core) }
	length := 5*time.Second + w.upTo(20*time.Second)
	end := w.now.Add(length)
	w.poisson(pick(w, []float64{0.5, 3, 15}), end, c.anyoneWrites)
	w.poisson(0.3, end, c.governs)
	w.poisson(pick(w, []float64{0.2, 1, 3}), end, c.fault)
	w.poisson(pick(w, []float64{0.01, 0.3, 0.6}), end, c.attack)
	if v.Restores {
		c.restoreOften(end)
	}
	w.run(length)
	took := c.healAndConverge()
	return Outcome{len(w.nodes), c.model.Len(), c.faults, took, w.trace}, nil
}

func (c *chaos) populate() {
	w := c.world
	size := 2 + w.rand.IntN(pick(w, []int{4, 4, 4, 12, 12, 12, 12, 40, 40, 300}))
	core, leaves := w.enrol("coordinator", size), w.enrol("coordinator", w.rand.IntN(3))
	liars := w.enrol("coordinator", w.rand.IntN(2+size/8))
	c.spare = w.enrol("coordinator", 16)
	for i, a := range slices.Concat(core, leaves) {
		n := w.newNode(a)
		if n.shows = i < 2; w.rand.IntN(4) == 0 {
			n.skew = w.upTo(2*365*24*time.Hour) - 365*24*time.Hour
		}
		if i < size {
			c.core = append(c.core, n)
		} else {
			c.leaves, c.targets = append(c.leaves, n), append(c.targets, a.Key())
		}
		if i > 0 && w.rand.IntN(8) == 0 {
			c.start(n, false)
		} else {
			c.start(n, false, w.base...)
		}
	}
	extra := w.rand.IntN(4)
	for i, n := range c.core[1:] {
		w.join(n, c.core[w.rand.IntN(i+1)])
		for range extra {
			w.join(n, pick(w, c.core))
		}
	}
	for _, n := range c.leaves {
		c.attach(n, 2)
	}
	for _, a := range liars {
		n := w.newNode(a)
		n.honest, n.relay = false, liar.NewRelay(pick(w, liar.Kinds), w.rand.Uint64())
		n.start(w.base...)
		c.attach(n, 12)
	}
}

func (c *chaos) attach(n *node, most int) {
	for range 1 + c.rand.IntN(most) {
		c.join(n, pick(c.world, c.core))
	}
}

func (c *chaos) anyHonest() *node { return pick(c.world, slices.Concat(c.core, c.leaves)) }

func (c *chaos) rows() op.Rows {
	id := fmt.Sprint(c.rand.IntN(5))
	switch c.rand.IntN(8) {
	case 0:
		return op.Rows{{Verb: op.Delete, Key: ledgertest.Shelter(group, id)[0].Key}}
	case 1, 2:
		return ledgertest.Shelter(group, id)
	}
	return ledgertest.Report(group, id, c.rand.Int64N(100))
}

func (c *chaos) anyoneWrites() {
	n := c.anyHonest()
	if p := c.write(n, n.author.Signer, c.rows()); p != 0 {
		c.outrun(n, p)
	}
}

// governs has the founder revoke someone, or take a revocation back.
func (c *chaos) governs() {
	n, founder := c.core[0], c.founder.Signer
	if !n.up() || len(c.targets) == 0 {
		return
	}
	if len(c.revoked) > 0 && c.rand.IntN(3) == 0 {
		c.write(n, founder, op.Withdrawal{Revocation: pick(c.world, c.revoked)})
		return
	}
	plan, _ := n.ledger.PlanRevocation(founder.Key(), pick(c.world, c.targets), ledger.Keep{None: c.rand.IntN(2) == 0})
	for _, body := range plan.Revocations {
		if p := c.write(n, founder, body); p != 0 {
			c.faults["revocation"]++
			c.revoked = append(c.revoked, n.log.ID(p))
		}
	}
}

func (c *chaos) healAndConverge() time.Duration {
	w := c.world
	c.healed = true
	c.partition(1)
	for _, n := range c.nodes {
		n.resume()
		n.fs.SetLimit(0)
		n.fs.SetHook(nil)
	}
	for w.err == nil && slices.ContainsFunc(c.core, func(n *node) bool { return !n.up() }) {
		w.run(100 * time.Millisecond)
	}
	start, excused := w.now, w.excuse.soFar(w.now)
	took := func() time.Duration { return w.now.Sub(start) - (w.excuse.soFar(w.now) - excused) }
	for w.err == nil && !c.converged(c.core) {
		if w.run(100 * time.Millisecond); took() > convergeWithin {
			w.failf("no convergence in %v:%s", convergeWithin, c.describe())
		}
	}
	if w.err == nil {
		c.compareWithModel(c.core[0])
		c.checkBlame()
	}
	return took()
}

// checkBlame checks that a replica whose peers are all honest has charged none.
func (c *chaos) checkBlame() {
	for _, n := range c.core {
		if slices.ContainsFunc(n.edges, func(e *edge) bool { return !e.a.honest || !e.b.honest }) {
			continue
		}
		for _, reason := range []string{"signature", "invalid", "rate", "protocol"} {
			if n.metric("sync_refused_total", reason) > 0 {
				c.failf("replica %d charged an honest peer for %s", n.index, reason)
			}
		}
	}
}

func (c *chaos) describe() (s string) {
	for _, n := range c.core[:min(len(c.core), 12)] {
		s += fmt.Sprintf("\nreplica %d: %d operations, %d orphans;", n.index, n.log.Saved(), n.gossip.Orphans())
		for _, p := range n.gossip.Peers() {
			if p.Behind > 0 || !p.CaughtUp {
				s += fmt.Sprintf(" %d behind %d %s", p.Behind, n.open[p.Link].to.index, p.Refusal)
			}
		}
	}
	return s
}
