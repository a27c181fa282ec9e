package watch

import (
	"cmp"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/tables"
)

// Two devices that enter one key write different lives, and a write beats another only while both lives show.
// This file has an overwriteWatch ask the tables about that, and ask again when a hidden life may have returned.

// clashes is what an overwriteWatch keeps for that.
type clashes struct {
	// mayExist says that a watched key has had another life, so that a verdict on some other row can bear on it.
	mayExist bool
	// dormant has the writes that would have beaten a watched change, had their lives not been hidden.
	dormant []dormantWrite

	// These are set from the first question of a scan until its end.
	snapshot *replica.Snapshot
	finder   *tables.WriteFinder
	// The last answer is kept, since many watched changes may be to the same lives.
	asked  tables.Clash
	answer tables.KeyLives
}

type dormantWrite struct {
	rowChange
	own     *ownChange
	restsOn map[string]bool // the encoded primary keys of the rows that hide it
}

// finder is nil after a failure, which is kept in w.err.
func (w *overwriteWatch) finder() *tables.WriteFinder {
	c := &w.clashes
	if c.snapshot == nil && w.err == nil {
		if c.snapshot, w.err = w.inserts.source.Flushed(); w.err == nil {
			c.finder, w.err = c.snapshot.NewWriteFinder()
		}
	}
	if w.err = cmp.Or(w.err, w.inserts.source.Life().Err()); w.err != nil {
		return nil
	}
	return c.finder
}

func (c *clashes) closeFinder() {
	if c.finder != nil {
		c.finder.Close()
	}
	if c.snapshot != nil {
		c.snapshot.Release()
	}
	c.snapshot, c.finder, c.asked = nil, nil, tables.Clash{}
}

// A meeting says what becomes of two writes to one key.
type meeting uint8

const (
	inOneRow     meeting = iota // The later write wins, as far as the lives are concerned.
	onlyOwnShows                // The other write is in a hidden life.
	ownIsHidden                 // This device's write is in a hidden life, and the other in one that shows.
)

// meet finds out from the tables whether another device's change and one of this device's are in one row, as far as the log has been taken.
func (w *overwriteWatch) meet(c *rowChange, own *ownChange) (meeting, tables.KeyLives) {
	mayBeApart := c.table == own.table && c.lives != "" && own.lives != "" && !c.lives.Meets(own.lives)
	if !mayBeApart || w.isOwn(c.stamp.Pos) || !w.mayHideRows(c.table) || w.finder() == nil {
		return inOneRow, tables.KeyLives{}
	}
	clash := tables.Clash{Row: merge.RowKey{Table: own.table, Key: own.key}, At: w.taken, Earlier: own.lives, Later: c.lives}
	if clash != w.clashes.asked {
		w.clashes.answer, w.err = w.clashes.finder.LivesAt(clash, w.isNews)
	}
	w.clashes.asked, w.clashes.mayExist = clash, true
	lives := w.clashes.answer
	if lives.RestsOnNews {
		w.recaused[overwrite{own.stamp.Pos, c.stamp.Pos}] = true
	}
	shows, isHidden := lives.Shown.Meets, lives.Hidden.Meets
	switch {
	case shows(own.lives) && !shows(c.lives) && isHidden(c.lives):
		return onlyOwnShows, lives
	case shows(c.lives) && !shows(own.lives) && isHidden(own.lives):
		return ownIsHidden, lives
	}
	return inOneRow, lives
}

func (w *overwriteWatch) mayHideRows(id schema.TableID) bool {
	table := w.view.CatalogUpTo(w.taken).TableByID(id)
	return table != nil && table.MayHideRows()
}

// noteDormant remembers a write to a hidden life, if it is later than one of this device's changes.
func (w *overwriteWatch) noteDormant(d dormantWrite) {
	if c := &w.clashes; d.stamp.After(d.own.stamp, idsOf{log: w.log}) {
		c.dormant = append(c.dormant[max(0, len(c.dormant)+1-limit.WatchedChanges):], d)
	}
}

