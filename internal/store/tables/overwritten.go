package tables

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"tidewatch.example/tidewatch/internal/core/conflict"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/pages"
)

// Each value of a live change has at most one replacer: the first live write to arrive that follows the change in the
// fold's order and gives the column another value, or that deletes the row, or that shows another row under the key.
// The change is overwritten by each replacer whose writer had not seen the change. A UNIQUE value that the row
// still has is replaced in the same way, by a claim for another row.
// The merge state keeps the writes to a dropped table or column, so a drop changes no answer.

// An Overwrite says that a write has replaced some of a change without having seen the change.
type Overwrite struct {
	By Pos
	// Since is the shortest length of the log at which that is so, under the present verdicts.
	Since Pos
}

// A Loss is what other devices have taken from one change.
type Loss struct {
	Overwrites []Overwrite
	// IsTotal says that every value of the change has a replacer, so that only a new verdict can change the answer.
	IsTotal bool
	// RestsOnNews says that the answer was read from an operation that is news.
	RestsOnNews bool
}

// Losses gives a Loss for each of some changes. IsNews picks out the operations whose verdicts the caller has yet to hear of.
// S must come from Flush. It is safe on any goroutine.
func Losses(ctx context.Context, s *State, log *oplog.Reader, changes []conflict.Spot, isNews func(Pos) bool, known KnownPasts) ([]Loss, error) {
	losses := make([]Loss, len(changes))
	err := onBriefFork(ctx, s, log, func(f *fold, _ *pages.Conn) {
		source := newConflictSource(f)
		source.seen = known
		byRow, tableOfRow := map[string][]int{}, map[string]*table{}
		for i, c := range changes {
			if t, key := source.contestedRowOf(c); t != nil && f.own.Live(c.Pos) {
				byRow[key], tableOfRow[key] = append(byRow[key], i), t
			}
		}
		// In the order of the log, so that a large operation is decoded once for all its rows.
		byFirstChange := func(a, b string) int { return cmp.Compare(byRow[a][0], byRow[b][0]) }
		for _, key := range slices.SortedFunc(maps.Keys(byRow), byFirstChange) {
			row := newContestedRow(source, tableOfRow[key], key, isNews)
			for _, i := range byRow[key] {
				if !f.db.ok(ctx.Err()) {
					return
				}
				losses[i] = row.lossOf(changes[i])
				losses[i].RestsOnNews = row.log.hasMetNews || isNews(changes[i].Pos)
			}
			source.trim()
		}
	})
	if err != nil {
		return nil, fmt.Errorf("look for overwritten writes: %w", err)
	}
	return losses, nil
}

// contestedRowOf is rowOfChange, but also finds a row of a table that has been dropped.
func (s *conflictSource) contestedRowOf(spot conflict.Spot) (_ *table, key string) {
	if t, key := s.rowOfChange(spot.Pos, spot.Place); t != nil || spot.Pos > s.fold.position {
		return t, key
	}
	o := s.read(spot.Pos)
	if o == nil || spot.Place >= len(o.rows) {
		return nil, ""
	}
	c := s.changeAt(o, spot.Place)
	t := &table{Table: c.Own, layout: s.fold.layoutOf(c.Own.ID), dropped: true}
	if t.layout == nil || s.fold.catalog.TableByID(t.ID) != nil || c.Own == c.Catalog.Names || s.fold.hides(t, c.Key) {
		return nil, ""
	}
	return t, string(t.layout.appendKey(nil, c.Key))
}

// A contest is one change, and the row in which it may have been replaced.
type contest struct {
	*contestedRow
	stamp  merge.Stamp
	raw    *op.RawChange
	lives  op.Lives
	author op.Key
	// own is the table as the change's catalog has it, and ownSlots has the slots of its columns.
	own      *schema.Table
	ownSlots []int
}

// unreplaced stands for the replacer of a value that has none. It comes after every other.
var unreplaced = Overwrite{Since: math.MaxUint64}

func firstOf(some ...Overwrite) Overwrite {
	return slices.MinFunc(some, func(a, b Overwrite) int { return cmp.Compare(a.Since, b.Since) })
}

