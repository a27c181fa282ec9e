package tables

import (
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/examples"
)

func TestThePlannerPrefersTheKeyAndStartsFromParents(t *testing.T) {
	r := founded(t, examples.Flood)
	r.commit()
	conn := must(r.state.Snapshot.Store().NewConn())
	defer conn.Close()
	check(t, conn.Attach(r.state.Snapshot))
	d := newDB(conn)
	wanted := map[string]string{
		"board": "SEARCH supplies USING PRIMARY KEY",
		"mine":  "SEARCH assignments USING INDEX assignments_by_volunteer",
		"sites": "SCAN s",
	}
	for _, q := range comparedQueries {
		var plan string
		d.scan("EXPLAIN QUERY PLAN "+q.sql, func(row *sqlite3.Stmt) { plan += row.ColumnText(3) + "; " })
		check(t, d.err)
		if !strings.HasPrefix(plan, wanted[q.name]) {
			t.Errorf("the plan of %s is %s", q.name, plan)
		}
	}
}
