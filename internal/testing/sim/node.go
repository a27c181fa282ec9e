package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"time"

	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/tables"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/liar"
	"tidewatch.example/tidewatch/internal/testing/simnet"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// Costs is how long a device takes over its work. All but the fsync keep its one processor busy.
type Costs struct {
	Step   time.Duration // whatever it does
	Verify time.Duration // for each operation that is checked, valid or not
	Parent time.Duration // for each parent of one that is checked
	Show   time.Duration // for each that is saved and folded
	Fsync  time.Duration
}

// LaptopCosts are about what the product takes on one core of a laptop.
var LaptopCosts = Costs{Step: 300 * time.Microsecond, Verify: 45 * time.Microsecond, Show: 35 * time.Microsecond, Fsync: 4 * time.Millisecond}

// A node is one device. It takes steps and makes saves as package node does.
type node struct {
	// isOnlyCalled says that the node counts as having dialled none of its links. Otherwise it counts as having dialled all.
	isOnlyCalled bool

	*simnet.Host
	w      *world
	index  int
	author *ledgertest.Author
	fs     *disktest.FS
	skew   time.Duration // of its clock

	scope       string // of its grant, in a partitioned database
	coordinates bool   // that grant lets it write to the root

	honest bool        // it runs the product as it is, on its own history
	relay  *liar.Relay // if it lies about what it relays
	actor  liar.Actor  // if it runs none of the product, and has no disk
	shows  bool        // it keeps tables too, which costs too much for all to

	steps int

	*process // nil while it is down

	// These run, if they are set, in each step before anything is admitted, at its end, and at that of each save.
	afterReceiving func(n *node)
	afterStep      func(n *node)
	afterSave      func(n *node, saved ledger.Batch, shown *tables.State)
}

// A process is one run of a device's program.
type process struct {
	log     *oplog.Log
	ledger  *ledger.Ledger
	writer  *author.Author
	history *history.History
	engine  *engine.Engine
	tables  *tables.Tables

	open  map[engine.LinkID]*simnet.Link
	inbox []delivery
	began time.Time // when the last step did
	usual time.Time // the earliest time for the next, unless it is urgent
	due   time.Time // when the next is, or zero

	queue   []change // waiting for the next save
	abandon func()   // ends the save in progress; nil if there is none
	failed  time.Time

	failing bool // its disk has been made to fail since it started
	dying   bool // it has ended within a save, and is about to be stopped
}

type delivery struct {
	link  engine.LinkID
	frame []byte
}

// A change is a local write or an import. Saved, which may be nil, is called if it is saved.
type change struct{ stage, saved func() }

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

// start opens the node's disk, and adds operations to it.
func (n *node) start(ops ...op.Verified) {
	w, p := n.w, &process{open: map[engine.LinkID]*simnet.Link{}}
	// Only the log's caches are smaller than in the product, so that many replicas fit in memory.
	options := oplog.Options{Own: n.author.Key(), Inline: true, RecentBytes: 64 << 10, CachedEntries: 256, CheckpointOps: 2048}
	options.Journal.LapBytes = 32 << 10
	var err error
	if p.log, err = oplog.Open(n.fs, options); !n.must(err) {
		return
	}
	if p.ledger, err = ledger.Open(p.log, w.genesis.Op().ID); !n.must(err) {
		return
	}
	p.writer = author.New(p.ledger.Desk())
	if n.honest {
		p.ledger.SetFollower(n.author.Key(), nil)
	}
	if n.shows {
		if p.tables, err = tables.Open(n.fs, p.log.Snapshot(), tables.Options{}); !n.must(err) {
			return
		}
	}
	n.process = p
	n.submit(ops)
	saved, err := p.ledger.Commit(n.clock().UnixMilli())
	n.must(err)
	p.history = history.New(p.ledger, n.author.Key(), n.fs)
	config := engine.Config{Key: n.author.Key(), Verify: n.verify}
	binary.LittleEndian.PutUint64(config.Seed[:], w.Rand.Uint64())
	p.engine = engine.New(config, p.history)
	n.Start(n)
	n.show(saved)
}

func (n *node) submit(ops []op.Verified) {
	for _, v := range ops {
		_, err := n.ledger.Submit(v)
		n.must(err)
	}
}

func (n *node) verify(ops []*op.Op) []op.Verified {
	for _, o := range ops {
		n.Work(n.w.costs.Verify + time.Duration(o.ParentCount())*n.w.costs.Parent)
	}
	return n.w.verify(ops)
}

