package coverage

import (
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A keeper is a member that has ever been linked to this device, and so may be the only one to have a later write
// of the device's. A partition stays old until each keeper that may read it has been asked. No timer and no other member stands in for one.
// The device leaves its list of keepers with its peers, since an old folder lacks the keepers that came later.

// Unlisted stands for the keepers that the list lacks. Any member may be among those, so the folder asks every member.
var Unlisted = op.Key{}

// MaxListed bounds the list that a device leaves with its peers. It is part of the protocol.
const MaxListed = 64

// An inquiry says how far a folder has come with a keeper, since it was last found to be old or damaged. The values are saved.
type inquiry uint8

const (
	asked inquiry = iota
	unasked
	// met is neither, for a member that is not known to have been a keeper before.
	met
	// askedNarrowly is asked, by a run that leaves some groups out. It is saved as unasked.
	askedNarrowly
)

func (i inquiry) saved() inquiry {
	if i == askedNarrowly {
		return unasked
	}
	return i
}

// NoteKeeper takes in that a member is linked.
func (f *Floor) NoteKeeper(member op.Key) {
	if f.isKeeper(member) || len(f.keepers) > limit.AwaitedPeers {
		return
	}
	if len(f.keepers) == limit.AwaitedPeers && !f.isKeeper(Unlisted) {
		maps.DeleteFunc(f.keepers, func(k op.Key, _ inquiry) bool { return f.log.IsRevoked(k) })
		if len(f.keepers) == limit.AwaitedPeers {
			member = Unlisted
		}
	}
	f.keepers[member] = met
	f.revision++
}

func (f *Floor) isKeeper(k op.Key) bool {
	_, found := f.keepers[k]
	return found
}

// InheritKeepers gives some keepers to a floor that has none, since it was lost or was saved by an earlier build.
func (f *Floor) InheritKeepers(members []op.Key) {
	if len(f.keepers) == 0 {
		f.RecallKeepers(members)
	}
}

// RecallKeepers takes in a list of keepers that the device has provably had.
func (f *Floor) RecallKeepers(members []op.Key) {
	for _, member := range members {
		if f.NoteKeeper(member); !f.isKeeper(member) {
			member = Unlisted
		}
		if f.keepers[member] == met && !f.IsOpen() {
			f.keepers[member] = unasked
			f.revision++
		}
	}
}

// Keepers is the list to leave with the peers, ascending.
func (f *Floor) Keepers() []op.Key {
	if len(f.keepers) > MaxListed {
		return []op.Key{Unlisted}
	}
	return slices.SortedFunc(maps.Keys(f.keepers), op.Key.Compare)
}

// SetOnlyCalled says whether a key that has been used is given no address in this run. If its folder has lost the
// list of keepers, whoever calls first may have an old list or none. So the folder asks every member.
func (f *Floor) SetOnlyCalled(isOnlyCalled bool) { f.isOnlyCalled = isOnlyCalled }

// setInquiries begins or ends the asking.
func (f *Floor) setInquiries(to inquiry) {
	for k := range f.keepers {
		f.keepers[k] = to
	}
	clear(f.consulted)
	f.hasLostKeepers = f.hasLostKeepers && to == unasked
}

// NoteAsked takes in that the log has saved all that a peer has of the followed partitions, and that the peer expects nothing back from others.
func (f *Floor) NoteAsked(peer op.Key) {
	if f.isAllOpen {
		return
	}
	if f.log.IsMember(peer) {
		f.consulted[peer] = true
	}
	if state := f.keepers[peer]; state != unasked && state != met {
		return
	}
	f.keepers[peer] = asked
	if f.following.isNarrowed() {
		f.keepers[peer] = askedNarrowly
	}
	f.revision++
}

// Unasked lists the keepers that may have a partition, have yet to be asked and are not revoked, ascending.
// Of the members that are asked in the place of Unlisted, it lists only so many.
func (f *Floor) Unasked(partition string) (keys []op.Key) {
	for k, state := range f.keepers {
		if state == unasked && k != Unlisted && !f.log.IsRevoked(k) && f.log.MayHold(k, partition) {
			keys = append(keys, k)
		}
	}
	if f.keepers[Unlisted] == unasked || f.hasLostKeepers && f.isOnlyCalled {
		for k := range f.log.Readers(partition) {
			if len(keys) >= limit.AwaitedPeers {
				break
			}
			if !f.HasAsked(k) {
				keys = append(keys, k)
			}
		}
	}
	slices.SortFunc(keys, op.Key.Compare)
	return slices.Compact(keys)
}

// HasAsked reports whether a member has been asked, since the folder was last found to be old or damaged.
func (f *Floor) HasAsked(k op.Key) bool {
	return f.consulted[k] || f.isKeeper(k) && f.keepers[k] == asked
}
