package transfer

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// SQLite numbers the rows of a table with no primary key in the order of their inserts, and a plain dump relies on
// that. A replica gives such rows random rowids, so the dump's inserts are given the numbers that SQLite would give.

// plainInsert matches an insert that names no columns, up to its first value.
var plainInsert = regexp.MustCompile(`(?is)^(\s*INSERT\s+INTO\s+(?:"(?:[^"]|"")*"|[^\s(]+))\s*VALUES\s*\(`)

// numbered gives a table's inserts the rowids 1, 2, 3 and so on, if the table has no primary key and each insert has one whole row.
func numbered(definition string, inserts []string) []string {
	if len(inserts) == 0 {
		return nil
	}
	columns := keylessColumns(definition)
	if columns == nil || slices.ContainsFunc(inserts, func(sql string) bool { return !plainInsert.MatchString(sql) || !hasOneRow(sql) }) {
		return inserts
	}
	names := strings.Join(columns, ", ")
	for i, sql := range inserts {
		head := plainInsert.FindStringSubmatch(sql)
		inserts[i] = fmt.Sprintf("%s (%s) VALUES (%d, %s", head[1], names, i+1, sql[len(head[0]):])
	}
	return inserts
}

func hasOneRow(insert string) bool {
	depth := 0
	for _, word := range sandbox.Words(insert) {
		switch {
		case word == "(":
			depth++
		case word == ")":
			depth--
		case word == "," && depth == 0:
			return false
		}
	}
	return true
}

// keylessColumns spells a table's rowid, and then the columns that an insert gives. It is
// nil if the table has a primary key, or if SQLite refuses the definition, as the load then does.
func keylessColumns(definition string) (columns []string) {
	db, err := sqlite3.Open(":memory:")
	if err != nil {
		return nil
	}
	defer db.Close()
	if db.Exec(definition) != nil {
		return nil
	}
	listing, _, err := db.Prepare("SELECT c.name, c.pk FROM sqlite_schema AS t, pragma_table_info(t.name) AS c ORDER BY c.cid")
	if err != nil {
		return nil
	}
	defer listing.Close()
	rowIDs := []string{"rowid", "_rowid_", "oid"}
	for listing.Step() {
		if listing.ColumnBool(1) {
			return nil
		}
		name := listing.ColumnText(0)
		columns = append(columns, sandbox.Quote(name))
		rowIDs = slices.DeleteFunc(rowIDs, func(taken string) bool { return strings.EqualFold(taken, name) })
	}
	if len(rowIDs) == 0 {
		return nil
	}
	return append(rowIDs[:1], columns...)
}
