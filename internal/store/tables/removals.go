package tables

import (
	"cmp"
	"math"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// An insert of a key that was used before must inherit neither the old row's children nor its
// counts. But whatever removed the old row may be a thief's work, and once that is cancelled, all
// must be as if the row had never gone. So the insert does not decide this. A delete ends the old
// row by itself. A cascade is recorded nowhere, so the insert carries a cause: the condition on
// verdicts under which the old row would be gone. The fold ends the old row only while that holds.
//
// This file works causes out, from the rows' present state and their histories. It remembers
// nothing of how they came about, and it believes no cause apart from the write that carries it.
// Replicas need not agree on any of this, since the result is signed.

// These bound what is weighed for one row, however much a liar has written.
const (
	mostEntries   = 256    // of the live writes to one slot, and of the cancelled ones
	mostPointers  = 8      // of the writes that set one foreign key
	mostWitnesses = 4      // authors
	mostAncestors = 10_000 // hidden rows above it
	mostOpBytes   = 8 << 20
	mostLongLanes = 256
)

// A removals works out the causes for one transaction.
type removals struct {
	fold *fold
	// thorough asks for causes that also allow for a thief's having written to a row that
	// an honest cascade had removed. They mention more operations.
	thorough bool
	// endedHere reports whether a change that the tables do not show yet ends the references to a row.
	endedHere func(stampKey) bool

	ids     map[Pos]op.ID // the operations that spell has mentioned
	parents map[reference]parentState

	// These belong to hiddenAncestor.
	ancestors map[string]condition
	stack     []string       // the rows whose cycles are not yet complete
	heights   map[string]int // of those, in stack
	lowest    int            // the least height that the present row is known to reach

	ops     map[Pos]rowsOp
	opBytes int

	// longLanes keeps what entries has had to search for, since many children may ask about one parent.
	longLanes map[lane][]merge.Entry
}

// A lane is the writes that had one effect on one slot of a row.
type lane struct {
	key    string
	slot   int
	effect merge.Effect
}

// A loadedRow is a private copy of a row's merge state.
type loadedRow struct {
	merge.Row
	table *table
	key   string
}

// A reference is what a row points at under one foreign key. Its parent is empty if that is nothing.
type reference struct {
	parent string
	named  uint32
	plain  bool
	// endedAfter, unless it is zero, says that any generation which the log has after this position ends
	// the reference, whatever that names.
	endedAfter Pos
}

// A parentState is what a reference finds at its parent.
type parentState struct {
	ended  condition  // by a write to the parent itself
	hidden *loadedRow // the parent, unless it shows
}

// A pointer is a write that sets a foreign key.
type pointer struct {
	by merge.Stamp
	reference
}

// load is nil for a row that nobody has mentioned. Key is without the table's number.
func (r *removals) load(t *table, key string) *loadedRow {
	key = string(t.layout.appendKey(nil, nil)) + key
	state := r.fold.rows.peek(key)
	mayHaveChildren := len(t.children) > 0 && r.fold.referenced.mayHave([]byte(key))
	if len(state) == 0 && !mayHaveChildren {
		return nil
	}
	row := &loadedRow{table: t, key: key}
	r.fold.db.ok(asDamage(row.Decode(state)))
	return row
}

func (row *loadedRow) values() []op.Value {
	return row.table.values(nil, decodeKey(nil, []byte(row.key)), &row.Row)
}

// spell gives a condition as the operation will carry it.
func (r *removals) spell(c condition) (cause op.Cause) {
	for _, a := range c {
		terms := make([]op.Term, len(a))
		for i, term := range a {
			if r.ids == nil {
				r.ids = map[Pos]op.ID{}
			}
			if _, found := r.ids[term.Pos]; !found {
				r.ids[term.Pos] = r.fold.log.ID(term.Pos)
			}
			terms[i] = op.Term{Op: r.ids[term.Pos], Cancelled: term.Cancelled}
		}
		cause = append(cause, terms)
	}
	return cause
}

// causeFor is the cause for an insert of a row that does not show.
func (r *removals) causeFor(row *loadedRow) condition {
	if !r.wasEverMade(row) {
		return r.planted(row)
	}
	return r.outlivedDelete(row).or(r.hidden(row, r.witnesses))
}

// liveGeneration is the greatest generation that a live write to a row carries, if no child names a
// greater one. Writers who hold different cancelled writes agree on it.
func (r *removals) liveGeneration(row *loadedRow) (generation uint32, isEnough bool) {
	entries := r.entries(row, merge.Generation, merge.Raise)
	for _, e := range entries {
		if r.fold.own.Live(e.Pos) {
			generation = max(generation, uint32(e.Value.Int()))
		}
	}
	if r.mayLackLive(entries) || generation == math.MaxUint32 {
		return 0, false
	}
	children, areMore := r.children(row, generation+1)
	return generation, len(children) == 0 && !areMore
}

// wasEverMade reports whether a row has had an insert or a delete, even a cancelled one.
func (r *removals) wasEverMade(row *loadedRow) bool {
	return row.Winner(merge.Existence).Pos != 0 || len(r.entries(row, merge.Existence, merge.Set)) > 0
}

// planted holds while a row that was never made has counts or children. Only a liar can have given it those.
func (r *removals) planted(row *loadedRow) (c condition) {
	var writes []Pos
	for _, column := range row.table.hashOrder {
		if row.table.Columns[column].Counter {
			slot := row.table.slots[column]
			for _, e := range slices.Concat(r.entries(row, slot, merge.Add), r.entries(row, slot, merge.Set)) {
				writes = append(writes, e.Pos)
			}
		}
	}
	children, _ := r.children(row, 0)
	return r.anyLive(append(writes, children...))
}

// lacksOnlyInsert reports, of a row that does not show and has no cause that holds, whether no delete has ended it either.
func (r *removals) lacksOnlyInsert(row *loadedRow) bool {
	return r.wasEverMade(row) && r.lastDelete(row).Pos == 0
}

// lastDelete is the delete that has removed a row. It is zero if the row exists, or lacks
// only an insert that has been cancelled.
func (r *removals) lastDelete(row *loadedRow) merge.Stamp {
	last := row.Winner(merge.Existence)
	if row.Exists() || last.Pos == 0 {
		return merge.Stamp{}
	}
	for _, e := range r.entries(row, merge.Existence, merge.Set) {
		if e.Pos >= firstProvisional || !e.After(last, r.fold.own) {
			continue
		}
		if _, change := r.changeOf(e.Stamp); change != nil && change.Verb == op.Insert {
			return merge.Stamp{}
		}
	}
	return last
}

// outlivedDelete holds while a row is deleted, and has references that the delete has not
// ended. Those name the generation of a concurrent write, or are lies.
func (r *removals) outlivedDelete(row *loadedRow) (c condition) {
	last := r.lastDelete(row)
	if last.Pos == 0 {
		return never
	}
	var generation uint32
	for _, e := range r.entries(row, merge.PlainGeneration, merge.Raise) {
		if e.Stamp == last {
			generation = uint32(e.Value.Int())
		}
	}
	if generation == 0 {
		return whileLive(last.Pos) // it ends nothing by itself
	}
	children, _ := r.children(row, generation)
	// Children that this replica does not hold may name the generation of any other write.
	if len(row.table.children) > 0 {
		c = r.raisedAbove(row, merge.Generation, reference{named: generation - 1}, last)
	}
	return whileLive(last.Pos).and(c.or(r.anyLive(children)))
}

// hidden holds while a reference, a UNIQUE value or a filter keeps a row from showing. Held gives the
// condition that the row has anything to inherit, if all but its first write are cancelled.
func (r *removals) hidden(row *loadedRow, held func(*loadedRow) condition) (c condition) {
	values := row.values()
	for _, fk := range row.table.parents {
		if !fk.Nulls() {
			c = c.or(r.hiddenBy(fk, row, values, held))
		}
	}
	for _, u := range row.table.uniques {
		lost, takenBy := r.fold.lost(u, row.key, values)
		if !lost || u.nulls != nil || !row.Exists() {
			continue
		}
		clash := always
		if takenBy != 0 {
			clash = whileLive(takenBy)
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

// keepsValues holds while some columns of a row have the values that they have now.
func (r *removals) keepsValues(row *loadedRow, columns []int) condition {
	c := always
	for _, column := range columns {
		if row.table.Columns[column].Cell >= 0 {
			slot := row.table.slots[column]
			c = c.and(r.stillSet(row, slot)).and(r.notOvertaken(row, slot, pointer{by: row.Winner(slot)}))
		}
	}
	return c
}

// stillSet holds while a slot keeps its value. The only live write to set it needs no
// mention, since without that write there would be no row.
func (r *removals) stillSet(row *loadedRow, slot int) condition {
	winner := row.Winner(slot)
	entries := r.entries(row, slot, merge.Set)
	isEarlier := func(e merge.Entry) bool { return e.Pos != winner.Pos && r.fold.own.Live(e.Pos) }
	if winner.Pos != 0 && (r.mayLackLive(entries) || slices.ContainsFunc(entries, isEarlier)) {
		return whileLive(winner.Pos)
	}
	return always
}

// notOvertaken holds until a cancelled write is revived that would prevail over another in a slot. A thief can
// remove a row by revoking whoever gave it its parent, and that revocation falls with the thief.
func (r *removals) notOvertaken(row *loadedRow, slot int, over pointer) condition {
	var writes []Pos
	for _, e := range r.entries(row, slot, merge.Set) {
		if row.Winner(slot).Pos != 0 && e.After(over.by, r.fold.own) {
			writes = append(writes, e.Pos)
		}
	}
	for _, e := range r.entries(row, slot, merge.Raise) {
		if row.Winner(merge.Existence).Pos != 0 && e.Value.Int() > int64(over.named) {
			writes = append(writes, e.Pos)
		}
	}
	writes = slices.DeleteFunc(writes, func(p Pos) bool { return p >= firstProvisional || r.fold.own.Live(p) })
	firsts, _ := byAuthor(r.fold.log, writes, func(p Pos) Pos { return p })
	c := always
	for _, p := range firsts[:min(len(firsts), mostWitnesses)] {
		c = c.and(whileCancelled(p))
	}
	return c
}

// hiddenBy holds while one foreign key of a row is broken. Which parent that
// names depends on which of the writes that set it are live.
func (r *removals) hiddenBy(fk *foreignKey, row *loadedRow, values []op.Value, held func(*loadedRow) condition) (c condition) {
	if !r.thorough {
		present := presentPointer(fk, row, values)
		c = r.isBroken(fk, present.reference).and(r.notOvertaken(row, fk.slot, present))
		if fk.isInKey() {
			return c
		}
		return r.stillSet(row, fk.slot).and(c)
	}
	pointers, isAll := r.pointers(fk, row, values)
	if len(pointers) == 0 {
		return never
	}
	broken := make([]condition, len(pointers))
	for i, p := range pointers {
		broken[i] = r.isBroken(fk, p.reference).and(r.notOvertaken(row, fk.slot, p))
	}
	if first := len(pointers) - 1; isAll {
		c = broken[first]
		if len(c) > 0 {
			if inherits := held(row); len(inherits)*c.countHolding() <= limit.CauseAlternatives/2 {
				c = inherits.and(c)
			}
		}
		pointers = pointers[:first]
	}
	for i, p := range slices.Backward(pointers) {
		c = choose(p.by.Pos, broken[i], c)
	}
	return c
}

func (fk *foreignKey) isInKey() bool {
	return !slices.ContainsFunc(fk.Columns, func(c int) bool { return fk.child.Columns[c].Cell >= 0 })
}

func presentPointer(fk *foreignKey, row *loadedRow, values []op.Value) pointer {
	return pointer{row.Winner(fk.slot), referenceOf(fk, values, row.Named(fk.slot))}
}

func referenceOf(fk *foreignKey, values []op.Value, named uint32) reference {
	parent, points := fk.parentKey(nil, values)
	if !points {
		return reference{}
	}
	return reference{parent: string(parent), named: named, plain: fk.Plain()}
}

// pointers lists the live writes that set a foreign key, from the one that prevails, and reports
// whether those are all. If there is none, it gives the cancelled write that would prevail.
func (r *removals) pointers(fk *foreignKey, row *loadedRow, values []op.Value) (pointers []pointer, isAll bool) {
	slot := fk.slot
	if fk.isInKey() {
		slot = merge.Existence
	}
	entries := r.entries(row, slot, merge.Set)
	isAll = !r.mayLackLive(entries)
	present := presentPointer(fk, row, values)
	if len(entries) == 1 && row.Exists() {
		return []pointer{present}, true
	}
	slices.SortFunc(entries, func(a, b merge.Entry) int { return b.Compare(a.Stamp, r.fold.own) })
	for _, live := range []bool{true, false} {
		for _, e := range entries {
			if r.fold.own.Live(e.Pos) != live || e.Pos >= firstProvisional {
				continue
			}
			if len(pointers) == mostPointers {
				isAll = false
				break
			}
			if p, sets := r.pointerOf(fk, e.Stamp, values); sets {
				pointers = append(pointers, p)
			}
		}
		if fk.isInKey() {
			slices.SortStableFunc(pointers, func(a, b pointer) int { return cmp.Compare(b.named, a.named) })
		}
		if len(pointers) > 0 && !live && present.by.Pos == 0 {
			pointers[0].endedAfter = r.lastLiveWrite(row) // What a thief named proves nothing.
			return pointers[:1], true
		}
		if len(pointers) > 0 || present.by.Pos != 0 {
			break
		}
	}
	if present.by.Pos != 0 && (len(pointers) == 0 || pointers[0].reference != present.reference) {
		pointers = slices.Insert(pointers, 0, present) // it was recorded long ago
	}
	return pointers, isAll
}

// lastLiveWrite is the position of the live write that the log has last, or zero. No later operation is in its past.
func (r *removals) lastLiveWrite(row *loadedRow) Pos { return slices.Max(append(r.liveWrites(row), 0)) }

// liveWrites lists the live operations that have written to a row. It reads the whole history,
// or else a thief could write so often that it seemed to have had honest company.
func (r *removals) liveWrites(row *loadedRow) (writes []Pos) {
	var previous Pos
	err := row.Since(&r.fold.own.archive, 0, func(write merge.Stamp, _ merge.Item) {
		if write.Pos != previous && r.fold.own.Live(write.Pos) {
			writes = append(writes, write.Pos)
		}
		previous = write.Pos
	})
	r.fold.db.ok(asDamage(err))
	return writes
}

// changeOf reads a write from the log, with its table as its author had that. It gives nil after an error.
func (r *removals) changeOf(write merge.Stamp) (*schema.Table, *op.RawChange) {
	f := r.fold
	o, found := r.ops[write.Pos]
	if !found {
		var err error
		o, err = read(f.log, f.view, write.Pos)
		f.db.ok(err)
		if r.ops == nil || r.opBytes > mostOpBytes {
			r.ops, r.opBytes = map[Pos]rowsOp{}, 0
		}
		r.ops[write.Pos] = o
		r.opBytes += o.bytes
	}
	if write.Place >= len(o.rows) {
		return nil, nil
	}
	change := &o.rows[write.Place]
	return o.catalog.TableByNumber(change.Table), change
}

// pointerOf is what a write made of a foreign key. Values has the row's key.
func (r *removals) pointerOf(fk *foreignKey, write merge.Stamp, values []op.Value) (_ pointer, sets bool) {
	t := fk.child
	own, change := r.changeOf(write)
	if change == nil || change.Verb == op.Delete {
		return pointer{}, false
	}
	items, _ := bind(own, t.layout.knownSlot).appendItems(nil, change, "")
	values = slices.Clone(values)
	var named uint32
	for _, it := range items {
		if it.Slot == fk.slot {
			named = uint32(it.Value.Int())
		}
		for _, column := range fk.Columns {
			if t.Columns[column].Cell >= 0 && t.slots[column] == it.Slot {
				values[column] = it.Value
			}
		}
	}
	return pointer{write, referenceOf(fk, values, named)}, true
}

// isBroken holds while a reference has been ended. One whose parent has only lost its insert has
// not: it holds again when somebody enters that parent.
func (r *removals) isBroken(fk *foreignKey, ref reference) condition {
	if ref.parent == "" {
		return never
	}
	if r.endedHere(stampKey{fk.Parent, ref.parent[keyPrefix:]}) {
		return always
	}
	parent, found := r.parents[ref]
	if !found {
		parent = r.findParent(fk.parent, ref)
		if r.parents == nil {
			r.parents = map[reference]parentState{}
		}
		r.parents[ref] = parent
	}
	if parent.hidden == nil {
		return parent.ended
	}
	return parent.ended.or(r.hiddenAncestor(parent.hidden))
}

func (r *removals) findParent(t *table, ref reference) (state parentState) {
	parent := r.load(t, ref.parent[keyPrefix:])
	if parent == nil || !r.wasEverMade(parent) {
		return parentState{ended: always} // The reference is a lie.
	}
	slot := merge.Generation
	if ref.plain {
		slot = merge.PlainGeneration
	}
	state.ended = r.raisedAbove(parent, slot, ref, merge.Stamp{})
	if last := r.lastDelete(parent).Pos; last != 0 {
		state.ended = whileLive(last).or(state.ended)
	}
	if !parent.Shown {
		state.hidden = parent
	}
	return state
}

// hiddenAncestor is hidden, worked out once for each row. Rows in a cycle hide one another, and so share
// one condition. It finds those by Tarjan's algorithm.
func (r *removals) hiddenAncestor(row *loadedRow) condition {
	if c, found := r.ancestors[row.key]; found {
		return c
	}
	if height, found := r.heights[row.key]; found {
		r.lowest = min(r.lowest, height)
		return never
	}
	height, outer := len(r.stack), r.lowest
	if height == mostAncestors {
		return always
	}
	if r.ancestors == nil {
		r.ancestors, r.heights = map[string]condition{}, map[string]int{}
	}
	r.stack = append(r.stack, row.key)
	r.heights[row.key], r.lowest = height, height
	c := r.hidden(row, func(*loadedRow) condition { return always })
	if r.lowest == height {
		for _, key := range r.stack[height:] {
			r.ancestors[key] = c
			delete(r.heights, key)
		}
		r.stack = r.stack[:height]
	}
	r.lowest = min(r.lowest, outer)
	return c
}

// raisedAbove holds while one of a row's generations ends a reference, by any write but one.
func (r *removals) raisedAbove(row *loadedRow, slot int, ref reference, except merge.Stamp) (c condition) {
	entries := r.entries(row, slot, merge.Raise)
	winner := row.Winner(slot)
	if winner.Pos != 0 && !slices.ContainsFunc(entries, func(e merge.Entry) bool { return e.Stamp == winner }) {
		entries = append(entries, merge.Entry{Stamp: winner, Item: merge.Item{Value: row.Value(slot, op.Int(0))}})
	}
	var live, cancelled []merge.Entry
	for _, e := range entries {
		ends := e.Value.Int() > int64(ref.named) || ref.endedAfter != 0 && e.Pos > ref.endedAfter
		switch {
		case !ends || e.Stamp == except || e.Pos >= firstProvisional:
		case r.fold.own.Live(e.Pos):
			live = append(live, e)
		case r.thorough:
			cancelled = append(cancelled, e)
		}
	}
	position := func(e merge.Entry) Pos { return e.Pos }
	firsts, others := byAuthor(r.fold.log, live, position)
	for i, e := range append(firsts, others...) {
		isEnough := i >= limit.CauseAlternatives/2 || i >= len(firsts) && !r.thorough
		if isEnough && c.holdsNow() {
			break
		}
		c = c.or(whileLive(e.Pos).and(r.conditionOf(e.Cause)))
	}
	// An honest delete may be cancelled only for as long as a thief's revocation stands.
	firsts, _ = byAuthor(r.fold.log, cancelled, position)
	for _, e := range firsts[:min(len(firsts), mostWitnesses)] {
		c = c.or(onceRevived(e.Pos).and(r.conditionOf(e.Cause)))
	}
	return c
}

func (r *removals) conditionOf(cause merge.Cause) (c condition) {
	if cause == "" {
		return always
	}
	for _, terms := range cause.Alternatives() {
		a := make(alternative, len(terms))
		for i, t := range terms {
			a[i] = term{t, t.IsTrue(r.fold.own)}
		}
		c = c.or(condition{a})
	}
	return c
}

// witnesses holds while a row has a live write or a live child, and so anything to inherit. Without
// it, a thief could plant a row under an old generation of a parent, and so make the first true
// inserts of that row end one another.
func (r *removals) witnesses(row *loadedRow) condition {
	writes, areMore := r.children(row, 0)
	if areMore {
		return always
	}
	writes = slices.DeleteFunc(writes, func(p Pos) bool { return !r.fold.own.Live(p) })
	firsts, _ := byAuthor(r.fold.log, append(writes, r.liveWrites(row)...), func(p Pos) Pos { return p })
	if len(firsts) > mostWitnesses {
		return always
	}
	return r.anyLive(firsts)
}

// anyLive holds while any of some operations is live.
func (r *removals) anyLive(positions []Pos) (c condition) {
	positions = slices.DeleteFunc(positions, func(p Pos) bool { return !r.fold.own.Live(p) })
	firsts, others := byAuthor(r.fold.log, positions, func(p Pos) Pos { return p })
	if r.thorough {
		firsts = append(firsts, others...)
	}
	for _, p := range firsts[:min(len(firsts), limit.CauseAlternatives)] {
		c = c.or(whileLive(p))
	}
	return c
}

// byAuthor sorts writes, and parts each author's first from the others. A cut keeps the start
// of a chain, so an author's first write is the last to be cancelled.
func byAuthor[W any](log *oplog.Reader, writes []W, pos func(W) Pos) (firsts, others []W) {
	slices.SortFunc(writes, func(a, b W) int { return cmp.Compare(pos(a), pos(b)) })
	seen := map[oplog.Author]bool{}
	for _, w := range writes {
		author := log.Entry(pos(w)).Author
		if seen[author] {
			others = append(others, w)
		} else {
			firsts = append(firsts, w)
		}
		seen[author] = true
	}
	return firsts, others
}

// children lists the writes that make existing rows wait for this one, naming at least a generation.
// It reports whether there may be more: too many, or in a group, which the root cannot mention.
func (r *removals) children(row *loadedRow, least uint32) (writes []Pos, areMore bool) {
	const someWaiting literal = `SELECT child FROM _tw_waiting WHERE parent = ? AND plain IN (0, 1) AND named >= ? LIMIT ?`
	f := r.fold
	if len(row.table.children) == 0 {
		return nil, false
	}
	var keys []string
	f.db.each(someWaiting, func(s *sqlite3.Stmt) {
		keys = append(keys, string(s.ColumnRawBlob(0)))
	}, blobOf(row.key), op.Int(int64(least)), op.Int(mostEntries))
	for _, key := range keys {
		for _, fk := range row.table.children {
			if fk.child.layout.Number != tableNumber([]byte(key)) {
				continue
			}
			child := r.load(fk.child, key[keyPrefix:])
			if child == nil || !child.Exists() {
				continue
			}
			ref := referenceOf(fk, child.values(), child.Named(fk.slot))
			switch {
			case ref.parent != row.key || ref.named < least:
			case inGroups(fk.child.Table) && !inGroups(row.table.Table):
				areMore = true
			default:
				writes = append(writes, cmp.Or(child.Winner(fk.slot).Pos, child.Winner(merge.Existence).Pos))
			}
		}
	}
	return writes, areMore || len(keys) == mostEntries
}

// entries lists the last writes that had an effect on a slot. Cancelled ones crowd out none that is live.
func (r *removals) entries(row *loadedRow, slot int, effect merge.Effect) []merge.Entry {
	name := lane{row.key, slot, effect}
	if entries, found := r.longLanes[name]; found {
		return slices.Clone(entries)
	}
	search := func(isWanted func(merge.Stamp) bool) []merge.Entry {
		entries, err := row.Entries(&r.fold.own.archive, r.fold.own, slot, effect, mostEntries, isWanted)
		r.fold.db.ok(asDamage(err))
		return entries
	}
	entries := search(func(merge.Stamp) bool { return true })
	if len(entries) < mostEntries || r.mayLackLive(entries) {
		return entries
	}
	isLive := func(write merge.Stamp) bool { return r.fold.own.Live(write.Pos) }
	entries = slices.DeleteFunc(entries, func(e merge.Entry) bool { return isLive(e.Stamp) })
	entries = append(entries, search(isLive)...)
	if r.longLanes == nil || len(r.longLanes) == mostLongLanes {
		r.longLanes = map[lane][]merge.Entry{}
	}
	r.longLanes[name] = entries
	return slices.Clone(entries)
}

// mayLackLive reports whether a result of entries has so many live writes that there may be more.
func (r *removals) mayLackLive(entries []merge.Entry) bool {
	live := 0
	for _, e := range entries {
		if r.fold.own.Live(e.Pos) {
			live++
		}
	}
	return live >= mostEntries
}
