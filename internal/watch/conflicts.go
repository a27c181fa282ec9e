package watch

import (
	"context"
	"slices"

	"tidewatch.example/tidewatch/internal/core/conflict"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/tables"
)

// A conflictWatch finds out when one of this device's latest changes becomes a conflict.
//
// The tables decide that, but asking them takes a flush. So the watch asks about a change only if the fold has
// disturbed a row that the answer rests on, a verdict or the schema has changed, or another device has written
// to the row before a counter that the change saved back.
type conflictWatch struct {
	source  Source
	scanned oplog.Pos
	changes []*watchedChange // oldest first
	// hasSuspects is false if none of the changes is suspected.
	hasSuspects bool
	// concerns counts, for each encoded key, the changes that write the key or whose last answers rest on it.
	concerns map[string]int
	// savers has those of the changes that saved a counter back, in the same order.
	savers       map[watchedRow][]*watchedChange
	disturbances tables.Disturbances // as of the last question
	pasts        tables.KnownPasts   // from all the questions so far
	// isUnexamined says that there has been no question yet, so any disturbance may concern a change that was recalled.
	isUnexamined bool
	// due has the lines that are found, and wait until the reader has been told of their position.
	due    []dueLine
	writes writeReader
}

// A dueLine gets its status when it is told, since its operation may be cancelled while it waits.
type dueLine struct {
	Change
	of oplog.Pos // its operation
}

type watchedRow struct {
	table schema.TableID
	key   string // encoded
}

type watchedChange struct {
	conflict.ID
	pos       oplog.Pos
	row       watchedRow
	latestMs  int64 // the latest time that it can have in the order of writes, if it saved a counter back
	isSuspect bool
	// last is the last answer about the change. The reader has heard of its kind, if it has one.
	last tables.Finding
}

func newConflictWatch(s Source) *conflictWatch {
	return &conflictWatch{source: s, concerns: map[string]int{}, savers: map[watchedRow][]*watchedChange{}, pasts: tables.KnownPasts{}}
}

// recall takes in this device's latest operations up to the position at which a stream begins.
func (w *conflictWatch) recall(s *replica.Snapshot, tips []oplog.Pos, upto oplog.Pos) error {
	w.scanned = upto
	if upto == s.Position() { // Otherwise the first question is about every change.
		w.disturbances, w.isUnexamined = s.Disturbances(), true
	}
	for _, p := range latestOwn(s.Log(), tips, upto) {
		if err := w.read(s, p); err != nil {
			return err
		}
	}
	return nil
}

func (w *conflictWatch) suspectAll() {
	for _, own := range w.changes {
		w.suspect(own, true)
	}
}

func (w *conflictWatch) suspect(own *watchedChange, hasCause bool) {
	if hasCause {
		own.isSuspect, w.hasSuspects = true, true
	}
}

// count adds 1 or -1 to the concerns of each of a change's keys.
func (w *conflictWatch) count(own *watchedChange, n int) {
	add := func(key string) {
		if w.concerns[key] += n; w.concerns[key] == 0 {
			delete(w.concerns, key)
		}
	}
	add(own.row.key)
	for _, key := range own.last.RestsOn {
		add(key)
	}
}

// advance takes in a snapshot's log up to a position, and returns the lines that follow that position's.
func (w *conflictWatch) advance(ctx context.Context, s *replica.Snapshot, told oplog.Pos) ([]Change, error) {
	log := s.Log()
	for p, e := range log.Entries(w.scanned+1, told) {
		if e.Kind == op.KindSchema {
			w.suspectAll()
		}
		if len(w.savers) > 0 || log.KeyOf(e.Author) == w.source.Key() {
			if err := w.read(s, p); err != nil {
				return nil, err
			}
		}
	}
	w.scanned = told
	if told == s.Position() {
		w.suspectDisturbed(s.Disturbances())
		if err := w.examine(ctx); err != nil {
			return nil, err
		}
	}
	var lines []Change
	for len(w.due) > 0 && w.due[0].Position <= int64(told) {
		line := w.due[0]
		line.Position, line.Status = int64(told), s.Status(line.of)
		lines, w.due = append(lines, line.Change), w.due[1:]
	}
	return lines, log.Err()
}

