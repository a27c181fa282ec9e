package tables

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/pages"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

var (
	benchHistory = flag.Int("history", 1_000_000, "how many of the log's operations the benchmarks fold")
	benchLive    = flag.Int("live", 400_000, "how many of them are left for live traffic")
	benchStep    = flag.Int("step", 40, "how many of those at a time")
	benchTables  = flag.String("tables", "", "a folder in which to keep the tables of the others between runs")
	benchCache   = flag.Int("cache", 0, "its Options.CacheBytes")
	benchBatch   = flag.Int("batch", 4000, "how many of them at a time")
	benchLog     = flag.String("log", "", "a folder in which to keep its log between runs")
)

// traffic writes to the flood schema: Zipf 1.1 over 600 groups and over each
// group's rows; 50% counter updates, 30% other updates, 18% inserts, 2% deletes.
type traffic struct {
	rng         *rand.Rand
	group, rank *rand.Zipf
	keys        [600][4][]string // by group and table, encoded
}

const (
	shelters = iota
	supplies
	tasks
	assignments
)

func (g *traffic) text(least, most int) op.Value {
	b := make([]byte, least+g.rng.IntN(most-least+1))
	for i := range b {
		b[i] = 'a' + byte(g.rng.IntN(26))
	}
	return op.Text(string(b))
}

func (g *traffic) hot(group, table int) []op.Value {
	for keys := g.keys[group][table]; ; {
		if rank := g.rank.Uint64(); rank < uint64(len(keys)) {
			return decodeKey(nil, []byte(keys[rank]))
		}
	}
}

func (g *traffic) change(table int, verb op.Verb, key []op.Value, sets ...op.Set) op.Change {
	return op.Change{Table: table, Verb: verb, Key: key, Sets: sets}
}

func set(column int, v op.Value) op.Set { return op.Set{Column: column, Value: v} }

func (g *traffic) amount(column int) op.Set {
	return op.Set{Column: column, Add: g.rng.IntN(50) > 0, Value: op.Int(g.rng.Int64N(100) - 50)}
}

func (g *traffic) insert(group, table int) (c op.Change) {
	org, id := op.Text(fmt.Sprintf("group-%03d", group)), g.text(8, 8)
	switch table {
	case shelters:
		c = g.change(table, op.Insert, []op.Value{org, id}, set(2, g.text(10, 30)), set(3, op.Real(g.rng.Float64())),
			set(4, op.Real(g.rng.Float64())), set(5, op.Int(200)), set(6, op.Int(0)), g.amount(7), set(8, g.text(0, 40)))
	case supplies:
		c = g.change(table, op.Insert, slices.Concat([]op.Value{org}, g.hot(group, shelters), []op.Value{id}), g.amount(4), set(5, g.text(0, 40)))
	case tasks:
		c = g.change(table, op.Insert, []op.Value{org, id}, set(2, g.text(15, 45)), set(3, op.Int(3)), set(4, op.Text("open")),
			set(5, org), set(6, g.hot(group, shelters)[1]))
	case assignments:
		volunteer := op.Text(fmt.Sprintf("%016x%048x", g.rng.Uint64(), 0))
		c = g.change(table, op.Insert, append(g.hot(group, tasks), volunteer), set(3, op.Text("assigned")), set(4, g.text(0, 20)))
	}
	g.keys[group][table] = append(g.keys[group][table], string(new(layout).appendKey(nil, c.Key)))
	return c
}

func (g *traffic) next() op.Change {
	group := int(g.group.Uint64())
	if table := slices.IndexFunc(g.keys[group][:], func(keys []string) bool { return keys == nil }); table >= 0 {
		return g.insert(group, table)
	}
	update := func(table int, s op.Set) op.Change { return g.change(table, op.Update, g.hot(group, table), s) }
	switch n := g.rng.IntN(100); {
	case n < 15:
		return update(shelters, g.amount(7))
	case n < 50:
		return update(supplies, g.amount(4))
	case n < 60:
		return update(supplies, set(5, g.text(0, 40)))
	case n < 70:
		return update(tasks, set(3, op.Int(1+g.rng.Int64N(5))))
	case n < 80:
		return update(assignments, set(3, op.Text(pick(g.rng, "accepted", "on_site", "done"))))
	case n < 81:
		return g.insert(group, shelters)
	case n < 98:
		return g.insert(group, 1+n%3)
	}
	table := 1 + g.rng.IntN(3)
	return g.change(table, op.Delete, decodeKey(nil, []byte(pick(g.rng, g.keys[group][table]...))))
}

