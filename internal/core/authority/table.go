package authority

import (
	"iter"

	"tidewatch.example/tidewatch/internal/core/flat"
)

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

func (t *table[K, V]) rollback(savepoint int) {
	for i := t.undo.Len() - 1; i >= savepoint; i-- {
		earlier := t.undo.Get(i)
		t.store(earlier.key, earlier.value)
	}
	t.undo.Truncate(savepoint)
}

func (t *table[K, V]) commit() { t.undo.Truncate(0) }

func (t *table[K, V]) unshare() {
	t.entries = t.entries.Clone()
	t.undo = flat.Array[tableEntry[K, V]]{}
}

// A grantLists keeps a list of grants for each key, in no particular order. The lists are
// doubly linked, so that a key with a million grants loses one in constant time.
type grantLists[K comparable] struct {
	first table[K, GrantID]
	links table[GrantID, neighbours] // A grant that is alone in its list has no entry.
}

type neighbours struct{ before, after GrantID }

// put adds a grant that is not in the key's list, or removes one that is.
func (l *grantLists[K]) put(key K, g GrantID, present bool) {
	if present {
		next := l.first.get(key)
		l.first.set(key, g)
		if next != 0 {
			l.join(g, next)
		}
		return
	}
	n := l.links.get(g)
	if n.before == 0 {
		l.first.set(key, n.after)
	}
	if n != (neighbours{}) {
		l.links.set(g, neighbours{})
		l.join(n.before, n.after)
	}
}

// join makes two grants neighbours. Either may be zero, for an end of the list.
func (l *grantLists[K]) join(before, after GrantID) {
	if before != 0 {
		l.links.set(before, neighbours{l.links.get(before).before, after})
	}
	if after != 0 {
		l.links.set(after, neighbours{before, l.links.get(after).after})
	}
}

func (l *grantLists[K]) all(key K) iter.Seq[GrantID] {
	return func(yield func(GrantID) bool) {
		for g := l.first.get(key); g != 0 && yield(g); {
			g = l.links.get(g).after
		}
	}
}
