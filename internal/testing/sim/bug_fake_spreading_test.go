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

// A fakeSpreader is one of a liar's two links.
type fakeSpreader struct {
	link      engine.LinkID
	out       []byte
	steps     int
	onMessage func(m wire.Message)
	onStep    func()
}

func (s *fakeSpreader) send(messages ...wire.Message) {
	s.out = append(s.out, wire.Frame(messages...)...)
}

func (s *fakeSpreader) Connect(_ time.Time, id engine.LinkID, _ engine.Peer) {
	s.link, s.out = id, wire.Frame(&wire.Hello{Version: wire.Version, Rules: limit.Rules})
}

func (s *fakeSpreader) Disconnect(time.Time, engine.LinkID) {}

func (s *fakeSpreader) Receive(_ time.Time, _ engine.LinkID, frame []byte) {
	for m := range new(wire.Decoder).Messages(frame) {
		s.onMessage(m)
	}
}

func (s *fakeSpreader) Step(time.Time, func(engine.LinkID) int) ([]engine.Output, error) {
	s.steps++
	s.onStep()
	frame := s.out
	if s.out = nil; frame == nil {
		return nil, nil
	}
	return []engine.Output{{Link: s.link, Frame: frame}}, nil
}

func (s *fakeSpreader) attach(w *world, victim *node, a *ledgertest.Author) {
	n := w.newNode(a)
	n.honest, n.actor, n.process = false, s, &process{open: map[engine.LinkID]*simnet.Link{}}
	n.Start(n)
	n.play()
	w.Join(n.Host, victim.Host, 0)
}

// With a revoked key, a liar pulls one old operation five times a second, and gives its receipts a little late. With a
// key that has no grant, it lists that operation back. The sender takes that for a reader that is feeding the
// others over a full uplink, and sends them nothing. An honest reader must still get its backlog.
func TestBugALiarThatFeignsPassingOnKeepsTheUploadSlot(t *testing.T) {
	knownbug.Expect(t, "fake-spreading")
	t.Run("control", func(t *testing.T) { fakeSpreadingRun(t, false) })
	t.Run("attack", func(t *testing.T) { fakeSpreadingRun(t, true) })
}

func fakeSpreadingRun(t *testing.T, listsBack bool) {
	w := newWorld(1, simnet.Path{Delay: 5 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	w.costs = LaptopCosts
	members, thief := w.enrol("coordinator", 2), w.enrol("observer", 1)[0]
	old := w.base[1].Op() // which is entry 1 of a list from the start
	w.base = append(w.base, w.founder.Revoke(thief))
	var backlog []op.Verified
	for range 100 {
		backlog = append(backlog, members[0].Next(ledgertest.Report(group, "s", 1)))
	}
	sender, reader := w.newNode(members[0]), w.newNode(members[1])
	reader.start(w.base...)
	sender.start(append(w.base, backlog...)...)

	puller, lister := new(fakeSpreader), new(fakeSpreader)
	var pings int
	var mayPull, mayList bool
	var salt wire.Salt
	puller.onMessage = func(m wire.Message) {
		switch m := m.(type) {
		case *wire.Hello:
			puller.send(&wire.Tips{Last: true})
		case *wire.Entries:
			mayPull = true
		case *wire.Ping:
			pong, delay := wire.Pong{Nonce: m.Nonce}, 70*time.Millisecond
			if pings++; pings < 3 {
				delay = 0
			}
			w.After(delay, func() { puller.send(&pong) })
		}
	}
	puller.onStep = func() {
		if mayPull && puller.steps%10 == 0 {
			puller.send(&wire.Pull{Runs: []wire.Run{{First: 1, Count: 1}}})
		}
	}
	lister.onMessage = func(m wire.Message) {
		switch m := m.(type) {
		case *wire.Hello:
			salt = m.Salt
		case *wire.Locate:
			lister.send(&wire.Checkpoints{})
		case *wire.Open:
			lister.send(&wire.Start{Scope: wire.Everything})
			mayList = listsBack
		}
	}
	lister.onStep = func() {
		if mayList && lister.steps%5 == 0 {
			name := wire.Name{Prefix: wire.TagOf(old.Author, "").Prefix(3), Length: 3, Seq: old.Seq}
			lister.send(&wire.Entries{Entries: []wire.Entry{{Name: name}}, Sum: salt.Hash(&old.ID)})
		}
	}
	puller.attach(w, sender, thief)
	lister.attach(w, sender, &ledgertest.Author{Signer: ledgertest.Signer("a key with no grant")})
	w.Run(3 * time.Second)

	w.Path.Delay = 50 * time.Millisecond
	w.Join(sender.Host, reader.Host, 0)
	began, sent := w.Now(), sender.BytesOut
	for reader.history.Len() < sender.history.Len() && w.err == nil && w.Now().Sub(began) < time.Hour {
		w.Run(100 * time.Millisecond)
	}
	if w.err != nil {
		t.Fatal(w.err)
	}
	took := w.Now().Sub(began)
	t.Logf("they converged after %v", took)
	if took > convergeWithin {
		t.Errorf("the honest reader took %v to get %d small operations, while the sender used %.0f bytes a second of a 50 Mbit/s uplink",
			took, len(backlog), float64(sender.BytesOut-sent)/took.Seconds())
	}
}
