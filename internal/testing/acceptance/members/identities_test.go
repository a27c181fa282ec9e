package members_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
)

const clerksWhoApproveOthers = `CREATE ROLE lead GRANTED BY founder; CREATE ROLE clerk GRANTED BY lead REPLACEABLE;
	CREATE TABLE approvals (org TEXT, who TEXT, PRIMARY KEY (org, who));
	CREATE POLICY approve ON approvals USING (who <> author() AND has_role('clerk', org));`

// grantsOfTwoIdentities gives a new key one grant in another key's place, and one as itself.
func grantsOfTwoIdentities(t *testing.T) (asHeir, asItself tidewatch.Grant) {
	first, heir := must(tidewatch.DeviceKey(t.TempDir())), must(tidewatch.DeviceKey(t.TempDir()))
	return tidewatch.Grant{Key: heir, Role: "clerk", Scope: "north", Replaces: first}, tidewatch.Grant{Key: heir, Role: "clerk", Scope: "south"}
}

func TestOneRequestGivesADeviceOneIdentity(t *testing.T) {
	t.Parallel()
	founder := acceptance.Found(t, clerksWhoApproveOthers)
	asHeir, asItself := grantsOfTwoIdentities(t)
	asAnother, asSame := asItself, asItself
	asAnother.Replaces, asSame.Replaces = must(tidewatch.DeviceKey(t.TempDir())), asHeir.Replaces
	for _, mixed := range [][]tidewatch.Grant{{asHeir, asItself}, {asItself, asHeir}, {asHeir, asAnother}} {
		_, err := founder.Grant(t.Context(), mixed...)
		acceptance.WantCode(t, tidewatch.ErrForbidden, err)
	}
	must(founder.Grant(t.Context(), asHeir, asSame))
}
