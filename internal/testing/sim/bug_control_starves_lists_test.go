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

// A starvingReader opens a list, and then asks for the ids of its first 1,024 entries at each of its steps. It
// answers pings only until it has been told of those.
type starvingReader struct {
	link            engine.LinkID
	out             []byte
	asks            bool
	listed, answers int
}

func (r *starvingReader) Connect(_ time.Time, id engine.LinkID, _ engine.Peer) {
	r.link, r.listed = id, 0
	r.out = wire.Frame(&wire.Hello{Version: wire.Version, Rules: limit.Rules}, &wire.Tips{Last: true})
}

func (r *starvingReader) Disconnect(time.Time, engine.LinkID) { r.listed = 0 }

func (r *starvingReader) Receive(_ time.Time, _ engine.LinkID, frame []byte) {
	for m := range new(wire.Decoder).Messages(frame) {
		switch m := m.(type) {
		case *wire.Ping:
			if r.listed < wire.MaxEntries {
				r.out = (&wire.Pong{Nonce: m.Nonce}).Append(r.out)
			}
		case *wire.Entries:
			r.listed += len(m.Entries)
		case *wire.IDs:
			r.answers++
		}
	}
}

func (r *starvingReader) Step(time.Time, func(engine.LinkID) int) ([]engine.Output, error) {
	if r.asks && r.listed >= wire.MaxEntries {
		r.out = (&wire.Identify{Run: wire.Run{Count: wire.MaxEntries}}).Append(r.out)
	}
	frame := r.out
	if r.out = nil; frame == nil {
		return nil, nil
	}
	return []engine.Output{{Link: r.link, Frame: frame}}, nil
}

// The answers to Identify always go, and count against the window for live traffic, which all links share.
// A revoked key uses a tenth of the victim's uplink in that way. The victim's writes must still reach its honest peers.
func TestBugARevokedKeyStopsAReplicaFromListingAnything(t *testing.T) {
	knownbug.Expect(t, "control-starves-lists")
	t.Run("control", func(t *testing.T) { starvingRun(t, false) })
	t.Run("attack", func(t *testing.T) { starvingRun(t, true) })
}

func starvingRun(t *testing.T, asks bool) {
	w := newWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	w.costs = LaptopCosts
	members, thief := w.enrol("coordinator", 5), w.enrol("observer", 1)[0]
	for range wire.MaxEntries {
		w.base = append(w.base, members[4].Next(op.Merge{}))
	}
	w.base = append(w.base, w.founder.Revoke(thief))
	victim := w.newNode(members[0])
	victim.start(w.base...)
	var peers []*node
	for _, a := range members[1:4] {
		n := w.newNode(a)
		n.start(w.base...)
		w.join(victim, n)
		peers = append(peers, n)
	}

	reader := &starvingReader{asks: asks}
	liar := w.newNode(thief)
	liar.honest, liar.actor, liar.process = false, reader, &process{open: map[engine.LinkID]*simnet.Link{}}
	liar.Start(liar)
	liar.play()
	w.join(liar, victim)
	w.Run(20 * time.Second)

	victim.write(victim.author.Signer, ledgertest.Shelter(group, "a write"), nil)
	w.Run(time.Second)
	written, sent, answers := victim.history.ID(victim.history.Len()), victim.BytesOut, reader.answers
	const length = 300
	w.Run(length * time.Second)
	if w.err != nil {
		t.Fatal(w.err)
	}
	for _, n := range peers {
		if n.history.Find(written) == 0 {
			t.Errorf("after five minutes, honest peer %d lacks the victim's write; the victim gave %d answers, used %.0f%% of its uplink, and dropped %v peers",
				n.index, reader.answers-answers, 100*float64(victim.BytesOut-sent)/length/victim.Line.Up, victim.metric("sync_dropped_peers_total", ""))
		}
	}
}
