package node

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// An ack says that a peer has saved one of this device's operations, and with it all the
// earlier ones of the same chain.
type ack struct {
	Peer  op.Key `json:"peer"`
	Op    op.ID  `json:"op"`
	index history.Index
}

// A mark says that a peer has saved all the operations in a scope up to an index, but for leftovers.
type mark struct {
	upTo  history.Index
	scope wire.Scope
}

// mostMarks leaves room for every link, and for some peers whose links have closed.
const mostMarks = limit.Links + 2*limit.AwaitedPeers

// An ackBook remembers what peers have said that they saved, after their links have closed.
//
// For any operation it has each peer's last mark, which means something only in this run.
// For the device's own it has each peer's latest ack on each branch, which can be saved.
// It keeps up to mostMarks marks, about limit.AwaitedPeers acks, and at least one ack for each branch. A device that
// follows every group may have a chain in each, so no work on one chain looks at the others' acks.
type ackBook struct {
	history *history.History
	key     op.Key

	marks    map[op.Key]mark
	revivals uint64                   // the history's, when those were made
	acks     map[history.Author][]ack // by chain, the oldest operation first

	own     []history.Author // the device's chains,
	scanned int              // among so many authors
}

// newAckBook restores saved acks, but for those whose operation the log has lost.
func newAckBook(h *history.History, own op.Key, saved []ack) *ackBook {
	b := &ackBook{history: h, key: own, marks: map[op.Key]mark{}, acks: map[history.Author][]ack{}}
	for _, a := range saved {
		if i := h.Find(a.Op); i != 0 {
			b.add(a.Peer, i)
		}
	}
	return b
}

// all lists the acks, for saving.
func (b *ackBook) all() (acks []ack) {
	for _, chain := range slices.Sorted(maps.Keys(b.acks)) {
		acks = append(acks, b.acks[chain]...)
	}
	return acks
}

// isOwn reports whether a chain is the device's to look after: that of its key, or that of a
// proposal which was submitted here. A proposal is the only operation of a key that is made for it.
func (b *ackBook) isOwn(a history.Author) bool {
	h := b.history
	return h.KeyOf(a) == b.key || h.Top(a) == 1 && h.Ledger().IsLocal(h.PosOf(h.At(a, 1)))
}

// ownTips yields the ends of the device's chains.
func (b *ackBook) ownTips(yield func(history.Index) bool) {
	for ; b.scanned < b.history.Authors(); b.scanned++ {
		if a := history.Author(b.scanned); b.isOwn(a) {
			b.own = append(b.own, a)
		}
	}
	for _, a := range b.own {
		for _, tip := range b.history.Tips(a) {
			if !yield(tip) {
				return
			}
		}
	}
}

// note takes in a peer's mark, and reports whether it acknowledges more of the device's own operations.
func (b *ackBook) note(p engine.PeerStatus) (news bool) {
	b.dropStaleMarks()
	latest, last := mark{p.Acked, p.Scope}, b.marks[p.Key]
	var noted history.Index // the peer's last mark has dealt with the operations up to here
	if last.scope.Equal(latest.scope) {
		noted = last.upTo
	}
	if latest.upTo <= noted {
		return false
	}
	b.setMark(p.Key, latest)
	for tip := range b.ownTips {
		if tip <= noted || !p.Scope.Has(b.history.PartitionOf(b.chainOf(tip))) {
			continue
		}
		seq := b.coveredSeq(tip, func(i history.Index) bool { return b.marked(latest, i) })
		if seq > 0 && b.add(p.Key, b.history.Ancestor(tip, seq)) {
			news = true
		}
	}
	return news
}

// takeBack forgets what a peer has acknowledged and lacks, and reports whether any of that was the device's own.
func (b *ackBook) takeBack(r engine.Retraction) (news bool) {
	if m, isMarked := b.marks[r.Peer]; isMarked && m.scope.Has(r.Group) {
		b.marks[r.Peer] = mark{min(m.upTo, max(r.From, 1)-1), m.scope}
	}
	isKept := func(i history.Index) bool { return i < r.From }
	isLost := func(a ack) bool { return a.Peer == r.Peer && !isKept(a.index) }
	for chain, acks := range b.acks {
		if b.history.PartitionOf(chain) != r.Group || !slices.ContainsFunc(acks, isLost) {
			continue
		}
		news = true
		b.acks[chain] = slices.DeleteFunc(slices.Clone(acks), isLost)
		for _, a := range acks {
			if !isLost(a) {
				continue
			}
			if seq := b.coveredSeq(a.index, isKept); seq > 0 {
				b.add(r.Peer, b.history.Ancestor(a.index, seq))
			}
		}
	}
	return news
}

// forget takes back all that a peer has acknowledged. What its present link acknowledges counts again at the next call of note.
func (b *ackBook) forget(peer op.Key) {
	delete(b.marks, peer)
	for chain, acks := range b.acks {
		b.acks[chain] = slices.DeleteFunc(acks, func(a ack) bool { return a.Peer == peer })
	}
}

// marked reports whether a peer's mark covers an operation. Leftovers are never sent.
func (b *ackBook) marked(m mark, i history.Index) bool {
	if i > m.upTo {
		return false
	}
	e := b.history.Entry(i)
	return !e.Leftover && m.scope.Has(b.history.PartitionOf(e.Author))
}

// dropStaleMarks forgets the marks if a leftover has come back to life, since they passed over it.
func (b *ackBook) dropStaleMarks() {
	if revivals := b.history.Revivals(); revivals != b.revivals {
		clear(b.marks)
		b.revivals = revivals
	}
}

