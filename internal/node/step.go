package node

import (
	"context"
	"errors"
	"time"

	"tidewatch.example/tidewatch/internal/gossip"
	"tidewatch.example/tidewatch/internal/ledger"
	"tidewatch.example/tidewatch/internal/limit"
)

// loop takes the steps that gossip and the inbox ask for. When idle it sleeps.
func (n *Node) loop() {
	for {
		select {
		case <-n.life.Done():
			return
		case <-n.inbox.timer.C:
			n.stepWith(nil) // it has logged any failure, and gossip will fetch again
		}
	}
}

// stepWith takes a step. Stage, if there is one, is called with nothing staged;
// if it fails, what it staged is dropped. No error means that all is saved.
func (n *Node) stepWith(stage func(now time.Time) error) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.life.Err() != nil {
		return context.Cause(n.life)
	}
	n.receive(time.Now())
	var stageErr error
	if stage != nil {
		if stageErr = stage(time.Now()); stageErr != nil {
			n.replica.Abort()
		}
	}
	now := time.Now()
	n.gossip.Admit(now)
	saved, err := n.replica.Commit(now)
	n.noteSave(saved.Batch, time.Since(now), err)

	var rest time.Time
	if now = time.Now(); err != nil {
		n.gossip.Abort(now)
		rest = now.Add(limit.FailureGap)
	}
	if err := n.replica.Log.Err(); err != nil {
		n.fail(err)
		return err
	}
	n.members.update(n.replica.Ledger)
	n.send(now)
	if len(saved.Batch.Ops) > 0 {
		n.projector.show(saved)
	}
	n.inbox.schedule(earlier(n.reviewPeers(time.Now()), n.gossip.Deadline()), rest)
	return errors.Join(stageErr, err)
}

// earlier takes the zero time for never.
func earlier(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

func (n *Node) receive(now time.Time) {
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
			}
		case disconnected:
			n.forget(now, id)
		}
	}
	clear(n.events)
}

func (n *Node) forget(now time.Time, id gossip.LinkID) {
	if n.links[id] != nil {
		delete(n.links, id)
		n.peers.changed = true
		n.gossip.Disconnect(now, id)
	}
}

func (n *Node) send(now time.Time) {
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

// saveCounts is what the steps have done, for metrics.
type saveCounts struct {
	steps, commits, failures uint64
	bytes                    int
	time                     time.Duration
	failing                  bool

	rate       float64 // operations a second, over the last whole window
	windowOps  int
	windowFrom time.Time
}

// noteSave logs only the first of a run of failures: a full disk makes many.
func (n *Node) noteSave(batch ledger.Batch, took time.Duration, err error) {
	s, ops := &n.saves, len(batch.Ops)
	for _, a := range batch.Ops {
		s.bytes += len(a.Op.Rest())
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
