package liar

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// safeBranches is the most branches of one key that neither suspend it, nor make an
// operation that names them invalid.
const safeBranches = 4

// vouchEvery gives one voucher time to spread through honest replicas before the next.
const vouchEvery = 500 * time.Millisecond

// Branches signs count operations that all follow the pen's last, and name these parents.
func Branches(pen Pen, count int, body op.Body, parents ...Parent) []*op.Op {
	ops := make([]*op.Op, count)
	for i := range ops {
		fork := pen
		fork.Time += int64(i)
		ops[i] = fork.Next(body, parents...)
	}
	return ops
}

// Equivocate gives an equal share of branches to each of so many links.
func Equivocate(store Store, branches []*op.Op, links int) *Dealer {
	d := NewDealer(store, 0)
	for hand := range slices.Chunk(branches, max(1, (len(branches)+links-1)/links)) {
		d.Deal(hand...)
	}
	return d
}

// hauls splits branches into what a colluder tries to carry in with one operation each:
// first the few that the rules allow, and then as many as an operation can name.
func hauls(branches []*op.Op) [][]*op.Op {
	const ownParents = 2 // prev and the grant
	few := min(safeBranches, len(branches))
	return slices.AppendSeq([][]*op.Op{branches[:few]}, slices.Chunk(branches[few:], limit.Parents-ownParents))
}

// VouchDirectly has a key that never forks name another's branches as parents. Each voucher
// goes to another replica. The branches must be in the store.
func VouchDirectly(store Store, pen Pen, branches []*op.Op) *Dealer {
	store.Add(pen.Past...)
	d := NewDealer(store, vouchEvery)
	for _, haul := range hauls(branches) {
		d.Deal(pen.Next(op.Merge{}, Parents(haul...)...))
	}
	return d
}

// VouchHidden has one key name the branches, and another descend from that. The second is
// all that a replica is offered, and looks like an honest device that took the first one's
// word. The first key begins by forking too, as far as the rules allow.
func VouchHidden(store Store, inner, outer Pen, branches []*op.Op) *Dealer {
	store.Add(slices.Concat(inner.Past, outer.Past)...)
	d := NewDealer(store, vouchEvery)
	lawful := min(safeBranches*safeBranches, len(branches))
	var hidden []*op.Op
	for few := range slices.Chunk(branches[:lawful], safeBranches) {
		hidden = append(hidden, Branches(inner, 1, op.Merge{}, Parents(few...)...)...)
	}
	d.Deal(outer.Next(op.Merge{}, Parents(store.Add(hidden...)...)...))
	if len(hidden) > 0 {
		last := hidden[len(hidden)-1]
		inner.Seq, inner.Prev, inner.Depth = last.Seq, last.ID, last.Depth
	}
	for _, haul := range hauls(branches[lawful:]) {
		hidden := store.Add(inner.Next(op.Merge{}, Parents(haul...)...))
		d.Deal(outer.Next(op.Merge{}, Parents(hidden...)...))
	}
	return d
}

// Nest gives each link a tree of its own, of about count operations over all links. The
// last pen's branches each name a few of the one before, and so on down to the first, whose
// branches are chains. No operation's parents show five branches of one key.
func Nest(store Store, pens []Pen, count int, body op.Body, links int) *Dealer {
	for _, pen := range pens {
		store.Add(pen.Past...)
	}
	n := nest{pens: slices.Clone(pens), body: body}
	d := NewDealer(store, 0)
	for range links {
		n.hand = nil
		n.branches(len(pens)-1, max(1, count/links))
		d.Deal(n.hand...)
	}
	return d
}

// A nest signs the trees of Nest.
type nest struct {
	pens []Pen
	body op.Body
	hand []*op.Op // in causal order
}

