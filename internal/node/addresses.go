package node

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/transport"
)

// An added address is remembered once a member has answered there, and is never forgotten for being
// unreachable: it may be the only way back across a long cut. A start dials it, but waits for it
// only while its member is waited for. So a device that has gone for good slows no start.

// mostAbsentAddrs bounds the remembered addresses whose members are no longer waited for.
const mostAbsentAddrs = 32

// noteAnswered records the added addresses' members that are linked, or were lately.
func (w *peerWatch) noteAnswered() {
	for _, a := range w.added {
		if _, isSeen := w.seen[a.Key]; isSeen && !slices.Contains(w.answered, a.Key) {
			w.answered = append(w.answered, a.Key)
		}
	}
}

// recallAnswered takes in the added addresses of the last run, and returns those whose members are not revoked.
func (w *peerWatch) recallAnswered(saved []transport.Addr, isRevoked func(op.Key) bool) []transport.Addr {
	saved = slices.DeleteFunc(saved, func(a transport.Addr) bool { return isRevoked(a.Key) })
	for _, a := range saved {
		w.answered = append(w.answered, a.Key)
	}
	return saved
}

// absent is the members that have answered at added addresses, and that are no longer waited for.
func (w *peerWatch) absent() []op.Key {
	return slices.DeleteFunc(slices.Clone(w.answered), func(k op.Key) bool { return !w.seen[k].IsZero() })
}

// addedToSave is the added addresses at which a member has answered. Of those with absent members, it has the last to be added.
func (w *peerWatch) addedToSave() (kept []transport.Addr) {
	w.noteAnswered()
	room := mostAbsentAddrs
	for _, a := range slices.Backward(w.added) {
		isAbsent := w.seen[a.Key].IsZero()
		if !slices.Contains(w.answered, a.Key) || isAbsent && room == 0 {
			continue
		}
		kept, room = append(kept, a), room-oneIf(isAbsent)
	}
	slices.Reverse(kept)
	return kept
}
