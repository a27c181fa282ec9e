package watch

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/tables"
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
	err     error // the first failure of inserts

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
	recaused  map[overwrite]bool   // the overwrites found then, by inserts whose causes mention news

	awareness awarenessIndex  // it spares nearly every search
	changes   [4]op.RawChange // scratch space
}

// A rowChange is a change in terms that outlast a schema change.
type rowChange struct {
	stamp   merge.Stamp
	table   schema.TableID
	verb    op.Verb
	columns []columnWrite
	// opening is the change's own operation if it is an insert. For one of this device's updates it is
	// the last insert of the row that is known to precede it, or zero.
	opening oplog.Pos
	lives   op.Lives // that it begins or names
	source  uint64   // see op.Change
}

type columnWrite struct {
	id    schema.ColumnID
	add   bool
	value op.Value
	// echo is the latest write that has given the column the same value since. Only what beats that shows.
	echo merge.Stamp
}

// An ownChange is one of this device's, less the columns that have been written since.
type ownChange struct {
	rowChange
	key    string
	claims []merge.Claim
	done   bool // nothing of it is left to beat
	// echo is the latest delete of the same row, if the change is a delete.
	echo merge.Stamp
	// inserted is the latest live insert of the row that has been looked up, or zero.
	inserted merge.Stamp
	// searched is how far the log itself has been searched for such inserts, which it is if the table has been dropped.
	searched oplog.Pos
}

// An ownClaim is a UNIQUE value that one of this device's changes wrote.
type ownClaim struct {
	change *ownChange
	// column is one that holds the value and is not in the primary key, or zero if there is none.
	column schema.ColumnID
	// stamp is that of the change, or of the latest write that has given its row the same value.
	stamp merge.Stamp
}

// matters reports whether the change's row still has the value.
func (c ownClaim) matters() bool {
	holdsIt := func(write columnWrite) bool { return write.id == c.column }
	return !c.change.done && (c.column == schema.ColumnID{} || slices.ContainsFunc(c.change.columns, holdsIt))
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
	return log.Err()
}

// isTentative reports whether a write only seems to beat one of this device's changes, and so must leave it watched.
func (w *overwriteWatch) isTentative(write merge.Stamp, own *ownChange) bool {
	return own.stamp.Pos <= w.recalled && !w.isOwn(write.Pos)
}

// needsConfirming reports whether any of some overwrites is of a write that was only recalled.
func (w *overwriteWatch) needsConfirming(found []overwrite) bool {
	return slices.ContainsFunc(found, func(o overwrite) bool { return o.own <= w.recalled })
}

// advance is scan, with what that finds confirmed. It returns the watch to go on with.
//
// Confirming reads the log from the oldest watched write. That is too much for each stream that
// is resumed, so it waits for the first conflict.
func (w *overwriteWatch) advance(log *oplog.Reader, view *ledger.View, from, to oplog.Pos, tips func() []oplog.Pos) (*overwriteWatch, []overwrite, error) {
	found, err := w.scan(log, view, from, to)
	if err != nil || !w.needsConfirming(found) {
		return w, found, err
	}
	isNews := func(p oplog.Pos) bool { return p >= from }
	again, found, err := w.reread(tips(), from-1, to, isNews)
	return again, slices.DeleteFunc(found, func(o overwrite) bool { return !isNews(o.by) && !again.recaused[o] }), err
}

// takeRevived is takeEarlier, with what that finds confirmed. It returns the watch to go on with.
func (w *overwriteWatch) takeRevived(ops []oplog.Pos, tips func() []oplog.Pos) (*overwriteWatch, []overwrite, error) {
	found, err := w.takeEarlier(ops)
	if err != nil || !w.needsConfirming(found) {
		return w, found, err
	}
	again, _, err := w.reread(tips(), w.taken, w.taken, nil)
	if err != nil {
		return w, nil, err
	}
	found, err = again.takeEarlier(ops)
	return again, found, err
}

// latestOwn lists, ascending, as many of this device's operations up to a position as can be watched.
func latestOwn(log *oplog.Reader, tips []oplog.Pos, upto oplog.Pos) (own []oplog.Pos) {
	for _, p := range tips {
		for found := 0; p != 0 && found < limit.WatchedChanges; p = log.Entry(p).Prev {
			if p <= upto {
				own = append(own, p)
				found++
			}
		}
	}
	slices.Sort(own)
	return slices.Compact(own)
}

