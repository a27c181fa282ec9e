package node

import (
	"crypto/sha256"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// An overwriteWatch finds out when a concurrent write beats one of this device's.
//
// It reads only the log, in order, and remembers what this device's latest changes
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

	awareness awarenessIndex // it spares nearly every search
	parents   []oplog.Pos    // scratch space
}

// A rowChange is a change in terms that outlast a schema change.
type rowChange struct {
	stamp   merge.Stamp
	table   schema.TableID
	verb    op.Verb
	columns []columnWrite
}

type columnWrite struct {
	id    schema.ColumnID
	add   bool
	value op.Value
}

// An ownChange is one of this device's, less the columns that have been written since.
type ownChange struct {
	rowChange
	key    string
	claims []merge.Claim
	done   bool // nothing of it is left to beat
}

// An ownClaim is a UNIQUE value that one of this device's changes wrote.
type ownClaim struct {
	change *ownChange
	// column is one that holds the value and is not in the primary key, or zero if there is none.
	column schema.ColumnID
}

// matters reports whether the change's row still has the value.
func (c ownClaim) matters() bool {
	holdsIt := func(write columnWrite) bool { return write.id == c.column }
	return !c.change.done && (c.column == schema.ColumnID{} || slices.ContainsFunc(c.change.columns, holdsIt))
}

// An overwrite says that the operation by has beaten some of the operation own.
type overwrite struct{ own, by oplog.Pos }

func newOverwriteWatch(self op.Key) *overwriteWatch {
	return &overwriteWatch{
		self: self, awareness: awarenessIndex{remembered: rememberedOps},
		byKey: map[string][]*ownChange{}, byClaim: map[merge.Claim]ownClaim{},
	}
}

// recall takes in this device's latest operations up to a position, given the tips of its chains.
func (w *overwriteWatch) recall(log *oplog.Reader, view *ledger.View, tips []oplog.Pos, upto oplog.Pos) error {
	w.log, w.view = log, view
	if len(tips) > 0 {
		w.awareness.forgotten = upto
	}
	var own []oplog.Pos
	for _, p := range tips {
		for found := 0; p != 0 && found < limit.WatchedChanges; p = log.Entry(p).Prev {
			if p <= upto {
				own = append(own, p)
				found++
			}
		}
	}
	slices.Sort(own)
	for _, p := range slices.Compact(own) {
		record, err := log.Read(p)
		if err == nil {
			_, err = w.take(p, &record)
		}
		if err != nil {
			return err
		}
	}
	return log.Err()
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
	for p, record := range log.Skim(from, to, &w.parents) {
		beaten, err := w.take(p, &record)
		if err != nil {
			return nil, err
		}
		for _, own := range beaten {
			found = append(found, overwrite{own, p})
		}
	}
	return found, log.Err()
}

// take returns the operations of this device's that the one at p beats without having seen them.
func (w *overwriteWatch) take(p oplog.Pos, record *oplog.Record) (beaten []oplog.Pos, err error) {
	isOwn := w.log.KeyOf(record.Author) == w.self
	seen := w.noteAwareness(p, record, isOwn)
	if w.log.Entry(p).Kind != op.KindRows || w.view.Cancelled.Has(p) {
		return nil, nil
	}
	timeMs, changes, err := op.SplitRows(record.Seq, record.Rest)
	if err != nil {
		return nil, err
	}
	for place := range changes {
		raw := &changes[place]
		if !isOwn && len(w.byClaim) == 0 && len(w.byKey[string(raw.Key)]) == 0 {
			continue
		}
		catalog, err := w.view.CatalogOf(w.log, p)
		if err != nil {
			return nil, err
		}
		table := catalog.TableByNumber(raw.Table)
		stamp := merge.Stamp{Time: timeMs + raw.Lift, Depth: record.Depth, Pos: p, Place: place}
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
		return w.view.Cancelled.Has(own) || own <= seen.least || own <= seen.most && w.hadSeen(p, own)
	}), nil
}

