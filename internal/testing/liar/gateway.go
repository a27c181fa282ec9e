package liar

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A Gateway is some of a Population's writers, and the Actor on their link to a replica.
type Gateway struct {
	population *Population

	mu      sync.Mutex
	holding holding
	fresh   []item // admitted or written since the last Step

	link    engine.LinkID
	feeder  *feeder
	entries []uint32 // by number: the entry under which each operation was last listed, plus one

	// These follow the replica's list.
	isPastHistory bool
	read, granted uint64      // the entries that have come, and those for which credit has been given
	isBehind      bool        // the writers were when they last admitted anything
	listed        []wire.Name // that have not been admitted yet
	pulled        []uint64    // the entries whose operations have been asked for, and have not come
}

// NewGateway adds one, whose replica has the history.
func (t *Population) NewGateway() *Gateway {
	g := &Gateway{population: t, holding: newHolding()}
	for n := range t.heads {
		g.holding.admit(time.Time{}, n, t.all())
	}
	g.holding.saveIfDue(time.Time{})
	return g
}

// Write has a writer name every head that it shows, as the product does: with merges first,
// if one operation cannot name them all. One goroutine must make all of a gateway's writes.
func (g *Gateway) Write(now time.Time, pen *Pen, body op.Body) (op.ID, error) {
	const room = limit.Parents - 2 // for prev and the grant
	random := rand.New(rand.NewPCG(uint64(wire.TagOf(pen.Key(), "")), uint64(pen.Seq)))
	prev, _ := g.population.number(pen.Prev)
	g.mu.Lock()
	wrote := g.population.all()[prev].at
	heads := g.holding.frontier(schema.Root, wrote, random)
	if pen.Partition != schema.Root {
		heads = append(heads, g.holding.frontier(pen.Partition, wrote, random)...)
	}
	g.mu.Unlock()
	for ; len(heads) > room; heads = heads[room:] {
		if g.population.merges.Add(1) > mostMerges {
			return op.ID{}, ErrCollapsed
		}
		g.write(now, pen, op.Merge{}, heads[:room])
	}
	return g.write(now, pen, body, heads), nil
}

func (g *Gateway) write(now time.Time, pen *Pen, body op.Body, heads []number) op.ID {
	numbers := append(make([]number, 0, len(heads)+1), heads...)
	if prev, known := g.population.number(pen.Prev); known && !slices.Contains(heads, prev) {
		numbers = append(numbers, prev)
	}
	ops, parents := g.population.all(), make([]Parent, len(numbers))
	for i, n := range numbers {
		parents[i] = ops[n].Parent
	}
	o := pen.Next(body, parents...)
	n := g.population.add(writtenOf(o, numbers, now))

	g.mu.Lock()
	defer g.mu.Unlock()
	g.fresh = append(g.fresh, item{Entry: wire.Entry{Name: shortName(o), Class: wire.ClassOf(len(o.Rest()))}, op: o,
		listed: g.noteEntry(n), encode: func(entry uint64) []byte { return g.record(o, numbers, entry) }})
	return o.ID
}

func (g *Gateway) noteEntry(n number) func(uint64) {
	return func(entry uint64) {
		g.entries = append(g.entries, make([]uint32, max(int(n)+1-len(g.entries), 0))...)
		g.entries[n] = uint32(entry) + 1
	}
}

// record is the short form of an operation that names those of the population's.
func (g *Gateway) record(o *op.Op, parents []number, entry uint64) []byte {
	ops := g.population.all()
	r := wire.Record{Author: o.Author, Partition: o.Partition, Depth: o.Depth, Rest: o.Rest(), Far: []wire.Name{g.population.grants[o.Uses[0].Op]}}
	var near []uint64
	for _, n := range parents {
		switch at := uint64(g.entries[n]) - 1; {
		case ops[n].ID == o.Prev || ops[n].ID == o.Uses[0].Op:
		case g.feeder.first <= at && at < entry && entry-at <= wire.UsualDistance+g.feeder.further*wire.DistanceStep:
			near = append(near, entry-at)
		default:
			r.Far = append(r.Far, ops[n].name)
		}
	}
	slices.Sort(near)
	r.Near = wire.DistancesOf(near...)
	return r.Append(nil, o.Seq)
}

