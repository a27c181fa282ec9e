package members_test

import (
	"errors"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

const clerksWhoApproveOthers = `CREATE ROLE lead GRANTED BY founder; CREATE ROLE clerk GRANTED BY lead REPLACEABLE;
	CREATE TABLE approvals (org TEXT, who TEXT, PRIMARY KEY (org, who));
	CREATE POLICY approve ON approvals USING (who <> author() AND has_role('clerk', org));`

// grantsOfTwoIdentities gives a new key one grant in another key's place, and one as itself.
func grantsOfTwoIdentities(t *testing.T) (asHeir, asItself tidewatch.Grant) {
	first, heir := must(tidewatch.DeviceKey(t.TempDir())), must(tidewatch.DeviceKey(t.TempDir()))
	return tidewatch.Grant{Key: heir, Role: "clerk", Scope: "north", Replaces: first}, tidewatch.Grant{Key: heir, Role: "clerk", Scope: "south"}
}

func wantOneIdentity(t *testing.T, db *tidewatch.DB, device tidewatch.Key) {
	t.Helper()
	const sql = `SELECT DISTINCT coalesce(acts_as, key) FROM tidewatch_grants WHERE key = ? AND status = 'live'`
	if identities := must(db.Query(t.Context(), sql, device)).Rows; len(identities) > 1 {
		t.Errorf("the device's live grants have it act as %v", identities)
	}
}

func TestBugOneRequestWithMixedGrantsGivesADeviceTwoIdentities(t *testing.T) {
	knownbug.Expect(t, "device-gets-two-identities")
	founder := acceptance.Found(t, clerksWhoApproveOthers)
	asHeir, asItself := grantsOfTwoIdentities(t)
	if _, err := founder.Grant(t.Context(), asHeir, asItself); !errors.Is(err, tidewatch.ErrForbidden) {
		must(0, err)
	}
	wantOneIdentity(t, founder, asHeir.Key)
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
