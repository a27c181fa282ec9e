package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/liar"
	"tidewatch.example/tidewatch/internal/testing/simnet"
	"tidewatch.example/tidewatch/internal/transport/peering"
)

// A Load is a network for Latency to measure.
type Load struct {
	Replicas int
	// Writers is how many of the replicas write. The rest share a few keys, so
	// that memory does not grow with the square of the network.
	Writers int
	// Population, if set, is how many further members write in place of the replicas. They have
	// no replicas of their own, and live behind three quarters of the honest ones.
	Population int
	// Groups, if set, partitions the database into so many. Every replica then writes.
	Groups  int
	Offline int     // further members, who never come
	Liars   float64 // a share of the replicas
	Feign   bool    // the liars attack stripes and hop counts
	Chains  int     // stolen keys that try to keep every place in the frontier, at 2,000 writes a second
	Phones  float64 // likewise, of those on a phone's line
	Churn   float64 // replicas that restart in each second
	Rate    float64 // writes a second, in all
	Warmup  time.Duration
	Length  time.Duration
	// Cooldown is how long writing goes on, unmeasured, after Length. The last
	// writes of all have no wide operation to cover them.
	Cooldown time.Duration

	// For the first TroubleLasts of Length, the rate is Surge times as high, if that is set,
	// and a share Starved of the replicas have processors Slowdown times as slow.
	// Delays to and from those are not counted. If Stall is set, no replica runs meanwhile.
	// If Partition is, the network is cut in two halves.
	TroubleLasts time.Duration
	Stall        bool
	Partition    bool
	Surge        float64
	Starved      float64
	Slowdown     float64

	Path  simnet.Path
	Line  simnet.Line
	Costs Costs
}

// Delays is what Latency found.
type Delays struct {
	P50, P99, P999 time.Duration   // from a write's being due to its being shown elsewhere
	P99BySecond    []time.Duration // by when the write was due
	Recovery       time.Duration   // from the trouble's end until those stay under a second
	Missing        int             // (write, replica) pairs that never came about
	BytesPerOp     float64         // received by each replica, headers included
	StepsPerSecond float64
	PulledShare    float64
	DuplicateShare float64
	ParentsPerOp   float64
	ReplicaBytes   int // of memory, with the log, the ledger and the simulator's share
	SyncBytes      int // the part of that which the sync engine holds
}

// A histogram counts delays, in milliseconds, out of those that there should be.
type histogram struct {
	counts []int32
	total  int
}

func (h *histogram) add(d time.Duration) {
	ms := int(d.Milliseconds())
	if ms >= len(h.counts) {
		h.counts = append(h.counts, make([]int32, ms+1-len(h.counts))...)
	}
	h.counts[ms]++
}

func (h *histogram) quantile(q float64) time.Duration {
	below := 0
	for ms, count := range h.counts {
		below += int(count)
		if float64(below) >= q*float64(h.total) {
			return time.Duration(ms) * time.Millisecond
		}
	}
	return math.MaxInt64
}

// A stopwatch times writes on their way to some replicas.
type stopwatch struct {
	w        *world
	began    time.Time
	readers  map[*node]bool
	audience map[string]int // the readers that follow each partition, once counted
	due      map[op.ID]time.Time
	all      histogram
	bySecond []histogram
	arrived  int
	parents  int // over all that arrived
}

func newStopwatch(w *world, readers []*node) *stopwatch {
	s := &stopwatch{w: w, began: w.Now(), readers: map[*node]bool{}, audience: map[string]int{}, due: map[op.ID]time.Time{}}
	for _, n := range readers {
		s.readers[n] = true
	}
	w.onSave = func(n *node, o *op.Op) {
		if due, ok := s.due[o.ID]; ok && s.readers[n] {
			s.all.add(w.Now().Sub(due))
			s.second(due).add(w.Now().Sub(due))
			s.arrived++
			s.parents += o.ParentCount()
		}
	}
	return s
}

