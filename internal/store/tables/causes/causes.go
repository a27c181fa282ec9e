// Package causes is the part of the writer that only a database under rules 1 needs. It is frozen.
//
// Under rules 1 a key has one life. An insert that follows a cascade must therefore say when the old row is over,
// which it does by a cause: a condition on verdicts. This package gives each insert its entry and its cause.
// Replicas need not agree on any of it, since the result is signed. Under rules 2, lives do this job.
//
// The old row would be hidden if one of its references does not hold, if it has lost a UNIQUE value, or if it fails a
// filter. Each alternative of a cause says which writes must be live, or cancelled, for one of those to be so.
// Where a bound is reached, a cause holds less often than it should, and a row could then inherit counts or children. Finish reports that.
package causes

import (
	"iter"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A Pos is a place in the log.
type Pos = bitmap.Pos

// Tables is what the package reads of a replica's tables, which have not folded the staged changes.
type Tables interface {
	merge.AuthorLog
	merge.Archive

	// Table finds one that has been folded, or returns nil.
	Table(schema.TableID) *schema.Table
	// Slot is that of one of a table's columns or foreign keys.
	Slot(table schema.TableID, id [16]byte) int
	// State is a row's encoded merge state.
	State(merge.RowKey) []byte
	// Values has a row's values by column, with nothing nulled.
	Values(merge.RowKey, *merge.Row) []op.Value
	// Losses yields each UNIQUE constraint that hides a row with these values, and the operation that took the value, or 0.
	Losses(merge.RowKey, []op.Value) iter.Seq2[*schema.Unique, Pos]
	// Items is what a write did to each slot of its row.
	Items(write merge.Stamp, table schema.TableID) []merge.Item
	// IsPointedAt reports whether a child may be waiting for a row.
	IsPointedAt(merge.RowKey) bool
	// OK records an error if it is the first, and reports whether there has been none.
	OK(error) bool
}
