package oplog

import (
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
)

var benchOps = flag.Int("ops", 200_000, "the length of the log in BenchmarkLog")

// traffic makes operations like the field's: 40,000 authors with a grant each,
// Zipf-distributed, writing one small row at a time.
type traffic struct {
	rng     *rand.Rand
	zipf    *rand.Zipf
	signers []*op.Signer
	last    []trafficOp // by author
	grants  []trafficOp
	window  [512]trafficOp
	len     Pos
}

type trafficOp struct {
	id    op.ID
	pos   Pos
	seq   uint32
	depth uint32
}

type staged struct {
	v       op.Verified
	parents []Pos
}

func newTraffic(authors int) *traffic {
	t := &traffic{rng: rand.New(rand.NewPCG(1, 1)), last: make([]trafficOp, authors)}
	t.zipf = rand.NewZipf(t.rng, 1.1, 20, uint64(authors-1))
	for n := range authors {
		t.signers = append(t.signers, signer(n))
	}
	return t
}

// batch makes n operations, each naming about that many of the last 512.
func (t *traffic) batch(n, width int) []staged {
	batch, work := make([]staged, n), make(chan func(), n)
	for i := range batch {
		unsigned, parents := t.next(width)
		batch[i].parents = parents
		work <- func() { batch[i].v = unsigned.Sign() }
	}
	close(work)
	var wg sync.WaitGroup
	for range 6 {
		wg.Go(func() {
			for sign := range work {
				sign()
			}
		})
	}
	wg.Wait()
	return batch
}

func (t *traffic) next(width int) (op.Unsigned, []Pos) {
	author, d := int(t.zipf.Uint64()), op.Draft{Time: 1.8e12 + int64(t.len)}
	d.Body = op.Rows{{Table: 1, Verb: op.Update, Key: []op.Value{op.Text("group-123"), op.Int(int64(t.rng.IntN(5000)))},
		Sets: []op.Set{{Column: 2, Value: op.Text("some words of twenty")}}}}
	enrolling := len(t.grants) <= len(t.signers)
	if enrolling {
		author, d.Body = 0, op.Grants{{Key: t.signers[len(t.grants)%len(t.signers)].Key(), Role: "volunteer", Scope: "group-123"}}
	}
	var named []trafficOp
	if t.len == 0 {
		d.Body = op.Genesis{Founders: []op.Key{t.signers[0].Key()}, Threshold: 1, Schema: "s"}
	} else {
		named = append(named, t.grants[author])
		d.DB, d.Uses = t.grants[0].id, []op.GrantRef{{Op: t.grants[author].id}}
	}
	if prev := t.last[author]; prev.pos != 0 {
		named, d.Seq, d.Prev = append(named, prev), prev.seq, prev.id
	}
	d.Seq++
	span := min(int(t.len), 5*width)
	for _, back := range t.rng.Perm(span)[:min(span, width-1)] {
		named = append(named, t.window[(int(t.len)-back)%len(t.window)])
	}
	if t.len > 0 {
		named = append(named, t.window[int(t.len)%len(t.window)])
	}
	var parents []Pos
	d.Depth = 1
	for _, o := range named {
		d.Depth = max(d.Depth, o.depth+1)
		if !slices.Contains(parents, o.pos) {
			parents, d.Parents = append(parents, o.pos), append(d.Parents, o.id)
		}
	}
	unsigned, err := t.signers[author].Prepare(d)
	if err != nil {
		panic(err)
	}
	t.len++
	made := trafficOp{unsigned.ID(), t.len, d.Seq, d.Depth}
	t.last[author], t.window[int(t.len)%len(t.window)] = made, made
	if enrolling {
		t.grants = append(t.grants, made)
	}
	return unsigned, parents
}

func folderSize(b *testing.B, folder disk.FS) (sizes map[string]float64) {
	sizes = map[string]float64{}
	names, err := folder.List()
	check(b, err)
	for _, name := range names {
		f, err := folder.Open(name)
		check(b, err)
		size, _ := f.Size()
		sizes[name] += float64(size)
		sizes["all"] += float64(size)
		f.Close()
	}
	return sizes
}

func heapMB() float64 { return float64(flat.LiveBytes()) / 1e6 }

