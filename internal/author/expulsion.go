package author

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// No replica may hold an operation that descends from an invalid one. A device that has signed such operations expels them
// from its log, and signs each again: with the same time, grants, receipt and body, on the valid part of what it had seen.
// If an operation's meaning rests on other authors' expelled operations, it waits until they have signed those again.
// This file plans that, and reissue.go carries the plan out.

// A Reissue is all that a device needs in order to sign its expelled operations again. It is saved as JSON.
type Reissue struct {
	Own     []expelledOp `json:"own"`     // in the order of the old log
	Awaited []awaitedOp  `json:"awaited"` // the operations of others that Own needs
	// LastValid is the last operation that the rewritten log began with.
	LastValid op.ID `json:"last_valid"`
	// Earlier has the last valid operation, or zero, before each expelled one by which Own names the end of a branch.
	Earlier map[op.ID]op.Mark `json:"earlier"`
	// Done takes the place of all the above once nothing waits.
	Done *Reissued `json:"done,omitempty"`
}

// A turn orders the operations, so that one which waits for another author, perhaps for ever, holds up as few as may be.
type turn int

const (
	atOnce      turn = iota
	afterOthers      // it rests on another author's operation
	atLast           // it revokes or withdraws something that is not there at once
)

type expelledOp struct {
	Encoded []byte `json:"op"`
	Turn    turn   `json:"turn"`
	// Parents is the valid heads that the device had when it signed, and the expelled schema changes that it had seen.
	Parents []op.ID `json:"parents"`
	// Follows and Spares are expelled operations that it takes as parents, or spares, unless they never come back.
	Follows []op.ID `json:"follows,omitempty"`
	Spares  []op.ID `json:"spares,omitempty"`
	// Marks is the valid heads of the groups, for a policy change.
	Marks []op.Mark `json:"marks,omitempty"`
	// Only, unless it is empty, is the grants that a revocation ends in this turn. A later entry ends the rest.
	Only []op.GrantRef `json:"only,omitempty"`
}

type awaitedOp struct {
	ID       op.ID  `json:"id"`
	Depth    uint32 `json:"depth"`
	Likeness op.ID  `json:"likeness"`
	Twins    int    `json:"twins,omitempty"` // how many with that likeness come before it
	// Author is zero for a schema change, which the founders may have to propose afresh.
	Author    op.Key `json:"author"`
	IsGivenUp bool   `json:"given_up,omitempty"`
}

// likenessOf is a hash of what an operation has in common with the one that takes its place.
func likenessOf(o *op.Op) op.ID {
	if change, isSchema := o.Body.(op.Schema); isSchema {
		return sha256.Sum256([]byte(change.Text))
	}
	b := fmt.Appendln(nil, o.Author, o.Partition, o.Time, o.Body.Kind())
	for _, ch := range op.RowsOf(o.Body) {
		b = fmt.Appendln(b, ch.Table, ch.Verb)
		for _, value := range ch.Key {
			b = op.AppendValue(b, value)
		}
		for _, set := range ch.Sets {
			b = op.AppendValue(b, set.Value)
		}
	}
	grants, _ := o.Body.(op.Grants)
	for _, g := range grants {
		b = fmt.Appendln(b, g.Key, g.Role, g.Scope)
	}
	return sha256.Sum256(b)
}

// An Expulsion makes a Reissue. It is given the expelled operations in the order of the old log.
type Expulsion struct {
	plan       Reissue
	old, fresh ledger.Desk
	expelled   bitmap.Set

	turns     map[op.ID]turn   // of whatever needs each operation
	returning bitmap.Editor    // the operations so far that are expected back
	latest    map[any]op.ID    // the last of those on each subject: see subjectsOf
	lastOwn   map[string]op.ID // the last in each partition that is signed at once
	alike     map[op.ID][]Pos  // the operations of others, by likeness
	isPlanned map[op.ID]bool   // it is in the plan's Own or Awaited
}

// NewExpulsion begins one for some operations of an old ledger, whose valid operations are copied to a fresh one meanwhile.
func NewExpulsion(expelled bitmap.Set, old, fresh ledger.Desk) *Expulsion {
	return &Expulsion{
		plan: Reissue{Earlier: map[op.ID]op.Mark{}}, old: old, fresh: fresh, expelled: expelled, alike: map[op.ID][]Pos{},
		turns: map[op.ID]turn{}, latest: map[any]op.ID{}, lastOwn: map[string]op.ID{}, isPlanned: map[op.ID]bool{},
	}
}

