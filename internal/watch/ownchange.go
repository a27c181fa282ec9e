package watch

import (
	"crypto/sha256"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// This file says what an overwriteWatch remembers of this device's changes, and what a later change takes from them.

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
	// isModest says that the change gives no value to the columns that it does not list.
	isModest bool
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

// appendOverwritten appends the operations of this device's whose writes to the same row a change beats.
func (w *overwriteWatch) appendOverwritten(beaten []oplog.Pos, table *schema.Table, raw *op.RawChange, stamp merge.Stamp) []oplog.Pos {
	owns := w.byKey[string(raw.Key)]
	if len(owns) == 0 {
		return beaten
	}
	change := w.decodeChange(table, raw, stamp)
	cascade := w.cascadeBefore(raw.Cause, stamp.Pos)
	for _, watched := range owns {
		own := watched
		if w.isTentative(stamp, watched) {
			own = new(*watched)
			own.columns = slices.Clone(watched.columns)
		}
		switch met, lives := w.meet(&change, own); met {
		case onlyOwnShows:
			w.noteDormant(dormantWrite{change, own, lives.RestsOn})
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

func (w *overwriteWatch) decodeChange(table *schema.Table, raw *op.RawChange, stamp merge.Stamp) rowChange {
	change := rowChange{stamp: stamp, table: table.ID, verb: raw.Verb, lives: w.livesOf(table, raw, stamp), source: raw.Source}
	if raw.Verb == op.Insert {
		change.opening = stamp.Pos
	}
	change.isModest = merge.IsModest(table, raw)
	blanks := merge.BlanksOf(table, raw)
	for set := range raw.Sets.All() {
		if set.Add && set.Value.Int() == 0 || blanks.Has(set.Column) {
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
	if c.verb != op.Insert || c.isModest || table == nil {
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
