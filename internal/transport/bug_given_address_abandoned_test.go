package transport

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// abandonedName is an address that leads to different replicas at different times, as a host's name may.
func abandonedName(t *testing.T) (addr string, leadsTo *atomic.Pointer[string], calls *atomic.Int32) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	leadsTo, calls = new(atomic.Pointer[string]), new(atomic.Int32)
	go func() {
		for {
			near, err := l.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", *leadsTo.Load())
			calls.Add(1)
			if err != nil {
				near.Close()
				continue
			}
			go func() { io.Copy(near, far); near.Close() }()
			go func() { io.Copy(far, near); far.Close() }()
		}
	}()
	return l.Addr().String(), leadsTo, calls
}

func abandonedWantLink(t *testing.T, r, hub *replica) {
	for deadline := time.Now().Add(20 * time.Second); r.current(hub.key) == nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the hub has been at the given address for 20 s, and is not dialled; the replica counts %d addresses as unreached", r.Unreached())
		}
	}
}

// The given address leads once to the replica itself, and from then on to the hub. A name with several
// addresses does that, and so can anyone on the path, with no key, by sending one call back.
func TestBugAGivenAddressIsDialledAgainAfterItLedToOurselves(t *testing.T) {
	knownbug.Expect(t, "given-address-abandoned")
	hub, r := start(t, Config{}), start(t, Config{})
	addr, leadsTo, calls := abandonedName(t)
	leadsTo.Store(&r.Addrs()[0])
	if err := r.Add(addr); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the first call", func() bool { return calls.Load() > 0 })
	leadsTo.Store(&hub.Addrs()[0])
	abandonedWantLink(t, r, hub)
}

// A key with no grant answers at the given address once, and also calls from elsewhere.
// From then on the hub is at that address. In the control, the stranger does not call.
func TestBugAGivenAddressIsDialledAgainAfterAStrangerAnswered(t *testing.T) {
	knownbug.Expect(t, "given-address-abandoned")
	for name, callsIn := range map[string]bool{"control": false, "the stranger stays linked": true} {
		t.Run(name, func(t *testing.T) {
			hub, key := start(t, Config{}), op.GenerateSigner()
			r := start(t, Config{Group: func(k op.Key) (string, bool) { return "north", k != key.Key() }})
			stranger := start(t, Config{Signer: key})
			addr, leadsTo, _ := abandonedName(t)
			leadsTo.Store(&stranger.Addrs()[0])
			if err := r.Add(addr); err != nil {
				t.Fatal(err)
			}
			r.await(key.Key())
			leadsTo.Store(&hub.Addrs()[0])
			if callsIn {
				time.Sleep(crossingTime + 200*time.Millisecond)
				e, _ := newEndpoint(key, "auto")
				p, err := e.dial(context.Background(), mustParse(t, r.Addrs()[0]), linkProtocol(testDB), func(op.Key) error { return nil })
				if err != nil {
					t.Fatal(err)
				}
				defer p.close()
				eventually(t, "the stranger's own call has its link", func() bool { l := r.current(key.Key()); return l != nil && !l.Dialled() })
			}
			stranger.Close()
			abandonedWantLink(t, r, hub)
		})
	}
}
