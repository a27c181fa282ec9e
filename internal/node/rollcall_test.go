package node

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// started is a roll call whose start has run out of time.
func started(isOld bool, keepers ...op.Key) rollCall {
	return rollCall{phase: givenUp, absence: wire.MaxAbsence, isOld: isOld, keepers: keepers, needed: keepers}
}

func TestWhoTakesThePlaceOfAnAbsentPeer(t *testing.T) {
	const never = time.Hour
	type peers = []engine.PeerStatus
	north := wire.Scope{Groups: []string{"north"}}
	member := func(k byte, absence, waits int) engine.PeerStatus {
		return engine.PeerStatus{Key: op.Key{k}, Member: true, CaughtUp: true, CaughtUpIn: north, Absence: absence, Waits: waits > 0}
	}
	outsider := engine.PeerStatus{Key: op.Key{1}, Member: true, CaughtUp: true}
	waitingCopy, forgotten := member(1, wire.MaxAbsence, 1), limit.PeerMemory
	for name, test := range map[string]struct {
		isCopy bool
		peers  peers // It remembers the keys 1 and 2.
		sure   time.Duration
	}{
		"nobody":                                 {sure: never},
		"a stranger":                             {peers: peers{{Key: op.Key{3}, CaughtUp: true, CaughtUpIn: north}}, sure: never},
		"a member who is sure":                   {peers: peers{member(3, 0, 0)}},
		"one of another group":                   {peers: peers{outsider}, sure: forgotten},
		"one who has given up":                   {peers: peers{member(1, wire.MaxAbsence, 0)}, sure: forgotten},
		"two who have given up":                  {peers: peers{member(1, wire.MaxAbsence, 0), member(3, wire.MaxAbsence, 0)}},
		"a copy that is waiting":                 {peers: peers{waitingCopy}, sure: never},
		"a copy has both its peers":              {isCopy: true, peers: peers{member(1, 0, 0), member(2, wire.MaxAbsence, 0)}},
		"a copy has both, and both are in doubt": {isCopy: true, peers: peers{waitingCopy, member(2, 5, 0)}, sure: never},
		"a copy has two who have given up":       {isCopy: true, peers: peers{member(1, wire.MaxAbsence, 0), member(2, wire.MaxAbsence, 0)}, sure: time.Minute},
		"a copy that waits only for it":          {peers: peers{member(1, wire.MaxAbsence-1, 1)}, sure: forgotten},
		"a copy has two who wait only for it":    {isCopy: true, peers: peers{member(1, wire.MaxAbsence-1, 1), member(3, wire.MaxAbsence-1, 1)}, sure: never},
		"a copy has one who waits only for it":   {isCopy: true, peers: peers{member(1, wire.MaxAbsence-1, 0)}, sure: never},
		"a copy has one of them":                 {isCopy: true, peers: peers{member(1, 0, 0)}, sure: never},
		"a copy has one, and another member":     {isCopy: true, peers: peers{member(1, 0, 0), member(3, 0, 0)}, sure: never},
	} {
		d := started(test.isCopy, op.Key{1}, op.Key{2})
		var elapsed time.Duration
		for ; elapsed < never; elapsed += time.Minute {
			d.review(time.Unix(1e9, 0).Add(elapsed), test.peers, 0, north.Groups)
			if d.absence == 0 {
				break
			}
		}
		if elapsed != test.sure {
			t.Errorf("%s: it is sure after %s, want %s", name, elapsed, test.sure)
		}
	}
}

// Replicas in a line all start at once, and hear of each other a step later. The first has an address that it reaches late.
func TestNoReplicaInALineIsSureWhileOneMissesAPeer(t *testing.T) {
	const reachedAt = 100
	line := make([]rollCall, wire.MaxAbsence)
	for i := range line {
		line[i] = started(false)
	}
	for step := range reachedAt + 2*wire.MaxAbsence {
		heard := slices.Clone(line)
		for i := range line {
			var peers []engine.PeerStatus
			for _, j := range []int{i - 1, i + 1} {
				if j >= 0 && j < len(line) {
					peers = append(peers, engine.PeerStatus{Key: op.Key{byte(j)}, Member: true, CaughtUp: true, Waits: true, Absence: heard[j].absence})
				}
			}
			line[i].review(time.Unix(1e9, 0), peers, oneIf(i == 0 && step < reachedAt), nil)
			if line[i].absence == 0 && step < reachedAt {
				t.Fatalf("replica %d is sure after %d steps", i, step)
			}
		}
	}
	if slices.ContainsFunc(line, func(d rollCall) bool { return d.absence > 0 }) {
		t.Errorf("some are still in doubt: %v", line)
	}
}

// A hub has restarted, and misses a phone. Its only company is another phone, which has been restored and waits for the hub to be sure.
func TestARestoredDeviceAndItsOnlyPeerDoNotWaitForEachOtherForEver(t *testing.T) {
	hub := started(false, op.Key{1}, op.Key{3})
	phone := started(true)
	var elapsed time.Duration
	for ; phone.absence > 0 && elapsed < time.Hour; elapsed += time.Second {
		now := time.Unix(1e9, 0).Add(elapsed)
		hub.review(now, []engine.PeerStatus{{Key: op.Key{1}, Member: true, CaughtUp: true, Waits: true, Absence: phone.absence}}, 0, nil)
		phone.review(now, []engine.PeerStatus{{Key: op.Key{2}, Member: true, CaughtUp: true, Absence: hub.absence}}, 0, nil)
	}
	if elapsed < limit.PeerMemory || elapsed > limit.PeerMemory+time.Minute {
		t.Errorf("the phone waits for %s, want as long as an absent peer is remembered", elapsed)
	}
}

func TestAnIdleReplicaReviewsItsRollCallWhenThatIsDue(t *testing.T) {
	h := newDatabase(t)
	h.mu.Lock()
	defer h.mu.Unlock()
	start, d := time.Now(), started(false, op.Key{3})
	peers := []engine.PeerStatus{{Key: op.Key{1}, Member: true, CaughtUp: true, Waits: true, Absence: wire.MaxAbsence - 1}}
	due := d.review(start, peers, 0, nil)
	if next := d.review(due, peers, 0, nil); d.absence > 0 || !next.IsZero() {
		t.Errorf("at %v it is still in doubt: %+v", due, d)
	}

	h.catchUp.roll = new(started(false, op.Key{3}))
	h.catchUp.review(start, peers, readyState{})
	if _, again := h.catchUp.review(start, peers, readyState{}); !again.Equal(due) {
		t.Errorf("the next review is at %v, though one was due at %v", again, due)
	}

	deadline := start.Add(time.Second / 2)
	h.catchUp.roll, h.peers.changed = newRollCall(deadline, []op.Key{{3}}, nil), true
	if again := h.reviewPeers(start); again.IsZero() || again.After(deadline) {
		t.Errorf("the step next reviews its peers at %v, though a review is due at %v", again, deadline)
	}
}

func TestACopyWaitsTenSecondsForTheAbsentPeersOfTwoWorkingMembers(t *testing.T) {
	working := func(k byte) engine.PeerStatus {
		return engine.PeerStatus{Key: op.Key{k}, Member: true, CaughtUp: true, Absence: wire.MaxAbsence}
	}
	r := started(true)
	for second := range 17 {
		peers := []engine.PeerStatus{working(1), working(2)}
		if second == 5 { // The wait begins again when the second member is back.
			peers = peers[:1]
		}
		if r.review(after(second), peers, 0, nil); r.holdsBack() != (second < 16) {
			t.Errorf("after %d s it holds back: %t", second, r.holdsBack())
		}
	}
}
