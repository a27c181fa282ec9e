package merge

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
)

type write struct {
	Stamp
	items []Item
}

// A world is a Log and an Archive in memory.
type world struct {
	writes    []write
	cancelled map[bitmap.Pos]bool
	chunks    [][]byte
	reads     int
}

func (w *world) ID(p bitmap.Pos) op.ID {
	return sha256.Sum256(binary.AppendUvarint(nil, uint64(p)))
}

func (w *world) Origin(p bitmap.Pos) op.Origin { return op.OriginOf(op.Key{}, w.ID(p), uint32(p)) }

func (w *world) Live(p bitmap.Pos) bool { return !w.cancelled[p] }

func (w *world) Counts(p bitmap.Pos, _ int) bool { return w.Live(p) }

func (w *world) IsInVain(Stamp) bool { return false }

func (w *world) IsJudgedLive(p bitmap.Pos) bool { return w.Live(p) }

func (w *world) Constrains(Stamp, int) bool { return false }

// item sets a slot, or adds to it. The tests' slots from firstCounter on are counters.
func item(slot int, add bool, v op.Value) Item {
	switch {
	case add:
		return Item{Slot: slot, Effect: Add, Value: v}
	case slot >= firstCounter:
		return Item{Slot: slot, Effect: Recount, Value: v}
	}
	return Item{Slot: slot, Value: v}
}

const firstCounter = FirstSlot + 2

func (w *world) Value(s Stamp, slot int) (op.Value, error) {
	for _, wr := range w.writes {
		for _, it := range wr.items {
			if wr.Stamp == s && it.Slot == slot {
				return it.Value, nil
			}
		}
	}
	return op.Value{}, errors.New("no such write")
}

func (w *world) Put(b []byte) (Chunk, error) {
	w.chunks = append(w.chunks, bytes.Clone(b))
	return Chunk(len(w.chunks)), nil
}

func (w *world) Get(c Chunk) ([]byte, error) {
	if c == 0 || c > Chunk(len(w.chunks)) {
		return nil, errors.New("no such chunk")
	}
	w.reads++
	return w.chunks[c-1], nil
}

func (w *world) write(r *Row, s Stamp, items ...Item) {
	w.writes = append(w.writes, write{s, items})
	r.Record(s, nil, oldLife, items)
	if w.Live(s.Pos) {
		r.Apply(s, oldLife, items, w)
	}
}

func (w *world) toggle(r *Row, p bitmap.Pos) {
	w.cancelled[p] = !w.cancelled[p]
	for _, wr := range w.writes {
		if wr.Pos == p && w.Live(p) {
			r.Apply(wr.Stamp, oldLife, wr.items, w)
		} else if wr.Pos == p {
			r.Cancel(wr.Stamp, oldLife, wr.items, w)
		}
	}
}

