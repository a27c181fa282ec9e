package node

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// Two devices at a shelter lose their line to the only other, for longer than a peer is waited for. Then one restarts.
func TestAnAddressOutlastsALongCutAndARestart(t *testing.T) {
	hq := foundHost(t)
	shelter, neighbour := hq.enrol(), hq.enrol()
	shelter.Close()
	shelter = startHost(t, shelter.fs, Config{Signer: shelter.config.Signer})
	hasKey := func(h *host) func() bool {
		return func() bool {
			return must(locked(shelter.Node, func() (bool, error) { return !shelter.peers.seen[h.key].IsZero(), nil }))
		}
	}
	must(0, shelter.AddPeer(must(hq.Status()).Addrs[0]))
	shelter.wantNotes("a", hq.note("a"))
	must(0, neighbour.AddPeer(must(shelter.Status()).Addrs[0]))
	shelter.eventually("the neighbour is linked", hasKey(neighbour))

	must(0, hq.Pause())
	shelter.eventually("headquarters is no longer waited for", func() bool {
		must(locked(shelter.Node, func() (bool, error) {
			if _, isSeen := shelter.peers.seen[hq.key]; isSeen {
				shelter.peers.seen[hq.key] = time.Now().Add(-2 * limit.PeerMemory)
			}
			shelter.inbox.Wake()
			return true, nil
		}))
		return !hasKey(hq)()
	})
	neighbour.Close() // or it would relay
	for range 2 {
		shelter.Close()
		shelter = startHost(t, shelter.fs, Config{Signer: shelter.config.Signer})
		if unreached := shelter.mesh.Unreached(); unreached != 0 {
			t.Errorf("the start waits for %d addresses", unreached)
		}
	}
	must(0, hq.Resume())
	shelter.wantNotes("ab", hq.note("b"))
}
