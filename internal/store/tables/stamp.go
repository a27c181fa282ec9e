package tables

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A Transaction is a local write that has run, and is yet to become an operation.
type Transaction struct {
	Author  op.Key
	Catalog *schema.Catalog
	Edits   []merge.Edit
	// Removed, which may be nil, yields the keys of the rows that it has removed, by cascades too.
	Removed iter.Seq2[*schema.Table, []op.Value]
	// Permits reports whether its author may make a further change. See ties.go.
	Permits func(*op.Change) bool
	// Basis is the position of the state that it ran on. Whatever was shown since is
	// in the operation's past, but the operation has the effect of a concurrent write.
	Basis  Pos
	TimeMs int64
}

// Stamped is a transaction's changes, ready to be signed.
type Stamped struct {
	Rows op.Rows
	// RestsOnStaged says that a row is entered again, and that earlier changes which the tables do not show yet
	// may bear on why it was absent. Its cause takes those for granted, so it is right only if no verdict can
	// cancel them without it.
	RestsOnStaged bool
	// Keep has later calls of Stamp see these changes, whose operation has that id and depth.
	Keep func(id op.ID, depth uint32)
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
// has seen of their rows, with the lifts, references and causes that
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
	s := newStamper(t, tx)
	rows := s.stampAll()
	if err := cmp.Or(t.store.Err(), t.fold.db.err); err != nil {
		return Stamped{}, fmt.Errorf("read the tables: %w", err)
	}
	keep := func(id op.ID, depth uint32) {
		for k, row := range s.stamped {
			row.depth, row.insertDepth = min(row.depth, depth), min(row.insertDepth, depth)
			if row.ownLife != 0 {
				row.lives, row.ownLife = op.MakeLives(op.LifeOf(id, row.ownLife-1)), 0
			}
			t.stamped[k] = row
		}
	}
	return Stamped{Rows: rows, RestsOnStaged: s.restsOnStaged, Keep: keep}, nil
}

// Forget drops what Stamp remembers, for when the stamped writes were not saved.
// Advance does so too, as it is given all that were.
func (t *Tables) Forget() {
	clear(t.stamped)
	t.rowIDs = nil
}

// A stagedRow is a row as of this device's changes that the tables do not show yet.
type stagedRow struct {
	timing  merge.Timing // of the last of those changes to this row
	deleted bool         // the last of them is a delete
	ended   merge.Kinds  // the references to it that one of them ends, whatever else is cancelled
	// cascade holds while the references to it are ended by those that entered it again after their own cascades.
	cascade condition

	// These name the life that one of them has begun, if any has. ownLife is for one of the operation that is being stamped.
	lives   op.Lives
	ownLife int
	// updated has the constrained columns that they have updated. See ties.go.
	updated []schema.ColumnID

	// These are the depths of the last of them, and of the last insert, or 0 if there is none.
	depth, insertDepth uint32
}

// ownDepth stands for the depth of the operation that is being stamped. The ledger lowers it to that.
const ownDepth = math.MaxUint32

// A stamper stamps one transaction.
type stamper struct {
	tables   *Tables
	tx       Transaction
	stamped  map[stampKey]stagedRow // the rows that it has changed
	inserts  map[stampKey]op.Seen   // see insertsSeen
	edited   map[stampKey]bool      // all the rows that it will change, or nil until writtenHere needs them
	removals *removals
	cascades *cascades         // for the rows that the transaction itself has removed; nil until there is one
	anchors  int               // how many its changes have so far
	causes   map[int]condition // by the place of their changes

	nearCascades *cascades // for the rows that did not show; nil until there is one

	restsOnStaged bool // see Stamped
}

func newStamper(t *Tables, tx Transaction) *stamper {
	s := &stamper{
		tables: t, tx: tx, stamped: make(map[stampKey]stagedRow, len(tx.Edits)),
		inserts: map[stampKey]op.Seen{}, causes: map[int]condition{},
	}
	s.removals = &removals{fold: t.fold, writer: op.OriginOf(tx.Author, op.ID{}, 0).Author, endedHere: s.endedHere, writtenHere: s.writtenHere}
	return s
}

