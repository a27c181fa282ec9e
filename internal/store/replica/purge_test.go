package replica

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// migrate runs a change of the schema. It counts the bytes that are allocated in staging it, which a node does under the write lock.
func (d *device) migrate(sql string) (allocated uint64) {
	draft := must(d.latest.NewDraft())
	defer draft.Close()
	must(draft.Run(d.t.Context(), sandbox.Statement{SQL: sql}))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	must(draft.Stage(d.t.Context(), d.Replica, epoch, ""))
	runtime.ReadMemStats(&after)
	must(0, d.commit())
	return after.TotalAlloc - before.TotalAlloc
}

// withCascadedRows has a table whose rows a cascade has removed. Each of ten operations has inserted every tenth key.
func withCascadedRows(t *testing.T, rows int) *device {
	d := foundDevice(t)
	t.Cleanup(func() { d.Close() })
	d.migrate(`CREATE TABLE shelters (id INTEGER PRIMARY KEY)`)
	d.migrate(`CREATE TABLE reports (id INTEGER PRIMARY KEY, shelter INTEGER REFERENCES shelters ON DELETE CASCADE)`)
	d.exec(`INSERT INTO shelters VALUES (1)`)
	for first := range 10 {
		d.exec(fmt.Sprintf(`WITH RECURSIVE n(i) AS (SELECT %d UNION ALL SELECT i + 10 FROM n WHERE i + 10 < %d) INSERT INTO reports SELECT i, 1 FROM n`, first, rows))
	}
	d.exec(`DELETE FROM shelters`)
	return d
}

const dropKey = `ALTER TABLE reports DROP FOREIGN KEY (shelter)`

// In any other order, a purge decodes a large operation again for nearly every row.
func TestAPurgeTakesRowsInTheOrderOfTheirInserts(t *testing.T) {
	d := withCascadedRows(t, 100)
	draft := must(d.latest.NewDraft())
	defer draft.Close()
	must(draft.Run(t.Context(), sandbox.Statement{SQL: dropKey}))
	next := sandbox.Whole(must(draft.scratch.Steps())).Catalog
	var inserts []Pos
	for _, change := range must(d.planPurge(next, byThisDevice)).Changes {
		inserts = append(inserts, d.Log.Find(change.Anchors[0].Op))
	}
	if len(inserts) != 100 || !slices.IsSorted(inserts) {
		t.Errorf("the purge deletes the rows of the operations %v", inserts)
	}
}
