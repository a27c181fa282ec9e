package engine_test

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/simnet"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// All times here are simulated.

func TestBugHastyLiarsDelayTheBacklogOfOneSponsor(t *testing.T) {
	knownbug.Expect(t, "hasty-liars-take-processor")
	catchUpAmongHastyLiars(t, 1, 1)
}

func TestBugCancelledAncestorsCrossFiveHopsLate(t *testing.T) {
	knownbug.Expect(t, "hops-add-up")
	if took := crossFiveHops(t); took > 30*time.Second {
		t.Errorf("the replicas converged after %v", took)
	}
}

func TestBugAMeetingThatLosesAPacketTakesOverFiveRoundTrips(t *testing.T) {
	knownbug.Expect(t, "first-pull-waits")
	shared := weave("member", 4*limit.ExactChains, 4000)
	ours, theirs := weave("ours", 100, 2000, shared...), weave("theirs", 100, 2000, shared...)
	net := syncnet.New(t, simnet.FieldPath)
	for meeting := range 60 {
		a, b := net.Add(slices.Concat(shared, ours)...), net.Add(slices.Concat(shared, theirs)...)
		isLinked := false
		a.Spy = func(*replica, wire.Message) { isLinked = true }
		net.Link(a, b)
		net.Until(time.Minute, "the first message has come", func() bool { return isLinked })
		if took := net.Spread(time.Minute, theirs[0], a); took > 5*2*simnet.FieldPath.Delay {
			t.Fatalf("in meeting %d the first operation came %v after the first message", meeting, took)
		}
	}
}
