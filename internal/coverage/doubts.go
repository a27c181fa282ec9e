package coverage

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A doubt is a member's unproved word that operations exist which the log lacks, in a partition that is otherwise whole.
// The member may be honest, so the replica does not say that it is synced. The member may lie, so the replica stops nothing.
//
// A doubt has the name of an operation, so that anyone can end it by bringing that. It also ends when its source may no longer
// read the partition or is whole without the operation, and when the owner gives the operation up.
//
// A replica states a doubt only while it is really behind the source: see SetBehind. A replica that is being filled takes that over as
// relayed, so that it is not synced through a hub that is behind. No relayed doubt is stated again.

// These bound a floor's doubts. Beyond mostNamedDoubts a source keeps one in each partition. Beyond mostDoubts only a partition that has none gains one.
const (
	mostDoubtsOfSource = 64
	mostNamedDoubts    = 1 << 11
	mostDoubts         = 1 << 12
)

// mostSoughtHeads is about how many heads of one backlog's statement are looked for. Only a network that is far behind states more.
const mostSoughtHeads = 2048

// addDoubts makes doubts of as many of some ids as the bounds allow. The latest come first, since those are the last to arrive.
// It takes the number of the floor's doubts, and returns the new number. Only hearShort makes doubts beside this function.
func (f *Floor) addDoubts(partition string, k kind, source op.Key, ids []op.ID, count int) int {
	r, o := f.rowOf(partition), origin{kind: k, source: source}
	earlier := r.entriesOf(o)
	ids = slices.DeleteFunc(ids, func(id op.ID) bool {
		isOwnLoss := r.names(had|accepted, id) // The source may have heard of that from this replica.
		return id == Unnamed || isOwnLoss || f.IsGivenUp(id) || slices.Contains(earlier, id)
	})
	if len(ids) == 0 || !f.mayDoubt(partition, source, count) {
		return count
	}
	_, full := splitShort(earlier)
	room := mostDoubtsOfSource - len(f.absent(full))
	if count >= mostNamedDoubts {
		room = 1 - len(f.absent(full))
	}
	if ids = ids[:max(min(len(ids), room), 0)]; len(ids) > 0 {
		f.editRow(partition).removeIf(o, f.log.Has)
		f.noteChange(f.editRow(partition).add(o, ids...))
	}
	return count + len(ids)
}

// mayDoubt reports whether a source's word may become a doubt in a partition, if the floor has so many.
func (f *Floor) mayDoubt(partition string, source op.Key, count int) bool {
	return source != op.Key{} && f.log.MayRead(source, partition) && (count < mostDoubts || !f.IsDoubted(partition))
}

// HearBacklog takes in the heads of a member's backlog, from a statement or from a list. Those that the log lacks become doubts,
// so that a broken link leaves their names. A partition that is listening has entries for a statement's heads already.
// An operation that the replica has admitted needs no doubt, since it is about to be saved.
func (f *Floor) HearBacklog(source op.Key, parts []Part, isAdmitted func(op.ID) bool) {
	count, heads := f.countEntries(doubts), 0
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
			count = f.addDoubts(p.Partition, doubted, source, lacked(full, share-len(f.absent(earlier))), count)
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

// EndRelayed takes in that the replica is level with a hub that is whole. What other sources have relayed then ends, unless that hub states
// it too or the source is linked. Such a source may never be met again, and may have long since withdrawn its word.
func (f *Floor) EndRelayed(p Part, isLinked func(op.Key) bool) {
	r := f.rowOf(p.Partition)
	for _, c := range slices.Clone(r.claims) {
		if c.kind == relayed && !isLinked(c.source) {
			f.noteChange(r.removeIf(c.origin, func(id op.ID) bool { return !slices.Contains(p.Lacks, id) }))
		}
	}
}

// SetBehind names, in ascending order, the members that the replica is really behind: those that are delivering, and the hubs. Its statements
// have only the doubts of those. Any other member's word concerns the replica that has heard it, and would let one liar reach every newcomer.
func (f *Floor) SetBehind(members []op.Key) {
	f.noteChange(!slices.Equal(members, f.behind))
	f.behind = members
}

// statedDoubts is the doubts of a row that the replica tells of, ascending.
func (f *Floor) statedDoubts(r *row) (ids []op.ID) {
	for _, c := range r.claims {
		if _, isBehind := slices.BinarySearchFunc(f.behind, c.source, op.Key.Compare); isBehind && c.kind == doubted {
			ids = append(ids, c.ids...)
		}
	}
	return f.absent(sorted(ids))
}

// dropStaleWords forgets what keys have said of partitions that they may not read. In a partition that is known to exist, only
// the doubts go, since a download from such a key may be unfinished. No download has begun in any other.
func (f *Floor) dropStaleWords() {
	isRootWhole, wasFull := f.IsOpen() && f.IsWhole(Root), len(f.rows) >= mostRows
	for partition, r := range f.rows {
		stale := doubts
		isUnknown := isRootWhole && !f.log.IsOpened(partition) && !f.log.Holds(partition)
		if isUnknown {
			stale |= named | hearsay
		}
		taken := r.take(func(o origin) bool { return o.kind&stale != 0 && !f.log.MayRead(o.source, partition) })
		if f.noteChange(len(taken) > 0); len(taken) > 0 && isUnknown && len(r.claims) == 0 && r.fill == unfilled {
			delete(f.rows, partition)
		}
	}
	// Earlier builds let a statement that found the rows full put Unnamed in every row to come.
	if wasFull && len(f.rows) < mostRows {
		for r := range f.everyRow() {
			r.take(func(o origin) bool { return o == origin{kind: hearsay} })
		}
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
