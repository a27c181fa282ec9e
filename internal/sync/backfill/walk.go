// Package backfill fetches the ancestors of an operation backwards, by their ids.
//
// A list cannot bring an ancestor that it has passed, or left out. That happens to a cancelled
// operation whose wanted descendant came too late to keep it, and to one whose name stood for
// another branch. Whatever one honest replica has built on, all must take, so there is no limit
// on how many are fetched. And an operation cannot be judged until its ancestors are stored, so
// a liar need never let it come to a verdict. Three parts keep that safe:
//
//   - A Cache asks one link for ancestors, and keeps what hashes lead to, in bounded memory (cache.go).
//     Nothing in it has been checked or stored.
//   - A Walk goes depth first from the wanted operation, and hands over each ancestor only as the
//     next step towards judging a child (walk.go). So the reader chooses the order, and not the link.
//   - In that order, few branches of any key are ever stored without a child that has been judged.
//     Loans counts those, and stops a link that leaves more, however its walks end (loans.go).
package backfill

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/dag"
)

// These show that the link has lied.
var (
	ErrBadSignature = fmt.Errorf("an ancestor: %w", op.ErrSignature)
	ErrForeign      = errors.New("an ancestor is in another group")
)

// A Copy is an operation that is not held.
type Copy struct {
	Op *op.Op
	// Verified is zero if the signature has not been checked.
	Verified op.Verified
	// Its parents are those that are known to be held, and the others.
	Held   []dag.Index
	Others []op.ID
}

// Config is what the walks of one link work with.
type Config struct {
	History dag.Reader
	Verify  func([]*op.Op) []op.Verified
	Cache   *Cache
	// Aside returns the copy of an operation that came by some list, and was set aside. Its Op is
	// nil if there is none.
	Aside func(op.ID) Copy
}

// An Ancestor is an operation whose turn has come to be admitted.
type Ancestor struct {
	Copy
	// Child is the operation for whose sake it is taken.
	Child op.ID
	// MayBeExempt is set unless the parent rule certainly applies to it, as a parent of that child.
	MayBeExempt bool
	// WasAside is set if the copy is not from the Cache.
	WasAside bool
	// IsStray is set, by whoever admits it, if it is a proof in a group of which nothing is known.
	IsStray bool

	isKept bool // it is in the child's cut
	walk   *Walk
}

// keeper is the child, if that is a well-signed revocation that has the ancestor in its cut, and is still at hand.
func (a *Ancestor) keeper() *op.Op {
	w := a.walk
	switch {
	case !a.isKept:
		return nil
	case a.Child == w.wanted.Op.ID:
		return w.wanted.Op
	case w.Cache.has(a.Child):
		return w.Verify([]*op.Op{w.Cache.get(a.Child)})[0].Op()
	}
	return w.Aside(a.Child).Op
}

// A Walk puts the missing ancestors of one operation in depth-first order, parents before children.
//
// A chain may be of any length, so the Walk forgets evenly spaced parts of its path when that
// grows long. It finds them again by going down from the step above, as in checkpointed backpropagation.
type Walk struct {
	Config
	wanted Copy

	// path leads from the wanted operation to the ancestor that is being looked at. It is empty at the end.
	path []step
	// listed is at least the number of ids that the steps' lists of parents have room for.
	listed int
	// ready has the ancestors whose parents are all held or before them in it, and isReady their ids.
	ready   []Ancestor
	isReady map[op.ID]bool

	deepest int // the greatest level so far
	taken   int // the number of ancestors that have been ready
}

// A step is one operation on the path.
type step struct {
	parent
	child   op.ID
	level   int  // its distance from the wanted operation
	inGroup bool // its child is in a group, so that it may be too
	visited bool // its copy has been at hand
	// left has its parents that may still be missing, the next last. It is nil if they are not known.
	left []parent
	// isGroups says that the operation itself is in a group. It is known with left.
	isGroups bool
}

type parent struct {
	id op.ID
	// named is set if the child's body or grants name it, which may exempt it from the parent rule.
	named bool
	// isKept is set if it is in the child's cut.
	isKept bool
	// keepsPlace is set if it is the child's prev, or has been postponed already.
	keepsPlace bool
}

// New starts the walk for a wanted operation.
func New(config Config, wanted Copy) *Walk {
	w := &Walk{Config: config, wanted: wanted, isReady: map[op.ID]bool{}}
	w.Restart()
	return w
}

// Restart forgets the path, for when a copy that was aside has proved to be bad.
func (w *Walk) Restart() {
	w.path = []step{{parent: parent{id: w.wanted.Op.ID}, inGroup: true}}
	w.listed, w.ready = 0, nil
	clear(w.isReady)
}

// Wanted is the operation whose ancestors these are.
func (w *Walk) Wanted() *op.Op { return w.wanted.Op }

