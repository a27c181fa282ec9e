package merge

import (
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A RowKey names a row under any catalog, by its table and its encoded primary key.
type RowKey struct {
	Table schema.TableID
	Key   string
}

// KeyOf names the row with a primary key.
func KeyOf(table schema.TableID, key []op.Value) RowKey {
	b := make([]byte, 0, 128) // on the stack
	for _, v := range key {
		b = op.AppendValue(b, v)
	}
	return RowKey{table, string(b)}
}

// An Edit is a local transaction's change to one row, before it has been given a time, an entry
// and references. A cascade and ON DELETE SET NULL make no Edit: the fold does those by itself.
// A row has several only where one would merge differently with a concurrent write.
// An Edit that already names lives keeps those.
type Edit struct {
	op.Change
	// Prior says, for an insert, what became of the row that had its key.
	Prior Prior
	// RemovedEarlier says, for an insert, that the transaction removed the row before one of its schema changes.
	RemovedEarlier bool
	// EndsReferences says, for an insert, that a cascade removed the row which had its key, and that no child
	// has stayed behind to point at the new one. So the new row inherits none, under any kind of foreign key.
	EndsReferences bool
	// MadeAt is the moment of the transaction at which the change was begun. FirstRemovedAt is the one
	// at which a row with its key was first removed, or 0.
	MadeAt, FirstRemovedAt int64
	// BeforeParents lists, by number, the foreign keys that were set before the transaction's last insert
	// of their parents, and so must not name that.
	BeforeParents []int
	// Outdated lists the foreign keys that no longer point where the edit has them, or whose row has gone.
	Outdated []int
	// Unchanged lists the counters that an update gave the values that they had, and so leaves out.
	Unchanged []int
}

// Row names the row of an edit that was made under a catalog.
func (e *Edit) Row(c *schema.Catalog) RowKey { return KeyOf(c.TableByNumber(e.Table).ID, e.Key) }

// A Prior says what a transaction did to a row before it inserted one with the same key.
type Prior uint8

const (
	// Absent means that no such row showed when the transaction began, or that an earlier edit deletes it.
	Absent Prior = iota
	// Replaced means that one showed, or an earlier edit inserts one, and it was deleted, by REPLACE,
	// DELETE or a cascade. Its ON DELETE actions have taken effect.
	Replaced
	// Displaced means that one showed, and left only because an UPDATE changed its key.
	// References to the key go on holding.
	Displaced
)
