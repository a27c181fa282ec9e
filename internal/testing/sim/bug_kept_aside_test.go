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

// A liar hands the victim a new member's write before the victim has that member's grant, so the write
// is set aside. The liar then sends one worthless operation every two seconds. The honest peer's entry for
// the write must still bring it in.
func TestBugALiarKeepsAWantedOperationAside(t *testing.T) {
	knownbug.Expect(t, "kept-aside")
	t.Run("control", func(t *testing.T) { keptAsideRun(t, false) })
	t.Run("attack", func(t *testing.T) { keptAsideRun(t, true) })
}

func keptAsideRun(t *testing.T, drips bool) {
	w := newWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	w.costs = LaptopCosts
	members := w.enrol("coordinator", 2)
	victim, honest := w.newNode(members[0]), w.newNode(members[1])
	newcomer, grant := w.founder.Enrol(ledgertest.Signer("newcomer"), "coordinator", group)
	write := newcomer.Next(ledgertest.Shelter(group, "the last write"))
	victim.start(w.base...)
	honest.start(append(w.base, grant, write)...)

	// Its operations use a grant that does not exist.
	nobody := &ledgertest.Author{Signer: ledgertest.Signer("nobody"), DB: w.genesis.Op().ID}
	nobody.Uses = []op.GrantRef{ledgertest.Ref(w.genesis, 7)}
	liar := new(keptAsideLiar)
	var dripped time.Time
	liar.onStart = func() {
		if len(liar.listed) == 0 {
			liar.list(write.Op(), false)
		}
	}
	liar.onStep = func() {
		if drips && w.Now().Sub(dripped) > 2*time.Second {
			dripped = w.Now()
			liar.list(nobody.Next(op.Merge{}).Op(), false)
		}
	}
	liar.attach(w, victim)
	w.Run(time.Second)
	w.join(victim, honest)

	w.Run(10 * time.Minute)
	if w.err != nil {
		t.Fatal(w.err)
	}
	if victim.history.Find(grant.Op().ID) == 0 {
		t.Fatal("the victim did not even get the grant")
	}
	if victim.history.Find(write.Op().ID) == 0 {
		for _, p := range victim.engine.Peers() {
			if p.Key == honest.author.Key() {
				t.Logf("the honest link: caught up %t, %d behind", p.CaughtUp, p.Behind)
			}
		}
		t.Errorf("ten minutes after writes stopped, the victim lacks a live write that its honest peer holds; it has opened lists %v times, and dropped %v peers",
			victim.metric("sync_reconciliations_total", ""), victim.metric("sync_dropped_peers_total", ""))
	}
}

// A keptAsideLiar is a peer with one link, which speaks the protocol by hand. Its key has no grant.
type keptAsideLiar struct {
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

func (l *keptAsideLiar) send(messages ...wire.Message) {
	l.out = append(l.out, wire.Frame(messages...)...)
}

func keptAsideName(o *op.Op) wire.Name {
	return wire.Name{Prefix: wire.TagOf(o.Author, o.Partition).Prefix(wire.MinPrefix), Length: wire.MinPrefix, Seq: o.Seq}
}

// list announces an operation under a right checksum.
func (l *keptAsideLiar) list(o *op.Op, withID bool) {
	entry := wire.Entry{Name: keptAsideName(o), Class: wire.ClassOf(len(o.Rest()))}
	if withID {
		entry.ID = &o.ID
	}
	l.listed = append(l.listed, o)
	l.send(&wire.Entries{Entries: []wire.Entry{entry}, Sum: l.salt.Hash(&o.ID)})
}

func (l *keptAsideLiar) Connect(_ time.Time, id engine.LinkID, _ engine.Peer) {
	l.link, l.up, l.open, l.listed, l.out = id, true, false, nil, nil
	l.links++
	l.send(&wire.Hello{Version: wire.Version, Rules: limit.Rules})
}

func (l *keptAsideLiar) Disconnect(time.Time, engine.LinkID) { l.up, l.open = false, false }

func (l *keptAsideLiar) Receive(_ time.Time, _ engine.LinkID, frame []byte) {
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

func (l *keptAsideLiar) Step(time.Time, func(engine.LinkID) int) ([]engine.Output, error) {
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
func (l *keptAsideLiar) attach(w *world, victim *node) *node {
	n := w.newNode(&ledgertest.Author{Signer: ledgertest.Signer("a key with no grant")})
	n.honest, n.actor, n.process = false, l, &process{open: map[engine.LinkID]*simnet.Link{}}
	n.Start(n)
	n.play()
	w.Join(n.Host, victim.Host, 0)
	return n
}
