package coverage

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A doubt is a member's unproved word that operations exist which the log lacks, in a partition that is otherwise whole.
// The member may be honest, so the replica does not say that it is synced. The member may lie, so the replica stops nothing.
// A doubt ends when its operations arrive, its source is revoked or is whole without them, or the owner gives them up.

// These bound what members can make a working replica's floor hold. Beyond the first two, a source leaves one id.
const (
	mostDoubtsOfSource = 64
	mostNamedDoubts    = 1 << 11
	mostDoubts         = 1 << 12
)

// unnamedBy takes the place of Unnamed in a doubt, since a whole part that lacks Unnamed has been cut short.
func unnamedBy(source op.Key) op.ID { return op.ID(source) }

// addDoubts makes doubts of some ids, unless their source is no member.
func (f *Floor) addDoubts(partition string, k kind, source op.Key, ids []op.ID) {
	if len(ids) == 0 || source == (op.Key{}) || !f.log.IsMember(source) {
		return
	}
	ids = slices.DeleteFunc(ids, func(id op.ID) bool { return id != Unnamed && f.IsGivenUp(id) })
	// In a later run, word that names nothing may be of another loss.
	if at := slices.Index(ids, Unnamed); at >= 0 && !f.givenUp.isOfThisRun[unnamedBy(source)] {
		ids[at] = unnamedBy(source)
	}
	ids = slices.DeleteFunc(ids, func(id op.ID) bool { return id == Unnamed })
	f.noteChange(f.editRow(partition).add(origin{kind: k, source: source}, ids...))
}

// hearDoubts is addDoubts within the bounds. The floor has so many entries, and hearDoubts returns how many it may have added.
func (f *Floor) hearDoubts(partition string, k kind, source op.Key, ids []op.ID, entries int) int {
	ids = slices.DeleteFunc(ids, func(id op.ID) bool { return f.rowOf(partition).names(had|accepted, id) }) // The source may have that from this replica.
	if len(ids) == 0 || entries >= mostDoubts {
		return 0
	}
	if len(ids) > mostDoubtsOfSource || entries >= mostNamedDoubts {
		ids = []op.ID{Unnamed}
	}
	f.addDoubts(partition, k, source, ids)
	return len(ids)
}

// retractDoubts takes in that the replica is level with a source that is whole. What that source still doubts is another member's word.
func (f *Floor) retractDoubts(source op.Key, p Part) {
	r := f.rows[p.Partition]
	if r == nil {
		return
	}
	for _, c := range r.take(func(o origin) bool { return o.kind&doubts != 0 && o.source == source }) {
		before := len(c.ids)
		left := slices.DeleteFunc(c.ids, func(id op.ID) bool { return !slices.Contains(p.Lacks, id) })
		r.add(origin{kind: relayed, source: source}, left...)
		f.noteChange(c.kind != relayed || len(left) != before)
	}
}

// dropDoubtsOfFormerMembers ends the doubts whose sources have been revoked.
func (f *Floor) dropDoubtsOfFormerMembers() {
	for _, r := range f.rows {
		f.noteChange(len(r.take(func(o origin) bool { return o.kind&doubts != 0 && !f.log.IsMember(o.source) })) > 0)
	}
}

// IsDoubted reports whether a partition has a doubt.
func (f *Floor) IsDoubted(partition string) bool { return f.rowOf(partition).misses(doubts) }

// FirstDoubt is a doubt of the first followed partition that has any.
func (f *Floor) FirstDoubt() Obstacle {
	for _, partition := range f.following.Partitions() {
		if o := f.obstacleIn(partition, ofKind(doubts), Old); o.Cause != None {
			return o
		}
	}
	return Obstacle{}
}
