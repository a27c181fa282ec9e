package authority

import "tidewatch.example/tidewatch/internal/core/flat"

// A table is a map whose changes can be undone. It does not store zero values: a key that
// is missing reads as zero, and setting a key to zero removes it.
type table[K, V comparable] struct {
	entries flat.Map[K, V]
	undo    flat.Array[tableEntry[K, V]] // the earlier values, since the last commit
}

type tableEntry[K, V comparable] struct {
	key   K
	value V
}

// A journal is a table of any types.
type journal interface {
	// savepoint identifies the table's present contents, until the next commit.
	savepoint() int
	// rollback restores the contents at a savepoint. Savepoint 0 is the last commit.
	rollback(savepoint int)
	// commit forgets how to undo what has been done.
	commit()
	// unshare makes a table that was copied by assignment independent of the original.
	unshare()
}

func (t *table[K, V]) get(key K) V {
	value, _ := t.entries.Get(key)
	return value
}

func (t *table[K, V]) len() int { return t.entries.Len() }

func (t *table[K, V]) set(key K, value V) {
	t.undo.Append(tableEntry[K, V]{key, t.store(key, value)})
}

// store sets a key in a way that cannot be undone, and returns its earlier value.
func (t *table[K, V]) store(key K, value V) (old V) {
	var zero V
	if value == zero {
		return t.entries.Delete(key)
	}
	return t.entries.Set(key, value)
}

func (t *table[K, V]) savepoint() int { return t.undo.Len() }

func (t *table[K, V]) rollback(savepoint int) { undoTo(&t.undo, savepoint, t.store) }

// undoTo stores the earlier values that were noted after a savepoint, the latest first, and forgets them.
func undoTo[K, V comparable](undo *flat.Array[tableEntry[K, V]], savepoint int, store func(K, V) V) {
	for i := undo.Len() - 1; i >= savepoint; i-- {
		earlier := undo.Get(i)
		store(earlier.key, earlier.value)
	}
	undo.Truncate(savepoint)
}

func (t *table[K, V]) commit() { t.undo.Truncate(0) }

func (t *table[K, V]) unshare() {
	t.entries = t.entries.Clone()
	t.undo = flat.Array[tableEntry[K, V]]{}
}
