package values

import (
	"math/rand/v2"
	"testing"
	"time"
)

// Operations come in bursts that take over half of the link, and one message in fifty is lost, and holds up the rest for a round trip.
func TestSmallValuesKeepUpOnABusyLossyLink(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		const count = 1000
		author, phone, rng := n.add(), n.add(), rand.New(rand.NewPCG(1, 1))
		for range count {
			author.name(must(author.Put("north", photo[:300])), "north")
		}
		uplink := n.connect(author, phone, nil)
		delay := func(d time.Duration) { uplink.freeAt = time.Now().Add(max(time.Until(uplink.freeAt), 0) + d) }
		uplink.mu.Lock()
		uplink.alter = func(*message) bool {
			if rng.IntN(50) == 0 {
				delay(2 * linkDelay)
			}
			return true
		}
		uplink.mu.Unlock()
		began := time.Now()
		for held := 0; held < count && time.Since(began) < time.Hour; held, _ = phone.vault.Totals() {
			uplink.mu.Lock()
			delay(time.Duration(rng.IntN(26)) * time.Millisecond)
			uplink.mu.Unlock()
			time.Sleep(20 * time.Millisecond)
		}
		if t.Log("by the test's clock, they took", time.Since(began)); time.Since(began) > 30*time.Second {
			t.Error("the values have not come in the time in which rows converge")
		}
	})
}

func TestAQueryWaitsForTheSmallValuesThatAreOnTheirWay(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, phone := n.add(), n.add()
		h := author.name(must(author.Put("north", photo[:300])), "north")
		if phone.AwaitSmall(t.Context()) {
			t.Error("a value has come with no link")
		}
		n.connect(author, phone, nil)
		if !phone.AwaitSmall(t.Context()) || phone.contentsOf(h) == nil {
			t.Error("the wait has ended without the value")
		}
	})
}
