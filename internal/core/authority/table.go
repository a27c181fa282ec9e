package authority

import (
	"cmp"
	"crypto/sha256"
	"iter"

	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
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

// A grantLists keeps a list of grants for each key, in the order in which they were added.
// The lists are doubly linked, so that a key with a million grants loses one in constant time.
type grantLists[K comparable] struct {
	ends  table[K, listEnds]
	links table[GrantID, neighbours] // A grant that is alone in its list has no entry.
}

type listEnds struct{ first, last GrantID }

type neighbours struct{ before, after GrantID }

func (l *grantLists[K]) first(key K) GrantID { return l.ends.get(key).first }

// put adds a grant that is not in the key's list, or removes one that is. It returns the first
// of the list before and after.
func (l *grantLists[K]) put(key K, g GrantID, present bool) (before, after GrantID) {
	ends := l.ends.get(key)
	before = ends.first
	if present {
		if ends.last != 0 {
			l.join(ends.last, g)
		}
		l.ends.set(key, listEnds{cmp.Or(ends.first, g), g})
		return before, cmp.Or(before, g)
	}
	n := l.links.get(g)
	if n.before == 0 {
		ends.first = n.after
	}
	if n.after == 0 {
		ends.last = n.before
	}
	l.ends.set(key, ends)
	if n != (neighbours{}) {
		l.links.set(g, neighbours{})
		l.join(n.before, n.after)
	}
	return before, ends.first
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
		for g := l.first(key); g != 0 && yield(g); {
			g = l.links.get(g).after
		}
	}
}

func (l *grantLists[K]) backward(key K) iter.Seq[GrantID] {
	return func(yield func(GrantID) bool) {
		for g := l.ends.get(key).last; g != 0 && yield(g); {
			g = l.links.get(g).before
		}
	}
}

// holdings has each key's live grants, by scope. So what a key may read is found in full,
// however many grants a thief has given it in one scope.
type holdings struct {
	byScope grantLists[holding]
	firsts  grantLists[op.Key] // the first grant of each of the key's lists in byScope
}

// A holding stands for a key and a scope. It is their hash, which holds no pointer.
type holding [sha256.Size]byte

func holdingOf(k op.Key, scope string) holding {
	var room [len(k) + limit.NameBytes]byte
	return sha256.Sum256(append(append(room[:0], k[:]...), scope...))
}

// put adds a grant that is not held, or removes one that is.
func (h *holdings) put(g Grant, present bool) {
	before, after := h.byScope.put(holdingOf(g.Key, g.Scope), g.ID, present)
	if before != after && before != 0 {
		h.firsts.put(g.Key, before, false)
	}
	if before != after && after != 0 {
		h.firsts.put(g.Key, after, true)
	}
}

func (h *holdings) all(k op.Key) iter.Seq[GrantID] {
	return func(yield func(GrantID) bool) {
		for first := range h.firsts.all(k) {
			for g := first; g != 0; g = h.byScope.links.get(g).after {
				if !yield(g) {
					return
				}
			}
		}
	}
}
