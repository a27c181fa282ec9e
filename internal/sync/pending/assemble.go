package pending

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/missing"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// assemble finds an arrival's parents, and reports whether it is ready to be verified.
// If it is not, it has been parked or dropped.
func (p *Pool) assemble(now time.Time, a *arrival) bool {
	s := a.source
	// A full form has taken two round trips. If it were fetched again whenever another copy came in the same step and failed, each liar could add that much.
	if a.record == nil && a.Op.Stage == missing.Assembled && s.isCurrent(a) && s.Fault == nil {
		s.park(a, forHead)
		return false
	}
	if a.Op.Stage != missing.Lacking || !s.isCurrent(a) || s.Fault != nil {
		if !a.Op.Settled() && s.isCurrent(a) {
			s.list.WantAgain(a.Number) // in case the other copy fails
		}
		p.Duplicates++
		p.release(a)
		return false
	}
	if !p.assembleForm(now, a) {
		return false
	}

	// Anyone can grind a key whose chain has another's name. Such an operation must not settle
	// the entries of the links that mean the other.
	tag := a.copy.Tag
	impostor := !a.Op.KnownByID() && s.list.View().Shadows(a.Name, tag)
	// A bad signature would spoil a whole batch. But if the link gave the id, that is the last thing it does.
	checkAlone := impostor || s.list.Doubted(now) && a.ID == nil
	genuine := a.Fits(tag)
	leftToPipeline := len(p.started) > 0 && a.rest != nil && genuine && !checkAlone && !a.Op.KnownByID()
	if !leftToPipeline {
		p.buildAll()
		p.builder.build(a)
		p.open.ids = p.open.ids[:0]
		genuine = genuine && a.form != nil && (!a.Op.KnownByID() || a.form.ID == a.Op.ID)
	}
	if genuine && checkAlone && a.verified.Op() == nil {
		a.verified = p.verifyNow([]*op.Op{a.form})[0]
		genuine = a.verified.Op() != nil
	}
	if !genuine {
		p.spoil(now, a)
		return false
	}
	if impostor {
		mistaken := a.Op
		a.Op = s.list.Rebind(a.Number, a.form.ID)
		s.requeue(a)
		s.wakeOwn(mistaken)
		return false
	}
	a.Op.Stage, a.Op.ID, a.Op.Copy = missing.Assembled, a.copy.ID, a.copy
	a.Op.From = s.list.Link()
	p.wake(a.Op)
	return true
}

// assembleForm reports whether the arrival now has all that its form is built from.
func (p *Pool) assembleForm(now time.Time, a *arrival) bool {
	if a.record == nil {
		return p.assembleFull(a)
	}
	return p.assembleRecord(now, a)
}

// assembleFull has a full form wait until it is the head, since an id does not say which of the
// entries before it is that parent. Its parents are looked for only if it proves to be needed.
func (p *Pool) assembleFull(a *arrival) bool {
	if a.Number != a.source.list.Head() {
		a.source.park(a, forHead)
		return false
	}
	o := a.form
	a.copy = &missing.Copy{Of: a.Op, Author: o.Author, Partition: o.Partition, Tag: wire.TagOf(o.Author, o.Partition), ID: o.ID}
	return true
}

// findParents looks for the parents of a full form, unless that has been done.
func (p *Pool) findParents(a *arrival) {
	if a.record != nil || a.parents != nil {
		return
	}
	a.parentage = p.spares.newParentage(1 + len(a.form.Parents))
	for _, id := range a.form.Parents {
		if i := p.History.Find(id); i != 0 {
			a.parents = append(a.parents, i)
		} else {
			a.unheld = append(a.unheld, &missing.Op{Stage: missing.Dropped, ID: id})
		}
	}
	p.work += len(a.form.Parents) / 4
}

