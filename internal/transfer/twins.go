package transfer

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/schema"
)

// twins finds the rows of a file that would silently take the place of an earlier row of the file.
type twins struct {
	table     *schema.Table
	given     []int // the columns that the file has
	isUpdate  bool
	firstLine map[claim]int
}

// A claim is a value that only one row can have: of a schema.Unique, or of the primary key if the id is zero.
type claim struct {
	unique [16]byte
	value  string
}

// check notes a row that the table has taken. It fails if the row has changed the table, and an earlier row has the same claim.
func (t *twins) check(r row, isChanged bool) error {
	for _, c := range t.claimsOf(r) {
		earlier, isSeen := t.firstLine[c]
		switch {
		case !isSeen:
			t.firstLine[c] = r.line
		case isChanged && c.unique == [16]byte{}:
			return fmt.Errorf("line %d has the same key, and one of the two would be lost", earlier)
		case isChanged:
			return fmt.Errorf("line %d has the same UNIQUE value, and one of the two would be lost", earlier)
		}
	}
	return nil
}

// claimsOf leaves out the claims over which SQLite itself refuses a second row.
func (t *twins) claimsOf(r row) (claims []claim) {
	if !t.isUpdate && !t.table.HasConflictClause() {
		return nil
	}
	r.values = slices.Clone(r.values)
	for number, column := range t.table.Columns {
		if !slices.Contains(t.given, number) || slices.Contains(r.unset, number) {
			r.values[number] = column.Default
		}
	}
	if key := r.keyIn(t.table, t.table.Key); key != "" {
		claims = append(claims, claim{value: key})
	}
	for _, u := range t.table.Uniques {
		if value, has := u.Value(nil, r.values); has && !t.isUpdate && !u.IsPartial() {
			claims = append(claims, claim{u.ID, string(value)})
		}
	}
	return claims
}
