package tables

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/store/pages"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// The queries name the groups and rows of the lab's history.
var comparedQueries = []struct{ name, sql string }{
	{"point", `SELECT * FROM shelters WHERE org = 'g003' AND id = 's1'`},
	{"board", `SELECT item, quantity, note FROM supplies WHERE org = 'g003' AND shelter_org = 'g003' AND shelter = 's0' ORDER BY item`},
	{"mine", `SELECT * FROM assignments WHERE org = 'g003' AND volunteer = 'nobody'`},
	{"scan", `SELECT sum(quantity) FROM supplies`},
	{"group", `SELECT s.name, count(*) FROM tasks t JOIN shelters s ON (s.org, s.id) = (t.shelter_org, t.shelter)
		WHERE t.org = 'g003' AND t.status = 'open' GROUP BY s.id`},
	{"three", `SELECT s.name, t.title, a.status FROM assignments a JOIN tasks t ON (t.org, t.id) = (a.org, a.task)
		JOIN shelters s ON (s.org, s.id) = (t.shelter_org, t.shelter) WHERE s.org = 'g020' AND a.status = 'done'`},
	{"all", `SELECT s.org, sum(p.quantity) FROM shelters s JOIN supplies p ON (p.shelter_org, p.shelter) = (s.org, s.id)
		WHERE s.capacity > 700 GROUP BY s.org`},
	{"staffed", `SELECT t.priority, count(*) FROM tasks t JOIN assignments a ON (a.org, a.task) = (t.org, t.id) GROUP BY 1`},
	{"sites", `SELECT count(*) FROM tasks t JOIN shelters s ON (s.org, s.id) = (t.shelter_org, t.shelter) WHERE s.closed = 0`},
	{"stocked", `SELECT count(*), sum(p.quantity) FROM supplies p JOIN shelters s ON (s.org, s.id) = (p.shelter_org, p.shelter) WHERE s.closed = 0`},
}

// plainCopy puts the rows in an ordinary SQLite file, with the same keys and indexes.
func plainCopy(b *testing.B, s *State) *sqlite3.Conn {
	from := must(s.Snapshot.Store().NewConn())
	defer from.Close()
	check(b, from.Attach(s.Snapshot))
	plain := must(sqlite3.Open(filepath.Join(b.TempDir(), "plain.db")))
	b.Cleanup(func() { plain.Close() })
	source, target := newDB(from), newDB(&pages.Conn{Conn: plain})
	target.script(`BEGIN`)
	for _, st := range s.Catalog.Tables {
		t := &table{Table: st}
		var columns []string
		for _, c := range t.Columns {
			columns = append(columns, fmt.Sprint(c.Name, " ", c.Type))
		}
		target.script(fmt.Sprintf("CREATE TABLE %s (%s, PRIMARY KEY (%s))", t.Name, strings.Join(columns, ", "), t.list(t.Key, "", ", ")))
		source.scan("SELECT * FROM "+t.Name, func(row *sqlite3.Stmt) { target.exec(insertRow{t}, readColumns(nil, row)...) })
		for _, ix := range t.Indexes {
			target.script(fmt.Sprintf("CREATE INDEX %s ON %s (%s)", ix.Name, t.Name, t.list(ix.Columns, "", ", ")))
		}
	}
	target.script(`COMMIT`)
	check(b, source.err)
	check(b, target.err)
	return plain
}

// BenchmarkQueries times queries after live traffic, beside plain SQLite on the same
// rows, both without statistics and with them. The three take turns, and the best time
// of each counts. Give it the lab's history with -log.
func BenchmarkQueries(b *testing.B) {
	f := newFlood(b, *benchLive+1000)
	f.run(*benchLive, 40)
	box := sandbox.New(f.tables.Store())
	defer box.Close()
	version := sandbox.Version{Pages: f.state.Snapshot, Catalog: f.state.Catalog}
	plain, analyzed := newDB(&pages.Conn{Conn: plainCopy(b, f.state)}), newDB(&pages.Conn{Conn: plainCopy(b, f.state)})
	defer plain.forget()
	defer analyzed.forget()
	analyzed.script(`ANALYZE`)
	for _, q := range comparedQueries {
		on := func(d *db) func() {
			return func() { d.each(literal(q.sql), func(row *sqlite3.Stmt) { readColumns(nil, row) }) }
		}
		ours := func() {
			pprof.Do(context.Background(), pprof.Labels("query", q.name), func(ctx context.Context) {
				_, _, err := box.Query(ctx, version, sandbox.Statement{SQL: q.sql})
				check(b, err)
			})
		}
		best := [3]time.Duration{time.Hour, time.Hour, time.Hour}
		for start, runs := time.Now(), 0; runs < 3 || time.Since(start) < time.Second; runs++ {
			for i, run := range []func(){ours, on(plain), on(analyzed)} {
				best[i] = min(best[i], timed(run))
			}
		}
		check(b, errors.Join(plain.err, analyzed.err))
		fmt.Printf("%-8s %12v; plain SQLite %12v, and analyzed %12v\n", q.name, best[0], best[1], best[2])
		b.ReportMetric(float64(best[0])/float64(min(best[1], best[2])), q.name+"-ratio")
	}
}
