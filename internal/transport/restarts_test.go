package transport

import "testing"

func TestCongestionControlStartsAfreshOnlyUnderLiveTraffic(t *testing.T) {
	var r restarts
	var sent uint64
	for _, tick := range []struct {
		name          string
		bytes, queued int
		isBacklog     bool
		want          bool
	}{
		{name: "idle", bytes: idleBytes / 2},
		{name: "a trickle adds up", bytes: idleBytes / 2, want: true},
		{name: "a feeder at the peak", bytes: 3 << 20, want: true},
		{name: "and at the next tick", bytes: 3 << 20, want: true},
		{name: "a backlog on a narrow line", bytes: 1 << 20, isBacklog: true},
		{name: "a queue", bytes: 1 << 20, queued: 1},
		{name: "too much to be live", bytes: 2 * liveBytes},
		{name: "after the bulk", want: true},
		{name: "idle again"},
	} {
		if tick.isBacklog {
			r.noteBulk()
		}
		sent += uint64(tick.bytes)
		if got := r.isDue(sent, tick.queued); got != tick.want {
			t.Errorf("%s: a restart is due: %t", tick.name, got)
		}
	}
}
