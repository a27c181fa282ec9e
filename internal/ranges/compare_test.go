package ranges

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/limit"
	"tidewatch.example/tidewatch/internal/message"
	"tidewatch.example/tidewatch/internal/sketch"
)

// A cost is what it took for the feeder to learn the difference. Its last
// answer, which starts the feed, completes a round trip.
type cost struct{ trips, bytes int }

type method func(reader, feeder []sketch.Item) (cost, sketch.Difference)

func decoded(ranges []Range) ([]Range, int) {
	b := Encode(ranges)
	ranges, err := Decode(b)
	if err != nil {
		panic(err)
	}
	return ranges, len(b)
}

func byRanges(shape Shape) method {
	return func(reader, feeder []sketch.Item) (c cost, d sketch.Difference) {
		r, f := NewSet(slices.Values(reader), shape), NewSet(slices.Values(feeder), shape)
		for out := r.Open(); !d.Complete; c.trips++ {
			in, up := decoded(out)
			reply, down := decoded(f.Compare(in, &d))
			out, c.bytes = r.Answer(reply), c.bytes+up+down
		}
		return c, d
	}
}

func sent[M message.Message](m M, c *cost) M {
	frame := message.Append(nil, m)
	c.bytes += len(frame)
	received, _, err := message.Next(frame)
	if err != nil {
		panic(err)
	}
	return received.(M)
}

func byList(reader, feeder []sketch.Item) (c cost, d sketch.Difference) {
	ours := make(map[sketch.Item]bool, len(feeder))
	for _, it := range feeder {
		ours[it] = true
	}
	for part := range slices.Chunk(reader, limit.ListedTips) {
		for _, it := range sent(&message.Tips{Items: part}, &c).Items {
			if !ours[it] {
				d.Theirs = append(d.Theirs, it)
			}
			delete(ours, it)
		}
	}
	for it := range ours {
		d.Ours = append(d.Ours, it)
	}
	c.trips, d.Complete = 1, true
	return c, d
}

// bySketch is package gossip's policy, with its constants open to change.
func bySketch(first, growth int, margin float64) method {
	return func(reader, feeder []sketch.Item) (c cost, d sketch.Difference) {
		for size := first; size <= limit.SketchSymbols; size = max(growth*size, int(margin*float64(d.Estimate))+first) {
			c.trips++
			if d = sent(&message.Sync{Sketch: sketch.Of(slices.Values(reader), size)}, &c).Sketch.Subtract(slices.Values(feeder)); d.Complete {
				return c, d
			}
		}
		listed, d := byList(reader, feeder)
		return cost{c.trips + 1, c.bytes + listed.bytes}, d
	}
}

const tips = 40_000

// apart returns two replicas' tips, of which some authors' differ.
func apart(seed uint64, differing int) (reader, feeder []sketch.Item) {
	r := rand.New(rand.NewPCG(seed, uint64(differing)))
	reader = randomTips(r, tips)
	feeder = slices.Clone(reader)
	for i := range differing {
		ahead := &[][]sketch.Item{reader, feeder}[i%2][i]
		ahead.ID, ahead.Seq = r.Uint64(), ahead.Seq+1+r.Uint32N(40)
	}
	return reader, feeder
}

// BenchmarkCompare takes a new seed for each iteration: use -benchtime 100x.
func BenchmarkCompare(b *testing.B) {
	for _, m := range []struct {
		name string
		method
	}{
		{"sketch64x2", bySketch(64, 4, 2)}, {"sketch64x1.6", bySketch(64, 4, 1.6)}, {"sketch32x2", bySketch(32, 4, 2)}, {"sketch256x2", bySketch(256, 4, 2)},
		{"sketch64x2doubling", bySketch(64, 2, 2)},
		{"ranges4", byRanges(Shape{4, 4})}, {"ranges16", byRanges(Shape{16, 16})}, {"ranges64", byRanges(Shape{64, 16})}, {"list", byList},
	} {
		for _, differing := range []int{0, 1, 10, 100, 1000, 3000, 10_000, 20_000} {
			b.Run(fmt.Sprint(m.name, "/", differing), func(b *testing.B) {
				var sum, worst cost
				for seed := uint64(0); b.Loop(); seed++ {
					b.StopTimer()
					reader, feeder := apart(seed, differing)
					b.StartTimer()
					c, d := m.method(reader, feeder)
					if len(d.Theirs) != differing || len(d.Ours) != differing {
						b.Fatalf("seed %d: found %d and %d", seed, len(d.Theirs), len(d.Ours))
					}
					sum, worst.trips = cost{sum.trips + c.trips, sum.bytes + c.bytes}, max(worst.trips, c.trips)
				}
				b.ReportMetric(float64(sum.trips)/float64(b.N), "trips")
				b.ReportMetric(float64(worst.trips), "worst-trips")
				b.ReportMetric(float64(sum.bytes)/float64(b.N), "bytes")
			})
		}
	}
}

// BenchmarkStalled is the heap that a feeder holds for a reader that sends its
// first message and no more.
func BenchmarkStalled(b *testing.B) {
	reader, feeder := apart(1, 1000)
	opening := NewSet(slices.Values(reader), Shape{16, 16}).Open()
	heap := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc)
	}
	var held []*Set
	before := heap()
	for b.Loop() {
		held = append(held, NewSet(slices.Values(feeder), Shape{16, 16}))
		held[len(held)-1].Compare(opening, new(sketch.Difference))
	}
	b.ReportMetric((heap()-before)/float64(len(held)), "held-bytes")
	runtime.KeepAlive([]any{held, feeder})
}
