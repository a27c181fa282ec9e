package transport

import (
	"context"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/transport/peering"
)

// In a database with groups, a member whose grant was made in another group calls as a stranger, and
// needs one of six slots in order to show that grant. Six keys with no grant take those slots. In the
// control they then sit still. Otherwise each calls again once a second, which replaces its link.
func TestBugStrangersCannotKeepTheirSlotsByCallingAgain(t *testing.T) {
	knownbug.Expect(t, "strangers-renew-slots")
	for name, renew := range map[string]bool{"control": false, "calling again": true} {
		t.Run(name, func(t *testing.T) {
			self := op.GenerateSigner()
			victim := start(t, Config{
				Signer: self, Discovery: true,
				Group:    func(k op.Key) (string, bool) { return "north", k == self.Key() },
				Interest: func() peering.Interest { return peering.Interest{Partitioned: true, Groups: []string{"north"}} },
			})
			at := mustParse(t, victim.Addrs()[0])

			ctx, stop := context.WithCancel(t.Context())
			var strangers sync.WaitGroup
			defer strangers.Wait()
			defer stop()
			for range 6 {
				e, err := newEndpoint(op.GenerateSigner(), "auto")
				if err != nil {
					t.Fatal(err)
				}
				strangers.Go(func() {
					for again := true; again; again = renew && sleep(ctx, time.Second) {
						if p, err := e.dial(ctx, at, linkProtocol(testDB), func(op.Key) error { return nil }); err == nil {
							context.AfterFunc(ctx, p.close)
							go io.Copy(io.Discard, p)
						}
					}
				})
			}
			eventually(t, "the strangers have their links", func() bool { return len(victim.Links()) == 6 })

			member := start(t, Config{Peers: victim.Addrs()})
			for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
				if slices.ContainsFunc(victim.Links(), func(l *Link) bool { return l.Peer() == member.key }) {
					return
				}
			}
			t.Fatalf("the member was turned away %d times in 30 s, and never had a link on which to show its grant", member.connections())
		})
	}
}
