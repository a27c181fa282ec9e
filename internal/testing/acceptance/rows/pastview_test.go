package rows_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/op"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

const beds = `
	CREATE ROLE volunteer GRANTED BY founder;
	CREATE TABLE beds (id INTEGER PRIMARY KEY, taken COUNTER NOT NULL DEFAULT 0);
	CREATE POLICY anything ON beds USING (has_role('volunteer'));`

// Two rows are entered again, with causes that name a concurrent write.
// Row 1 forgets its first 15 while that write is live, and row 2 while it is not.
// The view that has the write only in its from is asked for before and after that write is cancelled.
func TestACauseCountsNothingOutsideAPastViewAsLive(t *testing.T) {
	const whileLive, whileNotLive = `[[1 39] [2 54]]`, `[[1 54] [2 39]]`
	for _, arrival := range []string{"before", "after"} {
		for _, earlier := range []string{"none", "from the present", "from itself", "with the write"} {
			t.Run(fmt.Sprintf("the write comes %s the inserts, earlier view %s", arrival, earlier), func(t *testing.T) {
				w := newFloodTown(t, beds)
				first := *must(w.hq.Exec(t.Context(), `INSERT INTO beds VALUES (1, 15), (2, 15)`)).Op
				writer, thief := w.forger("volunteer", "*"), w.forger("volunteer", "*")
				first = w.upgradeFromRules1(writer, thief).ID(first)
				insert := func(id, taken int64) op.Change {
					return op.Change{Verb: op.Insert, Key: []op.Value{op.Int(id)}, Sets: []op.Set{{Column: 1, Add: true, Value: op.Int(taken)}}}
				}
				named := thief.Next(op.Rows{insert(3, 1)})
				again := op.Rows{insert(1, 39), insert(2, 39)}
				for i := range again {
					again[i].Entry, again[i].Ends = op.Again, op.MakeSeen(op.Dot{Tag: first.Word()})
					again[i].Cause = op.Cause{{{Op: named.Op().ID, Cancelled: i == 1}}}
				}
				inserts := writer.Next(again)
				if arrival == "before" {
					w.send(named)
					w.send(inserts)
				} else {
					w.send(inserts)
					w.send(named)
				}
				at, both := []op.ID{inserts.Op().ID}, []op.ID{inserts.Op().ID, named.Op().ID}

				const query = `SELECT id, taken FROM beds WHERE id < 3 ORDER BY id`
				wantView := func(want string, at, from []op.ID) {
					t.Helper()
					WantRows(t, want, must(w.hq.Read(t.Context(), tidewatch.Query{SQL: query, At: at, From: from})))
				}
				wantSteadyView := func() {
					t.Helper()
					switch earlier {
					case "from the present":
						wantView(whileNotLive, at, nil)
					case "from itself":
						wantView(whileNotLive, at, at)
					case "with the write":
						wantView(whileLive, both, both)
					}
					wantView(whileNotLive, at, both)
				}
				w.want(whileLive, query)
				wantSteadyView()
				w.revoke(thief.Key())
				w.want(whileNotLive, query)
				wantSteadyView()
				wantView(whileLive, both, both)
			})
		}
	}
}
