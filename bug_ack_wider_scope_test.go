package tidewatch_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A peer first acknowledges the root and north, and later follows south too, and saves the write there.
func TestBugAnAcknowledgementCountsWhenOnlyItsScopeHasGrown(t *testing.T) {
	knownbug.Expect(t, "ack-wider-scope")
	c := newCounty(t)
	laptop, dir := c.enrol("lead", "*", "north")
	write := *must(addTask(t, c.hub, "south", "second")).Op
	last := *must(addTask(t, c.hub, "north", "second")).Op
	if !widerAckSoon(30*time.Second, func() bool { return len(must(c.hub.Op(t.Context(), last)).AckedBy) > 0 }) {
		t.Fatal("the laptop never acknowledged north")
	}

	must(0, laptop.Close())
	laptop = c.open(dir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs})
	must(laptop.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{write}}))
	if !widerAckSoon(15*time.Second, func() bool { return must(c.hub.Status()).Unacknowledged == 0 }) {
		t.Errorf("the laptop has saved all, and yet %d writes are unacknowledged, and acked_by is %v",
			must(c.hub.Status()).Unacknowledged, must(c.hub.Op(t.Context(), write)).AckedBy)
	}
}

// widerAckSoon reports whether something comes about within that time.
func widerAckSoon(limit time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
