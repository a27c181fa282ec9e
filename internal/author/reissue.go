package author

import (
	"cmp"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// No replica may hold an operation that descends from an invalid one. A device that has signed such operations expels them
// from its log, and signs each again: with the same time, grants, receipt and body, on the valid part of what it had seen.
// A new operation depends only on the Reissue and on the acts that take the place of expelled ones. So a second try, even
// from a copy of the folder, gives the same id, and nothing is written twice.

// A Reissue is all that a device needs in order to sign its expelled operations again. It is saved as JSON.
type Reissue struct {
	Own  []expelledOp  `json:"own"`  // in the order of the old log
	Acts []expelledAct `json:"acts"` // the grants, revocations and schema changes of others
	// Earlier has the last valid operation, or zero, before each expelled one by which Own names the end of a branch.
	Earlier map[op.ID]op.Mark `json:"earlier"`
	// Done takes the place of all the above once nothing waits.
	Done *Reissued `json:"done,omitempty"`

	turns map[op.ID]turn // of what needs each expelled act; only while the Reissue is being made
}

// A turn orders the operations, so that one which waits for another author, perhaps for ever, holds up as few as may be.
type turn int

const (
	atOnce      turn = iota
	afterOthers      // it needs another author's grant or schema change
	atLast           // it revokes or withdraws something that is not there at once
)

type expelledOp struct {
	Encoded []byte `json:"op"`
	// Parents is the valid heads that the device had when it signed, and the expelled schema changes that it had seen.
	Parents []op.ID `json:"parents"`
	Turn    turn    `json:"turn"`
	// Only, unless it is empty, is the grants that a revocation ends in this turn. A later entry ends the rest.
	Only []op.GrantRef `json:"only,omitempty"`
}

type expelledAct struct {
	ID op.ID `json:"id"`
	likeness
}

// A likeness is what an act has in common with the one that takes its place. The founders
// must propose a schema change afresh, so that has only its text in common.
type likeness struct {
	Kind   op.Kind `json:"kind"`
	Author op.Key  `json:"author"`
	Time   int64   `json:"time"`
	Text   string  `json:"text,omitempty"`
}

func likenessOf(o *op.Op) likeness {
	change, _ := o.Body.(op.Schema)
	return likeness{o.Body.Kind(), o.Author, o.Time, change.Text}
}

func (old likeness) fits(other likeness) bool {
	return old == other || old.Kind == op.KindSchema && old.Text == other.Text && old.Time <= other.Time
}

// AddOthers takes in an expelled operation that the device cannot sign again.
func (r *Reissue) AddOthers(o *op.Op) {
	if kind := o.Body.Kind(); kind == op.KindGrants || kind == op.KindRevocation || kind == op.KindSchema {
		r.Acts = append(r.Acts, expelledAct{o.ID, likenessOf(o)})
		r.setTurn(o.ID, afterOthers)
	}
}

func (r *Reissue) setTurn(id op.ID, t turn) {
	if r.turns == nil {
		r.turns = map[op.ID]turn{}
	}
	r.turns[id] = t
}

// enqueue gives an operation its turn.
func (r *Reissue) enqueue(o *op.Op, parents []op.ID) {
	entry := expelledOp{Encoded: o.Encode(), Parents: parents}
	isLate := func(id op.ID) bool { return r.turns[id] > atOnce }
	if slices.ContainsFunc(op.Draft{Parents: parents, Uses: o.Uses}.AllParents(), isLate) {
		entry.Turn = afterOthers
	}
	if slices.ContainsFunc(op.Draft{Body: o.Body}.AllParents(), isLate) {
		revocation, _ := o.Body.(op.Revocation)
		entry.Only = slices.DeleteFunc(slices.Clone(revocation.Grants), func(g op.GrantRef) bool { return isLate(g.Op) })
		if len(entry.Only) > 0 {
			r.Own = append(r.Own, entry)
		}
		entry.Turn, entry.Only = atLast, nil
	}
	r.Own = append(r.Own, entry)
	r.setTurn(o.ID, entry.Turn)
}

// AddOwn takes in one of the device's own operations, which is among those that are expelled from an old ledger.
// The fresh ledger must have just the valid operations that came before that one.
func (r *Reissue) AddOwn(o *op.Op, expelled bitmap.Set, old, fresh ledger.Desk) {
	isExpelled := func(id op.ID) bool { return expelled.Has(old.Log().Find(id)) }
	d := op.Draft{Partition: o.Partition, Uses: slices.DeleteFunc(slices.Clone(o.Uses), func(g op.GrantRef) bool { return isExpelled(g.Op) })}
	heads := fresh.HeadsIn(schema.Root, o.Partition)
	named := op.Draft{Seq: o.Seq, Prev: o.Prev, Uses: o.Uses, Body: o.Body}.AllParents()
	parents := fresh.Log().AppendIDs(nil, fresh.MentionedBy(&d))
	for _, id := range o.Parents { // An operation that opened a group may bear on what this one costs, or on its validity.
		if p := fresh.Log().Find(id); p != 0 && fresh.Log().Entry(p).Kind == op.KindGrants && !slices.Contains(named, id) {
			parents = fresh.Log().AppendIDs(parents, fresh.WithKeepers([]Pos{p}))
		}
	}
	versions := old.Now().CatalogBefore(old.Log().Find(o.ID)).Versions()
	fit := fresh.Fitting(heads, max(limit.Parents-len(named)-len(parents)-len(versions), 0))
	for _, v := range versions {
		if v.Op != o.ID && (fit < len(heads) || isExpelled(v.Op)) {
			parents = append(parents, v.Op)
		}
	}
	r.enqueue(o, fresh.Log().AppendIDs(parents, fresh.WithKeepers(heads[:fit])))

	revocation, _ := o.Body.(op.Revocation)
	ends := append([]op.ID{o.Prev}, revocation.Cut...)
	for _, m := range op.MarksOf(o.Body) {
		ends = append(ends, m.ID)
	}
	for _, id := range ends {
		if isExpelled(id) {
			r.noteEarlier(id, expelled, old)
		}
	}
}

func (r *Reissue) noteEarlier(id op.ID, expelled bitmap.Set, old ledger.Desk) {
	if r.Earlier == nil {
		r.Earlier = map[op.ID]op.Mark{}
	}
	var earlier op.Mark
	isKnown := false
	for p := old.Log().Find(id); p != 0 && !isKnown; p = old.Log().Entry(p).Prev {
		if earlier, isKnown = r.Earlier[old.Log().ID(p)]; !expelled.Has(p) {
			earlier, isKnown = old.Mark(p), true
		}
	}
	r.Earlier[id] = earlier
}

// Reissued is how far a Reissue has come.
type Reissued struct {
	Expelled map[op.ID]bool `json:"expelled"` // the ids that the device's operations used to have
	Waiting  int            `json:"-"`        // for an act of another's, or for a parent
	Refused  int            `json:"refused"`  // since they are invalid without the rest of their pasts
}

// Reissue stages those of the operations that the log lacks, up to the first that has to wait.
func (a *Author) Reissue(s *op.Signer, r *Reissue) (Reissued, error) {
	slices.SortStableFunc(r.Own, func(x, y expelledOp) int { return cmp.Compare(x.Turn, y.Turn) })
	done := Reissued{Expelled: map[op.ID]bool{}}
	names, err := a.renamingOf(r)
	if err != nil {
		return done, err
	}
	for _, expelled := range r.Own {
		o, err := op.Parse(expelled.Encoded)
		if err == nil {
			_, err = op.Verify(o) // The file has no checksum.
		}
		if err != nil {
			return done, err
		}
		if o.Author != s.Key() {
			continue // The folder has been given another key.
		}
		done.Expelled[o.ID] = true
		if revocation, _ := o.Body.(op.Revocation); len(expelled.Only) > 0 {
			revocation.Grants = expelled.Only
			o.Body = revocation
		}
		d := names.draft(o, expelled.Parents)
		var parents []Pos
		for _, id := range d.AllParents() {
			parents = append(parents, a.log.Find(id))
		}
		slices.Sort(parents)
		if done.Waiting > 0 || parents[0] == 0 {
			done.Waiting++
		} else if p, err := a.desk.StageOn(s, d, parents); err == nil {
			names.add(o, a.desk.Mark(p), a.log.Entry(p).Depth)
		} else {
			done.Refused++
		}
	}
	return done, a.desk.Err()
}

// renamingOf finds the acts in the log that have taken the place of others' expelled acts.
func (a *Author) renamingOf(r *Reissue) (*renaming, error) {
	names, lacking := newRenaming(r.Earlier), slices.Clone(r.Acts)
	for _, p := range a.log.ControlOps() {
		if len(lacking) == 0 {
			break
		}
		o, err := a.log.Op(p)
		if err != nil {
			return nil, cmp.Or(a.desk.Err(), err)
		}
		if at := slices.IndexFunc(lacking, func(old expelledAct) bool { return old.fits(likenessOf(o)) }); at >= 0 {
			names.ops[lacking[at].ID] = o.ID
			lacking = slices.Delete(lacking, at, at+1)
		}
	}
	return names, nil
}
