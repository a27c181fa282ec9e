package tables

// A row may have any number of hidden ancestors, and the delete that removed it may be at the very top.
// So they are searched without recursion, and all that is kept of each is its key and its condition.
// The fold has already visited each of them once, to hide it.

// An ancestry works out removals.hidden once for each hidden ancestor. Rows in a cycle hide one
// another, and so share one condition. It finds those by Tarjan's algorithm.
type ancestry struct {
	// conditions is by row. One of a row that is still in stack lacks what the rest of its cycle adds.
	conditions map[string]condition
	stack      []string       // the rows whose cycles are not yet complete
	heights    map[string]int // of those, in stack
	path       []climb        // from the first ancestor to the one that is being worked out
}

// A climb is a row whose condition is not known yet.
type climb struct {
	key    string
	lowest int      // the least height that the row is known to reach
	needs  []string // hidden parents whose conditions it has asked for in vain
}

// hiddenAncestor holds while a row is hidden that does not show now.
func (r *removals) hiddenAncestor(key string) condition {
	a := &r.ancestry
	if len(a.path) > 0 {
		return a.ask(key)
	}
	if !a.hasMet(key) {
		a.enter(key)
	}
	for len(a.path) > 0 && r.fold.db.err == nil {
		top := &a.path[len(a.path)-1]
		if last := len(top.needs) - 1; last >= 0 {
			parent := top.needs[last]
			top.needs = top.needs[:last]
			if !a.hasMet(parent) {
				a.enter(parent)
			}
			continue
		}
		c := r.hidden(r.parent(top.key).loadedRow)
		if len(top.needs) == 0 { // Otherwise c is void, and the row is tried again after those.
			a.leave(c)
		}
	}
	return a.conditions[key]
}

func (a *ancestry) hasMet(key string) bool {
	_, found := a.conditions[key]
	return found
}

// ask gives what is known of a parent of the row that is being worked out.
func (a *ancestry) ask(parent string) condition {
	top := &a.path[len(a.path)-1]
	if !a.hasMet(parent) {
		top.needs = append(top.needs, parent)
	}
	if height, found := a.heights[parent]; found {
		top.lowest = min(top.lowest, height)
	}
	return a.conditions[parent]
}

func (a *ancestry) enter(key string) {
	if a.conditions == nil {
		a.conditions, a.heights = map[string]condition{}, map[string]int{}
	}
	a.conditions[key], a.heights[key] = never, len(a.stack)
	a.path = append(a.path, climb{key: key, lowest: len(a.stack)})
	a.stack = append(a.stack, key)
}

// leave records the condition of the row that was being worked out.
func (a *ancestry) leave(c condition) {
	top := a.path[len(a.path)-1]
	a.path = a.path[:len(a.path)-1]
	a.conditions[top.key] = c
	height := a.heights[top.key]
	if top.lowest < height {
		child := &a.path[len(a.path)-1]
		child.lowest = min(child.lowest, top.lowest)
		return
	}
	for _, key := range a.stack[height:] {
		a.conditions[key] = c
		delete(a.heights, key)
	}
	a.stack = a.stack[:height]
}