// read watches the changes of one of this device's operations, or compares another device's with the savers.
func (w *conflictWatch) read(s *replica.Snapshot, p oplog.Pos) error {
	log := s.Log()
	e := log.Entry(p)
	isOwn := log.KeyOf(e.Author) == w.source.Key()
	isFetched := !ledger.IsWrittenHere(e.Mark) // It need not have seen what precedes it in the log.
	return w.writes.visit(log, s.View(), p, func(table *schema.Table, c *op.RawChange, at merge.Stamp) {
		row, timeMs := watchedRow{table.ID, string(c.Key)}, at.Time+c.Lift
		if isOwn && c.Verb != op.Delete {
			own := &watchedChange{ID: conflict.ID{Op: e.ID, Place: at.Place}, pos: p, row: row, latestMs: timeMs}
			w.remember(own, c)
			w.suspect(own, isFetched)
		}
		for _, saver := range w.savers[row] {
			w.suspect(saver, !isOwn && timeMs <= saver.latestMs)
		}
	})
}

func (w *conflictWatch) remember(own *watchedChange, c *op.RawChange) {
	w.changes = append(w.changes, own)
	w.count(own, 1)
	if len(c.Saved) > 0 {
		for _, anchor := range c.Anchors {
			own.latestMs = max(own.latestMs, anchor.To)
		}
		w.savers[own.row] = append(w.savers[own.row], own)
	}
	if len(w.changes) <= limit.WatchedChanges {
		return
	}
	oldest := w.changes[0]
	w.changes = w.changes[1:]
	w.count(oldest, -1)
	switch savers := w.savers[oldest.row]; {
	case len(savers) == 0 || savers[0] != oldest:
	case len(savers) == 1:
		delete(w.savers, oldest.row)
	default:
		w.savers[oldest.row] = savers[1:]
	}
}

func (w *conflictWatch) suspectDisturbed(now tables.Disturbances) {
	keys, isKnown := now.Since(w.disturbances)
	w.disturbances = now
	if !isKnown || w.isUnexamined && len(keys) > 0 {
		w.isUnexamined = false
		w.suspectAll()
	}
	if !slices.ContainsFunc(keys, func(key string) bool { return w.concerns[key] > 0 }) {
		return
	}
	disturbed := map[string]bool{}
	for _, key := range keys {
		disturbed[key] = true
	}
	isDisturbed := func(key string) bool { return disturbed[key] }
	for _, own := range w.changes {
		w.suspect(own, disturbed[own.row.key] || slices.ContainsFunc(own.last.RestsOn, isDisturbed))
	}
}

// examine asks the tables about the changes that are suspected.
func (w *conflictWatch) examine(ctx context.Context) error {
	if !w.hasSuspects {
		return nil
	}
	var suspects []*watchedChange
	var ids []conflict.ID
	for _, own := range w.changes {
		if own.isSuspect {
			suspects, ids = append(suspects, own), append(ids, own.ID)
		}
	}
	latest, err := w.source.Flushed()
	if err != nil {
		return err
	}
	defer latest.Release()
	findings, err := latest.Examine(ctx, ids, w.pasts)
	if err != nil {
		return err
	}
	for i, own := range suspects {
		if kind := findings[i].Kind; kind != "" && kind != own.last.Kind {
			line := Change{Position: int64(latest.Position()), Op: own.Op, Author: w.source.Key()}
			line.Conflict, line.Kind = own.ID.String(), string(kind)
			w.due = append(w.due, dueLine{line, own.pos})
		}
		w.count(own, -1)
		own.last, own.isSuspect = findings[i], false
		w.count(own, 1)
	}
	w.hasSuspects = false
	return nil
}
