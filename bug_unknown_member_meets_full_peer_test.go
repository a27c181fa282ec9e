package tidewatch_test

import (
	"bytes"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A coordinator with no network enrols a volunteer, who later finds a signal and dials the one address that
// everybody is given. That replica has not heard of the grant. In the control it has one slot to spare.
func TestBugAMemberWithANewGrantGetsInThroughABusyPeer(t *testing.T) {
	knownbug.Expect(t, "unknown-member-meets-full-peer")
	for name, callers := range map[string]int{"control": 17, "eighteen members": 18} {
		t.Run(name, func(t *testing.T) {
			ctx, dir, fieldDir := t.Context(), t.TempDir(), t.TempDir()
			id := must(tidewatch.Init(dir, examples.Flood))
			hq := onLoopback(t, dir, tidewatch.Options{})
			addrs := must(hq.Status()).Addrs
			must(hq.Grant(ctx, tidewatch.Grant{Key: must(tidewatch.DeviceKey(fieldDir)), Role: "coordinator", Scope: "north"}))
			carry := func(from, to *tidewatch.DB) {
				var file bytes.Buffer
				must(0, from.Export(ctx, &file, tidewatch.Holdings{}))
				must(to.Import(ctx, &file, 0, nil))
			}
			coordinator := onLoopback(t, fieldDir, tidewatch.Options{DB: id, Offline: true})
			carry(hq, coordinator)
			for range callers {
				dir := t.TempDir()
				must(hq.Grant(ctx, tidewatch.Grant{Key: must(tidewatch.DeviceKey(dir)), Role: "volunteer", Scope: "south"}))
				must(0, onLoopback(t, dir, tidewatch.Options{DB: id, Peers: addrs, NoDiscovery: true}).Ready(ctx))
			}

			phone := onLoopback(t, t.TempDir(), tidewatch.Options{DB: id, Offline: true})
			granted := must(coordinator.Grant(ctx, tidewatch.Grant{Key: phone.Key(), Role: "volunteer", Scope: "north"}))
			carry(coordinator, phone)
			must(0, phone.AddPeer(addrs[0]))
			must(0, phone.Resume())
			for began := time.Now(); second(hq.Op(ctx, *granted.Op)) != nil; time.Sleep(50 * time.Millisecond) {
				if time.Since(began) > 35*time.Second {
					t.Fatalf("after 35 s the volunteer has %d peers, and its grant has reached nobody", len(must(phone.Status()).Peers))
				}
			}
		})
	}
}
