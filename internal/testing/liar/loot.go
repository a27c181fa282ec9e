package liar

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strings"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// The tables of examples/flood.sql that a thief writes, and the longest note that they allow.
const (
	shelters  = 0
	supplies  = 1
	noteBytes = 2000
)

// A loot is the moves of a Thief, and what one of them leaves for the next. They write only
// rows of the thief's own, so that honest writes go on finding theirs.
type loot struct {
	Theft
	rand  *rand.Rand
	items int // supplies inserted so far

	observers []granted
	puppets   []*puppet
}

// A granted is a grant, and the operation that made it.
type granted struct {
	ref op.GrantRef
	by  Parent
}

type puppet struct {
	Pen
	granted
	spent int
}

// ownShelter is the id of the shelter that a coordinator makes, to hang its puppets' rows on.
const ownShelter = "loot"

func newLoot(theft Theft) *loot {
	return &loot{Theft: theft, rand: rand.New(rand.NewChaCha8(theft.Pen.Seed()))}
}

func (l *loot) moves() []move {
	if l.Style == Small {
		return []move{l.runPuppets}
	}
	switch l.Role {
	case "observer":
		return []move{l.nameOldParents}
	case "volunteer":
		return []move{l.writeLongNotes, l.writeLongKeys, l.writeManyRows, l.nameOldParents}
	}
	return []move{l.grantManyRoles, l.runPuppets, l.revokeAndWithdraw, l.deleteAndInsert, l.revokeOften, l.withdrawOften, l.writeLongNotes}
}

// repeat is a move that makes one operation after another.
func repeat(yield func(*op.Op) bool, next func() *op.Op) {
	for yield(next()) {
	}
}

func (l *loot) nameOldParents(yield func(*op.Op) bool) {
	const ownParents = 2
	repeat(yield, func() *op.Op {
		var old []*op.Op
		for _, i := range l.rand.Perm(len(l.Old))[:min(len(l.Old), limit.Parents-ownParents)] {
			old = append(old, l.Old[i])
		}
		return l.Pen.Next(op.Merge{}, Parents(old...)...)
	})
}

// text is random, so that no store can compress it.
func (l *loot) text(length int) string {
	var b strings.Builder
	for range length {
		b.WriteByte(byte('!' + l.rand.IntN('~'-'!')))
	}
	return b.String()
}

// stock inserts so many supplies.
func (l *loot) stock(shelter string, count, keyBytes, noteBytes int) op.Rows {
	const quantity, note = 4, 5
	rows := make(op.Rows, count)
	for i := range rows {
		l.items++
		item := fmt.Sprint(l.text(keyBytes), l.items)
		rows[i] = op.Change{Table: supplies, Verb: op.Insert,
			Key:  []op.Value{op.Text(l.Group), op.Text(l.Group), op.Text(shelter), op.Text(item)},
			Sets: []op.Set{{Column: quantity, Add: true, Value: op.Int(1)}, {Column: note, Value: op.Text(l.text(noteBytes))}}}
	}
	return rows
}

func (l *loot) writeLongNotes(yield func(*op.Op) bool) {
	repeat(yield, func() *op.Op { return l.Pen.Next(l.stock(l.Shelter, 4, 4, noteBytes)) })
}

func (l *loot) writeLongKeys(yield func(*op.Op) bool) {
	const rest = 64 // for the key's other columns
	repeat(yield, func() *op.Op { return l.Pen.Next(l.stock(l.Shelter, 8, limit.KeyBytes-rest, 0)) })
}

func (l *loot) writeManyRows(yield func(*op.Op) bool) {
	repeat(yield, func() *op.Op { return l.Pen.Next(l.stock(l.Shelter, 500, 4, 0)) })
}

func (l *loot) grant(key op.Key, role string) (*op.Op, granted) {
	o := l.Pen.Next(op.Grants{{Key: key, Role: role, Scope: l.Group}})
	return o, granted{op.GrantRef{Op: o.ID}, Parent{o.ID, o.Depth}}
}

func (l *loot) newKey() *op.Signer { return op.NewSigner(sha256.Sum256([]byte(l.text(32)))) }

// grantManyRoles gives the cheapest role to the thief itself, and to keys that never write.
func (l *loot) grantManyRoles(yield func(*op.Op) bool) {
	repeat(yield, func() *op.Op {
		key := l.Pen.Key()
		if len(l.observers)%2 == 1 {
			key = l.newKey().Key()
		}
		o, g := l.grant(key, "observer")
		l.observers = append(l.observers, g)
		return o
	})
}

