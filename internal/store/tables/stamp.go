package tables

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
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
}

// Stamped is a transaction's changes, ready to be signed.
type Stamped struct {
	Rows op.Rows
	// Depth is how deep their operation must be for its generations to end every reference
	// from a group that this replica holds. No generation may exceed the depth.
	Depth uint32
	// Keep has later calls of Stamp see these changes.
	Keep func()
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
// docs/protocol.md asks of an honest writer.
//
// It sees what has been advanced over, and the earlier transactions for which Keep
// was called. The operation must have no other writes in its past.
func (t *Tables) Stamp(tx Transaction) (Stamped, error) {
	for _, e := range tx.Edits {
		if tx.Catalog.TableByNumber(e.Table) == nil {
			return Stamped{}, fmt.Errorf("%w: there is no table number %d", schema.ErrConstraint, e.Table)
		}
	}
	s := newStamper(t, tx, true)
	rows := s.stampAll()
	if len(s.removals.ids) > mostThoroughCauses {
		s = newStamper(t, tx, false)
		rows = s.stampAll()
	}
	if err := cmp.Or(t.store.Err(), t.fold.db.err); err != nil {
		return Stamped{}, fmt.Errorf("read the tables: %w", err)
	}
	keep := func() {
		maps.Copy(t.stamped, s.stamped)
		t.mayRevive = t.mayRevive || s.mayRevive
	}
	return Stamped{rows, s.depth, keep}, nil
}

// mostThoroughCauses is how many operations one transaction's causes may mention, before
// they are cut down to what is essential. Each takes one of the operation's parents.
const mostThoroughCauses = limit.Parents / 2

// Forget drops what Stamp remembers, for when the stamped writes were not saved.
// Advance does so too, as it is given all that were.
func (t *Tables) Forget() {
	clear(t.stamped)
	t.mayRevive = false
}

// MayRevive reports whether the changes that Stamp remembers insert a row that only lacked its
// cancelled insert. That brings back its counts and children, which their SQL did not see.
func (t *Tables) MayRevive() bool { return t.mayRevive }

// A stagedRow is a row as of this device's changes that the tables do not show yet.
type stagedRow struct {
	merge.Known
	timing  merge.Timing // of the last of those changes to this row
	written bool         // one of those changes is to this row
	deleted bool         // the last of them is a delete
	ended   bool         // one of them ends the references to it, whatever else is cancelled
}

// A stamper stamps one transaction.
type stamper struct {
	tables    *Tables
	tx        Transaction
	stamped   map[stampKey]stagedRow // the rows that it has looked at, with its own changes
	removals  *removals
	anchors   int    // how many its changes have so far
	depth     uint32 // see Stamped
	mayRevive bool   // see Tables.MayRevive
}

func newStamper(t *Tables, tx Transaction, thorough bool) *stamper {
	s := &stamper{tables: t, tx: tx, stamped: make(map[stampKey]stagedRow, len(tx.Edits))}
	s.removals = &removals{fold: t.fold, thorough: thorough, endedHere: func(k stampKey) bool {
		return s.stamped[k].ended || t.stamped[k].ended
	}}
	return s
}

func (s *stamper) stampAll() op.Rows {
	rows := make(op.Rows, len(s.tx.Edits))
	for i, e := range s.tx.Edits {
		rows[i] = s.stamp(e)
	}
	for i := range rows { // last, as a parent may come after its child
		s.name(&rows[i])
	}
	return rows
}

// known is what is known of a row.
func (s *stamper) known(k stampKey) stagedRow {
	if known, ok := s.stamped[k]; ok {
		return known
	}
	if known, ok := s.tables.stamped[k]; ok {
		return known
	}
	f := s.tables.fold
	l := f.layoutOf(k.table)
	if l == nil {
		return stagedRow{}
	}
	row := f.own.decode(f.rows.peek(string(l.appendKey(nil, nil)) + k.key))
	return stagedRow{Known: row.Known()}
}

func (s *stamper) stamp(e merge.Edit) op.Change {
	table := s.tx.Catalog.TableByNumber(e.Table)
	k := stampKeyOf(table.ID, e.Key)
	known := s.known(k)
	var cause condition
	var hidden *loadedRow
	if e.Verb == op.Insert && e.Prior == merge.Absent {
		cause, hidden = s.causeOfAbsence(k, known, e.RemovedEarlier)
		e.Cause = s.removals.spell(cause)
	}
	if hidden != nil && !cause.holdsNow() && s.removals.lacksOnlyInsert(hidden) {
		s.mayRevive = true
	}
	known.Stamp(&e)
	timing := s.timing(k, known)
	e.Lift, e.Anchors = timing.Time-s.tx.TimeMs, timing.Anchors
	if len(cause) > 0 && hidden != nil && !hasUnseenChildren(s.tx.Catalog, table) {
		// Concurrent inserts after one cascade end one another unless they take the same generation.
		if live, isEnough := s.removals.liveGeneration(hidden); isEnough {
			e.Generation = live + 1
		}
	}
	ends := e.Generation != 0 && (len(cause) == 0 || cause.isCertain())
	if e.Generation != 0 && hasUnseenChildren(s.tx.Catalog, table) {
		s.depth = max(s.depth, e.Generation)
		if len(cause) == 0 {
			e.Generation = math.MaxUint32 // the ledger lowers this to the operation's depth
		}
	}
	s.stamped[k] = stagedRow{
		Known: known.After(&e.Change), timing: timing, written: true, deleted: e.Verb == op.Delete, ended: known.ended || ends,
	}
	return e.Change
}

// mostAnchors is how many anchors a transaction may have. They take a fifth of an operation's room.
const mostAnchors = 4096

// timing has a change follow the writes to its row.
func (s *stamper) timing(k stampKey, known stagedRow) merge.Timing {
	f := s.tables.fold
	l := f.layoutOf(k.table)
	if known.written || l == nil {
		return known.timing.NotBefore(s.tx.TimeMs)
	}
	row := f.own.decode(f.rows.peek(string(l.appendKey(nil, nil)) + k.key))
	share := max(1, mostAnchors/len(s.tx.Edits))
	timing, err := row.Follow(s.tx.TimeMs, min(limit.Anchors, share, mostAnchors-s.anchors), &f.own.archive, f.own)
	s.anchors += len(timing.Anchors)
	f.db.ok(asDamage(err))
	return timing
}

// causeOfAbsence is the cause for an insert of a row that did not show when the transaction began.
// It gives the row too, if the tables have it as it is.
func (s *stamper) causeOfAbsence(k stampKey, known stagedRow, removedEarlier bool) (condition, *loadedRow) {
	switch {
	case known.deleted:
		return never, nil // that delete ends all that there is to end
	case known.written:
		return always, nil // only this device's own cascade can have removed it since
	}
	f := s.tables.fold
	if f.catalog == nil || f.catalog.TableByID(k.table) == nil {
		return never, nil // the table is new
	}
	row := s.removals.load(f.tableOf(f.catalog.TableByID(k.table)), k.key)
	isBehind := s.tx.Basis < s.tables.Position()
	switch {
	case row == nil:
		return never, nil
	case row.Shown && isBehind && !removedEarlier:
		return never, nil // it has come meanwhile, so this is a concurrent insert
	case row.Shown:
		return always, nil // a cascade of this device's has removed it, which the tables do not show yet
	}
	return s.removals.causeFor(row), row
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
		known := s.known(k)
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
