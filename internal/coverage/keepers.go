package coverage

import (
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A keeper is a member that has ever synced with this device, and so may be the only one to have a later write
// of the device's. An old folder stays old until it has asked each keeper. No timer and no other member stands in for one.

// Unlisted stands for the keepers for which the floor has had no room. No device has this key, so only the owner ends the wait for it.
var Unlisted = op.Key{}

// An inquiry says how far a folder has come with a keeper, since it was last found to be old or damaged.
type inquiry uint8

const (
	asked inquiry = iota
	unasked
	// askedNarrowly is asked, by a run that leaves some groups out. It is saved as unasked.
	askedNarrowly
)

// NoteKeeper takes in that a member has acknowledged something, or has told of its own log.
func (f *Floor) NoteKeeper(member op.Key) {
	if _, isKnown := f.keepers[member]; isKnown {
		return
	}
	if _, hasOverflowed := f.keepers[Unlisted]; hasOverflowed {
		return
	}
	if len(f.keepers) >= limit.AwaitedPeers {
		maps.DeleteFunc(f.keepers, func(k op.Key, _ inquiry) bool { return f.log.IsRevoked(k) })
	}
	if len(f.keepers) >= limit.AwaitedPeers {
		member = Unlisted
	}
	f.keepers[member] = asked
	f.revision++
}

// InheritKeepers gives some keepers to a floor that has none, since it was lost or was saved by an earlier build.
func (f *Floor) InheritKeepers(members []op.Key) {
	if len(f.keepers) > 0 {
		return
	}
	for _, member := range members {
		f.NoteKeeper(member)
	}
	if !f.IsOpen() {
		f.setInquiries(unasked)
	}
}

func (f *Floor) setInquiries(to inquiry) {
	for k := range f.keepers {
		f.keepers[k] = to
	}
}

// NoteAsked takes in that the log has saved all that a peer has of the followed partitions, and that the peer expects nothing back from others.
func (f *Floor) NoteAsked(peer op.Key) {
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
func (f *Floor) Unasked() (keys []op.Key) {
	for k, state := range f.keepers {
		if state == unasked && (k == Unlisted || !f.log.IsRevoked(k)) {
			keys = append(keys, k)
		}
	}
	slices.SortFunc(keys, op.Key.Compare)
	return keys
}
