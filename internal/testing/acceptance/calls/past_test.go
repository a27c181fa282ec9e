package calls_test

import (
	"sync"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// There are more views than are kept, and writes go on meanwhile.
func TestKeptPastViewsStayRightAndReportThePresentPosition(t *testing.T) {
	ctx := t.Context()
	db := Found(t, `CREATE TABLE t (id TEXT PRIMARY KEY, n COUNTER NOT NULL DEFAULT 0)`)
	must(db.Exec(ctx, `INSERT INTO t VALUES ('a', 0)`))
	add := func() []tidewatch.ID { return []tidewatch.ID{*must(db.Exec(ctx, `UPDATE t SET n = n + 1`)).Op} }
	versions := [][]tidewatch.ID{add(), add(), add()}
	var readers sync.WaitGroup
	for i := range 2 * len(versions) {
		readers.Go(func() {
			version := i % len(versions)
			for range 10 {
				add()
				now := must(db.Query(ctx, `SELECT n FROM t`))
				then := must(db.Read(ctx, tidewatch.Query{SQL: `SELECT n FROM t`, At: versions[version]}))
				if then.Rows[0][0].Int() != int64(version+1) || then.Position < now.Position {
					t.Errorf("after position %d, version %d has %+v", now.Position, version, then)
				}
				judged := must(db.Read(ctx, tidewatch.Query{SQL: `SELECT n FROM t`, From: versions[version]}))
				if judged.Rows[0][0].Int() < now.Rows[0][0].Int() {
					t.Errorf("a view with only From has %v, after a read of %v", judged.Rows, now.Rows)
				}
			}
		})
	}
	readers.Wait()
}
