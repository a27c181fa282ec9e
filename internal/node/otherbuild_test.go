package node

import (
	"log/slog"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/node/alert"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

func TestOnlyTheLastPeerOfAnotherBuildIsReportedAndOnlyForAWhile(t *testing.T) {
	var older otherBuild
	now := time.Now()
	if got := older.addTo(alert.Report{}, now).Alerts; len(got) != 0 {
		t.Errorf("before any meeting, the alerts are %v", got)
	}
	for _, key := range []op.Key{{1}, {2}} {
		older.meet(now, key, engine.ErrOlderPeer, slog.New(slog.DiscardHandler))
	}
	if got := older.addTo(alert.Report{}, now).Alerts; len(got) != 1 || got[0].Kind != alert.OlderPeer || got[0].Key != (op.Key{2}) {
		t.Errorf("the alerts are %v", got)
	}
	older.meet(now, op.Key{3}, engine.ErrNewerPeer, slog.New(slog.DiscardHandler))
	if got := older.addTo(alert.Report{}, now).Alerts; len(got) != 1 || got[0].Kind != alert.NewerPeer || got[0].Key != (op.Key{3}) {
		t.Errorf("after a newer peer, the alerts are %v", got)
	}
	if got := older.addTo(alert.Report{}, now.Add(otherBuildMemory)).Alerts; len(got) != 0 {
		t.Errorf("long after, the alerts are %v", got)
	}
}