// appendOverwritten appends the operations of this device's whose writes to the same row a change beats.
func (w *overwriteWatch) appendOverwritten(beaten []oplog.Pos, table *schema.Table, raw *op.RawChange, stamp merge.Stamp) []oplog.Pos {
	owns := w.byKey[string(raw.Key)]
	if len(owns) == 0 {
		return beaten
	}
	change := decodeChange(table, raw, stamp)
	for _, own := range owns {
		if w.supersedes(&change, own) {
			beaten = append(beaten, own.stamp.Pos)
		}
	}
	w.sweep(string(raw.Key))
	return beaten
}

// appendDispossessed appends the operations of this device's from whose rows a change takes a UNIQUE value.
func (w *overwriteWatch) appendDispossessed(beaten []oplog.Pos, table *schema.Table, raw *op.RawChange, stamp merge.Stamp) []oplog.Pos {
	for _, claim := range merge.Claims(table, raw) {
		own, found := w.byClaim[claim]
		if !found || !merge.ClaimStamp(stamp).After(merge.ClaimStamp(own.change.stamp), idsOf{log: w.log}) {
			continue
		}
		delete(w.byClaim, claim)
		if own.change.key != string(raw.Key) && own.matters() {
			beaten = append(beaten, own.change.stamp.Pos)
		}
	}
	return beaten
}

// noteAwareness returns the awareness of the operation at p, which is the next.
func (w *overwriteWatch) noteAwareness(p oplog.Pos, record *oplog.Record, isOwn bool) awareness {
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

func decodeChange(table *schema.Table, raw *op.RawChange, stamp merge.Stamp) rowChange {
	change := rowChange{stamp: stamp, table: table.ID, verb: raw.Verb}
	for set := range raw.Sets.All() {
		if set.Add && set.Value.Int() == 0 {
			continue
		}
		write := columnWrite{table.Columns[set.Column].ID, set.Add, set.Value}
		if text := set.Value.Text(); len(text) > sha256.Size { // values are only compared, and may be large
			sum := sha256.Sum256([]byte(text))
			write.value = op.Blob(sum[:])
		}
		change.columns = append(change.columns, write)
	}
	return change
}

// supersedes takes from own whatever a later arrival replaces, by the rules of core/merge,
// and reports whether the row then shows anything else than own wrote.
func (w *overwriteWatch) supersedes(c *rowChange, own *ownChange) (differs bool) {
	if c.table != own.table {
		return false
	}
	later := c.stamp.After(own.stamp, idsOf{log: w.log})
	switch {
	case c.verb == op.Delete && (later || own.verb == op.Update):
		own.done = true
		return own.verb != op.Delete
	case !later:
		return false
	case own.verb == op.Delete:
		own.done = c.verb == op.Insert
		return own.done
	}
	own.columns = slices.DeleteFunc(own.columns, func(mine columnWrite) bool {
		i := slices.IndexFunc(c.columns, func(theirs columnWrite) bool { return theirs.id == mine.id && !theirs.add })
		differs = differs || i >= 0 && c.columns[i] != mine
		return i >= 0
	})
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
	own := &ownChange{rowChange: decodeChange(table, raw, stamp), key: string(raw.Key)}
	for u, claim := range merge.Claims(table, raw) {
		claimed := ownClaim{change: own}
		for _, column := range u.Columns {
			if !slices.Contains(table.Key, column) {
				claimed.column = table.Columns[column].ID
			}
		}
		own.claims = append(own.claims, claim)
		w.byClaim[claim] = claimed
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
// or a later one of this device's.
//
// It searches depth first, and takes the oldest parent first. That is often the author's previous
// operation, so a few steps cross millions of operations. One that lands too near own, and has
// not seen it, has few ancestors left to search.
func (w *overwriteWatch) hadSeen(p, own oplog.Pos) bool {
	if own < w.unawareFrom || w.unaware == nil || len(w.unaware) > limit.WatchedPast {
		w.unaware = map[oplog.Pos]bool{}
	}
	w.unawareFrom = own
	depth := w.log.Entry(own).Depth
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
