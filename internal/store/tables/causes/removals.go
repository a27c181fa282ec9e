package causes

import (
	"cmp"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// An insert of a key that was used before must inherit neither the old row's children nor its
// counts. But whatever removed the old row may be a thief's work, and once that is cancelled, all
// must be as if the row had never gone. So the insert does not decide this. A delete ends the old
// row by itself. A cascade is recorded nowhere, so the insert carries a cause: the condition on
// verdicts under which the old row would be gone. The fold ends the old row only while that holds.
//
// This file works causes out, from the rows' histories. It believes no cause apart from the write
// that carries it. Replicas need not agree on any of this, since the result is signed. Each author
// has a share of its own in what is weighed, so that a thief's many writes crowd out nobody's.
// Where a bound is reached, a cause holds less often than it should, and so loses nothing.

// These bound what is weighed, however much a liar has written.
const (
	chainEnds       = 4       // of one author's writes to a slot, so many first and last ones are weighed singly
	mostLifts       = 4       // anchors by which one write could overtake another
	mostWeighings   = 1 << 15 // of a write, or one of its anchors, against another write to its row
	mostWork        = 1 << 22 // in one transaction: see isSpent
	mostShownLevels = 32      // above a row, up to which ancestors that show are asked about
	mostParents     = 10_000  // that are kept loaded
)

// A removals works out the causes for one transaction.
type removals struct {
	tables Tables
	writer uint64 // the tag of the transaction's author
	// authors has those of all the operations that the transaction has weighed.
	authors map[uint32]bool
	// endedHere holds while a change that the tables do not show yet ends the references of one kind to a row.
	endedHere func(row merge.RowKey, plain bool) condition
	// writtenHere reports whether such a change writes a row, which may then have another parent than the tables say.
	writtenHere func(row merge.RowKey) bool
	// isAhead says that such changes may have hidden ancestors which still show in the tables.
	isAhead bool
	// If mayHaveMoved is set, isAhead covers only the nearest ancestors, and the ancestors that cannot have moved.
	mayHaveMoved func(row merge.RowKey) bool

	parents map[merge.RowKey]*parentRow
	broken  map[reference]condition // by writes to the parent itself

	ancestry ancestry
	work     int // about how many endings have been weighed, and how many terms staysAfter has combined

}

// A loadedRow is a private copy of a row's merge state.
type loadedRow struct {
	merge.Row
	table   *schema.Table
	key     merge.RowKey
	inserts []merge.Insert
	moves   map[merge.Stamp]merge.Move // nil until staysAfter needs it

	weighings int // by staysAfter
}

// A reference is what a row points at under one foreign key.
type reference struct {
	parent merge.RowKey
	named  op.Seen
	plain  bool
}

// A parentRow is a row that references point at, with the writes that decide whether they hold.
type parentRow struct {
	*loadedRow
	endings    []ending
	lastDelete merge.Stamp // of the live ones
}

// An ending is a delete, or an insert of a key that had been used.
type ending struct {
	merge.Insert
	isDelete bool
	holds    condition // while it is live and, if its entry is op.Again, its cause holds
}

// A stretch is some of one author's writes, one after another, which are weighed as if they were the last.
type stretch struct{ first, last merge.Stamp }

// isSpent reports whether the transaction has had its share of work. From then on only the references
// that rows have now are weighed, and not those that another verdict would give them.
func (r *removals) isSpent() bool { return r.work > mostWork }

func (r *removals) load(k merge.RowKey) *loadedRow {
	row := &loadedRow{table: r.tables.Table(k.Table), key: k}
	r.tables.OK(row.Decode(r.tables.State(k)))
	inserts, err := row.Inserts(r.tables, r.tables)
	r.tables.OK(err)
	row.inserts = inserts
	return row
}

func (r *removals) termOf(t merge.Term) term {
	if t.Pos == 0 {
		return term{Term: t, isTrue: t.Cancelled}
	}
	t.Awaited = op.ID{}
	author := r.tables.Author(t.Pos)
	r.authors[author] = true
	return term{t, t.IsTrue(r.tables), author}
}

// live holds while the operation at p is live.
func (r *removals) live(p Pos) condition { return condition{{r.termOf(merge.Term{Pos: p})}} }

// isOwnAndLive reports whether the operation at p is live, and is the writer's.
func (r *removals) isOwnAndLive(p Pos) bool {
	return r.tables.Live(p) && r.tables.Origin(p).Author == r.writer
}

// cancelled holds while the operation at p is not live. It makes no provision for the writer's own
// live work, since a cut that cancels that cancels this insert too, and then its cause does not matter.
func (r *removals) cancelled(p Pos) condition {
	if r.isOwnAndLive(p) {
		return never
	}
	return condition{{r.termOf(merge.Term{Pos: p, Cancelled: true})}}
}

// allCancelled holds while none of some operations is live.
func (r *removals) allCancelled(ops []Pos) condition {
	c := always
	for _, p := range ops {
		c = c.and(r.cancelled(p))
	}
	return c
}

// stretches sums up some writes, and gives the result in the order of writes.
func (r *removals) stretches(writes []merge.Stamp) (stretches []stretch) {
	log := r.tables
	writes = slices.DeleteFunc(writes, func(w merge.Stamp) bool { return log.Author(w.Pos) == 0 })
	slices.SortFunc(writes, func(a, b merge.Stamp) int { return a.Compare(b, log) })
	chains := map[uint32][]merge.Stamp{}
	for _, w := range writes {
		author := log.Author(w.Pos)
		chains[author] = append(chains[author], w)
	}
	for chain := range maps.Values(chains) {
		lastLive := len(chain) - 1
		for lastLive >= 0 && !log.Live(chain[lastLive].Pos) {
			lastLive--
		}
		first := 0
		for i, w := range chain {
			if i < chainEnds || i >= len(chain)-chainEnds-1 || i == lastLive {
				stretches, first = append(stretches, stretch{chain[first], w}), i+1
			}
		}
	}
	slices.SortFunc(stretches, func(a, b stretch) int { return a.last.Compare(b.last, log) })
	return stretches
}

// stretchIsCancelled holds while the first and last writes of a stretch are not live.
func (r *removals) stretchIsCancelled(s stretch) condition {
	return r.cancelled(s.first.Pos).and(r.cancelled(s.last.Pos))
}

// eachIsCancelledOr holds while each of some writes is cancelled or gone. Of one author's
// writes, a later one must be gone only if the earlier ones are.
func (r *removals) eachIsCancelledOr(writes []merge.Stamp, gone func(merge.Stamp) condition) condition {
	c := always
	for _, s := range slices.Backward(r.stretches(writes)) {
		if len(c) == 0 {
			return never
		}
		c = c.and(gone(s.last).or(r.stretchIsCancelled(s)))
	}
	return c
}

func (r *removals) entries(row *loadedRow, slot int, effect merge.Effect) []merge.Entry {
	entries, err := row.Entries(r.tables, r.tables, slot, effect)
	r.tables.OK(err)
	return entries
}

func stampsOf(entries []merge.Entry) []merge.Stamp {
	stamps := make([]merge.Stamp, len(entries))
	for i, e := range entries {
		stamps[i] = e.Stamp
	}
	return stamps
}

// hidden holds while a reference, a UNIQUE value or a filter keeps a row from showing. It may hold
// too while the row does not exist.
func (r *removals) hidden(row *loadedRow) (c condition) {
	values := r.tables.Values(row.key, &row.Row)
	for i := range row.table.ForeignKeys {
		fk := foreignKey{&row.table.ForeignKeys[i], r.tables.Slot(row.table.ID, row.table.ForeignKeys[i].ID)}
		isOutsideKey := func(c int) bool { return row.table.Columns[c].Cell >= 0 }
		switch {
		case fk.Nulls():
		case slices.ContainsFunc(fk.Columns, isOutsideKey):
			c = c.or(r.hiddenByColumns(fk, row, values))
		default:
			c = c.or(r.hiddenByKey(fk, row, values))
		}
	}
	for u, takenBy := range r.tables.Losses(row.key, values) {
		if !row.Exists() {
			break
		}
		clash := always
		if takenBy != 0 {
			clash = r.live(takenBy)
		}
		c = c.or(clash.and(r.keepsValues(row, u.Columns)))
	}
	for _, filter := range row.table.Filters {
		if row.Exists() && !filter.Admits(values) {
			c = c.or(r.keepsValues(row, filter.Columns))
		}
	}
	return c
}

// A foreignKey is one of a table's, with the slot that holds what a row names for it.
type foreignKey struct {
	*schema.ForeignKey
	slot int
}

// prevailing holds while the condition does that goes with the last live write to set a slot.
// The first write needs no mention, since without that there would be no row.
func (r *removals) prevailing(row *loadedRow, slot int, of func(merge.Stamp) condition) (c condition) {
	writes := stampsOf(r.entries(row, slot, merge.Set))
	var reset merge.Stamp // an insert that lacks the slot, and so voids the writes before it
	if row.Exists() && !slices.Contains(writes, row.Winner(merge.Existence)) {
		reset = row.Winner(merge.Existence)
	}
	stretches := r.stretches(writes)
	lasts := lastsOf(stretches)
	owns, stays := make([]condition, len(lasts)), make([]condition, len(lasts))
	for i, write := range slices.Backward(lasts) { // The latest matter most, so they are weighed first.
		prevails := write == row.Winner(slot)
		if !reset.After(write, r.tables) && (prevails || !r.isSpent()) {
			owns[i], stays[i] = of(write), r.staysAfter(row, write, prevails, lasts[:i])
		}
	}
	for i, s := range stretches {
		own := owns[i].and(stays[i].or(c))
		switch {
		case i == 0:
			c = own
		case r.isOwnAndLive(s.last.Pos) && row.isInsert(s.last): // See cancelled. A move may have needed another grant.
			c = anyOf(guarded(r.termOf(merge.Term{Pos: s.last.Pos}), own, c))
		case s.first != s.last:
			c = choose(r.termOf(merge.Term{Pos: s.last.Pos}), own, c.and(r.cancelled(s.first.Pos)))
		default:
			c = choose(r.termOf(merge.Term{Pos: s.last.Pos}), own, c)
		}
	}
	return c
}

func (row *loadedRow) isInsert(write merge.Stamp) bool {
	return slices.ContainsFunc(row.inserts, func(insert merge.Insert) bool { return insert.Stamp == write })
}

func lastsOf(stretches []stretch) []merge.Stamp {
	lasts := make([]merge.Stamp, len(stretches))
	for i, s := range stretches {
		lasts[i] = s.last
	}
	return lasts
}

// staysAfter holds while a write follows those of some earlier ones that are live. It may owe
// that place to an anchor on a thief's write, and then loses it with the thief's revocation.
// The write that prevails now is always weighed, since the cause would not hold without it.
func (r *removals) staysAfter(row *loadedRow, write merge.Stamp, prevails bool, earlier []merge.Stamp) condition {
	log := r.tables
	if row.moves == nil {
		var err error
		row.moves, err = row.Moves(log, log)
		r.tables.OK(err)
	}
	move, isMoved := row.moves[write]
	if !isMoved {
		return always
	}
	if (row.weighings > mostWeighings || r.isSpent()) && !prevails {
		return never
	}
	follows := func(rival merge.Stamp, time int64) bool {
		row.weighings++
		write.Time = time
		return write.After(rival, log)
	}
	reach := map[uint32]int64{} // by author: the time that its writes give this one
	for _, hold := range move.Holds {
		author := log.Author(hold.Pos)
		reach[author] = max(reach[author], hold.To)
	}
	holds, rivalsAreBehind := slices.Clone(move.Holds), always
	for _, rival := range earlier {
		if !log.Live(rival.Pos) {
			continue
		}
		rivalsMove := row.moves[rival]
		rival = cmp.Or(rivalsMove.Signed, rival)
		// An anchor on the rival's own author is there to follow the rival, and lasts as long as that.
		least := max(move.Signed.Time, reach[log.Author(rival.Pos)])
		followsSigned := follows(rival, least)
		var lifts []Pos // the writes by which the rival's own anchors could put it ahead
		for _, hold := range rivalsMove.Holds {
			lifted := rival
			lifted.Time = hold.To
			if !follows(lifted, least) && !follows(lifted, reach[log.Author(hold.Pos)]) {
				lifts = append(lifts, hold.Pos)
				rival.Time = max(rival.Time, hold.To)
			}
		}
		if followsSigned && len(lifts) == 0 {
			continue
		}
		holds = slices.DeleteFunc(holds, func(hold merge.Hold) bool { return !follows(rival, hold.To) })
		isBehind := r.cancelled(rival.Pos)
		if followsSigned && len(lifts) <= mostLifts {
			isBehind = isBehind.or(r.allCancelled(lifts))
		}
		if r.isSpent() { // Alternatives multiply, so only what holds now is kept.
			rivalsAreBehind, isBehind = rivalsAreBehind.essence(), isBehind.essence()
		}
		r.work += len(isBehind) * rivalsAreBehind.terms()
		rivalsAreBehind = rivalsAreBehind.and(isBehind)
	}
	c := rivalsAreBehind
	for i := 0; i < len(holds) && !c.isCertain(); i++ {
		c = c.or(r.live(holds[i].Pos))
	}
	return c
}

// keepsValues holds while the same writes prevail in some columns of a row.
func (r *removals) keepsValues(row *loadedRow, columns []int) condition {
	c := always
	for _, column := range columns {
		declared := row.table.Columns[column]
		slot := r.tables.Slot(row.table.ID, declared.ID)
		if declared.Cell < 0 || declared.Counter || row.Winner(slot).Pos == 0 {
			continue
		}
		c = c.and(r.prevailing(row, slot, func(write merge.Stamp) condition {
			if write == row.Winner(slot) {
				return always
			}
			return never
		}))
	}
	return c
}

// hiddenByKey holds while no live insert of a row has a reference that holds, under a foreign key in its primary key.
func (r *removals) hiddenByKey(fk foreignKey, row *loadedRow, values []op.Value) condition {
	entries := r.entries(row, fk.slot, merge.Note)
	if len(entries) == 0 {
		return r.isBroken(fk, values, "")
	}
	if !slices.ContainsFunc(entries, func(e merge.Entry) bool { return e.Note != entries[0].Note }) {
		return r.isBroken(fk, values, op.Seen(entries[0].Note))
	}
	named := make(map[merge.Stamp]op.Seen, len(entries))
	var dots []op.Dot
	for _, e := range entries {
		named[e.Stamp] = op.Seen(e.Note)
		if r.tables.Live(e.Pos) {
			dots = named[e.Stamp].AppendDots(dots)
		}
	}
	namedNow := op.MakeSeen(dots...)
	return r.eachIsCancelledOr(stampsOf(entries), func(write merge.Stamp) condition {
		switch {
		case !r.isSpent():
			return r.isBroken(fk, values, named[write])
		case r.tables.Live(write.Pos):
			return r.isBroken(fk, values, namedNow)
		}
		return never
	})
}

// hiddenByColumns holds while the reference is broken that the last live write to a foreign key made.
func (r *removals) hiddenByColumns(fk foreignKey, row *loadedRow, values []op.Value) condition {
	t := row.table
	return r.prevailing(row, fk.slot, func(write merge.Stamp) condition {
		if write == row.Winner(fk.slot) {
			return r.isBroken(fk, values, op.Seen(row.Value(fk.slot, op.Value{}).Text()))
		}
		items := r.tables.Items(write, t.ID)
		if items == nil {
			return never
		}
		written := slices.Clone(values)
		var named op.Seen
		for _, it := range items {
			if it.Slot == fk.slot {
				named = op.Seen(it.Value.Text())
			}
			for _, column := range fk.Columns {
				if t.Columns[column].Cell >= 0 && r.tables.Slot(t.ID, t.Columns[column].ID) == it.Slot {
					written[column] = it.Value
				}
			}
		}
		return r.isBroken(fk, written, named)
	})
}

// isBroken holds while the reference does not that a row with these values makes.
func (r *removals) isBroken(fk foreignKey, values []op.Value, named op.Seen) condition {
	var key []op.Value
	for _, c := range fk.Columns {
		if values[c].Type() == op.TypeNull {
			return never
		}
		key = append(key, values[c])
	}
	ref := reference{merge.KeyOf(fk.Parent, key), named, fk.Plain()}
	endedHere := r.endedHere(ref.parent, ref.plain)
	if endedHere.isCertain() {
		return always
	}
	parent := r.parent(ref.parent)
	broken, found := r.broken[ref]
	if !found {
		broken = r.isNotAdmitted(parent, ref)
		r.broken[ref] = broken
	}
	broken = broken.or(endedHere)
	if parent.Shown && !r.mayBeHiddenHere(parent) && !r.mayHaveBeenRevived(parent) {
		return broken
	}
	return broken.or(r.hiddenAncestor(parent.key))
}

// mayBeHiddenHere reports whether a row that shows is worth asking about, for the sake of changes that the tables do not show yet.
func (r *removals) mayBeHiddenHere(parent *parentRow) bool {
	if !r.isAhead || r.mayHaveMoved == nil {
		return r.isAhead
	}
	return len(r.ancestry.path) < mostShownLevels && !r.mayHaveMoved(parent.key)
}

// mayHaveBeenRevived reports whether a row that shows is worth asking about all the same. Another
// author has entered it again, and once that is cancelled an earlier cascade may hide it.
func (r *removals) mayHaveBeenRevived(parent *parentRow) bool {
	isByAnother := func(e ending) bool { return !e.isDelete && r.tables.Live(e.Pos) && !r.isOwnAndLive(e.Pos) }
	return !r.isSpent() && len(r.ancestry.path) < mostShownLevels && slices.ContainsFunc(parent.endings, isByAnother) &&
		!r.writtenHere(parent.key)
}

func (r *removals) parent(key merge.RowKey) *parentRow {
	if parent := r.parents[key]; parent != nil {
		return parent
	}
	if r.parents == nil || len(r.parents) == mostParents {
		r.parents, r.broken = map[merge.RowKey]*parentRow{}, map[reference]condition{}
	}
	r.parents[key] = r.loadParent(key)
	return r.parents[key]
}

func (r *removals) loadParent(key merge.RowKey) *parentRow {
	log := r.tables
	parent := &parentRow{loadedRow: r.load(key)}
	deletes, err := parent.Deletes(log, log)
	r.tables.OK(err)

	// Each kind has its own share, so that an author's many inserts do not crowd out its deletes.
	byStamp := map[merge.Stamp]merge.Insert{}
	var kinds [op.Replace + 1][]merge.Stamp
	for _, insert := range parent.inserts {
		byStamp[insert.Stamp], kinds[insert.Entry] = insert, append(kinds[insert.Entry], insert.Stamp)
	}
	for _, s := range r.stretches(stampsOf(deletes)) {
		parent.endings = append(parent.endings, ending{merge.Insert{Stamp: s.last}, true, r.live(s.last.Pos)})
	}
	slices.Reverse(parent.endings) // The latest deletes are weighed first.
	for _, s := range append(r.stretches(kinds[op.Again]), r.stretches(kinds[op.Replace])...) {
		e := ending{Insert: byStamp[s.last], holds: r.live(s.last.Pos)}
		if e.Entry == op.Again {
			e.holds = e.holds.and(r.conditionOf(parent.Alternatives(e.Cause, log)))
		}
		parent.endings = append(parent.endings, e)
	}
	if i := slices.IndexFunc(parent.endings, func(e ending) bool { return e.isDelete && log.Live(e.Pos) }); i >= 0 {
		parent.lastDelete = parent.endings[i].Stamp
	}
	return parent
}

// isNotAdmitted holds while no insert of a parent stands that a reference names, and the parent is not in its first life.
func (r *removals) isNotAdmitted(parent *parentRow, ref reference) condition {
	log := r.tables
	var named, others []merge.Stamp
	for _, insert := range parent.inserts {
		switch {
		case merge.Covers(ref.named, insert.Stamp, log):
			named = append(named, insert.Stamp)
		case insert.Entry == op.First || insert.Entry == op.Replace && ref.plain:
			others = append(others, insert.Stamp)
		}
	}
	if parent.Exists() && len(parent.inserts) == 1 && len(named) == 1 && len(parent.endings) == 0 {
		return never // Without that one insert, a new child would be hidden as well.
	}
	var starts []alternative
	for _, e := range parent.endings {
		if len(others) > 0 && (e.Entry != op.Replace || !ref.plain) {
			starts = append(starts, r.live(e.Pos)...)
		}
	}
	ended := r.areEnded(parent, named, ref.plain)
	return ended.and(anyOf(append(starts, r.eachIsCancelledOr(others, func(merge.Stamp) condition { return never })...)))
}

// areEnded holds while each of some inserts of a parent is cancelled, or is ended for references of one kind.
//
// An ending that covers one insert covers the earlier ones too, unless they were concurrent. So each ending is
// taken once, at the latest insert up to which it covers them all, and an alternative seldom needs two.
func (r *removals) areEnded(parent *parentRow, inserts []merge.Stamp, plain bool) condition {
	stretches := r.stretches(inserts)
	lasts := lastsOf(stretches)
	origins := make([]op.Origin, len(lasts))
	for i, insert := range lasts {
		origins[i] = r.tables.Origin(insert.Pos)
	}
	covers := func(e ending, i int) bool {
		if e.isDelete {
			return e.After(lasts[i], r.tables)
		}
		return (e.Entry == op.Again || !plain) && e.Ends.Covers(origins[i])
	}
	r.work += len(parent.endings) * (len(lasts) + limit.CauseAlternatives)
	reaches := make([]int, len(parent.endings)) // how many of the earliest inserts each ending covers
	for j, e := range parent.endings {
		for reaches[j] < len(lasts) && covers(e, reaches[j]) {
			reaches[j]++
		}
	}
	var all []alternative
	laterAreGone := always
	for i := len(lasts) - 1; i >= 0 && len(laterAreGone) > 0; i-- {
		var ofAll, ofThis []alternative
		for j, e := range parent.endings {
			switch {
			case reaches[j] == i+1:
				ofAll = append(ofAll, r.ends(parent, e, lasts[:i+1])...)
			case reaches[j] < i && covers(e, i):
				ofThis = append(ofThis, r.ends(parent, e, lasts[i:i+1])...)
			}
		}
		all = append(all, laterAreGone.and(anyOf(ofAll))...)
		laterAreGone = laterAreGone.and(anyOf(append(ofThis, r.stretchIsCancelled(stretches[i])...)))
	}
	return anyOf(append(all, laterAreGone...))
}

// ends holds while an ending does end some inserts that it covers.
func (r *removals) ends(parent *parentRow, e ending, inserts []merge.Stamp) condition {
	if !e.isDelete {
		return e.holds
	}
	return e.holds.and(r.staysAfter(parent.loadedRow, e.Stamp, e.Stamp == parent.lastDelete, inserts))
}

func (r *removals) conditionOf(alternatives [][]merge.Term) condition {
	var possible []alternative
	for _, terms := range alternatives {
		a := make(alternative, len(terms))
		for i, t := range terms {
			a[i] = r.termOf(t)
		}
		if a, isPossible := a.inOrder(); isPossible {
			possible = append(possible, a)
		}
	}
	return anyOf(possible)
}

// spell gives a condition's operations their ids.
func (r *removals) spell(c condition) (cause op.Cause) {
	for _, a := range c {
		terms := make([]op.Term, len(a))
		for i, t := range a {
			terms[i] = op.Term{Op: t.Awaited, Cancelled: t.Cancelled}
			if t.Pos != 0 {
				terms[i].Op = r.tables.ID(t.Pos)
			}
		}
		cause = append(cause, terms)
	}
	return cause
}