// stop ends the node's process, and leaves it with the given disk. Its peers
// find out within notice.
func (n *node) stop(disk *disktest.FS, notice time.Duration) {
	n.Stop(notice)
	if p := n.process; p != nil {
		p.dying = true
		if p.abandon != nil {
			p.abandon()
		}
		if p.tables != nil {
			p.tables.Close()
		}
	}
	n.fs, n.process = disk, nil
}

func (n *node) Connected(l *simnet.Link) {
	id, peer := engine.LinkID(l.ID), engine.Peer{Key: nodeOf(l.Peer()).author.Key(), Dialled: !n.isOnlyCalled}
	n.open[id] = l
	if n.actor != nil {
		n.actor.Connect(n.clock(), id, peer)
		return
	}
	n.engine.Connect(n.clock(), id, peer)
	n.hasten()
}

func (n *node) Disconnected(l *simnet.Link) {
	id := engine.LinkID(l.ID)
	delete(n.open, id)
	if n.actor != nil {
		n.actor.Disconnect(n.clock(), id)
		return
	}
	if n.relay != nil {
		n.relay.Disconnect(id)
	}
	n.engine.Disconnect(n.clock(), id)
	n.hasten()
}

func (n *node) Received(l *simnet.Link, frame []byte) {
	if n.w.onFrame != nil {
		n.w.onFrame(nodeOf(l.Peer()), n, frame)
	}
	if n.actor != nil {
		n.actor.Receive(n.clock(), engine.LinkID(l.ID), frame)
		return
	}
	n.inbox = append(n.inbox, delivery{engine.LinkID(l.ID), frame})
	if len(frame) > limit.InboxWakeBytes/4 {
		n.hasten()
	} else {
		n.stepBy(n.usual)
	}
}

func (n *node) Drained(*simnet.Link) {
	if n.actor == nil {
		n.hasten()
	}
}

func (n *node) hasten() { n.stepBy(n.began.Add(limit.LeastStep)) }

// stepBy makes sure of a step by t, on the node's own clock.
func (n *node) stepBy(t time.Time) {
	if now := n.clock(); t.Before(now) {
		t = now
	}
	p := n.process
	if !p.due.IsZero() && !t.Before(p.due) {
		return
	}
	p.due = t
	n.w.At(t.Add(-n.skew), func() {
		n.Do(func() {
			if p == n.process && p.due == t && !p.dying {
				n.step()
			}
		})
	})
}

// step takes in what has come and admits it. It sends when the processor has done that.
func (n *node) step() {
	now := n.clock()
	n.steps++
	n.began, n.usual, n.due = now, now.Add(n.engine.Cadence().Step), now
	for _, d := range n.inbox {
		if n.open[d.link] != nil {
			frame := bytes.Clone(d.frame)
			n.engine.Receive(now, d.link, frame)
			clear(frame) // A real node uses that memory again.
		}
	}
	if n.afterReceiving != nil {
		n.afterReceiving(n)
	}
	heard := len(n.inbox) > 0
	clear(n.inbox)
	n.inbox = n.inbox[:0]

	before, more := n.Worked, true
	n.Work(n.w.costs.Step)
	for rounds := 0; more && rounds < 16 && (rounds == 0 || n.Worked-before < limit.Step); rounds++ {
		more = n.engine.Admit(now)
	}
	n.history.ShowEvery = n.engine.Cadence().Save
	n.Do(func() { n.endStep(heard, more) })
}

func (n *node) endStep(heard, more bool) {
	if n.dying {
		return
	}
	now := n.clock()
	out := n.engine.Flush(now, n.queued)
	for i := range out {
		out[i].Frame = bytes.Clone(out[i].Frame)
	}
	if n.relay != nil {
		out = n.relay.Filter(now, out)
	}
	n.transmit(out)
	n.must(n.history.Err())
	if unasked := n.engine.LongestUnasked(); unasked > syncnet.MostUnasked && n.honest {
		n.must(fmt.Errorf("it has asked nobody for the head of a list in %v", unasked))
	}
	if n.afterStep != nil {
		n.afterStep(n)
	}

	n.due = time.Time{}
	deadlines := []time.Time{n.engine.Deadline(), n.history.NextStage(now)}
	if stage := deadlines[1]; !stage.IsZero() && !stage.After(now) && now.Sub(n.failed) > limit.FailureGap {
		n.save()
	}
	if n.relay != nil {
		deadlines = append(deadlines, n.relay.Deadline())
	}
	if heard || len(n.inbox) > 0 {
		deadlines = append(deadlines, now)
	}
	for _, t := range deadlines {
		if t.After(n.usual) {
			n.stepBy(t)
		} else if !t.IsZero() {
			n.stepBy(n.usual)
		}
	}
	if more {
		n.hasten()
	}
}

func (n *node) isSaving() bool { return n.abandon != nil }

