package node

import (
	"errors"
	"runtime"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/transport"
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

// An outgoing is a frame that the engine has made for a link.
type outgoing struct {
	link      *transport.Link
	frame     []byte
	isBacklog bool
}

// framesPerWriter is how many frames of one step are worth a goroutine of their own. They take a millisecond or two.
const framesPerWriter = 128

// An outlet writes a step's frames. A hub has hundreds in each, which other cores seal and write while the next step begins.
type outlet struct {
	frames  []outgoing
	writers sync.WaitGroup
	isBusy  bool // The writers may still be using frames, whose bytes the engine's next Flush takes back.
}

// write may return before the frames are written. Those of one link lie together.
func (o *outlet) write() {
	if len(o.frames) < framesPerWriter {
		writeFrames(o.frames)
		return
	}
	o.isBusy = true
	each := max(framesPerWriter, len(o.frames)/runtime.GOMAXPROCS(0)+1)
	for rest := o.frames; len(rest) > 0; {
		count := min(each, len(rest))
		for count < len(rest) && rest[count].link == rest[count-1].link {
			count++
		}
		share := rest[:count]
		o.writers.Go(func() { writeFrames(share) })
		rest = rest[count:]
	}
}

func writeFrames(frames []outgoing) {
	for _, out := range frames {
		if out.isBacklog {
			out.link.SendBacklog(out.frame)
		} else {
			out.link.SendCopy(out.frame)
		}
	}
	clear(frames)
}

// send writes to the links without the step's lock. Each write may wake another process, which may then get this one's processor.
func (n *Node) send(now time.Time) {
	o := &n.outlet
	if o.isBusy {
		n.aside(o.writers.Wait)
		o.isBusy = false
	}
	n.engine.SetReliesOnHubs(n.mesh != nil && n.mesh.ReliesOnHubs())
	frames := o.frames[:0]
	queued := func(id engine.LinkID) int { return n.links[id].Queued() }
	for _, out := range n.engine.Flush(now, queued) {
		link := n.links[out.Link]
		if link == nil {
			continue
		}
		link.Earn(out.Earned)
		if out.Drop == nil {
			frames = append(frames, outgoing{link, out.Frame, out.IsBacklog})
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
	o.frames = frames
	n.aside(o.write)
}
