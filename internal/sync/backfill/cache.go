package backfill

import (
	"errors"
	"fmt"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A Cache asks one link for ancestors, and keeps those that are missing. It takes only what hashes
// lead to from the ids that it asked for, so the link can add nothing of its own. It outlasts a
// Walk, since one answer may have the ancestors of many operations.
type Cache struct {
	history dag.Reader
	shelf

	// answer is set from a request until the last part of its answer.
	answer *answer
	// below has some missing parents at which the last answer stopped.
	below []op.ID
	// useful is the bytes of the last answer that were kept. It sizes the next.
	useful int
}

// An answer is what is known of one that is coming.
type answer struct {
	left   int // the bytes that it may still have
	count  int // the operations that it has had
	useful int
	// linked has the ids to which hashes lead, and is false for those that have come. They are in found too.
	linked map[op.ID]bool
	found  []op.ID
	// mostFound is how many ids are kept, prevs apart. Each takes thrice the memory that it took of the answer.
	mostFound int
}

// bytesPerFound is less than the size of any operation, so an answer may link more ids than it has room to bring.
const bytesPerFound = 192

// NewCache makes an empty cache.
func NewCache(history dag.Reader) *Cache { return &Cache{history: history} }

// Has reports whether an operation is in the Cache, or has been asked for.
func (c *Cache) Has(id op.ID) bool { return c.has(id) || c.answer != nil && c.answer.linked[id] }

// Bytes is the memory that the Cache takes, or has promised to the answer that is coming.
func (c *Cache) Bytes() int {
	if c.answer != nil {
		return c.bytes + c.answer.left
	}
	return c.bytes
}

// Awaits reports whether a request has not been answered in full.
func (c *Cache) Awaits() bool { return c.answer != nil }

// Trim drops the operations that came first, until the rest take no more than room.
func (c *Cache) Trim(room int) { c.trim(room) }

// Clear drops all that the Cache has, and the rest of the answer that is coming.
func (c *Cache) Clear() {
	*c = Cache{history: c.history, answer: c.answer}
	if c.answer != nil {
		c.answer.linked, c.answer.found = nil, nil
	}
}

// Below lists some missing parents at which the last answer stopped.
func (c *Cache) Below() []op.ID { return c.below }

// Request asks for some operations, and makes room for the answer within that much memory. Each
// answer may be larger than the last by a factor, if that was all of use, as in TCP's slow start.
func (c *Cache) Request(ids, held []op.ID, room int) *wire.WantAncestors {
	const growth = 4
	bytes := max(min(growth*c.useful, room/2, wire.MostAncestorsBytes), wire.AncestorsBytes)
	c.Trim(room - bytes)
	c.answer = &answer{left: bytes, linked: map[op.ID]bool{}, mostFound: len(ids) + bytes/bytesPerFound}
	for _, id := range ids {
		c.answer.link(id)
	}
	return &wire.WantAncestors{IDs: ids, Bytes: uint64(bytes), Held: held}
}

func (a *answer) link(id op.ID) {
	if _, met := a.linked[id]; !met {
		a.linked[id] = true
		a.found = append(a.found, id)
	}
}

// OnAncestors takes a part of the answer. An error shows that the link lied.
func (c *Cache) OnAncestors(m *wire.Ancestors) error {
	a := c.answer
	if a == nil {
		return errors.New("ancestors that were not asked for")
	}
	for _, encoded := range m.Ops {
		a.left -= len(encoded)
		a.count++
		if a.left < 0 && a.count > 1 {
			return errors.New("too many bytes of ancestors")
		}
		o, err := op.Skim(encoded)
		if err != nil {
			return fmt.Errorf("an ancestor: %w", err)
		}
		if a.linked[o.ID] {
			c.take(o)
		}
	}
	if !m.More {
		c.endAnswer()
	}
	return nil
}

func (c *Cache) take(o *op.Op) {
	a := c.answer
	a.linked[o.ID] = false
	if c.history.Find(o.ID) != 0 {
		return
	}
	for _, id := range o.Parents {
		if id == o.Prev || len(a.found) < a.mostFound {
			a.link(id)
		}
	}
	if !c.has(o.ID) {
		c.add(o)
		a.useful += o.Size()
	}
}

func (c *Cache) endAnswer() {
	a := c.answer
	c.answer, c.useful, c.below = nil, a.useful, nil
	for _, id := range a.found {
		if len(c.below) < wire.MaxWanted && a.linked[id] && !c.has(id) && c.history.Find(id) == 0 {
			c.below = append(c.below, id)
		}
	}
}