// setMark forgets the earliest marks if there are too many. It forgets many at once, since it must sort them.
func (b *ackBook) setMark(peer op.Key, m mark) {
	if b.marks[peer] = m; len(b.marks) <= mostMarks {
		return
	}
	byMark := func(x, y op.Key) int { return cmp.Or(cmp.Compare(b.marks[x].upTo, b.marks[y].upTo), x.Compare(y)) }
	for _, k := range slices.SortedFunc(maps.Keys(b.marks), byMark)[:limit.AwaitedPeers] {
		delete(b.marks, k)
	}
}

// add records that a peer has saved the own operation at i, and reports whether that is news.
func (b *ackBook) add(peer op.Key, i history.Index) bool {
	chain := b.chainOf(i)
	acks := b.acks[chain]
	if slices.ContainsFunc(acks, func(a ack) bool { return a.Peer == peer && b.covers(a.index, i) }) {
		return false
	}
	acks = slices.DeleteFunc(acks, func(a ack) bool { return a.Peer == peer && b.covers(i, a.index) })
	at := sort.Search(len(acks), func(n int) bool { return acks[n].index > i })
	b.acks[chain] = slices.Insert(acks, at, ack{peer, b.history.ID(i), i})
	b.trim(chain)
	return true
}

// trim brings a chain down to its share of the acks, by forgetting the oldest that another covers.
// The last word on a branch stays, however old it is, or that branch would count as unacknowledged again.
func (b *ackBook) trim(chain history.Author) {
	acks, share := b.acks[chain], limit.AwaitedPeers/len(b.acks)
	for i := 0; i < len(acks) && len(acks) > share; {
		if b.anyCovers(acks[i+1:], acks[i].index) {
			acks = slices.Delete(acks, i, i+1)
		} else {
			i++
		}
	}
	b.acks[chain] = acks
}

func (b *ackBook) chainOf(i history.Index) history.Author { return b.history.Entry(i).Author }

func (b *ackBook) anyCovers(acks []ack, i history.Index) bool {
	return slices.ContainsFunc(acks, func(a ack) bool { return b.covers(a.index, i) })
}

// covers reports whether the operation at i is the one at tip, or precedes it on its chain.
func (b *ackBook) covers(tip, i history.Index) bool {
	if i >= tip {
		return i == tip
	}
	earlier, later := b.history.Entry(i), b.history.Entry(tip)
	if earlier.Author != later.Author {
		return false
	}
	return !b.history.Forked(later.Author) || b.history.Ancestor(tip, earlier.Seq) == i
}

// coveredSeq is the seq up to which the chain that ends at tip is covered, which must be
// so of a beginning of it.
func (b *ackBook) coveredSeq(tip history.Index, covered func(history.Index) bool) uint32 {
	length := b.history.Entry(tip).Seq
	if covered(tip) {
		return length
	}
	return uint32(sort.Search(int(length), func(below int) bool { return !covered(b.history.Ancestor(tip, uint32(below+1))) }))
}

// peers lists those who have saved the operation at i, perhaps twice.
func (b *ackBook) peers(i history.Index) (keys []op.Key) {
	b.dropStaleMarks()
	for peer, m := range b.marks {
		if b.marked(m, i) {
			keys = append(keys, peer)
		}
	}
	slices.SortFunc(keys, op.Key.Compare)
	for _, a := range b.acks[b.chainOf(i)] {
		if b.covers(a.index, i) {
			keys = append(keys, a.Peer)
		}
	}
	return keys
}

// unacknowledged counts the device's operations that no peer has saved.
func (b *ackBook) unacknowledged() (count int) {
	for _, inPartition := range b.unacknowledgedByPartition() {
		count += inPartition
	}
	return count
}

// unacknowledgedByPartition leaves out the partitions that have none.
func (b *ackBook) unacknowledgedByPartition() map[string]int {
	// Each tip counts back to where its branch meets an ack, or a branch that is counted.
	counted := map[history.Author][]ack{}
	counts := map[string]int{}
	for tip := range b.ownTips {
		entry := b.history.Entry(tip)
		chain := entry.Author
		isKnown := func(i history.Index) bool { return b.anyCovers(b.acks[chain], i) || b.anyCovers(counted[chain], i) }
		if count := int(entry.Seq - b.coveredSeq(tip, isKnown)); count > 0 {
			counts[b.history.PartitionOf(chain)] += count
		}
		counted[chain] = append(counted[chain], ack{index: tip})
	}
	return counts
}

// leftoverTips has, by partition, the leftovers in which the device's chains end.
func (b *ackBook) leftoverTips() map[string][]op.ID {
	tips := map[string][]op.ID{}
	for tip := range b.ownTips {
		if entry := b.history.Entry(tip); entry.Leftover {
			partition := b.history.PartitionOf(entry.Author)
			tips[partition] = append(tips[partition], entry.ID)
		}
	}
	return tips
}

// awaitsAck reports whether a peer may yet acknowledge more of the device's operations. None takes a leftover.
//
// Whoever gave an earlier ack may have lost its disk since. So those count only where no linked member reads.
func (b *ackBook) awaitsAck(linked []engine.PeerStatus) bool {
	for tip := range b.ownTips {
		entry := b.history.Entry(tip)
		partition := b.history.PartitionOf(entry.Author)
		isRead, markedUpTo := false, history.Index(0)
		for _, p := range linked {
			isRead = isRead || p.Member && p.Reads.Has(partition)
			if p.Scope.Has(partition) {
				markedUpTo = max(markedUpTo, p.Acked)
			}
		}
		acked := b.coveredSeq(tip, func(i history.Index) bool {
			return b.anyCovers(b.acks[entry.Author], i) && (!isRead || i <= markedUpTo)
		})
		if acked < entry.Seq && !b.history.Entry(b.history.Ancestor(tip, acked+1)).Leftover {
			return true
		}
	}
	return false
}
