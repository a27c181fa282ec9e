package coverage

import (
	"iter"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// Root is the name of the partition that every device follows.
const Root = ""

// A Log is what a floor needs to know of its replica. Every answer is as of the last save.
type Log interface {
	// Has reports whether an operation is saved. For a short id it also reports true if the author has lost its grant there, and all that the cut keeps is saved.
	Has(id op.ID) bool
	// Holds reports whether any operation of a partition is saved.
	Holds(partition string) bool
	// IsOpened reports whether the log shows that a partition exists.
	IsOpened(partition string) bool
	// IsRevoked reports whether a key has lost its last grant.
	IsRevoked(k op.Key) bool
	// IsMember reports whether a key has a live grant.
	IsMember(k op.Key) bool
	// MayRead reports whether a key has a live grant that covers a partition.
	MayRead(k op.Key, partition string) bool
	// IsSuperior reports whether a key could alone revoke all this device's grants in a partition.
	IsSuperior(k op.Key, partition string) bool
	// Readers yields the other members that may read a partition, and Unlisted if the log may not show them all.
	Readers(partition string) iter.Seq[op.Key]
}

// A Following is what a device follows beside the root.
type Following struct {
	Groups    []string // ascending
	IsHub     bool     // The device follows every group, and Groups has those that it knows of.
	Narrowing []string // If not empty, the owner has left out all groups but these.
	IsGranted bool     // The log has a live grant to the device.
	// AreGrantsInRoot is set if the database has never had rules under which a grant is made in a group.
	AreGrantsInRoot bool
}

// Has reports whether a partition is followed.
func (f Following) Has(partition string) bool {
	_, found := slices.BinarySearch(f.Groups, partition)
	return found || partition == Root
}

func (f Following) isNarrowed() bool { return len(f.Narrowing) > 0 }

// Partitions is the root, and then the groups.
func (f Following) Partitions() []string { return append([]string{Root}, f.Groups...) }

// A Floor is all that a folder knows of its own completeness. It is for one goroutine at a time.
type Floor struct {
	log       Log
	following Following // as the last Refresh was told

	rows map[string]*row
	// other stands for every partition that has no row. A new row begins as a copy of it.
	other *row

	// open has the partitions that can no longer keep the replica from answering, unless isAllOpen says that none can.
	// Only a restore or a cut takes a partition out.
	open      map[string]bool
	isAllOpen bool
	// hasGivenUp is set from when the owner gives up lost work, until the folder is next found to be damaged.
	hasGivenUp bool
	// generation is that of the folder's Progress.
	generation uint64
	// waivedBefore is the generation in which the owner last gave either word. That word covers the clients' receipts of earlier generations.
	waivedBefore uint64
	// keepers has at most limit.AwaitedPeers members, and Unlisted if there have been more.
	keepers map[op.Key]inquiry
	// meetings has the same keys, in the order in which the folder came to know them.
	meetings []op.Key
	// hasLostKeepers is set from when the folder is found to have lost that list, until it answers again.
	hasLostKeepers bool
	// isListBack is set once a peer has handed back a list of keepers, for as long as hasLostKeepers is set.
	isListBack bool
	// spent is the owner's words that have been acted on, and given at every start since.
	spent Words
	// givenUp only grows, as the owner gives up lost work.
	givenUp waiver

	// The remaining fields last for one run, and are not saved.

	// cancelled has the entries that were fetched and found cancelled, since the verdicts last changed.
	cancelled map[op.ID]bool
	// consulted has the members that have been asked, keepers or not, since the folder was last found to be old or damaged.
	consulted map[op.Key]bool
	// behind is what SetBehind was last told.
	behind []op.Key
	// isOnlyCalled is what SetOnlyCalled was last told.
	isOnlyCalled bool
	// isAccepted is set once the owner has accepted an old disk in this run.
	isAccepted bool
	revision   uint64
}

// New returns the floor of an empty folder whose key has never been used.
func New(log Log) *Floor {
	return &Floor{
		log: log, rows: map[string]*row{}, other: &row{}, open: map[string]bool{}, keepers: map[op.Key]inquiry{},
		cancelled: map[op.ID]bool{}, consulted: map[op.Key]bool{},
	}
}

// Revision grows whenever the encoding or a statement may have changed.
func (f *Floor) Revision() uint64 { return f.revision }

func (f *Floor) noteChange(changed bool) {
	if changed {
		f.revision++
	}
}

// rowOf is a partition's row, for reading.
func (f *Floor) rowOf(partition string) *row {
	if r := f.rows[partition]; r != nil {
		return r
	}
	return f.other
}

// editRow is a partition's row, for changing.
func (f *Floor) editRow(partition string) *row {
	if f.rows[partition] == nil {
		f.rows[partition] = f.other.clone()
	}
	return f.rows[partition]
}

// everyRow yields the rows in no order, with the one that stands for the other partitions.
func (f *Floor) everyRow() iter.Seq[*row] {
	return slices.Values(append(slices.Collect(maps.Values(f.rows)), f.other))
}

// Refresh takes in what the log has gained, and what the device now follows. The caller calls it
// after every save, before any question. Its cost follows the number of claims, and not of entries.
func (f *Floor) Refresh(following Following) {
	f.noteChange(!slices.Equal(following.Groups, f.following.Groups) || following.IsGranted != f.following.IsGranted)
	f.following = following
	for partition, r := range f.rows {
		f.trim(r)
		if following.isNarrowed() && partition != Root && !slices.Contains(following.Narrowing, partition) {
			f.leave(r)
		}
	}
	if following.isNarrowed() {
		f.leave(f.other)
	}
	// A device that opened its groups while it was narrowed is working, so a group that it gains must not stop it.
	if !f.isAllOpen && following.IsGranted && !following.isNarrowed() && f.IsOpen() && f.MayOpen() {
		f.Open()
	}
}

// trim removes entries that have arrived, as far as it takes to tell whether a claim misses anything.
func (f *Floor) trim(r *row) {
	for i := range r.claims {
		c := &r.claims[i]
		for len(c.ids) > 0 && f.log.Has(c.ids[0]) {
			c.ids = c.ids[1:]
		}
		f.noteChange(len(c.ids) == 0)
	}
	r.dropEmptyClaims()
}

// leave notes that the device does not keep up with a partition.
func (f *Floor) leave(r *row) {
	left := unfilled
	if r.wasFilled() {
		left = lapsed
	}
	f.noteChange(r.fill != left || r.isStalled)
	r.fill, r.isStalled = left, false
}

// NoteOpened takes in that this device has just opened a partition, and so has had all of it.
func (f *Floor) NoteOpened(partition string) {
	r := f.editRow(partition)
	r.fill, r.isOld, r.isSkipped = filled, false, false
	f.revision++
}

// NoteAllGroupsKnown takes in that the replica has caught up with another hub, and so has heard of every group in which it may have written.
func (f *Floor) NoteAllGroupsKnown() {
	if !f.other.isOld || !f.isAllOpen {
		return
	}
	for _, partition := range f.following.Partitions() {
		f.editRow(partition)
	}
	f.other.isOld = false
	f.revision++
}

// NoteVerdictsChanged has the floor listen again to word of operations that were cancelled, and forget the word of keys that may no longer read.
func (f *Floor) NoteVerdictsChanged() {
	clear(f.cancelled)
	f.dropStaleWords()
}

// MarkCopied takes in that the folder was copied or restored.
func (f *Floor) MarkCopied() { f.markOld() }

// MarkEmptied takes in that the folder began empty with a key that was made elsewhere.
func (f *Floor) MarkEmptied() {
	f.markOld()
	f.hasLostKeepers, f.isListBack = true, false
}

func (f *Floor) markOld() {
	for r := range f.everyRow() {
		r.isOld, r.levelWith = true, nil
	}
	f.close()
}

func (f *Floor) close() {
	clear(f.open)
	f.isAllOpen = false
	f.setInquiries(unasked)
	f.Retire()
}

// MarkLost takes in that the folder has lost its record of what the log had. That also counts as a restore.
func (f *Floor) MarkLost() {
	f.hasGivenUp = false
	f.editRow(Root)
	for r := range f.everyRow() {
		r.add(origin{kind: hearsay}, Unnamed)
	}
	f.MarkEmptied()
}

// A Had is a head or an own tip that the log once had.
type Had struct {
	Partition string
	ID        op.ID
	IsOwn     bool
}

// NoteCut takes in that the log was damaged, and what it had before.
func (f *Floor) NoteCut(entries []Had) {
	f.addHad(cut, slices.DeleteFunc(slices.Clone(entries), func(e Had) bool { return f.log.Has(e.ID) }))
	f.hasGivenUp = false
	f.close()
}

// NoteDropped takes in what the log has of a group that is about to be dropped. The caller saves the floor, and
// drops the group, before the next Refresh.
func (f *Floor) NoteDropped(entries []Had) {
	f.addHad(dropped, entries)
	f.Retire()
}

func (f *Floor) addHad(k kind, entries []Had) {
	for _, e := range entries {
		if !f.rowOf(e.Partition).names(had|accepted, e.ID) {
			f.noteChange(f.editRow(e.Partition).add(origin{kind: k, isOwn: e.IsOwn}, e.ID))
		}
	}
}

// NoteUnfinished takes in that a download of a partition has begun whose end nothing names, and reports whether that is news.
// A whole follower finishes the download, by a link or by a file that has all that the log has.
func (f *Floor) NoteUnfinished(partition string) (isNews bool) {
	isNews = f.editRow(partition).add(unfinished, Unnamed)
	f.noteChange(isNews)
	return isNews
}

// Open lets the replica answer from the followed partitions for good. The caller has found that MayOpen is true.
// Unless the device is narrowed, a group that it gains later does not stop its answers either.
func (f *Floor) Open() {
	for _, partition := range append(f.following.Partitions(), f.following.Narrowing...) {
		if !f.open[partition] && f.rowOf(partition).isOld {
			f.editRow(partition).isSkipped = true
		}
		f.open[partition] = true
	}
	if f.following.IsGranted && !f.following.isNarrowed() {
		clear(f.open)
		f.isAllOpen = true
		f.setInquiries(asked) // A log that was only cut knows that it has all back.
	}
	f.dropStaleWords()
	f.revision++
}

// Accept is the owner's word that the folder is the latest there is, whatever the absent keepers have. The replica answers and writes.
// What is missing stays missing, so no partition becomes whole that lacks anything.
func (f *Floor) Accept() {
	for r := range f.everyRow() {
		r.isOld, r.isSkipped = false, false
		for _, c := range r.take(ofKind(had | proved)) {
			r.add(origin{kind: accepted, isOwn: c.isOwn}, c.ids...)
		}
	}
	f.setInquiries(asked)
	clear(f.open)
	f.isAllOpen, f.isAccepted, f.waivedBefore = true, true, f.generation
	f.dropStaleWords()
	f.revision++
}

// GiveUp is the owner's word that what is missing in the followed partitions is gone for good. So are the whole followers of
// a stalled partition. A hub has many groups, so its owner is taken to mean that only if there is nothing else to give up.
// The doubts of some members do not count as something else, since those members are delivering them, and a hub nearly always has such.
func (f *Floor) GiveUp(delivering ...op.Key) {
	isStuck := func(doubt Obstacle) bool { return !doubt.IsArriving(delivering) }
	hasOther := f.anyFollowed(func(r *row) bool { return r.misses(lacked) }) || slices.ContainsFunc(f.Doubts(), isStuck)
	meansStalled := !f.following.IsHub || !hasOther
	f.hasGivenUp, f.waivedBefore = true, f.generation
	for _, partition := range f.following.Partitions() {
		r := f.editRow(partition)
		f.givenUp.add(f.missing(r, anyKind), true)
		if r.misses(lacked) || r.isStalled && meansStalled {
			r.fill, r.isStalled = filled, false
		}
		r.claims = nil
	}
	f.revision++
}
