package tables

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/long"
)

var (
	firstWildSeed = flag.Uint64("wild-from", 0, "the seed of the first history with a random schema")
	wildSeeds     = flag.Uint64("wild-seeds", long.Count[uint64](130, 6), "how many of those to try")
)

// Tables that are built step by step, in any order and batches, through restarts, changes of verdict
// and changes of what is followed, must have just what those have that are built at once.
func TestContentsDoNotDependOnHowTheyWereBuilt(t *testing.T) {
	t.Parallel()
	count := *wildSeeds
	if testing.Short() {
		count = 2
	}
	for seed := *firstWildSeed; seed < *firstWildSeed+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 2))
			h := wild{rng}.history(50)
			defer logSchemas(t, h)
			tiny := Options{CacheBytes: 1000, StepChanges: 7, TailBytes: 30, BlockBytes: 200, ShardBytes: 1000, ParallelRows: 2}
			r := &run{newReplica(t, pick(rng, Options{}, tiny)), t, rng, h, map[int]bool{}, map[int]bool{}}
			var following ledger.Following
			for batch := pick(rng, 2, 6, 15); len(r.held) < len(h); {
				if rng.IntN(3) == 0 {
					following = pick(rng, ledger.Following{}, ledger.Following{Limited: true}, ledger.Following{Limited: true, Groups: wildGroups[:1]})
				}
				v := r.wildStep(1+rng.IntN(batch), following)
				if len(r.held) == len(h) || rng.IntN(4) == 0 {
					r.compareWithRebuilt(v)
				}
			}
		})
	}
}

func logSchemas(t *testing.T, h history) {
	for i, n := range h {
		switch body := n.Op().Body.(type) {
		case op.Genesis:
			t.Log(body.Schema)
		case op.Schema:
			t.Log(i, "at depth", n.depth, body.Text)
		}
	}
}

// wildStep delivers some operations, changes some verdicts and perhaps restarts. It returns the view that then shows.
func (r *run) wildStep(deliveries int, following ledger.Following) ledger.View {
	for before := len(r.held); len(r.held) < min(before+deliveries, len(r.history)); {
		r.deliver()
	}
	for range pick(r.rng, 0, 0, 0, 6) {
		r.toggle()
	}
	fresh := must(r.ledger.Commit(0))
	switch r.rng.IntN(10) {
	case 0:
		check(r.t, r.tables.Checkpoint()())
		r.reopen(r.fs.(*disktest.FS).Crash(r.rng))
	case 1:
		r.reopen(r.fs.(*disktest.FS).Crash(r.rng))
	case 2:
		check(r.t, r.tables.Checkpoint()())
	}
	v := r.view(r.held)
	v.Following = following
	r.advance(v, fresh)
	return v
}

func (r *run) compareWithRebuilt(v ledger.View) {
	rebuilt := must(Open(disktest.New(), r.log(), Options{}))
	defer rebuilt.Close()
	s, err := rebuilt.Advance(r.log(), v, ledger.Batch{})
	check(r.t, err)
	s.Release()
	got, want := r.contents(r.tables), r.contents(rebuilt)
	for name := range want {
		if !slices.Equal(got[name], want[name]) {
			r.t.Fatalf("%s:\nstep by step %q\n     rebuilt %q", name, got[name], want[name])
		}
	}
}

// contents reads all that an app could, by what it is. It also checks that the tables are sound.
func (r *run) contents(tables *Tables) map[string][]string {
	s := must(tables.Flush())
	defer s.Release()
	check(r.t, s.Audit(r.t.Context()))
	conn := must(s.Snapshot.Store().NewConn())
	defer conn.Close()
	check(r.t, conn.Attach(s.Snapshot))
	all, d := map[string][]string{"the hash": {fmt.Sprint(s.Hash())}}, newDB(conn)
	read := func(sql string) []string {
		all[sql] = nil
		d.scan(sql, func(row *sqlite3.Stmt) {
			line := ""
			for _, v := range readColumns(nil, row) {
				line += fmt.Sprint(v.Type(), " ", v, ", ")
			}
			all[sql] = append(all[sql], line)
		})
		if d.err != nil {
			r.t.Fatalf("%s: %v", sql, d.err)
		}
		slices.Sort(all[sql])
		return all[sql]
	}
	read(`SELECT type, name, tbl_name FROM sqlite_schema WHERE name NOT GLOB 'sqlite_*'`)
	if faults := read(`SELECT * FROM pragma_integrity_check WHERE integrity_check <> 'ok'`); faults != nil {
		r.t.Fatalf("SQLite finds %q", faults)
	}
	for _, t := range s.Catalog.Stored() {
		if tables.fold.layoutOf(t.ID).Shape.Loose {
			r.t.Fatalf("the evaluator and SQLite disagree on a UNIQUE of %s", t.Name)
		}
		read("SELECT * FROM " + sandbox.Quote(t.Name))
		for _, f := range t.StoredFullTexts() {
			if read("SELECT 1 FROM sqlite_schema WHERE type = 'table' AND name = '"+f.Name+"'") != nil {
				read(fmt.Sprintf("SELECT * FROM %s", sandbox.Quote(f.Name)))
				read(fmt.Sprintf("SELECT *, rank FROM %s('a OR 0 OR 111 OR now')", sandbox.Quote(f.Name)))
			}
		}
		if hidden := "the hidden rows of " + t.Name; t.MayHideRows() {
			all[hidden] = nil
			check(r.t, Conflicts(r.t.Context(), s, r.log(), []*schema.Table{t}, func(_ *schema.Table, c merge.Conflict) bool {
				all[hidden] = append(all[hidden], fmt.Sprint(c))
				return true
			}))
		}
	}
	return all
}
