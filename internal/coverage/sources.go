package coverage

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// These bound what sources can make a floor hold, beside doubts and the rows of groups that are open.
// A source that finds no room leaves only Unnamed.
// Superiors have a room of their own, so that no liar can crowd out a firm entry.
const (
	mostRows            = 2 * MaxParts
	mostEntries         = 1 << 14
	mostSuperiorEntries = 1 << 15
)

// IsListening reports whether a statement can make the replica wait in a partition. A working replica
// only doubts wherever its first download is over, so that no peer's word can stop it. A row that
// waits on a source's word goes on listening, since only another statement can outweigh that word.
func (f *Floor) IsListening(partition string) bool {
	r := f.rowOf(partition)
	return r.fill != filled || r.isOld || r.misses(named|hearsay)
}

// listensToFiles is IsListening for a file, which the owner has chosen to import. The file that
// brings a group's first operations is its first download, even if the group was filled while it was empty.
func (f *Floor) listensToFiles(partition string) bool {
	return f.IsListening(partition) || !f.log.Holds(partition)
}

// Hear takes in what a source has stated on a link. The floor must be saved before any operation that followed the statement.
//
// The source may have lost what it named on an earlier link, so those entries become hearsay. So do those that a
// superior's file has left in a group which the superior now leaves out, since the device then has no grant there.
func (f *Floor) Hear(source op.Key, parts []Part) {
	stated := map[string]bool{}
	for _, p := range parts {
		stated[p.Partition] = true
	}
	for partition, r := range f.rows {
		if stated[partition] || stated[Root] && f.mayProveFollowed(partition) && f.log.IsSuperior(source, partition) {
			for _, c := range r.take(func(o origin) bool { return o.source == source && o.kind == named }) {
				r.add(origin{kind: hearsay, source: source}, f.absent(c.ids)...)
				f.revision++
			}
		}
	}
	f.note(source, parts, f.IsListening)
}

// note makes entries of what some parts name and the log lacks, in the partitions that listen.
func (f *Floor) note(source op.Key, parts []Part, listens func(partition string) bool) {
	count, doubtCount := f.countEntries(lacked), f.countEntries(doubts)
	for _, p := range parts {
		if p.IsWhole && !listens(p.Partition) {
			continue
		}
		lacks := slices.DeleteFunc(f.absent(p.Lacks), func(id op.ID) bool { return f.cancelled[id] || f.IsGivenUp(id) })
		if !listens(p.Partition) {
			doubtCount = f.addDoubts(p.Partition, doubted, source, lacks, doubtCount)
			continue
		}
		heads := f.absent(p.Heads)
		if len(heads)+len(lacks) == 0 {
			continue
		}
		if f.rows[p.Partition] == nil && len(f.rows) >= mostRows && !f.log.IsOpened(p.Partition) {
			f.NoteUnfinished(Root) // The group may be invented. If it is not, a whole follower of the root tells of it again.
			continue
		}
		teller := source
		switch isTooLong := count+len(heads)+len(lacks) > f.roomFor(source, p.Partition); {
		case p.IsWhole:
			if isTooLong || slices.Contains(lacks, Unnamed) { // The statement was cut short.
				f.NoteUnfinished(p.Partition)
			}
			if isTooLong {
				heads = nil
			}
			doubtCount = f.addDoubts(p.Partition, relayed, source, lacks, doubtCount)
			lacks = nil
		case isTooLong:
			heads, lacks, teller = nil, []op.ID{Unnamed}, op.Key{}
		}
		count += len(heads) + len(lacks)
		r := f.editRow(p.Partition)
		f.noteChange(r.add(origin{kind: named, source: source}, heads...))
		f.noteChange(r.add(origin{kind: hearsay, source: teller}, lacks...))
	}
}

func (f *Floor) roomFor(source op.Key, partition string) int {
	if f.log.IsSuperior(source, partition) {
		return mostSuperiorEntries
	}
	return mostEntries
}

func (f *Floor) countEntries(kinds kind) (count int) {
	for _, r := range f.rows {
		for _, c := range r.claims {
			if c.kind&kinds != 0 {
				count += len(c.ids)
			}
		}
	}
	return count
}

// absent returns those of some ids that the log lacks, in a new slice.
func (f *Floor) absent(ids []op.ID) []op.ID { return slices.DeleteFunc(slices.Clone(ids), f.log.Has) }

// NoteOwnWrite takes in the device's own signature on an operation that the log lacks, from a link or a file.
// That shows the folder to be old, unless the row has its own account of what is missing.
func (f *Floor) NoteOwnWrite(partition string) {
	if r := f.rowOf(partition); !r.isOld && !r.misses(had|accepted) {
		f.markOld()
	}
}

// Prove is NoteOwnWrite for a member who has shown the signature, and so has the operation.
func (f *Floor) Prove(member op.Key, partition string, id op.ID) {
	if f.log.Has(id) {
		return
	}
	f.NoteOwnWrite(partition)
	f.noteChange(f.editRow(partition).add(origin{proved, true, member}, id))
}

// isFirm reports whether no third party's word can excuse the entries of an origin.
func (f *Floor) isFirm(o origin, partition string) bool {
	switch o.kind {
	case proved:
		return !f.log.IsRevoked(o.source)
	case named:
		return o != unfinished && f.log.IsSuperior(o.source, partition)
	}
	return false
}

