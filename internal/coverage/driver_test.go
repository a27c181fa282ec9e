package coverage_test

import (
	"iter"
	"math/bits"
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
)

// This file stands in for the node. It tells a real floor what happens in a story, and reads nothing of the judge's.

// A statement is what a link or a file says of one partition, ahead of its operations.
type statement struct {
	isMade, follows, whole bool
	wasFilled              bool
	heads, lacks           set
	own                    set // the reader's latest write, with its signature, if the reader lacks that
}

// running is one run of a device. It is the floor's log.
type running struct {
	world    *world
	device   *device
	floor    *coverage.Floor
	barriers set    // those of the log at the last save
	saved    uint64 // the floor's revision when it was last encoded
}

func (r *running) Has(id op.ID) bool { return setOf(id)&r.device.log != 0 }
func (r *running) Holds(partition string) bool {
	return r.world.in[numberOf(partition)]&r.device.log != 0
}
func (r *running) IsRevoked(k op.Key) bool { return r.world.isRevoked(r.device.log, deviceOf(k)) }

func (r *running) IsOpened(string) bool   { return true } // A device follows only groups of which it knows.
func (r *running) IsMember(k op.Key) bool { return !r.IsRevoked(k) }

func (r *running) MayRead(k op.Key, partition string) bool {
	return k != op.Key{} && r.IsMember(k) && granted[deviceOf(k)].has(numberOf(partition))
}

func (r *running) IsSuperior(k op.Key, _ string) bool {
	return !r.IsRevoked(k) && r.world.outranks(deviceOf(k), r.device.id)
}

func (r *running) Readers(partition string) iter.Seq[op.Key] {
	var keys []op.Key
	for other := range devices {
		if k := keyOf(other); other != r.device.id && r.IsMember(k) && granted[other].has(numberOf(partition)) {
			keys = append(keys, k)
		}
	}
	return slices.Values(keys)
}

func keyOf(device int) op.Key { return op.Key{byte(1 + device)} }
func deviceOf(k op.Key) int   { return int(k[0]) - 1 }

// groupNames ascend with the partitions' numbers.
var groupNames = [partitions]string{coverage.Root, "a north", "b south", "c east"}

func numberOf(partition string) int { return slices.Index(groupNames[:], partition) }

// idsOf gives the fake operation the id Unnamed.
func idsOf(s set) (ids []op.ID) {
	for i := range s.all() {
		ids = append(ids, op.ID{byte(1 + i)})
	}
	if s&fake != 0 {
		ids = append(ids, coverage.Unnamed)
	}
	return ids
}

func setOf(ids ...op.ID) (s set) {
	for _, id := range ids {
		if id == coverage.Unnamed {
			s |= fake
		} else {
			s |= 1 << (id[0] - 1)
		}
	}
	return s
}

// part takes a statement through its encoding.
func (s statement) part(p int) coverage.Part {
	sent := coverage.Part{Partition: groupNames[p], Follows: s.follows, IsWhole: s.whole, WasFilled: s.wasFilled, Heads: idsOf(s.heads), Lacks: idsOf(s.lacks)}
	r := codec.NewReader(coverage.Statement{Parts: []coverage.Part{sent}}.Append(nil))
	return coverage.ReadStatement(&r).Parts[0]
}

type driver struct{}

func (driver) start(w *world, d *device, how start) {
	r := &running{world: w, device: d, saved: 1 << 63}
	d.running, r.floor = r, coverage.New(r)
	if d.savedFloor != nil && how != floorLost {
		var err error
		if r.floor, err = coverage.Decode(r, d.savedFloor); err != nil {
			panic(err)
		}
	}
	switch how {
	case founded:
		for p := range east {
			r.floor.NoteOpened(groupNames[p])
		}
	case floorLost:
		r.floor.MarkLost()
		r.floor.RecallKeepers(nil) // These stories have no keepers.
	case copied, wiped:
		r.floor.MarkCopied()
	case cut, cutWithoutIndex:
		r.floor.NoteCut(w.entries(d, d.had))
	}
	r.refresh()
}

func (w *world) entries(d *device, some set) (entries []coverage.Had) {
	for i := range some.all() {
		entries = append(entries, coverage.Had{Partition: groupNames[w.ops[i].partition], ID: idsOf(1 << i)[0], IsOwn: w.ops[i].author == d.id})
	}
	return entries
}

func (r *running) refresh() {
	w, d := r.world, r.device
	following := coverage.Following{
		IsHub: w.followsAll(d), IsGranted: d.log != 0 && !w.isRevoked(d.log, d.id),
	}
	for p := range (w.follows(d) &^ (1 << root)).all() {
		following.Groups = append(following.Groups, groupNames[p])
	}
	for p := range d.narrowing.all() {
		if d.narrowing != everything {
			following.Narrowing = append(following.Narrowing, groupNames[p])
		}
	}
	r.floor.Refresh(following)
}

