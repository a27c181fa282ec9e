package liar

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A Population is thousands of honest writers who have no replicas of their own. They sit behind
// Gateways, each of which is linked to one real replica.
//
// A writer sees what its gateway's replica shows, and its own writes. Its write reaches that
// replica over a link, like any other device's, and so its neighbours see it only once the
// replica has shown it. Keys that wrote on one replica's log would instead name each other's
// writes at once, and the network would have no more heads than it has replicas. For the same
// reason a gateway's replica must make no writes itself. Other replicas may, if Adopt is told of them.
type Population struct {
	mu      sync.RWMutex
	ops     []writtenOp    // numbered in the order of writing, after the history's last
	numbers map[uint64]int // by the first eight bytes of the id
	grants  map[op.ID]wire.Name
}

type writtenOp struct {
	Parent
	name    wire.Name
	parents numberSet
}

// A numberSet is a bitmap that leaves out its first words.
type numberSet struct {
	skipped int
	words   []uint64
}

// add takes numbers in ascending order.
func (s *numberSet) add(n int) {
	if len(s.words) == 0 {
		s.skipped = n / 64
	}
	for s.skipped+len(s.words) <= n/64 {
		s.words = append(s.words, 0)
	}
	s.words[n/64-s.skipped] |= 1 << (n % 64)
}

// NewPopulation makes one that writes after head, which descends from the whole history. Grants
// are the operations that made the writers' grants.
func NewPopulation(head *op.Op, grants []*op.Op) *Population {
	t := &Population{numbers: map[uint64]int{}, grants: map[op.ID]wire.Name{}}
	for _, o := range grants {
		t.grants[o.ID] = shortName(o)
	}
	t.add(Parent{head.ID, head.Depth}, shortName(head), numberSet{})
	return t
}

// shortName is enough for a chain that has not forked.
func shortName(o *op.Op) wire.Name {
	name := nameOf(o)
	name.ID = nil
	return name
}

// add numbers an operation, unless it has a number already.
func (t *Population) add(o Parent, name wire.Name, parents numberSet) (number int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if number, known := t.numbers[o.ID.Word()]; known {
		return number
	}
	t.numbers[o.ID.Word()] = len(t.ops)
	t.ops = append(t.ops, writtenOp{o, name, parents})
	return len(t.ops) - 1
}

// number finds an operation by the first eight bytes of its id.
func (t *Population) number(prefix uint64) (n int, known bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	n, known = t.numbers[prefix]
	return n, known
}

// Knows reports whether an operation is the population's, or has been adopted.
func (t *Population) Knows(id op.ID) bool {
	_, known := t.number(id.Word())
	return known
}

