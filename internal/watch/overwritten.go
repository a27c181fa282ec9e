package watch

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sort"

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

// An overwriteWatch finds out when a concurrent write beats one of this device's latest changes.
//
// The tables decide that, but asking them takes a flush. So the watch asks about a change only if a writer who had not
// seen the change has touched its columns or its UNIQUE value, the fold has disturbed the row, or a verdict has changed.
// Asking needlessly costs only time.
type overwriteWatch struct {
	self    op.Key
	scanned oplog.Pos
	changes []*ownChange // oldest first
	// byKey and byClaim index the changes, in the same order, by their encoded primary keys and their UNIQUE values.
	byKey   map[string][]*ownChange
	byClaim map[merge.Claim][]*ownChange
	// runs counts the operations that did not follow the last of their chain's, as after a fork. Tips has those last ones.
	runs int
	tips map[oplog.Author]oplog.Pos
	// hasSuspects is false if none of the changes is suspected.
	hasSuspects  bool
	disturbances tables.Disturbances // as of the last scan
	writes       writeReader
	trail        trail
	ancestry     oplog.Ancestry // for what the trail does not cover
	pasts        tables.KnownPasts
}

type ownChange struct {
	conflict.Spot
	key     string
	columns columnSet
	claims  []merge.Claim
	// A change descends from the earlier ones that have the same chain and run.
	chain     oplog.Author
	run       int
	timeMs    int64 // the earliest time that the change can have in the order of writes
	isSuspect bool
	isSpent   bool // by the last answer, nothing of the change is left to beat
	// overwrites is those of the last answer, of which the reader hears only once while they hold.
	overwrites []tables.Overwrite
}

// An overwrite says that the operation by has beaten some of the operation own. Its line follows the operation at since.
type overwrite struct{ own, by, since oplog.Pos }

// longestScan is the most operations that are worth reading to spare a question about every change.
const longestScan = 8 * limit.WatchedChanges

func newOverwriteWatch(self op.Key) *overwriteWatch {
	return &overwriteWatch{self: self, tips: map[oplog.Author]oplog.Pos{}, pasts: tables.KnownPasts{}}
}

// recall begins again with this device's latest changes in a snapshot, given the tips of its chains.
func (w *overwriteWatch) recall(s *replica.Snapshot, tips []oplog.Pos) error {
	w.changes, w.byKey, w.byClaim = nil, map[string][]*ownChange{}, map[merge.Claim][]*ownChange{}
	w.scanned, w.disturbances = s.Position(), s.Disturbances()
	for _, p := range latestOwn(s.Log(), tips, s.Position()) {
		if err := w.readOwn(s, p, false); err != nil {
			return err
		}
	}
	return nil
}

// scan takes in the operations of a snapshot that are new to the watch.
func (w *overwriteWatch) scan(s *replica.Snapshot, tips func() []oplog.Pos) error {
	if s.Position()-w.scanned > longestScan {
		defer w.suspectAll()
		return w.recall(s, tips())
	}
	log := s.Log()
	for p, e := range log.Entries(w.scanned+1, s.Position()) {
		isOwn := log.KeyOf(e.Author) == w.self
		if !isOwn && len(w.changes) == 0 {
			continue
		}
		record, err := log.SkimAt(p)
		if err != nil {
			return err
		}
		w.trail.read(p, &record, isOwn)
		switch {
		case isOwn:
			isFetched := !ledger.IsWrittenHere(e.Mark) // It need not have seen what precedes it in the log.
			err = w.readOwn(s, p, isFetched)
		case e.Kind.MayHaveRows() && !s.View().Cancelled.Has(p):
			err = w.writes.visitRecord(log, s.View(), p, &record.Record, func(table *schema.Table, c *op.RawChange, at merge.Stamp) { w.compare(log, table, c, at) })
		}
		if err != nil {
			return err
		}
		if e.Kind == op.KindSchema {
			w.suspectAll()
		}
	}
	w.scanned = s.Position()
	keys, isKnown := s.Disturbances().Since(w.disturbances)
	w.disturbances = s.Disturbances()
	if !isKnown {
		w.suspectAll()
	}
	for _, key := range keys {
		w.suspect(w.byKey[key]...)
	}
	return log.Err()
}

// compare suspects the changes that another device's change may have beaten.
func (w *overwriteWatch) compare(log *oplog.Reader, table *schema.Table, c *op.RawChange, at merge.Stamp) {
	if len(w.byClaim) > 0 {
		for _, claim := range merge.Claims(table, c) {
			w.suspectUnseen(log, w.byClaim[claim], at.Pos, wholeRow, math.MaxInt64)
		}
	}
	rivals := w.byKey[string(c.Key)]
	if len(rivals) == 0 {
		return
	}
	if c.Verb != op.Update {
		w.suspectUnseen(log, rivals, at.Pos, wholeRow, math.MaxInt64)
		return
	}
	latestMs := at.Time + c.Lift
	for _, anchor := range c.Anchors {
		latestMs = max(latestMs, anchor.To)
	}
	if _, replaced := columnsOf(table, c); replaced != 0 {
		w.suspectUnseen(log, rivals, at.Pos, replaced, latestMs)
	}
}

// suspectUnseen suspects those of some changes that the operation at p had not seen, that write one of some columns,
// and that may not be later than a time.
func (w *overwriteWatch) suspectUnseen(log *oplog.Reader, changes []*ownChange, p oplog.Pos, replaced columnSet, latestMs int64) {
	var seen *ownChange // the latest that the operation had seen
	for _, own := range slices.Backward(changes) {
		switch {
		case own.isSuspect || own.isSpent || own.columns&replaced == 0 || own.timeMs > latestMs:
		case seen != nil && seen.follows(own):
		case w.hasSeen(log, p, own):
			seen = own
		default:
			w.pasts[[2]oplog.Pos{p, own.Pos}] = false // which spares the tables a search
			w.suspect(own)
		}
	}
}