func (s *stopwatch) second(t time.Time) *histogram {
	i := int(t.Sub(s.began) / time.Second)
	for len(s.bySecond) <= i {
		s.bySecond = append(s.bySecond, histogram{})
	}
	return &s.bySecond[i]
}

// write has n write, and times that if n is among the readers.
func (s *stopwatch) write(n *node) {
	due := s.w.Now()
	partition, body := s.w.anyWrite(n)
	n.write(n.author.Signer, body, func(p oplog.Pos) {
		if s.readers[n] {
			s.due[n.log.ID(p)] = due
			s.all.total += s.followers(partition) - 1
			s.second(due).total += s.followers(partition) - 1
		}
	})
}

// writeRemotely has a remote writer write, and times that.
func (s *stopwatch) writeRemotely(r *remoteWriter) {
	now := s.w.Now()
	s.due[s.w.writeRemotely(r)] = now
	s.all.total += len(s.readers)
	s.second(now).total += len(s.readers)
}

func (s *stopwatch) followers(partition string) int {
	if _, counted := s.audience[partition]; !counted {
		for n := range s.readers {
			if n.follows(partition) {
				s.audience[partition]++
			}
		}
	}
	return s.audience[partition]
}

// anyWrite is a write for a node to make, and its partition.
func (w *world) anyWrite(n *node) (partition string, body op.Rows) {
	if w.isPartitioned() {
		return w.groupWrite(n)
	}
	return schema.Root, w.report()
}

func (w *world) report() op.Rows {
	return ledgertest.Report(group, fmt.Sprintf("a shelter with a name of typical length %06d", w.Rand.IntN(1e6)), 1)
}

// Latency measures how long writes take to spread, with 12 to 30 peers each.
func Latency(seed uint64, load Load) (Delays, error) {
	const drain = 30 * time.Second
	newWorld, build := newWorld, (*world).build
	if load.Groups > 0 {
		newWorld, build = newGroupWorld, (*world).buildGroups
	}
	w, heap := newWorld(seed, load.Path, load.Line), flat.LiveBytes()
	defer w.close()
	writers, honest := build(w, load)
	w.Run(4 * time.Second)
	unmeasured := func() {
		if load.Population > 0 {
			w.writeRemotely(pick(w, w.remoteWriters))
			return
		}
		n := pick(w, writers)
		_, body := w.anyWrite(n)
		n.write(n.author.Signer, body, nil)
	}
	w.Poisson(load.Rate, w.Now().Add(load.Warmup), unmeasured)
	w.Run(load.Warmup)

	starved := honest[:int(load.Starved*float64(len(honest)))]
	healthy := honest[len(starved):]
	for _, n := range starved {
		n.SetSlowdown(load.Slowdown)
		w.After(load.TroubleLasts, func() { n.SetSlowdown(1) })
	}
	watch, before := newStopwatch(w, healthy), totals(healthy)
	measured := func() { watch.write(pick(w, writers)) }
	if load.Population > 0 {
		measured = func() { watch.writeRemotely(pick(w, w.remoteWriters)) }
	}
	if load.Stall {
		for _, n := range honest {
			n.Pause()
			w.After(load.TroubleLasts, n.Resume)
		}
	}
	if load.Partition {
		w.halve()
		w.After(load.TroubleLasts, w.Heal)
	}
	w.Poisson(load.Rate, w.Now().Add(load.Length), measured)
	if load.Surge > 1 {
		w.Poisson(load.Rate*(load.Surge-1), w.Now().Add(load.TroubleLasts), measured)
	}
	if load.Churn > 0 {
		w.Poisson(load.Churn, w.Now().Add(load.Length), func() { w.bounce(pick(w, honest)) })
	}
	w.Run(load.Length)
	after := totals(healthy)
	w.Poisson(load.Rate, w.Now().Add(load.Cooldown), unmeasured)
	w.Run(time.Second)
	for end := w.Now().Add(drain); watch.arrived < watch.all.total && w.Now().Before(end) && w.err == nil; {
		w.Run(100 * time.Millisecond)
	}
	if load.Cooldown == 0 && load.Churn == 0 {
		steps := after.steps
		after = totals(healthy)
		after.steps = steps
	}

	pairs := float64(watch.all.total)
	d := Delays{
		P50: watch.all.quantile(0.5), P99: watch.all.quantile(0.99), P999: watch.all.quantile(0.999),
		Missing:        watch.all.total - watch.arrived,
		BytesPerOp:     (after.bytes - before.bytes) / pairs,
		StepsPerSecond: (after.steps - before.steps) / float64(len(healthy)) / load.Length.Seconds(),
		PulledShare:    (after.pulled - before.pulled) / pairs,
		DuplicateShare: (after.duplicates - before.duplicates) / pairs,
		ParentsPerOp:   float64(watch.parents) / float64(watch.arrived),
		ReplicaBytes:   (flat.LiveBytes() - heap) / load.Replicas,
	}
	for i := range watch.bySecond {
		d.P99BySecond = append(d.P99BySecond, watch.bySecond[i].quantile(0.99))
		if d.P99BySecond[i] >= time.Second {
			d.Recovery = max(time.Duration(i+1)*time.Second-load.TroubleLasts, 0)
		}
	}
	for _, n := range w.nodes {
		n.engine = nil
	}
	d.SyncBytes = d.ReplicaBytes - (flat.LiveBytes()-heap)/load.Replicas
	return d, w.err
}

