package watch

import (
	"cmp"
	"slices"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// An overwriteWatch finds out when a concurrent write beats one of this device's.
//
// It reads the log, in order, and remembers what this device's latest changes
// wrote. So it costs the fold nothing, stores nothing, and tells a reader who resumes
// from a position the same as one who was there.
type overwriteWatch struct {
	self  op.Key
	log   *oplog.Reader
	view  *ledger.View
	byKey map[string][]*ownChange // by the row's encoded primary key
	queue []*ownChange            // the same, oldest first
	// byClaim has the UNIQUE values that those wrote, and that no later write has taken.
	byClaim map[merge.Claim]ownClaim

	// unaware is operations whose past holds none of this device's from the position
	// unawareFrom on. It spares a backlog from being searched again for each conflict.
	unaware     map[oplog.Pos]bool
	unawareFrom oplog.Pos

	anchors *anchorFinder
	inserts insertFinder
	clashes clashes
	err     error // the first failure of inserts, or of the finder of clashes

	// taken is the position up to which the watch knows the log.
	taken oplog.Pos
	// recalled is the position at which the watch was resumed, or zero. Up to there it has read only this
	// device's operations, so it does not know what is left of them. Other devices' writes take nothing from
	// those, and whatever seems to beat one must be confirmed.
	recalled oplog.Pos
	// earlierRevivals lists those up to where the stream was resumed, if it was. They are worked out only for a rereading.
	earlierRevivals func() ([]revival, error)

	// These serve the causes of inserts, whose operations may be rejudged or come late. See recaused.go.
	mentioned map[oplog.Pos]bool   // those in the causes of inserts of watched rows
	awaited   map[op.ID]bool       // the same, if they had not come
	unread    bool                 // the watch was resumed, and has not read the inserts that came before
	isStale   bool                 // the last scan may have brought an operation that a cause awaits
	isNews    func(oplog.Pos) bool // set while the log is read again
	recaused  map[overwrite]bool   // the overwrites found then, by writes whose causes or lives rest on news

	awareness awarenessIndex  // it spares nearly every search
	changes   [4]op.RawChange // scratch space
}

// An overwrite says that the operation by has beaten some of the operation own.
type overwrite struct{ own, by oplog.Pos }

func newOverwriteWatch(self op.Key, anchors *anchorFinder, inserts insertFinder) *overwriteWatch {
	return &overwriteWatch{
		self: self, anchors: anchors, inserts: inserts, awareness: awarenessIndex{remembered: rememberedOps},
		byKey: map[string][]*ownChange{}, byClaim: map[merge.Claim]ownClaim{},
		mentioned: map[oplog.Pos]bool{}, awaited: map[op.ID]bool{},
	}
}

// recall takes in this device's latest operations up to a position, given the tips of its chains.
func (w *overwriteWatch) recall(log *oplog.Reader, view *ledger.View, tips []oplog.Pos, upto oplog.Pos) error {
	w.log, w.view = log, view
	if len(tips) > 0 {
		w.awareness.forgotten, w.unread = upto, true
	}
	for _, p := range latestOwn(log, tips, upto) {
		for _, record := range log.Skim(p, p) {
			if _, err := w.take(p, &record); err != nil {
				return err
			}
		}
	}
	w.isStale, w.taken, w.recalled = false, upto, upto
	return cmp.Or(w.recallClashes(), log.Err())
}

// isTentative reports whether a write only seems to beat one of this device's changes, and so must leave it watched.
func (w *overwriteWatch) isTentative(write merge.Stamp, own *ownChange) bool {
	return own.stamp.Pos <= w.recalled && !w.isOwn(write.Pos)
}

// needsConfirming reports whether any of some overwrites is of a write that was only recalled.
func (w *overwriteWatch) needsConfirming(found []overwrite) bool {
	return slices.ContainsFunc(found, func(o overwrite) bool { return o.own <= w.recalled })
}

// advance is scan, with the findings confirmed. It returns the watch to go on with.
//
// Confirming reads the log from the oldest watched write, which is too much for each stream that is resumed. So confirming waits for
// the first conflict.
func (w *overwriteWatch) advance(log *oplog.Reader, view *ledger.View, from, to oplog.Pos, tips func() []oplog.Pos) (*overwriteWatch, []overwrite, error) {
	found, err := w.scan(log, view, from, to)
	if err != nil || !w.needsConfirming(found) {
		return w, found, err
	}
	isNews := func(p oplog.Pos) bool { return p >= from }
	again, found, err := w.reread(tips(), from-1, to, isNews)
	return again, slices.DeleteFunc(found, func(o overwrite) bool { return !isNews(o.by) && !again.recaused[o] }), err
}

// readChanges visits the row changes of the operation at p, unless nothing is watched.
func (w *overwriteWatch) readChanges(p oplog.Pos, visit func(*schema.Table, *op.RawChange, merge.Stamp)) error {
	if len(w.queue) == 0 {
		return w.log.Err()
	}
	return visitWrites(w.log, w.view, p, func(table *schema.Table, raw *op.RawChange, at merge.Stamp) {
		if raw.Tie == nil {
			visit(table, raw, w.stampOf(table, raw, at))
		}
	})
}

// visitWrites visits the row changes of the operation at p, but for a marker. Each stamp has the operation's time.
func visitWrites(log *oplog.Reader, view *ledger.View, p oplog.Pos, visit func(*schema.Table, *op.RawChange, merge.Stamp)) error {
	if !log.Entry(p).Kind.MayHaveRows() {
		return log.Err()
	}
	record, err := log.Read(p)
	if err != nil {
		return err
	}
	timeMs, changes, err := op.SplitRows(record.Seq, record.Rest)
	if err != nil {
		return err
	}
	catalog, err := view.CatalogOf(log, p)
	if err != nil {
		return err
	}
	for place := range changes {
		if raw := &changes[place]; raw.Settles == 0 {
			visit(catalog.TableByNumber(raw.Table), raw, merge.Stamp{Time: timeMs, Depth: record.Depth, Pos: p, Place: place})
		}
	}
	return nil
}

// stampOf gives a change the time that it has under the present verdicts. Write has its operation's time.
func (w *overwriteWatch) stampOf(table *schema.Table, raw *op.RawChange, write merge.Stamp) merge.Stamp {
	write.Time += raw.Lift
	if slices.ContainsFunc(raw.Anchors, op.Anchor.NamesAuthor) {
		if len(w.byKey[string(raw.Key)]) == 0 && !w.isOwn(write.Pos) {
			return write // Only its claims matter, in which time plays no part.
		}
		return w.placed(write, table.ID, raw.Key)
	}
	for _, anchor := range raw.Anchors {
		if anchor.To > write.Time && w.anchors.holds(w.log, w.view, anchor, table.ID, raw.Key) {
			write.Time = anchor.To
		}
	}
	return write
}

// scan takes in the next operations of the log, and returns what they overwrite, in order.
func (w *overwriteWatch) scan(log *oplog.Reader, view *ledger.View, from, to oplog.Pos) (found []overwrite, err error) {
	w.log, w.view = log, view
	defer w.clashes.closeFinder()
	for from <= to && len(w.queue) == 0 && !w.isOwn(from) {
		from++ // a device that only reads need not decode anything
	}
	if from > to {
		return nil, log.Err()
	}
	for p, record := range log.Skim(from, to) {
		beaten, err := w.take(p, &record)
		if err != nil {
			return nil, err
		}
		for _, own := range beaten {
			found = append(found, overwrite{own, p})
		}
		returned, err := w.takeReturned(p, &record)
		if found = append(found, returned...); err != nil {
			return nil, err
		}
	}
	return found, cmp.Or(w.err, log.Err())
}

// take returns the operations of this device's that the one at p beats without having seen them.
func (w *overwriteWatch) take(p oplog.Pos, record *oplog.Skimmed) (beaten []oplog.Pos, err error) {
	isOwn := w.log.KeyOf(record.Author) == w.self
	w.taken = p
	seen := w.noteAwareness(p, record, isOwn)
	w.noteArrival(p)
	if !w.log.Entry(p).Kind.MayHaveRows() || w.view.Cancelled.Has(p) {
		return nil, nil
	}
	timeMs, changes, err := op.AppendSplit(w.changes[:0], record.Seq, record.Rest)
	if err != nil {
		return nil, err
	}
	for place := range changes {
		raw := &changes[place]
		if raw.Settles != 0 || raw.Tie != nil || !isOwn && len(w.byClaim) == 0 && len(w.byKey[string(raw.Key)]) == 0 {
			continue
		}
		catalog, err := w.view.CatalogOf(w.log, p)
		if err != nil {
			return nil, err
		}
		table := catalog.TableByNumber(raw.Table)
		stamp := w.stampOf(table, raw, merge.Stamp{Time: timeMs, Depth: record.Depth, Pos: p, Place: place})
		beaten = w.appendOverwritten(beaten, table, raw, stamp)
		beaten = w.appendDispossessed(beaten, table, raw, stamp)
		if isOwn {
			w.remember(table, raw, stamp)
		}
	}
	if isOwn {
		return nil, nil
	}
	slices.Sort(beaten)
	return slices.DeleteFunc(slices.Compact(beaten), func(own oplog.Pos) bool {
		// A later write of this device's descends from own only if it is in the same partition.
		isSurelySeen := own <= seen.least && w.partitionAt(seen.least) == w.partitionAt(own)
		return w.view.Cancelled.Has(own) || isSurelySeen || own <= seen.most && w.hadSeen(p, own)
	}), nil
}

func (w *overwriteWatch) isOwn(p oplog.Pos) bool { return w.log.KeyOf(w.log.Entry(p).Author) == w.self }

func (w *overwriteWatch) originAt(p oplog.Pos) op.Origin {
	e := w.log.Entry(p)
	return op.OriginOf(w.log.KeyOf(e.Author), e.ID, e.Depth)
}

func (w *overwriteWatch) partitionAt(p oplog.Pos) string {
	return w.log.PartitionOf(w.log.Entry(p).Author)
}