// save starts a save, unless one is under way. It is a coroutine, which stops to gather and for the fsync.
func (n *node) save() {
	p := n.process
	if p.abandon != nil || p.dying {
		return
	}
	resume, abandon := iter.Pull(func(wait func(time.Duration) bool) { n.commit(p, wait) })
	p.abandon = abandon
	var carryOn func()
	carryOn = func() {
		if p.dying {
			return
		}
		if pause, waits := resume(); waits {
			n.w.After(pause, func() { n.Do(carryOn) })
			return
		}
		p.abandon = nil
		if len(p.queue) > 0 {
			n.save()
		}
	}
	carryOn()
}

// commit makes a save. Wait lets time pass, and reports false if the process has ended meanwhile.
func (n *node) commit(p *process, wait func(time.Duration) bool) {
	var changes []change
	stuck := p.history.Stuck()
	if !stuck {
		changes, p.queue = p.queue, nil
	}
	for _, c := range changes {
		c.stage()
	}
	if len(changes) == 0 && p.history.Deferred() {
		p.history.Appending(func() { n.gather(p, wait) })
		if p.dying {
			return
		}
	}
	n.must(p.history.Stage(n.clock()))
	commit := p.ledger.Seal(n.clock().UnixMilli())
	if commit.NeedsDisk() && wait(n.w.UpTo(2*n.w.costs.Fsync)) {
		commit.Write()
	}
	saved, err := commit.Finish()
	if p.dying {
		return
	}
	listed, wasFull := p.history.Len(), p.history.Full()
	p.history.Settle()
	if err != nil {
		if !p.failing {
			n.must(err) // or one operation could stop every save
		}
		p.failed = n.clock()
		if stuck {
			p.queue = nil
		}
		n.stepBy(p.usual)
		return
	}
	n.Work(time.Duration(len(saved.Ops)) * n.w.costs.Show)
	for _, a := range saved.Ops {
		n.w.onSave(n, a.Op)
	}
	n.show(saved)
	for _, c := range changes {
		if c.saved != nil {
			c.saved()
		}
	}
	if p.history.Len() > listed || wasFull {
		n.hasten()
	} else if len(saved.Ops) > 0 {
		n.stepBy(p.usual)
	}
}

// gather admits into the save, and then lets the steps do so while that is worth while.
func (n *node) gather(p *process, wait func(time.Duration) bool) {
	began := n.clock()
	p.engine.Admit(began)
	n.hasten()
	for !p.history.Full() && p.engine.ShouldGather(n.clock().Sub(began), n.w.costs.Fsync) {
		if !wait(engine.GatherPause) {
			return
		}
	}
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

func (n *node) queued(id engine.LinkID) int {
	if l := n.open[id]; l != nil {
		return l.Queued()
	}
	return 0
}

func (n *node) transmit(out []engine.Output) {
	for _, o := range out {
		l := n.open[o.Link]
		if l == nil {
			continue
		}
		l.Send(o.Frame)
		if o.Drop == nil {
			continue
		}
		if peer := nodeOf(l.Peer()); errors.Is(o.Drop, engine.ErrMisbehaved) && n.honest && peer.honest {
			n.w.failf("replica %d blamed honest replica %d: %v", n.index, peer.index, o.Drop)
		}
		l.Break(0)
		n.w.After(0, l.Close)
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
	if n.afterSave != nil {
		n.afterSave(n, saved, shown)
	}
}

// change has the node make a change in its next save, if it is up.
func (n *node) change(c change) {
	n.Do(func() {
		n.queue = append(n.queue, c)
		n.save()
	})
}

// write makes a local write, and calls saved, which may be nil, once that is saved.
func (n *node) write(s *op.Signer, body op.Body, saved func(oplog.Pos)) {
	var p oplog.Pos
	n.change(change{
		// A write is refused if the device lacks the database or has been revoked.
		stage: func() { p, _ = n.writer.Write(s, n.clock().UnixMilli(), body) },
		saved: func() {
			if p != 0 && saved != nil {
				saved(p)
			}
		},
	})
}

// importOps adds operations as from a file. It leaves out any whose parents the node lacks.
func (n *node) importOps(ops []op.Verified) {
	n.change(change{stage: func() {
		n.must(n.history.StageAll())
		for _, v := range ops {
			if _, err := n.ledger.Submit(v); !errors.Is(err, ledger.ErrNotFound) {
				n.must(err)
			}
		}
	}})
}

// metric is one of the protocol's metrics, by name and label.
func (n *node) metric(name, label string) float64 {
	for _, m := range n.engine.Metrics() {
		if m.Name == name && m.Label == label {
			return m.Value
		}
	}
	n.w.failf("there is no metric %s %s", name, label)
	return 0
}
