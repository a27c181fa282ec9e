package author

import (
	"cmp"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A Reissuer carries out a Reissue, as far as the log allows at each step. A new operation depends only on the Reissue and on
// the operations that it waits for. So a second try, even from a copy of the folder, gives the same id, and nothing is written twice.
//
// The operations that wait go on a branch of their own, so that each keeps the schema and the past that it had. The device
// does not take that branch for its own, and so forks its key at most once, however often it writes in between.
type Reissuer struct {
	a      *Author
	signer *op.Signer
	plan   *Reissue
	names  *renaming

	awaited map[op.ID][]*awaitedOp // by likeness
	met     map[op.ID]int          // how many with each of those likenesses the log has
	authors map[op.Key]bool        // of the awaited operations
	back    map[op.ID]returnedOp   // by the id that each had
	isDue   map[op.ID]bool         // the same for those that are lacking
	scanned Pos

	next int // in the plan's Own
	done Reissued
}

type returnedOp struct {
	*awaitedOp
	now *op.Op
}

// Reissued is how far a Reissue has come.
type Reissued struct {
	Expelled map[op.ID]bool `json:"expelled"` // the ids that the device's operations used to have
	Waiting  int            `json:"-"`        // for other authors
	Refused  int            `json:"refused"`  // since they are invalid without the rest of their pasts
}

// NewReissuer begins or resumes a Reissue. The result is of no use once a save of what it has staged has failed.
func (a *Author) NewReissuer(s *op.Signer, plan *Reissue) (*Reissuer, error) {
	r := &Reissuer{
		a: a, signer: s, plan: plan, names: newRenaming(plan.Earlier), scanned: a.log.Find(plan.LastValid),
		awaited: map[op.ID][]*awaitedOp{}, authors: map[op.Key]bool{}, back: map[op.ID]returnedOp{}, isDue: map[op.ID]bool{},
		met: map[op.ID]int{}, done: Reissued{Expelled: map[op.ID]bool{}},
	}
	slices.SortStableFunc(plan.Own, func(x, y expelledOp) int { return cmp.Compare(x.Turn, y.Turn) })
	for _, entry := range plan.Own {
		o, err := op.Parse(entry.Encoded)
		if err == nil {
			_, err = op.Verify(o) // The file has no checksum.
		}
		if err != nil {
			return nil, err
		}
		if r.done.Expelled[o.ID] = true; o.Author != s.Key() { // The folder has been given another key.
			r.next, r.done.Refused = len(plan.Own), len(plan.Own)
		}
	}
	for i := range plan.Awaited {
		if awaited := &plan.Awaited[i]; !awaited.IsGivenUp {
			r.awaited[awaited.Likeness] = append(r.awaited[awaited.Likeness], awaited)
			r.authors[awaited.Author], r.isDue[awaited.ID] = true, true
		}
	}
	return r, nil
}

// WithoutLacking is the plan, but gives up the awaited operations that the log lacks.
func (r *Reissuer) WithoutLacking() (Reissue, error) {
	err := r.scan()
	plan := *r.plan
	plan.Awaited = slices.Clone(plan.Awaited)
	for i, awaited := range plan.Awaited {
		plan.Awaited[i].IsGivenUp = awaited.IsGivenUp || r.isDue[awaited.ID]
	}
	return plan, err
}

// Stage stages those of the operations that the log lacks, up to the first that has to wait.
func (r *Reissuer) Stage() (Reissued, error) {
	if err := r.scan(); err != nil {
		return r.done, err
	}
	for ; r.next < len(r.plan.Own); r.next++ {
		entry := &r.plan.Own[r.next]
		o, err := op.Parse(entry.Encoded)
		if err != nil {
			return r.done, err
		}
		needed := entry.restore(o)
		if slices.ContainsFunc(needed, func(id op.ID) bool { return r.isDue[id] }) {
			break
		}
		for _, id := range needed { // No sooner, or a new id would depend on when its author's peers were upgraded.
			if returned, isBack := r.back[id]; isBack {
				r.names.add(id, returned.Depth, returned.now.Mark(), returned.now.Depth, returned.now.ChangeCount())
			}
		}
		r.sign(entry, o)
	}
	r.done.Waiting = len(r.plan.Own) - r.next
	return r.done, r.a.desk.Err()
}

// restore gives an operation the body that its entry plans, and lists the operations that it may have to wait for.
func (entry *expelledOp) restore(o *op.Op) []op.ID {
	needed := op.Draft{Parents: slices.Concat(entry.Parents, entry.Follows, entry.Spares), Uses: o.Uses, Body: o.Body}
	switch body := o.Body.(type) {
	case op.Revocation:
		if len(entry.Only) > 0 {
			body.Grants = entry.Only
		}
		o.Body, needed.Body = body, op.Revocation{Grants: body.Grants}
	case op.Schema:
		body.Spares, body.Marks = append(body.Spares, entry.Spares...), append(body.Marks, entry.Marks...)
		o.Body = body
	}
	return needed.AllParents()
}

func (r *Reissuer) sign(entry *expelledOp, o *op.Op) {
	log, desk := r.a.log, r.a.desk
	if entry.Turn != atOnce && r.next > 0 && r.plan.Own[r.next-1].Turn == atOnce {
		clear(r.names.tips)
	}
	d := r.names.draft(o, entry.Parents)
	var parents []Pos
	for _, id := range d.AllParents() {
		parents = append(parents, log.Find(id))
	}
	for _, id := range entry.Follows {
		p := log.Find(r.names.id(id))
		if p == 0 || desk.PartitionAt(p) != schema.Root && desk.PartitionAt(p) != d.Partition {
			continue
		}
		if len(parents) < limit.Parents {
			parents = append(parents, p)
		}
	}
	slices.Sort(parents)
	if parents[0] == 0 {
		r.done.Refused++
	} else if p, err := desk.StageOn(r.signer, d, slices.Compact(parents), entry.Turn == atOnce); err != nil {
		r.done.Refused++
	} else {
		r.names.addOwn(o, desk.Mark(p), log.Entry(p).Depth)
	}
}

// scan looks for the awaited operations in what is new in the log.
func (r *Reissuer) scan() error {
	log := r.a.log
	for p, e := range log.Entries(r.scanned+1, log.Len()) {
		if len(r.isDue) == 0 {
			break
		}
		if e.Kind != op.KindSchema && !r.authors[log.KeyOf(e.Author)] {
			continue
		}
		o, err := log.Op(p)
		if err != nil {
			return err
		}
		likeness := likenessOf(o)
		for _, awaited := range r.awaited[likeness] {
			if awaited.Twins == r.met[likeness] {
				r.back[awaited.ID] = returnedOp{awaited, o}
				delete(r.isDue, awaited.ID)
			}
		}
		if r.awaited[likeness] != nil {
			r.met[likeness]++
		}
	}
	r.scanned = log.Len()
	return log.Err()
}
