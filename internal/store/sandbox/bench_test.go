package sandbox

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
)

const (
	groups       = 600
	rowsPerGroup = 60
)

func stocked(b *testing.B) *fixture {
	f := newFixture(b)
	f.commit(forever + fmt.Sprintf(`INSERT INTO supplies SELECT 'group-' || (i %% %d), 'o', 's', 'item-' || (i / %[1]d), 0, hex(randomblob(15))
		FROM n LIMIT %d`, groups, groups*rowsPerGroup))
	return f
}

func groupQuery(group int) Statement {
	return Statement{SQL: `SELECT item, quantity, note FROM supplies WHERE org = ? LIMIT 50`, Params: []op.Value{op.Text(fmt.Sprint("group-", group))}}
}

func BenchmarkQuery50Rows(b *testing.B) {
	f, st := stocked(b), groupQuery(7)
	b.ReportAllocs()
	for b.Loop() {
		if result, _, err := f.Query(b.Context(), f.version(), st); len(result.Rows) != 50 {
			b.Fatal(err)
		}
	}
}

// BenchmarkWrite is the whole life of a scratch that takes one row's change.
func BenchmarkWrite(b *testing.B) {
	f := stocked(b)
	const update = `UPDATE supplies SET quantity = quantity + %v WHERE org = ? AND shelter_org = 'o' AND shelter = 's' AND item = 'item-3'`
	for name, sql := range map[string]func(i int) string{
		"update":   func(int) string { return fmt.Sprintf(update, 1) },
		"insert":   func(int) string { return `INSERT INTO supplies VALUES (?, 'o', 's', 'new', 5, 'a note')` },
		"uncached": func(i int) string { return fmt.Sprintf(update, i) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				s := f.begin()
				_, err := s.Run(b.Context(), Statement{SQL: sql(i), Params: []op.Value{op.Text("group-7")}})
				rows, _ := s.Steps()
				if len(rows) != 1 {
					b.Fatal(err)
				}
				s.Close()
			}
		})
	}
}

// BenchmarkLiveQueries keeps a live query on each group while commits of 100
// updates arrive. It reports the share of queries that a commit made stale, and
// the share whose result did change.
func BenchmarkLiveQueries(b *testing.B) {
	f := stocked(b)
	rng := rand.New(rand.NewPCG(1, 1))
	group, item := rand.NewZipf(rng, 1.1, 1, groups-1), rand.NewZipf(rng, 1.1, 1, rowsPerGroup-2)
	var results [groups]string
	var reads [groups]Reads
	var stale, changed float64
	refresh := func() {
		for g := range groups {
			result, r, err := f.Query(b.Context(), f.version(), groupQuery(g))
			must(b, err)
			now := fmt.Sprint(result.Rows)
			if reads[g].Stale(f.version()) {
				stale++
			} else if now != results[g] {
				b.Fatal("a query that was not stale has another result")
			}
			if now != results[g] {
				changed++
			}
			results[g], reads[g] = now, r
		}
	}
	refresh()
	stale, changed = 0, 0
	for b.Loop() {
		sql := "BEGIN;"
		for range 100 {
			sql += fmt.Sprintf(`UPDATE supplies SET quantity = quantity + 1 WHERE (org, shelter_org, shelter, item) = ('group-%d', 'o', 's', 'item-%d');`, group.Uint64(), 1+item.Uint64())
		}
		f.commit(sql + "COMMIT")
		refresh()
	}
	b.ReportMetric(100*stale/groups/float64(b.N), "%stale")
	b.ReportMetric(100*changed/groups/float64(b.N), "%changed")
}

func BenchmarkStale(b *testing.B) {
	f := stocked(b)
	_, reads, err := f.Query(b.Context(), f.version(), groupQuery(7))
	must(b, err)
	f.commit(`DELETE FROM notes`)
	for b.Loop() {
		if reads.Stale(f.version()) {
			b.Fatal("stale")
		}
	}
}

func BenchmarkNewConnection(b *testing.B) {
	f := stocked(b)
	for b.Loop() {
		box := New(f.store)
		_, _, err := box.Query(b.Context(), f.version(), groupQuery(7))
		must(b, err)
		box.Close()
	}
}