// BenchmarkLog writes one log to the real disk, nine tenths in bulk and a tenth
// at peak, and then reads it. Run it once, as in: -bench Log -ops 12000000
func BenchmarkLog(b *testing.B) {
	folder, err := disk.Dir(b.TempDir())
	check(b, err)
	t := newTraffic(min(40_000, *benchOps/10))
	heap := heapMB()
	l := mustOpen(b, folder, Options{})
	write := func(name string, ops, batchSize, width int) {
		b.Run(name, func(b *testing.B) {
			var appending, syncing, longest time.Duration
			before := folderSize(b, folder)
			for range ops / batchSize {
				batch := t.batch(batchSize, width)
				start := time.Now()
				for _, s := range batch {
					l.Append(s.v, s.parents, Mark{Flags: 2}, nil)
				}
				appended := time.Now()
				check(b, l.Sync(1.8e12))
				took := time.Since(appended)
				appending, syncing, longest = appending+appended.Sub(start), syncing+took, max(longest, took)
			}
			l.awaitCheckpoint()
			after, n := folderSize(b, folder), float64(ops)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(appending)/n, "append-ns/op")
			b.ReportMetric(float64(syncing)/n, "sync-ns/op")
			b.ReportMetric(longest.Seconds()*1e3, "longest-sync-ms")
			b.ReportMetric((after[logFile]-before[logFile])/n, "log-B/op")
			b.ReportMetric(after["all"]/float64(l.Len()), "total-B/op")
			b.ReportMetric(heapMB()-heap, "heap-MB")
		})
	}
	write("bulk", *benchOps/10*9, 2000, 3)
	write("peak", *benchOps/10, 100, 100)
	benchmarkLookups(b, l)

	// The worst moment to be killed is just before a checkpoint.
	l.finalCheckpoint()
	for range l.opts.CheckpointOps/100 - 1 {
		for _, s := range t.batch(100, 100) {
			l.Append(s.v, s.parents, Mark{Flags: 2}, nil)
		}
		check(b, l.Sync(1.8e12))
	}
	check(b, l.release())
	reopen := func(name string, prepare func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				prepare()
				l := mustOpen(b, folder, Options{})
				l.awaitCheckpoint()
				check(b, l.release())
			}
		})
	}
	reopen("restart", func() {})
	reopen("rebuild", func() { check(b, folder.Remove(checkpointFile)) })
	reopen("reopen", func() {})
}

func benchmarkLookups(b *testing.B, l *Log) {
	rng := rand.New(rand.NewPCG(2, 2))
	old := func() Pos { return 1 + Pos(rng.Uint32N(uint32(l.Len()))) }
	recent := func() Pos { return l.Len() - Pos(rng.Uint32N(500)) }
	for _, c := range []struct {
		name string
		do   func()
	}{
		{"ID/recent", func() { l.ID(recent()) }},
		{"ID/grant", func() { l.ID(l.ControlOps()[rng.IntN(len(l.ControlOps()))]) }},
		{"ID/old", func() { l.ID(old()) }},
		{"Read/recent", func() { l.Read(recent()) }},
		{"Read/old", func() { l.Read(old()) }},
		{"Op/recent", func() { l.Op(recent()) }},
		{"Find/recent", func() { l.Find(l.ID(recent())) }},
		{"Find/absent", func() { l.Find(op.ID(le.AppendUint64(make([]byte, 0, 32), rng.Uint64())[:32])) }},
		{"At/recent", func() { e := l.Entry(recent()); l.At(e.Author, e.Seq) }},
		{"At/old", func() { e := l.Entry(old()); l.At(e.Author, e.Seq) }},
		{"Scan/1000", func() { p := old(); l.Scan(p, p+999)(func(Pos, Record) bool { return true }) }},
		{"Scrub/1000", func() { l.Scrub(old(), 1000) }},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				c.do()
			}
		})
	}
	b.Run("Read/old/4-at-once", func(b *testing.B) {
		var wg sync.WaitGroup
		for range 4 {
			wg.Go(func() {
				for range b.N / 4 {
					l.Snapshot().Read(1 + rand.N(l.Len()))
				}
			})
		}
		wg.Wait()
	})
	check(b, l.Err())
}
