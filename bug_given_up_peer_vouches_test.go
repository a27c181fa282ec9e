package tidewatch_test

import (
	"context"
	"errors"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A phone and its only peer come back from old disks, while the hub is away. The phone knows that it is a
// copy. The relay does not, so it gives up on the hub, and from then on counts as a device that was offline.
func TestBugAPeerThatHasGivenUpVouchesForACopy(t *testing.T) {
	knownbug.Expect(t, "given-up-peer-vouches")
	r := newRelayed(t)
	must(0, errors.Join(r.phone.Close(), r.relay.Close()))
	oldRelay, oldPhone := backUp(t, r.relayDir), backUp(t, r.phoneDir)
	r.relay = r.open(r.relayDir, tidewatch.Options{Peers: must(r.hub.Status()).Addrs})
	r.openPhone(r.phoneDir)
	must(0, r.phone.Ready(t.Context()))
	own := must(addTask(t, r.phone, "north", "own"))
	await(t, r.hub, own)
	must(0, errors.Join(r.phone.Close(), r.relay.Close(), r.hub.Close()))

	r.relay = r.open(oldRelay, tidewatch.Options{})
	must(0, r.relay.Ready(t.Context()))
	phone := r.open(oldPhone, tidewatch.Options{Copied: true, Peers: must(r.relay.Status()).Addrs})
	brief, cancel := context.WithTimeout(t.Context(), convergence)
	defer cancel()
	if phone.Ready(brief) == nil && second(phone.Op(t.Context(), *own.Op)) != nil {
		t.Errorf("the copy takes writes without its own acknowledged one, and synced is %t", must(phone.Status()).Synced)
	}
}
