package author

import (
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A key has a chain in each partition, and no operation descends from one in another group. So a
// writer that moves to another partition signs the trace of its last operation. Prev links and
// traces together lead from an honest operation to all that its key had written, whatever
// a thief back-dates. They bear on no verdict, and serve only to choose a revocation's cut.

// traceFor is the Follows of a key's next operation in a partition.
func (a *Author) traceFor(k op.Key, partition string) op.Trace {
	if !a.desk.Partitioned() {
		return op.Trace{}
	}
	last := a.lastWritten(k)
	if a.isDroppedLater(k, last) {
		return a.dropped.Op.Trace()
	}
	if last == 0 || a.desk.PartitionAt(last) == partition {
		return op.Trace{}
	}
	return a.log.ID(last).Trace()
}

// A LastWrite is a key's latest operation at some moment. A device saves its own before it drops a
// group, since its next operation must trace that one even if the log no longer has it.
type LastWrite struct {
	Key op.Key `json:"key"`
	Op  op.ID  `json:"op"`
	// Seqs has the length of each of the key's chains at that moment, by partition.
	Seqs map[string]uint32 `json:"seqs"`
	// Own has the last operation of each chain that the device knew for its own, by partition.
	Own map[string]op.ID `json:"own,omitempty"`
}

// LastWriteOf returns a key's LastWrite, or nil if it has written nothing. Nothing may be staged.
func (a *Author) LastWriteOf(k op.Key) *LastWrite {
	last := a.lastWritten(k)
	if a.isDroppedLater(k, last) {
		return a.dropped
	}
	if last == 0 {
		return nil
	}
	w := &LastWrite{Key: k, Op: a.log.ID(last), Seqs: map[string]uint32{}, Own: map[string]op.ID{}}
	if a.dropped != nil && a.dropped.Key == k {
		maps.Copy(w.Own, a.dropped.Own)
	}
	for _, chain := range a.desk.ChainsOf(k) {
		partition := a.log.PartitionOf(chain)
		w.Seqs[partition] = a.seq(a.desk.Own().Tip(k, partition))
		if own := a.desk.Own().LastKnown(a.log.Tips(chain)); own != 0 {
			w.Own[partition] = a.log.ID(own)
		}
	}
	return w
}

// RecallLastWrite gives the author what LastWriteOf returned before a group was dropped, which may be nil.
func (a *Author) RecallLastWrite(w *LastWrite) {
	if a.dropped = w; w != nil {
		a.desk.Own().RecallDropped(w.Own)
	}
}

// isDroppedLater reports whether a key wrote the recalled operation after the one at last, which may be zero.
func (a *Author) isDroppedLater(k op.Key, last Pos) bool {
	w := a.dropped
	if w == nil || w.Key != k {
		return false
	}
	return last == 0 || a.log.ID(last) != w.Op && a.seq(last) <= w.Seqs[a.desk.PartitionAt(last)]
}

// lastWritten is a key's latest operation in any partition, or zero. Those that came from peers were signed
// by this device before it was restored, or else by a thief. They can be its own only if it has written
// nothing since it started, and if they lead back to whatever it wrote last.
func (a *Author) lastWritten(k op.Key) Pos {
	if last := a.desk.LastLocal(); last != 0 && a.desk.AuthorAt(last) == k {
		return last
	}
	var everyTip, tips []Pos
	for _, chain := range a.desk.ChainsOf(k) {
		everyTip = append(everyTip, a.log.Tips(chain)...)
	}
	own := a.lastLocal(everyTip)
	if len(everyTip) == 0 || own > a.openedAt || own == slices.Max(everyTip) {
		return own
	}
	for _, chain := range a.desk.ChainsOf(k) {
		tips = append(tips, a.desk.Own().Tip(k, a.log.PartitionOf(chain)))
	}
	if own == slices.Max(tips) {
		return own
	}
	latest := a.latestOf(tips)
	if own == 0 {
		return latest
	}
	if written, _ := a.writingOrderOf(k).before([]Pos{latest}); latest != own && !written[own] {
		return own
	}
	return latest
}

// lastLocal is the latest operation on some branches that was written in this log, or zero.
func (a *Author) lastLocal(tips []Pos) Pos {
	for o := range a.desk.WalkBack(tips) {
		if a.isLocal(o.Pos) {
			return o.Pos
		}
	}
	return 0
}

// latestOf goes by the times that some operations claim, since a device fetches its own in any order.
func (a *Author) latestOf(ops []Pos) (last Pos) {
	latest := int64(-1)
	for _, p := range slices.Sorted(slices.Values(ops)) {
		if time := a.timeAt(p); time >= latest {
			last, latest = p, time
		}
	}
	return last
}

// timeAt is the time that the operation at p claims.
func (a *Author) timeAt(p Pos) int64 {
	time, _ := a.desk.Opening(p)
	return time
}

// A posSet is a set of one key's operations.
type posSet map[Pos]bool

// A writingOrder is what a key's prev links and traces say of the order of its operations.
type writingOrder struct {
	a       *Author
	byTrace map[op.Trace]Pos
}

func (a *Author) writingOrderOf(k op.Key) writingOrder {
	w := writingOrder{a, map[op.Trace]Pos{}}
	for _, chain := range a.desk.ChainsOf(k) {
		for o := range a.desk.WalkBack(a.log.Tips(chain)) {
			w.byTrace[a.log.ID(o.Pos).Trace()] = o.Pos
		}
	}
	return w
}

// links is an operation's prev and the one that it traces, either of which may be zero.
// It reports whether the log has both.
func (w writingOrder) links(p Pos) (earlier [2]Pos, isWhole bool) {
	_, lineage := w.a.desk.Opening(p)
	traced := w.byTrace[lineage.Follows]
	return [2]Pos{w.a.log.Entry(p).Prev, traced}, lineage.Follows == op.Trace{} || traced != 0
}

// before finds all that the key had written before any of some operations. It reports
// whether the log has every operation that they lead to.
func (w writingOrder) before(last []Pos) (written posSet, isWhole bool) {
	written, isWhole = posSet{}, true
	for todo := slices.Clone(last); len(todo) > 0; {
		earlier, found := w.links(todo[len(todo)-1])
		todo, isWhole = todo[:len(todo)-1], isWhole && found
		for _, p := range earlier {
			if p != 0 && !written[p] {
				written[p] = true
				todo = append(todo, p)
			}
		}
	}
	return written, isWhole
}

// after finds the operations that lead back to one. It reads none of those that are known to be earlier.
func (w writingOrder) after(first Pos, known posSet) posSet {
	next := map[Pos][]Pos{}
	for _, p := range w.byTrace {
		if known[p] {
			continue
		}
		earlier, _ := w.links(p)
		for _, link := range earlier {
			next[link] = append(next[link], p)
		}
	}
	later := posSet{}
	for todo := []Pos{first}; len(todo) > 0; todo = todo[1:] {
		for _, p := range next[todo[0]] {
			if !later[p] {
				later[p] = true
				todo = append(todo, p)
			}
		}
	}
	return later
}
