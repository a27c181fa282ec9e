package ledger

import (
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A partition's history is its wanted operations and their ancestors there. Whatever else
// the log holds is a leftover. A write names the history's heads, so that honest devices
// never carry a thief's cancelled work to each other. A write that only a policy change
// cancels is wanted, so that every replica lists it as a conflict.
//
// Those heads are nearly always the log's own, so a history is kept as the differences.
//
// The hard case is a head that ceases to be wanted. Which of its hundreds of parents are
// then heads? Nothing lists an operation's children. But each note lists the parents of
// which it was the first child, about one on average, and the others can be ruled out by
// this invariant: an operation in the history that is no head is either listed by a child
// in the history, or is exposed.
type history struct {
	leftover bitmap.Set
	extra    bitmap.Set // the heads that have children in the log; these are all exposed
	exposed  bitmap.Set
}

// A newcomer is an operation that has been appended since the last settle.
type newcomer struct {
	covered []Pos // as in its note
	touches bool  // it has a parent that was a leftover or an extra head at the last settle
	isAct   bool
}

func (h *history) touches(parents bitmap.Sparse[Pos]) bool {
	return h.leftover.HasAny(parents) || h.extra.HasAny(parents)
}

func (h *history) appendTo(b []byte) []byte {
	return h.exposed.AppendTo(h.extra.AppendTo(h.leftover.AppendTo(b)))
}

func readHistory(r *codec.Reader, length Pos) history {
	return history{bitmap.Read(r, length), bitmap.Read(r, length), bitmap.Read(r, length)}
}

// Heads is the heads of every partition's history, ascending, with all that is staged. A raise
// that this build cannot follow is not among them.
func (l *Ledger) Heads() []Pos {
	l.settle()
	return l.headsOf(l.now.history.leftover.Has, l.now.history.extra)
}

// HeadsIn is those of Heads that are in some partitions.
func (l *Ledger) HeadsIn(partitions ...string) []Pos {
	heads := l.Heads()
	if !l.source.schemas.partitioned() && slices.Contains(partitions, schema.Root) {
		return heads
	}
	among := heads[:0]
	for head := range l.log.DescribeHeads(heads) {
		if slices.Contains(partitions, head.Partition) {
			among = append(among, Pos(head.Position))
		}
	}
	return among
}

func (l *Ledger) headsOf(isLeftover func(Pos) bool, extra bitmap.Set) []Pos {
	heads := slices.DeleteFunc(l.logHeads(), isLeftover)
	if extra.Len() == 0 {
		return heads
	}
	merged := make([]Pos, 0, len(heads)+extra.Len())
	for p := range extra.All() {
		before, _ := slices.BinarySearch(heads, p)
		merged, heads = append(append(merged, heads[:before]...), p), heads[before:]
	}
	return append(merged, heads...)
}

func (l *Ledger) logHeads() []Pos {
	if l.replayHeads != nil {
		return slices.Sorted(maps.Keys(l.replayHeads))
	}
	return l.log.Heads()
}

func (l *Ledger) isLogHead(p Pos) bool {
	if l.replayHeads != nil {
		_, is := l.replayHeads[p]
		return is
	}
	return l.log.IsHead(p)
}

// IsLeftover reports whether the operation at p is outside its partition's history, and so
// is not to be offered to peers. It answers as of the last Commit, and not for what is staged.
func (l *Ledger) IsLeftover(p Pos) bool {
	return l.view.Leftover.Has(p) && !slices.Contains(l.view.source.schemas.unknown, p)
}

// Revivals changes whenever a Commit brings a leftover back into the history.
func (l *Ledger) Revivals() uint64 { return l.revivals }

// A historyEdit brings a history up to date.
type historyEdit struct {
	l                        *Ledger
	cancelled                bitmap.Set // by their grants
	leftover, extra, exposed bitmap.Editor
	changed                  bool // since the last settle, so newcomer.touches may be out of date
}

// reviseHistory takes in the newcomers. Revised is set if an older verdict may have changed.
func (l *Ledger) reviseHistory(h history, cancelled bitmap.Set, revised bool) history {
	e := historyEdit{l: l, cancelled: cancelled, leftover: h.leftover.Edit(), extra: h.extra.Edit(), exposed: h.exposed.Edit()}
	for i, n := range l.unsettled {
		e.add(l.now.Len+1+Pos(i), n)
	}
	if revised {
		e.reviveWanted()
		e.dropUnwanted()
	}
	return history{e.leftover.Set(), e.extra.Set(), e.exposed.Set()}
}

func (e *historyEdit) wanted(p Pos) bool {
	if e.cancelled.Has(p) {
		return e.l.authority.IsMarked(p)
	}
	return !slices.Contains(e.l.source.schemas.unknown, p)
}

func (e *historyEdit) add(p Pos, n newcomer) {
	s := &e.l.source
	wanted := e.wanted(p)
	for _, parent := range n.covered {
		covers := wanted && s.partitionAt(parent) == s.partitionAt(p)
		if !covers && !e.leftover.Has(parent) {
			e.makeHead(parent)
		}
	}
	if !wanted {
		e.leftover.Put(p, true)
		e.changed = true
	} else if n.touches || e.changed {
		if carried := e.adoptParents(p); carried > 0 {
			e.l.carried[s.log.Entry(p).Author] += carried
		}
	}
}

// makeHead notes that an operation in the history has children, and none in the history.
func (e *historyEdit) makeHead(p Pos) {
	e.extra.Put(p, true)
	e.exposed.Put(p, true)
	e.changed = true
}

// adoptParents notes that the parents of an operation that has joined the history have a
// child there. It returns how many leftovers that brings back.
func (e *historyEdit) adoptParents(child Pos) (revived int) {
	s := &e.l.source
	partition := s.partitionAt(child)
	for todo := []Pos{child}; len(todo) > 0; {
		p := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		record := s.read(p)
		for _, parent := range record.Parents {
			wasLeftover := e.leftover.Has(parent)
			if !wasLeftover && !e.extra.Has(parent) || s.partitionAt(parent) != partition {
				continue
			}
			e.extra.Put(parent, false)
			if !slices.Contains(s.note(p, &record).covered, parent) {
				e.exposed.Put(parent, true)
			}
			if wasLeftover {
				e.revive(parent)
				todo = append(todo, parent)
				revived++
			}
		}
	}
	return revived
}

func (e *historyEdit) revive(p Pos) {
	e.leftover.Put(p, false)
	if p <= e.l.now.Len {
		e.l.reviving = true
	}
}

// reviveWanted brings back the leftovers that have come to be wanted themselves.
func (e *historyEdit) reviveWanted() {
	if e.leftover.Len() == 0 {
		return
	}
	candidates := slices.Collect(e.leftover.Set().Minus(e.cancelled).All())
	candidates = slices.AppendSeq(candidates, e.l.authority.Marked())
	slices.Sort(candidates)
	for _, p := range slices.Backward(candidates) {
		if !e.leftover.Has(p) || !e.wanted(p) {
			continue
		}
		e.revive(p)
		if !e.l.isLogHead(p) {
			e.makeHead(p)
		}
		e.adoptParents(p)
	}
}

// dropUnwanted makes leftovers of the heads that are no longer wanted, and of the
// unwanted ancestors that only they held in the history.
func (e *historyEdit) dropUnwanted() {
	s := &e.l.source
	heads := e.l.headsOf(e.leftover.Has, e.extra.Set())
	unwanted := map[string][]Pos{}
	for _, p := range heads {
		if !e.wanted(p) {
			unwanted[s.partitionAt(p)] = append(unwanted[s.partitionAt(p)], p)
		}
	}
	for partition, dropped := range unwanted {
		last := len(heads) - 1
		for last > 0 && s.partitionAt(heads[last]) != partition {
			last--
		}
		if s.failure() != nil {
			return
		}
		d := drop{historyEdit: e, partition: partition, hasChild: newDenseSet(heads[last]), doubtful: map[Pos]bool{}}
		for _, p := range dropped {
			d.doubtful[p] = true
		}
		d.sweep(heads[last])
	}
}

// A drop goes back through one partition, to learn whether each operation that has lost a child has another child. Children come later
// in the log than their parents.
type drop struct {
	*historyEdit
	partition string
	hasChild  denseSet     // in the history, among those that the sweep has passed
	doubtful  map[Pos]bool // those not passed yet that may have none
}

// sweep stops as soon as nothing is in doubt, since the search for the partition's next operation may read the whole log.
func (d *drop) sweep(from Pos) {
	for p, record := range d.l.source.backward(from, d.partition) {
		if !d.leftover.Has(p) {
			d.pass(p, &record)
		}
		if len(d.doubtful) == 0 {
			return
		}
	}
}

// pass takes in an operation that was in the history.
func (d *drop) pass(p Pos, record *oplog.Record) {
	childless := d.doubtful[p]
	delete(d.doubtful, p)
	if childless && !d.wanted(p) {
		d.remove(p, record)
		return
	}
	if childless {
		d.makeHead(p)
	}
	for _, parent := range record.Parents {
		if !d.hasChild.has(parent) {
			d.hasChild.set(parent)
			delete(d.doubtful, parent)
		}
	}
}

func (d *drop) remove(p Pos, record *oplog.Record) {
	s := &d.l.source
	d.leftover.Put(p, true)
	d.extra.Put(p, false)
	covered := s.note(p, record).covered
	for _, parent := range record.Parents {
		first := slices.Contains(covered, parent)
		if !first && !d.exposed.Has(parent) || s.partitionAt(parent) != d.partition {
			continue
		}
		d.exposed.Put(parent, true)
		if d.hasChild.has(parent) || d.doubtful[parent] {
			continue
		}
		if first || !d.hasEarlyChild(parent, p) {
			d.doubtful[parent] = true
		}
	}
}

// hasEarlyChild looks for a child in the history just after an old operation, where it
// nearly always has one, so that the sweep need not go back that far.
func (d *drop) hasEarlyChild(parent, before Pos) bool {
	const (
		near  = 64      // The sweep is about to come here anyway.
		probe = 1 << 14 // how far to look
	)
	s := &d.l.source
	if before-parent < near {
		return false
	}
	for p, record := range s.log.Scan(parent+1, min(parent+probe, before-1)) {
		_, isChild := slices.BinarySearch(record.Parents, parent)
		if isChild && !d.leftover.Has(p) && s.log.PartitionOf(record.Author) == d.partition {
			return true
		}
	}
	return false
}