func (l *loot) shelterRow(verb op.Verb) op.Rows {
	change := op.Change{Table: shelters, Verb: verb, Key: []op.Value{op.Text(l.Group), op.Text(ownShelter)}}
	if verb == op.Insert {
		for i, v := range []op.Value{op.Text("loot"), op.Real(0.5), op.Real(0.5), op.Int(1), op.Int(0), op.Int(0), op.Text("")} {
			const firstColumn, occupancy = 2, 7
			change.Sets = append(change.Sets, op.Set{Column: firstColumn + i, Add: firstColumn+i == occupancy, Value: v})
		}
	}
	return op.Rows{change}
}

// runPuppets makes a shelter, and enrols one volunteer after another to fill it with rows.
func (l *loot) runPuppets(yield func(*op.Op) bool) {
	rowsAtOnce := 1000
	if l.Style == Small {
		rowsAtOnce = limit.SmallRows
	}
	more := yield(l.Pen.Next(l.shelterRow(op.Insert)))
	for more {
		key := l.newKey()
		o, g := l.grant(key.Key(), "volunteer")
		p := &puppet{Pen: Pen{Signer: key, DB: o.DB, Grant: g.ref, Depth: o.Depth, Catalog: o.Catalog}, granted: g}
		l.puppets = append(l.puppets, p)
		for more = yield(o); more && p.spent < Allowances["volunteer"]*9/10; {
			o := p.Next(l.stock(ownShelter, rowsAtOnce, 4, 0))
			p.spent += Cost(o)
			more = yield(o)
		}
	}
}

// revokePuppets cancels all that they wrote. With a cut, it keeps all, which is dearer to judge.
func (l *loot) revokePuppets(cut bool) *op.Op {
	var body op.Revocation
	var parents []Parent
	for _, p := range l.puppets {
		body.Grants = append(body.Grants, p.ref)
		parents = append(parents, p.by)
		if cut && p.Seq > 0 {
			body.Cut = append(body.Cut, p.Prev)
			parents = append(parents, Parent{p.Prev, p.Depth})
		}
	}
	return l.Pen.Next(body, parents...)
}

func (l *loot) revokeAndWithdraw(yield func(*op.Op) bool) {
	for len(l.puppets) > 0 {
		revocation := l.revokePuppets(false)
		if !yield(revocation) || !yield(l.Pen.Next(op.Withdrawal{Revocation: revocation.ID})) {
			return
		}
	}
}

// deleteAndInsert hides the puppets' rows with their shelter, and then keeps at it.
func (l *loot) deleteAndInsert(yield func(*op.Op) bool) {
	for {
		if !yield(l.Pen.Next(l.shelterRow(op.Delete))) || !yield(l.Pen.Next(l.shelterRow(op.Insert))) {
			return
		}
	}
}

// revokeOften makes the smallest revocations, and now and then one with a long cut.
func (l *loot) revokeOften(yield func(*op.Op) bool) {
	for n := 0; len(l.observers) > 0 && len(l.puppets) > 0; n++ {
		g := l.observers[n%len(l.observers)]
		var o *op.Op
		if n%4 == 0 {
			o = l.revokePuppets(true)
		} else {
			o = l.Pen.Next(op.Revocation{Grants: []op.GrantRef{g.ref}}, g.by)
		}
		if !yield(o) {
			return
		}
	}
}

func (l *loot) withdrawOften(yield func(*op.Op) bool) {
	if len(l.puppets) == 0 {
		return
	}
	revocation := l.revokePuppets(false)
	if yield(revocation) {
		repeat(yield, func() *op.Op { return l.Pen.Next(op.Withdrawal{Revocation: revocation.ID}, Parents(revocation)...) })
	}
}

// LongNote is a write that takes the most room for its cost, and never shows: it is to a
// row of the group's that does not exist.
func LongNote(group string) op.Rows {
	const note = 8
	l := loot{rand: rand.New(rand.NewPCG(1, 1))}
	return op.Rows{{Table: shelters, Verb: op.Update, Key: []op.Value{op.Text(group), op.Text("nowhere")},
		Sets: []op.Set{{Column: note, Value: op.Text(l.text(noteBytes))}}}}
}
