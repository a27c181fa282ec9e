package members_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/local"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

func unacceptedGrants(db *tidewatch.DB) []tidewatch.Alert {
	return slices.DeleteFunc(must(db.Status()).Alerts, func(a tidewatch.Alert) bool { return a.Kind != "unaccepted_grant" })
}

const openShelter = `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', random(), 'Pier', 1, 2, 3)`

// A folder of an earlier build has no record of choices. Its device keeps the grants that it holds, and asks about later ones.
func TestAnUpgradeAcceptsOnlyTheGrantsThatAreHeldThen(t *testing.T) {
	ctx, dir := t.Context(), t.TempDir()
	founder, ticket := newInviter(t, t.TempDir())
	offline := tidewatch.Options{DB: ticket.DB, Offline: true}
	vera, lead := onLoopback(t, dir, offline), onLoopback(t, t.TempDir(), offline)
	must(founder.Grant(ctx, tidewatch.Grant{Key: vera.Key(), Role: "volunteer", Scope: "north"}, tidewatch.Grant{Key: lead.Key(), Role: "lead", Scope: "*"}))
	Carry(t, founder, lead)
	must(lead.Grant(ctx, tidewatch.Grant{Key: vera.Key(), Role: "coordinator", Scope: "north"}))
	Carry(t, lead, vera)
	must(0, vera.Close())
	journal := must(local.Open(must(disk.Dir(dir)), local.Options{}))
	must(0, errors.Join(journal.Put("choices", nil), journal.Close()))

	vera = onLoopback(t, dir, offline)
	later := *must(lead.Grant(ctx, tidewatch.Grant{Key: vera.Key(), Role: "coordinator", Scope: "south"})).Op
	Carry(t, lead, vera)
	must(0, vera.Close())
	vera = onLoopback(t, dir, offline)
	if alerts := unacceptedGrants(vera); len(alerts) != 1 || alerts[0].Op != later {
		t.Errorf("the alerts are %v", alerts)
	}
	must(vera.Exec(ctx, openShelter))
}

func TestAPromotionByANewGranterWaitsUntilItIsAccepted(t *testing.T) {
	ctx, dir := t.Context(), t.TempDir()
	founder, ticket := newInviter(t, t.TempDir())
	offline := tidewatch.Options{DB: ticket.DB, Offline: true}
	vera, lead := onLoopback(t, dir, offline), onLoopback(t, t.TempDir(), offline)
	must(founder.Grant(ctx, tidewatch.Grant{Key: vera.Key(), Role: "volunteer", Scope: "north"}, tidewatch.Grant{Key: lead.Key(), Role: "lead", Scope: "north"}))
	Carry(t, founder, lead)
	promotion := *must(lead.Grant(ctx, tidewatch.Grant{Key: vera.Key(), Role: "coordinator", Scope: "north"})).Op
	Carry(t, lead, vera)
	restart := func() {
		must(0, vera.Close())
		vera = onLoopback(t, dir, offline)
	}
	restart() // A start is no upgrade.

	command := "tidewatch accept " + promotion.Short()
	_, err := vera.Exec(ctx, openShelter)
	WantCode(t, tidewatch.ErrForbidden, err)
	if alerts := unacceptedGrants(vera); !strings.Contains(err.Error(), command) || len(alerts) != 1 || alerts[0].Command != command || alerts[0].Op != promotion {
		t.Fatalf("the refusal is %q, and the alerts are %v", err, alerts)
	}
	WantCode(t, tidewatch.ErrNotFound, lead.Accept(ctx, promotion))

	must(0, vera.Accept(ctx, promotion))
	if alerts := unacceptedGrants(vera); len(alerts) > 0 {
		t.Errorf("after the acceptance, the alerts are %v", alerts)
	}
	restart()
	must(vera.Exec(ctx, openShelter))
}
