package sim

import (
	"bytes"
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

// A liar fills its link's memory, lists the name of a member's next write, and answers each pull of it
// promptly with 400 bytes of rubbish. The victim drops that for want of room, and asks the liar again. It must
// ask its honest peer too.
func TestBugALiarIsAskedAgainForEverInPlaceOfAnHonestPeer(t *testing.T) {
	knownbug.Expect(t, "asked-for-ever")
	t.Run("control", func(t *testing.T) { askedForEverRun(t, false) })
	t.Run("attack", func(t *testing.T) { askedForEverRun(t, true) })
}

func askedForEverRun(t *testing.T, fillsMemory bool) {
	w := newWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	w.costs = LaptopCosts
	members := w.enrol("coordinator", 4)
	victim, relay, writer, other := w.newNode(members[0]), w.newNode(members[1]), w.newNode(members[2]), w.newNode(members[3])
	for _, n := range w.nodes {
		n.start(w.base...)
	}
	w.join(victim, relay)
	w.join(relay, writer)
	w.join(relay, other)
	w.Run(2 * time.Second)

	const ballast, target = 10, 120 // entries
	ghost := func(entry uint64) wire.Name { return wire.Name{Prefix: wire.Tag(entry) << 40, Length: 3, Seq: 2} }
	held := wire.Entry{Name: askedForEverName(w.genesis.Op())}
	liar := new(askedForEverLiar)
	answers := 0
	liar.onStart = func() {
		// The checksum of the first batch is wrong, and Identify is never answered, so the head stays at entry 1.
		liar.send(&wire.Entries{Entries: []wire.Entry{held}})
		var m wire.Entries
		for entry := uint64(1); entry < target; entry++ {
			if fillsMemory && entry > 1 && entry <= ballast {
				m.Entries = append(m.Entries, wire.Entry{Name: ghost(entry)})
			} else {
				m.Entries = append(m.Entries, held)
			}
		}
		next := wire.Name{Prefix: wire.TagOf(writer.author.Key(), "").Prefix(3), Length: 3, Seq: 1}
		m.Entries = append(m.Entries, wire.Entry{Name: next})
		liar.send(&m)
	}
	liar.onMessage = func(m wire.Message) bool {
		pull, isPull := m.(*wire.Pull)
		for i := 0; isPull && i < len(pull.Runs); i++ {
			for entry := pull.Runs[i].First; entry < pull.Runs[i].First+pull.Runs[i].Count; entry++ {
				record := bytes.Repeat([]byte{0xff}, 400)
				if entry < target { // 37 KB, and its first parent is itself, so it waits.
					r := wire.Record{PrevDistance: 1, Far: []wire.Name{ghost(entry)}}
					for range 1000 {
						r.Far = append(r.Far, wire.Name{Length: 3, Seq: 1, ID: new(op.ID)})
					}
					record = r.Append(nil, 2)
				}
				answers++
				liar.send(&wire.Answer{Record: record})
			}
		}
		return isPull
	}
	w.Path.Delay = 40 * time.Millisecond // It is a little nearer than the honest peer.
	liar.attach(w, victim)
	w.Run(10 * time.Second)

	writer.write(writer.author.Signer, ledgertest.Shelter(group, "the first"), nil)
	for range 20 { // Everybody else's writes descend from that one.
		w.Run(time.Second)
		other.write(other.author.Signer, ledgertest.Report(group, "the first", 1), nil)
	}
	w.Run(5 * time.Minute)
	if w.err != nil {
		t.Fatal(w.err)
	}
	if lacks := relay.history.Len() - victim.history.Len(); lacks > 0 {
		t.Errorf("five minutes after writes stopped, the victim lacks %d of the 21 writes that its honest peer holds; it has asked the liar %d times, and dropped %v peers",
			lacks, answers, victim.metric("sync_dropped_peers_total", ""))
	}
}

// A askedForEverLiar is a peer with one link, which speaks the protocol by hand. Its key has no grant.
type askedForEverLiar struct {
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

func (l *askedForEverLiar) send(messages ...wire.Message) {
	l.out = append(l.out, wire.Frame(messages...)...)
}

func askedForEverName(o *op.Op) wire.Name {
	return wire.Name{Prefix: wire.TagOf(o.Author, o.Partition).Prefix(wire.MinPrefix), Length: wire.MinPrefix, Seq: o.Seq}
}

// list announces an operation under a right checksum.
func (l *askedForEverLiar) list(o *op.Op, withID bool) {
	entry := wire.Entry{Name: askedForEverName(o), Class: wire.ClassOf(len(o.Rest()))}
	if withID {
		entry.ID = &o.ID
	}
	l.listed = append(l.listed, o)
	l.send(&wire.Entries{Entries: []wire.Entry{entry}, Sum: l.salt.Hash(&o.ID)})
}

func (l *askedForEverLiar) Connect(_ time.Time, id engine.LinkID, _ engine.Peer) {
	l.link, l.up, l.open, l.listed, l.out = id, true, false, nil, nil
	l.links++
	l.send(&wire.Hello{Version: wire.Version, Rules: limit.Rules})
}

func (l *askedForEverLiar) Disconnect(time.Time, engine.LinkID) { l.up, l.open = false, false }

func (l *askedForEverLiar) Receive(_ time.Time, _ engine.LinkID, frame []byte) {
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

func (l *askedForEverLiar) Step(time.Time, func(engine.LinkID) int) ([]engine.Output, error) {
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
func (l *askedForEverLiar) attach(w *world, victim *node) *node {
	n := w.newNode(&ledgertest.Author{Signer: ledgertest.Signer("a key with no grant")})
	n.honest, n.actor, n.process = false, l, &process{open: map[engine.LinkID]*simnet.Link{}}
	n.Start(n)
	n.play()
	w.Join(n.Host, victim.Host, 0)
	return n
}