// hasSeen reports whether the operation at p had seen a change. If the change is from before the trail, one search
// for the last such change of its run answers for them all, and for all the operation's descendants.
func (w *overwriteWatch) hasSeen(log *oplog.Reader, p oplog.Pos, own *ownChange) bool {
	if hasSeen, isKnown := w.trail.hasSeen(p, own.Pos); isKnown {
		return hasSeen
	}
	witnessed := w.trail.latestAt(p)
	if witness := w.changeUpTo(witnessed); witness != nil && witness.Pos == witnessed && witness.follows(own) {
		return true
	}
	if last := w.changeUpTo(min(w.trail.first, p) - 1); last != nil && last.follows(own) {
		hasSeen := w.ancestry.HasSeen(log, p, last.Pos)
		if hasSeen {
			w.trail.note(p, last.Pos)
		}
		if hasSeen || last.Pos == own.Pos {
			return hasSeen
		}
	}
	return w.ancestry.HasSeen(log, p, own.Pos)
}

// changeUpTo is the last of the changes that are not after a position, or nil.
func (w *overwriteWatch) changeUpTo(p oplog.Pos) *ownChange {
	count := sort.Search(len(w.changes), func(i int) bool { return w.changes[i].Pos > p })
	if count == 0 {
		return nil
	}
	return w.changes[count-1]
}

// follows reports whether a change is surely of the same operation as another, or of a descendant.
func (c *ownChange) follows(other *ownChange) bool {
	return c.Pos >= other.Pos && c.run == other.run && c.chain == other.chain
}

func (w *overwriteWatch) suspect(changes ...*ownChange) {
	for _, own := range changes {
		own.isSuspect, w.hasSuspects = true, true
	}
}

func (w *overwriteWatch) suspectAll() { w.suspect(w.changes...) }

// readOwn starts watching the changes of one of this device's operations.
func (w *overwriteWatch) readOwn(s *replica.Snapshot, p oplog.Pos, isSuspect bool) error {
	e := s.Log().Entry(p)
	if w.tips[e.Author] != e.Prev {
		w.runs++
	}
	w.tips[e.Author] = p
	return w.writes.visit(s.Log(), s.View(), p, func(table *schema.Table, c *op.RawChange, at merge.Stamp) {
		if c.Tie != nil {
			return
		}
		own := &ownChange{Spot: conflict.Spot{Pos: p, Place: at.Place}, key: string(c.Key), chain: e.Author, run: w.runs, timeMs: at.Time + c.Lift}
		own.columns, _ = columnsOf(table, c)
		for _, claim := range merge.Claims(table, c) {
			own.claims = append(own.claims, claim)
		}
		w.remember(own)
		if isSuspect {
			w.suspect(own)
		}
	})
}

func (w *overwriteWatch) remember(own *ownChange) {
	for _, claim := range own.claims {
		w.byClaim[claim] = append(w.byClaim[claim], own)
	}
	w.byKey[own.key] = append(w.byKey[own.key], own)
	w.changes = append(w.changes, own)
	if len(w.changes) <= limit.WatchedChanges {
		return
	}
	oldest := w.changes[0]
	w.changes = w.changes[1:]
	dropFirst(w.byKey, oldest.key)
	for _, claim := range oldest.claims {
		dropFirst(w.byClaim, claim)
	}
}

func dropFirst[K comparable](index map[K][]*ownChange, key K) {
	if index[key] = index[key][1:]; len(index[key]) == 0 {
		delete(index, key)
	}
}

// examine asks a flushed snapshot about the suspected changes. It returns, in order, the overwrites that a reader may not have heard
// of, who has been told of the log up to a position but not of the new verdicts on some operations. Those go after newsAt.
func (w *overwriteWatch) examine(ctx context.Context, s *replica.Snapshot, told oplog.Pos, rejudged []oplog.Pos, newsAt oplog.Pos) ([]overwrite, error) {
	var suspects []*ownChange
	var spots []conflict.Spot
	isHeard := map[overwrite]bool{}
	for _, own := range w.changes {
		for _, o := range own.overwrites {
			isHeard[overwrite{own: own.Pos, by: o.By}] = true
		}
		if own.isSuspect {
			suspects, spots = append(suspects, own), append(spots, own.Spot)
		}
	}
	isNews := func(p oplog.Pos) bool {
		_, found := slices.BinarySearch(rejudged, p)
		return found
	}
	losses, err := s.Losses(ctx, spots, isNews, w.pasts)
	if err != nil {
		return nil, err
	}
	var found []overwrite
	for i, own := range suspects {
		own.isSuspect, own.isSpent, own.overwrites = false, losses[i].IsTotal, losses[i].Overwrites
		for _, o := range losses[i].Overwrites {
			pair, isOld := overwrite{own: own.Pos, by: o.By}, o.Since <= told
			if isOld && !losses[i].RestsOnNews || isHeard[pair] {
				continue
			}
			if isOld {
				o.Since = newsAt
			}
			found, isHeard[pair] = append(found, overwrite{own.Pos, o.By, o.Since}), true
		}
	}
	w.hasSuspects = false
	slices.SortStableFunc(found, func(a, b overwrite) int { return cmp.Compare(a.since, b.since) })
	return found, nil
}