// replay sorts the live writes and does them one after another.
func (w *world) replay(slots int) []op.Value {
	sorted := slices.Clone(w.writes)
	order := func(x write) []byte {
		id := w.ID(x.Pos)
		b := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(x.Time)), x.Depth)
		return append(append(b, id[:]...), byte(x.Place))
	}
	slices.SortFunc(sorted, func(a, b write) int { return bytes.Compare(order(a), order(b)) })
	values := slices.Repeat([]op.Value{op.Int(0)}, slots)
	for _, wr := range sorted {
		for _, it := range wr.items {
			if w.Live(wr.Pos) && it.Effect == Add {
				values[it.Slot] = op.Int(values[it.Slot].Int() + it.Value.Int())
			} else if w.Live(wr.Pos) {
				values[it.Slot] = it.Value
			}
		}
	}
	return values
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAgreesWithReplay(t *testing.T) {
	const slots = firstCounter + 2
	for seed := range uint64(150) {
		rng := rand.New(rand.NewPCG(seed, 0))
		w, r := &world{cancelled: map[bitmap.Pos]bool{}}, new(Row)
		for pos := bitmap.Pos(1); pos < 60; pos++ {
			w.cancelled[pos] = rng.IntN(5) == 0
			s := Stamp{Pos: pos, Depth: uint32(pos)/8 + rng.Uint32N(2)}
			for s.Place = range 1 + rng.IntN(2) {
				s.Time = []int64{int64(pos)/4 + rng.Int64N(4), rng.Int64N(9), math.MaxInt64}[rng.Uint64N(1+seed%3)]
				var items []Item
				for _, slot := range rng.Perm(slots - FirstSlot)[:1+rng.IntN(2)] {
					slot += FirstSlot
					items = append(items, item(slot, slot >= firstCounter && rng.IntN(5) > 0, op.Int(int64(rng.Uint64()))))
				}
				w.write(r, s, items...)
			}
			for range rng.IntN(4) {
				w.toggle(r, 1+bitmap.Pos(rng.IntN(int(pos))))
			}
			if r.Tail() > rng.IntN(200) {
				must(t, r.Spill(w))
			}
			if rng.IntN(3) == 0 {
				continue
			}
			must(t, r.Resolve(w, w))
			must(t, r.Decode(r.Append(nil)))
			for slot, want := range w.replay(slots) {
				if got := r.Value(slot, op.Int(0)); got != want {
					t.Fatalf("seed %d, position %d: slot %d is %v, want %v", seed, pos, slot, got, want)
				}
			}
		}
		history, err := r.History(w, w, math.MaxInt)
		must(t, err)
		slices.Reverse(history)
		if !slices.EqualFunc(history, w.writes, func(s Stamp, w write) bool { return s == w.Stamp }) {
			t.Fatalf("seed %d: the history differs from what was written", seed)
		}
	}
}

// A hot row, whose clock a liar has pinned at the maximum.
func TestVerdictChangesDoNotReadTheHistory(t *testing.T) {
	const name, note, count, n = FirstSlot, FirstSlot + 1, firstCounter, 20_000
	w, r := &world{cancelled: map[bitmap.Pos]bool{}}, new(Row)
	stamp := func(p bitmap.Pos) Stamp { return Stamp{Time: math.MaxInt64, Depth: uint32(p), Pos: p} }
	w.write(r, stamp(1), item(name, false, op.Text("honest")))
	for p := bitmap.Pos(2); p < n; p++ {
		w.write(r, stamp(p), item(count, true, op.Int(1)), item(note, false, op.Int(int64(p))))
		if r.Tail() > 200 {
			must(t, r.Spill(w))
		}
	}
	w.write(r, stamp(n), item(name, false, op.Text("thief")), item(count, false, op.Int(5)), item(note, false, op.Int(0)))
	must(t, r.Resolve(w, w))
	w.toggle(r, n)
	w.toggle(r, 17)
	must(t, r.Resolve(w, w))
	for slot, want := range map[int]op.Value{name: op.Text("honest"), count: op.Int(n - 3), note: op.Int(n - 1)} {
		if got := r.Value(slot, op.Int(0)); got != want {
			t.Errorf("slot %d is %v, want %v", slot, got, want)
		}
	}
	if w.reads > 3 {
		t.Errorf("read %d chunks of %d", w.reads, len(w.chunks))
	}
}

func FuzzDecode(f *testing.F) {
	w, r := &world{}, new(Row)
	w.write(r, Stamp{5, 1, 1, 0}, item(0, false, Inserted), item(firstCounter, true, op.Int(4)))
	must(f, r.Spill(w))
	w.write(r, Stamp{6, 2, 2, 1}, item(firstCounter, false, op.Int(9)))
	f.Add(r.Append(nil), w.chunks[0])
	f.Fuzz(func(t *testing.T, row, chunk []byte) {
		w, r := &world{chunks: [][]byte{chunk, chunk}}, new(Row)
		if r.Decode(row) != nil {
			return
		}
		r.Cancel(r.Winner(firstCounter), oldLife, []Item{item(firstCounter, false, op.Int(9))}, w)
		_ = r.Resolve(w, w)
		_, _ = r.History(w, w, 100)
		_ = r.Spill(w)
	})
}
