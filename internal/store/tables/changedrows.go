package tables

import (
	"slices"
	"sync/atomic"

	"tidewatch.example/tidewatch/internal/core/merge"
)

// A changedRows lists the latest rows that the fold has shown, changed or hidden, for streams of rows and for the scans that precede a change of the schema.
// Whatever changes the rows' hash must also note the row here, or forget the list.
//
// The entries are numbered, and the list is only appended to, so a State's copy keeps its value.
type changedRows struct {
	// readers counts the open streams and scans. While it is zero, nothing is listed. A fold shares it with its forks.
	readers *atomic.Int32
	first   int // the number of rows[0]
	rows    []merge.RowKey

	// A fork's own entries are numbered from forkedAt on, as are those that its origin lists meanwhile.
	isFork   bool
	forkedAt int
}

// keptChangedRows is how far a stream may fall behind before it has to compare whole tables.
const keptChangedRows = 128 << 10

func (c *changedRows) end() int { return c.first + len(c.rows) }

// note lists the row that has a key in the fold.
func (c *changedRows) note(t *table, key string) {
	if c.readers.Load() == 0 {
		c.forget()
		return
	}
	c.add(merge.RowKey{Table: t.ID, Key: key[keyPrefix:]})
}

func (c *changedRows) add(row merge.RowKey) {
	if len(c.rows) == 2*keptChangedRows {
		c.first, c.rows = c.first+keptChangedRows, slices.Clone(c.rows[keptChangedRows:])
	}
	c.rows = append(c.rows, row)
}

// forget records a change of rows that are not listed.
func (c *changedRows) forget() { c.first, c.rows = c.end()+1, nil }

// from gives the entries from a number on, and reports false if some are no longer known.
func (c *changedRows) from(number int) (rows []merge.RowKey, isKnown bool) {
	if number < c.first || number > c.end() {
		return nil, false
	}
	return c.rows[number-c.first:], true
}

func (c *changedRows) fork() changedRows {
	return changedRows{readers: c.readers, first: c.end(), isFork: true, forkedAt: c.end()}
}

// apartFrom gives the rows in which c's tables may differ from those of an earlier state, or of a fork of one.
func (c *changedRows) apartFrom(other *changedRows) (rows []merge.RowKey, isKnown bool) {
	if !other.isFork {
		return c.from(other.end())
	}
	ours, areOursKnown := c.from(other.forkedAt)
	theirs, areTheirsKnown := other.from(other.forkedAt)
	return slices.Concat(ours, theirs), areOursKnown && areTheirsKnown
}

// adopting gives the list with which a fork takes the place of c's fold.
func (c changedRows) adopting(fork *changedRows) changedRows {
	rows, isKnown := c.apartFrom(fork)
	if !isKnown {
		c.forget()
		return c
	}
	for _, row := range rows {
		c.add(row)
	}
	return c
}

// ListChanges has the tables list the rows that change, until stop is called. It is safe on any goroutine.
func (s *State) ListChanges() (stop func()) {
	readers := s.changed.readers
	readers.Add(1)
	return func() { readers.Add(-1) }
}

// ChangedSince lists the rows that may differ between s and an earlier state of the same tables, or a past view of
// one, which may have been released. It may repeat rows, and says nothing of the tables' shapes. It reports false if the rows are not known.
func (s *State) ChangedSince(earlier *State) (rows []merge.RowKey, isKnown bool) {
	if s.changed.readers != earlier.changed.readers {
		return nil, false
	}
	return s.changed.apartFrom(&earlier.changed)
}

// RowsHash covers the schema and every row that shows, but no grant.
func (s *State) RowsHash() [32]byte { return stateHash(s.catalogHash(), [32]byte{}, s.rows()) }
