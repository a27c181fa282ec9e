package tidewatch_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The founder's write in south has been acknowledged by one laptop. The laptop drops south, and they meet
// again, so the founder can see that the laptop no longer follows it. Then the founder drops south too.
func TestBugTwoDropsDoNotDeleteEveryCopyOfAWrite(t *testing.T) {
	knownbug.Expect(t, "two-drops")
	c := newCounty(t)
	laptop, laptopDir := c.enrol("lead", "*")
	writer, writerDir := c.enrol("lead", "*")
	must(0, c.hub.Close()) // The only other hub is away.
	must(0, writer.AddPeer(must(laptop.Status()).Addrs[0]))
	write := *must(addTask(t, writer, "south", "evacuate")).Op
	if !twoDropsSoon(30*time.Second, func() bool { return must(writer.Status()).Unacknowledged == 0 }) {
		t.Fatal("the laptop never acknowledged the write")
	}

	must(0, laptop.Close())
	laptop = c.open(laptopDir, tidewatch.Options{Follow: []string{"north"}, Offline: true})
	if err := laptop.DropGroup(t.Context(), "south"); err != nil {
		t.Skipf("the laptop keeps what it has acknowledged: %v", err)
	}
	must(0, laptop.Resume())
	must(0, writer.Close())
	writer = c.open(writerDir, tidewatch.Options{Follow: []string{"north"}, Peers: must(laptop.Status()).Addrs})
	if !twoDropsSoon(30*time.Second, func() bool { return must(writer.Status()).Synced }) {
		t.Fatal("the two never met again")
	}

	ackedBy := must(writer.Op(t.Context(), write)).AckedBy
	dropErr := writer.DropGroup(t.Context(), "south")
	if second(laptop.Op(t.Context(), write)) != nil && second(writer.Op(t.Context(), write)) != nil {
		t.Errorf("the write is on no device now; before the last drop (%v) it was said to be saved by %v", dropErr, ackedBy)
	}
}

// twoDropsSoon reports whether something comes about within that time.
func twoDropsSoon(limit time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
