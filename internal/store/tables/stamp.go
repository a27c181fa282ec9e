package tables

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A Transaction is a local write that has run, and is yet to become an operation.
type Transaction struct {
	Catalog *schema.Catalog
	Edits   []merge.Edit
	// Basis is the position of the state that it ran on. Whatever was shown since is
	// in the operation's past, but the operation has the effect of a concurrent write.
	Basis  Pos
	TimeMs int64
	// Cause names the operation that a blame stands for, or gives op.UnknownCause.
	Cause func(merge.Blame) op.ID
}

type stampKey struct {
	table schema.TableID
	key   string
}

func stampKeyOf(table schema.TableID, key []op.Value) stampKey {
	var b []byte
	for _, v := range key {
		b = op.AppendValue(b, v)
	}
	return stampKey{table, string(b)}
}

// Stamp makes a transaction's edits into changes that follow all that this replica
// has seen of their rows, with the lifts, generations and causes that
// docs/protocol.md asks of an honest writer. It may modify the edits.
//
// It sees what has been advanced over, and the earlier transactions for which keep
// was called. The operation must have no other writes in its past.
func (t *Tables) Stamp(tx Transaction) (rows op.Rows, keep func(), err error) {
	s := stamper{tables: t, tx: tx, stamped: make(map[stampKey]merge.Known, len(tx.Edits))}
	rows = make(op.Rows, len(tx.Edits))
	for i := range tx.Edits {
		e := &tx.Edits[i]
		if tx.Catalog.TableByNumber(e.Table) == nil {
			return nil, nil, fmt.Errorf("%w: there is no table number %d", schema.ErrConstraint, e.Table)
		}
		s.stamp(e)
		rows[i] = e.Change
	}
	for i := range rows { // last, as a parent may come after its child
		s.name(&rows[i])
	}
	if err := cmp.Or(t.store.Err(), t.fold.db.err); err != nil {
		return nil, nil, fmt.Errorf("read the tables: %w", err)
	}
	return rows, func() { maps.Copy(t.stamped, s.stamped) }, nil
}

// Forget drops what Stamp remembers, for when the stamped writes were not saved.
// Advance does so too, as it is given all that were.
func (t *Tables) Forget() { clear(t.stamped) }

// A stamper stamps one transaction.
type stamper struct {
	tables  *Tables
	tx      Transaction
	stamped map[stampKey]merge.Known // the rows that it has looked at, with its own changes
}

// known is what is known of a row. The Row is nil if a transaction has looked at it before.
func (s *stamper) known(k stampKey) (merge.Known, *merge.Row) {
	if known, ok := s.stamped[k]; ok {
		return known, nil
	}
	if known, ok := s.tables.stamped[k]; ok {
		return known, nil
	}
	f := s.tables.fold
	l := f.layoutOf(k.table)
	if l == nil {
		return merge.Known{}, nil
	}
	row := f.own.decode(f.rows.peek(string(l.appendKey(nil, nil)) + k.key))
	return row.Known(), row
}

func (s *stamper) stamp(e *merge.Edit) {
	table := s.tx.Catalog.TableByNumber(e.Table)
	k := stampKeyOf(table.ID, e.Key)
	known, row := s.known(k)
	seen := known
	inserts := e.Verb == op.Insert && e.Prior == merge.Absent
	if inserts && row != nil && row.First() > s.tx.Basis {
		seen = merge.Known{Latest: known.Latest} // a recount would erase additions that it never saw
	}
	reuses := seen.Stamp(e, s.tx.TimeMs)
	switch {
	case reuses && row != nil && row.Shown && s.tx.Basis < s.tables.Position():
		e.Generation = 0 // the row came back meanwhile, and keeps the children that it has now
	case reuses:
		e.Cause = s.tx.Cause(s.tables.fold.trueBlame(known.Removed))
	case e.Generation != 0 && hasUnseenChildren(s.tx.Catalog, table):
		e.Generation = math.MaxUint32 // the ledger lowers this to the operation's depth
	}
	s.stamped[k] = known.After(&e.Change, s.tx.TimeMs)
}

// hasUnseenChildren reports whether t is in the root, and a group's rows may point at it.
func hasUnseenChildren(c *schema.Catalog, t *schema.Table) bool {
	if !c.Partitioned() || inGroups(t) {
		return false
	}
	pointsAtIt := func(fk schema.ForeignKey) bool { return fk.Parent == t.ID }
	return slices.ContainsFunc(c.Tables, func(child *schema.Table) bool {
		return inGroups(child) && slices.ContainsFunc(child.ForeignKeys, pointsAtIt)
	})
}

func inGroups(t *schema.Table) bool { return t.PartitionColumn() >= 0 }

// name gives a change the generation of each parent that it points at.
func (s *stamper) name(c *op.Change) {
	table := s.tx.Catalog.TableByNumber(c.Table)
	for i := range table.ForeignKeys {
		fk := &table.ForeignKeys[i]
		key, sets := parentSetBy(c, table, fk)
		if !sets {
			continue
		}
		k := stampKeyOf(fk.Parent, key)
		known, _ := s.known(k)
		s.stamped[k] = known
		if known.Generation != 0 {
			c.References = append(c.References, make([]uint32, i-len(c.References))...)
			c.References = append(c.References, known.Generation)
		}
	}
}

// parentSetBy is the key that a change makes a foreign key point at, if it sets it.
func parentSetBy(c *op.Change, t *schema.Table, fk *schema.ForeignKey) (key []op.Value, sets bool) {
	sets = c.Verb == op.Insert
	for _, column := range fk.Columns {
		if i := slices.Index(t.Key, column); i >= 0 && i < len(c.Key) {
			key = append(key, c.Key[i])
			continue
		}
		i := slices.IndexFunc(c.Sets, func(s op.Set) bool { return s.Column == column })
		if i < 0 || c.Sets[i].Value.Type() == op.TypeNull {
			return nil, false
		}
		key, sets = append(key, c.Sets[i].Value), true
	}
	return key, sets
}