// review is part of every save.
func (driver) review(w *world, d *device) {
	r := d.running
	if barriers := d.log & w.barriers; barriers != r.barriers {
		r.barriers = barriers
		r.floor.NoteVerdictsChanged()
	}
	d.had = 0
	for p := range partitions {
		d.had |= w.heads(d.log, p) | (d.log & w.by[d.id] & w.in[p]).last()
	}
	r.refresh()
	if d.log != 0 && !w.isRevoked(d.log, d.id) && !r.floor.IsOpen() && r.floor.MayOpen() {
		r.floor.Open()
	}
	r.save()
}

func (r *running) isSaved() bool { return r.saved == r.floor.Revision() }

// save leaves the encoding as it is unless the revision has changed, as the node does.
func (r *running) save() {
	if !r.isSaved() && r.device.room != noRoom {
		r.device.savedFloor, r.saved = r.floor.Encode(), r.floor.Revision()
	}
}

func (driver) state(w *world, d *device, p int) statement {
	part := d.running.floor.State(groupNames[p], idsOf(w.heads(d.log, p)), !d.isBehind)
	return statement{isMade: true, follows: part.Follows, whole: part.IsWhole, wasFilled: part.WasFilled, heads: setOf(part.Heads...), lacks: setOf(part.Lacks...)}
}

func (driver) hear(d *device, source, p int, s statement) {
	d.running.floor.Hear(keyOf(source), []coverage.Part{s.part(p)})
	d.running.floor.HearBacklog(keyOf(source), []coverage.Part{s.part(p)}, func(op.ID) bool { return false })
	for _, id := range idsOf(s.own) {
		d.running.floor.Prove(keyOf(source), groupNames[p], id)
	}
}

func (driver) progress(d *device) coverage.Progress {
	return d.running.floor.Progress(uint64(d.log.count()))
}

func (driver) hearNote(d *device, signed coverage.Progress) {
	d.running.floor.NoteProgress(signed, uint64(d.log.count()))
}

func (driver) regain(d *device, p int) { d.running.floor.NoteOwnWrite(groupNames[p]) }

// ask gets the missing entries by id from a peer's log, and returns what is to be saved even if it is cancelled.
func (driver) ask(w *world, d *device, p int, offered set) (owed set) {
	floor, dead := d.running.floor, w.cancelled(d.log)&offered
	for asked, more := set(0), true; more; {
		more = false
		for _, wanted := range floor.Wants(groupNames[p]) {
			id := setOf(wanted.ID)
			if wanted.IsOwed {
				owed |= id & offered
			}
			if id&dead&^asked != 0 {
				floor.NoteCancelled(groupNames[p], wanted.ID, idsOf(w.ops[bits.TrailingZeros64(uint64(id))].past&^id))
				asked, more = asked|id, true
			}
		}
	}
	return w.pastOf(owed)
}

func (driver) level(d *device, source, p int, s statement) {
	d.running.floor.Settle(keyOf(source), s.part(p))
}

// beginImport returns what is to be called if the file is read to its end.
func (driver) beginImport(w *world, d *device, f *file) (end func()) {
	var s coverage.Statement
	for p := range w.wants(d).all() {
		if f.statements[p].isMade {
			s.Parts = append(s.Parts, f.statements[p].part(p))
		}
	}
	im := d.running.floor.BeginImport(keyOf(f.writer), s)
	covers := func(p coverage.Part) bool { return w.heads(d.log, numberOf(p.Partition))&^setOf(p.Heads...) == 0 }
	return func() { im.End(s, f.writer == d.id, covers) }
}

func (driver) wrote(d *device, o operation) {
	if o.kind == opening {
		d.running.floor.NoteOpened(groupNames[east])
	}
}

func (driver) drop(w *world, d *device, p int) {
	d.running.floor.NoteDropped(w.entries(d, d.had&w.in[p]))
	d.running.save()
}

func (driver) accept(d *device, givesUp bool) {
	d.running.floor.Accept()
	if givesUp {
		d.running.floor.GiveUp()
	}
}

// The rest is what a user can see, and all that the judge asks.

func (driver) answers(w *world, d *device) bool {
	return d.log != 0 && (d.running.floor.IsOpen() || d.isToldRevoked && w.isRevoked(d.log, d.id))
}

func (r driver) mayWrite(w *world, d *device, p int) bool {
	return r.answers(w, d) && d.running.floor.ToWriting(groupNames[p]).Cause == coverage.None
}

func (driver) mayCut(_ *world, d *device, p int) bool  { return d.running.floor.MayCut(groupNames[p]) }
func (driver) isWhole(_ *world, d *device, p int) bool { return d.running.floor.IsWhole(groupNames[p]) }

// namesUnknownGroups reports whether unsynced_groups has "*", which the node decides by the log alone.
func (driver) namesUnknownGroups(w *world, d *device) bool {
	return w.isRevoked(d.log, hub) || w.isRevoked(d.log, liar)
}
