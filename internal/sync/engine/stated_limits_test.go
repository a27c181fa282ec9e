package engine_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/long"
	"tidewatch.example/tidewatch/internal/testing/simnet"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// In the open bugs slow-seeds and hops-add-up, replicas take over 30 s to converge. These tests hold that each case
// does converge, and that a replica does not say meanwhile that it has caught up. All times are simulated.

// A wait is a reader, and the honest peer from which it must get an operation.
type wait struct{ reader, source *replica }

func awaitHonestly(t *testing.T, net *syncnet.Net, v op.Verified, waits ...wait) time.Duration {
	t.Helper()
	took := net.Until(10*time.Minute, "every reader has the operation", func() bool {
		allHave := true
		for _, w := range waits {
			if w.reader.Has(v) {
				continue
			}
			allHave = false
			if w.reader.Peer(w.source).CaughtUp {
				t.Fatal("a reader says that it has caught up")
			}
		}
		return allHave
	})
	t.Logf("it took %v", took)
	return took
}

// A phone has a backlog that its uplink carries in about eleven seconds. Of its six readers one is
// honest, and the others are stolen devices that pass nothing on. Nothing tells them apart.
func TestEveryReaderOfACrowdedPhoneIsServedInTheEnd(t *testing.T) {
	author := syncnet.NewAuthor("author")
	author.Padding = 10_000
	ops := chainOf(author, 100)
	net := syncnet.New(t, syncnet.Lossless)
	phone, readers := net.Add(ops...), add(net, 6)
	phone.Line = simnet.PhoneLine
	net.Link(phone, readers...)
	var waits []wait
	for _, reader := range readers {
		waits = append(waits, wait{reader, phone})
	}
	awaitHonestly(t, net, last(ops), waits...)
}

// No replica passes on a cancelled ancestor before it has judged the descendant, so each hop waits for the last.
func TestFiftyThousandCancelledAncestorsCrossFiveHopsInTheEnd(t *testing.T) {
	long.Test(t)
	crossFiveHops(t)
}

// crossFiveHops returns how long a write with 50,000 cancelled ancestors takes to reach the last of six replicas in a line.
func crossFiveHops(t *testing.T) time.Duration {
	thieves := syncnet.Authors("thief", 4)
	net := syncnet.New(t, simnet.FieldPath)
	replicas := append([]*replica{net.Add(syncnet.Weave(thieves, 50_000)...)}, add(net, 5)...)
	write := replicas[0].Write()
	for i, r := range replicas {
		for _, thief := range thieves {
			r.Cancel(thief.Key(), true)
		}
		if i > 0 {
			net.Link(replicas[i-1], r)
		}
	}
	firstHop := awaitHonestly(t, net, write, wait{replicas[1], replicas[0]})
	return firstHop + net.Spread(10*time.Minute, write, replicas...)
}
