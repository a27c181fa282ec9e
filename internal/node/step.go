package node

import (
	"runtime"
	"time"

	"tidewatch.example/tidewatch/internal/core/turn"
	"tidewatch.example/tidewatch/internal/node/pace"
	"tidewatch.example/tidewatch/internal/node/tuning"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/transport"
)

// loop takes the steps that the engine and the inbox ask for. When idle it sleeps.
func (n *Node) loop() {
	var holding *transport.Mesh
	collected := n.inbox.collected
	for n.inbox.timer.Wait() {
		turn.GiveWay()
		if holding != nil {
			holding.Collect(collected)
		}
		holding = n.step()
	}
}

// step takes in what the peers have sent, admits what it can, and writes to each link once.
//
// While frames keep coming, they are left in the kernel until the next step. It returns the
// mesh to collect them from.
func (n *Node) step() *transport.Mesh {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.life.Err() != nil {
		return nil
	}
	start := time.Now()
	wasDue := earlier(start, n.inbox.dueAt())
	n.history.NoteRunning(start)
	times := &n.load.times
	times.late += start.Sub(wasDue)
	defer lap(&times.whole, start)
	heard, wasPushed := n.receive(start)
	held := n.history.Len()
	received := lap(&times.receiving, start)
	n.giveWay()
	admitting := start
	if n.pacer.IsSlow() && n.engine.HasUnsentWrite() { // The whole network waits for the write, and only this replica for the rest.
		n.send(time.Now())
		admitting = lap(&times.sending, received)
		received = admitting
	}
	more := n.admit(admitting, admitting.Add(n.pacer.AdmitTime(len(n.links))))
	n.giveWay()
	n.arrivals.NoteStep(start, wasPushed || n.history.Len() > held, !wasDue.After(n.inbox.newsAt()))
	n.speculator.reviewCostly()
	now := lap(&times.admitting, received)
	n.send(now)
	sent := lap(&times.sending, now)
	if err := n.history.Err(); err != nil {
		n.fail(err)
		return nil
	}
	n.pacer.NoteLoad(wasDue, sent)
	if more {
		n.pacer.Skip(start, now)
	} else {
		n.pacer.NoteStep(wasDue, sent)
	}
	gaps := n.pacer.Gaps(n.attention.apply(pace.Conditions{Cadence: n.engine.Cadence(), MachineLoad: tuning.MachineLoad(), DiskTakes: n.saves.DiskTook}, len(n.links)))
	n.history.ShowEvery = gaps.Save
	n.load.noteStep(now, more || n.pacer.IsStarved())
	strain := n.pacer.Strain(now, more && n.history.Lag(now) > 0)
	n.engine.SetStrain(strain)
	n.engine.SetSaturated(n.pacer.IsSaturated())
	n.engine.SetStepDelay(gaps.Delay)
	tuning.SetHub(n.engine.Cadence().IsHub)
	tuning.SetShort(strain != engine.Easy)
	tuning.SetLastHop(n.engine.Cadence().IsLastHop)

	next := plan{began: start, write: gaps.Write, news: start.Add(gaps.News), upkeep: start.Add(gaps.Upkeep)}
	sinceHeard := start.Sub(n.heardAt)
	if heard {
		n.heardAt = start
	}
	if n.arrivals.Listens(gaps, sinceHeard) {
		next.pusher = n.links[n.engine.Pusher()]
	}
	if reviewDue := n.reviewPeers(now); next.pusher == nil || !wasPushed { // The pusher's next frame is soon enough for a review.
		next.due = reviewDue
	}
	next.due = notBefore(earlier(next.due, n.engine.Deadline()), next.upkeep)
	n.receipts.reviewGivenUp()
	next.due = earlier(next.due, notBefore(n.saveWhenDue(now), next.news))
	next.due = earlier(next.due, notBefore(n.unshown.review(now, n.history, n.shown.Position()), next.upkeep))
	switch framesKeepComing := heard && sinceHeard <= 2*gaps.News; {
	case more:
		next.due, next.news = now, now
	case next.pusher != nil:
		next.news, next.due = n.arrivals.Next(start, next.due, gaps)
	case framesKeepComing:
		next.due = next.news
	}
	if n.mesh != nil {
		isSoon := !next.due.IsZero() && !next.due.After(next.news)
		n.mesh.Hold(isSoon || next.pusher != nil, next.pusher)
	}
	n.inbox.schedule(next)
	return n.mesh
}

// admit has the engine verify and validate operations, until it has no more or the time is
// up. It lets go of the lock between batches, so that a backlog holds up no local write.
func (n *Node) admit(now, until time.Time) (more bool) {
	for n.engine.AdmitUpTo(now, n.saver.AdmitSize(now)) {
		now = time.Now()
		n.history.NoteBusy(now)
		if now.After(until) {
			return true
		}
		awaited := n.engine.Awaited()
		n.aside(func() {
			if awaited != nil {
				awaited.Wait()
			}
			turn.GiveWay()
			runtime.Gosched()
		})
	}
	return false
}

// aside runs f without the step's lock, which the caller holds.
func (n *Node) aside(f func()) {
	n.mu.Unlock()
	defer n.mu.Lock()
	f()
}

// giveWay lets a local write have the step's lock, between two parts of a step.
func (n *Node) giveWay() {
	if n.saver.HasWriters() {
		start := time.Now()
		n.aside(runtime.Gosched)
		n.pacer.GaveWay(time.Since(start))
	}
}

// earlier takes the zero time for never.
func earlier(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

// notBefore puts a time off until the earliest. It takes the zero time for never.
func notBefore(t, earliest time.Time) time.Time {
	if !t.IsZero() && t.Before(earliest) {
		return earliest
	}
	return t
}

// receive reports whether any frame had come, and whether any was the pusher's.
func (n *Node) receive(now time.Time) (heard, wasPushed bool) {
	pusher := n.engine.Pusher()
	n.events = n.inbox.take(n.events)
	for _, e := range n.events {
		id := engine.LinkID(e.link.ID())
		switch e.kind {
		case connected:
			n.forgetClosedLinks(now)
			n.links[id] = e.link
			n.peers.changed = true
			n.engine.Connect(now, id, engine.Peer{Key: e.link.Peer(), Dialled: e.link.Dialled()})
		case received:
			if n.links[id] != nil {
				n.engine.Receive(now, id, e.frame)
				heard, wasPushed = true, wasPushed || id == pusher
			}
			transport.Recycle(e.frame)
		case disconnected:
			n.forget(now, id)
		}
	}
	clear(n.events)
	return heard, wasPushed
}