// reconsider is for when the verdicts have changed on some of the operations up to a position,
// which the watch has taken. A revived write can beat one of this device's, and so can
// one that a cancelled write had hidden. If any of them concerns a watched row, or a cause can leave a watched count out, the log is
// read again from the oldest watched write, by the watch that is returned.
//
// What a revived write beats from earlier in the log stays watched, since another may have beaten it before
// the revival. The caller gives those to takeRevived once it has scanned that far.
func (w *overwriteWatch) reconsider(log *oplog.Reader, view *ledger.View, rejudged []oplog.Pos, tips func() []oplog.Pos, upto oplog.Pos) (*overwriteWatch, []overwrite, error) {
	w.log, w.view = log, view
	concerned, err := w.concernedBy(rejudged)
	if err != nil || len(concerned) == 0 && !w.mayBeCauses(rejudged) {
		return w, nil, cmp.Or(err, log.Err())
	}
	isRejudged := make(map[oplog.Pos]bool, len(rejudged))
	for _, p := range rejudged {
		isRejudged[p] = true
	}
	again, found, err := w.reread(tips(), upto, upto, func(p oplog.Pos) bool { return isRejudged[p] })
	if err != nil || again == w {
		return w, nil, err
	}
	isOld := func(o overwrite) bool { return !concerned[o.own] && !again.recaused[o] }
	return again, slices.DeleteFunc(found, isOld), nil
}

// reread returns a watch that has read the log up to a position, and what that found.
// It begins with the oldest write that was watched at watchedAt.
func (w *overwriteWatch) reread(tips []oplog.Pos, watchedAt, upto oplog.Pos, isNews func(oplog.Pos) bool) (*overwriteWatch, []overwrite, error) {
	own := latestOwn(w.log, tips, watchedAt)
	if len(own) == 0 {
		return w, nil, w.log.Err()
	}
	again := newOverwriteWatch(w.self, w.anchors, w.inserts)
	again.awareness.forgotten = own[0] - 1
	again.isNews, again.recaused = isNews, map[overwrite]bool{}
	again.earlierRevivals = w.earlierRevivals
	found, err := again.scanPastRevivals(w.log, w.view, own[0], upto)
	if err != nil {
		return w, nil, err
	}
	again.isNews, again.isStale = nil, false
	return again, found, nil
}

// scanPastRevivals is scan, but also takes from the watched writes what earlier revivals have overwritten. The reader has been told of that.
func (w *overwriteWatch) scanPastRevivals(log *oplog.Reader, view *ledger.View, from, to oplog.Pos) (found []overwrite, err error) {
	var revivals []revival
	if w.earlierRevivals != nil {
		if revivals, err = w.earlierRevivals(); err != nil {
			return nil, err
		}
	}
	for _, r := range revivals {
		if r.at < from || r.at > to {
			continue
		}
		before, err := w.scan(log, view, from, r.at)
		if err != nil {
			return nil, err
		}
		if _, err := w.takeEarlier(r.ops); err != nil {
			return nil, err
		}
		found, from = append(found, before...), r.at+1
	}
	rest, err := w.scan(log, view, from, to)
	return append(found, rest...), err
}

// concernedBy finds this device's operations that are among some, or write a row or a UNIQUE value that one of those does.
func (w *overwriteWatch) concernedBy(ops []oplog.Pos) (concerned map[oplog.Pos]bool, err error) {
	byKey, byClaim := map[string][]oplog.Pos{}, map[merge.Claim][]oplog.Pos{}
	for _, own := range w.queue {
		byKey[own.key] = append(byKey[own.key], own.stamp.Pos)
		for _, claim := range own.claims {
			byClaim[claim] = append(byClaim[claim], own.stamp.Pos)
		}
	}
	concerned = map[oplog.Pos]bool{}
	note := func(own []oplog.Pos) {
		for _, p := range own {
			concerned[p] = true
		}
	}
	for i := 0; i < len(ops) && err == nil; i++ {
		if w.isOwn(ops[i]) && w.log.Entry(ops[i]).Kind.MayHaveRows() {
			concerned[ops[i]] = true
		}
		err = w.readChanges(ops[i], func(table *schema.Table, raw *op.RawChange, _ merge.Stamp) {
			note(byKey[string(raw.Key)])
			for _, claim := range merge.Claims(table, raw) {
				note(byClaim[claim])
			}
		})
	}
	return concerned, err
}

