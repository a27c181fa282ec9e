package judge

import (
	"net/http"
	"testing"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/record"
)

// Replica 0 starts at 100, and answers unsynced at 200.
func TestOnlyTheLossOfEveryPeerExcusesAnEarlyUnsyncedRead(t *testing.T) {
	start := func(at int64) record.Event { return record.Event{Kind: record.Start, End: at} }
	stop := func(at int64) record.Event { return record.Event{Kind: record.Stop, End: at} }
	read := record.Event{Kind: record.Read, Status: http.StatusOK, Begin: 20, End: 21}
	var (
		serving    = []record.Event{start(10), read}
		stopped    = []record.Event{start(10), read, stop(150)}
		down       = []record.Event{start(10), read, stop(50)}
		stopsLater = []record.Event{start(10), read, stop(250)}
		catchingUp = []record.Event{start(10), read, stop(50), start(90)}
	)
	for _, c := range []struct {
		name    string
		groups  bool
		peers   [][]record.Event
		excused bool
	}{
		{"the only peer is stopped", false, [][]record.Event{stopped}, true},
		{"the only peer is stopped after the answer", false, [][]record.Event{stopsLater}, false},
		{"the only peer is catching up", false, [][]record.Event{catchingUp}, false},
		{"both are stopped", false, [][]record.Event{stopped, stopped}, true},
		{"one is stopped, and one serves", false, [][]record.Event{stopped, serving}, false},
		{"one is stopped, and one was never reached", false, [][]record.Event{stopped, down}, false},
		{"one is stopped, and one is catching up", false, [][]record.Event{stopped, catchingUp}, true},
		{"the peer in its group is stopped", true, [][]record.Event{serving, stopped, serving}, true},
		{"those of the other group are stopped", true, [][]record.Event{stopped, serving, stopped}, false},
	} {
		records := append([][]record.Event{{start(100)}}, c.peers...)
		j := &judge{world: app.NewWorld(1, len(records), c.groups), records: records}
		if got := j.lostEveryPeer(0, 100, 200); got != c.excused {
			t.Errorf("%s: the read is excused: %v", c.name, got)
		}
	}
}
