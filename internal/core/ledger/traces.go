package ledger

import (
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
	if last == 0 || l.source.partitionAt(last) == partition {
		return op.Trace{}
	}
	return l.log.ID(last).Trace()
}

// lastWritten is a key's latest operation in any partition, or zero. Those that came from peers were signed
// by this device before it was restored, or else by a thief. They can be its own only if it has written
// nothing since it started, and if they lead back to whatever it wrote last.
func (l *Ledger) lastWritten(k op.Key) Pos {
	var tips []Pos
	for _, chain := range l.chainsOfKey(k) {
		tips = append(tips, l.ownTip(k, l.log.PartitionOf(chain)))
	}
	own := l.lastLocal(tips)
	if len(tips) == 0 || own > l.openedAt || own == slices.Max(tips) {
		return own
	}
	latest := l.latestOf(tips)
	if own == 0 {
		return latest
	}
	if written, _ := l.writtenThrough(k, []Pos{latest}); !written.has(own) {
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

func (l *Ledger) openingAt(p Pos) (time int64, follows op.Trace) {
	record := l.source.read(p)
	time, follows, err := op.ReadOpening(record.Seq, record.Rest)
	l.source.fail(p, err)
	return time, follows
}

// writtenThrough finds some operations of a key's, and all that it had written before them. It
// reports whether the log has every operation that they lead to.
func (l *Ledger) writtenThrough(k op.Key, last []Pos) (written denseSet, isWhole bool) {
	byTrace := map[op.Trace]Pos{}
	for _, chain := range l.chainsOfKey(k) {
		for o := range l.walkBack(l.log.Tips(chain)) {
			byTrace[l.log.ID(o.Pos).Trace()] = o.Pos
		}
	}
	written, isWhole = newDenseSet(l.log.Len()), true
	for todo := slices.Clone(last); len(todo) > 0; {
		p := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		if p == 0 || written.has(p) {
			continue
		}
		written.set(p)
		_, follows := l.openingAt(p)
		if follows != (op.Trace{}) && byTrace[follows] == 0 {
			isWhole = false
		}
		todo = append(todo, l.log.Entry(p).Prev, byTrace[follows])
	}
	return written, isWhole
}
