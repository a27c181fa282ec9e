package oplog

import (
	"slices"
	"sort"
)

// An Ancestry says which operations have one particular operation in their past.
// It remembers those that do not, so each is searched once.
type Ancestry struct {
	log     *Reader
	sought  Pos
	entry   Entry // of sought
	unaware map[Pos]bool
}

// AncestryOf begins the questions about the operation at a position. A failure to read is left in r.Err.
func (r *Reader) AncestryOf(sought Pos) *Ancestry {
	return &Ancestry{log: r, sought: sought, entry: r.Entry(sought)}
}

// IsKnownTo reports whether the operation at p is the sought one, or descends from it.
//
// The search goes depth first, and leaps along each author's chain to just after the sought operation.
// So a yes takes a few reads however old that operation is, and a no reads only what is concurrent with it.
func (a *Ancestry) IsKnownTo(p Pos) bool {
	visited, hasLeapt := map[Pos]bool{}, map[Author]bool{}
	for stack := []Pos{p}; len(stack) > 0; {
		next := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if next < a.sought || visited[next] || a.unaware[next] {
			continue
		}
		e := a.log.Entry(next)
		if e.Author == a.entry.Author && a.log.Ancestor(next, a.entry.Seq) == a.sought {
			return true
		}
		if e.Depth <= a.entry.Depth || !a.mayDescendFrom(e) {
			continue
		}
		record, err := a.log.Read(next)
		if err != nil {
			return false
		}
		visited[next] = true
		earlier := slices.Clone(record.Parents)
		if !hasLeapt[e.Author] {
			hasLeapt[e.Author], earlier = true, append(a.leaps(next, e), earlier...)
		}
		slices.Reverse(earlier)
		stack = append(stack, earlier...)
	}
	if a.unaware == nil {
		a.unaware = map[Pos]bool{}
	}
	for p := range visited {
		a.unaware[p] = true
	}
	return false
}

// mayDescendFrom is false for an operation outside the group of the sought one.
func (a *Ancestry) mayDescendFrom(e Entry) bool {
	group := a.log.PartitionOf(a.entry.Author)
	return group == "" || group == a.log.PartitionOf(e.Author)
}

// leaps lists earlier operations on the chain of the one at p: the first that follows the sought
// operation in the log, and then others at doubling distances.
func (a *Ancestry) leaps(p Pos, e Entry) (leaps []Pos) {
	last := int(e.Seq) - 1
	first := 1 + sort.Search(last, func(i int) bool { return a.log.Ancestor(p, uint32(i+1)) > a.sought })
	for distance := 1; first+distance-1 < last; distance *= 2 {
		leaps = append(leaps, a.log.Ancestor(p, uint32(first+distance-1)))
	}
	return leaps
}
