package transport

import (
	"context"
	"net/netip"
	"time"

	"github.com/libp2p/go-libp2p/core/protocol"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/transport/peering"
)

// A device finds out whether it can be called by asking each of its hubs to try. That shows a
// firewall as well as NAT, and needs no hub's word for anything.

func callbackProtocol(db op.ID) protocol.ID {
	return protocol.ID("/tidewatch/callback/1/" + db.String())
}

// callbackTime is how long a hub has to call. A later call still counts.
const callbackTime = tickTime

// A reachTest finds out whether a device can be called. The goroutine of discovery owns it.
type reachTest struct {
	mesh      *Mesh
	callbacks peering.Callbacks
	asked     map[*Link]time.Time // zero once the link's answer has been noted
}

// review asks the hubs that have not been asked on their present links, and gives up on the calls that are late.
func (t *reachTest) review(now time.Time, hubs []*Link) peering.Reach {
	if len(t.mesh.listening) == 0 {
		return peering.Uncallable
	}
	was := t.asked
	t.asked = map[*Link]time.Time{}
	for _, l := range hubs {
		at, isAsked := was[l]
		switch {
		case l.addrs.Load() == nil || !l.outbound || l.Relayed(): // A hub that sends no Hello has discovery off, and will not call.
			continue
		case !isAsked:
			at = now
			l.sendNote(codec.AppendInt([]byte{noteCallMe}, int(t.mesh.sourceFor(ipOf(l.pipe.remote)).Port())))
			if l.translated.Load() && t.callbacks.Reach() == peering.Untested {
				t.callbacks.Note(l.Peer(), false) // Few devices behind NAT have a forwarded port.
			}
		case !at.IsZero() && now.Sub(at) >= callbackTime:
			at = time.Time{}
			t.callbacks.Note(l.Peer(), false)
		}
		t.asked[l] = at
	}
	return t.callbacks.Reach()
}

// noteCall takes in a call back. A call that was not asked for counts for nothing.
func (t *reachTest) noteCall(from op.Key) {
	for l := range t.asked {
		if l.Peer() == from {
			t.asked[l] = time.Time{}
			t.callbacks.Note(from, true)
		}
	}
}

// callBack answers CallMe, once for each link. It calls only the host that the link comes from.
func (m *Mesh) callBack(l *Link, body []byte) error {
	r := codec.NewReader(body)
	port := uint16(r.AtMost(1<<16-1, "a port"))
	if err := r.Finish(); err != nil || port == 0 || l.Relayed() || l.calledBack.Swap(true) {
		return err
	}
	at, err := ParseAddr(netip.AddrPortFrom(ipOf(l.pipe.remote), port).String())
	if err != nil {
		return nil // The link does not come from an IP address.
	}
	at.Key = l.Peer()
	m.spawn(func() {
		ctx, cancel := context.WithTimeout(m.ctx, handshakeTime)
		defer cancel()
		if p, err := m.dial(ctx, at, callbackProtocol(m.config.DB), func(op.Key) error { return nil }); err == nil {
			p.close()
		}
	})
	return nil
}