func (r *contestedRow) lossOf(spot conflict.Spot) Loss {
	f, o := r.source.fold, r.source.read(spot.Pos)
	if o == nil {
		return Loss{}
	}
	change := r.source.changeAt(o, spot.Place)
	signed := merge.Stamp{Time: o.time + change.Lift, Depth: o.depth, Pos: spot.Pos, Place: spot.Place}
	stamp, err := r.row.Place(signed, change.Anchors, &f.own.archive, r.log)
	f.db.ok(asDamage(err))
	c := contest{contestedRow: r, stamp: stamp, raw: &o.rows[spot.Place], lives: change.Hosts, author: change.Author, own: change.Own}
	c.ownSlots = bind(c.own, r.table.layout.knownSlot).slots

	bySlot := c.replacers(r.itemsOf(stamp))
	replacers := slices.Collect(maps.Values(bySlot))
	loss := Loss{IsTotal: !slices.Contains(replacers, unreplaced)}
	for u, claim := range merge.Claims(change.Own, c.raw) {
		kept := unreplaced // until the row gives the value up
		for _, column := range u.Columns {
			kept = firstOf(kept, c.replacerOfColumn(bySlot, column))
		}
		if taker := c.takerOf(claim); taker.Since < kept.Since {
			replacers = append(replacers, taker)
		}
	}
	slices.SortFunc(replacers, func(a, b Overwrite) int { return cmp.Or(cmp.Compare(a.By, b.By), cmp.Compare(a.Since, b.Since)) })
	for _, replacer := range slices.CompactFunc(replacers, func(a, b Overwrite) bool { return a.By == b.By }) {
		if replacer != unreplaced && !c.isOwn(replacer.By) && !r.source.HasSeen(replacer.By, spot.Pos) {
			replacer.Since = max(replacer.Since, spot.Pos)
			loss.Overwrites = append(loss.Overwrites, replacer)
		}
	}
	return loss
}

func (c *contest) isOwn(p Pos) bool {
	log := c.source.fold.log
	return log.KeyOf(log.Entry(p).Author) == c.author
}

// replacers finds the replacer in each slot that the change writes.
func (c *contest) replacers(items []merge.Item) map[int]Overwrite {
	if c.raw.Verb == op.Delete {
		return map[int]Overwrite{merge.Existence: c.firstToDiffer(merge.Item{Slot: merge.Existence, Value: merge.Deleted})}
	}
	removal := c.deleter()
	removal = firstOf(removal, c.displacer(removal.Since))
	bySlot := map[int]Overwrite{}
	if c.raw.Verb == op.Insert {
		bySlot[merge.Existence] = removal
	}
	for _, it := range items {
		addsNothing := it.Effect == merge.Add && it.Value.Int() == 0
		if it.IsBlank || addsNothing || it.Slot < merge.FirstSlot || !slices.Contains(c.ownSlots, it.Slot) {
			continue
		}
		bySlot[it.Slot] = firstOf(removal, c.firstToDiffer(it))
		if it.Effect != merge.Set {
			bySlot[it.Slot] = firstOf(bySlot[it.Slot], c.restarter())
		}
	}
	return bySlot
}

// replacerOfColumn takes a column of the key too, whose value goes only with the row.
func (c *contest) replacerOfColumn(bySlot map[int]Overwrite, column int) Overwrite {
	for _, slot := range []int{c.ownSlots[column], merge.Existence} {
		if replacer, found := bySlot[slot]; found {
			return replacer
		}
	}
	return unreplaced
}

// firstToDiffer finds the first write to arrive that has made a slot show something else than an item of the change.
// Another device's write of the same value replaces nothing, but a replacer must then follow that write too.
func (c *contest) firstToDiffer(it merge.Item) Overwrite {
	first, holder := unreplaced, c.stamp
	for _, w := range c.writesTo(it, c.stamp).after(c.stamp, c.log) {
		if w.Pos > first.Since || c.source.fold.db.err != nil {
			break
		}
		if !w.After(holder, c.log) {
			continue
		}
		switch since, isInRow := c.inOneRowSince(w); {
		case !isInRow:
		case it.Effect == merge.Add || c.isOwn(w.Pos) || c.valueOf(w, it.Slot) != it.Value:
			first = firstOf(first, Overwrite{By: w.Pos, Since: since})
		default:
			holder = w.Stamp
		}
	}
	return first
}

// valueOf is what a write leaves in one of the change's slots.
func (c *contest) valueOf(w arrival, slot int) op.Value {
	for _, it := range c.itemsOf(w.Stamp) {
		if it.Slot == slot {
			return it.Value
		}
	}
	if column := slices.Index(c.table.slots, slot); column >= 0 {
		return c.table.Columns[column].Default
	}
	if column := slices.Index(c.ownSlots, slot); column >= 0 { // It has been dropped.
		return c.own.Columns[column].Default
	}
	return op.Value{}
}

// deleter finds the first delete to arrive that ends the change's life. The delete may precede an update, but not the insert that the update is of.
func (c *contest) deleter() Overwrite {
	before, _ := slices.BinarySearchFunc(c.inserts, c.stamp, func(insert merge.Insert, own merge.Stamp) int {
		return cmp.Or(insert.Compare(own, c.log), -1)
	})
	var begun merge.Stamp
	for _, insert := range slices.Backward(c.inserts[:before]) {
		if isOfItsLife := insert.Lives.Meets(c.lives); isOfItsLife {
			begun = insert.Stamp
			break
		}
		begun = cmp.Or(begun, insert.Stamp) // An orphan belongs to every life.
	}
	if deletes := c.deletes.after(begun, c.log); len(deletes) > 0 {
		return Overwrite{By: deletes[0].Pos, Since: deletes[0].Pos}
	}
	return unreplaced
}