// Connect takes a link to the gateway's replica, and lists on it what the last link had not delivered.
func (g *Gateway) Connect(_ time.Time, id engine.LinkID, _ engine.Peer) {
	f := newFeeder(nil)
	f.pushes = true
	if g.feeder != nil {
		f.waiting = g.feeder.undelivered()
	}
	g.link, g.feeder, g.entries = id, f, nil
	g.openList()
}

func (g *Gateway) openList() {
	g.isPastHistory, g.listed, g.pulled, g.granted = false, nil, nil, g.read
	g.feeder.send(&wire.Open{Position: g.population.start})
}

// Receive answers the replica, and takes in its list.
func (g *Gateway) Receive(now time.Time, id engine.LinkID, frame []byte) {
	if id == g.link {
		g.feeder.receive(frame, func(m wire.Message) { g.readList(now, m) })
	}
}

func (g *Gateway) readList(now time.Time, m wire.Message) {
	switch m := m.(type) {
	case *wire.Start:
		g.read, g.granted = m.First, m.First
	case *wire.Again:
		g.openList()
	case *wire.Entries:
		for _, e := range m.Entries {
			g.readEntry(e.Name)
			g.read++
		}
	case *wire.Full:
		if o, err := op.Parse(slices.Clone(m.Op)); err == nil && len(g.pulled) > 0 {
			g.population.adopt(now, o)
			g.pulled = g.pulled[1:]
		}
	}
}

func (g *Gateway) readEntry(name wire.Name) {
	matches := g.population.matches(name)
	if !g.isPastHistory {
		g.isPastHistory = slices.Contains(matches, 0)
		return
	}
	g.listed = append(g.listed, name)
	if len(matches) == 0 {
		g.pulled = append(g.pulled, g.read)
		g.feeder.send(&wire.PullFull{Entry: g.read})
	}
}

// admit reports whether a listed operation is admitted. It is not while the population does not know it.
func (g *Gateway) admit(now time.Time, name wire.Name) bool {
	matches := g.population.matches(name)
	known := len(matches) > 0
	if matches = slices.DeleteFunc(matches, g.holding.has); len(matches) > 0 {
		n := matches[0]
		o := &g.population.all()[n]
		if slices.ContainsFunc(o.parents, func(parent number) bool { return !g.holding.has(parent) }) {
			return false // Another gateway has adopted that parent only just now.
		}
		g.holding.admit(now, n, g.population.all())
		// Like any device, the gateway lists what it has, so that its records can name parents by distance.
		g.fresh = append(g.fresh, item{Entry: wire.Entry{Name: name}, known: &o.ID, listed: g.noteEntry(n)})
	}
	return known
}

// Disconnect waits for another link.
func (g *Gateway) Disconnect(_ time.Time, id engine.LinkID) {
	if id == g.link {
		g.link = 0
	}
}

// Step lists and pushes what has been written, and keeps the replica's list coming.
func (g *Gateway) Step(now time.Time, _ func(engine.LinkID) int) ([]engine.Output, error) {
	if g.link == 0 {
		return nil, nil
	}
	g.mu.Lock()
	before := g.holding.count
	g.listed = slices.DeleteFunc(g.listed, func(name wire.Name) bool { return g.admit(now, name) })
	if g.holding.count > before {
		g.isBehind = g.holding.gauge.Lag(now) > 0
	}
	if !g.isBehind || g.holding.count > before { // A device would read its other links while this one kept it waiting.
		g.holding.saveIfDue(now)
	}
	g.feeder.waiting = append(g.feeder.waiting, g.fresh...)
	g.fresh = nil
	g.mu.Unlock()
	g.feeder.announce()
	done := g.read
	if len(g.pulled) > 0 {
		done = g.pulled[0]
	}
	if done > g.granted {
		// The whole circle says that the writers depend on this link. They need no bytes, so they allow no more.
		everything := wire.Pushes{Stripe: wire.Stripe{Width: wire.Circle}}
		g.feeder.send(&wire.Credit{Done: done, Saved: done, Window: wire.MaxWindow, Pushes: everything})
		g.granted = done
	}
	return g.feeder.flush(nil, g.link), nil
}
