// Package hints keeps the hints of the latest operations' signatures, so that a relay can pass them on.
// See op.Hint, and journal/cheaper-signatures.md.
package hints

import (
	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/dag"
)

// keptOps is sixteen seconds at the peak rate, in 1.3 MB.
const keptOps = 1 << 15

// A Cache has one slot for each of the latest operations. The zero Cache is empty.
type Cache struct{ slots flat.Array[slot] }

// A slot may hold a liar's hint, or an older operation's, so each is checked before it is first taken out.
type slot struct {
	hint       op.Hint
	checkedFor dag.Index
}

func (c *Cache) slot(i dag.Index) *slot {
	if c.slots.Len() == 0 {
		c.slots = flat.Make[slot](keptOps)
	}
	return c.slots.At(int(i % keptOps))
}

// Put keeps the hint that the operation at i came with, if any.
func (c *Cache) Put(i dag.Index, hint *op.Hint) {
	if *hint != (op.Hint{}) {
		*c.slot(i) = slot{hint: *hint}
	}
}

// Get returns the hint of the operation at i, which has that record, or nil. It is valid until the next call.
func (c *Cache) Get(i dag.Index, record []byte) *op.Hint {
	if c.slots.Len() == 0 {
		return nil
	}
	s := c.slot(i)
	if s.checkedFor != i && !s.hint.Fits(op.LastSignature(record)) {
		return nil
	}
	s.checkedFor = i
	return &s.hint
}

// Find is Get, but works the hint out if it must.
func (c *Cache) Find(i dag.Index, record []byte) *op.Hint {
	s := c.slot(i)
	if c.Get(i, record) == nil {
		s.hint.Set(op.LastSignature(record))
		s.checkedFor = i
	}
	return &s.hint
}