// Plan is the result. The fresh ledger must have all the valid operations.
func (e *Expulsion) Plan() Reissue {
	e.plan.LastValid = e.fresh.Log().ID(e.fresh.Log().Len())
	return e.plan
}

func (e *Expulsion) isExpelled(id op.ID) bool { return e.expelled.Has(e.old.Log().Find(id)) }
func (e *Expulsion) isLate(id op.ID) bool     { return e.turns[id] > atOnce }

// An authorsRow is a row, as one author writes it. That is a subject, and so are a merge.Claim, an op.Dot and a change's name.
type authorsRow string

// subjectsOf lists what later row changes may rest on in an operation's, and what those rest on themselves. A settlement must
// descend from its write, a child must be as deep as its parent's insert, and the deeper of two claims wins. An update
// need not wait for another author's insert: it is then an orphan, and so belongs to that row all the same.
func (e *Expulsion) subjectsOf(o *op.Op, p Pos) (gives, needs []any) {
	catalog, err := e.old.Now().CatalogOf(&e.old.Log().Reader, p)
	if err != nil {
		return nil, nil // The log remembers the failure.
	}
	for place, ch := range op.RowsOf(o.Body) {
		table := catalog.TableByNumber(ch.Table)
		both := []any{authorsRow(fmt.Sprint(o.Author, table.ID, ch.Key))}
		for _, claim := range merge.ClaimsOf(table, &ch) {
			both = append(both, claim)
		}
		gives = append(append(gives, both...), op.LifeOf(o.ID, place))
		if ch.Verb == op.Insert {
			gives = append(gives, dotOf(o.Author, o.Depth))
		}
		needs = append(append(needs, both...), ch.Settles)
		for _, seen := range slices.Concat(ch.References, []op.Seen{ch.Ends}) {
			for _, dot := range seen.AppendDots(nil) {
				needs = append(needs, dot)
			}
		}
	}
	return gives, needs
}

// expectBack notes that an operation which gives some subjects will be signed again.
func (e *Expulsion) expectBack(o *op.Op, p Pos, gives []any) {
	e.returning.Put(p, true)
	for _, subject := range gives {
		e.latest[subject] = o.ID
	}
}

// AddOthers takes in an operation that the device cannot sign again. No row waits for one whose author is known to lie.
func (e *Expulsion) AddOthers(o *op.Op, p Pos, isLiars bool) {
	likeness := likenessOf(o)
	e.turns[o.ID], e.alike[likeness] = afterOthers, append(e.alike[likeness], p)
	if !isLiars && !e.old.Now().Cancelled.Has(p) && e.old.IsMember(o.Author) {
		gives, _ := e.subjectsOf(o, p)
		e.expectBack(o, p, gives)
	}
}

// AddOwn takes in one of the device's own operations. The fresh ledger must have just the valid operations that came before that.
func (e *Expulsion) AddOwn(o *op.Op, p Pos) {
	entry := expelledOp{Encoded: o.Encode(), Parents: e.parentsOf(o, p)}
	follows := []op.ID{e.lastOwn[schema.Root], e.lastOwn[o.Partition]}
	gives, needs := e.subjectsOf(o, p)
	for _, subject := range needs {
		follows = append(follows, e.latest[subject])
	}
	slices.SortFunc(follows, op.ID.Compare)
	entry.Follows = slices.DeleteFunc(slices.Compact(follows), func(id op.ID) bool { return id == op.ID{} })
	e.spareSeen(&entry, o, p)
	e.enqueue(entry, o)
	e.expectBack(o, p, gives)

	revocation, _ := o.Body.(op.Revocation)
	ends := append([]op.ID{o.Prev}, revocation.Cut...)
	for _, m := range op.MarksOf(o.Body) {
		ends = append(ends, m.ID)
	}
	for _, id := range slices.DeleteFunc(ends, func(id op.ID) bool { return !e.isExpelled(id) }) {
		e.noteEarlier(id)
	}
}

