package oplog

import (
	"slices"
	"sort"
)

// An Ancestry says whether one operation has another in its past. The zero Ancestry is ready for use, with the readers of one log.
//
// A search goes depth first, and leaps along each author's chain to just after the operation that it seeks.
// So a yes takes a few reads however old that operation is. A no reads what is concurrent with it, and is remembered.
type Ancestry struct {
	// lacks has, for an operation and a chain, an operation of that chain which is not in its past. Nor then is any that follows that one.
	lacks map[opAndChain]Pos
}

type opAndChain struct {
	op    Pos
	chain Author
}

// rememberedLacks bounds an Ancestry's memory between searches.
const rememberedLacks = 1 << 18

// HasSeen reports whether later is earlier, or descends from it. A failure to read is left in log.Err.
func (a *Ancestry) HasSeen(log *Reader, later, earlier Pos) bool {
	sought := log.Entry(earlier)
	group := log.PartitionOf(sought.Author)
	visited, hasLeapt := map[Pos]bool{}, map[Author]bool{}
	for stack := []Pos{later}; len(stack) > 0; {
		p := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if p < earlier || visited[p] {
			continue
		}
		if lacked := a.lacks[opAndChain{p, sought.Author}]; lacked != 0 && log.isOnChain(earlier, lacked) {
			continue
		}
		e := log.Entry(p)
		if e.Author == sought.Author && log.isOnChain(p, earlier) {
			return true
		}
		isOutsideGroup := group != "" && group != log.PartitionOf(e.Author)
		if e.Depth <= sought.Depth || isOutsideGroup {
			continue
		}
		record, err := log.Read(p)
		if err != nil {
			return false
		}
		visited[p] = true
		next := slices.Clone(record.Parents)
		if !hasLeapt[e.Author] {
			hasLeapt[e.Author], next = true, append(log.leaps(p, e, earlier), next...)
		}
		slices.Reverse(next)
		stack = append(stack, next...)
	}
	if a.lacks == nil || len(a.lacks) > rememberedLacks {
		a.lacks = map[opAndChain]Pos{}
	}
	for p := range visited {
		a.lacks[opAndChain{p, sought.Author}] = earlier
	}
	return false
}

// isOnChain reports whether an operation is a tip, or is reached from that by way of prevs.
func (r *Reader) isOnChain(tip, p Pos) bool { return tip == p || r.Ancestor(tip, r.Entry(p).Seq) == p }

// leaps lists earlier operations on the chain of the one at p: the first that comes after a position,
// and then others at doubling distances.
func (r *Reader) leaps(p Pos, e Entry, after Pos) (leaps []Pos) {
	if e.Prev <= after {
		return nil
	}
	last := int(e.Seq) - 1
	first := 1 + sort.Search(last, func(i int) bool { return r.Ancestor(p, uint32(i+1)) > after })
	for distance := 1; first+distance-1 < last; distance *= 2 {
		leaps = append(leaps, r.Ancestor(p, uint32(first+distance-1)))
	}
	return leaps
}
