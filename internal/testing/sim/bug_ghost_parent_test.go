package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

// A live observer signs an operation whose ancestors are a thousand branches of a revoked key, and one
// parent that is never sent. The victim stores the branches, but can never judge the operation, so no lie ever shows.
// A member may make a peer store cancelled operations "once, until the lie shows and the link is closed".
func TestBugAWithheldParentBringsInCancelledOperationsWithoutEnd(t *testing.T) {
	knownbug.Expect(t, "branch-flood")
	const rounds, branches = 8, 1000
	w := newWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	w.costs = LaptopCosts
	victim := w.newNode(w.enrol("coordinator", 1)[0])
	thief, observer := w.enrol("volunteer", 1)[0], w.enrol("observer", 1)[0]
	victim.start(append(w.base, w.founder.Revoke(thief))...)
	before := victim.log.Saved()

	sent := map[op.ID]*op.Op{}
	fork := func(a *ledgertest.Author, body op.Body, parents ...op.Verified) op.Verified {
		a.Time++
		branch := *a
		v := branch.Next(body, parents...)
		sent[v.Op().ID] = v.Op()
		return v
	}
	// Each step of the ladder names four branches and the step below. Only the top is the observer's.
	ladder := func() op.Verified {
		step := fork(thief, op.Merge{})
		delete(sent, step.Op().ID)
		for range branches / limit.KeyBranches {
			parents := []op.Verified{step}
			for range limit.KeyBranches {
				parents = append(parents, fork(thief, ledgertest.Report(group, fmt.Sprint(len(sent)), 1)))
			}
			step = fork(thief, op.Merge{}, parents...)
		}
		return fork(observer, op.Merge{}, step)
	}

	liar := new(ghostParentLiar)
	liar.onStart = func() {
		if len(liar.listed) < rounds {
			liar.list(ladder().Op(), true)
			w.After(5*time.Second, func() { liar.send(&wire.Again{}) })
		}
	}
	liar.onMessage = func(m wire.Message) bool {
		want, isWant := m.(*wire.WantAncestors)
		if !isWant {
			return false
		}
		var answer wire.Ancestors
		for next := append([]op.ID{}, want.IDs...); len(next) > 0 && len(answer.Ops) < 500; next = next[1:] {
			if o := sent[next[0]]; o != nil {
				answer.Ops, next = append(answer.Ops, o.Encode()), append(next, o.Parents...)
			}
		}
		liar.send(&answer)
		return true
	}
	liar.attach(w, victim)
	w.Run(time.Minute)
	if w.err != nil {
		t.Fatal(w.err)
	}
	if stored := int(victim.log.Saved() - before); stored > 2*branches {
		t.Errorf("in %d rounds on %d link, the victim saved %d operations, of which %d are the revoked key's and cancelled; it dropped %v peers",
			rounds, liar.links, stored, victim.ledger.Cancelled().Len(), victim.metric("sync_dropped_peers_total", ""))
	}
}

// A ghostParentLiar is a peer with one link, which speaks the protocol by hand. Its key has no grant.
type ghostParentLiar struct {
	link  engine.LinkID
	up    bool
	salt  wire.Salt
	out   []byte
	links int // how many it has had

	open   bool
	listed []*op.Op // by entry; nil for one that is made up

	onStart   func()
	onMessage func(m wire.Message) (handled bool)
	onStep    func()
}

func (l *ghostParentLiar) send(messages ...wire.Message) {
	l.out = append(l.out, wire.Frame(messages...)...)
}

func ghostParentName(o *op.Op) wire.Name {
	return wire.Name{Prefix: wire.TagOf(o.Author, o.Partition).Prefix(wire.MinPrefix), Length: wire.MinPrefix, Seq: o.Seq}
}

// list announces an operation under a right checksum.
func (l *ghostParentLiar) list(o *op.Op, withID bool) {
	entry := wire.Entry{Name: ghostParentName(o), Class: wire.ClassOf(len(o.Rest()))}
	if withID {
		entry.ID = &o.ID
	}
	l.listed = append(l.listed, o)
	l.send(&wire.Entries{Entries: []wire.Entry{entry}, Sum: l.salt.Hash(&o.ID)})
}

func (l *ghostParentLiar) Connect(_ time.Time, id engine.LinkID, _ engine.Peer) {
	l.link, l.up, l.open, l.listed, l.out = id, true, false, nil, nil
	l.links++
	l.send(&wire.Hello{Version: wire.Version, Rules: limit.Rules})
}

func (l *ghostParentLiar) Disconnect(time.Time, engine.LinkID) { l.up, l.open = false, false }

func (l *ghostParentLiar) Receive(_ time.Time, _ engine.LinkID, frame []byte) {
	for m := range new(wire.Decoder).Messages(frame) {
		if l.onMessage != nil && l.onMessage(m) {
			continue
		}
		switch m := m.(type) {
		case *wire.Hello:
			l.salt = m.Salt
		case *wire.Ping:
			l.send(&wire.Pong{Nonce: m.Nonce})
		case *wire.Locate:
			l.send(&wire.Checkpoints{})
		case *wire.Open, *wire.Tips:
			l.open = true
			l.send(&wire.Start{First: uint64(len(l.listed)), Scope: wire.Everything})
			l.onStart()
		case *wire.Pull: // The record names an unknown parent, so that the full form is asked for.
			for _, run := range m.Runs {
				for _, o := range l.listed[run.First:][:run.Count] {
					if o != nil {
						unknown := wire.Name{Length: wire.MaxPrefix, Seq: 1, ID: &op.ID{1}}
						record := wire.Record{Author: o.Author, Partition: o.Partition, Far: []wire.Name{unknown}, PrevID: &op.ID{2}}
						l.send(&wire.Answer{Record: record.Append(nil, o.Seq)})
					}
				}
			}
		case *wire.PullFull:
			l.send(&wire.Full{Op: l.listed[m.Entry].Encode()})
		}
	}
}

func (l *ghostParentLiar) Step(time.Time, func(engine.LinkID) int) ([]engine.Output, error) {
	if l.open && l.onStep != nil {
		l.onStep()
	}
	if !l.up || len(l.out) == 0 {
		return nil, nil
	}
	frame := l.out
	l.out = nil
	return []engine.Output{{Link: l.link, Frame: frame}}, nil
}

// attach links the liar to its victim.
func (l *ghostParentLiar) attach(w *world, victim *node) *node {
	n := w.newNode(&ledgertest.Author{Signer: ledgertest.Signer("a key with no grant")})
	n.honest, n.actor, n.process = false, l, &process{open: map[engine.LinkID]*simnet.Link{}}
	n.Start(n)
	n.play()
	w.Join(n.Host, victim.Host, 0)
	return n
}
