package catchup_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Two members were cut off when the phone wrote. The hub, which has that write, is away when the phone's copy starts.
func TestBugACopyAnswersWithoutAWriteThatOnlyAnAbsentPeerHas(t *testing.T) {
	knownbug.Expect(t, "absent-peer-outweighed")
	c := NewCounty(t)
	phone, dir := c.Enrol("lead", "*")
	one, _ := c.Enrol("lead", "*")
	other, _ := c.Enrol("lead", "*")
	earlier := must(AddTask(t, phone, "north", "earlier"))
	Eventually(t, "the hub acknowledges a write", func() bool { return len(must(phone.Op(t.Context(), *earlier.Op)).AckedBy) > 0 })
	Await(t, one, earlier)
	Await(t, other, earlier)
	must(0, errors.Join(phone.Close(), one.Pause(), other.Pause()))
	backup := BackUp(t, dir)
	phone = c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	must(0, phone.Ready(t.Context()))
	own := must(AddTask(t, phone, "north", "own"))
	Await(t, c.Hub, own)
	must(0, errors.Join(phone.Close(), c.Hub.Pause(), one.Resume(), other.Resume()))

	phone = c.Open(backup, tidewatch.Options{Copied: true, Peers: slices.Concat(must(one.Status()).Addrs, must(other.Status()).Addrs)})
	ctx, cancel := context.WithTimeout(t.Context(), Convergence)
	defer cancel()
	if phone.Ready(ctx) == nil && second(phone.Op(t.Context(), *own.Op)) != nil {
		t.Fatalf("the copy answers without its own acknowledged write, and synced is %t", must(phone.Status()).Synced)
	}
}
