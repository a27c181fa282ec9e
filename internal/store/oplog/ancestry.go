package oplog

import "slices"

// An Ancestry says whether one operation has another in its past. The zero Ancestry is ready for use, with the readers of one log.
//
// A search goes depth first, and leaps along each author's chain to just after the operation that it seeks.
// So a yes takes a few reads however old that operation is. A no reads what is concurrent with it, and is remembered.
// A search that has read a good share of what lies between the two gives way to one pass over all of that, in order.
type Ancestry struct {
	lacks  map[wordAndChain]lack
	spare  []Pos // for the parents of the operation that is being visited
	frames frameReader
}

// A word is 64 adjacent positions, named by the first. A search may meet millions, and has a bit for each.
type word Pos

func wordOf(p Pos) (w word, bit uint64) { return word(p &^ 63), 1 << (p % 64) }

type wordAndChain struct {
	word  word
	chain Author
}

// A lack is some operations of a word, and an operation of a chain which is not in their pasts. Nor then is any that follows that one.
type lack struct {
	ops    uint64
	lacked Pos
}

// rememberedLacks bounds an Ancestry's memory between searches.
const rememberedLacks = 1 << 17

// A search makes at least sureVisits, and one more for each sweptPerVisit operations that a sweep would read.
const sureVisits, sweptPerVisit = 256, 32

// HasSeen reports whether later is earlier, or descends from it. A failure to read is left in log.Err.
func (a *Ancestry) HasSeen(log *Reader, later, earlier Pos) bool {
	sought := log.Entry(earlier)
	group := log.PartitionOf(sought.Author)
	visited, hasLeapt := map[word]uint64{}, map[Author]bool{}
	a.frames.window = a.frames.window[:0] // Only the memory serves again.
	// spent is the operations of a word that need no visit.
	spent := func(w word) uint64 {
		if ops, found := visited[w]; found {
			return ops
		}
		if known := a.lacks[wordAndChain{w, sought.Author}]; known.ops != 0 && log.isOnChain(earlier, known.lacked) {
			return known.ops
		}
		return 0
	}
	for stack, visits := []Pos{later}, Pos(0); len(stack) > 0; {
		p := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		w, bit := wordOf(p)
		if p < earlier || spent(w)&bit != 0 {
			continue
		}
		if visits++; visits > sureVisits+(later-earlier)/sweptPerVisit {
			return a.sweep(log, later, earlier)
		}
		e := log.Entry(p)
		if e.Author == sought.Author && log.isOnChain(p, earlier) {
			return true
		}
		isOutsideGroup := group != "" && group != log.PartitionOf(e.Author)
		if e.Depth <= sought.Depth || isOutsideGroup {
			continue
		}
		record, err := log.peekWith(&a.frames, a.spare, p)
		if err != nil {
			return false
		}
		a.spare = record.Parents
		visited[w] = spent(w) | bit
		from := len(stack)
		if !hasLeapt[e.Author] {
			hasLeapt[e.Author], stack = true, append(stack, log.leaps(p, earlier)...)
		}
		// The parents are ascending, and most share their words.
		lastWord, lastSpent := w, visited[w]
		for _, parent := range record.Parents {
			w, bit := wordOf(parent)
			if parent >= earlier && w != lastWord {
				lastWord, lastSpent = w, spent(w)
			}
			if parent >= earlier && lastSpent&bit == 0 {
				stack = append(stack, parent)
			}
		}
		slices.Reverse(stack[from:])
	}
	a.makeRoom()
	for w, ops := range visited {
		a.lacks[wordAndChain{w, sought.Author}] = lack{ops, earlier}
	}
	return false
}

func (a *Ancestry) makeRoom() {
	if a.lacks == nil || len(a.lacks) > rememberedLacks {
		a.lacks = map[wordAndChain]lack{}
	}
}

// sweep is HasSeen by way of finding all the descendants of earlier, up to later.
func (a *Ancestry) sweep(log *Reader, later, earlier Pos) bool {
	first := earlier &^ 63
	descendants := make([]uint64, (later-first)/64+1)
	descendants[0] = 1 << (earlier % 64)
	isDescendant := func(p Pos) bool { return p >= first && descendants[(p-first)/64]&(1<<(p%64)) != 0 }
	var parents []Pos
	swept := earlier
	for p, record := range log.Skim(earlier+1, later) {
		// Soon nearly every operation is a descendant, and then so is its latest parent.
		parents, _ = record.LatestParents(parents, 1)
		if len(parents) > 0 && parents[0] >= earlier && !isDescendant(parents[0]) {
			parents, _ = record.LatestParents(parents, record.ParentCount)
		}
		if swept = p; slices.ContainsFunc(parents, isDescendant) {
			descendants[(p-first)/64] |= 1 << (p % 64)
		}
	}
	if swept < later || isDescendant(later) {
		return swept == later
	}
	a.makeRoom()
	descendants[len(descendants)-1] |= ^uint64(1) << (later % 64) // Nothing is known of those after later.
	chain := log.Entry(earlier).Author
	for i, ops := range descendants {
		a.lacks[wordAndChain{word(first + 64*Pos(i)), chain}] = lack{^ops, earlier}
	}
	return false
}

// isOnChain reports whether an operation is a tip, or is reached from that by way of prevs.
func (r *Reader) isOnChain(tip, p Pos) bool { return tip == p || r.Ancestor(tip, r.Entry(p).Seq) == p }

// leaps lists earlier operations on the chain of the one at p: the first that comes after a position,
// and then those by which the index leads there, whose distances roughly double.
func (r *Reader) leaps(p, after Pos) (leaps []Pos) {
	var spare entry
	for e := r.entry(p, &spare); e.Prev > after; e = r.entry(p, &spare) {
		if p = e.jump; p <= after {
			p = e.Prev
		}
		leaps = append(leaps, p)
	}
	slices.Reverse(leaps)
	return leaps
}
