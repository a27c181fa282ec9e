package members_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func wantOneIdentity(t *testing.T, db *tidewatch.DB, device tidewatch.Key) {
	t.Helper()
	const sql = `SELECT DISTINCT coalesce(acts_as, key) FROM tidewatch_grants WHERE key = ? AND status = 'live'`
	if identities := must(db.Query(t.Context(), sql, device)).Rows; len(identities) > 1 {
		t.Errorf("the device's live grants have it act as %v", identities)
	}
}

func TestBugGrantersWhoAreApartGiveADeviceTwoIdentities(t *testing.T) {
	knownbug.Expect(t, "device-gets-two-identities")
	founder, dir := acceptance.Found(t, clerksWhoApproveOthers), t.TempDir()
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(dir)), Role: "lead", Scope: "*"}))
	lead := must(tidewatch.Open(dir, tidewatch.Options{DB: must(founder.Status()).DB, Offline: true}))
	defer lead.Close()
	acceptance.Carry(t, founder, lead)

	asHeir, asItself := grantsOfTwoIdentities(t)
	must(founder.Grant(t.Context(), asHeir))
	must(lead.Grant(t.Context(), asItself))
	acceptance.Carry(t, lead, founder)
	wantOneIdentity(t, founder, asHeir.Key)
}

func TestBugTwoRequestsThatEachReplaceAKeyGiveADeviceTwoIdentities(t *testing.T) {
	knownbug.Expect(t, "device-gets-two-identities")
	founder := acceptance.Found(t, clerksWhoApproveOthers)
	asHeir, asAnother := grantsOfTwoIdentities(t)
	asAnother.Replaces = must(tidewatch.DeviceKey(t.TempDir()))
	must(founder.Grant(t.Context(), asHeir))
	_, _ = founder.Grant(t.Context(), asAnother) // A refusal would be a fix.
	wantOneIdentity(t, founder, asHeir.Key)
}
