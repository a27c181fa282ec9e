package tidewatch_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Two members were cut off when the phone wrote. The hub, which has that write, is away when the phone's copy starts.
func TestBugACopyAnswersWithoutAWriteThatOnlyAnAbsentPeerHas(t *testing.T) {
	knownbug.Expect(t, "absent-peer-outweighed")
	c := newCounty(t)
	phone, dir := c.enrol("lead", "*")
	one, _ := c.enrol("lead", "*")
	other, _ := c.enrol("lead", "*")
	earlier := must(addTask(t, phone, "north", "earlier"))
	eventually(t, "the hub acknowledges a write", func() bool { return len(must(phone.Op(t.Context(), *earlier.Op)).AckedBy) > 0 })
	await(t, one, earlier)
	await(t, other, earlier)
	must(0, errors.Join(phone.Close(), one.Pause(), other.Pause()))
	backup := backUp(t, dir)
	phone = c.open(dir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs})
	must(0, phone.Ready(t.Context()))
	own := must(addTask(t, phone, "north", "own"))
	await(t, c.hub, own)
	must(0, errors.Join(phone.Close(), c.hub.Pause(), one.Resume(), other.Resume()))

	phone = c.open(backup, tidewatch.Options{Copied: true, Peers: slices.Concat(must(one.Status()).Addrs, must(other.Status()).Addrs)})
	ctx, cancel := context.WithTimeout(t.Context(), convergence)
	defer cancel()
	if phone.Ready(ctx) == nil && second(phone.Op(t.Context(), *own.Op)) != nil {
		t.Fatalf("the copy answers without its own acknowledged write, and synced is %t", must(phone.Status()).Synced)
	}
}
