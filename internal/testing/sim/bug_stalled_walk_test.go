package sim

import (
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

// An honest peer holds a revoked key's chain as leftovers, and a live observer then builds on each of those in turn. The
// victim has to fetch them backwards. A liar has offered it one operation that names them all, and never answers
// the request for them. That must not hold up the honest link.
func TestBugALiarsStalledWalkHoldsUpEveryHonestWalk(t *testing.T) {
	knownbug.Expect(t, "stalled-walk")
	t.Run("control", func(t *testing.T) { stalledWalkRun(t, false) })
	t.Run("attack", func(t *testing.T) { stalledWalkRun(t, true) })
}

func stalledWalkRun(t *testing.T, lies bool) {
	const pieces = 500
	w := newWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	w.costs = LaptopCosts
	members := w.enrol("coordinator", 2)
	victim, honest := w.newNode(members[0]), w.newNode(members[1])
	thief, observer := w.enrol("volunteer", 1)[0], w.enrol("observer", 1)[0]
	var stolen, carriers []op.Verified
	for range pieces {
		stolen = append(stolen, thief.Next(op.Merge{}))
	}
	bait := (&ledgertest.Author{Signer: observer.Signer, DB: observer.DB, Uses: observer.Uses}).Next(op.Merge{}, stolen...)
	for _, v := range stolen {
		carriers = append(carriers, observer.Next(op.Merge{}, v))
	}
	w.base = append(w.base, w.founder.Revoke(thief))
	victim.start(w.base...)
	honest.start(append(w.base, stolen...)...)
	w.join(victim, honest)

	liar := new(stalledWalkLiar) // It ignores WantAncestors.
	liar.onStart = func() {
		if lies && len(liar.listed) == 0 {
			liar.list(bait.Op(), true)
		}
	}
	liar.attach(w, victim)
	w.Run(5 * time.Second)

	honest.importOps(carriers)
	w.Run(time.Second)
	honest.write(honest.author.Signer, ledgertest.Shelter(group, "an honest write"), nil)
	w.Run(time.Second)
	stopped, last := w.Now(), honest.history.ID(honest.history.Len())
	for victim.history.Find(last) == 0 && w.err == nil && w.Now().Sub(stopped) < time.Hour {
		w.Run(100 * time.Millisecond)
	}
	if w.err != nil {
		t.Fatal(w.err)
	}
	took := w.Now().Sub(stopped)
	t.Logf("the honest write came after %v", took)
	if took > convergeWithin {
		t.Errorf("the two honest replicas converged %v after writes stopped; %v peers were dropped", took, victim.metric("sync_dropped_peers_total", ""))
	}
}

// A stalledWalkLiar is a peer with one link, which speaks the protocol by hand. Its key has no grant.
type stalledWalkLiar struct {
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

func (l *stalledWalkLiar) send(messages ...wire.Message) {
	l.out = append(l.out, wire.Frame(messages...)...)
}

func stalledWalkName(o *op.Op) wire.Name {
	return wire.Name{Prefix: wire.TagOf(o.Author, o.Partition).Prefix(wire.MinPrefix), Length: wire.MinPrefix, Seq: o.Seq}
}

// list announces an operation under a right checksum.
func (l *stalledWalkLiar) list(o *op.Op, withID bool) {
	entry := wire.Entry{Name: stalledWalkName(o), Class: wire.ClassOf(len(o.Rest()))}
	if withID {
		entry.ID = &o.ID
	}
	l.listed = append(l.listed, o)
	l.send(&wire.Entries{Entries: []wire.Entry{entry}, Sum: l.salt.Hash(&o.ID)})
}

func (l *stalledWalkLiar) Connect(_ time.Time, id engine.LinkID, _ engine.Peer) {
	l.link, l.up, l.open, l.listed, l.out = id, true, false, nil, nil
	l.links++
	l.send(&wire.Hello{Version: wire.Version, Rules: limit.Rules})
}

func (l *stalledWalkLiar) Disconnect(time.Time, engine.LinkID) { l.up, l.open = false, false }

func (l *stalledWalkLiar) Receive(_ time.Time, _ engine.LinkID, frame []byte) {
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

func (l *stalledWalkLiar) Step(time.Time, func(engine.LinkID) int) ([]engine.Output, error) {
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
func (l *stalledWalkLiar) attach(w *world, victim *node) *node {
	n := w.newNode(&ledgertest.Author{Signer: ledgertest.Signer("a key with no grant")})
	n.honest, n.actor, n.process = false, l, &process{open: map[engine.LinkID]*simnet.Link{}}
	n.Start(n)
	n.play()
	w.Join(n.Host, victim.Host, 0)
	return n
}
