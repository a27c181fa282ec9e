package authority

import (
	"iter"
	"math/bits"
)

// A trie is an immutable map from integers, whose nil is empty. It is a big-endian
// Patricia tree (Okasaki and Gill, "Fast Mergeable Integer Maps", 1998). A changed trie
// shares all but one path with the old one, and no choice of keys makes it deeper than
// they have bits.
type trie[V any] struct {
	key         uint64   // of a leaf, or of any leaf that is or was below a branch
	bit         uint64   // the highest in which left's and right's keys differ; zero in a leaf
	left, right *trie[V] // never nil in a branch
	value       V        // of a leaf
}

func leaf[V any](key uint64, value V) *trie[V] { return &trie[V]{key: key, value: value} }

func (t *trie[V]) isLeaf() bool { return t.bit == 0 }

// spans reports whether key belongs below a branch.
func (t *trie[V]) spans(key uint64) bool { return (key^t.key)>>1 < t.bit }

// get returns the zero value for a key that is missing.
func (t *trie[V]) get(key uint64) (value V) {
	for t != nil && !t.isLeaf() {
		if key&t.bit == 0 {
			t = t.left
		} else {
			t = t.right
		}
	}
	if t == nil || t.key != key {
		return value
	}
	return t.value
}

// path yields the branches that a key belongs below, from the top.
func (t *trie[V]) path(key uint64) iter.Seq[*trie[V]] {
	return func(yield func(*trie[V]) bool) {
		for t != nil && !t.isLeaf() && t.spans(key) && yield(t) {
			if key&t.bit == 0 {
				t = t.left
			} else {
				t = t.right
			}
		}
	}
}

// with adds a leaf, or replaces the one with its key.
func (t *trie[V]) with(l *trie[V]) *trie[V] {
	switch {
	case t == nil || t.isLeaf() && t.key == l.key:
		return l
	case !t.spans(l.key):
		bit := uint64(1) << (bits.Len64(t.key^l.key) - 1)
		if l.key&bit == 0 {
			return &trie[V]{key: l.key, bit: bit, left: l, right: t}
		}
		return &trie[V]{key: l.key, bit: bit, left: t, right: l}
	case l.key&t.bit == 0:
		return t.rejoin(t.left.with(l), t.right)
	}
	return t.rejoin(t.left, t.right.with(l))
}

func (t *trie[V]) without(key uint64) *trie[V] {
	switch {
	case t == nil || t.isLeaf() && t.key == key:
		return nil
	case !t.spans(key):
		return t
	case key&t.bit == 0:
		return t.rejoin(t.left.without(key), t.right)
	}
	return t.rejoin(t.left, t.right.without(key))
}

// rejoin is a branch like t, with other children.
func (t *trie[V]) rejoin(left, right *trie[V]) *trie[V] {
	switch {
	case left == nil:
		return right
	case right == nil:
		return left
	}
	return &trie[V]{key: t.key, bit: t.bit, left: left, right: right}
}

// values yields the values in the order of their keys.
func (t *trie[V]) values(yield func(V) bool) { t.visit(yield) }

func (t *trie[V]) visit(yield func(V) bool) (more bool) {
	switch {
	case t == nil:
		return true
	case t.isLeaf():
		return yield(t.value)
	}
	return t.left.visit(yield) && t.right.visit(yield)
}

// visitWith is visit for the keys of two tries, each once.
func (t *trie[V]) visitWith(other *trie[V], yield func(V) bool) (more bool) {
	switch {
	case t == nil:
		return other.visit(yield)
	case other == nil || t.isLeaf() && other.isLeaf() && t.key == other.key:
		return t.visit(yield)
	case t.bit < other.bit:
		return other.visitWith(t, yield)
	case !t.spans(other.key) && t.key < other.key:
		return t.visit(yield) && other.visit(yield)
	case !t.spans(other.key):
		return other.visit(yield) && t.visit(yield)
	case t.bit == other.bit:
		return t.left.visitWith(other.left, yield) && t.right.visitWith(other.right, yield)
	case other.key&t.bit == 0:
		return t.left.visitWith(other, yield) && t.right.visit(yield)
	}
	return t.left.visit(yield) && t.right.visitWith(other, yield)
}

// visitUnshared visits the keys of the leaves that the trie does not share with another. It passes over the branches that they share.
func (t *trie[V]) visitUnshared(other *trie[V], visit func(key uint64)) {
	for t != nil && other != nil && other.bit > t.bit {
		if t.key&other.bit == 0 {
			other = other.left
		} else {
			other = other.right
		}
	}
	switch {
	case t == nil || t == other:
	case t.isLeaf():
		visit(t.key)
	default:
		t.left.visitUnshared(other, visit)
		t.right.visitUnshared(other, visit)
	}
}
