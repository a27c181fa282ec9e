package tables

import (
	"testing"

	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/conflict"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// withReadings is a replica with so many readings on each of some days, and a function that lists the readings' conflicts.
func withReadings(t testing.TB, days, each int, isRemoved bool) (list func()) {
	r := founded(t, `CREATE TABLE days (id INTEGER PRIMARY KEY);
		CREATE TABLE readings (id INTEGER PRIMARY KEY, day INTEGER REFERENCES days ON DELETE CASCADE);`)
	for day := range int64(days) {
		key := []op.Value{op.Int(day)}
		r.write(founder, 1, op.Rows{{Verb: op.Insert, Key: key}})
		var readings op.Rows
		for i := range int64(each) {
			readings = append(readings, op.Change{Table: 1, Verb: op.Insert, Key: []op.Value{op.Int(day<<32 | i)}, Sets: []op.Set{{Column: 1, Value: key[0]}}})
		}
		r.write(founder, 1, readings)
		if r.commit(); isRemoved {
			r.write(founder, 1, op.Rows{{Verb: op.Delete, Key: key}})
			r.commit()
		}
	}
	s := r.flushed()
	return func() {
		check(t, Unsettled(t.Context(), s, r.log(), []*schema.Table{s.Catalog.Table("readings")}, func(c conflict.Conflict) bool {
			t.Errorf("%v is listed", c.Write.ID)
			return false
		}))
	}
}

func TestListingConflictsReadsNoRowWithAPlainPast(t *testing.T) {
	few, many := testing.AllocsPerRun(1, withReadings(t, 1, 10, false)), testing.AllocsPerRun(1, withReadings(t, 4, 5000, false))
	if many > few+5000 {
		t.Errorf("the list takes %.0f allocations with 10 rows, and %.0f with 20,000", few, many)
	}
}

func TestListingConflictsAgainExaminesNoRemovedRowAgain(t *testing.T) {
	const rows = 5000
	if again := testing.AllocsPerRun(1, withReadings(t, 1, rows, true)); again > 5*rows { // That runs it twice.
		t.Errorf("the second list takes %.0f allocations for %d rows", again, rows)
	}
}

func TestAMergeInOneGroupHasNoOtherGroupsRemovedRowsExaminedAgain(t *testing.T) {
	const rows = 5000
	r := founded(t, `CREATE ROLE member GRANTED BY founder; CREATE TABLE t (org TEXT, id INTEGER, PRIMARY KEY (org, id)) PARTITION BY (org)`)
	for _, group := range []string{"north", "south"} {
		r.write(founder, 1, op.Grants{{Key: op.NewSigner([32]byte{9}).Key(), Role: "member", Scope: group}})
	}
	for _, verb := range []op.Verb{op.Insert, op.Delete} {
		var changes op.Rows
		for i := range int64(rows) {
			changes = append(changes, op.Change{Verb: verb, Key: []op.Value{op.Text("north"), op.Int(i)}})
		}
		r.write(founder, 1, changes)
	}
	mergeAndList := func(group string) float64 {
		return testing.AllocsPerRun(1, func() { // That runs it twice.
			must(author.New(r.ledger.Desk()).WriteAnswer(founder, 2, op.Merge{}, op.Receipt{}, group))
			r.commit()
			s := r.flushed()
			check(t, Unsettled(t.Context(), s, r.log(), []*schema.Table{s.Catalog.Table("t")}, func(conflict.Conflict) bool { return true }))
		})
	}
	if other, own := mergeAndList("south"), mergeAndList("north"); other > 5*rows || own < 5*rows {
		t.Errorf("for %d rows, a list takes %.0f allocations after a merge in another group, and %.0f after one in their own", rows, other, own)
	}
}

// Each use of the keys strands a write to a parent and one to its child, which no later delete can have removed.
func TestListingConflictsTakesWorkInProportionToTheUsesOfAKey(t *testing.T) {
	key := []op.Value{op.Int(1)}
	workOf := func(uses int) float64 {
		r := founded(t, `CREATE TABLE days (id INTEGER PRIMARY KEY, note INTEGER, unused INTEGER);
			CREATE TABLE shifts (id INTEGER PRIMARY KEY, note INTEGER, day INTEGER REFERENCES days ON DELETE CASCADE);`)
		for use := range int64(uses) {
			var inserts, updates op.Rows
			for table := range 2 {
				sets := []op.Set{{Column: 1, Value: op.Int(use)}, {Column: 2, Value: key[0]}}
				inserts = append(inserts, op.Change{Table: table, Verb: op.Insert, Key: key, Sets: sets})
				updates = append(updates, op.Change{Table: table, Verb: op.Update, Key: key, Sets: sets[:1]})
			}
			r.write(founder, 10*use+1, inserts)
			stale, _ := r.stamp(updates, 10*use+2)
			r.write(founder, 10*use+3, op.Rows{{Verb: op.Delete, Key: key}})
			must(author.New(r.ledger.Desk()).Write(founder, 10*use+4, stale))
			r.commit()
		}
		s := r.flushed()
		return testing.AllocsPerRun(1, func() {
			listed := 0
			for table := range 2 {
				check(t, Unsettled(t.Context(), s, r.log(), []*schema.Table{s.Catalog.TableByNumber(table)}, func(conflict.Conflict) bool {
					listed++
					return true
				}))
			}
			if listed != 2*uses {
				t.Errorf("%d writes are listed, want %d", listed, 2*uses)
			}
		})
	}
	if few, many := workOf(40), workOf(160); many > 6*few {
		t.Errorf("the list takes %.0f allocations after 40 uses, and %.0f after 160", few, many)
	}
}

func TestTheFirstListOfConflictsReadsNoWriteOfARemovedRow(t *testing.T) {
	const rows = 5000
	lists := []func(){func() {}, withReadings(t, 1, rows, true)} // The first run is not counted.
	first := testing.AllocsPerRun(1, func() {
		lists[0]()
		lists = lists[1:]
	})
	if first > 5*rows {
		t.Errorf("the first list takes %.0f allocations for %d rows", first, rows)
	}
}

func BenchmarkFirstListOfConflicts(b *testing.B) {
	const days, each = 30, 10_000
	for range b.N {
		b.StopTimer()
		list := withReadings(b, days, each, true)
		b.StartTimer()
		list()
	}
}
