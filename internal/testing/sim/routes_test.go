package sim

import (
	"flag"
	"runtime"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/gossip"
	"tidewatch.example/tidewatch/internal/gossip/message"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

var routeFlood = flag.Bool("routes", false, "measure the route flood")

// A routeLiar claims a route to each of some keys, as fast as a link allows.
type routeLiar struct {
	keys       []op.Key
	link       gossip.LinkID
	subscribed bool
	frame      []byte
	burst      int
}

func (r *routeLiar) Connect(_ time.Time, id gossip.LinkID, _ op.Key) { r.link = id }
func (r *routeLiar) Disconnect(time.Time, gossip.LinkID)             {}

func (r *routeLiar) Receive(_ time.Time, _ gossip.LinkID, frame []byte) {
	for len(frame) > 0 {
		m, rest, _ := message.Next(frame)
		switch m.(type) {
		case *message.Sync, *message.Locate, *message.Tips:
			r.frame = message.Append(message.Append(r.frame, &message.Start{}), &message.Level{})
		case *message.Subscribe:
			r.subscribed = true
		}
		frame = rest
	}
}

func (r *routeLiar) Step(time.Time, func(gossip.LinkID) int) (out []gossip.Output, _ error) {
	if r.subscribed && len(r.keys) > 0 {
		count := 16
		if r.burst++; r.burst <= 32 {
			count = 1000
		}
		var m message.Routes
		for i := range min(count, len(r.keys)) {
			m.Routes = append(m.Routes, message.Route{Author: message.Author{Key: &r.keys[i]}, Hops: 1})
		}
		r.keys, r.frame = r.keys[len(m.Routes):], message.Append(r.frame, &m)
	}
	if r.frame != nil {
		out, r.frame = append(out, gossip.Output{Link: r.link, Frame: r.frame}), nil
	}
	return out, nil
}

// One liar claims routes to 40,000 members who are offline. The test reports what that costs
// a phone with twenty peers, which has no link to the liar.
func TestRouteFlood(t *testing.T) {
	if !*routeFlood {
		t.Skip("run it with -routes")
	}
	for _, lies := range []bool{false, true} {
		w := newWorld(1, simnet.FieldPath, simnet.FieldLine)
		online, offline := w.enrol("volunteer", 22), w.enrol("volunteer", 40_000)
		for _, a := range online[1:] {
			w.newNode(a).start(w.base...)
		}
		phone, others := w.nodes[0], w.nodes[1:]
		phone.Line = simnet.PhoneLine
		for _, n := range others {
			w.join(phone, n)
		}
		w.Poisson(5, w.Now().Add(5*time.Minute), func() {
			n := pick(w, others)
			n.write(n.author.Signer, ledgertest.Report(group, "s", 1))
		})
		w.Run(10 * time.Second)
		heap := func() float64 {
			var m runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&m)
			return float64(m.HeapAlloc) / 1e6
		}
		before, sent := heap(), phone.BytesOut
		if lies {
			var liar routeLiar
			for _, a := range offline {
				liar.keys = append(liar.keys, a.Key())
			}
			w.join(w.runActor(online[0], &liar), others[0])
		}
		written, slowest := map[op.ID]time.Time{}, time.Duration(0)
		w.onSave = func(n *node, o *op.Op) {
			if at, ok := written[o.ID]; ok {
				slowest = max(slowest, w.Now().Sub(at))
			} else if n == phone && o.Author == n.author.Key() {
				written[o.ID] = w.Now()
			}
		}
		w.Poisson(0.2, w.Now().Add(5*time.Minute), func() { phone.write(phone.author.Signer, ledgertest.Report(group, "s", 1)) })
		w.Run(6 * time.Minute)
		t.Logf("liar %v: the phone sent %.1f MB, the 21 replicas kept %.0f MB more, and its slowest write took %v; %v",
			lies, float64(phone.BytesOut-sent)/1e6, heap()-before, slowest, w.err)
		runtime.KeepAlive(w)
		runtime.KeepAlive(offline)
	}
}
