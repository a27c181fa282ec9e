package groups_test

import (
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/op"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

func TestAGroupsOldGrantsAreRenewedInTheRoot(t *testing.T) {
	c, ctx := NewOldCounty(t), t.Context()
	outsider, _ := c.Enrol("volunteer", "south")
	coordinator, dir := c.Enrol("coordinator", "north")
	phone, _ := c.Enrol("volunteer", "north")
	must(0, phone.Pause())
	stolen := must(tidewatch.DeviceKey(t.TempDir()))
	Await(t, coordinator, c.Grant(stolen, "volunteer", "north"))
	renewal := tidewatch.Action{RenewGroup: "north"}

	// A device that is behind would let the stolen key back in.
	must(0, coordinator.Pause())
	revocation := must(c.Hub.Revoke(ctx, tidewatch.Revocation{Key: stolen, KeepNone: true}))
	Eventually(t, "the coordinator is out of touch", func() bool { return !must(coordinator.Status()).Synced })
	WantCode(t, tidewatch.ErrCatchingUp, second(coordinator.Do(ctx, renewal)))
	must(0, coordinator.Close())
	coordinator = c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	Await(t, coordinator, revocation)
	Eventually(t, "the coordinator is synced", Follows(t, coordinator, "north"))
	WantCode(t, tidewatch.ErrForbidden, second(coordinator.Do(ctx, tidewatch.Action{RenewGroup: "south"})))
	WantCode(t, tidewatch.ErrNotFound, second(c.Hub.Do(ctx, tidewatch.Action{RenewGroup: "nowhere"})))

	position := must(coordinator.Status()).Position
	listed := must(coordinator.DryRun(ctx, renewal)).Grants
	if len(listed) != 1 || listed[0].Key != phone.Key() || listed[0].Status != "renewed" || must(coordinator.Status()).Position != position {
		t.Fatalf("the dry run lists %+v", listed)
	}
	renewed := must(coordinator.Do(ctx, renewal))
	if again := must(coordinator.Do(ctx, renewal)); again.Op != nil {
		t.Error("a second renewal has written something")
	}

	// The phone has heard of none of this, and meets only a volunteer of the south.
	Await(t, outsider, renewed)
	must(0, c.Hub.Close())
	must(0, coordinator.Close())
	Link(phone, outsider)
	Await(t, phone, renewed)
}

func TestAGrantDoesNotOpenAGroupThatDiffersOnlyInCase(t *testing.T) {
	c := NewCounty(t)
	volunteer := func(scope string) tidewatch.Grant {
		return tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "volunteer", Scope: scope}
	}
	_, err := c.Hub.Grant(t.Context(), volunteer("North"))
	WantCode(t, tidewatch.ErrBadRequest, err)
	if !strings.Contains(err.Error(), `grant it in "north"`) {
		t.Errorf("the refusal is %q", err)
	}
	WantCode(t, tidewatch.ErrBadRequest, second(c.Hub.Invite(t.Context(), tidewatch.Invitation{Role: "volunteer", Scope: "NORTH"})))
	WantCode(t, tidewatch.ErrBadRequest, second(c.Hub.Grant(t.Context(), volunteer("Östra"), volunteer("östra"))))
	must(c.Hub.Grant(t.Context(), volunteer("north"), volunteer("East"), volunteer("East")))
}

// The coordinator has seen its first revocation withdrawn, by a lead who had not seen the second.
func TestADeviceThatItsLogCannotConvinceIsToldByTheRefusal(t *testing.T) {
	c, ctx := NewCounty(t), t.Context()
	lead, _ := c.Enrol("lead", "north")
	phone, _ := c.Enrol("coordinator", "north")
	must(0, phone.Pause())
	first := must(c.Hub.Revoke(ctx, tidewatch.Revocation{Key: phone.Key(), KeepNone: true}))
	Await(t, lead, first)
	must(0, lead.Pause())
	secret := must(c.Hub.Exec(ctx, `INSERT INTO shelters VALUES ('north', 'hall', 'Hall', 50, 1, 100, 'open')`))
	again := must(c.Hub.Revoke(ctx, tidewatch.Revocation{Key: phone.Key(), KeepNone: true}))
	must(lead.Do(ctx, tidewatch.Action{Withdraw: first.Op}))
	Carry(t, lead, phone)
	Carry(t, lead, c.Hub)

	isDisowned := func() bool {
		return slices.ContainsFunc(must(phone.Status()).Alerts, func(a tidewatch.Alert) bool { return a.Kind == "disowned" })
	}
	if isDisowned() || must(AddTask(t, phone, "north", "before")).Warning != "" {
		t.Error("the phone is alarmed before it has been refused")
	}
	Link(phone, c.Hub)
	Eventually(t, "the phone raises the alert", isDisowned)
	if warning := must(AddTask(t, phone, "north", "after")).Warning; !strings.Contains(warning, "revoked") {
		t.Errorf("a write warns %q", warning)
	}
	const rows = "org,id,title,shelter_org,shelter\nnorth,imported,Sandbags,north,gym\n"
	notes := must(phone.ImportCSV(ctx, strings.NewReader(rows), tidewatch.CSVOptions{Table: "tasks"})).Notes
	if len(notes) != 1 || !strings.Contains(notes[0].Message, "revoked") {
		t.Errorf("an import notes %v", notes)
	}
	WantCode(t, tidewatch.ErrNotFound, second(phone.Op(ctx, *secret.Op)))

	Await(t, phone, must(c.Hub.Do(ctx, tidewatch.Action{Withdraw: again.Op})))
	Eventually(t, "the alert ends", func() bool { return !isDisowned() })
}

