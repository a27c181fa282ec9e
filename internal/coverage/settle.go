package coverage

import "tidewatch.example/tidewatch/internal/core/op"

// Settle takes in that the log has saved all that a member listed together with a part of its statement.
//
// A whole follower fills the partition, turns all that is not firm into doubts, and ends its being old once every keeper has been asked.
func (f *Floor) Settle(source op.Key, p Part) {
	if p.IsWhole {
		f.retractDoubts(source, p)
	}
	f.NoteLevel(source, p)
	if !p.Follows || !f.following.Has(p.Partition) || f.missesFirm(p.Partition) || f.awaitsKeepers(p.Partition) {
		return
	}
	if !p.IsWhole && !f.mayGoByPart(p) {
		f.noteOnlyPart(p.Partition)
		return
	}
	r := f.editRow(p.Partition)
	wasWhole := r.isWhole()
	f.noteChange(r.isOld || r.fill != filled)
	r.fill, r.isOld, r.isSkipped, r.isStalled, r.levelWith = filled, false, false, false, nil
	for _, c := range r.take(ofKind(told)) {
		f.revision++
		if c.source != source {
			f.addDoubts(p.Partition, doubted, c.source, f.absent(c.ids), f.countEntries(doubts))
		}
	}
	if p.Partition == Root && !wasWhole {
		f.dropStaleWords()
	}
}

func (f *Floor) awaitsKeepers(partition string) bool {
	return f.rowOf(partition).isOld && len(f.Unasked()) > 0
}

// NoteLevel is Settle for a member whose word may not end a wait yet. A whole follower fills an old row, since it may be gone when the last keeper comes.
func (f *Floor) NoteLevel(source op.Key, p Part) {
	if !p.Follows || !f.following.Has(p.Partition) || f.IsWhole(p.Partition) {
		return
	}
	r := f.editRow(p.Partition)
	if r.levelWith == nil {
		r.levelWith = map[op.Key]bool{}
	}
	r.levelWith[source] = true
	if p.IsWhole && r.isOld && r.fill != filled && !r.misses(lacked) {
		r.fill, r.isStalled = filled, false
		f.revision++
	}
}

// mayGoByPart reports whether a follower that is not whole may settle a partition. That follower may have had all it
// knows from this very replica, so its word alone fills nothing. If nothing is missing, the word counts where both have been
// filled before, where a copy that was filled has yet to answer, and where there is nobody else to hear from.
func (f *Floor) mayGoByPart(p Part) bool {
	r := f.rowOf(p.Partition)
	isFilledCopy := r.fill == filled && !f.isOpen(p.Partition)
	return !r.misses(lacked) && (isFilledCopy || r.wasFilled() && p.WasFilled || f.hasHeardEveryReader(p.Partition))
}

// hasHeardEveryReader reports whether the log has had all that every other member has of a partition.
func (f *Floor) hasHeardEveryReader(partition string) bool {
	if partition != Root && !f.IsWhole(Root) {
		return false
	}
	for k := range f.log.Readers(partition) {
		if !f.rowOf(partition).levelWith[k] {
			return false
		}
	}
	return true
}

// SettleDeserted ends the being old of each followed group that no other member may read. It fills none.
func (f *Floor) SettleDeserted() {
	for _, group := range f.following.Groups {
		if r := f.rowOf(group); r.isOld && !r.misses(lacked) && f.hasHeardEveryReader(group) && !f.awaitsKeepers(group) {
			r = f.editRow(group)
			r.isOld, r.isSkipped = false, false
			f.revision++
		}
	}
}

// noteOnlyPart takes in that the replica is level with a follower whose word fills nothing.
func (f *Floor) noteOnlyPart(partition string) {
	switch r := f.editRow(partition); {
	case f.isYetToBeOpened(partition):
		f.noteChange(r.isOld)
		r.isOld, r.isSkipped = false, false
	case r.fill != filled:
		f.noteChange(!r.isStalled)
		r.isStalled = true
	}
}

// isYetToBeOpened reports whether the device is narrowed to a group that nobody has opened, and in which nobody can be whole.
func (f *Floor) isYetToBeOpened(group string) bool {
	return f.IsWhole(Root) && !f.log.IsOpened(group) && !f.rowOf(group).misses(lacked)
}
