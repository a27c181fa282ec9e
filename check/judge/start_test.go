package judge

import (
	"net/http"
	"testing"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/record"
)

// Replica 0 starts at 100, and answers unsynced at 200.
func TestNoEarlyUnsyncedReadIsExcusedWhileAPeerIsDown(t *testing.T) {
	start := func(at int64) record.Event { return record.Event{Kind: record.Start, End: at} }
	stop := func(at int64) record.Event { return record.Event{Kind: record.Stop, End: at} }
	read := record.Event{Kind: record.Read, Status: http.StatusOK, Begin: 20, End: 21}
	var (
		serving     = []record.Event{start(10), read}
		stopped     = []record.Event{start(10), read, stop(150)}
		down        = []record.Event{start(10), read, stop(50)}
		startsLater = []record.Event{start(10), read, stop(50), start(250)}
		catchingUp  = []record.Event{start(10), read, stop(50), start(90)}
	)
	for _, c := range []struct {
		name    string
		groups  bool
		known   int
		peers   [][]record.Event
		excused bool
	}{
		{"the only peer is stopped", false, 1, [][]record.Event{stopped}, true},
		{"the only peer is down", false, 1, [][]record.Event{down}, false},
		{"one is stopped, and one was never reached", false, 2, [][]record.Event{stopped, down}, false},
		{"one serves, and one starts after the answer", false, 2, [][]record.Event{serving, startsLater}, false},
		{"one is stopped, and one is catching up", false, 2, [][]record.Event{stopped, catchingUp}, true},
		{"it may not know the one that is down", false, 1, [][]record.Event{serving, down}, true},
		{"it knows one, and both are down", false, 1, [][]record.Event{down, down}, false},
		{"the peer in its group is down", true, 3, [][]record.Event{serving, down, serving}, false},
		{"those of the other group are down", true, 3, [][]record.Event{down, serving, down}, true},
	} {
		records := append([][]record.Event{{start(100)}}, c.peers...)
		j := &judge{world: app.NewWorldUnder(2, 1, len(records), c.groups), records: records}
		if got := j.mayHaveHeardPeers(0, &record.Event{End: 100, Count: c.known}, 200); got != c.excused {
			t.Errorf("%s: the read is excused: %v", c.name, got)
		}
	}
}
