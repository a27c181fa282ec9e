package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// submittedRevocation has a device that has no link submit the founder's proposal to revoke a thief in south.
func submittedRevocation(t *testing.T, c *county, db *tidewatch.DB) tidewatch.ID {
	thief := must(tidewatch.DeviceKey(t.TempDir()))
	granted := must(c.hub.Grant(t.Context(), tidewatch.Grant{Key: thief, Role: "volunteer", Scope: "south"}))
	must(db.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*granted.Op}}))
	proposal := must(c.hub.Propose(t.Context(), tidewatch.Action{Revoke: &tidewatch.Revocation{Key: thief}}))
	must(0, db.Pause())
	return *must(db.Submit(t.Context(), proposal.File)).Op
}

func TestBugASubmittedProposalCountsAsUnacknowledged(t *testing.T) {
	knownbug.Expect(t, "submitted-proposal-counts-as-acknowledged")
	c := newCounty(t)
	laptop, _ := c.enrol("steward", "*")
	submittedRevocation(t, c, laptop)
	if s := must(laptop.Status()); s.Unacknowledged == 0 {
		t.Error("the status says that no write is on this device alone, and the revocation is")
	}
}

func TestBugADropKeepsTheOnlyCopyOfASubmittedRevocation(t *testing.T) {
	knownbug.Expect(t, "submitted-proposal-counts-as-acknowledged")
	c := newCounty(t)
	laptop, dir := c.enrol("steward", "*")
	revocation := submittedRevocation(t, c, laptop)
	must(0, laptop.Close())
	laptop = c.open(dir, tidewatch.Options{Follow: []string{"north"}, Offline: true})
	err := laptop.DropGroup(t.Context(), "south")
	if second(laptop.Op(t.Context(), revocation)) != nil && second(c.hub.Op(t.Context(), revocation)) != nil {
		t.Errorf("the drop gave %v, and the revocation is on no device now", err)
	}
}
