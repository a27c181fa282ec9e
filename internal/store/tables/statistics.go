package tables

import (
	"fmt"
	"maps"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/op"
)

// SQLite's planner is given statistics that follow from the schema alone. Measured ones would
// differ between replicas, and so would the order of the rows that a query finds. They mend
// two of its defaults:
//
//   - It takes all tables to be of one size. Here a parent is smaller than its children.
//   - It expects one row from an index that is searched by more than its declared columns, which
//     it can be since it ends with the primary key. So it prefers such an index, and a second
//     search for each row, to a range of the table itself. Here that range has one row too.

const (
	// childlessRows is SQLite's default for any table.
	childlessRows = 1 << 20
	// Each generation of descendants makes a table this many times smaller, up to countedGenerations.
	childrenEach       = 8
	countedGenerations = 3
)

const (
	haveStatistics literal = `SELECT 1 FROM sqlite_schema WHERE name = 'sqlite_stat1'`
	getStatistics  literal = `SELECT tbl, stat FROM sqlite_stat1`
	// The primary key of a table WITHOUT ROWID goes by the table's name. Of any other table,
	// SQLite then takes only the number of rows.
	putStatistics literal = `INSERT INTO sqlite_stat1 VALUES (?1, ?1, ?2)`
)

// storeStatistics describes the current catalog to the planner, unless that has been done.
func (f *fold) storeStatistics() {
	wanted, stored := map[string]string{}, map[string]string{}
	for _, t := range f.tables {
		wanted[t.Name] = t.statistics()
	}
	if exists(f.db, haveStatistics) {
		f.db.each(getStatistics, func(s *sqlite3.Stmt) { stored[s.ColumnText(0)] = s.ColumnText(1) })
	}
	if maps.Equal(wanted, stored) {
		return
	}
	const reload = `ANALYZE sqlite_schema` // which also makes the table
	f.db.script(reload + `; DELETE FROM sqlite_stat1`)
	for _, t := range f.tables {
		f.db.exec(putStatistics, op.Text(t.Name), op.Text(wanted[t.Name]))
	}
	f.db.script(reload)
}

// statistics lists the rows in the table, and then those with each prefix of its key.
func (t *table) statistics() string {
	rows := childlessRows
	for range t.generations(countedGenerations) {
		rows /= childrenEach
	}
	if len(t.Key) == 1 {
		return fmt.Sprint(rows, " 1")
	}
	const byFirstColumn = 10 // SQLite's default
	return fmt.Sprint(rows, " ", byFirstColumn, strings.Repeat(" 1", len(t.Key)-1))
}

// generations counts those of the tables that descend from t, up to most.
func (t *table) generations(most int) (n int) {
	for _, fk := range t.children {
		if n < most && fk.child.stratum != t.stratum {
			n = max(n, 1+fk.child.generations(most-1))
		}
	}
	return n
}