// Done reports whether all its parents are held.
func (w *Walk) Done() bool { return len(w.path) == 0 && len(w.ready) == 0 }

// Size is a lower bound on the number of ancestors that were missing.
func (w *Walk) Size() int { return max(w.deepest, w.taken) }

// Climb admits the ancestors that are next and at hand, and about most at most. If admit fails,
// Climb returns its error, and a later call goes on from there.
func (w *Walk) Climb(most int, admit func(a *Ancestor, parents []dag.Index) error) error {
	if len(w.ready) == 0 {
		clear(w.isReady)
		if err := w.descend(most); err != nil {
			return err
		}
		w.check()
	}
	var parents []dag.Index
	for ; len(w.ready) > 0; w.ready = w.ready[1:] {
		next := &w.ready[0]
		if next.Verified.Op() == nil {
			return ErrBadSignature
		}
		parents = append(parents[:0], next.Held...)
		for _, id := range next.Others {
			parents = append(parents, w.History.Find(id))
		}
		if slices.Contains(parents, 0) {
			return errors.New("the history cannot find an operation that it has admitted")
		}
		if err := admit(next, parents); err != nil {
			return err
		}
		w.Cache.remove(next.Op.ID)
	}
	w.ready = nil
	return nil
}

// check checks the signatures of the ancestors that are ready, in one batch.
func (w *Walk) check() {
	var ops []*op.Op
	for i := range w.ready {
		if !w.ready[i].WasAside {
			ops = append(ops, w.ready[i].Op)
		}
	}
	if len(ops) == 0 {
		return
	}
	results := w.Verify(ops)
	for i := range w.ready {
		if !w.ready[i].WasAside {
			w.ready[i].Verified, results = results[0], results[1:]
		}
	}
}

// descend goes on until about most ancestors are ready, or it needs one that is not at hand.
func (w *Walk) descend(most int) error {
	for len(w.path) > 0 && most > 0 {
		top := w.top()
		if top.level > 0 && w.isSettled(top.id) {
			w.pop()
			continue
		}
		if top.level > 0 && !w.isAtHand(top.id) {
			return nil
		}
		if w.postpone() {
			continue
		}
		if top.left == nil {
			if err := w.listParents(top); err != nil {
				return err
			}
		}
		if w.pushParent() {
			continue
		}
		if top.level > 0 {
			next := Ancestor{Child: top.child, isKept: top.isKept, walk: w}
			next.Copy, next.WasAside = w.copyOf(top)
			next.MayBeExempt = top.named || top.isGroups || isFoundersInPart(next.Op) || mayHaveKeeper(next.Op)
			w.ready, w.isReady[top.id] = append(w.ready, next), true
			w.taken++
			most -= 1 + next.Op.Bulk()
		}
		w.pop()
	}
	return nil
}

// postpone moves the top step behind its child's other parents, if it is on a forked chain in a group,
// and reports whether it has. The marks that exempt such a parent from the parent rule lie behind the
// child's prev and its parents in the root, and only a copy shows which partition a parent is in.
func (w *Walk) postpone() bool {
	top := w.top()
	if top.level == 0 || top.visited || top.keepsPlace {
		return false
	}
	child := &w.path[len(w.path)-2]
	if child.id != top.child || len(child.left) < 2 {
		return false
	}
	c, _ := w.copyOf(top)
	chain, known := w.History.AuthorIn(c.Op.Author, c.Op.Partition)
	if c.Op.Partition == "" || !known || !w.History.Forked(chain) {
		return false
	}
	copy(child.left[1:], child.left)
	child.left[0] = top.parent
	child.left[0].keepsPlace = true
	w.pop()
	return true
}

func (w *Walk) top() *step { return &w.path[len(w.path)-1] }

func (w *Walk) pop() {
	w.listed -= cap(w.top().left)
	*w.top() = step{}
	w.path = w.path[:len(w.path)-1]
}

func (w *Walk) isSettled(id op.ID) bool { return w.isReady[id] || w.History.Find(id) != 0 }

func (w *Walk) isAtHand(id op.ID) bool { return w.Cache.has(id) || w.Aside(id).Op != nil }

// copyOf is for a step whose operation is at hand. It prefers the link's own copy.
func (w *Walk) copyOf(s *step) (c Copy, wasAside bool) {
	switch {
	case s.level == 0:
		return w.wanted, false
	case w.Cache.has(s.id):
		o := w.Cache.get(s.id)
		return Copy{Op: o, Others: o.Parents}, false
	}
	return w.Aside(s.id), true
}

