package node

import (
	"cmp"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// An ack says that a peer has saved one of this device's operations, and with it all the
// earlier ones of the same chain.
type ack struct {
	Peer op.Key `json:"peer"`
	Op   op.ID  `json:"op"`
	pos  oplog.Pos
}

// An ackBook remembers which peers have saved this device's own writes, after their links
// have closed and from one run to the next. It keeps the latest ack of each peer on each
// branch, and at most limit.AwaitedPeers in all.
type ackBook struct {
	log  *oplog.Log
	acks []ack
}

// newAckBook restores saved acks, but for those whose operation the log has lost.
func newAckBook(log *oplog.Log, saved []ack) *ackBook {
	b := &ackBook{log: log}
	for _, a := range saved {
		if p := log.Find(a.Op); p != 0 {
			b.add(a.Peer, p)
		}
	}
	return b
}

// add records that a peer has saved the own operation at p, and reports whether that is news.
func (b *ackBook) add(peer op.Key, p oplog.Pos) bool {
	if slices.ContainsFunc(b.acks, func(a ack) bool { return a.Peer == peer && b.covers(a.pos, p) }) {
		return false
	}
	b.acks = slices.DeleteFunc(b.acks, func(a ack) bool { return a.Peer == peer && b.covers(p, a.pos) })
	b.acks = append(b.acks, ack{peer, b.log.ID(p), p})
	if len(b.acks) > limit.AwaitedPeers {
		slices.SortFunc(b.acks, func(x, y ack) int { return cmp.Compare(y.pos, x.pos) })
		b.acks = b.acks[:limit.AwaitedPeers]
	}
	return true
}

// covers reports whether the operation at p is the one at tip, or precedes it on its chain.
func (b *ackBook) covers(tip, p oplog.Pos) bool {
	if p >= tip {
		return p == tip
	}
	earlier, later := b.log.Entry(p), b.log.Entry(tip)
	if earlier.Author != later.Author {
		return false
	}
	return !b.log.Forked(later.Author) || b.log.Ancestor(tip, earlier.Seq) == p
}

// peers lists those who have saved the operation at p, if it is this device's.
func (b *ackBook) peers(p oplog.Pos) (keys []op.Key) {
	for _, a := range b.acks {
		if b.covers(a.pos, p) {
			keys = append(keys, a.Peer)
		}
	}
	return keys
}

// unacknowledged counts the operations of the given key that no peer has saved.
func (b *ackBook) unacknowledged(own op.Key) (count int) {
	author, ok := b.log.AuthorOf(own)
	if !ok {
		return 0
	}
	// Each tip counts back to where its branch meets an ack, or a branch that is counted.
	var known []oplog.Pos
	for _, a := range b.acks {
		known = append(known, a.pos)
	}
	for _, tip := range b.log.Tips(author) {
		count += b.uncovered(tip, known)
		known = append(known, tip)
	}
	return count
}

// uncovered counts the operations on the chain that ends at tip which none of known covers.
// Those are the end of the chain, so it bisects.
func (b *ackBook) uncovered(tip oplog.Pos, known []oplog.Pos) int {
	length := b.log.Entry(tip).Seq
	covered, uncovered := uint32(0), length+1
	for covered+1 < uncovered {
		seq := covered + (uncovered-covered)/2
		p := b.log.Ancestor(tip, seq)
		if slices.ContainsFunc(known, func(k oplog.Pos) bool { return b.covers(k, p) }) {
			covered = seq
		} else {
			uncovered = seq
		}
	}
	return int(length - covered)
}
