package schema

import (
	"fmt"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// An operation can number only so many tables, and columns of a table, so a merge has to leave out any that come beyond.
// Honest founders never get there: each stops adding at its share of the room, as if every other founder were adding as many.

// mostTables leaves the last number to the built-in table of names.
const mostTables = limit.Tables - 1

// A room is the numbers for a catalog's tables, or for a table's columns.
type room struct {
	ever int // how many have been added, dropped ones included
	kept int // those of the genesis, or of the version that made the table, that were present when the last of them was added
}

// take claims a number, if a merge has one left. From rules 3 on, a drop frees its number.
func (r *room) take(c *Catalog, present, size int, isLate bool) bool {
	if c.rules < 3 && r.ever >= size || c.rules >= 3 && present >= size && !c.keepsDropped {
		return false
	}
	r.ever++
	if !isLate {
		r.kept = present + 1
	}
	return true
}

// noteShare records it in the version if one more would be beyond a founder's share of a room. Late counts the present ones that were added later than those.
func (c *compiler) noteShare(name, kind string, r room, late, size int) {
	founders := max(1, len(c.catalog.founders.Keys))
	share := (size - r.kept) / founders
	if c.version.overShare != nil || late < share {
		return
	}
	c.version.overShare = fmt.Errorf("%w: there is no room for %s: with %d founders, only %d %s may be added, so that all fit if each adds as many while apart; drop some of those first",
		ErrConstraint, name, founders, share, kind)
}

func countOf[T any](list []T, counts func(T) bool) (n int) {
	for _, each := range list {
		if counts(each) {
			n++
		}
	}
	return n
}

// CheckShare refuses a version that adds so many tables or columns that a merge might have to leave some out. It binds only the writer.
func (v *Version) CheckShare() error { return v.overShare }
