package judge

import (
	"testing"

	"tidewatch.example/tidewatch/check/record"
)

// Replica 0 starts at 100, and puts off a read at 200.
func TestOnlyARestoredReplicaMayWaitForAPausedPeer(t *testing.T) {
	fault := func(name string, begin, end int64) record.Event {
		return record.Event{Kind: record.Fault, Name: name, Begin: begin, End: end}
	}
	start, emptied, paused := record.Event{Kind: record.Start, End: 100}, fault(record.EmptyDisk, 80, 90), fault(record.Pause, 150, 250)
	for _, c := range []struct {
		name      string
		own, peer []record.Event
		excused   bool
	}{
		{"its peer is paused", []record.Event{emptied, start}, []record.Event{start, paused}, true},
		{"the pause is over", []record.Event{emptied, start}, []record.Event{start, fault(record.Pause, 150, 190)}, false},
		{"it is paused itself", []record.Event{emptied, start, paused}, []record.Event{start}, false},
		{"its disk is intact", []record.Event{start}, []record.Event{start, paused}, false},
	} {
		j := &judge{records: [][]record.Event{c.own, c.peer}}
		read := &record.Event{Kind: record.Read, Name: "the folder is a copy or has been restored", Begin: 200, End: 201}
		if got := j.waitsForAnAbsentPeer(0, read); got != c.excused {
			t.Errorf("%s: the read is excused: %v", c.name, got)
		}
	}
}