// endedHere is that of removals, which asks it of every parent that a cause depends on.
func (s *stamper) endedHere(k stampKey, plain bool) condition {
	s.noteReliance(k)
	known := s.known(k)
	if known.ended.For(plain) {
		return always
	}
	return known.cascade
}

// writtenHere is that of removals.
func (s *stamper) writtenHere(k stampKey) bool {
	if s.edited == nil {
		s.edited = map[stampKey]bool{}
		for _, e := range s.tx.Edits {
			s.edited[stampKeyOf(s.tx.Catalog.TableByNumber(e.Table).ID, e.Key)] = true
		}
	}
	return s.edited[k] || s.tables.stamped[k].depth != 0
}

// noteReliance is told of each row whose writes a cause depends on.
func (s *stamper) noteReliance(k stampKey) {
	_, isStaged := s.tables.stamped[k]
	s.restsOnStaged = s.restsOnStaged || isStaged
}

func (s *stamper) stampAll() op.Rows {
	s.tx.Edits = append(s.ties(), s.tx.Edits...)
	rows := make(op.Rows, len(s.tx.Edits))
	for i, e := range s.tx.Edits {
		rows[i] = s.stamp(i, e)
	}
	for i := range rows { // last, as a parent may come after its child
		s.name(&rows[i], s.tx.Edits[i].BeforeParents)
	}
	s.shortenCauses()
	for i, cause := range s.causes {
		if rows[i].Cause = s.removals.spell(cause); len(cause) == 0 {
			rows[i].Ends = ""
		}
	}
	return rows
}

// These bound one transaction's causes. A cause takes over the terms of its parent's, which may be a
// thief's, and the writer's allowance pays for each.
const (
	mostCauseBytes = limit.OpBytes / 4
	baseTerms      = limit.CauseAlternatives * limit.CauseTerms // whatever the number of causes
	termsPerCause  = 32
)

// shortenCauses cuts the causes down to what is essential if they are too long, and then leaves
// out those that still are. They only hold less often for that, so nothing is lost.
func (s *stamper) shortenCauses() {
	mostTerms := min(limit.BodyTerms, baseTerms+termsPerCause*len(s.causes))
	if s.causeTerms() <= mostTerms && s.causeBytes() <= mostCauseBytes {
		return
	}
	for i, cause := range s.causes {
		s.causes[i] = cause.essence()
	}
	if s.causeTerms() <= mostTerms {
		return
	}
	for i, cause := range s.causes {
		if cause.terms() > mostTerms/len(s.causes) {
			s.causes[i] = never
		}
	}
}

func (s *stamper) causeTerms() (count int) {
	for _, cause := range s.causes {
		count += cause.terms()
	}
	return count
}

// causeBytes is about the length of the causes' encoding.
func (s *stamper) causeBytes() (bytes int) {
	const termBytes = 2
	mentioned := map[Pos]bool{}
	for _, cause := range s.causes {
		for _, t := range slices.Concat(cause...) {
			mentioned[t.Pos] = true
			bytes += termBytes
		}
	}
	return bytes + len(mentioned)*len(op.ID{})
}

// known is zero for a row that this device has not changed since the tables were advanced.
func (s *stamper) known(k stampKey) stagedRow {
	if known, ok := s.stamped[k]; ok {
		return known
	}
	return s.tables.stamped[k]
}

// stored is a row as the tables have it. It is good until the next call.
func (s *stamper) stored(k stampKey) *merge.Row {
	f := s.tables.fold
	l := f.layoutOf(k.table)
	if l == nil {
		return f.own.decode(nil)
	}
	return f.own.decode(f.rows.peek(string(l.appendKey(nil, nil)) + k.key))
}

