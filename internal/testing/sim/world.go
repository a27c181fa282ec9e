// Package sim runs many replicas in one process, on a simulated clock, network
// and disk. The log, the ledger, the tables and the sync protocol are the
// production code. Everything follows from one seed, so a failure replays.
//
// Chaos checks the promises under faults and liars. Latency measures how long
// writes take to spread, at sizes that no machine here could run for real.
// The package is never linked into the product.
package sim

import (
	"container/heap"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"time"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/gossip"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

var epoch = time.Unix(1_800_000_000, 0)

type world struct {
	rand   *rand.Rand
	now    time.Time
	events events
	count  uint64
	trace  uint64 // a hash of every frame and when it was sent
	err    error  // the first broken promise

	alwaysCut bool // see gossip.Config

	links  Links
	nodes  []*node
	lastID gossip.LinkID
	excuse excuse

	genesis  op.Verified
	founder  *ledgertest.Author
	base     []op.Verified // the history that every replica starts with
	verified map[verification]op.Verified

	// onSave hears of every operation that a replica saves.
	onSave func(n *node, o *op.Op)
}

func newWorld(seed uint64, links Links) *world {
	founder := ledgertest.Signer("founder")
	genesis := ledgertest.Genesis(examples.Flood, 1, founder)
	return &world{
		rand: rand.New(rand.NewPCG(seed, 0x7469646577617463)), now: epoch, links: links,
		genesis: genesis, founder: ledgertest.Founder(founder, genesis), base: []op.Verified{genesis},
		verified: map[verification]op.Verified{}, onSave: func(*node, *op.Op) {},
	}
}

const group = "g"

// enrol grants a role to count new keys, in the base history.
func (w *world) enrol(role string, count int) (authors []*ledgertest.Author) {
	var grants op.Grants
	for i := range count {
		s := ledgertest.Signer(len(w.base), "/", i)
		authors = append(authors, &ledgertest.Author{Signer: s, DB: w.genesis.Op().ID})
		grants = append(grants, op.Grant{Key: s.Key(), Role: role, Scope: group})
	}
	if count == 0 {
		return nil
	}
	v := w.founder.Next(grants)
	for i, a := range authors {
		a.Uses = []op.GrantRef{ledgertest.Ref(v, i)}
	}
	w.base = append(w.base, v)
	return authors
}

func (w *world) failf(format string, args ...any) {
	if w.err == nil {
		w.err = fmt.Errorf("at %v: %s", w.now.Sub(epoch), fmt.Sprintf(format, args...))
	}
}

type verification struct {
	id    op.ID
	seal  [32]byte
	whole bool // it has its Parents
}

// verify checks each distinct copy of an operation once for all replicas, and
// has them share it. Otherwise signatures would be nearly all of the work.
func (w *world) verify(ops []*op.Op) []op.Verified {
	out := make([]op.Verified, len(ops))
	for i, o := range ops {
		key := verification{o.ID, sha256.Sum256(o.Rest()), o.Parents != nil}
		v, ok := w.verified[key]
		if !ok {
			v, _ = op.Verify(o)
			w.verified[key] = v
		}
		out[i] = v
	}
	return out
}

type event struct {
	at    int64 // nanoseconds since the epoch
	order uint64
	do    func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }

func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].order < e[j].order
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	(*e)[len(*e)-1] = event{}
	*e = (*e)[:len(*e)-1]
	return last
}

func (w *world) at(t time.Time, do func()) {
	w.count++
	heap.Push(&w.events, event{int64(max(t.Sub(epoch), w.now.Sub(epoch))), w.count, do})
}

func (w *world) after(d time.Duration, do func()) { w.at(w.now.Add(d), do) }

// upTo is a random duration below d.
func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.rand.Int64N(int64(d))) }

// poisson calls do at random, perSecond on average, until end.
func (w *world) poisson(perSecond float64, end time.Time, do func()) {
	if next := w.now.Add(time.Duration(w.rand.ExpFloat64() / perSecond * float64(time.Second))); next.Before(end) {
		w.at(next, func() {
			do()
			w.poisson(perSecond, end, do)
		})
	}
}

func (w *world) run(d time.Duration) {
	end := w.now.Add(d)
	for w.err == nil && len(w.events) > 0 && w.events[0].at <= int64(end.Sub(epoch)) {
		e := heap.Pop(&w.events).(event)
		w.now = epoch.Add(time.Duration(e.at))
		e.do()
	}
	w.now = end
}

func pick[T any](w *world, from []T) T { return from[w.rand.IntN(len(from))] }
