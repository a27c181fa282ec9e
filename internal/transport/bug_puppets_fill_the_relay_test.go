package transport

import (
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/client"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A thief in the south enrols puppets, which each connect to a relay and then do nothing. A member
// of the north must still get a place there, as it would get a link by displacing one of them.
func TestBugOneGroupCannotTakeEveryPlaceAtARelay(t *testing.T) {
	knownbug.Expect(t, "puppets-fill-the-relay")
	for name, puppets := range map[string]int{"control": limit.MuxedConns - 1, "full": limit.MuxedConns} {
		t.Run(name, func(t *testing.T) {
			honest, honestKey := stockHost(t)
			r := start(t, Config{Discovery: true, Group: func(k op.Key) (string, bool) {
				if k == honestKey {
					return "north", true
				}
				return "south", true
			}})
			relay := infoOf(t, r.key, r.Addrs()[0])
			for range puppets {
				puppet, err := libp2p.New(libp2p.NoListenAddrs)
				if err != nil {
					t.Fatal(err)
				}
				defer puppet.Close()
				puppet.Connect(t.Context(), relay)
			}
			time.Sleep(time.Second)
			var err error
			for range 10 {
				if _, err = client.Reserve(t.Context(), honest, relay); err == nil {
					return
				}
				time.Sleep(time.Second)
			}
			t.Fatalf("the member of the north gets no place at the relay: %v", err)
		})
	}
}
