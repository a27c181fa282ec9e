package ledger

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A key has a chain in each partition, and no operation descends from one in another group. So a
// writer that moves to another partition signs the trace of its last operation. Prev links and
// traces together lead from an honest operation to all that its key had written, and a thief
// can add nothing to that. They bear on no verdict, and serve only to choose a revocation's cut.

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

// lastWritten is a key's latest operation in any partition, or zero. A device that has been restored
// fetches its own operations in any order, and so goes by its own clock among those.
func (l *Ledger) lastWritten(k op.Key) (last Pos) {
	var tips []Pos
	for _, chain := range l.chainsOfKey(k) {
		tips = append(tips, l.ownTip(k, l.log.PartitionOf(chain)))
	}
	if len(tips) == 0 {
		return 0
	}
	last = slices.Max(tips)
	if len(tips) == 1 || l.IsLocal(last) {
		return last
	}
	latest := int64(-1)
	for _, tip := range slices.Sorted(slices.Values(tips)) {
		if time := l.timeAt(tip); time >= latest {
			last, latest = tip, time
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
