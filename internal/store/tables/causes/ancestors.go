package causes

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/merge"
)

// A row may have any number of hidden ancestors, and the delete that removed it may be at the very top.
// So they are searched without recursion, and all that is kept of each is its key and its condition.
// The fold has already visited each of them once, to hide it or to enter it again.
//
// A row's former parents count as well, so ancestors form cycles even where rows never did. Their
// conditions are the least fixed point of removals.hidden, which a worklist finds, as in data-flow
// analysis. Each starts at never and only gains, so at no time does it hold when it should not.

// mostPasses is how often an ancestor is worked out for the sake of alternatives that do not hold now.
const mostPasses = 4

// An ancestry works out removals.hidden for hidden ancestors. It takes parents first, so only a row in a cycle needs a second pass.
type ancestry struct {
	rows  map[merge.RowKey]*ancestor
	path  []*ancestor // from the first ancestor to the one that is being worked out
	stale []*ancestor // the worklist: rows whose parents have gained since their last pass
}

// An ancestor is a row that a cause depends on, and that does not show or may have been revived.
type ancestor struct {
	key      merge.RowKey
	hidden   condition
	needs    []merge.RowKey // the parents that it has asked about, and that had not been met
	children []*ancestor    // those that have asked about it
	passes   int
	isDue    bool // it is in the path or in the worklist
}

// hiddenAncestor holds while an ancestor is hidden.
func (r *removals) hiddenAncestor(key merge.RowKey) condition {
	a := &r.ancestry
	if len(a.path) > 0 {
		return a.ask(key)
	}
	a.meet(key)
	for len(a.path)+len(a.stale) > 0 && r.tables.OK(nil) {
		if len(a.path) == 0 {
			a.path, a.stale = append(a.path, a.stale[0]), a.stale[1:]
		}
		top := a.path[len(a.path)-1]
		if last := len(top.needs) - 1; last >= 0 {
			a.meet(top.needs[last])
			top.needs = top.needs[:last]
			continue
		}
		c := r.hidden(r.parent(top.key).loadedRow)
		if len(top.needs) == 0 { // Otherwise the row is tried again after those.
			a.leave(c)
		}
	}
	return a.rows[key].hidden
}

// meet has a row worked out next, unless it has been met before.
func (a *ancestry) meet(key merge.RowKey) {
	if a.rows == nil {
		a.rows = map[merge.RowKey]*ancestor{}
	}
	if a.rows[key] == nil {
		a.rows[key] = &ancestor{key: key, isDue: true}
		a.path = append(a.path, a.rows[key])
	}
}

// ask gives what is known so far of a parent of the row that is being worked out.
func (a *ancestry) ask(key merge.RowKey) condition {
	top, parent := a.path[len(a.path)-1], a.rows[key]
	if parent == nil {
		top.needs = append(top.needs, key)
		return never
	}
	if last := len(parent.children) - 1; last < 0 || parent.children[last] != top {
		parent.children = append(parent.children, top)
	}
	return parent.hidden
}

// leave ends a pass over the row that was being worked out.
func (a *ancestry) leave(c condition) {
	top := a.path[len(a.path)-1]
	a.path = a.path[:len(a.path)-1]
	before := top.hidden
	top.hidden = before.or(c)
	top.passes++
	top.isDue = false
	if !slices.ContainsFunc(top.hidden, before.lacks) {
		return
	}
	hasComeToHold := top.hidden.holdsNow() && !before.holdsNow()
	for _, child := range top.children {
		if !child.isDue && (child.passes < mostPasses || hasComeToHold && !child.hidden.holdsNow()) {
			child.isDue = true
			a.stale = append(a.stale, child)
		}
	}
}
