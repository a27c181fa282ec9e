package coverage

import (
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

func (f *Floor) isOpen(partition string) bool { return f.isAllOpen || f.open[partition] }

// IsOpen reports whether the floor lets the replica answer.
func (f *Floor) IsOpen() bool {
	isClosed := func(group string) bool { return !f.open[group] }
	return f.isAllOpen || f.open[Root] && !slices.ContainsFunc(f.following.Groups, isClosed) && !slices.ContainsFunc(f.following.Narrowing, isClosed)
}

// holdsBackAnswers reports whether being old in a partition, or lacking what the log had there, keeps the replica
// from answering. A hub may never meet some of its groups' members, so it only names such groups as unsynced, unless it lacks its own writes there.
func (f *Floor) holdsBackAnswers(partition string) bool {
	return !f.isOpen(partition) && (partition == Root || !f.following.IsHub)
}

// A Cause is a kind of reason for which the floor refuses something. Where several hold, the first counts.
type Cause uint8

const (
	// None means that the floor does not refuse.
	None Cause = iota
	// Proved means that a member has shown a write of this device's that the log lacks.
	Proved
	// Cut means that the log lacks what it had before it was damaged.
	Cut
	// Dropped means that the log lacks what it had before a group was dropped.
	Dropped
	// Partial means that the log lacks what a source has had.
	Partial
	// Old means that the key may have had more than the folder records.
	Old
	// Lost means that the log lacks what it had, and that its owner has ended the wait. The partition is neither whole nor synced.
	Lost
	// Doubted means that a member has told of operations that the log lacks, and nobody else knows of them.
	Doubted
	// Relayed means that a member has passed on such word of another's.
	Relayed
)

// An Obstacle says why the floor refuses something.
type Obstacle struct {
	Cause     Cause
	Partition string
	Source    op.Key // who has named what is missing, or zero
}

var causes = []struct {
	Cause
	kind
}{{Proved, proved}, {Cut, cut}, {Dropped, dropped}, {Partial, named}, {Partial, hearsay}, {Lost, accepted}, {Doubted, doubted}, {Relayed, relayed}}

// obstacleIn is the first reason among a partition's claims that count, or else its being old. It passes over the excused causes.
func (f *Floor) obstacleIn(partition string, counts func(origin) bool, excused ...Cause) Obstacle {
	r := f.rowOf(partition)
	for _, cause := range causes {
		for _, c := range r.claims {
			if c.kind&cause.kind != 0 && counts(c.origin) && !slices.Contains(excused, cause.Cause) {
				return Obstacle{cause.Cause, partition, c.source}
			}
		}
	}
	if r.isOld && !slices.Contains(excused, Old) {
		return Obstacle{Cause: Old, Partition: partition}
	}
	return Obstacle{}
}

// ToOpening says what keeps the followed partitions from being opened together, beside the excused causes.
func (f *Floor) ToOpening(excused ...Cause) (first Obstacle) {
	consider := func(o Obstacle) {
		if o.Cause != None && (first.Cause == None || o.Cause < first.Cause) {
			first = o
		}
	}
	for _, partition := range f.following.Partitions() {
		switch {
		case f.holdsBackAnswers(partition):
			consider(f.obstacleIn(partition, ofKind(awaited), excused...))
		case !f.isOpen(partition):
			consider(f.obstacleIn(partition, func(o origin) bool { return o.kind&told != 0 || o.kind == cut && o.isOwn }, Old))
		}
	}
	for _, group := range slices.Sorted(maps.Keys(f.rows)) {
		if f.mayProveFollowed(group) {
			consider(f.obstacleIn(group, func(o origin) bool { return o.kind == named && f.isFirm(o, group) }, Old))
		}
	}
	if !f.following.IsGranted && f.rowOf(Root).fill != filled {
		consider(Obstacle{Cause: Partial})
	}
	return first
}

// mayProveFollowed reports whether a group that is half fetched may yet prove to be one of the device's first.
// A grant that was made in a group comes after the group's history.
func (f *Floor) mayProveFollowed(group string) bool {
	mayFollowMore := !f.following.AreGrantsInRoot && !f.following.isNarrowed() && !f.following.IsHub
	return mayFollowMore && !f.isAllOpen && !f.following.Has(group) && f.log.Holds(group)
}

// MayOpen reports whether nothing keeps the followed partitions from being opened.
func (f *Floor) MayOpen() bool { return f.ToOpening().Cause == None }

// ToWriting says why a write in a partition might fork the device's key.
func (f *Floor) ToWriting(partition string) Obstacle {
	return f.obstacleIn(partition, func(o origin) bool { return o.isOwn && o.kind != accepted })
}

// ToSyncing says what the replica lacks in a partition. It is then not synced there, and vouches for nobody.
func (f *Floor) ToSyncing(partition string) Obstacle {
	return f.obstacleIn(partition, ofKind(lacked))
}

// SureLack says what the replica lacks beyond any peer's bare word: what it had, and what is firm. It goes by the first followed partition that has any.
func (f *Floor) SureLack() Obstacle {
	for _, partition := range f.following.Partitions() {
		isSure := func(o origin) bool { return o.kind&(had|accepted) != 0 || f.isFirm(o, partition) }
		if o := f.obstacleIn(partition, isSure, Old); o.Cause != None {
			return o
		}
	}
	return Obstacle{}
}

// IsSynced reports whether a replica that is level with a follower may say that it is synced in a group.
func (f *Floor) IsSynced(group string) bool {
	return f.IsWhole(group) || f.IsClear(group) && f.isYetToBeOpened(group)
}

// IsWhole reports whether a partition lacks nothing that the folder has had or heard of, and has been filled.
func (f *Floor) IsWhole(partition string) bool { return f.rowOf(partition).isWhole() }

// MayCut reports whether a keep-all cut or a stricter policy may take the log for all the settled work of a partition.
// The owner's accepting an old disk in this run stands in for being filled. That is the only way to change a policy when a group has no follower left.
func (f *Floor) MayCut(partition string) bool {
	r := f.rowOf(partition)
	return f.IsClear(partition) && (r.fill == filled || f.isAccepted)
}

// IsOldElsewhere reports whether the folder is old in the groups of which it has not heard.
func (f *Floor) IsOldElsewhere() bool { return f.other.isOld }

// ToReadingAll says why a replica that answers may show less of some followed group than it has shown. Only an answer that names that group may rest on its rows.
func (f *Floor) ToReadingAll() Obstacle {
	for _, group := range f.following.Groups {
		if o := f.ToReading(group); o.Cause != None {
			return o
		}
	}
	return Obstacle{}
}

// ToReading is ToReadingAll for one group.
func (f *Floor) ToReading(group string) Obstacle {
	if f.rowOf(group).isSkipped {
		return f.obstacleIn(group, ofKind(cut|proved))
	}
	return f.obstacleIn(group, ofKind(cut|proved), Old)
}

// IsOld reports whether some followed partition is old.
func (f *Floor) IsOld() bool { return f.anyFollowed(func(r *row) bool { return r.isOld }) }

// IsCut reports whether the replica waits in some followed partition for what was cut from the log.
func (f *Floor) IsCut() bool { return f.anyFollowed(func(r *row) bool { return r.misses(cut) }) }

// HasAcceptedLoss reports whether some followed partition lacks what it had, and only the owner's word has ended the wait.
func (f *Floor) HasAcceptedLoss() bool {
	return f.anyFollowed(func(r *row) bool { return r.misses(accepted) })
}

// MissesAny reports whether some followed partition has a missing entry.
func (f *Floor) MissesAny() bool {
	return f.anyFollowed(func(r *row) bool { return r.misses(anyKind) })
}

func (f *Floor) anyFollowed(meets func(*row) bool) bool {
	return meets(f.rowOf(Root)) || slices.ContainsFunc(f.following.Groups, func(group string) bool { return meets(f.rowOf(group)) })
}

// anyClaim reports whether any row has a claim that meets a condition.
func (f *Floor) anyClaim(meets func(origin) bool) bool {
	for _, r := range f.rows {
		if slices.ContainsFunc(r.claims, func(c claim) bool { return meets(c.origin) }) {
			return true
		}
	}
	return false
}

// IsCutAnywhere is IsCut for the partitions that are not followed too.
func (f *Floor) IsCutAnywhere() bool { return f.anyClaim(ofKind(cut)) }

// HasLostOwn reports whether an operation that began on this device was cut from the log or given up on, and is not back.
func (f *Floor) HasLostOwn() bool {
	return f.anyClaim(func(o origin) bool { return o.isOwn && o.kind&(cut|accepted) != 0 })
}

// HasGivenUp reports whether the owner has given up what the latest damage took.
func (f *Floor) HasGivenUp() bool { return f.hasGivenUp }

// GroupsWithLosses lists the groups in which the log lacks something that it had, ascending. The log may no longer know of such a group.
func (f *Floor) GroupsWithLosses() (groups []string) {
	for partition, r := range f.rows {
		if partition != Root && r.misses(had|accepted) {
			groups = append(groups, partition)
		}
	}
	slices.Sort(groups)
	return groups
}

// NarrowingOfPart is the groups from which the replica may answer, if it holds only a part of another. It is otherwise nil.
func (f *Floor) NarrowingOfPart() []string {
	if !f.anyClaim(ofKind(told)) {
		return nil
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f.open)), func(partition string) bool { return partition == Root })
}

// State is what the replica says of a partition in which its log has some heads.
// A replica that is offered operations and cannot save them follows nothing, so that no peer settles with it.
func (f *Floor) State(partition string, heads []op.ID, canSave bool) Part {
	r := f.rowOf(partition)
	follows := (f.following.Has(partition) || f.following.IsHub) && f.following.IsGranted && canSave
	lacks := f.missing(r, lacked)
	if r.isWhole() {
		lacks = f.statedDoubts(r)
	}
	wasFilled := !r.isWhole() && r.wasFilled() && !r.misses(lacked)
	return Part{Partition: partition, Follows: follows, IsWhole: r.isWhole(), WasFilled: wasFilled, Heads: heads, Lacks: lacks}
}
