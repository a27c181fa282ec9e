package engine_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// docs/api.md: "behind estimates how many operations the peers have that it lacks". A sender's log ends with cancelled
// operations, which it does not list. Its last batch of entries claimed them as backlog, and the Level that ends the list does not
// take that back. So the reader has all that it will ever be sent, and says that it is behind until somebody writes.
func TestBugAReaderThatHasEverythingSaysThatItIsBehind(t *testing.T) {
	knownbug.Expect(t, "behind-for-ever")
	t.Parallel()
	for _, cancelled := range []int{0, 20_000} { // The first is a control.
		net := syncnet.New(t, syncnet.Lossless)
		thief := syncnet.NewAuthor("thief")
		ops := syncnet.Weave(syncnet.Authors("honest", 3), 256)
		if cancelled > 0 {
			ops = append(ops, syncnet.Weave([]*syncnet.Author{thief}, cancelled)...)
		}
		sender, reader := net.Add(ops...), net.Add()
		sender.Cancel(thief.Key(), true)
		reader.Cancel(thief.Key(), true)
		net.Link(sender, reader)
		net.Run(5 * time.Minute)
		if p := reader.Peer(sender); !p.CaughtUp || p.Behind > 0 {
			t.Errorf("after five idle minutes the reader has caught up (%v), and is %d behind", p.CaughtUp, p.Behind)
		}
	}
}
