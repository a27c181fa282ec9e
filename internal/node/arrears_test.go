package node

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

func TestABacklogCountsAsArrivingUntilItIsSaved(t *testing.T) {
	var u unsavedBacklogs
	u.review([]op.Key{{1}}, 5, 5)
	if u.review(nil, 9, 5); len(u.members()) != 1 {
		t.Error("the member is forgotten before its last operations are saved")
	}
	if u.review(nil, 20, 9); len(u.members()) != 0 {
		t.Error("later operations keep the member excused")
	}
}

func TestAMemberIsAskedForItsHeadsAgainOnceItsBacklogHasStoppedGrowing(t *testing.T) {
	var a arrears
	now, peer := time.Unix(1, 0), engine.PeerStatus{Member: true, CaughtUp: true}
	asksIn := func(seconds, writesEach int) (asks int) {
		for range seconds {
			now, peer.Behind = now.Add(time.Second), peer.Behind+writesEach
			if a.review(now, []engine.PeerStatus{peer}, 0); len(a.toAsk) > 0 {
				asks++
				peer.Statement, peer.Statements = coverage.Statement{Parts: make([]coverage.Part, 1)}, peer.Statements+1
			}
		}
		return asks
	}
	if asks := asksIn(10, 20); asks != 1 {
		t.Errorf("it is asked %d times while it writes", asks)
	}
	if asks := asksIn(10, 0); asks != 1 {
		t.Errorf("it is asked %d times afterwards", asks)
	}
}
