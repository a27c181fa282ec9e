package merge

import (
	"math"
	"math/rand/v2"
	"testing"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// A chainWorld is a world whose writes have authors, and each descend from all before them.
type chainWorld struct {
	*world
	authors map[bitmap.Pos]uint32
}

func (w chainWorld) Author(p bitmap.Pos) uint32 { return w.authors[p] }
func (w chainWorld) Origin(p bitmap.Pos) op.Origin {
	return op.Origin{Author: uint64(w.authors[p]), Op: uint64(p), Depth: uint32(p)}
}
func (w chainWorld) HasLeftovers() bool { return false }

func (chainWorld) IsLeftover(bitmap.Pos) bool { return false }

func (w chainWorld) Value(s Stamp, _ int) (op.Value, error) { return op.Int(int64(s.Pos)), nil }

// cut has an author's writes be live up to a position, and cancelled after it.
func (w chainWorld) cut(r *Row, author uint32, last bitmap.Pos) {
	for _, wr := range w.writes {
		if w.authors[wr.Pos] == author && w.Live(wr.Pos) != (wr.Pos <= last) {
			w.toggle(r, wr.Pos)
		}
	}
}

// Two thieves sign any time and any anchors, and are cut anywhere. An honest device's clock is a minute fast.
// In the end nothing is left of the thieves' clocks.
func TestAnHonestWriteFollowsAllThatItHasSeenUnderAnyVerdicts(t *testing.T) {
	const honest, fast, thief, accomplice = 1, 2, 3, 4
	for seed := range long.Count[uint64](150, 20) {
		rng := rand.New(rand.NewPCG(seed, 1))
		w, r := chainWorld{&world{cancelled: map[bitmap.Pos]bool{}}, map[bitmap.Pos]uint32{}}, new(Row)
		isCut := map[uint32]bool{}
		recut := func(author uint32, end bitmap.Pos) {
			last := []bitmap.Pos{0, end, bitmap.Pos(rng.IntN(int(end)))}[rng.IntN(3)]
			w.cut(r, author, last)
			isCut[author] = last < end
			must(t, r.Resolve(w, w))
		}
		for pos := bitmap.Pos(1); pos < 80; pos++ {
			now, author := 10_000*int64(pos), 1+rng.Uint32N(4)
			ahead := func() int64 { return now + rng.Int64N(math.MaxInt64-now)>>rng.IntN(50) }
			timing := Timing{Time: ahead()}
			var err error
			switch {
			case author == honest:
				timing, err = r.FollowAuthors(now, &AnchorRoom{128, 128}, w, w)
			case author == fast:
				timing, err = r.FollowAuthors(now+60_000, &AnchorRoom{128, 128}, w, w)
			case rng.IntN(3) == 0:
				timing = Timing{Time: now, Anchors: []op.Anchor{op.AnchorOn(1+rng.Uint64N(4), ahead())}}
			case pos > 1 && rng.IntN(2) == 0:
				named := w.writes[rng.IntN(len(w.writes))]
				timing = Timing{Time: now, Anchors: []op.Anchor{{Time: named.Time, Op: w.ID(named.Pos), To: max(named.Time, ahead())}}}
			}
			must(t, err)
			w.authors[pos], w.cancelled[pos] = author, isCut[author]
			stamp, items := Stamp{Time: timing.Time, Depth: uint32(pos), Pos: pos}, []Item{{Value: op.Int(int64(pos))}}
			w.writes = append(w.writes, write{stamp, items})
			r.Record(stamp, timing.Anchors, oldLife, items)
			if w.Live(pos) {
				r.Apply(stamp, oldLife, items, w)
			}
			must(t, r.Resolve(w, w))
			if r.Tail() > 300 {
				must(t, r.Spill(w))
			}
			for try := 0; author <= fast && try < 3; try++ {
				if winner := r.Winner(0); winner.Pos != pos {
					t.Fatalf("seed %d: the write at %d loses to that at %d", seed, pos, winner.Pos)
				}
				recut(thief+rng.Uint32N(2), pos)
			}
		}
		w.cut(r, thief, 0)
		w.cut(r, accomplice, 0)
		must(t, r.Resolve(w, w))
		if time := r.Winner(0).Time; time > 10_000*80+60_000+skewMs {
			t.Errorf("seed %d: the row keeps the time %d once the thieves are revoked", seed, time)
		}
	}
}
