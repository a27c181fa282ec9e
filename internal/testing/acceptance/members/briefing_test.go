package members_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

func grantsInNorth(t *testing.T, count int, role string) (grants []tidewatch.Grant) {
	for range count {
		grants = append(grants, tidewatch.Grant{Key: ledgertest.Signer(fmt.Sprint(t.Name(), role, len(grants))).Key(), Role: role, Scope: "north"})
	}
	return grants
}

func TestAnInviterSaysHowManyItCanPayFor(t *testing.T) {
	for name, found := range map[string]func(*testing.T) *County{"without groups": NewTown, "with groups": NewCounty} {
		t.Run(name, func(t *testing.T) {
			c, ctx := found(t), t.Context()
			carla, _ := c.Enrol("coordinator", "north")
			affords := must(carla.Affords(ctx, "volunteer", "north"))
			if founders := must(c.Hub.Affords(ctx, "volunteer", "north")); founders != math.MaxInt {
				t.Errorf("the founder can pay for %d", founders)
			}
			invitation := tidewatch.Invitation{Role: "volunteer", Scope: "north", Uses: affords + 1}
			_, err := carla.Invite(ctx, invitation)
			WantCode(t, tidewatch.ErrAllowanceSpent, err)
			invitation.Uses = affords
			ticket := must(carla.Invite(ctx, invitation))
			invitation.Uses = 2
			if _, err := carla.Invite(ctx, invitation); err == nil || !strings.Contains(err.Error(), "open tickets") {
				t.Errorf("a second ticket for the same allowance gives %v", err)
			}

			// The count is never too high, and at most two too low.
			paid := 0
			for _, g := range grantsInNorth(t, affords+3, "volunteer") {
				g.Name = "A volunteer with a name"
				if _, err := carla.Grant(ctx, g); err == nil {
					paid++
				}
			}
			if paid < affords || paid == affords+3 {
				t.Errorf("it said that it could pay for %d, and has paid for %d", affords, paid)
			}
			phone := c.Open(t.TempDir(), tidewatch.Options{})
			_, err = phone.Join(ctx, ticket)
			WantCode(t, tidewatch.ErrAllowanceSpent, err)
			Spread(c, must(c.Hub.TopUp(ctx, carla.Key())), carla)
			must(phone.Join(ctx, ticket))
		})
	}
}

func TestEnrollingPeopleDoesNotMakeALeadLookStolen(t *testing.T) {
	c, ctx := NewCounty(t), t.Context()
	lead, _ := c.Enrol("lead", "north")
	isHeavy := func() bool {
		return slices.ContainsFunc(must(c.Hub.Status()).Alerts, func(a tidewatch.Alert) bool { return a.Kind == "heavy_writer" })
	}
	isHeavy() // Recent spending counts from the first report.
	Spread(c, must(lead.Grant(ctx, slices.Concat(grantsInNorth(t, 1, "coordinator"), grantsInNorth(t, 200, "volunteer"))...)), c.Hub)
	if isHeavy() {
		t.Errorf("after a briefing, the alerts are %v", must(c.Hub.Status()).Alerts)
	}
	Spread(c, must(lead.Grant(ctx, grantsInNorth(t, 500, "observer")...)), c.Hub)
	Eventually(t, "hundreds of grants raise an alert", isHeavy)
}
