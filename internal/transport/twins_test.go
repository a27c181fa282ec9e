package transport

import (
	"errors"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A folder and its copy both run, and call one hub. On a slow line a link must last for some seconds to carry a backlog.
func TestARunningCopyDoesNotDisplaceALinkThatWorks(t *testing.T) {
	t.Parallel()
	const leastTurn = 15 * time.Second
	hub, signer, began := start(t, Config{}), op.GenerateSigner(), time.Now()
	original := start(t, Config{Signer: signer, Peers: hub.Addrs()})
	link := hub.await(original.key)
	original.await(hub.key)
	start(t, Config{Signer: signer, Peers: hub.Addrs()})
	select {
	case <-link.done:
		if time.Since(began) < leastTurn { // After a slow start, its turn may really be over.
			t.Errorf("the original's link ended, though both its ends were running: %v", link.Err())
		}
	case <-time.After(leastTurn):
	}
}

func TestARunningCopyGetsItsTurn(t *testing.T) {
	t.Parallel()
	hub, signer := start(t, Config{}), op.GenerateSigner()
	original := start(t, Config{Signer: signer, Peers: hub.Addrs()})
	link := hub.await(original.key)
	start(t, Config{Signer: signer, Peers: hub.Addrs()})
	eventually(t, "a link that never becomes level gives way", func() bool { return errors.Is(link.Err(), errReplaced) })
}

func TestALinksTurnEndsOnceItIsLevel(t *testing.T) {
	l := &Link{opened: time.Now().Add(time.Hour)}
	if !l.hasTurn() {
		t.Error("a new link has no turn")
	}
	l.SetLevel()
	if l.hasTurn() {
		t.Error("a level link keeps its turn")
	}
}
