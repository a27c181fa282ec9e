package transport

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A folder and its copy both run, and call one hub. On a slow line a link must last for some seconds to carry a backlog.
func TestBugARunningCopyDisplacesALinkThatWorks(t *testing.T) {
	knownbug.Expect(t, "twin-starves-on-slow-line")
	hub, signer := start(t, Config{}), op.GenerateSigner()
	original := start(t, Config{Signer: signer, Peers: hub.Addrs()})
	link := hub.await(original.key)
	original.await(hub.key)
	start(t, Config{Signer: signer, Peers: hub.Addrs()})
	select {
	case <-link.done:
		t.Errorf("the original's link ended, though both its ends were running: %v", link.Err())
	case <-time.After(15 * time.Second):
	}
}
