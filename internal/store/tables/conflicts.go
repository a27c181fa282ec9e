package tables

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/conflict"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/pages"
)

// Unsettled visits the conflicts of some of the state's tables, in an order that is the same on every replica, until visit returns false.
// It reads the writes of each row whose past is not plain.
// S must come from Flush. It is safe on any goroutine.
func Unsettled(ctx context.Context, s *State, log *oplog.Reader, listed []*schema.Table, visit func(conflict.Conflict) bool) error {
	err := onFork(ctx, s, log, func(f *fold, _ *pages.Conn) {
		source, barred := newConflictSource(f), f.barredKeys()
		for _, declared := range listed {
			t := f.tableOf(f.catalog.TableByID(declared.ID))
			for _, key := range source.conflictingKeys(ctx, s, t, barred[t.ID]) {
				for _, c := range source.conflictsAt(t, key, anyWrite) {
					if !f.db.ok(log.Err()) || !visit(c) {
						return
					}
				}
				f.db.ok(ctx.Err())
				source.trim()
			}
		}
	})
	if err != nil {
		return fmt.Errorf("list the conflicts: %w", err)
	}
	return nil
}

// A Finding says whether a change is a conflict.
type Finding struct {
	Kind conflict.Kind // empty if it is none
	// RestsOn has the encoded primary keys of the rows that the answer was read from.
	RestsOn []string
}

// KnownPasts says of some pairs of operations whether the first has the second in its past. An answer never changes,
// and finding it can take a pass over the log. Examine fills the map, and bounds its size.
type KnownPasts map[[2]Pos]bool

// Examine gives a Finding for each of some changes. It takes no barred change for a conflict. S must come from Flush. It is safe on any goroutine.
func Examine(ctx context.Context, s *State, log *oplog.Reader, ids []conflict.ID, known KnownPasts) ([]Finding, error) {
	findings, isAsked := make([]Finding, len(ids)), map[conflict.ID]bool{}
	for _, id := range ids {
		isAsked[id] = true
	}
	err := onBriefFork(ctx, s, log, func(f *fold, _ *pages.Conn) {
		source, kinds, restsOn := newConflictSource(f), map[conflict.ID]conflict.Kind{}, map[string][]string{}
		source.seen = known
		for i, id := range ids {
			t, key := source.rowOf(id)
			if t == nil || !f.db.ok(ctx.Err()) {
				continue
			}
			if restsOn[key] == nil && source.isSuspect(key, f.own.decode(f.rows.peek(key))) {
				source.scan, source.asked = conflict.NewScan(source, f.catalog), map[string]bool{key[keyPrefix:]: true}
				for _, c := range source.conflictsAt(t, key, func(w *conflict.Write) bool { return isAsked[w.ID] && w.Fate != conflict.Cancelled }) {
					kinds[c.Write.ID] = c.Kind
				}
				restsOn[key] = slices.Collect(maps.Keys(source.asked))
			}
			findings[i] = Finding{kinds[id], restsOn[key]}
			source.trim()
		}
	})
	if err != nil {
		return nil, fmt.Errorf("look for conflicts: %w", err)
	}
	return findings, nil
}

// A FoundConflict is a conflict, and what it takes to settle it.
type FoundConflict struct {
	conflict.Conflict
	Hidden HiddenRow // if it is of that kind
}

// A HiddenRow is the lives of a key that a lost UNIQUE value or a filter hides.
type HiddenRow struct {
	Lives  op.Lives   // empty under rules 1
	Values []op.Value // by column
	// Faults has the columns of each constraint that one of the lives breaks.
	Faults [][]int

	restorable map[op.Life]bool // Lives, with no limit and under any rules
}

// FindConflict looks a conflict up in what has been advanced over.
func (t *Tables) FindConflict(id conflict.ID) (found FoundConflict, isListed bool, err error) {
	f := t.fold
	if err := f.standIn.refuseIfClosed(); err != nil {
		return found, false, err
	}
	f.db.guard(func() {
		source := newConflictSource(f)
		table, key := source.rowOf(id)
		if table == nil {
			return
		}
		for _, c := range source.conflictsAt(table, key, func(w *conflict.Write) bool { return w.ID == id }) {
			found.Conflict, isListed = c, true
			found.Hidden, _ = source.hiddenAt(table, key)
		}
	})
	if err := cmp.Or(t.store.Err(), f.db.err, f.log.Err()); err != nil {
		return FoundConflict{}, false, fmt.Errorf("read the tables: %w", err)
	}
	return found, isListed, nil
}
