package watch

import (
	"context"
	"slices"

	"tidewatch.example/tidewatch/internal/core/conflict"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A conflictWatch finds out when one of this device's latest changes becomes a conflict.
//
// The tables decide that, but asking them takes a flush. So the watch reads the log, and asks
// only about the rows of which another device's change or a verdict has made it suspicious.
type conflictWatch struct {
	source  Source
	scanned oplog.Pos
	// changes are this device's latest, oldest first. ByKey has the same ones, by their encoded primary keys.
	changes []*watchedChange
	byKey   map[string][]*watchedChange
	// due has the lines that are found, and wait until the reader has been told of their position.
	due     []Change
	parents []oplog.Pos // scratch space
}

type watchedChange struct {
	pos    oplog.Pos
	place  int
	table  schema.TableID
	key    string
	timeMs int64 // signed
	// hasSaved says that the change saved a counter back.
	hasSaved bool
	// hasRivals says that another device has inserted the same key, which may so show by another life.
	hasRivals bool
	suspicion suspicion
	// told is the kind of conflict that the reader has heard of, or empty.
	told conflict.Kind
}

type suspicion uint8

const (
	unsuspected suspicion = iota
	// mayBeHidden is for a change whose row another row's change may have hidden. That row is in no conflict if it still shows.
	mayBeHidden
	suspected
)

// recall takes in this device's latest operations up to the position at which a stream begins.
func (w *conflictWatch) recall(s *replica.Snapshot, tips []oplog.Pos, upto oplog.Pos) error {
	w.scanned = upto
	for _, p := range latestOwn(s.Log(), tips, upto) {
		record, err := s.Log().Read(p)
		if err == nil {
			err = w.take(s, p, &record)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// suspectAll is for when verdicts have changed.
func (w *conflictWatch) suspectAll() {
	for _, own := range w.changes {
		own.suspicion = suspected
	}
}

// advance reads a snapshot's log up to a position, and returns the lines that follow that position's.
func (w *conflictWatch) advance(ctx context.Context, s *replica.Snapshot, told oplog.Pos) ([]Change, error) {
	log := s.Log()
	for w.scanned < told && len(w.changes) == 0 && log.KeyOf(log.Entry(w.scanned+1).Author) != w.source.Key() {
		w.scanned++ // A device that only reads need not decode anything.
	}
	if w.scanned < told {
		for p, record := range log.Skim(w.scanned+1, told, &w.parents) {
			if err := w.take(s, p, &record); err != nil {
				return nil, err
			}
		}
		w.scanned = told
	}
	if told == s.Position() {
		if err := w.examine(ctx); err != nil {
			return nil, err
		}
	}
	count := 0
	for count < len(w.due) && w.due[count].Position <= int64(told) {
		w.due[count].Position = int64(told)
		count++
	}
	lines := w.due[:count]
	w.due = w.due[count:]
	return lines, log.Err()
}

func (w *conflictWatch) take(s *replica.Snapshot, p oplog.Pos, record *oplog.Record) error {
	log := s.Log()
	kind := log.Entry(p).Kind
	if kind == op.KindSchema {
		w.suspectAll()
	}
	if !kind.MayHaveRows() {
		return nil
	}
	timeMs, changes, err := op.SplitRows(record.Seq, record.Rest)
	if err != nil {
		return err
	}
	catalog, err := s.View().CatalogOf(log, p)
	if err != nil {
		return err
	}
	isOwn, hiders := log.KeyOf(record.Author) == w.source.Key(), map[schema.TableID]bool{}
	for place := range changes {
		c := &changes[place]
		table := catalog.TableByNumber(c.Table)
		if c.Settles != 0 {
			return nil
		}
		if isOwn {
			w.remember(c, &watchedChange{pos: p, place: place, table: table.ID, timeMs: timeMs + c.Lift})
		} else if w.meet(table, c, timeMs+c.Lift) {
			hiders[table.ID] = true
		}
	}
	if len(hiders) > 0 {
		w.suspectUnseen(s, p, hiders)
	}
	return nil
}

func (w *conflictWatch) remember(c *op.RawChange, own *watchedChange) {
	if c.Verb == op.Delete {
		return
	}
	if w.byKey == nil {
		w.byKey = map[string][]*watchedChange{}
	}
	own.key, own.hasSaved = string(c.Key), len(c.Saved) > 0
	w.changes, w.byKey[own.key] = append(w.changes, own), append(w.byKey[own.key], own)
	if len(w.changes) > limit.WatchedChanges {
		key := w.changes[0].key
		w.changes, w.byKey[key] = w.changes[1:], w.byKey[key][1:]
		if len(w.byKey[key]) == 0 {
			delete(w.byKey, key)
		}
	}
}

// meet suspects this device's changes to the row of another device's change. It reports whether that change can hide other rows.
func (w *conflictWatch) meet(table *schema.Table, c *op.RawChange, timeMs int64) (canHideOthers bool) {
	isConstrained := c.Verb != op.Update
	for set := range c.Sets.All() {
		isConstrained = isConstrained || table.IsConstrained(set.Column)
	}
	for _, own := range w.byKey[string(c.Key)] {
		if own.table == table.ID && (isConstrained || own.hasSaved && timeMs <= own.timeMs) {
			own.suspicion, own.hasRivals = suspected, own.hasRivals || c.Verb == op.Insert
		}
	}
	isFirstInsert := c.Verb == op.Insert && c.Entry == op.First
	return isConstrained && (len(table.Uniques) > 0 || table.IsReferenced() && !isFirstInsert)
}

// suspectUnseen is for the operation at p, which may have hidden rows by writing some tables.
// It suspects the changes to those tables, and to any with a foreign key, that the operation had not seen.
// What it takes a UNIQUE value from is in conflict even if it had seen that, but no honest writer does so.
func (w *conflictWatch) suspectUnseen(s *replica.Snapshot, p oplog.Pos, hiders map[schema.TableID]bool) {
	log, catalog := s.Log(), s.View().Catalog
	isSeen := map[oplog.Author]bool{} // by chain: the rest of it has been seen
	for _, own := range slices.Backward(w.changes) {
		table, chain := catalog.TableByID(own.table), log.Entry(own.pos).Author
		if table == nil || isSeen[chain] || own.suspicion != unsuspected || !hiders[own.table] && len(table.ForeignKeys) == 0 {
			continue
		}
		isSeen[chain] = log.AncestryOf(own.pos).IsKnownTo(p)
		if !isSeen[chain] {
			own.suspicion = mayBeHidden
		}
	}
}

// examine asks the tables about the changes that are suspected.
func (w *conflictWatch) examine(ctx context.Context) error {
	var suspects []*watchedChange
	for _, own := range w.changes {
		isSuspect, err := w.confirmSuspicion(ctx, own)
		if err != nil {
			return err
		}
		if isSuspect {
			suspects = append(suspects, own)
		}
	}
	if len(suspects) == 0 {
		return nil
	}
	latest, err := w.source.Flushed()
	if err != nil {
		return err
	}
	defer latest.Release()
	ids := make([]conflict.ID, len(suspects))
	for i, own := range suspects {
		ids[i] = conflict.ID{Op: latest.Log().ID(own.pos), Place: own.place}
	}
	kinds, err := latest.ConflictKinds(ctx, ids)
	if err != nil {
		return err
	}
	for i, own := range suspects {
		if kind := kinds[ids[i]]; kind != "" && kind != own.told {
			line := Change{Position: int64(latest.Position()), Op: ids[i].Op, Author: w.source.Key(), Status: replica.Live}
			line.Conflict, line.Kind = ids[i].String(), string(kind)
			w.due = append(w.due, line)
		}
		own.told = kinds[ids[i]]
	}
	return nil
}

// confirmSuspicion clears a change's suspicion, and reports whether the change needs examining.
func (w *conflictWatch) confirmSuspicion(ctx context.Context, own *watchedChange) (bool, error) {
	suspicion := own.suspicion
	own.suspicion = unsuspected
	if suspicion != mayBeHidden {
		return suspicion == suspected, nil
	}
	latest := w.source.Latest()
	defer latest.Release()
	table := latest.View().Catalog.TableByID(own.table)
	if table == nil {
		return false, nil
	}
	key := op.ReadValues(nil, []byte(own.key))
	result, _, err := latest.Query(ctx, sandbox.SelectKey(table, key))
	showsAsSpelt := len(result.Rows) > 0 && slices.Equal(result.Rows[0], key) // A collation may find another key.
	return !showsAsSpelt || own.hasRivals, err
}
