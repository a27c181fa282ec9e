// Package hints keeps the hints of the latest operations' signatures, so that a relay can pass them on.
// See op.Hint, and journal/cheaper-signatures.md.
package hints

import (
	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/dag"
)

// keptOps is sixteen seconds at the peak rate, in a megabyte.
const keptOps = 1 << 15

// A Cache has one slot for each of the latest operations. A slot may hold a liar's hint, or an
// older operation's, so each is checked as it is taken out. The zero Cache is empty.
type Cache struct{ slots flat.Array[op.Hint] }

func (c *Cache) slot(i dag.Index) *op.Hint {
	if c.slots.Len() == 0 {
		c.slots = flat.Make[op.Hint](keptOps)
	}
	return c.slots.At(int(i % keptOps))
}

// Put keeps the hint that the operation at i came with, if any.
func (c *Cache) Put(i dag.Index, hint *op.Hint) {
	if *hint != (op.Hint{}) {
		*c.slot(i) = *hint
	}
}

// Get returns the hint of the operation at i, which has that record, or nil. It is valid until the next call.
func (c *Cache) Get(i dag.Index, record []byte) *op.Hint {
	if c.slots.Len() == 0 || !c.slot(i).Fits(op.LastSignature(record)) {
		return nil
	}
	return c.slot(i)
}

// Find is Get, but works the hint out if it must.
func (c *Cache) Find(i dag.Index, record []byte) *op.Hint {
	if c.Get(i, record) == nil {
		c.slot(i).Set(op.LastSignature(record))
	}
	return c.slot(i)
}
