package tables

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/conflict"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
)

const nestedSchema = `
CREATE TABLE sites (id INTEGER PRIMARY KEY);
CREATE TABLE days (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE CASCADE);
CREATE TABLE readings (id INTEGER PRIMARY KEY, day INTEGER REFERENCES days ON DELETE CASCADE, tag TEXT UNIQUE, note TEXT);`

// removals are the ways of removing the readings of withNestedReadings. Each takes the number of those.
var removals = map[string]func(r *replica, rows int){
	"by a grandparent's cascade": func(r *replica, _ int) {
		r.write(founder, 3, op.Rows{{Verb: op.Delete, Key: []op.Value{op.Int(0)}}})
	},
	"by a cascade from each parent": func(r *replica, rows int) {
		for day := range int64(rows / readingsPerDay) {
			r.write(founder, 3, op.Rows{{Table: 1, Verb: op.Delete, Key: []op.Value{op.Int(day)}}})
		}
	},
	"one at a time": func(r *replica, rows int) {
		for id := range int64(rows) {
			r.write(founder, 3, op.Rows{{Table: 2, Verb: op.Delete, Key: []op.Value{op.Int(id)}}})
		}
	},
}

const readingsPerDay = 20

// withNestedReadings writes each reading, and then its note, in an operation of its own.
func withNestedReadings(t testing.TB, rows int) *replica {
	r := founded(t, nestedSchema)
	r.write(founder, 1, op.Rows{{Verb: op.Insert, Key: []op.Value{op.Int(0)}}})
	for id := range int64(rows) {
		key, day := []op.Value{op.Int(id)}, op.Int(id/readingsPerDay)
		if id%readingsPerDay == 0 {
			r.write(founder, 1, op.Rows{{Table: 1, Verb: op.Insert, Key: []op.Value{day}, Sets: []op.Set{{Column: 1, Value: op.Int(0)}}}})
		}
		sets := []op.Set{{Column: 1, Value: day}, {Column: 2, Value: op.Text(fmt.Sprint("tag ", id))}, {Column: 3}}
		r.write(founder, 1, op.Rows{{Table: 2, Verb: op.Insert, Key: key, Sets: sets}})
		r.write(founder, 2, op.Rows{{Table: 2, Verb: op.Update, Key: key, Sets: []op.Set{{Column: 3, Value: op.Text("checked")}}}})
		if id%1000 == 0 {
			r.commit()
		}
	}
	r.commit()
	return r
}

func TestRowsThatWerePlainlyRemovedAreClearedFromTheirMergeStates(t *testing.T) {
	const rows = 3 * readingsPerDay
	for name, remove := range removals {
		r := withNestedReadings(t, rows)
		remove(r, rows)
		r.commit()
		f := r.tables.fold
		sole, cleared := soleRemovals{source: newConflictSource(f), table: f.tables[2]}, 0
		for _, key := range f.suspectsIn(sole.table) {
			if sole.groundsOf(key) != nil {
				cleared++
			}
		}
		if cleared != rows {
			t.Errorf("%s: %d of %d rows are cleared", name, cleared, rows)
		}
	}
}

func TestARowThatHasOnlyBeenReplacedIsNotExamined(t *testing.T) {
	r := founded(t, `CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT)`)
	for time, prior := range []merge.Prior{merge.Absent, merge.Replaced, merge.Replaced} {
		edit := merge.Edit{Change: op.Change{Verb: op.Insert, Key: []op.Value{op.Int(1)}, Sets: []op.Set{{Column: 1, Value: op.Text("a")}}}, Prior: prior}
		stamped := must(r.tables.Stamp(Transaction{Author: founder.Key(), Catalog: r.state.Catalog, Edits: []merge.Edit{edit}, Basis: r.state.Position, TimeMs: int64(time)}))
		must(author.New(r.ledger.Desk()).Write(founder, int64(time), stamped.Rows))
		r.commit()
	}
	f := r.tables.fold
	source, suspects := newConflictSource(f), f.suspectsIn(f.tables[0])
	if examined := source.byFirstInsert(f.tables[0], suspects); len(suspects) != 1 || len(examined) != 0 {
		t.Errorf("of %d suspects, %d are examined", len(suspects), len(examined))
	}
}

func BenchmarkFirstListOfConflictsAfterSmallWrites(b *testing.B) {
	const rows = 300_000
	for name, remove := range removals {
		b.Run(name, func(b *testing.B) {
			for range b.N {
				b.StopTimer()
				r := withNestedReadings(b, rows)
				remove(r, rows)
				r.commit()
				s := r.flushed()
				b.StartTimer()
				check(b, Unsettled(b.Context(), s, r.log(), s.Catalog.Tables, func(c conflict.Conflict) bool {
					b.Errorf("%v is listed", c.Write.ID)
					return false
				}))
			}
		})
	}
}
