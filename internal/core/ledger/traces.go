package ledger

import (
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A key has a chain in each partition, and no operation descends from one in another group. So a
// writer that moves to another partition signs the trace of its last operation. Prev links and
// traces together lead from an honest operation to all that its key had written, whatever
// a thief back-dates. They bear on no verdict, and serve only to choose a revocation's cut.

// keyChains remembers the chains of the key that was last asked about, which is nearly always this device's.
type keyChains struct {
	key     op.Key
	scanned oplog.Author // of the log's chains
	chains  []oplog.Author
}

// chainsOfKey lists a key's chains. The list is good until the next call.
func (l *Ledger) chainsOfKey(k op.Key) []oplog.Author {
	c := &l.keyChains
	if c.key != k {
		*c = keyChains{key: k}
	}
	for ; int(c.scanned) < l.log.Authors(); c.scanned++ {
		if l.log.KeyOf(c.scanned) == k {
			c.chains = append(c.chains, c.scanned)
		}
	}
	return c.chains
}

// rollback forgets the chains that a log no longer has.
func (c *keyChains) rollback(log *oplog.Log) {
	c.scanned = min(c.scanned, oplog.Author(log.Authors()))
	c.chains = slices.DeleteFunc(c.chains, func(chain oplog.Author) bool { return chain >= c.scanned })
}

// traceFor is the Follows of a key's next operation in a partition.
func (l *Ledger) traceFor(k op.Key, partition string) op.Trace {
	if !l.Partitioned() {
		return op.Trace{}
	}
	last := l.lastWritten(k)
	if l.isDroppedLater(k, last) {
		return l.dropped.Op.Trace()
	}
	if last == 0 || l.source.partitionAt(last) == partition {
		return op.Trace{}
	}
	return l.log.ID(last).Trace()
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
func (l *Ledger) LastWriteOf(k op.Key) *LastWrite {
	last := l.lastWritten(k)
	if l.isDroppedLater(k, last) {
		return l.dropped
	}
	if last == 0 {
		return nil
	}
	w := &LastWrite{Key: k, Op: l.log.ID(last), Seqs: map[string]uint32{}, Own: map[string]op.ID{}}
	if l.dropped != nil && l.dropped.Key == k {
		maps.Copy(w.Own, l.dropped.Own)
	}
	for _, chain := range l.chainsOfKey(k) {
		partition := l.log.PartitionOf(chain)
		w.Seqs[partition] = l.source.Seq(l.ownTip(k, partition))
		if own := l.lastMarked(l.log.Tips(chain), flagsKnown); own != 0 {
			w.Own[partition] = l.log.ID(own)
		}
	}
	return w
}

// RecallLastWrite gives the ledger what LastWriteOf returned before a group was dropped, which may be nil.
func (l *Ledger) RecallLastWrite(w *LastWrite) { l.dropped = w }

// isDroppedLater reports whether a key wrote the recalled operation after the one at last, which may be zero.
func (l *Ledger) isDroppedLater(k op.Key, last Pos) bool {
	w := l.dropped
	if w == nil || w.Key != k {
		return false
	}
	return last == 0 || l.log.ID(last) != w.Op && l.source.Seq(last) <= w.Seqs[l.source.partitionAt(last)]
}

// lastWritten is a key's latest operation in any partition, or zero. Those that came from peers were signed
// by this device before it was restored, or else by a thief. They can be its own only if it has written
// nothing since it started, and if they lead back to whatever it wrote last.
func (l *Ledger) lastWritten(k op.Key) Pos {
	if l.lastLocalOp != 0 && l.authorAt(l.lastLocalOp) == k {
		return l.lastLocalOp
	}
	var everyTip, tips []Pos
	for _, chain := range l.chainsOfKey(k) {
		everyTip = append(everyTip, l.log.Tips(chain)...)
	}
	own := l.lastLocal(everyTip)
	if len(everyTip) == 0 || own > l.openedAt || own == slices.Max(everyTip) {
		return own
	}
	for _, chain := range l.chainsOfKey(k) {
		tips = append(tips, l.ownTip(k, l.log.PartitionOf(chain)))
	}
	if own == slices.Max(tips) {
		return own
	}
	latest := l.latestOf(tips)
	if own == 0 {
		return latest
	}
	if written, _ := l.writingOrderOf(k).before([]Pos{latest}); latest != own && !written.has(own) {
		return own
	}
	return latest
}

// lastLocal is the latest operation on some branches that was written in this log, or zero.
func (l *Ledger) lastLocal(tips []Pos) Pos {
	for o := range l.walkBack(tips) {
		if l.IsLocal(o.Pos) {
			return o.Pos
		}
	}
	return 0
}

// latestOf goes by the times that some operations claim, since a device fetches its own in any order.
func (l *Ledger) latestOf(ops []Pos) (last Pos) {
	latest := int64(-1)
	for _, p := range slices.Sorted(slices.Values(ops)) {
		if time := l.timeAt(p); time >= latest {
			last, latest = p, time
		}
	}
	return last
}

// timeAt is the time that the operation at p claims.
func (l *Ledger) timeAt(p Pos) int64 {
	time, _ := l.openingAt(p)
	return time
}

func (l *Ledger) openingAt(p Pos) (time int64, lineage op.Lineage) {
	record := l.source.read(p)
	time, lineage, err := op.ReadOpening(record.Seq, record.Rest)
	l.source.fail(p, err)
	return time, lineage
}

// A writingOrder is what a key's prev links and traces say of the order of its operations.
type writingOrder struct {
	l       *Ledger
	byTrace map[op.Trace]Pos
}

func (l *Ledger) writingOrderOf(k op.Key) writingOrder {
	w := writingOrder{l, map[op.Trace]Pos{}}
	for _, chain := range l.chainsOfKey(k) {
		for o := range l.walkBack(l.log.Tips(chain)) {
			w.byTrace[l.log.ID(o.Pos).Trace()] = o.Pos
		}
	}
	return w
}

// links is an operation's prev and the one that it traces, either of which may be zero.
// It reports whether the log has both.
func (w writingOrder) links(p Pos) (earlier [2]Pos, isWhole bool) {
	_, lineage := w.l.openingAt(p)
	traced := w.byTrace[lineage.Follows]
	return [2]Pos{w.l.log.Entry(p).Prev, traced}, lineage.Follows == op.Trace{} || traced != 0
}

// before finds all that the key had written before any of some operations. It reports
// whether the log has every operation that they lead to.
func (w writingOrder) before(last []Pos) (written denseSet, isWhole bool) {
	written, isWhole = newDenseSet(w.l.log.Len()), true
	for todo := slices.Clone(last); len(todo) > 0; {
		earlier, found := w.links(todo[len(todo)-1])
		todo, isWhole = todo[:len(todo)-1], isWhole && found
		for _, p := range earlier {
			if p != 0 && !written.has(p) {
				written.set(p)
				todo = append(todo, p)
			}
		}
	}
	return written, isWhole
}

// after finds the operations that lead back to one. It reads none of those that are known to be earlier.
func (w writingOrder) after(first Pos, known denseSet) denseSet {
	next := map[Pos][]Pos{}
	for _, p := range w.byTrace {
		if known.has(p) {
			continue
		}
		earlier, _ := w.links(p)
		for _, link := range earlier {
			next[link] = append(next[link], p)
		}
	}
	later := newDenseSet(w.l.log.Len())
	for todo := []Pos{first}; len(todo) > 0; todo = todo[1:] {
		for _, p := range next[todo[0]] {
			if !later.has(p) {
				later.set(p)
				todo = append(todo, p)
			}
		}
	}
	return later
}
