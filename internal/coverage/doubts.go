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

// mostSoughtHeads is about how many heads of one backlog's statement are looked for. Only a network that is far behind states more.
const mostSoughtHeads = 2048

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

// HearBacklog takes in the heads of a member's backlog, from a statement or from a list. Those that the log lacks become doubts,
// so that a broken link leaves their names. A partition that is listening has entries for a statement's heads already.
// An operation that the replica has admitted needs no doubt, since it is about to be saved.
func (f *Floor) HearBacklog(source op.Key, parts []Part, isAdmitted func(op.ID) bool) {
	count, heads := f.countEntries(), 0
	share := min(max(mostNamedDoubts/2/max(len(parts), 1), 1), mostDoubtsOfSource)
	for _, p := range parts {
		heads += len(p.Heads)
	}
	for _, p := range parts {
		isFollowed := f.following.Has(p.Partition)
		if !isFollowed && !f.log.Holds(p.Partition) {
			continue
		}
		latest := p.Heads // The latest heads are the last to arrive.
		if heads > mostSoughtHeads {
			latest = latest[max(len(latest)-max(mostSoughtHeads/len(parts), 2*share), 0):]
		}
		lacked := func(ids []op.ID, room int) (found []op.ID) {
			for at := len(ids) - 1; at >= 0 && len(found) < room; at-- {
				if id := ids[at]; !isAdmitted(id) && !f.log.Has(id) && !f.cancelled[id] {
					found = append(found, id)
				}
			}
			return found
		}
		short, full := splitShort(latest)
		count += f.hearShort(p.Partition, source, lacked(short, share), share, count)
		if len(full) > 0 && !(isFollowed && f.IsListening(p.Partition)) {
			_, earlier := splitShort(f.rowOf(p.Partition).entriesOf(origin{kind: doubted, source: source}))
			count += f.hearDoubts(p.Partition, doubted, source, lacked(full, share-len(f.absent(earlier))), count)
		}
	}
}

// retractDoubts takes in that the replica is level with a source that is whole. What that source still doubts is another member's word.
// Short ids may have been listed since the statement, so they stay until ForgetListed.
func (f *Floor) retractDoubts(source op.Key, p Part) {
	r := f.rows[p.Partition]
	if r == nil {
		return
	}
	for _, c := range r.take(func(o origin) bool { return o.kind&doubts != 0 && o.source == source }) {
		var short []op.ID
		if c.kind == doubted {
			short, c.ids = splitShort(c.ids)
		}
		before := len(c.ids)
		left := slices.DeleteFunc(c.ids, func(id op.ID) bool { return !slices.Contains(p.Lacks, id) })
		r.add(c.origin, short...)
		r.add(origin{kind: relayed, source: source}, left...)
		f.noteChange(before > 0 && (c.kind != relayed || len(left) != before))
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

// Doubters lists the members from whom a partition has doubts.
func (f *Floor) Doubters(partition string) (members []op.Key) {
	for _, c := range f.rowOf(partition).claims {
		if c.kind&doubts != 0 {
			members = append(members, c.source)
		}
	}
	return members
}

// Doubts has the source of each doubt in the followed partitions, the root's first.
func (f *Floor) Doubts() (all []Obstacle) {
	for _, partition := range f.following.Partitions() {
		for _, c := range f.rowOf(partition).claims {
			switch c.kind {
			case doubted:
				all = append(all, Obstacle{Doubted, partition, c.source})
			case relayed:
				all = append(all, Obstacle{Relayed, partition, c.source})
			}
		}
	}
	return all
}

// IsArriving reports whether an obstacle is a doubt of one of some members, whose lists are still bringing their backlogs.
func (o Obstacle) IsArriving(delivering []op.Key) bool {
	return o.Cause == Doubted && slices.Contains(delivering, o.Source)
}
