package schema

import (
	"fmt"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// To take a long row out of a full-text index can take longer than a client's statement may, and the fold does that work again.
// So a transaction's private index keeps its stale copy of such a row until the index is searched. It lists the rowid beside those that it has left out.

// PrivateFullTextTriggers is FullTextTriggers for a client's transaction.
// MayWait is an expression that is false while a statement runs which searches the index.
func (c *Catalog) PrivateFullTextTriggers(f *FullText, mayWait string) string {
	s := c.storing(f)
	return s.feedingTriggers(f, func(id string) string {
		listing := fmt.Sprintf("INSERT INTO %s SELECT rowid, 'stale' FROM %s WHERE rowid = %s AND %s AND NOT %s;",
			s.leftOutList(f), s.name(f.Name), id, mayWait, s.isShort(f, "", limit.FullTextPendingBytes))
		ifStale := fmt.Sprintf("(%s AND k = %s)", c.StaleIn(f), id)
		unlessStale := fmt.Sprintf("(SELECT nullif(%s, %s))", id, ifStale)
		trial := fmt.Sprintf("SELECT %s FROM %s WHERE %s = %s;", s.fits(f), s.name(s.table.Name), s.rowID(), ifStale)
		return s.unlist(f, id) + listing + trial + s.uncopy(f, unlessStale) + s.fill(f, s.rowID()+" = "+unlessStale)
	})
}

// StaleIn is a query for the rowids whose copies in a private index are stale.
func (c *Catalog) StaleIn(f *FullText) string {
	return "SELECT k FROM " + c.storing(f).leftOutList(f) + " WHERE v = 'stale'"
}

// Freshening is a script that replaces one stale copy. If it is interrupted, it can be run again.
func (c *Catalog) Freshening(f *FullText, rowID int64) string {
	s, id := c.storing(f), fmt.Sprint(rowID)
	return s.uncopy(f, id) + s.fill(f, s.rowID()+" = "+id) + s.flush(f, "1") + s.unlist(f, id)
}