// bounce kills a replica, and starts it again at once.
func (w *world) bounce(n *node) {
	n.stop(n.fs.Kill(), 0)
	n.start()
}

func (w *world) build(load Load) (writers, honest []*node) {
	w.costs = load.Costs
	authors, shared := w.enrol("volunteer", load.Writers), w.enrol("observer", min(load.Replicas-load.Writers, 64))
	w.enrol("volunteer", load.Offline)
	population, stolen := w.enrol("volunteer", load.Population), w.enrol("volunteer", load.Chains)
	for i := range load.Replicas {
		var n *node
		if i < len(authors) {
			n = w.newNode(authors[i])
		} else {
			n = w.newNode(shared[i%len(shared)])
		}
		if w.Rand.Float64() < load.Phones {
			n.Line = simnet.PhoneLine
		}
		n.honest = w.Rand.Float64() >= load.Liars
		if !n.honest {
			kind := pick(w, liar.Kinds)
			if load.Feign {
				kind = liar.Feign
			}
			n.relay = liar.NewRelay(kind, w.Rand.Uint64())
		} else {
			honest = append(honest, n)
		}
		if n.honest && i < len(authors) {
			writers = append(writers, n)
		}
		n.start(w.base...)
	}
	const mostPeers = 30
	for _, n := range w.nodes {
		want := min(peering.Least+w.Rand.IntN(5), len(w.nodes)-1)
		for tries := 0; len(n.Peers()) < want && tries < 1000; tries++ {
			if other := pick(w, w.nodes); len(other.Peers()) < mostPeers {
				w.join(n, other)
			}
		}
	}
	if load.Population > 0 {
		w.populate(population, honest[len(honest)/4:])
	}
	if load.Chains > 0 {
		var pens []liar.Pen
		for _, author := range stolen {
			pens = append(pens, w.pen(author))
		}
		const rate, beyondTheLoad = 2000, 10 * time.Second
		w.join(w.runActor(stolen[0], liar.KeepPlaces(w.store, pens, rate, load.Warmup+load.Length+beyondTheLoad)), honest[0])
	}
	return writers, slices.Clip(honest)
}

type sums struct{ bytes, steps, pulled, duplicates float64 }

func totals(nodes []*node) (s sums) {
	for _, n := range nodes {
		s.bytes += float64(n.BytesIn)
		s.steps += float64(n.steps)
		s.pulled += n.metric("sync_pulled_total", "")
		s.duplicates += n.metric("sync_duplicates_total", "")
	}
	return s
}
