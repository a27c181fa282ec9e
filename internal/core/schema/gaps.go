package schema

import (
	"fmt"
	"slices"
	"strings"
)

// Gaps says where a table's stored records still have the values of dropped columns. Each entry is one such
// column, and counts the table's listed columns that come before it. The entries ascend.
type Gaps []int

// gapPrefix begins the name that SQLite knows a gap by. No client can spell it.
const gapPrefix = "_tw_gap_"

// IsGap reports whether a stored column's name is that of a gap.
func IsGap(column string) bool { return strings.HasPrefix(column, gapPrefix) }

// Place gives the place among the stored columns of one of those that the table lists.
func (g Gaps) Place(listed int) int {
	before, _ := slices.BinarySearch(g, listed+1)
	return listed + before
}

// fill puts an item for each gap among those of the listed columns.
func (g Gaps) fill(items []string) []string {
	for i, before := range g {
		items = slices.Insert(items, before+i, fmt.Sprint(gapPrefix, i))
	}
	return items
}

// GapsIn finds the gaps with which the table can read older records as they are. It reports false if gaps are not enough.
// IsVirtual says of each of the older table's columns whether the records leave it out.
func (t *Table) GapsIn(older Records, isVirtual []bool, loose bool) (gaps Gaps, canRead bool) {
	kept := Records{Parts: []string{older.Parts[0]}}
	for i, part := range older.Parts[1:] {
		switch {
		case slices.ContainsFunc(t.listed(), func(c *Column) bool { return c.isPart(part) }):
			kept.Parts = append(kept.Parts, part)
		case !isVirtual[i]:
			gaps = append(gaps, len(kept.Parts)-1)
		}
	}
	if !t.StoredWith(nil, loose).Records.CanRead(kept) {
		return nil, false
	}
	return gaps, true
}

// Lacks reports whether the records do not have a column.
func (r Records) Lacks(c *Column) bool {
	return !slices.ContainsFunc(r.Parts[1:], c.isPart)
}

func (c *Column) isPart(part string) bool { return strings.HasPrefix(part, c.ID.String()) }

// ListedNames names the columns that SELECT * has.
func (t *Table) ListedNames() (names []string) {
	for _, c := range t.listed() {
		names = append(names, c.Name)
	}
	return names
}
