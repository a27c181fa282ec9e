package tidewatch_test

import (
	"errors"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// spcaLoneFounder is a founder's device that has never had a peer.
func spcaLoneFounder(t *testing.T) *tidewatch.DB {
	dir := t.TempDir()
	must(tidewatch.Init(dir, examples.Flood))
	db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
	t.Cleanup(func() { db.Close() })
	return db
}

// An operation that this device has saved, and that no peer has, must be counted as unacknowledged.
// "tidewatch sync" stops, and reports success, when that count is zero.
func TestBugASubmittedProposalIsUnacknowledgedUntilAPeerHasIt(t *testing.T) {
	knownbug.Expect(t, "submitted-proposal-counts-as-acknowledged")
	for _, how := range []string{"control: directly", "by a proposal"} {
		t.Run(how, func(t *testing.T) {
			db := spcaLoneFounder(t)
			thief := must(tidewatch.DeviceKey(t.TempDir()))
			must(db.Grant(t.Context(), tidewatch.Grant{Key: thief, Role: "steward", Scope: "*"}))
			before := must(db.Status()).Unacknowledged

			revoke := tidewatch.Action{Revoke: &tidewatch.Revocation{Key: thief}}
			if how == "by a proposal" {
				must(db.Submit(t.Context(), must(db.Propose(t.Context(), revoke)).File))
			} else {
				must(db.Do(t.Context(), revoke))
			}
			if after := must(db.Status()).Unacknowledged; after != before+1 {
				t.Errorf("the revocation is on this device alone, and unacknowledged went from %d to %d", before, after)
			}
		})
	}
}

// Dropping a group is refused while one of the device's writes there has reached no peer.
func TestBugADropDoesNotDeleteTheOnlyCopyOfASubmittedProposal(t *testing.T) {
	knownbug.Expect(t, "submitted-proposal-counts-as-acknowledged")
	for _, how := range []string{"control: directly", "by a proposal"} {
		t.Run(how, func(t *testing.T) {
			c := newCounty(t)
			thief := must(tidewatch.DeviceKey(t.TempDir()))
			c.grant(thief, "volunteer", "south")
			laptop, dir := c.enrol("lead", "*")
			must(0, laptop.Pause())

			revoke := tidewatch.Action{Revoke: &tidewatch.Revocation{Key: thief}}
			var saved tidewatch.Result
			if how == "by a proposal" {
				saved = must(laptop.Submit(t.Context(), must(c.hub.Propose(t.Context(), revoke)).File))
			} else {
				saved = must(laptop.Do(t.Context(), revoke))
			}
			must(0, laptop.Close())

			laptop = c.open(dir, tidewatch.Options{Offline: true, Follow: []string{"north"}})
			err := laptop.DropGroup(t.Context(), "south")
			must(0, laptop.Ready(t.Context()))
			if _, lookup := laptop.Op(t.Context(), *saved.Op); errors.Is(lookup, tidewatch.ErrNotFound) {
				t.Errorf("the drop gave %v, and the saved revocation is now on no device", err)
			}
		})
	}
}