func (p *Pool) assembleRecord(now time.Time, a *arrival) bool {
	s, r := a.source, &p.record
	if err := p.decode(a); err != nil {
		s.blame(fmt.Errorf("a record: %w", err))
		p.release(a)
		return false
	}
	a.parentage = p.spares.newParentage(1 + len(r.Far) + r.Near.Count())
	found := search{arrival: a, pool: p, end: p.History.Len()}
	if a.Seq == 1 {
		found.author, found.partition, found.tag = r.Author, r.Partition, wire.TagOf(r.Author, r.Partition)
	}
	found.all(r)
	switch {
	case found.hopeless && found.oldParents >= freeOldParents:
		s.list.WantFull(a.Number)
		s.Waste += freeOldParents
		p.release(a)
		return false
	case found.hopeless:
		s.lostParent = s.lostParent || a.hasWaited
		p.giveUp(a, found.unlisted)
		return false
	case found.lacking != nil:
		s.park(a, forParent)
		a.parent, a.hasWaited = found.lacking, true
		p.waiters[a.parent] = append(p.waiters[a.parent], a)
		return false
	}

	from := len(p.open.ids)
	ids := p.History.AppendIDs(p.open.ids, a.parents)
	a.assumed = slices.Grow(a.assumed, len(a.unheld))
	for _, parent := range a.unheld {
		if parent.Stage == missing.Assembled {
			a.assumed = append(a.assumed, parent.Copy)
		} else {
			ids = append(ids, parent.ID)
		}
	}
	if db := p.History.DB(); db != *p.db {
		p.db = new(db)
	}
	p.open.ids, a.heldIDs = ids, ids[from:]
	a.copy = &missing.Copy{Of: a.Op, Author: found.author, Partition: found.partition, Tag: found.tag}
	a.rest, a.depth, a.db = r.Rest, r.Depth, p.db
	return true
}

// assumedWrongly reports whether a parent's name now stands for another id than the arrival was assembled with.
// While another copy of that parent is being checked, only the arrival's own signature can tell.
func (a *arrival) assumedWrongly() bool {
	return slices.ContainsFunc(a.assumed, func(taken *missing.Copy) bool {
		if parent := taken.Of; parent.Stage == missing.Assembled {
			return parent.Copy != taken && a.verified.Op() == nil
		}
		return taken.Of.ID != taken.ID
	})
}

// decode reads an arrival's record into the Pool's scratch space.
func (p *Pool) decode(a *arrival) error {
	r := &p.record
	if err := r.Decode(a.record, a.Seq); err != nil {
		return err
	}
	furthest := max(uint64(r.PrevDistance), r.Near.Last())
	switch {
	case furthest > a.Number-a.source.list.First():
		return errors.New("a parent is before the start of the list")
	case len(r.Rest) > a.Class.Bytes():
		return errors.New("it is larger than its entry said")
	case a.Seq == 1 && !a.Fits(wire.TagOf(r.Author, r.Partition)):
		return errors.New("its chain is not that of its entry")
	}
	return nil
}

// A search finds the parents of one record, and adds them to its arrival.
type search struct {
	*arrival
	pool *Pool
	end  dag.Index // the history's length

	// These name the record's chain.
	author    op.Key
	partition string
	tag       wire.Tag

	oldParents int
	lacking    *missing.Op // the first parent that has not been assembled
	hopeless   bool        // a parent is neither held nor on its way
	unlisted   bool        // one such is of a chain that has not forked, and is not on the list
}

// all finds the parents, and takes the chain from prev.
//
// It stops at the first that is lacking, and takes the nearest first, as the likeliest to be the
// last to come. But where entries have been passed over or left out it goes on, since a long chain of
// records would otherwise find its hopeless parents one round trip at a time.
func (f *search) all(r *wire.Record) {
	list := f.source.list
	thorough := list.HasPassed() || f.source.hasGaps || f.source.latelyLostParent()
	for _, word := range r.Near {
		f.parents, word = list.AppendHeld(f.parents, f.Number, word, f.end)
		for ; word.Bits != 0; word.Bits &= word.Bits - 1 {
			if f.add(list.Lookup(f.Number-word.Lowest(), f.end)) && !thorough {
				return
			}
		}
	}
	if f.Seq > 1 && f.addPrev(r) && !thorough {
		return
	}
	for _, name := range r.Far {
		i, o := f.byName(name)
		if f.add(i, o) && !thorough {
			return
		}
		isOld := i != 0 && f.end-i > dag.Recent
		if isOld && !f.affordsOld() {
			return
		}
	}
}

// Finding an old parent by its name may read the disk, and comes before the signature is checked.
// So a record with many is dear. Only a member's link may send such, and only a few more than
// have been admitted. Otherwise the full form is fetched, whose signature needs no parents.
const (
	freeOldParents                  = 16
	firstDearCredit, mostDearCredit = 4, 4096 // The second is more than can be in the pipeline at once.
)

// affordsOld counts an old parent, and reports whether the search may go on.
func (f *search) affordsOld() bool {
	f.pool.work++
	f.oldParents++
	if s := f.source; f.oldParents == freeOldParents {
		f.hopeless = f.hopeless || !s.Trusted || s.dearCredit == 0
		s.dearCredit = max(s.dearCredit-1, 0)
	}
	return !f.hopeless
}