func TestADeviceThatReadsItsRevocationIsNotDisowned(t *testing.T) {
	c := NewCounty(t)
	phone, _ := c.Enrol("volunteer", "north")
	revocation := must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: phone.Key(), KeepAll: true}))
	Eventually(t, "the phone has its revocation", func() bool {
		s := must(phone.Status())
		if slices.ContainsFunc(s.Alerts, func(a tidewatch.Alert) bool { return a.Kind == "disowned" }) {
			t.Fatalf("the alerts are %+v", s.Alerts)
		}
		return IsShown(phone.Op(t.Context(), *revocation.Op)) && len(s.Peers) > 0 && s.Peers[0].Refusal != ""
	})
}

// One operation is charged in full to each grant that it uses, so no number of top-ups would pay for these in one.
func TestACoordinatorRenewsMoreMembersThanOneAllowancePaysFor(t *testing.T) {
	c, ctx := NewOldCounty(t), t.Context()
	coordinator, _ := c.Enrol("coordinator", "north")
	Await(t, coordinator, c.Grant(coordinator.Key(), "coordinator", "north"))
	const each = 110 // all that one allowance pays for
	var keys []tidewatch.Key
	for range 2 * each {
		keys = append(keys, op.GenerateSigner().Key())
	}
	c.GrantAt(coordinator, "volunteer", "north", keys...)
	Eventually(t, "the coordinator is synced", Follows(t, coordinator, "north"))
	must(coordinator.Do(ctx, tidewatch.Action{RenewGroup: "north"}))
	if left := must(coordinator.DryRun(ctx, tidewatch.Action{RenewGroup: "north"})).Grants; len(left) > 0 {
		t.Errorf("%d are not renewed", len(left))
	}
	for _, key := range keys {
		must(coordinator.Revoke(ctx, tidewatch.Revocation{Key: key, KeepNone: true}))
	}
	WantRows(t, `[[0]]`, must(coordinator.Query(ctx, `SELECT count(*) FROM tidewatch_grants WHERE role = 'volunteer' AND status = 'live'`)))
}

func TestARevokerIsToldOfARenewalThatItHadNotHeardOf(t *testing.T) {
	c, ctx := NewOldCounty(t), t.Context()
	coordinator, _ := c.Enrol("coordinator", "north")
	stolen := op.GenerateSigner().Key()
	Await(t, c.Hub, c.GrantAt(coordinator, "volunteer", "north", stolen))
	c.Enrol("coordinator", "north") // The hub must be synced with someone.
	must(0, coordinator.Pause())
	revocation := tidewatch.Revocation{Key: stolen, KeepNone: true}
	must(coordinator.Revoke(ctx, revocation))
	Eventually(t, "the hub renews", func() bool { return second(c.Hub.Do(ctx, tidewatch.Action{RenewGroup: "north"})) == nil })

	isAlerted := func() bool {
		return slices.ContainsFunc(must(coordinator.Status()).Alerts, func(a tidewatch.Alert) bool { return a.Kind == "still_member" && a.Key == stolen })
	}
	Link(coordinator, c.Hub)
	Eventually(t, "the revoker is told", isAlerted)
	must(coordinator.Revoke(ctx, revocation))
	Eventually(t, "the alert ends", func() bool { return !isAlerted() })
}

func TestARevokerIsToldOfAConcurrentGrantOfAnotherRoleAndNotOfALaterGrant(t *testing.T) {
	c, ctx := NewCounty(t), t.Context()
	coordinator, _ := c.Enrol("coordinator", "north")
	volunteer := func(key tidewatch.Key) tidewatch.Grant {
		return tidewatch.Grant{Key: key, Role: "volunteer", Scope: "north"}
	}
	stolen, forgiven := op.GenerateSigner().Key(), op.GenerateSigner().Key()
	must(coordinator.Grant(ctx, volunteer(stolen), volunteer(forgiven)))
	Await(t, c.Hub, must(coordinator.Revoke(ctx, tidewatch.Revocation{Key: forgiven, KeepNone: true})))
	must(0, coordinator.Pause())
	must(coordinator.Revoke(ctx, tidewatch.Revocation{Key: stolen, KeepNone: true}))
	must(c.Hub.Grant(ctx, volunteer(forgiven)))
	must(c.Hub.Grant(ctx, tidewatch.Grant{Key: stolen, Role: "observer", Scope: "north"}))
	Link(coordinator, c.Hub)
	var alerts []tidewatch.Alert
	Eventually(t, "the revoker is told", func() bool {
		alerts = must(coordinator.Status()).Alerts
		return len(alerts) > 0
	})
	if len(alerts) != 1 || alerts[0].Kind != "still_member" || alerts[0].Key != stolen {
		t.Errorf("the alerts are %+v", alerts)
	}
}
