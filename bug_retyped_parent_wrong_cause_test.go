package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/guarantees.md: "Revoking the thief who deleted it brings them all back, even if someone has typed
// the parent in again meanwhile."
//
// The insert names as its cause the operation that the fold blames for the row's absence. If the thief's
// delete was folded in one step with other writes to that row, the blame falls on an operation that stays
// in force. The children then stay hidden for good, on every replica.
func TestBugARetypedParentKeepsItsChildrenHiddenAfterTheRevocation(t *testing.T) {
	knownbug.Expect(t, "retyped-parent-wrong-cause")
	const (
		open     = `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'gym', 'Gym', 0, 0, 100)`
		stock    = `INSERT INTO supplies (org, shelter_org, shelter, item, quantity) VALUES ('north', 'north', 'gym', 'water', 40)`
		remove   = `DELETE FROM shelters`
		supplies = `SELECT item, quantity FROM supplies => [["water" 40]]`
	)
	revoke := func(t *testing.T, founder, thief *tidewatch.DB) {
		must(founder.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
		must(0, founder.Ready(t.Context()))
	}
	// Each story leaves the shelter stocked, and returns the coordinator who will type it in again.
	for name, story := range map[string]func(t *testing.T, founder *tidewatch.DB) *tidewatch.DB{
		"control": func(t *testing.T, founder *tidewatch.DB) *tidewatch.DB {
			play(t, founder, open+"\n"+remove+"\n"+open+"\n"+stock)
			return wrongCauseCoordinator(t, founder)
		},
		"the coordinator was away since the shelter last closed": func(t *testing.T, founder *tidewatch.DB) *tidewatch.DB {
			play(t, founder, open+"\n"+remove)
			carol := wrongCauseCoordinator(t, founder)
			play(t, founder, open+"\n"+stock)
			return carol
		},
		"the coordinator was away while an earlier thief was revoked": func(t *testing.T, founder *tidewatch.DB) *tidewatch.DB {
			play(t, founder, open+"\n"+stock)
			carol, earlier := wrongCauseCoordinator(t, founder), wrongCauseCoordinator(t, founder)
			play(t, earlier, remove)
			exchange(t, founder, earlier)
			revoke(t, founder, earlier)
			return carol
		},
	} {
		t.Run(name, func(t *testing.T) {
			founder := found(t, examples.Flood)
			carol := story(t, founder)
			play(t, founder, supplies)

			thief := wrongCauseCoordinator(t, founder)
			play(t, thief, remove)
			exchange(t, founder, thief)
			exchange(t, founder, carol)
			play(t, carol, open)
			exchange(t, founder, carol)

			revoke(t, founder, thief)
			play(t, founder, supplies)
		})
	}
}

// wrongCauseCoordinator enrols another device, and gives it the history.
func wrongCauseCoordinator(t *testing.T, founder *tidewatch.DB) *tidewatch.DB {
	t.Helper()
	peer := must(tidewatch.Open(t.TempDir(), tidewatch.Options{Offline: true, DB: must(founder.Status()).DB}))
	t.Cleanup(func() { peer.Close() })
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: peer.Key(), Role: "coordinator", Scope: "north"}))
	exchange(t, founder, peer)
	return peer
}
