package history

import (
	"math/big"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/lab/flood"
	"tidewatch.example/tidewatch/lab/oracle"
)

// A graph is a sink that keeps only who descends from whom.
type graph struct {
	t       *testing.T
	parents [][]bitmap.Pos
}

func (g *graph) add(_ op.Unsigned, parents []bitmap.Pos) { g.parents = append(g.parents, parents) }
func (g *graph) fail(err error)                          { g.t.Fatal(err) }

func TestAtPeakAnOperationNamesAbout94Heads(t *testing.T) {
	const ops, authors = 2400, 1000
	g := &graph{t: t}
	w := newGenerator(edge{Authors: make([]author, authors), Now: epoch}, rand.New(rand.NewPCG(1, 1)), g)
	w.found()
	w.grant(founder, firstRegional, authors-firstRegional, "steward", everywhere)
	w.settle()
	for i := range ops {
		w.step(peakRate)
		w.write(firstRegional+i%(authors-firstRegional), op.Merge{})
	}
	w.end()

	pasts, named := make([]big.Int, len(g.parents)+1), 0
	for i, parents := range g.parents {
		past := &pasts[i+1]
		for _, p := range parents {
			past.Or(past, &pasts[p])
		}
		// Only an author's last operation and its grant may be named without being heads.
		if n := len(slices.DeleteFunc(slices.Clone(parents), func(p bitmap.Pos) bool { return past.Bit(int(p)) == 0 })); n > 2 {
			t.Fatalf("operation %d names %d ancestors of its other parents", i+1, n)
		}
		for _, p := range parents {
			past.SetBit(past, int(p), 1)
		}
		if i >= ops/3 && i < ops {
			named += len(parents)
		}
	}
	if mean := named / (ops - ops/3); mean < 88 || mean > 100 {
		t.Errorf("%d parents on average", mean)
	}
	for p := 1; p < len(g.parents); p++ {
		if pasts[len(g.parents)].Bit(p) == 0 {
			t.Fatalf("the closing merge does not descend from operation %d", p)
		}
	}
}

// digests reads the engine's tables in a folder.
func digests(t *testing.T, schema flood.Schema, dir string) (d oracle.Digests) {
	s, err := openStore(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer s.close()
	for _, table := range schema.Tables() {
		columns := table.Layout().Columns
		rows, _, err := s.tables.Store().Writer().Prepare("SELECT " + strings.Join(columns, ", ") + " FROM " + table.String())
		if err != nil {
			t.Fatal(err)
		}
		for values := make([]any, len(columns)); rows.Step() && rows.Columns(values...) == nil; {
			d[table].Add(oracle.Line(values))
		}
		rows.Close()
	}
	return d
}

func TestTheEngineAndTheOracleAgreeOnAHistory(t *testing.T) {
	cache, p := t.TempDir(), Params{Ops: 3000, Seed: 7}
	if _, err := Get(t.Context(), cache, p); err != nil {
		t.Fatal(err)
	}
	h, err := Get(t.Context(), cache, p) // from the cache, this time
	if err != nil {
		t.Fatal(err)
	}
	if again := generate(t.Context(), p, &graph{t: t}); h.Len() != p.Ops || again.End.Head != h.End.Head {
		t.Errorf("one seed gave %d operations up to %v, and then %v", h.Len(), h.End.Head, again.End.Head)
	}

	dir := t.TempDir()
	theft, err := h.Theft(t.Context(), dir, 3, 30, 200)
	if err != nil {
		t.Fatal(err)
	}
	h.Model.Play(slices.Concat(theft.Honest, theft.Stolen))
	if got, want := digests(t, flood.Plain, dir), h.Model.Digests(); got != want {
		t.Errorf("the engine has %v, and the oracle %v", got, want)
	}

	if err := os.Truncate(filepath.Join(h.folder, "ops.log"), 100_000); err != nil {
		t.Fatal(err)
	}
	if _, err := read(filepath.Dir(h.folder)); err == nil {
		t.Error("a damaged folder was taken from the cache")
	}
}

func TestAFollowerOfOneGroupHasItsRowsAndTheRoots(t *testing.T) {
	h, err := Get(t.Context(), t.TempDir(), Params{Ops: 6000, Seed: 7, Schema: flood.Partitioned})
	if err != nil {
		t.Fatal(err)
	}
	groups := []int{0, 5, flood.AllGroups}
	if err := h.Split(t.Context(), groups); err != nil {
		t.Fatal(err)
	}
	for _, group := range groups {
		dir := t.TempDir()
		if err := h.CopyFollowing(dir, group); err != nil {
			t.Fatal(err)
		}
		if got, want := digests(t, h.Schema, dir), h.Model.ByGroup().Following(group); got != want {
			t.Errorf("following %d, the engine has %v, and the oracle %v", group, got, want)
		}
		s, err := openStore(dir)
		if err != nil {
			t.Fatal(err)
		}
		if got := int(s.log.Len()); got != h.LenFollowing(group) {
			t.Errorf("following %d, the log has %d operations, of %d", group, got, h.LenFollowing(group))
		}
		s.close()
	}
}
