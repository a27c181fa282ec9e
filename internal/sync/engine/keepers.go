package engine

import (
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// This file carries the lists of keepers that devices leave with their peers. The Engine's owner signs, keeps and judges them.

// A Registrar keeps the lists of a replica and of its peers.
type Registrar interface {
	// Meet takes in a member that keeps a log, and the credentials that it has shown.
	Meet(member op.Key, credentials []op.Verified)
	// Own is this device's latest list, or false if there is none to leave yet.
	Own() (wire.KeeperList, bool)
	// Keep takes a member's list, and Kept gives back the latest of a key's.
	Keep(member op.Key, list wire.KeeperList)
	Kept(k op.Key) (wire.KeeperList, bool)
}

// registering is a link's part in that.
type registering struct {
	hasMet       bool
	keepersLeft  op.Signature     // that of our last list which the peer has been sent
	peersKeepers *wire.KeeperList // the peer's latest, until the peer is known to be a member

	hasReturnedKeepers bool             // The peer has handed a list back, which it may do once.
	returnedKeepers    *wire.KeeperList // that list, until it is taken
}

// TakeKeepers returns the lists that the linked peers say are this device's, each once.
func (e *Engine) TakeKeepers() (lists []wire.KeeperList) {
	for _, l := range e.links {
		if l.returnedKeepers != nil {
			lists, l.returnedKeepers = append(lists, *l.returnedKeepers), nil
		}
	}
	return lists
}

// returnKeepers follows the greeting, so the peer knows whom to ask before it is level.
// An empty list goes with that, to say that this device keeps a log.
func (l *link) returnKeepers() {
	if registrar := l.engine.config.Registrar; registrar != nil {
		l.out.add(&wire.Keepers{})
		if list, isKept := registrar.Kept(l.peer.Key); isKept {
			l.out.add(&wire.Keepers{IsYours: true, List: list})
		}
	}
}

// tradeKeepers keeps a member's list, and sends the member this device's whenever that has changed.
func (l *link) tradeKeepers() {
	registrar := l.engine.config.Registrar
	if registrar == nil || !l.permit.member {
		return
	}
	if l.peersKeepers != nil && !l.hasMet {
		l.hasMet = true
		registrar.Meet(l.peer.Key, l.credentials)
	}
	if l.peersKeepers != nil && len(l.peersKeepers.Keys) > 0 {
		registrar.Keep(l.peer.Key, *l.peersKeepers)
	}
	l.peersKeepers = nil
	if list, isSigned := registrar.Own(); isSigned && list.Sig != l.keepersLeft {
		l.keepersLeft = list.Sig
		l.out.add(&wire.Keepers{List: list})
	}
}

func (l *link) onKeepers(m wire.Keepers) {
	switch {
	case !m.IsYours:
		l.peersKeepers = &m.List
	case !l.hasReturnedKeepers:
		l.hasReturnedKeepers, l.returnedKeepers = true, &m.List
	}
}