func (f *Floor) missesFirm(partition string) bool {
	return slices.ContainsFunc(f.rowOf(partition).claims, func(c claim) bool { return f.isFirm(c.origin, partition) })
}

// IsClear reports whether a partition is not old and lacks nothing. To settle it then excuses nothing, so the caller need not wait for other sources.
func (f *Floor) IsClear(partition string) bool {
	r := f.rowOf(partition)
	return !r.isOld && !r.misses(lacked)
}

// A Wanted is a missing operation, to be asked for by its id, since no list offers a cancelled one.
type Wanted struct {
	ID op.ID
	// IsOwed is set if the device had or wrote the operation. It is then saved even if it is cancelled.
	IsOwed bool
}

// Wants lists the missing operations of a partition. It leaves out the doubts of the sources whose lists are still bringing them.
func (f *Floor) Wants(partition string, delivering ...op.Key) (wanted []Wanted) {
	r := f.rowOf(partition)
	owed := f.missing(r, had|accepted|proved)
	var ids []op.ID
	for _, c := range r.claims {
		if c.kind != doubted || !slices.Contains(delivering, c.source) {
			ids = append(ids, c.ids...)
		}
	}
	for _, id := range f.absent(sorted(ids)) {
		if _, isOwed := slices.BinarySearchFunc(owed, id, op.ID.Compare); id != Unnamed && !IsShort(id) {
			wanted = append(wanted, Wanted{id, isOwed})
		}
	}
	return wanted
}

// missing is the entries of some kinds that the log lacks, ascending.
func (f *Floor) missing(r *row, kinds kind) (ids []op.ID) {
	for _, c := range r.claims {
		if c.kind&kinds != 0 {
			ids = append(ids, c.ids...)
		}
	}
	return f.absent(sorted(ids))
}

// NoteCancelled takes in that an operation which a source has named is cancelled here. The replica saves
// no such operation on another's word, but its ancestors may be live, so its parents take its place, within the bounds.
// It reports whether the operation was an entry.
func (f *Floor) NoteCancelled(partition string, id op.ID, parents []op.ID) bool {
	r := f.rows[partition]
	if r == nil {
		return false
	}
	origins := r.remove(named|hearsay|doubts, id)
	if len(f.cancelled) >= mostEntries {
		clear(f.cancelled)
	}
	for _, o := range origins {
		switch lacking := slices.DeleteFunc(f.absent(parents), IsShort); {
		case o.kind&doubts != 0:
			f.addDoubts(partition, o.kind, o.source, lacking, f.countEntries(doubts))
		case f.countEntries(lacked)+len(lacking) > f.roomFor(o.source, partition):
			r.add(o, Unnamed)
		default:
			r.add(o, lacking...)
		}
		f.cancelled[id] = true
		f.revision++
	}
	f.trim(r)
	return len(origins) > 0
}

// An Import is the floor's part in reading one file. A file excuses nothing, and says nothing of how late it is.
type Import struct {
	floor *Floor
	// wasUnfinished says, for each partition of the file, whether it had an unfinished download before the file was read.
	wasUnfinished map[string]bool
}

// BeginImport takes in the statement at the head of a file. The floor must be saved before any of the file's operations.
func (f *Floor) BeginImport(writer op.Key, s Statement) *Import {
	im := &Import{f, map[string]bool{}}
	for _, p := range s.Parts {
		im.wasUnfinished[p.Partition] = f.rowOf(p.Partition).isUnfinished()
	}
	f.note(writer, s.Parts, f.listensToFiles)
	return im
}

// NoteBrought takes in that the file is about to bring something of a partition. If the file
// has stated nothing of that partition, its download is unfinished until the file has ended well.
func (im *Import) NoteBrought(partition string) {
	if _, isKnown := im.wasUnfinished[partition]; !isKnown && im.floor.listensToFiles(partition) {
		im.wasUnfinished[partition] = !im.floor.NoteUnfinished(partition)
	}
}

// End takes in that the file has been read to its end and saved. The statement is the one that began the file, or what
// the end mark of a file that had none amounts to. Covers reports whether the file's writer had all that the log has of a partition.
// The device's own file is news only to an old row.
func (im *Import) End(s Statement, isOwnFile bool, covers func(Part) bool) {
	f := im.floor
	for partition, wasUnfinished := range im.wasUnfinished {
		if !wasUnfinished && len(f.absent(s.Part(partition).Heads)) == 0 {
			f.finish(partition)
		}
	}
	for _, p := range s.Parts {
		if len(f.absent(p.Heads)) > 0 {
			continue
		}
		was := f.rowOf(p.Partition)
		isWhole := p.Follows && p.IsWhole && (!isOwnFile || was.isOld)
		if isWhole && was.isUnfinished() && covers(p) {
			f.finish(p.Partition)
		}
		if r := f.rowOf(p.Partition); isWhole && f.following.Has(p.Partition) && r.fill != filled && !r.misses(told) {
			r = f.editRow(p.Partition)
			r.fill, r.isStalled = filled, false
			f.revision++
		}
	}
	f.Refresh(f.following)
}

func (f *Floor) finish(partition string) {
	if r := f.rows[partition]; r != nil {
		f.noteChange(len(r.take(func(o origin) bool { return o == unfinished })) > 0)
	}
}
