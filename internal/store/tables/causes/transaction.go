package causes

import (
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// Staged has the rows that this device has changed in operations which the tables do not show yet.
type Staged map[merge.RowKey]stagedRow

type stagedRow struct {
	isWritten bool        // by one of those changes
	deleted   bool        // the last of them is a delete
	ended     merge.Kinds // the references to it that one of them ends, whatever else is cancelled
	// cascade holds while the references to it are ended by those that entered it again after their own cascades.
	cascade condition
}

// A Transaction works out the entries and the causes of one operation.
type Transaction struct {
	tables   Tables
	catalog  *schema.Catalog
	edits    []merge.Edit
	isBehind bool // the tables have advanced since it ran

	staged   Staged                // by earlier operations
	stamped  Staged                // the rows that it has changed so far
	edited   map[merge.RowKey]bool // all the rows that it will change, or nil until writtenHere needs them
	causes   map[int]condition     // by the place of their changes
	removals *removals

	cascades     *cascades // for the rows that the transaction itself has removed; nil until there is one
	nearCascades *cascades // for the rows that did not show; nil until there is one

	restsOnStaged bool
}

// Begin starts on a transaction's edits. IsBehind says that the tables have advanced since it ran.
func Begin(tables Tables, staged Staged, author op.Key, catalog *schema.Catalog, edits []merge.Edit, isBehind bool) *Transaction {
	s := &Transaction{tables: tables, catalog: catalog, edits: edits, isBehind: isBehind, staged: staged, stamped: Staged{}, causes: map[int]condition{}}
	s.removals = &removals{authors: map[uint32]bool{}, tables: tables, writer: op.OriginOf(author, op.ID{}, 0).Author, endedHere: s.endedHere, writtenHere: s.writtenHere}
	return s
}

// Enter gives the entry of the edit at a place, and reports whether that has a cause. Call it for each edit in order.
func (s *Transaction) Enter(place int) (entry op.Entry, hasCause bool) {
	e := &s.edits[place]
	k := e.Row(s.catalog)
	known := s.known(k)
	var cause condition
	switch {
	case e.Verb != op.Insert:
	case e.Prior == merge.Absent:
		entry, cause = s.entryOfAbsent(k, known, e)
	case e.EndsReferences:
		entry, cause = op.Again, s.causeOfOwnCascade(k, known, e.MadeAt)
		known.cascade = known.cascade.or(cause)
	case e.Prior == merge.Replaced:
		entry = op.Replace
	}
	if len(cause) > 0 {
		s.causes[place] = cause
	}
	known.isWritten, known.deleted = true, e.Verb == op.Delete
	known.ended.Plain = known.ended.Plain || known.deleted || cause.isCertain()
	known.ended.Cascading = known.ended.Cascading || known.ended.Plain || entry == op.Replace
	s.stamped[k] = known
	return entry, len(cause) > 0
}

// Finish gives the changes their causes. It takes the ends from a change whose cause had to be left out.
// It lists, in order, the places of the inserts that could then inherit from the old row, now or after a revocation.
func (s *Transaction) Finish(rows op.Rows) (unsafe []int) {
	held := map[int]bool{}
	for i, cause := range s.causes {
		if held[i] = cause.holdsNow(); slices.ContainsFunc(cause, alternative.overflows) {
			s.causes[i] = slices.DeleteFunc(slices.Clone(cause), alternative.overflows)
			inheritsNow := !held[i] && s.removals.load(s.edits[i].Row(s.catalog)).Exists()
			if inheritsNow || len(s.removals.authors) > limit.CauseAlternatives { // Fewer authors each have a share of the room.
				unsafe = append(unsafe, i)
			}
		}
	}
	s.shortenCauses()
	for i, cause := range s.causes {
		if held[i] && !cause.holdsNow() {
			unsafe = append(unsafe, i)
		}
		if rows[i].Cause = s.removals.spell(cause); len(cause) == 0 {
			rows[i].Ends = ""
		}
	}
	slices.Sort(unsafe)
	return unsafe
}

// RestsOnStaged reports whether a cause takes a staged change for granted.
func (s *Transaction) RestsOnStaged() bool { return s.restsOnStaged }

// Keep adds the transaction's changes to those that are staged.
func (s *Transaction) Keep() { maps.Copy(s.staged, s.stamped) }

// known is zero for a row that this device has not changed since the tables were advanced.
func (s *Transaction) known(k merge.RowKey) stagedRow {
	if known, ok := s.stamped[k]; ok {
		return known
	}
	return s.staged[k]
}

// endedHere is that of removals, which asks it of every parent that a cause depends on.
func (s *Transaction) endedHere(k merge.RowKey, plain bool) condition {
	s.noteReliance(k)
	known := s.known(k)
	if known.ended.For(plain) {
		return always
	}
	return known.cascade
}

// writtenHere is that of removals.
func (s *Transaction) writtenHere(k merge.RowKey) bool {
	if s.edited == nil {
		s.edited = map[merge.RowKey]bool{}
		for _, e := range s.edits {
			s.edited[e.Row(s.catalog)] = true
		}
	}
	return s.edited[k] || s.staged[k].isWritten
}

// noteReliance is told of each row whose writes a cause depends on.
func (s *Transaction) noteReliance(k merge.RowKey) {
	_, isStaged := s.staged[k]
	s.restsOnStaged = s.restsOnStaged || isStaged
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
func (s *Transaction) shortenCauses() {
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

func (s *Transaction) causeTerms() (count int) {
	for _, cause := range s.causes {
		count += cause.terms()
	}
	return count
}

// causeBytes is about the length of the causes' encoding.
func (s *Transaction) causeBytes() (bytes int) {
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

// entryOfAbsent gives the entry and the cause for an insert of a row that did not show when the transaction began.
func (s *Transaction) entryOfAbsent(k merge.RowKey, known stagedRow, e *merge.Edit) (op.Entry, condition) {
	s.noteReliance(k)
	switch {
	case known.deleted:
		return op.Again, never // that delete ends all that there is to end
	case known.isWritten:
		return op.Again, always // only this device's own cascade can have removed it since
	}
	if s.tables.Table(k.Table) == nil {
		return op.First, never // the table is new
	}
	row := s.removals.load(k)
	if row.Exists() && len(s.staged) > 0 {
		s.restsOnStaged = true // A cascade may have reached it from any height.
	}
	switch {
	case !row.WasWritten() && !s.tables.IsPointedAt(k):
		return op.First, never
	case !row.WasWritten():
		return op.Again, never // a liar has pointed at it
	case row.Shown && s.isBehind && !e.RemovedEarlier:
		return op.First, never // it has come meanwhile, so this is a concurrent insert
	case row.Shown:
		return op.Again, always // a cascade of this device's has removed it, which the tables do not show yet
	}
	return op.Again, s.hiddenAt(row, e.MadeAt)
}

// hiddenAt holds while a row that did not show would be hidden at some moment of the transaction. The deletes
// before that count, since a thief may have taken the row out of their reach, and those after it do not.
func (s *Transaction) hiddenAt(row *loadedRow, at int64) condition {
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
func (s *Transaction) movedRows() func(merge.RowKey) bool {
	moved := map[merge.RowKey]bool{}
	for _, e := range s.edits {
		table := s.catalog.TableByNumber(e.Table)
		if !e.EndsReferences && (e.Verb == op.Insert || table.SetsForeignKey(e.Sets)) {
			moved[e.Row(s.catalog)] = true
		}
	}
	return func(k merge.RowKey) bool { return moved[k] || s.staged[k].isWritten }
}

// causeOfOwnCascade is the cause for an insert of a row that a cascade of the same transaction has removed. A thief may have
// put the row under the deleted parent. Where the tables do not explain the cascade briefly, it is taken as certain.
func (s *Transaction) causeOfOwnCascade(k merge.RowKey, known stagedRow, at int64) condition {
	if known.isWritten || s.tables.Table(k.Table) == nil {
		return always
	}
	row := s.removals.load(k)
	if !row.Shown {
		return always
	}
	if s.cascades == nil {
		s.cascades = s.newCascades()
	}
	s.cascades.turnTo(at)
	cause := s.cascades.hidden(row)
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

func (s *Transaction) newCascades() *cascades {
	c := &cascades{removals: removals{authors: s.removals.authors, tables: s.tables, writer: s.removals.writer, writtenHere: s.writtenHere, isAhead: true}}
	ended, endedAt := map[merge.RowKey]merge.Kinds{}, map[merge.RowKey]int64{}
	for _, e := range s.edits {
		k := e.Row(s.catalog)
		if e.Verb == op.Delete || e.Prior == merge.Replaced && !e.EndsReferences {
			ended[k] = merge.Kinds{Cascading: true, Plain: ended[k].Plain || e.Verb == op.Delete}
			endedAt[k] = e.FirstRemovedAt
		}
	}
	c.moments = slices.Sorted(maps.Values(endedAt))
	c.endedHere = func(k merge.RowKey, plain bool) condition {
		byStamped := s.endedHere(k, plain)
		switch {
		case !ended[k].For(plain):
			return byStamped
		case c.isPast(endedAt[k]) || s.staged[k].ended.For(plain):
			return always
		}
		return s.staged[k].cascade
	}
	return c
}
