package merge

import (
	"cmp"
	"encoding/binary"
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A row's history is a list of entries, one a write, in the order of recording:
//
//	entry = stamp (relative to the entry before)  4 * count + 2 * named + anchored  [anchors]  [lives]  {lane [amount] [note]}
//	chunk = the row's previous chunk  ceiling  count  {lane trail}  {entry}
//
// A lane is the items of one slot that have one effect. Sets do not carry their
// value, since a winner's can be read from the log. An entry spells its lives only
// if they are not just the key's first.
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

// trail finds a lane's, which is zero if no chunk has its entries.
func (r *Row) trail(want lane) (trail, error) {
	in := codec.NewReader(r.trails)
	for in.Len() > 0 {
		if l, t := readLane(&in), readTrail(&in); l == want {
			return t, in.Err()
		}
	}
	return trail{}, in.Err()
}

func (e Effect) hasAmount() bool { return e == Add || e == Recount }

// recordedLives is the lives of an entry. Unless they are spelt, they are just the key's first.
type recordedLives struct {
	spelt    op.Lives
	areSpelt bool
}

// A trail leads to the newest chunk with entries of a lane.
type trail struct {
	chunk Chunk
	// top is the greatest rank that a write can have in that chunk and all before it. It holds the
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

// Record adds a write to the history, whether or not it is live. Its stamp has its signed time.
func (r *Row) Record(write Stamp, anchors []op.Anchor, lives op.Lives, items []Item) {
	if !r.WasWritten() && lives != "" {
		r.first, r.firstAsSet = lives.At(0), ""
	}
	isDelete := len(items) > 0 && items[len(items)-1].isDelete()
	spellsLives := !r.isFirstLife(lives) && !isDelete
	r.reused = r.reused || spellsLives && !lives.Has(r.first) && !slices.ContainsFunc(items, Item.isInsert)
	base := r.last
	if len(r.tail) == 0 {
		base = Stamp{}
	}
	ceiling := (&entry{write, anchors}).ceiling()
	r.ceiling, r.index, r.authors = max(r.ceiling, ceiling), nil, nil
	var count uint64
	for i := range items {
		count += flag(!items[i].IsBlank, 1)
	}
	b := codec.AppendInt(appendStamp(r.tail, write, base), count<<2|flag(spellsLives, 2)|flag(len(anchors) > 0, 1))
	if len(anchors) > 0 {
		b, r.anchored = op.AppendAnchors(b, anchors), max(r.anchored, ceiling)
	}
	if slices.ContainsFunc(anchors, op.Anchor.NamesAuthor) {
		r.anchoredDepth = max(r.anchoredDepth, write.Depth)
	}
	if spellsLives {
		b = codec.AppendBytes(b, lives)
	}
	for _, it := range items {
		if it.IsBlank {
			continue
		}
		if spellsLives && it.isInsert() && !r.divided {
			r.divide()
		}
		b = codec.AppendInt(b, laneOf(it.Slot, it.Effect))
		if it.Effect.hasAmount() {
			b = binary.AppendVarint(b, it.Value.Int())
		}
		if it.Effect == Note {
			b = codec.AppendBytes(b, it.Note)
		}
		r.replaced = r.replaced || it.isInsert() && it.entry() == op.Replace
		r.bonded = r.bonded || it.isBond()
		r.movedIn = r.movedIn || it.Slot == sources
		r.reused = r.reused || it.isDelete() || it.isInsert() && it.entry() == op.Again
	}
	r.tail, r.last = b, write
}

// WasWritten reports whether the row has any write, live or not.
func (r *Row) WasWritten() bool { return r.last.Pos != 0 }

// Tail is how many bytes of history the row itself holds.
func (r *Row) Tail() int { return len(r.tail) }

// Spill moves the history that the row holds to a chunk.
func (r *Row) Spill(a Archive) error {
	type laneTrail struct {
		lane
		trail
	}
	trails, in := make([]laneTrail, 0, 16), codec.NewReader(r.trails)
	for in.Len() > 0 {
		trails = append(trails, laneTrail{readLane(&in), readTrail(&in)})
	}
	const pending = ^Chunk(0)
	links, linked := make([]byte, 0, 256), 0
	var top rank
	err := scanEntries(r.tail, func(e *entry) { top = rank{e.ceiling(), e.Depth} }, func(it Item) {
		l := laneOf(it.Slot, it.Effect)
		i, found := slices.BinarySearchFunc(trails, l, func(t laneTrail, l lane) int { return cmp.Compare(t.lane, l) })
		if !found {
			trails = slices.Insert(trails, i, laneTrail{lane: l})
		}
		t := &trails[i].trail
		if t.chunk != pending {
			links, linked = appendTrail(codec.AppendInt(links, l), *t), linked+1
			t.chunk = pending
		}
		if top.compare(t.top) > 0 {
			t.top = top
		}
	})
	if err = cmp.Or(err, in.Err()); err != nil {
		return err
	}
	head := codec.AppendInt(codec.AppendInt(codec.AppendInt(make([]byte, 0, 32), r.chunk), r.ceiling), linked)
	r.chunk, err = a.Put(slices.Concat(head, links, r.tail))
	r.tail, r.trails = r.tail[:0], r.trails[:0]
	for _, t := range trails {
		if t.chunk == pending {
			t.chunk = r.chunk
		}
		r.trails = appendTrail(codec.AppendInt(r.trails, t.lane), t.trail)
	}
	return err
}

// A decodedChunk is a chunk's entries, and where the row's history and one lane's trail go on.
type decodedChunk struct {
	entries  []byte
	ceiling  int64 // the greatest in this chunk and all before it
	previous Chunk
	next     trail
}

func readChunk(a Archive, name Chunk, want lane) (c decodedChunk, err error) {
	b, err := a.Get(name)
	if err != nil {
		return c, err
	}
	r := codec.NewReader(b)
	c.previous = Chunk(r.AtMost(uint64(name-1), "the previous chunk"))
	c.ceiling = int64(r.AtMost(limit.Time, "time"))
	for range r.Count(maxLane, 2, "the number of lanes") {
		if l, t := readLane(&r), readTrail(&r); l == want {
			c.next = t
		}
	}
	if c.next.chunk >= name {
		r.Failf("a trail leads forwards")
	}
	c.entries = r.Take(r.Len())
	return c, r.Err()
}

// walk visits at least those entries of a lane that do not precede *floor, which
// visit may raise. Their stamps have the times that the present verdicts give them.
func (r *Row) walk(a Archive, log Log, want lane, floor *Stamp, visit func(Stamp, Item)) error {
	next, err := r.trail(want)
	if err != nil {
		return err
	}
	c := decodedChunk{entries: r.tail, next: next}
	for {
		var current *entry
		var failure error
		earliest := floor.Time
		err := scanEntries(c.entries, func(e *entry) { current = e }, func(it Item) {
			if laneOf(it.Slot, it.Effect) != want || failure != nil || current.ceiling() < earliest || current.isInVain(log) {
				return
			}
			var write Stamp
			if write, failure = r.place(current, a, log); failure == nil {
				visit(write, it)
			}
		})
		if err = cmp.Or(err, failure); err != nil || c.next.chunk == 0 || c.next.top.compare(floor.rank()) < 0 {
			return err
		}
		if c, err = r.readLastingChunk(a, c.next.chunk, want); err != nil {
			return err
		}
	}
}

func (e *entry) isInVain(log Log) bool { return len(e.anchors) > 0 && log.IsInVain(e.Stamp) }

// readLastingChunk is readChunk for a caller that places or sifts the entries, which reads other chunks.
func (r *Row) readLastingChunk(a Archive, name Chunk, want lane) (decodedChunk, error) {
	c, err := readChunk(a, name, want)
	if r.anchored != 0 || r.divided {
		c.entries = slices.Clone(c.entries)
	}
	return c, err
}

// scanEntries visits each entry, oldest first, and then each of its items unless visitItem is nil.
// An entry is good only until the next.
func scanEntries(entries []byte, visit func(*entry), visitItem func(Item)) error {
	var e entry
	r := codec.NewReader(entries)
	for r.Len() > 0 {
		e.Stamp, e.anchors = readStamp(&r, e.Stamp), e.anchors[:0]
		head := r.AtMost(4*maxLane+3, "the number of items")
		if head&1 != 0 {
			e.anchors = op.ReadAnchors(&r, e.anchors)
		}
		lives := recordedLives{areSpelt: head&2 != 0}
		if lives.areSpelt {
			lives.spelt = op.Lives(r.Bytes(r.Len(), "the length of a list of lives"))
		}
		visit(&e)
		for range min(int(head>>2), r.Len()+1) {
			l := readLane(&r)
			it := Item{Slot: l.slot(), Effect: l.effect(), lives: lives}
			if it.Effect.hasAmount() {
				it.Value = op.Int(r.Varint())
			}
			if it.Effect == Note {
				it.Note = string(r.Bytes(r.Len(), "the length of a note"))
			}
			if visitItem != nil {
				visitItem(it)
			}
		}
	}
	return r.Err()
}

// scanAll is scanEntries for the whole history, the newest chunk first.
func (r *Row) scanAll(a Archive, visit func(*entry), visitItem func(Item)) (err error) {
	for c := (decodedChunk{entries: r.tail, previous: r.chunk}); err == nil; c, err = readChunk(a, c.previous, 0) {
		if err = scanEntries(c.entries, visit, visitItem); err != nil || c.previous == 0 {
			break
		}
	}
	return err
}

// An Entry is what one recorded write did to one slot. A Set has no Value.
type Entry struct {
	Stamp
	Item
}

// Entries returns all the writes that had an effect on a slot, live or not, in no order.
func (r *Row) Entries(a Archive, log Log, slot int, e Effect) ([]Entry, error) {
	return r.EntriesSince(Stamp{}, a, log, slot, e)
}

// EntriesSince is Entries, but may leave out the writes that precede a stamp.
func (r *Row) EntriesSince(since Stamp, a Archive, log Log, slot int, e Effect) (entries []Entry, err error) {
	err = r.walk(a, log, laneOf(slot, e), &since, func(write Stamp, it Item) { entries = append(entries, Entry{write, it}) })
	return entries, err
}

// LivesOf gives the lives that one of the row's entries names.
func (r *Row) LivesOf(e Entry) op.Lives { return r.livesOf(e.Item) }

// Place gives a recorded write, which has its signed time, the time that its anchors give it under the present verdicts.
func (r *Row) Place(write Stamp, anchors []op.Anchor, a Archive, log Log) (Stamp, error) {
	return r.place(&entry{write, anchors}, a, log)
}

// LastLive is the greatest live write that the row takes, or zero.
func (r *Row) LastLive(a Archive, log Log) (last Stamp, err error) {
	last, sieve := r.LastInsert(), sieve{row: r, archive: a, log: log}
	for i := FirstSlot; i < len(r.slots); i++ {
		if winner := r.slots[i].winner; winner.After(last, log) && log.Live(winner.Pos) {
			last = winner
		}
	}
	for i := FirstSlot; i < len(r.slots) && err == nil; i++ {
		if !r.slots[i].counted {
			continue
		}
		err = r.walk(a, log, laneOf(i, Add), &last, func(write Stamp, it Item) {
			if write.After(last, log) && log.Counts(write.Pos, i) && sieve.takes(write, it) {
				last = write
			}
		})
	}
	return last, cmp.Or(err, sieve.err)
}

// History returns the last most writes that were recorded, newest first.
func (r *Row) History(a Archive, log Log, most int) ([]Stamp, error) {
	var writes []Stamp
	c := decodedChunk{entries: r.tail, previous: r.chunk}
	for {
		from := len(writes)
		var failure error
		err := scanEntries(c.entries, func(e *entry) {
			write, err := r.place(e, a, log)
			writes, failure = append(writes, write), cmp.Or(failure, err)
		}, nil)
		slices.Reverse(writes[from:])
		if err = cmp.Or(err, failure); err != nil || c.previous == 0 || len(writes) >= most {
			return writes[:min(most, len(writes))], err
		}
		if c, err = r.readLastingChunk(a, c.previous, 0); err != nil {
			return nil, err
		}
	}
}
