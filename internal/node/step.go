package node

import (
	"context"
	"errors"
	"runtime"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/gossip"
	"tidewatch.example/tidewatch/internal/transport"
)

// loop takes the steps that gossip and the inbox ask for. When idle it sleeps.
func (n *Node) loop() {
	var holding *transport.Mesh
	for {
		select {
		case <-n.life.Done():
			return
		case <-n.inbox.timer.C:
		}
		if holding != nil {
			holding.Collect(n.inbox.collected)
		}
		var postponed hold
		holding, postponed = n.stepForPeers()
		postponed.wait(n.life)
	}
}

// stepForPeers saves what peers have sent. If that fails, gossip fetches it again.
//
// While frames keep coming, the next step is a tick away, and they are left in the
// kernel until then. It returns the mesh to collect them from, and what the next
// step must wait for.
func (n *Node) stepForPeers() (*transport.Mesh, hold) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.giveWay(); n.life.Err() != nil {
		return nil, nil
	}
	start := time.Now()
	heard := n.receive(start)
	n.gossip.Screen(start)
	n.midStep = true
	n.giveWay()
	n.midStep = false
	admitting, was := time.Now(), n.saves
	// Writes that are still waiting for the lock may as well share this fsync. If they
	// cannot be staged, they stay queued, and their own step says why.
	riders, _ := n.stageQueued(admitting)
	n.gossip.Admit(admitting)
	err := n.commit(n.gossip.Abort)
	riders.finish(err)
	if n.saves.commits > was.commits {
		saving := n.saves.time - was.time
		n.excess += (time.Since(admitting) - 2*saving - n.excess) / 16
	}
	var rest time.Time
	if err != nil {
		rest = time.Now().Add(limit.FailureGap)
	}
	due := earlier(n.reviewPeers(time.Now()), n.gossip.Deadline())
	if heard {
		due = earlier(due, start.Add(n.gossip.Tick()))
	}
	if n.mesh != nil {
		n.mesh.Hold(heard)
	}
	n.inbox.schedule(due, rest, n.gossip.Tick())
	return n.mesh, n.storms.endStep()
}

// giveWay lets go of the lock for writes that are waiting. That spares them the rest of
// the peers' step, and costs the peers an fsync, so it is not done on a slow disk.
func (n *Node) giveWay() {
	if n.excess > 0 && n.writes.len() > 0 {
		n.mu.Unlock()
		runtime.Gosched() // or this goroutine would have the lock again at once
		n.mu.Lock()
	}
}

// stepWith saves what stage stages, or nothing if it fails. It admits nothing from
// peers, so a write never waits for signatures to be checked in its own step.
func (n *Node) stepWith(stage func(now time.Time) error) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.life.Err() != nil {
		return context.Cause(n.life)
	}
	if err := stage(time.Now()); err != nil {
		n.replica.Abort()
		return err
	}
	err := n.commit(func(time.Time) {})
	if !n.midStep {
		n.inbox.hasten(earlier(n.reviewPeers(time.Now()), n.gossip.Deadline()))
	}
	return err
}

// commit saves what is staged, and only then tells anyone of it.
func (n *Node) commit(onFailure func(now time.Time)) error {
	start := time.Now()
	saved, err := n.replica.Commit(start)
	now := time.Now()
	n.noteSave(saved.Batch, now.Sub(start), err)
	if err != nil {
		onFailure(now)
	}
	if damage := n.replica.Log.Err(); damage != nil {
		n.fail(damage)
		return err
	}
	n.members.update(n.replica.Ledger)
	if !n.midStep {
		n.send(now)
	}
	if len(saved.Batch.Ops) > 0 {
		n.projector.show(saved)
	}
	return err
}

// earlier takes the zero time for never.
func earlier(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

// receive reports whether any frame had come.
func (n *Node) receive(now time.Time) (heard bool) {
	n.events = n.inbox.take(n.events)
	for _, e := range n.events {
		id := gossip.LinkID(e.link.ID())
		switch e.kind {
		case connected:
			n.links[id] = e.link
			n.peers.changed = true
			n.gossip.Connect(now, id, e.link.Peer())
		case received:
			if n.links[id] != nil {
				n.gossip.Receive(now, id, e.frame)
				heard = true
			}
		case disconnected:
			n.forget(now, id)
		}
	}
	clear(n.events)
	return heard
}

func (n *Node) forget(now time.Time, id gossip.LinkID) {
	if n.links[id] != nil {
		delete(n.links, id)
		n.peers.changed = true
		n.gossip.Disconnect(now, id)
	}
}

func (n *Node) send(now time.Time) {
	for id, bytes := range n.gossip.Earnings {
		n.links[id].Earn(bytes)
	}
	queued := func(id gossip.LinkID) int { return n.links[id].Queued() }
	for _, out := range n.gossip.Flush(now, queued) {
		link := n.links[out.Link]
		if link == nil {
			continue
		}
		link.Send(out.Frame)
		if out.Drop == nil {
			continue
		}
		link.Close(out.Drop)
		if errors.Is(out.Drop, gossip.ErrMisbehaved) && n.mesh != nil {
			n.mesh.Ban(link.Peer(), limit.BanTime)
		}
		n.forget(now, out.Link)
	}
}

// saveCounts is what the steps have done, for the gate and for metrics.
type saveCounts struct {
	since                    time.Time // the node's start
	steps, commits, failures uint64
	backlog                  struct{ ops, bytes int } // all but the fresh operations
	written                  int                      // the fresh ones that are this device's
	wrote                    time.Time                // when the last of those was saved
	current                  bool                     // another's fresh operation, other than a merge, has been saved
	time                     time.Duration
	failing                  bool

	rate       float64 // operations a second, over the last whole window
	windowOps  int
	windowFrom time.Time
}

// noteSave logs only the first of a run of failures: a full disk makes many.
func (n *Node) noteSave(batch ledger.Batch, took time.Duration, err error) {
	s, ops := &n.saves, len(batch.Ops)
	fresh := freshSpan(s.since, time.Now())
	for _, a := range batch.Ops {
		if !fresh.holds(a.Op.Time) {
			s.backlog.ops, s.backlog.bytes = s.backlog.ops+1, s.backlog.bytes+len(a.Op.Rest())
		} else if a.Op.Author == n.key {
			s.written, s.wrote = s.written+1, time.Now()
		} else if a.Op.Body.Kind() != op.KindMerge { // a replica that is catching up may write those
			s.current = true
		}
	}
	s.steps++
	s.windowOps += ops
	if window := time.Since(s.windowFrom); window > 2*time.Second {
		s.rate, s.windowOps, s.windowFrom = float64(s.windowOps)/window.Seconds(), 0, time.Now()
	}
	switch {
	case err != nil:
		if s.failures++; !s.failing {
			n.logger.Error("cannot save; reads go on", "error", err)
		}
		s.failing = true
	case ops > 0:
		if s.commits++; s.failing {
			n.logger.Info("saving again")
		}
		s.failing, s.time = false, s.time+took
	}
}
