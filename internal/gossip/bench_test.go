package gossip

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// BenchmarkRelay finds what a parent costs. One replica takes in the peak stream
// from 1,000 authors, saves it and passes it on once. Signatures cost the same
// whatever the parents, and are left out.
func BenchmarkRelay(b *testing.B) {
	for _, heads := range []int{0, 12, 100, 400, 1000} {
		b.Run(fmt.Sprint("heads=", heads), func(b *testing.B) { newRelay(b, heads).measure(b) })
	}
}

const opsPerTick = 100

type relay struct {
	*testNet
	source, middle *testNode
	authors        []*ledgertest.Author
	heads          int
	rand           *rand.Rand
	written        []op.Verified
	signed         map[op.ID]op.Verified
}

func newRelay(b *testing.B, heads int) *relay {
	r := &relay{testNet: newNet(b), heads: heads, rand: rand.New(rand.NewPCG(1, 1)), signed: map[op.ID]op.Verified{}}
	for i := range 1000 {
		r.authors = append(r.authors, r.enrol(fmt.Sprint("author", i)))
	}
	nodes := r.members(3)
	for _, node := range nodes {
		node.Verify = r.verify
	}
	r.source, r.middle = nodes[0], nodes[1]
	r.chain(nodes...)
	r.run(4 * time.Second)
	for range 100 {
		r.tick()
	}
	r.pushAll(r.source)
	r.pushAll(r.middle)
	for range 20 {
		r.tick()
	}
	return r
}

// pushAll stands in for the routes that the authors' devices would announce.
func (r *relay) pushAll(node *testNode) {
	for _, a := range r.authors {
		if number, ok := node.Log().AuthorOf(a.Key()); ok {
			node.Engine.authors.of(number).route = &route{subscribers: node.links[len(node.links)-1:]}
		}
	}
}

func (r *relay) verify(ops []*op.Op) []op.Verified {
	verified := make([]op.Verified, len(ops))
	for i, o := range ops {
		verified[i] = r.signed[o.ID]
	}
	return verified
}

// write names one in five of the latest operations, but for the last tick's.
func (r *relay) write() {
	seen := r.written[max(len(r.written)-opsPerTick-5*r.heads, 0):max(len(r.written)-opsPerTick, 0)]
	var parents []op.Verified
	for _, i := range r.rand.Perm(len(seen))[:min(r.heads, len(seen))] {
		parents = append(parents, seen[i])
	}
	v := r.authors[r.rand.IntN(len(r.authors))].Next(ledgertest.Report("g", "s", 1), parents...)
	r.written, r.signed[v.Op().ID] = append(r.written, v), v
	r.source.Stage(v)
}

// tick returns how long the middle replica worked, and how much it received.
func (r *relay) tick() (busy time.Duration, bytes int) {
	for range opsPerTick {
		r.write()
	}
	r.now = r.now.Add(Tick)
	arriving := r.flight
	r.flight = nil
	for _, node := range r.nodes {
		start := time.Now()
		for _, d := range arriving {
			if d.to == node {
				node.Receive(r.now, d.link, d.frame)
			}
			if d.to == node && node == r.middle {
				bytes += len(d.frame)
			}
		}
		if r.step(node); node == r.middle {
			busy = time.Since(start)
		}
	}
	return busy, bytes
}

// measure reports the median tick, which other work on the machine moves least.
func (r *relay) measure(b *testing.B) {
	var ticks []time.Duration
	bytes := 0
	for b.Loop() {
		busy, received := r.tick()
		ticks, bytes = append(ticks, busy), bytes+received
	}
	r.converge(r.nodes...)
	slices.Sort(ticks)
	b.ReportMetric(float64(ticks[len(ticks)/2])/opsPerTick, "ns/op")
	b.ReportMetric(float64(bytes)/float64(len(ticks)*opsPerTick), "wire-B/op")
}
