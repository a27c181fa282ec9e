package transport

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
)

// movingAddress is an address that leads to different replicas at different times, as a host's name may.
func movingAddress(t *testing.T) (addr string, leadsTo *atomic.Pointer[string], calls *atomic.Int32) {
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

func wantHubDialled(t *testing.T, r, hub *replica) {
	for deadline := time.Now().Add(20 * time.Second); r.current(hub.key) == nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the hub has been at the given address for 20 s, and is not dialled; the replica counts %d addresses as unreached", r.Unreached())
		}
	}
}

// The given address leads once to the replica itself, and from then on to the hub. A name with several
// addresses does that, and so can anyone on the path, with no key, by sending one call back.
func TestAGivenAddressIsDialledAgainAfterItLedToOurselves(t *testing.T) {
	hub, r := start(t, Config{}), start(t, Config{})
	addr, leadsTo, calls := movingAddress(t)
	leadsTo.Store(&r.Addrs()[0])
	if err := r.Add(addr); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the first call", func() bool { return calls.Load() > 0 })
	leadsTo.Store(&hub.Addrs()[0])
	wantHubDialled(t, r, hub)
}

// Another key answers at the given address once, and also calls from elsewhere.
// From then on the hub is at that address.
func TestAGivenAddressIsDialledAgainAfterAnotherAnswered(t *testing.T) {
	for name, isMember := range map[string]bool{"a stranger": false, "a member": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hub, key := start(t, Config{}), op.GenerateSigner()
			r := start(t, Config{Group: func(k op.Key) (string, bool) { return "north", isMember || k != key.Key() }})
			stranger := start(t, Config{Signer: key})
			addr, leadsTo, _ := movingAddress(t)
			leadsTo.Store(&stranger.Addrs()[0])
			if err := r.Add(addr); err != nil {
				t.Fatal(err)
			}
			r.await(key.Key())
			leadsTo.Store(&hub.Addrs()[0])
			time.Sleep(crossingTime + 200*time.Millisecond)
			if _, err := call(t.Context(), r, key); err != nil {
				t.Fatal(err)
			}
			eventually(t, "the stranger's own call has its link", func() bool { l := r.current(key.Key()); return l != nil && !l.Dialled() })
			stranger.Close()
			wantHubDialled(t, r, hub)
		})
	}
}