// add takes a parent that is held or else one that is not, and reports whether it holds the record up.
func (f *search) add(i dag.Index, o *missing.Op) (blocked bool) {
	switch {
	case i != 0:
		f.parents = append(f.parents, i)
		return false
	case o == nil:
		f.hopeless = true
		return f.unlisted // Otherwise the other parents may yet show the start of the list to be wrong.
	case o.Stage != missing.Lacking:
		f.unheld = append(f.unheld, o)
		return false
	case f.lacking == nil:
		f.lacking = o
	}
	return true
}

func (f *search) addPrev(r *wire.Record) (blocked bool) {
	var i dag.Index
	var o *missing.Op
	if r.PrevDistance != 0 {
		i, o = f.source.list.Lookup(f.Number-uint64(r.PrevDistance), f.end)
	} else {
		i, o = f.byName(wire.Name{Prefix: f.Prefix, Length: f.Length, Seq: f.Seq - 1, ID: r.PrevID})
	}
	switch history := f.pool.History; {
	case i != 0:
		chain := history.Entry(i).Author
		f.author, f.partition = history.KeyOf(chain), history.PartitionOf(chain)
		f.pool.Directory.Update()
		f.tag, _ = f.pool.Directory.Unambiguous(chain)
	case o != nil && o.Copy != nil:
		f.author, f.partition, f.tag = o.Copy.Author, o.Copy.Partition, o.Copy.Tag
	case o != nil && o.Stage == missing.Dropped:
		o = nil // its id is not enough
	}
	return f.add(i, o)
}

func (f *search) byName(name wire.Name) (dag.Index, *missing.Op) {
	p := f.pool
	if i, _ := p.farParents.Get(&name); i != 0 && !f.source.list.Hides(i) {
		return i, nil
	}
	if i := f.source.list.View().Find(name); i != 0 && !f.source.list.Hides(i) {
		if name.Prefix != f.Prefix { // a prev is named only once
			p.farParents.Put(&name, i, &op.ID{})
		}
		return i, nil
	}
	o := p.Table.Find(name)
	f.unlisted = f.unlisted || o == nil && name.ID == nil
	return 0, o
}

// giveUp drops a record that has a parent which will not come by itself. If the list was started at
// a guess, and should have had that parent, the guess is the likely reason. But lists leave out
// the bulk of a forked key's cancelled work. The full form will then give the parent's id.
func (p *Pool) giveUp(a *arrival, shouldBeListed bool) {
	if s := a.source; shouldBeListed && s.list.Unconfirmed() {
		s.WrongStart = true
	} else {
		s.list.WantFull(a.Number)
		s.Waste++
	}
	p.release(a)
}

// spoiltWaste is what a spoilt record costs, since its whole batch is then checked one by one.
const spoiltWaste = 64

// spoil drops a record that did not give a well-signed operation. That is no proof of a lie, as
// its names may have meant other parents to the sender. The full form will tell.
func (p *Pool) spoil(now time.Time, a *arrival) {
	s := a.source
	p.Spoilt++
	if s.list.Doubted(now) {
		s.Waste += 1 + wasteOf(a.bytes)
	} else {
		s.Waste += spoiltWaste
	}
	s.list.Doubt(now)
	if s.isCurrent(a) {
		if a.record != nil && p.decode(a) == nil {
			s.spoilt[a.Number] = sha256.Sum256(p.record.Rest)
			for i := range p.record.Far { // One may have come to mean another operation since it was cached.
				p.farParents.Forget(&p.record.Far[i])
			}
		}
		s.list.WantFull(a.Number)
		s.noteSpoilt(a)
	}
	p.release(a)
}

// mostSpoiltInTurn is how many records may each fail after waiting for the one before, until all that wait are given up.
const mostSpoiltInTurn = 3

// noteSpoilt looks for a name that means another operation here, and that a whole chain of records
// uses, as they do their grant's. Each would fail only after the full form of the last had come, and so
// cost a round trip. The records that wait for a parent are then all fetched in full form, together.
func (s *Source) noteSpoilt(a *arrival) {
	followsSpoilt := a.hasWaited && s.pool.calledAt.Sub(s.spoiltAt) < limit.DoubtTime
	s.spoiltAt = s.pool.calledAt
	if !followsSpoilt {
		s.spoiltInTurn = 0
	}
	s.spoiltInTurn++
	if s.spoiltInTurn < mostSpoiltInTurn {
		return
	}
	for _, waiting := range s.parkedInOrder() {
		if waiting.waits == forParent {
			s.unpark(waiting)
			s.pool.giveUp(waiting, false)
		}
	}
}
