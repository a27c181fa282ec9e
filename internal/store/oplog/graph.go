package oplog

import (
	"cmp"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/flat"
)

// A chain is what is known of one author's tree of prev links.
type chain struct {
	tips []Pos // ascending; nil until the chain forks, since top is then its only tip
	// top is the earliest operation with the greatest seq. Every seq's earliest
	// operation was once the top, and is an ancestor of the first anchor at or
	// above it, or else of top. An anchor is left where the top moves to another
	// branch, and at control operations, whose names stay in use.
	top     anchor
	anchors []anchor

	undoneTo Pos  // the chain is in Log.undo if this is past Saved
	ownsTips bool // nobody else holds tips, so it may be changed in place
}

type anchor struct {
	seq uint32
	pos Pos
}

type chainUndo struct {
	author Author
	before chain
}

func (c *chain) add(p Pos, e *Entry) {
	if c.tips == nil && e.Prev != c.top.pos {
		c.tips, c.ownsTips = []Pos{c.top.pos}, true
	}
	if c.tips != nil {
		c.moveTip(e.Prev, p)
	}
	if e.Seq <= c.top.seq {
		return
	}
	if e.Prev != c.top.pos {
		c.anchorTop()
	}
	c.top = anchor{e.Seq, p}
	if isControl(e.Kind) {
		c.anchorTop()
	}
}

// moveTip makes p a tip of a forked chain, in place of its prev if that was one.
func (c *chain) moveTip(prev, p Pos) {
	if i, wasTip := slices.BinarySearch(c.tips, prev); wasTip {
		if !c.ownsTips {
			c.tips, c.ownsTips = slices.Clone(c.tips), true
		}
		c.tips = slices.Delete(c.tips, i, i+1)
	}
	c.tips = append(c.tips, p)
}

func (c *chain) anchorTop() {
	if n := len(c.anchors); n == 0 || c.anchors[n-1] != c.top {
		c.anchors = append(c.anchors, c.top)
	}
}

// A chainTable has each author's chain. Nearly all have neither forks nor anchors, and
// those take 88 bytes and no pointer.
type chainTable struct {
	tops     flat.Array[chainTop] // by Author
	detailed map[Author]chain     // the chains that have forks or anchors
}

type chainTop struct {
	pos        Pos
	seq        uint32
	isDetailed bool
	tip        packedTip // the entry at pos, or zero
}

// noTop is the top of a chain that does not exist. It never changes.
var noTop chainTop

// top is valid until the next author is added.
func (t *chainTable) top(a Author) *chainTop {
	if uint64(a) >= uint64(t.tops.Len()) {
		return &noTop
	}
	return t.tops.At(int(a))
}

// get returns an author's chain, or an empty one.
func (t *chainTable) get(a Author) chain {
	top := t.top(a)
	if top.isDetailed {
		return t.detailed[a]
	}
	return chain{top: anchor{top.seq, top.pos}, undoneTo: top.pos}
}

// set replaces an author's chain, or adds that of the next author.
func (t *chainTable) set(a Author, c chain) {
	if int(a) == t.tops.Len() {
		t.tops.Append(chainTop{})
	}
	isDetailed := len(c.tips) > 0 || len(c.anchors) > 0
	switch {
	case isDetailed && t.detailed == nil:
		t.detailed = map[Author]chain{a: c}
	case isDetailed:
		t.detailed[a] = c
	case t.top(a).isDetailed:
		delete(t.detailed, a)
	}
	top := t.top(a)
	if top.pos != c.top.pos {
		top.tip = packedTip{}
	}
	top.seq, top.isDetailed, top.pos = c.top.seq, isDetailed, c.top.pos
}

// Tips are the leaves of the author's tree of prev links, ascending. More than
// one means that it has forked. The result is read-only, and never changes.
func (l *Log) Tips(a Author) []Pos {
	c := l.chains.get(a)
	switch {
	case c.top.pos == 0:
		return nil
	case c.tips == nil:
		return []Pos{c.top.pos}
	}
	c.ownsTips = false
	l.chains.set(a, c)
	return slices.Clip(c.tips)
}

// Forked reports whether the author has more than one tip.
func (l *Log) Forked(a Author) bool { return l.Branches(a) > 1 }

// Branches is the number of the author's tips.
func (l *Log) Branches(a Author) int {
	top := l.chains.top(a)
	if top.isDetailed {
		return max(len(l.chains.detailed[a].tips), 1)
	}
	return int(min(top.seq, 1))
}

// Top is the author's greatest seq.
func (l *Log) Top(a Author) uint32 { return l.chains.top(a).seq }

// At is the earliest of the author's operations with that seq, or 0.
func (l *Log) At(a Author, seq uint32) Pos {
	if top := l.chains.top(a); seq == top.seq {
		return top.pos
	}
	c := l.chains.get(a)
	if seq > c.top.seq {
		return 0
	}
	from := c.top
	if n := len(c.anchors); n > 0 && seq <= c.anchors[n-1].seq {
		i, _ := slices.BinarySearchFunc(c.anchors, seq, func(a anchor, seq uint32) int { return cmp.Compare(a.seq, seq) })
		from = c.anchors[i]
	}
	if from.seq == seq {
		return from.pos
	}
	if from.seq == seq+1 || len(c.tips) > 0 {
		return l.Ancestor(from.pos, seq)
	}
	// A peer that is catching up lists all that it takes, in the order of this log. Trying the
	// next position first spares each of its entries a walk, which reads the disk at every jump.
	l.lastFound++
	if e := l.entry(l.lastFound, new(entry)); e.Author != a || e.Seq != seq || seq == 0 {
		l.lastFound = l.Ancestor(from.pos, seq)
	}
	return l.lastFound
}

// Heads are the operations with no child, ascending, in a new slice.
func (l *Log) Heads() []Pos { return slices.Clone(l.heads.all()) }

// AppendHeadsAmong appends those of some operations that have no child, ascending.
func (l *Log) AppendHeadsAmong(heads []Pos, set bitmap.Sparse[Pos]) []Pos {
	return l.heads.appendAmong(heads, set)
}

// IsHead reports whether the operation at p has no child.
func (l *Log) IsHead(p Pos) bool { return l.heads.has(p) }

// ControlOps are the operations that are neither rows nor merges, ascending. The
// result is read-only.
func (l *Log) ControlOps() []Pos { return slices.Clip(l.controlOps) }

// above is the part of an ascending list that is past p.
func above(list []Pos, p Pos) []Pos {
	i, _ := slices.BinarySearch(list, p+1)
	return list[i:]
}

// through is the rest of it. Appending to that leaves list as it is.
func through(list []Pos, p Pos) []Pos { return slices.Clip(list[:len(list)-len(above(list, p))]) }