// takeReturned returns what dormant writes overwrite, once the operation at p has brought their lives back.
func (w *overwriteWatch) takeReturned(p oplog.Pos, record *oplog.Skimmed) (found []overwrite, _ error) {
	if len(w.clashes.dormant) == 0 || !w.log.Entry(p).Kind.MayHaveRows() || w.view.Cancelled.Has(p) {
		return nil, nil
	}
	_, changes, err := op.AppendSplit(w.changes[:0], record.Seq, record.Rest)
	if err != nil {
		return nil, err
	}
	catalog, err := w.view.CatalogOf(w.log, p)
	if err != nil {
		return nil, err
	}
	relinked := map[string]bool{}
	for i := range changes {
		if mayShowLives(catalog.TableByNumber(changes[i].Table), &changes[i]) {
			relinked[string(changes[i].Key)] = true
		}
	}
	changesSchema := w.log.Entry(p).Kind == op.KindSchema
	if len(relinked) == 0 && !changesSchema {
		return nil, nil
	}
	still := w.clashes.dormant[:0]
	for _, d := range w.clashes.dormant {
		switch {
		case d.own.done:
		case !changesSchema && !haveAKeyInCommon(d.restsOn, relinked):
			still = append(still, d)
		default:
			_, lives := w.meet(&d.rowChange, d.own)
			if d.restsOn = lives.RestsOn; lives.Shown.Meets(d.lives) {
				found = w.appendIfBeaten(found, d, lives)
			} else if lives.Hidden.Meets(d.lives) {
				still = append(still, d)
			}
		}
	}
	w.clashes.dormant = still
	return found, nil
}

// appendIfBeaten is for a dormant write whose life shows again.
func (w *overwriteWatch) appendIfBeaten(found []overwrite, d dormantWrite, lives tables.KeyLives) []overwrite {
	own, by := d.own.stamp.Pos, d.stamp.Pos
	if lives.Shown.Meets(d.own.lives) && w.supersedes(&d.rowChange, d.own) && !w.hadSeen(by, own) {
		found = append(found, overwrite{own, by})
		if w.isNews != nil && w.isNews(w.taken) {
			w.recaused[overwrite{own, by}] = true
		}
	}
	w.sweep(d.own.key)
	return found
}

func mayShowLives(table *schema.Table, c *op.RawChange) bool {
	for set := range c.Sets.All() {
		if table.IsConstrained(set.Column) {
			return true
		}
	}
	return c.Verb != op.Update || c.Tie != nil
}

func haveAKeyInCommon(few, many map[string]bool) bool {
	for key := range few {
		if many[key] {
			return true
		}
	}
	return false
}

// recallClashes asks the tables what a watch that has been resumed may have missed.
func (w *overwriteWatch) recallClashes() error {
	const mostRivals = 16 // of each change, the latest
	defer w.clashes.closeFinder()
	met := map[oplog.Pos][]*ownChange{} // by the operation that has a rival
	for _, own := range w.queue {
		if own.done || own.lives == "" || !w.view.Catalog.HasLives() || !w.mayHideRows(own.table) || w.finder() == nil {
			continue
		}
		isDivided, rivals, err := w.clashes.finder.Rivals(merge.RowKey{Table: own.table, Key: own.key}, own.lives, own.stamp.Time)
		w.clashes.mayExist, w.err = w.clashes.mayExist || isDivided, err
		rivals = slices.DeleteFunc(rivals, func(rival merge.Stamp) bool { return rival.Pos < own.stamp.Pos || rival.Pos > w.taken })
		for _, rival := range rivals[max(0, len(rivals)-mostRivals):] {
			met[rival.Pos] = append(met[rival.Pos], own)
		}
	}
	for _, p := range slices.Sorted(maps.Keys(met)) {
		byKey := map[string][]*ownChange{}
		for _, own := range slices.Compact(met[p]) {
			byKey[own.key] = append(byKey[own.key], own)
		}
		err := w.readChanges(p, func(table *schema.Table, raw *op.RawChange, stamp merge.Stamp) {
			for _, own := range byKey[string(raw.Key)] {
				change := w.decodeChange(table, raw, stamp)
				if meeting, lives := w.meet(&change, own); meeting == onlyOwnShows {
					w.noteDormant(dormantWrite{change, own, lives.RestsOn})
				}
			}
		})
		w.err = cmp.Or(w.err, err)
	}
	return w.err
}

// livesOf is the lives that a change begins or names.
func (w *overwriteWatch) livesOf(table *schema.Table, raw *op.RawChange, stamp merge.Stamp) op.Lives {
	return merge.LivesOf(raw, stamp.Place, table.HasLives(), func() op.ID { return w.log.ID(stamp.Pos) })
}