func (s *stamper) stamp(place int, e merge.Edit) op.Change {
	table := s.tx.Catalog.TableByNumber(e.Table)
	k := stampKeyOf(table.ID, e.Key)
	known := s.known(k)
	var cause condition
	switch {
	case s.tx.Catalog.HasLives():
		s.placeInLives(place, &e, k, &known)
	case e.Verb != op.Insert:
	case e.Prior == merge.Absent:
		e.Entry, cause = s.entryOfAbsent(k, known, &e)
	case e.EndsReferences:
		e.Entry, cause = op.Again, s.causeOfOwnCascade(k, known, e.MadeAt)
		known.cascade = known.cascade.or(cause)
	case e.Prior == merge.Replaced && hasCascadingChildren(s.tx.Catalog, table):
		e.Entry, e.Ends = op.Replace, s.withOwn(s.insertsSeen(k), known.insertDepth)
	case e.Prior == merge.Replaced:
		e.Entry = op.Replace
	}
	if len(cause) > 0 {
		e.Ends, s.causes[place] = s.withOwn(s.tables.fold.writesSeen(s.stored(k)), known.depth), cause
	}
	known.timing = s.timing(k, known)
	e.Lift, e.Anchors = known.timing.Time-s.tx.TimeMs, known.timing.Anchors

	known.depth, known.deleted = ownDepth, e.Verb == op.Delete
	if e.Verb == op.Insert {
		known.insertDepth = ownDepth
	}
	known.ended.Plain = known.ended.Plain || known.deleted || cause.isCertain()
	known.ended.Cascading = known.ended.Cascading || known.ended.Plain || e.Entry == op.Replace
	s.stamped[k] = known
	return e.Change
}

// placeInLives gives a change its entry, and the lives that it writes.
func (s *stamper) placeInLives(place int, e *merge.Edit, k stampKey, known *stagedRow) {
	table, spares := s.tx.Catalog.TableByNumber(e.Table), merge.AllSpares
	switch {
	case e.Verb == op.Delete:
		return
	case e.Verb == op.Insert && !e.NamesLives() && (e.Prior == merge.Absent || e.EndsReferences):
		if e.EndsReferences || s.isUsedKey(k, *known, e) {
			e.Entry = op.Again
		}
		known.lives, known.ownLife = "", place+1
		return
	case e.Verb == op.Insert:
		e.Entry, spares = op.Replace, merge.NoSpares
		if e.Prior == merge.Replaced && hasCascadingChildren(s.tx.Catalog, table) {
			e.Ends = s.withOwn(s.insertsSeen(k), known.insertDepth)
		}
	default:
		for _, set := range e.Sets {
			if !table.IsConstrained(set.Column) {
				continue
			}
			spares = merge.CautiousSpares
			if id := table.Columns[set.Column].ID; !slices.Contains(known.updated, id) {
				known.updated = append(slices.Clip(known.updated), id)
			}
		}
	}
	switch f := s.tables.fold; {
	case e.NamesLives():
	case known.lives != "" || known.ownLife != 0:
		e.Lives, e.OwnLife = known.lives, known.ownLife
	default:
		lives, err := s.stored(k).LivesToName(spares, &f.own.archive, f.own)
		f.db.ok(asDamage(err))
		e.Lives = lives
	}
}

// isUsedKey reports whether an insert of a row that did not show follows anything that a new row must not inherit.
func (s *stamper) isUsedKey(k stampKey, known stagedRow, e *merge.Edit) bool {
	f := s.tables.fold
	if known.depth != 0 {
		return true
	}
	if f.catalog == nil || f.catalog.TableByID(k.table) == nil {
		return false // the table is new
	}
	row, t := s.stored(k), f.tableOf(f.catalog.TableByID(k.table))
	hasComeMeanwhile := row.Shown && s.tx.Basis < s.tables.Position() && !e.RemovedEarlier
	if row.WasWritten() {
		return !hasComeMeanwhile
	}
	return f.hasWaiting(t, string(t.layout.appendKey(nil, nil))+k.key) // a liar has pointed at it
}

// insertsSeen covers the inserts that the tables have of a row. Many children may ask for one parent's.
func (s *stamper) insertsSeen(k stampKey) op.Seen {
	seen, found := s.inserts[k]
	if l := s.tables.fold.layoutOf(k.table); !found && l != nil {
		seen = s.tables.fold.insertsSeen(string(l.appendKey(nil, nil)) + k.key)
		s.inserts[k] = seen
	}
	return seen
}