// generate makes a log of at least that many operations.
func (r *replica) generate(ops int) {
	log, rng := r.ledger.Log(), rand.New(rand.NewPCG(1, 1))
	if int(log.Len()) >= ops {
		return
	}
	g := traffic{rng: rng, group: rand.NewZipf(rng, 1.1, 1, 599), rank: rand.NewZipf(rng, 1.1, 1, 1<<20)}
	r.admit(genesis(examples.Flood))
	for int(log.Len()) < ops {
		const batch = 8000
		signed, changes := make([]op.Verified, batch), make([]op.Change, batch)
		for i := range changes {
			changes[i] = g.next()
		}
		top, db, now := log.Entry(log.Len()), r.ledger.DB(), 1.8e12+20*int64(log.Len())
		inParallel(batch, 1, func(from, to int) { // the author forks, so that signing can use several cores
			prev, seq := top.ID, top.Seq
			for i := from; i < to; i++ {
				signed[i] = must(ledgertest.Sign(founder, op.Draft{DB: db, Seq: seq + 1, Prev: prev, Uses: []op.GrantRef{{Op: db}},
					Time: now + 20*int64(i), Body: op.Rows{changes[i]}}))
				prev, seq = signed[i].Op().ID, seq+1
			}
		})
		for _, v := range signed {
			r.admit(v)
		}
		must(r.ledger.Commit(0))
	}
}

// A flood is a replica on a real disk, which follows a log that it holds already.
type flood struct {
	*replica
	view   ledger.View
	saving chan error
}

// newFlood returns one whose tables lack the last ops operations of the history. They are
// a copy of those in the folder that -tables names, if it has any.
func newFlood(b *testing.B, ops int) *flood {
	dir := b.TempDir()
	kept := filepath.Join(cmp.Or(*benchTables, b.TempDir()), File)
	copyFile(b, kept, filepath.Join(dir, File))
	r := newReplicaOn(b, must(disk.Dir(cmp.Or(*benchLog, dir))), must(disk.Dir(dir)), Options{CacheBytes: *benchCache})
	r.generate(*benchHistory)
	f := &flood{r, r.ledger.View(), make(chan error, 1)}
	f.saving <- nil
	b.Cleanup(func() { check(b, <-f.saving) })
	b.ReportMetric(0, "ns/op")

	f.view.Len = r.tables.Position()
	if missing := *benchHistory - int(f.view.Len) - ops; missing > 0 {
		cost := f.run(missing, *benchBatch)
		f.quiesce()
		b.ReportMetric(cost.wall.Seconds()*1e6/float64(missing), "bulk-us/op")
		b.ReportMetric(float64(must(os.Stat(filepath.Join(dir, File))).Size())/float64(f.view.Len), "file-B/op")
		copyFile(b, filepath.Join(dir, File), kept)
	}
	f.run(1000, 1000) // the first advance checks every grant
	return f
}

// copyFile does nothing if there is no such file. It writes a page at a time, as the
// store does: see pages.
func copyFile(b *testing.B, from, to string) {
	in, err := os.Open(from)
	if errors.Is(err, os.ErrNotExist) {
		return
	}
	check(b, err)
	defer in.Close()
	out := must(os.Create(to))
	defer out.Close()
	must(io.CopyBuffer(struct{ io.Writer }{out}, struct{ io.Reader }{in}, make([]byte, pages.Size)))
	check(b, out.Sync())
}

// A cost is what some work took. Only Linux tells the processor time and the bytes written.
type cost struct {
	wall, cpu, longest time.Duration
	written, allocated float64
}

func (c *cost) measure(work func()) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	cpu, written := usage()
	c.wall += timed(work)
	cpuAfter, writtenAfter := usage()
	runtime.ReadMemStats(&after)
	c.cpu += cpuAfter - cpu
	c.written += writtenAfter - written
	c.allocated += float64(after.TotalAlloc - before.TotalAlloc)
}

func usage() (cpu time.Duration, written float64) {
	stat, _ := os.ReadFile("/proc/self/stat")
	if fields := strings.Fields(string(stat)); len(fields) > 14 {
		const tick = 10 * time.Millisecond
		cpu = time.Duration(must(strconv.Atoi(fields[13]))+must(strconv.Atoi(fields[14]))) * tick
	}
	counters, _ := os.ReadFile("/proc/self/io")
	_, rest, _ := strings.Cut(string(counters), "\nwrite_bytes: ")
	fmt.Sscan(rest, &written)
	return cpu, written
}

// run folds ops operations in batches, with checkpoints as a node makes them.
func (f *flood) run(ops, batch int) (c cost) {
	for end := f.view.Len + Pos(ops); f.view.Len < end; {
		var all []ledger.Applied
		for p, record := range f.log().Scan(f.view.Len+1, min(end, f.view.Len+Pos(max(batch, 10_000)))) {
			all = append(all, ledger.Applied{Op: must(f.log().Assemble(p, record)), Catalog: f.view.Catalog})
			all[len(all)-1].Op.Parents = nil
		}
		c.measure(func() {
			pprof.Do(context.Background(), pprof.Labels("batch", fmt.Sprint(batch)), func(context.Context) {
				for some := range slices.Chunk(all, batch) {
					c.longest = max(c.longest, timed(func() { f.step(some) }))
				}
			})
		})
	}
	return c
}

