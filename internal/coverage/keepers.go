package coverage

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A keeper is a member that has ever been linked to this device, and so may be the only one to have a later write
// of the device's. An old folder stays old until it has asked each keeper. No timer and no other member stands in for one.
// The device leaves its list of keepers with its peers, since an old folder lacks the keepers that came later.
// A folder that has lost its list asks every member, until a peer hands the list back.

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
		f.forgetRevokedKeepers()
		if len(f.keepers) == limit.AwaitedPeers {
			member = Unlisted
		}
	}
	f.keepers[member], f.meetings = met, append(f.meetings, member)
	f.revision++
}

func (f *Floor) forgetRevokedKeepers() {
	for _, k := range f.meetings {
		if f.log.IsRevoked(k) {
			delete(f.keepers, k)
		}
	}
	f.meetings = slices.DeleteFunc(f.meetings, func(k op.Key) bool { return !f.isKeeper(k) })
}

func (f *Floor) isKeeper(k op.Key) bool {
	_, found := f.keepers[k]
	return found
}

// InheritKeepers gives some keepers to a floor that has none, since it was lost or was saved by an earlier build.
func (f *Floor) InheritKeepers(members []op.Key) {
	if len(f.keepers) == 0 {
		f.addKeepers(members)
	}
}

// RecallKeepers takes in a list that Keepers has provably given on this device.
func (f *Floor) RecallKeepers(members []op.Key) {
	f.noteChange(f.hasLostKeepers && !f.isListBack)
	f.isListBack = f.hasLostKeepers
	f.addKeepers(members)
}

// addKeepers takes in a list. A folder that knew the earliest key of a shortened list also knew those before, and so lacks none.
func (f *Floor) addKeepers(members []op.Key) {
	isShortened := len(members) > 1 && members[0] == Unlisted
	if isShortened && f.isKeeper(members[1]) && (f.keepers[members[1]] != met || f.IsOpen()) {
		members = members[1:]
	}
	for _, member := range members {
		if f.NoteKeeper(member); !f.isKeeper(member) {
			member = Unlisted
		}
		if f.keepers[member] == met && !f.IsOpen() && !f.consulted[member] {
			f.keepers[member] = unasked
			f.revision++
		}
	}
}

// Keepers is the list to leave with the peers: the keepers that are not revoked, the latest last. If those are too many, Unlisted takes the place of the earliest.
func (f *Floor) Keepers() []op.Key {
	if f.isKeeper(Unlisted) {
		return []op.Key{Unlisted}
	}
	keys := slices.DeleteFunc(slices.Clone(f.meetings), f.log.IsRevoked)
	if len(keys) > MaxListed {
		keys = keys[len(keys)-MaxListed:]
		keys[0] = Unlisted
	}
	return keys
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
	if to != unasked {
		f.hasLostKeepers, f.isListBack = false, false
	}
}

// NoteAsked takes in that the log has saved all that a peer has of the followed partitions, and that the peer expects nothing back from others.
func (f *Floor) NoteAsked(peer op.Key) {
	if f.isAllOpen {
		return
	}
	if f.log.IsMember(peer) {
		f.consulted[peer] = true
	}
	if f.keepers[peer] != unasked {
		return
	}
	f.keepers[peer] = asked
	if f.following.isNarrowed() {
		f.keepers[peer] = askedNarrowly
	}
	f.revision++
}

// Unasked lists the keepers that have yet to be asked and are not revoked, ascending.
// Of the members that are asked in the place of Unlisted, it lists only so many.
func (f *Floor) Unasked() (keys []op.Key) {
	for k, state := range f.keepers {
		if state == unasked && k != Unlisted && !f.log.IsRevoked(k) {
			keys = append(keys, k)
		}
	}
	if f.keepers[Unlisted] == unasked || f.hasLostKeepers && (f.isOnlyCalled || !f.isListBack) {
		for k := range f.log.Readers(Root) {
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