// withOwn has a Seen cover this device's writes up to a depth, unless that is 0.
func (s *stamper) withOwn(seen op.Seen, depth uint32) op.Seen {
	if depth == 0 {
		return seen
	}
	own := op.Dot{Tag: op.OriginOf(s.tx.Author, op.ID{}, 0).Author, Depth: depth}
	isNeedless := func(d op.Dot) bool { return d.Tag == own.Tag && d.Depth != 0 && d.Depth <= depth }
	return op.MakeSeen(append(slices.DeleteFunc(seen.AppendDots(nil), isNeedless), own)...)
}

// mostAnchors is how many anchors a transaction may have. They take a fifth of an operation's room.
const mostAnchors = 4096

// timing has a change follow the writes to its row.
func (s *stamper) timing(k stampKey, known stagedRow) merge.Timing {
	f := s.tables.fold
	if known.depth != 0 {
		return known.timing.NotBefore(s.tx.TimeMs)
	}
	row := s.stored(k)
	share := max(1, mostAnchors/len(s.tx.Edits))
	timing, err := row.Follow(s.tx.TimeMs, min(limit.Anchors, share, mostAnchors-s.anchors), &f.own.archive, f.own)
	s.anchors += len(timing.Anchors)
	f.db.ok(asDamage(err))
	return timing
}

// entryOfAbsent gives the entry and the cause for an insert of a row that did not show when the transaction began.
func (s *stamper) entryOfAbsent(k stampKey, known stagedRow, e *merge.Edit) (op.Entry, condition) {
	s.noteReliance(k)
	switch {
	case known.deleted:
		return op.Again, never // that delete ends all that there is to end
	case known.depth != 0:
		return op.Again, always // only this device's own cascade can have removed it since
	}
	f := s.tables.fold
	if f.catalog == nil || f.catalog.TableByID(k.table) == nil {
		return op.First, never // the table is new
	}
	row := s.removals.load(f.tableOf(f.catalog.TableByID(k.table)), k.key)
	if row.Exists() && len(s.tables.stamped) > 0 {
		s.restsOnStaged = true // A cascade may have reached it from any height.
	}
	isBehind := s.tx.Basis < s.tables.Position()
	switch {
	case !row.WasWritten() && !f.hasWaiting(row.table, row.key):
		return op.First, never
	case !row.WasWritten():
		return op.Again, never // a liar has pointed at it
	case row.Shown && isBehind && !e.RemovedEarlier:
		return op.First, never // it has come meanwhile, so this is a concurrent insert
	case row.Shown:
		return op.Again, always // a cascade of this device's has removed it, which the tables do not show yet
	}
	return op.Again, s.hiddenAt(row, e.MadeAt)
}

// hiddenAt holds while a row that did not show would be hidden at some moment of the transaction. The deletes
// before that count, since a thief may have taken the row out of their reach, and those after it do not.
func (s *stamper) hiddenAt(row *loadedRow, at int64) condition {
	if s.nearCascades == nil {
		s.nearCascades = s.newCascades()
		s.nearCascades.mayHaveMoved = s.movedRows()
	}
	c := s.nearCascades
	c.turnTo(at)
	if len(c.moments) == 0 || c.turns >= mostTurns {
		return s.removals.hidden(row)
	}
	c.isAhead = c.past > 0
	return c.hidden(row)
}

// movedRows gives a test of whether a row may have other parents than the tables say. One that the
// transaction enters again after a cascade had those parents until it went.
func (s *stamper) movedRows() func(stampKey) bool {
	moved := map[stampKey]bool{}
	for _, e := range s.tx.Edits {
		table := s.tx.Catalog.TableByNumber(e.Table)
		if !e.EndsReferences && (e.Verb == op.Insert || setsForeignKey(table, e.Sets)) {
			moved[stampKeyOf(table.ID, e.Key)] = true
		}
	}
	return func(k stampKey) bool { return moved[k] || s.tables.stamped[k].depth != 0 }
}