// displacer finds the first insert to arrive, before a position, whose life showed under the key while the change's was hidden.
func (c *contest) displacer(before Pos) Overwrite {
	if !c.row.IsDivided() {
		return unreplaced
	}
	first := unreplaced
	wasHiddenOnArrival := sync.OnceValue(func() bool { return c.meet("", c.stamp.Pos).hidesOwn })
	for _, insert := range c.inserts {
		if insert.Pos >= min(before, first.Since) || !c.mayBeApart(insert.Lives, insert.Pos) {
			continue
		}
		if insert.Pos < c.stamp.Pos && !wasHiddenOnArrival() {
			continue
		}
		if met := c.meet(insert.Lives, max(insert.Pos, c.stamp.Pos)); met.hidesOwn && met.showsOther {
			first = Overwrite{By: insert.Pos, Since: insert.Pos}
		}
	}
	return first
}

// restarter finds the insert of rules 1 at which the row's counters have started again from 0, if that follows the change.
func (c *contest) restarter() Overwrite {
	birth := c.row.Birth()
	if !birth.After(c.stamp, c.log) {
		return unreplaced
	}
	c.log.latest = birth.Pos
	ended, err := c.row.Ended(&c.source.fold.own.archive, c.log)
	if !c.source.fold.db.ok(asDamage(err)) || ended == "" {
		return unreplaced
	}
	return Overwrite{By: birth.Pos, Since: c.log.latest}
}

// takerOf finds the first write to arrive that has taken one of the change's UNIQUE values for another row.
func (c *contest) takerOf(claim merge.Claim) Overwrite {
	holder := merge.ClaimStamp(c.stamp)
	for _, w := range c.claimsTo(claim).after(holder, c.log) {
		o := c.source.read(w.Pos)
		switch {
		case o == nil || !w.After(holder, c.log):
		case c.isOwn(w.Pos) || string(o.rows[w.Place].Key) != string(c.raw.Key):
			return Overwrite{By: w.Pos, Since: w.Pos}
		default:
			holder = w.Stamp
		}
	}
	return unreplaced
}

// inOneRowSince says whether a later write is in the change's row, and from which length of the log.
// A write to a life that was hidden on arrival is in the row only once both lives show.
func (c *contest) inOneRowSince(w arrival) (since Pos, isInRow bool) {
	if !c.mayBeApart(w.lives, w.Pos) {
		return w.Pos, true
	}
	met := c.meet(w.lives, max(w.Pos, c.stamp.Pos))
	if !met.showsOwn || !met.hidesOther {
		return w.Pos, true
	}
	const mostSteps = 64 // Of a busier row, only the present is judged after those.
	for step := 0; met.next != 0 && (met.showsOwn || met.hidesOwn) && (met.showsOther || met.hidesOther); step++ {
		if since = met.next; step == mostSteps {
			since = c.source.fold.position
		}
		if met = c.meet(w.lives, since); met.showsOwn && met.showsOther {
			return since, true
		}
	}
	return 0, false
}

// mayBeApart reports whether another device's write to some lives can be in another row than the change.
func (c *contest) mayBeApart(lives op.Lives, p Pos) bool {
	if c.lives == "" || lives == "" || lives.Meets(c.lives) || c.isOwn(p) {
		return false
	}
	then := c.source.fold.view.CatalogUpTo(max(p, c.stamp.Pos)).TableByID(c.table.ID)
	return then != nil && then.MayHideRows()
}

// A meeting says what became of the change's lives and another write's. A life that is deleted neither shows nor is hidden.
type meeting struct {
	showsOwn, hidesOwn, showsOther, hidesOther bool
	// next is the first later operation that can change the outcome, or 0.
	next Pos
}

// meet judges the lives as they were when the log had a length, but under the present verdicts.
func (c *contest) meet(other op.Lives, length Pos) meeting {
	catalog := c.source.fold.view.CatalogUpTo(length)
	if catalog.TableByID(c.table.ID) == nil {
		return meeting{}
	}
	names := slices.AppendSeq(slices.Collect(c.lives.All()), other.All())
	held := &logPrefix{log: c.log, end: length, next: c.source.fold.view.SchemaChangeAfter(length)}
	shown, hidden := c.source.scan.Divide(catalog, held, c.table.ID, op.ReadValues(nil, c.raw.Key), names)
	met := meeting{showsOwn: shown.Meets(c.lives), showsOther: shown.Meets(other), next: held.next}
	met.hidesOwn = !met.showsOwn && hidden.Meets(c.lives)
	met.hidesOther = !met.showsOther && hidden.Meets(other)
	return met
}