// listParents finds the order in which a step's parents are visited, unless they are
// postponed. Prev comes first, so that nothing waits for a child while a long chain is fetched.
func (w *Walk) listParents(s *step) error {
	c, _ := w.copyOf(s)
	s.visited, s.isGroups = true, c.Op.Partition != ""
	if s.isGroups && (!s.inGroup || c.Op.Partition != w.wanted.Op.Partition) {
		return ErrForeign
	}
	if w.listed > limit.BackfillIDs {
		for i := range w.path {
			w.path[i].left = nil
		}
		w.listed = 0
	}
	named := namedBy(c.Op)
	revocation, _ := c.Op.Body.(op.Revocation)
	s.left = make([]parent, len(c.Others))
	for i, id := range c.Others {
		_, isNamed := slices.BinarySearchFunc(named, id, op.ID.Compare)
		s.left[i] = parent{id: id, named: isNamed, isKept: isNamed && slices.Contains(revocation.Cut, id), keepsPlace: id == c.Op.Prev}
	}
	rank := func(p parent) int {
		switch {
		case p.id == c.Op.Prev:
			return 3
		case p.isKept: // The revoker's grants must be held by then.
			return 0
		case p.named:
			return 1
		}
		return 2
	}
	slices.SortFunc(s.left, func(a, b parent) int { return cmp.Or(rank(a)-rank(b), a.id.Compare(b.id)) })
	w.listed += len(s.left)
	return nil
}

// isFoundersInPart reports whether an operation uses the founders' grant, which exempts it from the
// parent rule, and also another, by which it can be cancelled.
func isFoundersInPart(o *op.Op) bool {
	return len(o.Uses) > 1 && slices.Contains(o.Uses, op.GrantRef{Op: o.DB})
}

// mayHaveKeeper reports whether an operation is of a kind that is exempt from the parent rule if a
// revocation among its child's other parents keeps it.
func mayHaveKeeper(o *op.Op) bool {
	return o.Body.Kind() == op.KindGrants || o.Body.Kind() == op.KindRevocation
}

// namedBy lists the parents that an operation may name in spite of the parent rule, in order.
func namedBy(o *op.Op) (ids []op.ID) {
	grants := o.Uses
	switch body := o.Body.(type) {
	case op.Revocation:
		ids, grants = slices.Clone(body.Cut), slices.Concat(grants, body.Grants)
	case op.Withdrawal:
		ids = []op.ID{body.Revocation}
	case op.Proof:
		ids = []op.ID{body.Grant.Op}
	}
	for _, g := range grants {
		ids = append(ids, g.Op)
	}
	slices.SortFunc(ids, op.ID.Compare)
	return ids
}

// pushParent goes down to the top step's next missing parent, and reports whether it has one. The
// parent stays on the list until it is found to be settled, since its step may be forgotten.
func (w *Walk) pushParent() bool {
	top := w.top()
	for len(top.left) > 0 {
		next := top.left[len(top.left)-1]
		if !w.isSettled(next.id) {
			w.push(step{parent: next, child: top.id, level: top.level + 1, inGroup: top.isGroups})
			return true
		}
		top.left = top.left[:len(top.left)-1]
	}
	return false
}

// push adds a step. If the path is too long, it first keeps only the steps whose levels are
// multiples of the least power of two that leaves half as many. It also keeps the new step's
// child, which postpone needs.
func (w *Walk) push(s step) {
	for stride, isLong := 2, len(w.path) >= limit.BackfillIDs; isLong; stride *= 2 {
		w.path = slices.DeleteFunc(w.path, func(old step) bool { return old.level%stride != 0 && old.id != s.child })
		isLong = len(w.path) > limit.BackfillIDs/2
	}
	w.path = append(w.path, s)
	w.deepest = max(w.deepest, s.level)
}

// Needs is the ancestor that must be fetched before the walk can go on, if there is one.
func (w *Walk) Needs() (id op.ID, needs bool) {
	if len(w.ready) > 0 || len(w.path) <= 1 || w.isAtHand(w.top().id) {
		return id, false
	}
	return w.top().id, true
}

// Goals lists what to ask for together with what the walk Needs, which comes first. On the way down
// those are other parents. On the way up they are steps whose copies the Cache had no room to keep.
func (w *Walk) Goals(most int) []op.ID {
	ids := []op.ID{w.top().id}
	add := func(id op.ID) {
		if len(ids) < most && id != ids[0] && !w.isAtHand(id) && !w.isSettled(id) {
			ids = append(ids, id)
		}
	}
	above := w.path[:len(w.path)-1]
	if w.top().visited {
		const widening = 32 // The gaps grow, so that a few hundred steps span the longest path.
		for i, n := len(above)-1, 0; i > 0; i, n = i-1-n/widening, n+1 {
			add(above[i].id)
		}
		return ids
	}
	const nearSteps = 8 // The parents of those further up may have come, and have left the Cache.
	for _, s := range slices.Backward(above[max(len(above)-nearSteps, 0):]) {
		for _, p := range s.left {
			add(p.id)
		}
	}
	return ids
}