func (f *flood) step(ops []ledger.Applied) {
	fresh := ledger.Batch{From: f.view.Len, To: f.view.Len + Pos(len(ops)), Ops: ops}
	f.view.Len = fresh.To
	f.advance(f.view, fresh)
	if f.tables.Dirty() > limit.CheckpointBytes && len(f.saving) > 0 {
		check(f.t, <-f.saving)
		save := f.tables.Checkpoint()
		go func() { f.saving <- save() }()
	}
}

func (f *flood) quiesce() { check(f.t, f.tables.Checkpoint()()) }

func timed(work func()) time.Duration {
	start := time.Now()
	work()
	return time.Since(start)
}

// BenchmarkFlood times a join, and then live traffic in the batches that a node makes.
func BenchmarkFlood(b *testing.B) {
	f := newFlood(b, *benchLive+1000)
	c, ops := f.run(*benchLive, *benchStep), float64(*benchLive)
	b.ReportMetric(c.cpu.Seconds()*1e6/ops, "cpu-us/op")
	b.ReportMetric(c.written/ops, "written-B/op")
	b.ReportMetric(c.allocated/ops, "garbage-B/op")
	b.ReportMetric(c.longest.Seconds()*1e3, "longest-ms")
}

// BenchmarkVerdictChanges times 50,000 verdicts changing and changing back.
func BenchmarkVerdictChanges(b *testing.B) {
	const changed = 50_000
	f := newFlood(b, *benchLive+1000)
	revoked, out, rng := f.view, make([]Pos, changed), rand.New(rand.NewPCG(2, 2))
	for i := range out { // the first operations insert rows that very many others point at
		out[i] = 50_000 + Pos(rng.Uint32N(uint32(f.view.Len-50_000)))
	}
	slices.Sort(out)
	revoked.Cancelled = revoked.Cancelled.With(out, nil)
	for i, v := range []ledger.View{revoked, f.view} {
		f.quiesce()
		b.ReportMetric(timed(func() { f.advance(v, ledger.Batch{}) }).Seconds()*1e3, []string{"cancel-ms", "revive-ms"}[i])
	}
}

// BenchmarkBusyParent deletes and inserts again a row that 100,000 others point at.
func BenchmarkBusyParent(b *testing.B) {
	const children = 100_000
	r, g := founded(b, examples.Flood), traffic{rng: rand.New(rand.NewPCG(1, 1))}
	g.rank = rand.NewZipf(g.rng, 1.1, 1, 1)
	parent := g.insert(0, shelters)
	for range children / 5000 {
		rows := op.Rows{parent}
		for range 5000 {
			rows = append(rows, g.insert(0, supplies))
		}
		r.write(founder, 0, rows)
	}
	for b.Loop() {
		r.write(founder, 0, op.Rows{g.change(shelters, op.Delete, parent.Key)})
		r.write(founder, 0, op.Rows{parent})
	}
	b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(2*children*b.N), "us/child")
}

// BenchmarkCancelInserts cancels 70,000 rows that a thief inserted among as many others.
func BenchmarkCancelInserts(b *testing.B) {
	const rows, rowsAtOnce = 70_000, 1000
	r, g := founded(b, examples.Flood), traffic{rng: rand.New(rand.NewPCG(1, 1))}
	g.rank = rand.NewZipf(g.rng, 1.1, 1, 1)
	r.write(founder, 0, op.Rows{g.insert(0, shelters)})
	var stolen []Pos
	for range 2 * rows / rowsAtOnce {
		var inserts op.Rows
		for range rowsAtOnce {
			inserts = append(inserts, g.insert(0, supplies))
		}
		stolen = append(stolen, r.write(founder, 0, inserts))
	}
	revoked := r.ledger.View()
	revoked.Cancelled = revoked.Cancelled.With(stolen[len(stolen)/2:], nil)
	var c cost
	for b.Loop() {
		check(b, r.tables.Checkpoint()())
		r.reopen(r.fs)
		r.advance(r.ledger.View(), ledger.Batch{})
		c.measure(func() { r.advance(revoked, ledger.Batch{}) })
		r.advance(r.ledger.View(), ledger.Batch{})
	}
	b.ReportMetric(c.cpu.Seconds()*1e6/float64(rows*b.N), "cpu-us/row")
	b.ReportMetric(c.wall.Seconds()*1e6/float64(rows*b.N), "us/row")
}

// BenchmarkRestart opens tables that have 40,000 grants to check.
func BenchmarkRestart(b *testing.B) {
	r := founded(b, stockSchema)
	for range 40 {
		grants := make(op.Grants, 1000)
		for i := range grants {
			grants[i] = op.Grant{Key: op.GenerateSigner().Key(), Role: "clerk", Scope: "*"}
		}
		r.write(founder, 1, grants)
	}
	check(b, r.tables.Checkpoint()())
	for b.Loop() {
		r.reopen(r.fs)
		r.commit()
	}
	b.ReportMetric(float64(r.tables.Dirty()), "dirty-B")
}
