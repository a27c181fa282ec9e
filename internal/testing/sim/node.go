package sim

import (
	"encoding/binary"
	"errors"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/gossip"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/tables"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/liar"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

// A node is one device.
type node struct {
	*simnet.Host
	w      *world
	index  int
	author *ledgertest.Author
	fs     *disktest.FS
	skew   time.Duration // of its clock

	honest bool        // it runs the product as it is, on its own history
	relay  *liar.Relay // if it lies about what it relays
	actor  liar.Actor  // if it runs none of the product, and has no disk
	shows  bool        // it keeps tables too, which costs too much for all to

	// These are nil while it is down.
	log    *oplog.Log
	ledger *ledger.Ledger
	gossip *gossip.Engine
	tables *tables.Tables

	open    map[gossip.LinkID]*simnet.Link
	failing bool // its disk has been made to fail since it started
	dying   bool // it has ended within a step, and is about to be stopped
	due     time.Time

	// afterStep, if set, runs at the end of each step.
	afterStep func(n *node, saved ledger.Batch, shown *tables.State)
}

func (w *world) newNode(a *ledgertest.Author) *node {
	n := &node{Host: w.NewHost(w.line), w: w, index: len(w.nodes), author: a, fs: disktest.New(), honest: true}
	n.Tag = n
	w.nodes = append(w.nodes, n)
	return n
}

func nodeOf(h *simnet.Host) *node { return h.Tag.(*node) }

func (n *node) clock() time.Time { return n.w.Now().Add(n.skew) }

// must reports whether err is nil, and fails the run if not.
func (n *node) must(err error) bool {
	if err != nil {
		n.w.failf("replica %d: %v", n.index, err)
	}
	return err == nil
}

// start opens the node's disk, and adds history to it.
func (n *node) start(history ...op.Verified) {
	w := n.w
	var err error
	options := oplog.Options{Own: n.author.Key(), Inline: true, RecentBytes: 64 << 10, CachedEntries: 256, CheckpointOps: 2048}
	if n.log, err = oplog.Open(n.fs, options); !n.must(err) {
		return
	}
	if n.ledger, err = ledger.Open(n.log, w.genesis.Op().ID); !n.must(err) {
		return
	}
	if n.shows {
		if n.tables, err = tables.Open(n.fs, n.log.Snapshot(), tables.Options{}); !n.must(err) {
			return
		}
	}
	config := gossip.Config{Signer: n.author.Signer, Verify: w.verify, AlwaysCut: w.alwaysCut}
	binary.LittleEndian.PutUint64(config.Seed[:], w.Rand.Uint64())
	n.gossip, n.open, n.due = gossip.New(config, n.ledger), map[gossip.LinkID]*simnet.Link{}, time.Time{}
	n.Start(n)
	n.step(func() { n.submit(history) })
}

func (n *node) submit(ops []op.Verified) {
	for _, v := range ops {
		_, err := n.ledger.Submit(v)
		n.must(err)
	}
}

// stop ends the node's process, and leaves it with the given disk. Its peers
// find out within notice.
func (n *node) stop(disk *disktest.FS, notice time.Duration) {
	n.Stop(notice)
	if n.tables != nil {
		n.tables.Close()
	}
	n.fs, n.log, n.ledger, n.gossip, n.tables, n.open = disk, nil, nil, nil, nil, nil
	n.failing, n.dying = false, false
}

// A protocol is what listens to a node's links.
type protocol interface {
	Connect(now time.Time, id gossip.LinkID, peer op.Key)
	Receive(now time.Time, id gossip.LinkID, frame []byte)
	Disconnect(now time.Time, id gossip.LinkID)
}

func (n *node) protocol() protocol {
	if n.actor != nil {
		return n.actor
	}
	return n.gossip
}

func (n *node) Connected(l *simnet.Link) {
	n.open[gossip.LinkID(l.ID)] = l
	n.protocol().Connect(n.clock(), gossip.LinkID(l.ID), nodeOf(l.Peer()).author.Key())
	n.schedule()
}

func (n *node) Disconnected(l *simnet.Link) {
	delete(n.open, gossip.LinkID(l.ID))
	n.protocol().Disconnect(n.clock(), gossip.LinkID(l.ID))
	n.schedule()
}

func (n *node) Received(l *simnet.Link, frame []byte) {
	n.protocol().Receive(n.clock(), gossip.LinkID(l.ID), frame)
	n.schedule()
}

func (n *node) Drained(*simnet.Link) {
	if n.actor == nil {
		n.stepBy(n.w.Now())
	}
}

func (n *node) schedule() {
	if n.actor != nil {
		return
	}
	if due := n.gossip.Deadline(); !due.IsZero() {
		n.stepBy(due.Add(-n.skew))
	}
	if n.relay != nil && !n.relay.Deadline().IsZero() {
		n.stepBy(n.relay.Deadline().Add(-n.skew))
	}
}

// stepTime is what a step takes. Without it, a replica that asks to be stepped
// at once could stop the clock.
const stepTime = 2 * time.Millisecond

func (n *node) stepBy(t time.Time) {
	if soonest := n.w.Now().Add(stepTime); t.Before(soonest) {
		t = soonest
	}
	if !n.due.IsZero() && !t.Before(n.due) {
		return
	}
	n.due = t
	n.w.At(t, func() {
		n.Do(func() {
			if n.due == t {
				n.due = time.Time{}
				n.step(nil)
			}
		})
	})
}

// step is one pass of the product's loop. It reports whether all was saved.
func (n *node) step(stage func()) bool {
	w, now := n.w, n.clock()
	if stage != nil {
		stage()
	}
	n.gossip.Admit(now)
	saved, err := n.ledger.Commit(now.UnixMilli())
	if n.dying {
		return false
	}
	if err != nil {
		if !n.failing {
			n.must(err) // or one operation could stop every save
		}
		n.gossip.Abort(now)
	}
	for _, a := range saved.Ops {
		w.onSave(n, a.Op)
	}
	out := n.gossip.Flush(now, n.queued)
	if n.relay != nil {
		out = n.relay.Filter(now, out)
	}
	n.transmit(out)
	n.show(saved)
	n.schedule()
	return err == nil
}

// play steps an actor until it gives up.
func (n *node) play() {
	if !n.Up() {
		return
	}
	if out, err := n.actor.Step(n.clock(), n.queued); err == nil {
		n.transmit(out)
		n.w.After(liar.StepEvery, n.play)
	}
}

func (n *node) queued(id gossip.LinkID) int {
	if p := n.open[id]; p != nil {
		return p.Queued()
	}
	return 0
}

func (n *node) transmit(out []gossip.Output) {
	w := n.w
	for _, o := range out {
		switch p := n.open[o.Link]; {
		case p == nil:
		case o.Drop == nil:
			p.Send(o.Frame)
		default:
			if errors.Is(o.Drop, gossip.ErrMisbehaved) && n.honest && nodeOf(p.Peer()).honest {
				w.failf("replica %d blamed honest replica %d: %v", n.index, nodeOf(p.Peer()).index, o.Drop)
			}
			w.After(0, p.Close)
			p.Break(0)
		}
	}
}

func (n *node) show(saved ledger.Batch) {
	var shown *tables.State
	if n.tables != nil && n.tables.Position() != n.log.Saved() {
		var err error
		if shown, err = n.tables.Advance(n.log.Snapshot(), n.ledger.View(), saved); !n.must(err) {
			return
		}
		defer shown.Release()
	}
	if n.afterStep != nil {
		n.afterStep(n, saved, shown)
	}
}

// write makes a local write, and returns its position if it was saved.
func (n *node) write(s *op.Signer, body op.Body) (p oplog.Pos) {
	if !n.Up() || n.Paused() {
		return 0
	}
	// A write is refused if the device lacks the database or has been revoked.
	if !n.step(func() { p, _ = n.ledger.Write(s, n.clock().UnixMilli(), body) }) {
		return 0
	}
	return p
}

// metric is one of the protocol's metrics, by name and label.
func (n *node) metric(name, label string) float64 {
	for _, m := range n.gossip.Metrics() {
		if m.Name == name && m.Label == label {
			return m.Value
		}
	}
	return 0
}
