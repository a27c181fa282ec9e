package engine_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/long"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// In these tests a reader knows of a revocation before it fetches what that has cancelled, as a device
// does that gains a group. The sender took those operations while they were live. All times are simulated.

func fetchCancelled(t *testing.T, ops []op.Verified, thieves ...*syncnet.Author) {
	net := syncnet.New(t, syncnet.Lossless)
	sender, reader := net.Add(ops...), net.Add()
	write := sender.Write()
	for _, thief := range thieves {
		sender.Cancel(thief.Key(), true)
		reader.Cancel(thief.Key(), true)
	}
	net.Link(reader, sender)
	t.Logf("it took %v", net.Spread(30*time.Second, write, reader))
}

func TestALongCancelledChainIsFetchedInTime(t *testing.T) {
	long.Test(t)
	thieves := syncnet.Authors("thief", 1)
	fetchCancelled(t, chainOf(thieves[0], 150_000), thieves...)
}

func TestTheCancelledChainsOfManyKeysAreFetchedInTime(t *testing.T) {
	long.Test(t)
	thieves := syncnet.Authors("thief", 100)
	fetchCancelled(t, syncnet.Weave(thieves, 100_000), thieves...)
}

func TestManyCancelledWritesAmongLiveOnesAreFetchedInTime(t *testing.T) {
	long.Test(t)
	authors := syncnet.Authors("member", 8)
	fetchCancelled(t, syncnet.Weave(authors, 150_000), authors[1:]...)
}

// The chain is left off the list only until its first descendant. From there on each live operation would have to wait for its parent.
func TestACancelledChainThatGoesOnAmongLiveWritesIsFetchedInTime(t *testing.T) {
	long.Test(t)
	authors := syncnet.Authors("member", 2)
	offline := chainOf(authors[0], 20_000)
	fetchCancelled(t, append(offline, syncnet.Weave(authors, 150_000, offline...)...), authors[0])
}