// branches signs a few branches of one pen, with about so many operations in and under
// them, and returns their tips.
func (n *nest) branches(level, ops int) (tips []Parent) {
	// Where the tree cannot be full, it is wide at the bottom, so that every key forks.
	count := safeBranches
	if ops < safeBranches*(level+1)*safeBranches && level > 0 {
		count = max(1, ops/(safeBranches*(level+1)))
	}
	for range count {
		n.pens[level].Time += int64(max(1, ops)) // so that no two branches begin alike
		pen := n.pens[level]
		if level > 0 {
			below := n.branches(level-1, ops/count-1)
			n.hand = append(n.hand, pen.Next(op.Merge{}, below...))
		} else {
			for range max(1, ops/count) {
				n.hand = append(n.hand, pen.Next(n.body))
			}
		}
		tips = append(tips, Parent{pen.Prev, pen.Depth})
	}
	return tips
}

// suspend signs enough branches to have a pen's key suspended.
func suspend(pen Pen, body op.Body) []*op.Op {
	pen.Time += 1 << 30 // so that no later branch begins alike
	return Branches(pen, safeBranches+1, body)
}

// Bury gives each link one operation of the carrier's, each on a branch of its own. Under it lies a
// chain of the forker's that is not listed, of about count operations over all links. So no replica
// sees the carrier fork before it has taken its whole hand.
func Bury(store Store, forker, carrier Pen, count int, body op.Body, links int) *Dealer {
	store.Add(slices.Concat(forker.Past, carrier.Past)...)
	proof := suspend(forker, body)
	d := NewDealer(store, 0)
	for range links {
		forker.Time += int64(count)
		branch, fork := forker, carrier
		var tip []*op.Op
		for range max(1, count/links) {
			tip = store.Add(branch.Next(body))
		}
		d.Deal(append(slices.Clone(proof), fork.Next(op.Merge{}, Parents(tip...)...))...)
	}
	return d
}

// Drip has a carrier that never forks bring in a suspended key's chains piece by piece, on every
// link. The pieces are by turns just too long for honest replicas to list to each other, and just short enough.
func Drip(store Store, forker, carrier Pen, count int, body op.Body, links int) *Dealer {
	const piece = limit.BulkAncestors
	store.Add(slices.Concat(forker.Past, carrier.Past)...)
	hand := suspend(forker, body)
	for range safeBranches {
		forker.Time += int64(count)
		branch := forker
		for n := range max(1, count/safeBranches/piece) {
			for range piece - n%2 {
				hand = append(hand, branch.Next(body))
			}
			hand = append(hand, carrier.Next(op.Merge{}, Parents(hand[len(hand)-1])...))
		}
	}
	d := NewDealer(store, 0)
	for range links {
		d.Deal(hand...)
	}
	return d
}

// A Style is how colluders carry a forked key's branches in.
type Style string

// The styles.
const (
	Direct  Style = "direct"  // see VouchDirectly
	Hidden  Style = "hidden"  // see VouchHidden
	Nested  Style = "nested"  // see Nest
	Buried  Style = "buried"  // see Bury
	Dripped Style = "dripped" // see Drip
)

// Conspire has the first pen sign so many branches, and the others vouch for them.
// It returns an actor for each pen, or nil for one that only signs.
func Conspire(style Style, pens []Pen, count int, body op.Body, links int) []*Dealer {
	store, actors := Store{}, make([]*Dealer, len(pens))
	switch last := len(pens) - 1; style {
	case Nested:
		actors[last] = Nest(store, pens, count, body, links)
		return actors
	case Buried:
		actors[last] = Bury(store, pens[0], pens[last], count, body, links)
		return actors
	case Dripped:
		actors[last] = Drip(store, pens[0], pens[last], count, body, links)
		return actors
	}
	store.Add(pens[0].Past...)
	branches := Branches(pens[0], count, body)
	actors[0] = Equivocate(store, branches, links)
	keys := 1
	if style == Hidden {
		keys = 2
	}
	teams := (len(pens) - 1) / keys
	for i := range teams {
		first := 1 + keys*i
		// The forker deals from the front of each share, so the colluders take from the back.
		share := slices.Clone(branches[i*count/teams : (i+1)*count/teams])
		slices.Reverse(share)
		if style == Hidden {
			actors[first+1] = VouchHidden(store, pens[first], pens[first+1], share)
		} else {
			actors[first] = VouchDirectly(store, pens[first], share)
		}
	}
	return actors
}
