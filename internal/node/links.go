package node

import (
	"errors"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

// forgetClosedLinks makes room in the engine if it is full. A link that the mesh has
// closed lingers for a moment, and its slot may have been given to another by then.
func (n *Node) forgetClosedLinks(now time.Time) {
	if len(n.links) < limit.Links {
		return
	}
	for id, link := range n.links {
		if link.Err() != nil {
			n.forget(now, id)
		}
	}
}

// forget ends a link, as far as the engine is concerned.
func (n *Node) forget(now time.Time, id engine.LinkID) {
	if n.links[id] != nil {
		leaving := n.engine.PeersAmong(id)
		n.noteAcks(now, leaving)
		n.catchUp.hear(n.completed(leaving))
		// An idle replica reviews no peers, so it may be long since this one was noted.
		if k := n.links[id].Peer(); !n.peers.seen[k].IsZero() {
			n.peers.seen[k] = now
		}
		n.contacts.noteLink(now, id)
		delete(n.links, id)
		n.peers.changed = true
		n.engine.Disconnect(now, id)
	}
}

// send writes to the links without the step's lock. Each write may wake another process, which may then get this one's processor.
//
// A hub's followers come last, and no step waits until their frames are written.
func (n *Node) send(now time.Time) {
	if n.toPeers.isBusy() {
		n.aside(n.toPeers.wait)
	}
	n.engine.HoldFollowers(n.toFollowers.isBusy())
	n.engine.SetReliesOnHubs(n.mesh != nil && n.mesh.ReliesOnHubs())
	queued := func(id engine.LinkID) int { return n.links[id].Queued() }
	for _, out := range n.engine.Flush(now, queued) {
		link := n.links[out.Link]
		if link == nil {
			continue
		}
		link.Earn(out.Earned)
		if out.Drop == nil {
			outlet := &n.toPeers
			if out.IsToFollower {
				outlet = &n.toFollowers
			}
			outlet.add(outgoing{link, out.Frame, out.IsBacklog})
			continue
		}
		if engine.IsOtherBuild(out.Drop) {
			n.otherBuild.meet(now, link.Peer(), out.Drop, n.logger)
			time.AfterFunc(greetingTime, func() { link.Close(out.Drop) })
		} else {
			link.Close(out.Drop)
		}
		if errors.Is(out.Drop, engine.ErrMisbehaved) && n.mesh != nil {
			n.mesh.Ban(link.Peer(), limit.BanTime)
		}
		if out.Contact != nil {
			n.contacts.note(now, link, *out.Contact)
		}
		n.forget(now, out.Link)
	}
	n.aside(func() {
		n.toPeers.write()
		n.toFollowers.writeInBackground()
	})
}
