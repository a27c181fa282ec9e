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

// A proof's id does not cover its evidence. A liar sends a copy whose evidence is five branches of a key
// of its own, and then lets its list lag. The true proof, which an honest peer lists, must still be taken.
func TestBugACopyOfAProofWithOtherEvidenceBlocksTheTrueOne(t *testing.T) {
	knownbug.Expect(t, "forged-proof")
	t.Run("control", func(t *testing.T) { forgedProofRun(t, false) })
	t.Run("attack", func(t *testing.T) { forgedProofRun(t, true) })
}

func forgedProofRun(t *testing.T, forges bool) {
	w := newWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	w.costs = LaptopCosts
	members := w.enrol("coordinator", 3)
	maker := w.base[len(w.base)-1]
	victim, honest, thief := w.newNode(members[0]), w.newNode(members[1]), members[2]
	fiveBranches := func(a *ledgertest.Author) (ops []op.Verified) {
		for _, name := range []string{"a", "b", "c", "d", "e"} {
			fork := *a
			ops = append(ops, fork.Next(ledgertest.Shelter(group, name)))
		}
		return ops
	}
	stolen := fiveBranches(thief)
	victim.start(append(w.base, stolen[0])...)
	honest.start(append(w.base, stolen...)...)

	var evidence []op.SignedHeader
	for _, v := range fiveBranches(&ledgertest.Author{Signer: ledgertest.Signer("nobody"), DB: thief.DB, Uses: thief.Uses}) {
		evidence = append(evidence, v.Op().SignedHeader())
	}
	forged, err := op.NewProof(thief.Uses[0], maker.Op().Header(), evidence)
	if err != nil || honest.history.Find(forged.ID) == 0 {
		t.Fatalf("the honest peer has no proof with the copy's id: %v", err)
	}

	liar := new(forgedProofLiar)
	liar.onStart = func() {
		if forges && len(liar.listed) == 0 {
			liar.list(forged, false)
		}
	}
	liar.attach(w, victim)
	w.Run(time.Second)
	if liar.open { // It lists one more entry, and never answers for it.
		liar.listed = append(liar.listed, nil)
		liar.send(&wire.Entries{Entries: []wire.Entry{{Name: wire.Name{Prefix: 1 << 60, Length: 3, Seq: 1}}}})
	}
	w.join(victim, honest)

	w.Run(10 * time.Minute)
	if w.err != nil {
		t.Fatal(w.err)
	}
	isLive := func(n *node) bool { return n.history.Live(n.history.Find(stolen[0].Op().ID)) }
	if victim.history.Find(forged.ID) == 0 || isLive(victim) != isLive(honest) {
		t.Errorf("ten minutes after writes stopped, the victim lacks the proof: the thief's write is live there (%t) and not at its honest peer (%t); %v peers were dropped",
			isLive(victim), isLive(honest), victim.metric("sync_dropped_peers_total", ""))
	}
}

// A forgedProofLiar is a peer with one link, which speaks the protocol by hand. Its key has no grant.
type forgedProofLiar struct {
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

func (l *forgedProofLiar) send(messages ...wire.Message) {
	l.out = append(l.out, wire.Frame(messages...)...)
}

func forgedProofName(o *op.Op) wire.Name {
	return wire.Name{Prefix: wire.TagOf(o.Author, o.Partition).Prefix(wire.MinPrefix), Length: wire.MinPrefix, Seq: o.Seq}
}

// list announces an operation under a right checksum.
func (l *forgedProofLiar) list(o *op.Op, withID bool) {
	entry := wire.Entry{Name: forgedProofName(o), Class: wire.ClassOf(len(o.Rest()))}
	if withID {
		entry.ID = &o.ID
	}
	l.listed = append(l.listed, o)
	l.send(&wire.Entries{Entries: []wire.Entry{entry}, Sum: l.salt.Hash(&o.ID)})
}

func (l *forgedProofLiar) Connect(_ time.Time, id engine.LinkID, _ engine.Peer) {
	l.link, l.up, l.open, l.listed, l.out = id, true, false, nil, nil
	l.links++
	l.send(&wire.Hello{Version: wire.Version, Rules: limit.Rules})
}

func (l *forgedProofLiar) Disconnect(time.Time, engine.LinkID) { l.up, l.open = false, false }

func (l *forgedProofLiar) Receive(_ time.Time, _ engine.LinkID, frame []byte) {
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

func (l *forgedProofLiar) Step(time.Time, func(engine.LinkID) int) ([]engine.Output, error) {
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
func (l *forgedProofLiar) attach(w *world, victim *node) *node {
	n := w.newNode(&ledgertest.Author{Signer: ledgertest.Signer("a key with no grant")})
	n.honest, n.actor, n.process = false, l, &process{open: map[engine.LinkID]*simnet.Link{}}
	n.Start(n)
	n.play()
	w.Join(n.Host, victim.Host, 0)
	return n
}