// Adopt tells the population of a real replica's write. It must know all the parents but those in the history.
func (t *Population) Adopt(id op.ID, author op.Key, seq uint32, parents []op.ID) {
	var numbers []int
	for _, parent := range parents {
		if n, known := t.number(parent.Word()); known {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	var set numberSet
	var depth uint32
	ops := t.all()
	for _, n := range numbers {
		set.add(n)
		depth = max(depth, ops[n].Depth)
	}
	name := wire.Name{Prefix: wire.TagOf(author, ""), Length: wire.MaxPrefix, Seq: seq}
	t.add(Parent{id, depth + 1}, name, set)
}

// all is the operations so far, which never change.
func (t *Population) all() []writtenOp {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.ops
}

// A Gateway is the writers behind one replica, and the Actor on their link to it.
type Gateway struct {
	population *Population

	mu sync.Mutex
	// heads is a bitmap of the population's operations that the replica has shown, and that
	// none that it has shown names. It has none in the words before first.
	heads []uint64
	first int
	fresh []item // shown or written since the last Step
	// unseen has what the replica has shown from the first operation that the population does not know yet.
	unseen []uint64

	link    engine.LinkID
	feeder  *feeder
	entries map[int]uint64 // the last under which each of the population's operations was listed
}

// NewGateway adds one, whose replica shows the history.
func (t *Population) NewGateway() *Gateway { return &Gateway{population: t, heads: []uint64{1}} }

// Shown tells the gateway of each operation that its replica shows, in order, by the first eight
// bytes of its id. The writers see nothing beyond a real replica's write until that is adopted.
func (s *Gateway) Shown(prefix uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unseen = append(s.unseen, prefix)
	for len(s.unseen) > 0 {
		n, known := s.population.number(s.unseen[0])
		if !known {
			return
		}
		s.see(n)
		s.unseen = s.unseen[1:]
	}
}

// see makes an operation a head, in place of its parents.
func (s *Gateway) see(n int) {
	shown := &s.population.all()[n]
	for len(s.heads) <= n/64 {
		s.heads = append(s.heads, 0)
	}
	s.heads[n/64] |= 1 << (n % 64)
	for i, word := range shown.parents.words {
		s.heads[shown.parents.skipped+i] &^= word
	}
	// Like any device, the gateway lists what it has, so that its records can name parents by distance.
	s.fresh = append(s.fresh, item{Entry: wire.Entry{Name: shown.name}, known: &shown.ID, listed: s.noteEntry(n)})
	s.first = min(s.first, n/64)
	for s.heads[s.first] == 0 {
		s.first++
	}
}

func (s *Gateway) noteEntry(number int) func(uint64) {
	return func(entry uint64) { s.entries[number] = entry }
}

func (s *Gateway) headNumbers() (numbers []int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := s.first; i < len(s.heads); i++ {
		for word := s.heads[i]; word != 0; word &= word - 1 {
			numbers = append(numbers, 64*i+bits.TrailingZeros64(word))
		}
	}
	return numbers
}

// Write has a writer name every head that it sees, as the product does: with merges first,
// if one operation cannot name them all. One goroutine must make all of a gateway's writes.
func (s *Gateway) Write(pen *Pen, body op.Body) op.ID {
	const room = limit.Parents - 2 // for prev and the grant
	heads := s.headNumbers()
	for ; len(heads) > room; heads = heads[room:] {
		s.write(pen, op.Merge{}, heads[:room])
	}
	return s.write(pen, body, heads)
}

func (s *Gateway) write(pen *Pen, body op.Body, heads []int) op.ID {
	prev, known := s.population.number(pen.Prev.Word())
	at, named := slices.BinarySearch(heads, prev)
	if known && !named {
		heads = slices.Insert(slices.Clone(heads), at, prev)
	}

	ops := s.population.all()
	var set numberSet
	var parents []Parent
	for _, n := range heads {
		set.add(n)
		parents = append(parents, ops[n].Parent)
	}
	o := pen.Next(body, parents...)
	number := s.population.add(Parent{o.ID, o.Depth}, shortName(o), set)

	s.mu.Lock()
	defer s.mu.Unlock()
	s.fresh = append(s.fresh, item{Entry: wire.Entry{Name: shortName(o), Class: wire.ClassOf(len(o.Rest()))}, op: o,
		listed: s.noteEntry(number), encode: func(entry uint64) []byte { return s.record(o, heads, entry) }})
	return o.ID
}

// record is the short form of an operation that names those of the population's.
func (s *Gateway) record(o *op.Op, parents []int, entry uint64) []byte {
	ops := s.population.all()
	r := wire.Record{Author: o.Author, Depth: o.Depth, Rest: o.Rest(), Far: []wire.Name{s.population.grants[o.Uses[0].Op]}}
	for _, n := range parents {
		at, listed := s.entries[n]
		switch {
		case ops[n].ID == o.Prev || ops[n].ID == o.Uses[0].Op:
		case listed && s.feeder.first <= at && at < entry && entry-at <= wire.MaxDistance:
			r.Near = append(r.Near, uint32(entry-at))
		default:
			r.Far = append(r.Far, ops[n].name)
		}
	}
	slices.Sort(r.Near)
	return r.Append(nil, o.Seq)
}

// Connect takes a link to the gateway's replica, and lists on it what the last link had not delivered.
func (s *Gateway) Connect(_ time.Time, id engine.LinkID, _ engine.Peer) {
	f := newFeeder(nil)
	f.pushes = true
	if s.feeder != nil {
		f.waiting = s.feeder.undelivered()
	}
	s.link, s.feeder, s.entries = id, f, map[int]uint64{}
}

// Receive answers the replica.
func (s *Gateway) Receive(_ time.Time, id engine.LinkID, frame []byte) {
	if id == s.link {
		s.feeder.receive(frame, nil)
	}
}

// Disconnect waits for another link.
func (s *Gateway) Disconnect(_ time.Time, id engine.LinkID) {
	if id == s.link {
		s.link = 0
	}
}

// Step lists and pushes what has been written.
func (s *Gateway) Step(time.Time, func(engine.LinkID) int) ([]engine.Output, error) {
	if s.link == 0 {
		return nil, nil
	}
	s.mu.Lock()
	s.feeder.waiting = append(s.feeder.waiting, s.fresh...)
	s.fresh = nil
	s.mu.Unlock()
	s.feeder.announce()
	return s.feeder.flush(nil, s.link), nil
}
