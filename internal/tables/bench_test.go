package tables

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/disk"
	"tidewatch.example/tidewatch/internal/ledger"
	"tidewatch.example/tidewatch/internal/op"
)

var (
	benchHistory = flag.Int("history", 1_000_000, "how many operations BenchmarkFlood folds first")
	benchCache   = flag.Int("cache", 0, "its Options.CacheBytes")
	benchSkew    = flag.Bool("skew", true, "whether its groups are as unequal as its rows")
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
	keys := g.keys[group][table]
	return decodeKey(nil, []byte(keys[g.rank.Uint64()%uint64(len(keys))]))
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
	group := g.rng.IntN(len(g.keys))
	if *benchSkew {
		group = int(g.group.Uint64())
	}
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

// A flood is a replica on a real disk under that traffic.
type flood struct {
	*replica
	traffic
	saving chan error
}

// run folds ops operations in batches, with a checkpoint whenever 32 MB are
// dirty, and returns the time that this took on the tables' own goroutine.
func (f *flood) run(ops, batch int) (spent time.Duration) {
	log := f.ledger.Log()
	for ; ops > 0; ops -= batch {
		// The author forks, so that signing can use several cores.
		const lanes = 8
		signed, changes := make([]op.Verified, batch), make([]op.Change, batch)
		for i := range changes {
			changes[i] = f.next()
		}
		top := log.Entry(log.Len())
		inParallel(batch, batch/lanes, func(from, to int) {
			prev, seq := top.ID, top.Seq
			for i := from; i < to; i++ {
				signed[i] = must(founder.Sign(op.Draft{DB: log.DB(), Seq: seq + 1, Prev: prev, Uses: []op.GrantRef{{Op: log.DB()}},
					Time: 1.8e12 + 20*(int64(log.Len())+int64(i)), Body: op.Rows{changes[i]}}))
				prev, seq = signed[i].Op().ID, seq+1
			}
		})
		for _, v := range signed {
			f.admit(v)
		}
		fresh := must(f.ledger.Commit(0))
		spent += timed(func() {
			f.advance(f.ledger.View(), fresh)
			if f.tables.Dirty() > 32<<20 && len(f.saving) > 0 {
				f.checkpoint()
			}
		})
	}
	return spent
}

func (f *flood) checkpoint() {
	check(f.t, <-f.saving)
	save := f.tables.Checkpoint()
	go func() { f.saving <- save() }()
}

func (f *flood) quiesce() {
	f.checkpoint()
	f.saving <- <-f.saving
}

func timed(work func()) time.Duration {
	start := time.Now()
	work()
	return time.Since(start)
}

// BenchmarkFlood times a join, live traffic, 50,000 verdicts flipping and
// flipping back, and a shelter with very many children going and coming back.
func BenchmarkFlood(b *testing.B) {
	dir := b.TempDir()
	fs, rng := must(disk.Dir(dir)), rand.New(rand.NewPCG(1, 1))
	f := &flood{replica: newReplicaOn(b, fs, fs, Options{CacheBytes: *benchCache}), saving: make(chan error, 1)}
	f.traffic = traffic{rng: rng, group: rand.NewZipf(rng, 1.1, 1, 599), rank: rand.NewZipf(rng, 1.1, 1, 1<<20)}
	f.saving <- nil
	f.admit(genesis(examples.Flood))
	f.commit()

	b.ReportMetric(f.run(*benchHistory, 4000).Seconds()*1e6/float64(*benchHistory), "bulk-us/op")
	f.quiesce()
	b.ReportMetric(float64(must(os.Stat(filepath.Join(dir, File))).Size())/float64(*benchHistory), "disk-B/op")
	const live = 100_000
	b.ReportMetric(f.run(live, 100).Seconds()*1e6/live, "live-us/op")

	calm := f.ledger.View()
	storm, out := calm, make([]Pos, 50_000)
	for i := range out {
		out[i] = 2 + Pos(rng.Uint32N(uint32(calm.Len-1)))
	}
	slices.Sort(out)
	storm.Cancelled = storm.Cancelled.With(out, nil)
	for i, v := range []ledger.View{storm, calm} {
		f.quiesce()
		b.ReportMetric(timed(func() { f.advance(v, ledger.Batch{}) }).Seconds()*1e3, []string{"cancel-ms", "revive-ms"}[i])
	}

	again := f.insert(0, shelters)
	again.Key = decodeKey(nil, []byte(f.keys[0][shelters][0]))
	took := timed(func() { f.write(founder, 0, op.Rows{f.change(shelters, op.Delete, again.Key)}) })
	var hidden float64
	fmt.Sscan(selectRows(b, f.state, `SELECT count(*) FROM _tw_waiting`)[0][1], &hidden)
	b.ReportMetric(hidden, "hidden-rows")
	b.ReportMetric(took.Seconds()*1e3, "hide-ms")
	b.ReportMetric(timed(func() { f.write(founder, 0, op.Rows{again}) }).Seconds()*1e3, "show-ms")
	f.quiesce()
	b.ReportMetric(0, "ns/op")
}
