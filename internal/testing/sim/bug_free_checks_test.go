package sim

import (
	"slices"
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

// A liar parks 600 badly signed records behind one operation of a live observer's, whose own parent has been passed
// over and dropped. Each time that it pushes that operation again, all 600 are put together and checked, and are then parked again at no charge.
func TestBugRecordsAreCheckedAgainAndAgainAtNoCharge(t *testing.T) {
	knownbug.Expect(t, "free-checks")
	const children, length = 600, 60
	w := newWorld(1, simnet.Path{Delay: 10 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	w.costs = LaptopCosts
	victim, observer := w.newNode(w.enrol("coordinator", 1)[0]), w.enrol("observer", 1)[0]
	maker := w.base[len(w.base)-1].Op()
	victim.start(w.base...)

	nobody := &ledgertest.Author{Signer: ledgertest.Signer("nobody"), DB: observer.DB, Uses: []op.GrantRef{ledgertest.Ref(w.genesis, 7)}}
	unwanted := nobody.Next(op.Merge{})
	bait := observer.Next(op.Merge{}, unwanted).Op()
	child := observer.Next(op.Merge{}).Op()
	baitRecord := (&wire.Record{Author: bait.Author, Depth: bait.Depth, Far: []wire.Name{freeChecksName(maker)}, Near: []uint32{1}, Rest: bait.Rest()}).Append(nil, 1)

	liar := new(freeChecksLiar)
	pushed, allowance := uint64(0), uint64(wire.FirstAllowance)
	pushes := 0
	liar.onStart = func() {
		if len(liar.listed) > 0 {
			return
		}
		// Entry 0 is passed over. Entry 1 is the bait, and the rest claim to be the observer's next operations.
		liar.send(&wire.Catalog{Hash: bait.Catalog})
		liar.list(unwanted.Op(), false)
		w.After(5*time.Second, func() {
			entries := []wire.Entry{{Name: freeChecksName(bait)}}
			for n := range uint32(children) {
				name := freeChecksName(child)
				name.Seq += n
				entries = append(entries, wire.Entry{Name: name})
			}
			liar.listed = append(liar.listed, make([]*op.Op, len(entries))...)
			liar.send(&wire.Entries{Entries: entries})
		})
	}
	liar.onMessage = func(m wire.Message) bool {
		switch m := m.(type) {
		case *wire.Credit:
			allowance = m.Allowance
		case *wire.Open, *wire.Tips, *wire.Locate:
			return len(liar.listed) > 0 // It takes its time over a second opening.
		case *wire.Pull:
			for _, run := range m.Runs {
				for entry := run.First; entry < run.First+run.Count; entry++ {
					if entry == 0 {
						return false
					}
					record := (&wire.Record{PrevDistance: uint32(entry - 1), Depth: 9, Far: []wire.Name{freeChecksName(maker)}, Rest: slices.Clone(child.Rest())}).Append(nil, 2)
					if entry == 1 {
						record = baitRecord
					}
					liar.send(&wire.Answer{Record: record})
				}
			}
			return true
		}
		return false
	}
	liar.onStep = func() {
		if len(liar.listed) > 1 && pushed+uint64(len(baitRecord)) <= allowance {
			pushed, pushes = pushed+uint64(len(baitRecord)), pushes+1
			liar.send(&wire.Push{Back: children + 1, Hops: 1, Record: baitRecord})
		}
	}
	liar.attach(w, victim)
	w.Run(10 * time.Second)
	checked, worked := victim.metric("sync_verified_total", ""), victim.Worked
	pushes = 0
	w.Run(length * time.Second)
	if w.err != nil {
		t.Fatal(w.err)
	}
	checked, worked = victim.metric("sync_verified_total", "")-checked, victim.Worked-worked
	if allowed := limit.WastedOps.Burst + length*limit.WastedOps.PerSecond; checked > 2*allowed {
		t.Errorf("in %d s, %d pushes of %d bytes had %v signatures checked in vain, where %v are allowed, which is %v of simulated processor time; %v peers were dropped",
			length, pushes, len(baitRecord), checked, allowed, worked.Round(time.Second), victim.metric("sync_dropped_peers_total", ""))
	}
}

// A freeChecksLiar is a peer with one link, which speaks the protocol by hand. Its key has no grant.
type freeChecksLiar struct {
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

func (l *freeChecksLiar) send(messages ...wire.Message) {
	l.out = append(l.out, wire.Frame(messages...)...)
}

func freeChecksName(o *op.Op) wire.Name {
	return wire.Name{Prefix: wire.TagOf(o.Author, o.Partition).Prefix(wire.MinPrefix), Length: wire.MinPrefix, Seq: o.Seq}
}

// list announces an operation under a right checksum.
func (l *freeChecksLiar) list(o *op.Op, withID bool) {
	entry := wire.Entry{Name: freeChecksName(o), Class: wire.ClassOf(len(o.Rest()))}
	if withID {
		entry.ID = &o.ID
	}
	l.listed = append(l.listed, o)
	l.send(&wire.Entries{Entries: []wire.Entry{entry}, Sum: l.salt.Hash(&o.ID)})
}

func (l *freeChecksLiar) Connect(_ time.Time, id engine.LinkID, _ engine.Peer) {
	l.link, l.up, l.open, l.listed, l.out = id, true, false, nil, nil
	l.links++
	l.send(&wire.Hello{Version: wire.Version, Rules: limit.Rules})
}

func (l *freeChecksLiar) Disconnect(time.Time, engine.LinkID) { l.up, l.open = false, false }

func (l *freeChecksLiar) Receive(_ time.Time, _ engine.LinkID, frame []byte) {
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

func (l *freeChecksLiar) Step(time.Time, func(engine.LinkID) int) ([]engine.Output, error) {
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
func (l *freeChecksLiar) attach(w *world, victim *node) *node {
	n := w.newNode(&ledgertest.Author{Signer: ledgertest.Signer("a key with no grant")})
	n.honest, n.actor, n.process = false, l, &process{open: map[engine.LinkID]*simnet.Link{}}
	n.Start(n)
	n.play()
	w.Join(n.Host, victim.Host, 0)
	return n
}
