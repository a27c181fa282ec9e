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

func TestDoubt(t *testing.T) {
	const never = time.Hour
	type peers = []engine.PeerStatus
	north := wire.Scope{Groups: []string{"north"}}
	member := func(k byte, doubt, rounds int) engine.PeerStatus {
		return engine.PeerStatus{Key: op.Key{k}, Member: true, CaughtUp: true, CaughtUpIn: north, Doubt: doubt, Rounds: rounds}
	}
	outsider := engine.PeerStatus{Key: op.Key{1}, Member: true, CaughtUp: true}
	waitingCopy, forgotten := member(1, wire.MaxDoubt, wire.MaxRounds), limit.PeerMemory+time.Minute
	for name, test := range map[string]struct {
		isCopy bool
		peers  peers // It remembers the keys 1 and 2.
		sure   time.Duration
	}{
		"nobody":                                 {sure: never},
		"a stranger":                             {peers: peers{{Key: op.Key{3}, CaughtUp: true, CaughtUpIn: north}}, sure: never},
		"a member who is sure":                   {peers: peers{member(3, 0, 0)}},
		"one of another group":                   {peers: peers{outsider}, sure: forgotten},
		"one who has given up":                   {peers: peers{member(1, wire.MaxDoubt, 0)}, sure: forgotten},
		"two who have given up":                  {peers: peers{member(1, wire.MaxDoubt, 0), member(3, wire.MaxDoubt, 0)}},
		"a copy that is waiting":                 {peers: peers{waitingCopy}, sure: never},
		"a copy has both its peers":              {isCopy: true, peers: peers{member(1, 0, 0), member(2, wire.MaxDoubt, 0)}},
		"a copy has both, and both are in doubt": {isCopy: true, peers: peers{member(1, wire.MaxDoubt, 0), member(2, 5, 0)}, sure: never},
		"a copy has two who wait only for it":    {isCopy: true, peers: peers{member(1, wire.MaxDoubt-1, 0), member(3, wire.MaxDoubt-1, 0)}, sure: forgotten},
		"a copy has one who waits only for it":   {isCopy: true, peers: peers{member(1, wire.MaxDoubt-1, 0)}, sure: never},
		"a copy has one of them":                 {isCopy: true, peers: peers{member(1, 0, 0)}, sure: never},
		"a copy has one, and another member":     {isCopy: true, peers: peers{member(1, 0, 0), member(3, 0, 0)}, sure: time.Minute},
	} {
		d := doubt{level: wire.MaxDoubt, remembered: []op.Key{{1}, {2}}, isCopy: test.isCopy}
		var elapsed time.Duration
		for ; elapsed < never; elapsed += time.Minute {
			d.review(time.Unix(1e9, 0).Add(elapsed), test.peers, 0, north.Groups)
			if d.level == 0 {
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
	line := make([]doubt, wire.MaxDoubt)
	for i := range line {
		line[i].level = wire.MaxDoubt
	}
	for step := range reachedAt + 2*wire.MaxDoubt {
		heard := slices.Clone(line)
		for i := range line {
			var peers []engine.PeerStatus
			for _, j := range []int{i - 1, i + 1} {
				if j >= 0 && j < len(line) {
					peers = append(peers, engine.PeerStatus{Key: op.Key{byte(j)}, Member: true, CaughtUp: true, Rounds: wire.MaxRounds, Doubt: heard[j].level})
				}
			}
			line[i].review(time.Unix(1e9, 0), peers, oneIf(i == 0 && step < reachedAt), nil)
			if line[i].level == 0 && step < reachedAt {
				t.Fatalf("replica %d is sure after %d steps", i, step)
			}
		}
	}
	if slices.ContainsFunc(line, func(d doubt) bool { return d.level > 0 }) {
		t.Errorf("some are still in doubt: %v", line)
	}
}

// A hub has restarted, and misses a phone. Its only company is another phone, which has been restored and waits for the hub to be sure.
func TestARestoredDeviceAndItsOnlyPeerDoNotWaitForEachOtherForEver(t *testing.T) {
	hub := doubt{level: wire.MaxDoubt, remembered: []op.Key{{1}, {3}}}
	phone := doubt{level: wire.MaxDoubt, isCopy: true}
	var elapsed time.Duration
	for ; phone.level > 0 && elapsed < time.Hour; elapsed += time.Second {
		now := time.Unix(1e9, 0).Add(elapsed)
		hub.review(now, []engine.PeerStatus{{Key: op.Key{1}, Member: true, CaughtUp: true, Rounds: wire.MaxRounds, Doubt: phone.level}}, 0, nil)
		phone.review(now, []engine.PeerStatus{{Key: op.Key{2}, Member: true, CaughtUp: true, Doubt: hub.level}}, 0, nil)
	}
	if elapsed < limit.PeerMemory || elapsed > limit.PeerMemory+time.Minute {
		t.Errorf("the phone waits for %s, want as long as an absent peer is remembered", elapsed)
	}
}

func TestAnIdleReplicaReviewsItsDoubtWhenThatIsDue(t *testing.T) {
	h := newDatabase(t)
	h.mu.Lock()
	defer h.mu.Unlock()
	start, d := time.Now(), doubt{level: wire.MaxDoubt, remembered: []op.Key{{3}}}
	peers := []engine.PeerStatus{{Key: op.Key{1}, Member: true, CaughtUp: true, Doubt: wire.MaxDoubt}}
	d.review(start, peers, 0, nil)
	due := d.due
	d.review(due, peers, 0, nil)
	if d.level > 0 || !d.due.IsZero() {
		t.Errorf("at %v it is still in doubt: %+v", due, d)
	}

	h.catchUp.doubt, h.peers.changed = doubt{due: start}, true
	if again := h.reviewPeers(start.Add(time.Second)); again.IsZero() || again.After(start.Add(time.Second)) {
		t.Errorf("the next review is at %v, though one was due at %v", again, start)
	}
}
