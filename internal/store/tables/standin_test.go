package tables

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// Whatever a stand-in answers must be what tables answer that are built at once, through further migrations, verdicts and crashes.
// Once its rebuild is adopted, the tables must have just what those have.
func TestAStandInGivesOnlyTrueAnswers(t *testing.T) {
	t.Parallel()
	for seed := *firstWildSeed; seed < *firstWildSeed+*wildSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 3))
			h := wild{rng}.history(50)
			if seed%3 == 0 {
				h = randomHistory(rng, 80, randomSchema, slices.Concat(randomMigrations, rewritingMigrations))
			}
			defer logSchemas(t, h)
			o := pick(rng, Options{}, Options{CacheBytes: 1000, StepChanges: 7, TailBytes: 30, BlockBytes: 200, ShardBytes: 1000, ParallelRows: 2})
			o.StandInBytes = 1
			r := &rebuildingRun{run: &run{newReplica(t, o), t, rng, h, map[int]bool{}, map[int]bool{}}}
			for len(r.held) < len(h) {
				r.step()
			}
			t.Log("answers of stand-ins:", r.answers)
		})
	}
}

var rewritingMigrations = []string{
	`ALTER TABLE root DROP COLUMN name;`,
	`ALTER TABLE root DROP COLUMN data;`,
	`ALTER TABLE tree DROP COLUMN side;`,
	`ALTER TABLE leaf DROP COLUMN stock;`,
	`ALTER TABLE tree RENAME COLUMN up TO above;`,
	`ALTER TABLE root RENAME TO stem;`,
	`CREATE INDEX by_up ON tree (up DESC, side);`,
	`DROP INDEX by_up;`,
	`DROP INDEX by_root;`,
	`DROP TABLE bare;`,
	`ALTER TABLE bare ADD COLUMN root INTEGER REFERENCES root;`,
	`CREATE VIRTUAL TABLE found USING fts5(name, content = root, content_rowid = id);`,
}

type rebuildingRun struct {
	*run
	rebuild *Speculation // of the tables that are open, or nil
	answers int
}

func (r *rebuildingRun) step() {
	opened := r.tables
	v := r.wildStep(1+r.rng.IntN(6), ledger.Following{})
	if r.tables != opened { // They have crashed.
		r.rebuild.closeIfAny()
		r.rebuild = nil
	}
	if !r.tables.IsStandIn() {
		return
	}
	r.compareAnswers(v)
	if r.rebuild == nil {
		r.rebuild = must(r.tables.Rebuild())
	}
	switch turn := r.rng.IntN(5); {
	case turn == 0 || len(r.held) == len(r.history):
		if r.rng.IntN(2) == 0 {
			check(r.t, r.rebuild.Advance(r.t.Context(), r.log(), v))
		}
		r.adopt(r.rebuild, v)
		if r.rebuild = nil; r.tables.IsStandIn() { // The rebuild had not met the last change.
			r.rebuild = must(r.tables.Rebuild())
			check(r.t, r.rebuild.Advance(r.t.Context(), r.log(), v))
			r.adopt(r.rebuild, v)
			r.rebuild = nil
		}
		r.compareWithRebuilt(v)
	case turn == 1:
		check(r.t, r.rebuild.Advance(r.t.Context(), r.log(), v))
		check(r.t, r.rebuild.WriteOut(r.t.Context()))
	case turn == 2: // A revocation comes meanwhile.
		r.toggle()
		v = r.view(r.held)
		speculation := must(r.tables.Speculate(v.Cancelled))
		check(r.t, speculation.Advance(r.t.Context(), r.log(), v))
		r.adopt(speculation, v)
		r.compareAnswers(v)
	}
}

func (r *Speculation) closeIfAny() {
	if r != nil {
		r.Close()
	}
}

func (r *rebuildingRun) adopt(speculation *Speculation, v ledger.View) {
	s := must(r.tables.AdvanceFrom(speculation, r.log(), v, ledger.Batch{}))
	r.state.Release()
	r.state = s
}

func (r *rebuildingRun) compareAnswers(v ledger.View) {
	rebuilt := must(Open(disktest.New(), r.log(), Options{}))
	defer rebuilt.Close()
	want := must(rebuilt.Advance(r.log(), v, ledger.Batch{}))
	defer want.Release()
	if !r.state.LacksHash() && r.state.Hash() != want.Hash() {
		r.t.Fatal("the stand-in has a wrong hash")
	}
	var queries []string
	for _, t := range v.Catalog.Tables {
		name := sandbox.Quote(t.Name)
		queries = append(queries, "SELECT * FROM "+name, "SELECT count(*) FROM main."+name+" NATURAL JOIN main."+name+" AS other",
			"WITH one AS (SELECT * FROM "+name+" UNION SELECT * FROM "+name+") SELECT * FROM one")
	}
	for _, view := range v.Catalog.Views {
		queries = append(queries, "SELECT * FROM "+sandbox.Quote(view.Name))
	}
	for _, f := range v.Catalog.FullTexts {
		queries = append(queries, "SELECT * FROM "+sandbox.Quote(f.Name)+"('a OR 0 OR 111 OR now')")
	}
	standIns, trues := sandbox.New(r.tables.Store()), sandbox.New(rebuilt.Store())
	defer standIns.Close()
	defer trues.Close()
	for _, sql := range queries {
		got, err := r.answer(standIns, r.state, sql)
		if errors.Is(err, sandbox.ErrRebuilding) {
			continue
		}
		r.answers++
		if wanted, wantedErr := r.answer(trues, want, sql); !slices.Equal(got, wanted) || (err == nil) != (wantedErr == nil) {
			r.t.Fatalf("%s:\nstand-in %q %v\n    true %q %v", sql, got, err, wanted, wantedErr)
		}
	}
}

func (r *rebuildingRun) answer(box *sandbox.Box, s *State, sql string) (lines []string, err error) {
	result, _, err := box.Query(r.t.Context(), sandbox.Version{Pages: s.Snapshot, Catalog: s.Catalog, Unready: s.Unready()}, sandbox.Statement{SQL: sql})
	for _, row := range result.Rows {
		lines = append(lines, spell(row))
	}
	slices.Sort(lines)
	return append(lines, fmt.Sprint(result.Columns, result.Types)), err
}
