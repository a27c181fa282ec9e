package tidewatch_test

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The restored folder gets both writes in the hub's order, which has the winner first.
func TestBugARestoredDeviceIsNotToldOfAnOverwrite(t *testing.T) {
	knownbug.Expect(t, "restored-replay-lacks-overwrite")
	hub, device, restore := aDeviceWithABackup(t)
	mine := must(device.Exec(t.Context(), `UPDATE t SET a = 'mine'`)).Op
	time.Sleep(5 * time.Millisecond) // so that the clocks tell the writes apart
	winner := must(hub.Exec(t.Context(), `UPDATE t SET a = 'theirs'`)).Op
	carry(t, device, hub)
	want := [][2]tidewatch.ID{{*mine, *winner}}
	if heard := overwrites(t, restore(), 0); !slices.Equal(heard, want) {
		t.Errorf("heard of %v, want %v", heard, want)
	}
}
