package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/liar"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

// A Load is a network for Latency to measure.
type Load struct {
	Replicas int
	// Writers is how many of the replicas write. The rest share a few keys, so
	// that memory does not grow with the square of the network.
	Writers int
	Liars   float64 // a share of the replicas
	Rate    float64 // writes a second, in all
	Length  time.Duration
	// Cooldown is how long writing goes on, unmeasured, after Length. The last
	// writes of all have no wide operation to cover them.
	Cooldown time.Duration
	Path     simnet.Path
	Line     simnet.Line
}

// Delays is what Latency found. A step takes the same time whatever it does,
// so this is what the protocol allows on devices that keep up.
type Delays struct {
	P50, P99, P999 time.Duration // from a write to its being saved elsewhere
	Missing        int           // (write, replica) pairs that never came about
	BytesPerOp     float64       // received by each replica, headers included
	PulledShare    float64
	DuplicateShare float64
	ParentsPerOp   float64
}

// Latency measures how long writes take to spread, with 8 to 30 peers each.
func Latency(seed uint64, load Load) (Delays, error) {
	w := newWorld(seed, load.Path, load.Line)
	writers, honest := w.build(load)
	const warmup = 5 * time.Second
	w.Run(8 * time.Second)

	written := map[op.ID]time.Time{}
	histogram, parents := make([]int, 60_000), 0
	from, end := w.Now().Add(warmup), w.Now().Add(warmup+load.Length)
	w.onSave = func(n *node, o *op.Op) {
		at, ok := written[o.ID]
		if ok && n.honest {
			histogram[min(int(w.Now().Sub(at).Milliseconds()), len(histogram)-1)]++
		} else if o.Author == n.author.Key() && !w.Now().Before(from) && !w.Now().After(end) {
			written[o.ID], parents = w.Now(), parents+len(o.Parents)
		}
	}
	w.Poisson(load.Rate, end.Add(load.Cooldown), func() {
		n := pick(w, writers)
		rows := ledgertest.Report(group, fmt.Sprintf("a shelter with a name of typical length %06d", w.Rand.IntN(1e6)), 1)
		n.write(n.author.Signer, rows)
	})
	w.Run(warmup)
	before := totals(honest)
	w.Run(load.Length)
	after := totals(honest)
	if w.Run(4 * time.Second); load.Cooldown == 0 {
		after = totals(honest)
	}

	pairs := len(written) * (len(honest) - 1)
	arrived := 0
	for _, count := range histogram {
		arrived += count
	}
	perPair := func(i int) float64 { return (after[i] - before[i]) / float64(pairs) }
	return Delays{
		P50: quantile(histogram, pairs, 0.5), P99: quantile(histogram, pairs, 0.99), P999: quantile(histogram, pairs, 0.999),
		Missing: pairs - arrived, BytesPerOp: perPair(0), PulledShare: perPair(1), DuplicateShare: perPair(2),
		ParentsPerOp: float64(parents) / float64(len(written)),
	}, w.err
}

func (w *world) build(load Load) (writers, honest []*node) {
	authors, shared := w.enrol("volunteer", load.Writers), w.enrol("observer", 64)
	for i := range load.Replicas {
		n := w.newNode(shared[i%len(shared)])
		if i < len(authors) {
			n.author = authors[i]
		}
		if n.honest = w.Rand.Float64() >= load.Liars; !n.honest {
			n.relay = liar.NewRelay(pick(w, liar.Kinds), w.Rand.Uint64())
		} else if honest = append(honest, n); i < len(authors) {
			writers = append(writers, n)
		}
		n.start(w.base...)
	}
	for _, n := range w.nodes {
		for want, tries := min(8+w.Rand.IntN(9), len(w.nodes)-1), 0; len(n.Peers()) < want && tries < 1000; tries++ {
			if other := pick(w, w.nodes); len(other.Peers()) < 30 {
				w.join(n, other)
			}
		}
	}
	return writers, slices.Clip(honest)
}

func totals(nodes []*node) (sums [3]float64) {
	for _, n := range nodes {
		sums[0] += float64(n.BytesIn)
		sums[1] += n.metric("sync_pulled_total", "")
		sums[2] += n.metric("sync_duplicates_total", "")
	}
	return sums
}

func quantile(histogram []int, total int, q float64) time.Duration {
	below := 0
	for ms, count := range histogram {
		if below += count; float64(below) >= q*float64(total) {
			return time.Duration(ms) * time.Millisecond
		}
	}
	return math.MaxInt64
}
