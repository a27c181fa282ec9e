package apitype

import "tidewatch.example/tidewatch/internal/core/op"

// A RowEventKind says what a RowEvent does to a copy of the tables.
type RowEventKind string

// A stream of rows begins with RowsReset or RowsResumed.
const (
	RowsReset    RowEventKind = "reset"   // Drop every table of the copy.
	RowsResumed  RowEventKind = "resumed" // The copy must be as it was at the mark from which the stream resumes.
	TableCreated RowEventKind = "create"  // Make an empty table.
	TableDropped RowEventKind = "drop"    // Drop a table. One whose name or columns have changed is dropped and created again.
	RowsInserted RowEventKind = "insert"  // Add Rows, whose keys the copy lacks.
	RowsUpdated  RowEventKind = "update"  // Replace the rows that have the keys of Rows.
	RowsDeleted  RowEventKind = "delete"  // Remove the rows that have Keys.
	RowsMarked   RowEventKind = "mark"    // The copy now equals the replica's tables. Commit it, together with the Mark.
)

// A RowEvent is one step of a stream of rows. Between two marks, a row is in one event at most.
type RowEvent struct {
	Kind RowEventKind `json:"kind" jsonschema:"enum=reset,enum=resumed,enum=create,enum=drop,enum=insert,enum=update,enum=delete,enum=mark"`
	// Table comes with each event that concerns one.
	Table *Table `json:"table,omitempty"`
	// Rows has whole rows, in the order of the table's columns.
	Rows [][]op.Value `json:"rows,omitempty"`
	// Keys has primary keys, in the order of the table's key.
	Keys [][]op.Value `json:"keys,omitempty"`
	Mark *RowMark     `json:"mark,omitempty"`
}

// A RowMark is a point at which a copy equals the replica's tables.
type RowMark struct {
	// Resume is what a later stream takes, to go on from here.
	Resume string `json:"resume"`
	// Position counts the operations that were visible.
	Position int64 `json:"position"`
	// Synced, Groups and UnsyncedGroups say what the tables cover, as they do in a query's answer.
	Synced         bool     `json:"synced"`
	Groups         []string `json:"groups,omitzero"`
	UnsyncedGroups []string `json:"unsynced_groups,omitempty"`
}
