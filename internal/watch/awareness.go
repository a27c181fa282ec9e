package watch

import (
	"maps"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// An awareness bounds the position of the last of this device's operations in the past of
// some operation, that one included.
type awareness struct{ least, most oplog.Pos }

// An awarenessIndex works out each operation's awareness from that of its parents, in the
// order of the log. The bounds are equal unless some ancestor had a parent that was forgotten.
type awarenessIndex struct {
	// remembered is the most operations in recent. It is a power of two.
	remembered oplog.Pos

	// recent has the operations from first up to next, by their distance from first, modulo remembered.
	recent      flat.Array[distances]
	first, next oplog.Pos
	// byAuthor has each author's last operation, which may be a parent however old it is.
	byAuthor flat.Array[lastOp]
	// forgotten bounds the awareness of the other devices' operations that are not in recent.
	forgotten oplog.Pos
	// own has the latest of this device's operations that have been added, ascending.
	own []oplog.Pos

	parents []oplog.Pos // scratch space
}

// distances is an awareness, as how far before its operation the bounds lie.
type distances struct{ least, most uint32 }

// tooFar stands for any greater distance too.
const tooFar = math.MaxUint32

type lastOp struct {
	pos oplog.Pos
	awareness
}

// rememberedOps is half a minute at the peak rate, so that it covers a writer that lags.
const rememberedOps = 1 << 16

// rememberedOwn is about how many operations awarenessIndex.own keeps.
const rememberedOwn = 64

func (a awareness) before(p oplog.Pos) distances {
	return distances{uint32(min(p-a.least, tooFar)), uint32(min(p-a.most, tooFar))}
}

func (d distances) from(p oplog.Pos) awareness {
	if d.least == tooFar {
		return awareness{most: p - oplog.Pos(d.most)}
	}
	return awareness{p - oplog.Pos(d.least), p - oplog.Pos(d.most)}
}

// addOwn takes in an operation of this device's.
func (x *awarenessIndex) addOwn(p oplog.Pos, author oplog.Author) {
	if last := len(x.own) - 1; last < 0 || x.own[last] < p {
		x.own = append(x.own[max(len(x.own)-rememberedOwn, 0):], p)
	}
	x.put(p, author, awareness{p, p})
}

// add takes in another device's operation, and returns its awareness. Operations before
// oldest do not matter, and isOwn tells whether a later one is this device's.
func (x *awarenessIndex) add(p oplog.Pos, r *oplog.Skimmed, oldest oplog.Pos, isOwn func(oplog.Pos) bool) awareness {
	if p != x.next {
		x.restart(p)
	}
	const fewParents = 12
	x.parents, _ = r.LatestParents(x.parents, fewParents)
	latest := x.parents[x.firstRecent(p):]
	seen := x.ofRecent(p, latest)
	if len(latest) == 0 || x.mayGainBelow(p, latest[0], seen) {
		x.parents, _ = r.LatestParents(x.parents, r.ParentCount)
		seen = x.ofParents(p, r.Author, oldest, isOwn)
	}
	x.put(p, r.Author, seen)
	return seen
}

// mayGainBelow reports whether the parents before a position are worth a look, given the awareness that
// the operation at p has from its others. Mostly they are not, since the latest parents have seen the most.
func (x *awarenessIndex) mayGainBelow(p, before oplog.Pos, seen awareness) bool {
	next, _ := slices.BinarySearch(x.own, before)
	if next == 0 {
		return true
	}
	own := x.own[next-1] // Those parents have seen no later one.
	isBeyondRecall := p-own > x.remembered && seen.most >= own
	return seen.least < own && !isBeyondRecall
}

// firstRecent is the place in x.parents, which are those of the operation at p, from which they are in recent.
func (x *awarenessIndex) firstRecent(p oplog.Pos) int {
	place, _ := slices.BinarySearch(x.parents, p-oplog.Pos(x.recent.Len()))
	return place
}

// ofParents is the awareness that the operation at p has from x.parents.
func (x *awarenessIndex) ofParents(p oplog.Pos, author oplog.Author, oldest oplog.Pos, isOwn func(oplog.Pos) bool) awareness {
	var prev lastOp
	if int(author) < x.byAuthor.Len() {
		prev = x.byAuthor.Get(int(author))
	}
	firstRecent := x.firstRecent(p)
	seen := x.ofRecent(p, x.parents[firstRecent:])
	for _, parent := range x.parents[:firstRecent] {
		var known awareness
		switch {
		case parent == prev.pos:
			known = prev.awareness
		case parent >= oldest && isOwn(parent):
			known = awareness{parent, parent}
		case parent >= oldest:
			known.most = min(parent, x.forgotten)
		default:
			known.most = parent
		}
		seen = awareness{max(seen.least, known.least), max(seen.most, known.most)}
	}
	return seen
}

// ofRecent is the awareness that the operation at p has from parents that are all in recent.
// Its loop runs hundreds of times for each operation, and so has no branch.
func (x *awarenessIndex) ofRecent(p oplog.Pos, parents []oplog.Pos) awareness {
	least, most := p, p // as distances from p
	recent, first, mask := x.recent, x.first, x.remembered-1
	for _, parent := range parents {
		d := recent.Get(int((parent - first) & mask))
		least = min(least, p-parent+oplog.Pos(d.least))
		most = min(most, p-parent+oplog.Pos(d.most))
	}
	if least >= tooFar {
		least = p
	}
	return awareness{p - least, p - most}
}

// learn raises the lower bound of the operation that was added last, whose past a search has
// found to hold this device's at own. Its descendants are then spared that search.
func (x *awarenessIndex) learn(own oplog.Pos) {
	p := x.next - 1
	slot := x.slot(p)
	slot.least = uint32(min(oplog.Pos(slot.least), p-own))
}

// restart forgets recent, when the index has not been told of the operation before p. The
// caller sees to it that forgotten then covers whatever matters of what came before.
func (x *awarenessIndex) restart(p oplog.Pos) {
	x.recent.Truncate(0)
	x.first, x.next = p, p
}

func (x *awarenessIndex) slot(p oplog.Pos) *distances {
	return x.recent.At(int((p - x.first) & (x.remembered - 1)))
}

func (x *awarenessIndex) put(p oplog.Pos, author oplog.Author, seen awareness) {
	if p != x.next {
		x.restart(p)
	}
	x.next = p + 1
	x.byAuthor.Extend(int(author) + 1)
	x.byAuthor.Set(int(author), lastOp{p, seen})

	if p-x.first < x.remembered {
		x.recent.Append(seen.before(p))
		return
	}
	slot := x.slot(p)
	if slot.least != 0 { // the operation that goes is another device's
		x.forgotten = max(x.forgotten, slot.from(p-x.remembered).most)
	}
	*slot = seen.before(p)
}

// noteAwareness returns the awareness of the operation at p, which is the next.
func (w *overwriteWatch) noteAwareness(p oplog.Pos, record *oplog.Skimmed, isOwn bool) awareness {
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

// hadSeen reports whether the past of the operation at p, which was taken last, holds this device's at own,
// or a later one of this device's in the same partition.
//
// It searches depth first, and takes the oldest parent first. That is often the author's previous
// operation, so a few steps cross millions of operations. One that lands too near own, and has
// not seen it, has few ancestors left to search.
func (w *overwriteWatch) hadSeen(p, own oplog.Pos) bool {
	if own < w.unawareFrom || w.unaware == nil || len(w.unaware) > limit.WatchedPast {
		w.unaware = map[oplog.Pos]bool{}
	}
	w.unawareFrom = own
	depth, partition := w.log.Entry(own).Depth, w.partitionAt(own)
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
			if w.log.PartitionOf(entry.Author) != partition {
				continue // It is in the root, whose operations descend from none in a group.
			}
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