// causeOfOwnCascade is the cause for an insert of a row that a cascade of the same transaction has removed. A thief may have
// put the row under the deleted parent. Where the tables do not explain the cascade briefly, it is taken as certain.
func (s *stamper) causeOfOwnCascade(k stampKey, known stagedRow, at int64) condition {
	f := s.tables.fold
	if known.depth != 0 || !s.stored(k).Shown {
		return always
	}
	if s.cascades == nil {
		s.cascades = s.newCascades()
	}
	s.cascades.turnTo(at)
	cause := s.cascades.hidden(s.cascades.load(f.tableOf(f.catalog.TableByID(k.table)), k.key))
	const surelyKept = limit.BodyTerms / limit.Changes // by shortenCauses
	if essence := cause.essence(); len(essence) == 0 || essence.terms() > surelyKept {
		return always
	}
	return cause
}

// A cascades is a removals that knows of the transaction's deletes and replacements up to some moment.
type cascades struct {
	removals
	moments []int64 // of those, ascending
	past    int     // how many of them it knows of
	turns   int     // how often that has changed
}

const mostTurns = 16

// turnTo has it know of those before a moment. Each turn forgets the ancestors, so
// after many it keeps to all of them, and a cause may then hold more often than it should.
func (c *cascades) turnTo(moment int64) {
	past, _ := slices.BinarySearch(c.moments, moment)
	if c.turns >= mostTurns {
		past = len(c.moments)
	}
	if past != c.past {
		c.past, c.ancestry = past, ancestry{}
		c.turns++
	}
}

func (c *cascades) isPast(moment int64) bool {
	return c.past == len(c.moments) || moment < c.moments[c.past]
}

func (s *stamper) newCascades() *cascades {
	c := &cascades{removals: removals{fold: s.tables.fold, writer: s.removals.writer, writtenHere: s.writtenHere, isAhead: true}}
	ended, endedAt := map[stampKey]merge.Kinds{}, map[stampKey]int64{}
	for _, e := range s.tx.Edits {
		k := stampKeyOf(s.tx.Catalog.TableByNumber(e.Table).ID, e.Key)
		if e.Verb == op.Delete || e.Prior == merge.Replaced && !e.EndsReferences {
			ended[k] = merge.Kinds{Cascading: true, Plain: ended[k].Plain || e.Verb == op.Delete}
			endedAt[k] = e.FirstRemovedAt
		}
	}
	c.moments = slices.Sorted(maps.Values(endedAt))
	c.endedHere = func(k stampKey, plain bool) condition {
		byStamped := s.endedHere(k, plain)
		switch {
		case !ended[k].For(plain):
			return byStamped
		case c.isPast(endedAt[k]) || s.tables.stamped[k].ended.For(plain):
			return always
		}
		return s.tables.stamped[k].cascade
	}
	return c
}

// hasWaiting reports whether a child may be waiting for a row.
func (f *fold) hasWaiting(t *table, key string) (found bool) {
	const anyWaiting literal = `SELECT 1 FROM _tw_waiting WHERE parent = ? LIMIT 1`
	if len(t.children) > 0 && f.referenced.mayHave([]byte(key)) {
		f.db.each(anyWaiting, func(*sqlite3.Stmt) { found = true }, blobOf(key))
	}
	return found
}

// hasCascadingChildren reports whether a REPLACE in t can end references.
func hasCascadingChildren(c *schema.Catalog, t *schema.Table) bool {
	cascades := func(fk schema.ForeignKey) bool { return fk.Parent == t.ID && !fk.Plain() }
	return slices.ContainsFunc(c.Tables, func(child *schema.Table) bool { return slices.ContainsFunc(child.ForeignKeys, cascades) })
}

func inGroups(t *schema.Table) bool { return t.PartitionColumn() >= 0 }

// name gives a change the inserts of each parent that it points at. Under the foreign keys
// in before, those leave out its own operation's.
func (s *stamper) name(c *op.Change, before []int) {
	table := s.tx.Catalog.TableByNumber(c.Table)
	for i := range table.ForeignKeys {
		fk := &table.ForeignKeys[i]
		key, sets := parentSetBy(c, table, fk)
		if !sets {
			continue
		}
		k := stampKeyOf(fk.Parent, key)
		own := s.known(k)
		if slices.Contains(before, i) {
			own = s.tables.stamped[k]
		}
		if seen := s.withOwn(s.insertsSeen(k), own.insertDepth); seen != "" {
			c.References = append(c.References, make([]op.Seen, i-len(c.References))...)
			c.References = append(c.References, seen)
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