func (e *Expulsion) parentsOf(o *op.Op, p Pos) []op.ID {
	fresh, log := e.fresh, e.fresh.Log()
	d := op.Draft{Partition: o.Partition, Uses: slices.DeleteFunc(slices.Clone(o.Uses), func(g op.GrantRef) bool { return e.isExpelled(g.Op) })}
	heads := fresh.HeadsIn(schema.Root, o.Partition)
	named := op.Draft{Seq: o.Seq, Prev: o.Prev, Uses: o.Uses, Body: o.Body}.AllParents()
	parents := log.AppendIDs(nil, fresh.MentionedBy(&d))
	for _, id := range o.Parents { // An operation that opened a group may bear on what this one costs, or on its validity.
		if at := log.Find(id); at != 0 && log.Entry(at).Kind == op.KindGrants && !slices.Contains(named, id) {
			parents = log.AppendIDs(parents, fresh.WithKeepers([]Pos{at}))
		}
	}
	versions := e.old.Now().CatalogBefore(p).Versions()
	const room = limit.Parents / 2 // The rest is for Follows.
	fit := fresh.Fitting(heads, max(room-len(named)-len(parents)-len(versions), 0))
	for _, v := range versions {
		if v.Op != o.ID && (fit < len(heads) || e.isExpelled(v.Op)) {
			parents = append(parents, v.Op)
		}
	}
	return log.AppendIDs(parents, fresh.WithKeepers(heads[:fit]))
}

// spareSeen has a policy change bar none of the writes that came before it.
func (e *Expulsion) spareSeen(entry *expelledOp, o *op.Op, p Pos) {
	for _, v := range e.old.Now().CatalogBefore(p).Versions() {
		if v.Op != o.ID || !v.IsBarrier() {
			continue
		}
		entry.Spares = e.old.Log().AppendIDs(nil, slices.Collect(e.old.EndangeredAmong(e.returning.Set(), v).All()))
		for _, head := range e.fresh.Heads() {
			if m := e.fresh.Mark(head); m.Partition != schema.Root {
				entry.Marks = append(entry.Marks, m)
			}
		}
	}
}

// enqueue gives an operation its turn.
func (e *Expulsion) enqueue(entry expelledOp, o *op.Op) {
	e.isPlanned[o.ID] = true
	needed := op.Draft{Parents: slices.Concat(entry.Parents, entry.Follows, entry.Spares), Uses: o.Uses}.AllParents()
	if slices.ContainsFunc(needed, e.isLate) {
		entry.Turn = afterOthers
	}
	body := o.Body
	revocation, isRevocation := body.(op.Revocation)
	if isRevocation {
		body = op.Revocation{Grants: revocation.Grants} // A key is not left a member for the sake of its cut.
	}
	ended := op.Draft{Body: body}.AllParents()
	if slices.ContainsFunc(ended, e.isLate) {
		entry.Only = slices.DeleteFunc(slices.Clone(revocation.Grants), func(g op.GrantRef) bool { return e.isLate(g.Op) })
		if len(entry.Only) > 0 {
			e.plan.Own = append(e.plan.Own, entry)
		}
		entry.Turn, entry.Only = atLast, nil
	}
	e.plan.Own = append(e.plan.Own, entry)
	if e.turns[o.ID] = entry.Turn; entry.Turn == atOnce {
		e.lastOwn[o.Partition] = o.ID
	}
	for _, id := range append(needed, ended...) {
		e.await(id)
	}
}

// await adds an operation to the plan's Awaited, if it is another's expelled one.
func (e *Expulsion) await(id op.ID) {
	if !e.isLate(id) || e.isPlanned[id] {
		return
	}
	p := e.old.Log().Find(id)
	o, err := e.old.Log().Op(p)
	if err != nil {
		return // The log remembers the failure.
	}
	awaited := awaitedOp{ID: id, Depth: o.Depth, Likeness: likenessOf(o)}
	awaited.Twins = slices.Index(e.alike[awaited.Likeness], p)
	if o.Body.Kind() != op.KindSchema {
		awaited.Author = o.Author
	}
	e.plan.Awaited, e.isPlanned[id] = append(e.plan.Awaited, awaited), true
}

func (e *Expulsion) noteEarlier(id op.ID) {
	var earlier op.Mark
	log, isKnown := e.old.Log(), false
	for p := log.Find(id); p != 0 && !isKnown; p = log.Entry(p).Prev {
		if earlier, isKnown = e.plan.Earlier[log.ID(p)]; !e.expelled.Has(p) {
			earlier, isKnown = e.old.Mark(p), true
		}
	}
	e.plan.Earlier[id] = earlier
}
