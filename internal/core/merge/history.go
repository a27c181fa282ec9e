package merge

import (
	"encoding/binary"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A row's history is a list of entries, one a write, in the order of recording:
//
//	entry = stamp (relative to the entry before)  count  {lane [amount] [cause]}
//	chunk = the row's previous chunk  count  {lane trail}  {entry}
//
// A lane is the items of one slot that have one effect. Sets do not carry their
// value, since a winner's can be read from the log. Only raises carry a cause.
//
// Each lane has a trail through the chunks that hold its entries. So a walk for
// a column that is seldom written skips the million updates of its neighbour.

type lane int

// maxSlots only bounds what damaged bytes can make a decoder allocate. It is far
// above the columns that a table may have.
const maxSlots = 32 * limit.Columns

const (
	effectBits = 2
	maxLane    = maxSlots<<effectBits - 1
)

func laneOf(slot int, e Effect) lane { return lane(slot<<effectBits | int(e)) }

func (l lane) slot() int      { return int(l >> effectBits) }
func (l lane) effect() Effect { return Effect(l & (1<<effectBits - 1)) }

// trailOf is the place of each effect's trail in a slot. No slot takes both additions and raises.
var trailOf = [...]int{Set: 0, Add: 1, Raise: 1, Open: 2}

func (r *Row) trail(l lane) *trail { return &r.slot(l.slot()).trails[trailOf[l.effect()]] }

func (e Effect) hasAmount() bool { return e == Add || e == Raise }

// A trail leads to the newest chunk with entries of a lane.
type trail struct {
	chunk Chunk
	// top is the greatest rank in that chunk and all before it. It holds the
	// depth too, because one clock set far ahead gives all later writes one time.
	top rank
}

// A Chunk names a piece of history in an Archive. Zero is none.
type Chunk uint64

// An Archive keeps chunks, which never change.
type Archive interface {
	// Put stores a copy of data under a name greater than all before.
	Put(data []byte) (Chunk, error)
	// Get's result is valid until the next call.
	Get(Chunk) ([]byte, error)
}

// Record adds a write to the history, whether or not it is live.
func (r *Row) Record(write Stamp, items []Item) {
	base := r.last
	if len(r.tail) == 0 {
		base = Stamp{}
	}
	b := codec.AppendInt(appendStamp(r.tail, write, base), len(items))
	for _, it := range items {
		b = codec.AppendInt(b, laneOf(it.Slot, it.Effect))
		if it.Effect.hasAmount() {
			b = binary.AppendVarint(b, it.Value.Int())
		}
		if it.Effect == Raise {
			b = append(codec.AppendInt(b, len(it.Cause)), it.Cause...)
			r.slot(it.Slot).raised = true
		}
		if it.Slot == Generation {
			r.held = max(r.held, uint32(it.Value.Int()))
		}
	}
	r.tail, r.last = b, write
}

// Tail is how many bytes of history the row itself holds.
func (r *Row) Tail() int { return len(r.tail) }

// Spill moves the history that the row holds to a chunk.
func (r *Row) Spill(a Archive) error {
	var lanes []lane
	var links []byte
	const pending = ^Chunk(0)
	err := scan(r.tail, func(write Stamp, it Item) {
		l := laneOf(it.Slot, it.Effect)
		t := r.trail(l)
		if t.chunk != pending {
			lanes, links = append(lanes, l), appendTrail(codec.AppendInt(links, l), *t)
			t.chunk = pending
		}
		if write.rank().compare(t.top) > 0 {
			t.top = write.rank()
		}
	})
	if err != nil {
		return err
	}
	head := codec.AppendInt(codec.AppendInt(nil, r.chunk), len(lanes))
	r.chunk, err = a.Put(slices.Concat(head, links, r.tail))
	for _, l := range lanes {
		r.trail(l).chunk = r.chunk
	}
	r.tail = r.tail[:0]
	return err
}

// readChunk returns a chunk's entries, and where the row's history and one
// lane's trail go on.
func readChunk(a Archive, c Chunk, want lane) (entries []byte, previous Chunk, next trail, err error) {
	b, err := a.Get(c)
	if err != nil {
		return nil, 0, trail{}, err
	}
	r := codec.NewReader(b)
	previous = Chunk(r.AtMost(uint64(c-1), "the previous chunk"))
	for range r.Count(maxLane, 2, "the number of lanes") {
		if l, t := readLane(&r), readTrail(&r); l == want {
			next = t
		}
	}
	if next.chunk >= c {
		r.Failf("a trail leads forwards")
	}
	return r.Take(r.Len()), previous, next, r.Err()
}

// walk visits at least those entries of a lane that do not precede *floor, which
// visit may raise.
func (r *Row) walk(a Archive, want lane, floor *Stamp, visit func(Stamp, Item)) error {
	entries, next := r.tail, *r.trail(want)
	for {
		err := scan(entries, func(write Stamp, it Item) {
			if laneOf(it.Slot, it.Effect) == want {
				visit(write, it)
			}
		})
		if err != nil || next.chunk == 0 || next.top.compare(floor.rank()) < 0 {
			return err
		}
		if entries, _, next, err = readChunk(a, next.chunk, want); err != nil {
			return err
		}
	}
}

// scan visits each item of each entry, oldest first.
func scan(entries []byte, visit func(Stamp, Item)) error {
	var write Stamp
	r := codec.NewReader(entries)
	for r.Len() > 0 {
		write = readStamp(&r, write)
		for range r.Count(maxLane, 1, "the number of items") {
			l := readLane(&r)
			it := Item{Slot: l.slot(), Effect: l.effect()}
			if it.Effect.hasAmount() {
				it.Value = op.Int(r.Varint())
			}
			if it.Effect == Raise {
				it.Cause = Cause(r.Take(r.Count(maxCauseBytes, 1, "the length of a cause")))
			}
			visit(write, it)
		}
	}
	return r.Err()
}

// An Entry is what one recorded write did to one slot. A Set has no Value.
type Entry struct {
	Stamp
	Item
}

// Entries returns the wanted writes that had an effect on a slot, in no order. If there are
// over most, it may leave out those that were recorded first.
func (r *Row) Entries(a Archive, slot int, e Effect, most int, isWanted func(Stamp) bool) (entries []Entry, err error) {
	var floor Stamp
	err = r.walk(a, laneOf(slot, e), &floor, func(write Stamp, it Item) {
		if isWanted(write) {
			entries = append(entries, Entry{write, it})
		}
		if len(entries) >= most {
			floor = Stamp{Time: math.MaxInt64, Depth: math.MaxUint32}
		}
	})
	return entries, err
}

// LastLive is the greatest live write, or zero.
func (r *Row) LastLive(a Archive, log Log) (last Stamp, err error) {
	consider := func(write Stamp, _ Item) {
		if write.After(last, log) && log.Live(write.Pos) {
			last = write
		}
	}
	for i := range r.slots {
		consider(r.slots[i].winner, Item{})
	}
	for i := 0; i < len(r.slots) && err == nil; i++ {
		if r.slots[i].counted {
			err = r.walk(a, laneOf(i, Add), &last, consider)
		}
	}
	return last, err
}

// History returns the last most writes that were recorded, newest first.
func (r *Row) History(a Archive, most int) ([]Stamp, error) {
	var writes []Stamp
	entries, previous := r.tail, r.chunk
	for {
		from := len(writes)
		err := scan(entries, func(write Stamp, _ Item) {
			if len(writes) == from || writes[len(writes)-1] != write {
				writes = append(writes, write)
			}
		})
		slices.Reverse(writes[from:])
		if err != nil || previous == 0 || len(writes) >= most {
			return writes[:min(most, len(writes))], err
		}
		if entries, previous, _, err = readChunk(a, previous, 0); err != nil {
			return nil, err
		}
	}
}