// takeEarlier returns what the live ones among some operations overwrite, of this device's
// writes that come after them in the log. A write made while another was cancelled does not follow that one.
func (w *overwriteWatch) takeEarlier(ops []oplog.Pos) (found []overwrite, err error) {
	for i := 0; i < len(ops) && err == nil; i++ {
		p := ops[i]
		if w.view.Cancelled.Has(p) || w.isOwn(p) {
			continue
		}
		var beaten []oplog.Pos
		err = w.readChanges(p, func(table *schema.Table, raw *op.RawChange, stamp merge.Stamp) {
			beaten = w.appendDispossessed(w.appendOverwritten(beaten, table, raw, stamp), table, raw, stamp)
		})
		slices.Sort(beaten)
		for _, own := range slices.Compact(beaten) {
			if own > p {
				found = append(found, overwrite{own, p})
			}
		}
	}
	return found, cmp.Or(err, w.err)
}

// readChanges visits the row changes of the operation at p, unless nothing is watched.
func (w *overwriteWatch) readChanges(p oplog.Pos, visit func(*schema.Table, *op.RawChange, merge.Stamp)) error {
	if len(w.queue) == 0 {
		return w.log.Err()
	}
	return visitWrites(w.log, w.view, p, func(table *schema.Table, raw *op.RawChange, at merge.Stamp) {
		visit(table, raw, w.stampOf(table, raw, at))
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
		if raw.Settles != 0 || !isOwn && len(w.byClaim) == 0 && len(w.byKey[string(raw.Key)]) == 0 {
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

// appendOverwritten appends the operations of this device's whose writes to the same row a change beats.
func (w *overwriteWatch) appendOverwritten(beaten []oplog.Pos, table *schema.Table, raw *op.RawChange, stamp merge.Stamp) []oplog.Pos {
	owns := w.byKey[string(raw.Key)]
	if len(owns) == 0 {
		return beaten
	}
	change := w.decodeChange(table, raw, stamp)
	var facts *tables.KeyInserts
	cascade := w.cascadeBefore(raw.Cause, stamp.Pos)
	for _, watched := range owns {
		own := watched
		if w.isTentative(stamp, watched) {
			own = new(*watched)
			own.columns = slices.Clone(watched.columns)
		}
		switch w.meet(&change, table, own, &facts) {
		case onlyOwnShows:
			continue
		case ownIsHidden:
			beaten, own.done = append(beaten, own.stamp.Pos), true
			continue
		}
		recounts := raw.Verb == op.Insert && w.startsAfresh(&change, table, raw.Ends, cascade, own)
		if recounts && w.mentionsNews(raw.Cause) {
			w.recaused[overwrite{own.stamp.Pos, stamp.Pos}] = true
		}
		if w.dropsCounts(&change, own) || w.supersedes(&change, own) || recounts {
			beaten = append(beaten, own.stamp.Pos)
		}
		watched.inserted, watched.opening = own.inserted, own.opening
	}
	w.sweep(string(raw.Key))
	return beaten
}

// dropsCounts reports whether an earlier insert makes the same change of key as own. The counts of own are then
// left out, so it takes them from own. Equal counts prove nothing, since each device may have added the same amount.
func (w *overwriteWatch) dropsCounts(c *rowChange, own *ownChange) bool {
	isSameMove := c.table == own.table && merge.IsSameMove(c.source, own.source)
	if !isSameMove || c.stamp.After(own.stamp, idsOf{log: w.log}) {
		return false
	}
	own.columns = slices.DeleteFunc(own.columns, func(mine columnWrite) bool { return mine.add })
	own.source = 0
	return true
}

// startsAfresh takes from own the counts that an insert leaves out, and reports whether there were any. It does so
// only after a cascade. What was added to a row that it has not seen stays, and so does what this device added
// once it knew of that cascade.
func (w *overwriteWatch) startsAfresh(c *rowChange, table *schema.Table, ends op.Seen, cascade oplog.Pos, own *ownChange) bool {
	switch {
	case c.table != own.table:
		return false
	case !c.stamp.After(own.stamp, idsOf{log: w.log}):
		if own.verb == op.Update {
			own.opening = max(own.opening, c.opening)
		}
		return false
	case cascade == 0 || own.opening != 0 && !ends.Covers(w.originAt(own.opening)):
		return false
	case own.verb == op.Update && own.stamp.Pos > cascade:
		return false
	}
	count := len(own.columns)
	own.columns = slices.DeleteFunc(own.columns, func(mine columnWrite) bool { return isCounter(table, mine.id) })
	return len(own.columns) < count
}

// appendDispossessed appends the operations of this device's from whose rows a change takes a UNIQUE value.
func (w *overwriteWatch) appendDispossessed(beaten []oplog.Pos, table *schema.Table, raw *op.RawChange, stamp merge.Stamp) []oplog.Pos {
	for _, claim := range merge.Claims(table, raw) {
		own, found := w.byClaim[claim]
		if !found || !merge.ClaimStamp(stamp).After(merge.ClaimStamp(own.stamp), idsOf{log: w.log}) {
			continue
		}
		isSameRow := own.change.key == string(raw.Key)
		switch {
		case w.isTentative(stamp, own.change):
		case isSameRow:
			own.stamp = stamp
			w.byClaim[claim] = own
		default:
			delete(w.byClaim, claim)
		}
		if !isSameRow && own.matters() {
			beaten = append(beaten, own.change.stamp.Pos)
		}
	}
	return beaten
}

// noteAwareness returns the awareness of the operation at p, which is the next.
func (w *overwriteWatch) noteAwareness(p oplog.Pos, record *oplog.Skimmed, isOwn bool) awareness {
	if isOwn {
		w.awareness.addOwn(p, record.Author)
		return awareness{p, p}
	}
	oldest := p
	if len(w.queue) > 0 {
		oldest = w.queue[0].stamp.Pos
	}
	return w.awareness.add(p, record, oldest, w.isOwn)
}

func (w *overwriteWatch) isOwn(p oplog.Pos) bool { return w.log.KeyOf(w.log.Entry(p).Author) == w.self }

func (w *overwriteWatch) originAt(p oplog.Pos) op.Origin {
	e := w.log.Entry(p)
	return op.OriginOf(w.log.KeyOf(e.Author), e.ID, e.Depth)
}

func (w *overwriteWatch) partitionAt(p oplog.Pos) string {
	return w.log.PartitionOf(w.log.Entry(p).Author)
}

func (w *overwriteWatch) decodeChange(table *schema.Table, raw *op.RawChange, stamp merge.Stamp) rowChange {
	change := rowChange{stamp: stamp, table: table.ID, verb: raw.Verb, lives: w.livesOf(table, raw, stamp), source: raw.Source}
	if raw.Verb == op.Insert {
		change.opening = stamp.Pos
	}
	for set := range raw.Sets.All() {
		if set.Add && set.Value.Int() == 0 {
			continue
		}
		write := columnWrite{id: table.Columns[set.Column].ID, add: set.Add, value: shortened(set.Value)}
		change.columns = append(change.columns, write)
	}
	return change
}

// shortened stands for a value that is only compared, and may be large.
func shortened(v op.Value) op.Value {
	text := v.Text()
	if len(text) <= sha256.Size {
		return v
	}
	sum := sha256.Sum256([]byte(text))
	return op.Blob(sum[:])
}

// valueGiven is the digest of the value to which a change sets a column, if it does. An insert gives its
// default to a column that its writer had not heard of, unless that is a counter or has been dropped.
func (w *overwriteWatch) valueGiven(c *rowChange, id schema.ColumnID) (_ op.Value, isSet bool) {
	for _, write := range c.columns {
		if write.id == id && !write.add {
			return write.value, true
		}
	}
	table := w.view.Catalog.TableByID(c.table)
	if c.verb != op.Insert || table == nil {
		return op.Value{}, false
	}
	column := table.ColumnByID(id)
	if column < 0 || table.Columns[column].Counter {
		return op.Value{}, false
	}
	return shortened(table.Columns[column].Default), true
}

// supersedes takes from own whatever a later arrival replaces, by the rules of core/merge,
// and reports whether the row then shows anything else than own wrote.
func (w *overwriteWatch) supersedes(c *rowChange, own *ownChange) (differs bool) {
	if c.table != own.table {
		return false
	}
	follows := func(stamp merge.Stamp) bool { return c.stamp.After(stamp, idsOf{log: w.log}) }
	later := follows(own.stamp)
	// Another device's write of the same thing changes nothing, and its next may.
	echoes := !w.isOwn(c.stamp.Pos)
	switch {
	case own.verb == op.Delete && (!later || !follows(own.echo)):
		return false
	case own.verb == op.Delete && c.verb == op.Delete:
		own.echo, own.done = c.stamp, !echoes
		return false
	case own.verb == op.Delete:
		own.done = c.verb == op.Insert
		return own.done
	case c.verb == op.Delete && (later || own.verb == op.Update && !w.isInsertedAfter(c.stamp, own)):
		own.done = true
		return true
	case !later:
		return false
	}
	kept := own.columns[:0]
	for _, mine := range own.columns {
		value, isSet := w.valueGiven(c, mine.id)
		switch {
		case !isSet || !follows(mine.echo):
			kept = append(kept, mine)
		case mine.add || value != mine.value:
			differs = true
		case echoes:
			mine.echo = c.stamp
			kept = append(kept, mine)
		}
	}
	own.columns = kept
	own.done = len(own.columns) == 0 && own.verb == op.Update
	return differs
}

// idsOf is as much of a merge.Log as it takes to compare stamps.
type idsOf struct {
	merge.Log
	log *oplog.Reader
}

func (l idsOf) ID(p oplog.Pos) op.ID { return l.log.ID(p) }

// remember starts watching one of this device's changes.
func (w *overwriteWatch) remember(table *schema.Table, raw *op.RawChange, stamp merge.Stamp) {
	own := &ownChange{rowChange: w.decodeChange(table, raw, stamp), key: string(raw.Key)}
	for u, claim := range merge.Claims(table, raw) {
		claimed := ownClaim{change: own, stamp: stamp}
		for _, column := range u.Columns {
			if !slices.Contains(table.Key, column) {
				claimed.column = table.Columns[column].ID
			}
		}
		own.claims = append(own.claims, claim)
		w.byClaim[claim] = claimed
	}
	for _, earlier := range w.byKey[own.key] {
		if earlier.table == own.table {
			own.opening = max(own.opening, earlier.opening)
		}
	}
	w.byKey[own.key] = append(w.byKey[own.key], own)
	w.queue = append(w.queue, own)
	if len(w.queue) > limit.WatchedChanges {
		oldest := w.queue[0]
		oldest.done, w.queue = true, w.queue[1:]
		w.sweep(oldest.key)
		for _, claim := range oldest.claims {
			if w.byClaim[claim].change == oldest {
				delete(w.byClaim, claim)
			}
		}
	}
}

// sweep forgets a row's changes that are done.
func (w *overwriteWatch) sweep(key string) {
	w.byKey[key] = slices.DeleteFunc(w.byKey[key], func(own *ownChange) bool { return own.done })
	if len(w.byKey[key]) == 0 {
		delete(w.byKey, key)
	}
}

// hadSeen reports whether the past of the operation at p, which was taken last, holds this device's at own,
// or a later one of this device's in the same partition.
//
// It searches depth first, and takes the oldest parent first. That is often the author's previous
// operation, so a few steps cross millions of operations. One that lands too near own, and has
// not seen it, has few ancestors left to search.
func (w *overwriteWatch) hadSeen(p, own oplog.Pos) bool {
	if own < w.unawareFrom || w.unaware == nil || len(w.unaware) > limit.WatchedPast {
		w.unaware = map[oplog.Pos]bool{}
	}
	w.unawareFrom = own
	depth, partition := w.log.Entry(own).Depth, w.partitionAt(own)
	visited := map[oplog.Pos]bool{}
	for stack := []oplog.Pos{p}; len(stack) > 0 && len(visited) < limit.WatchedPast; {
		next := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		record, err := w.log.Read(next)
		if err != nil {
			return true // the reader keeps the error
		}
		for _, parent := range slices.Backward(record.Parents) {
			if parent < own || visited[parent] || w.unaware[parent] {
				continue
			}
			entry := w.log.Entry(parent)
			if w.log.PartitionOf(entry.Author) != partition {
				continue // It is in the root, whose operations descend from none in a group.
			}
			if w.log.KeyOf(entry.Author) == w.self {
				w.awareness.learn(parent)
				return true
			}
			visited[parent] = true
			if entry.Depth > depth {
				stack = append(stack, parent)
			}
		}
	}
	maps.Copy(w.unaware, visited)
	return false
}
