package flat

import "iter"

// A Map is a hash table that keeps its entries in one Array. It takes little more memory than
// they do, and shrinks when they go. The zero Map is empty.
type Map[K comparable, V any] struct {
	entries Array[entry[K, V]]
	index   Index
}

type entry[K comparable, V any] struct {
	key   K
	value V
}

// Len is the number of keys.
func (m *Map[K, V]) Len() int { return m.entries.Len() }

// find returns the number of a key's entry, or −1.
func (m *Map[K, V]) find(hash uint32, key K) int {
	for i := range m.index.Candidates(hash) {
		if m.entries.Get(i).key == key {
			return i
		}
	}
	return -1
}

// Get returns a key's value, or zero if it has none.
func (m *Map[K, V]) Get(key K) (value V, found bool) {
	if m.Len() == 0 {
		return value, false
	}
	i := m.find(Hash(key), key)
	if i < 0 {
		return value, false
	}
	return m.entries.Get(i).value, true
}

// Set gives a key a value, and returns the one that it had, or zero.
func (m *Map[K, V]) Set(key K, value V) (old V) {
	hash := Hash(key)
	i := m.find(hash, key)
	if i < 0 {
		m.index.Add(hash, m.Len())
		m.entries.Append(entry[K, V]{key, value})
		return old
	}
	old = m.entries.Get(i).value
	m.entries.Set(i, entry[K, V]{key, value})
	return old
}

// Delete removes a key, and returns the value that it had, or zero.
func (m *Map[K, V]) Delete(key K) (old V) {
	hash := Hash(key)
	i := m.find(hash, key)
	if i < 0 {
		return old
	}
	old = m.entries.Get(i).value
	m.index.Remove(hash, i)
	last := m.Len() - 1
	if i != last {
		moved := m.entries.Get(last)
		hash = Hash(moved.key)
		m.index.Remove(hash, last)
		m.index.Add(hash, i)
		m.entries.Set(i, moved)
	}
	m.entries.Truncate(last)
	return old
}

// All yields the entries, in an order that depends only on the calls that made them. The loop
// may set or delete the key that it was given, and must change no other.
func (m *Map[K, V]) All() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for i := m.Len() - 1; i >= 0; i-- {
			if e := m.entries.Get(i); !yield(e.key, e.value) {
				return
			}
		}
	}
}

// Keys yields the keys, as All does.
func (m *Map[K, V]) Keys() iter.Seq[K] {
	return func(yield func(K) bool) {
		m.All()(func(key K, _ V) bool { return yield(key) })
	}
}

// Clone returns a copy that shares nothing.
func (m *Map[K, V]) Clone() Map[K, V] { return Map[K, V]{m.entries.Clone(), m.index.Clone()} }
