package members_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// inNorthAnd has the north's coordinator enrol a phone, which then accepts a grant from the coordinator of each other group.
func inNorthAnd(t *testing.T, groups ...string) (c *County, north, phone *tidewatch.DB) {
	c, ctx := NewCounty(t), t.Context()
	north, _ = c.Enrol("coordinator", "north")
	phone = c.Open(t.TempDir(), tidewatch.Options{})
	must(phone.Join(ctx, must(north.Invite(ctx, tidewatch.Invitation{Role: "volunteer", Scope: "north"}))))
	Link(phone, c.Hub)
	for _, group := range groups {
		other, _ := c.Enrol("coordinator", group)
		granted := must(other.Grant(ctx, tidewatch.Grant{Key: phone.Key(), Role: "volunteer", Scope: group}))
		Await(t, north, granted)
		Await(t, phone, granted)
		must(0, phone.Accept(ctx, *granted.Op))
	}
	return c, north, phone
}

func TestARevocationNamesTheRolesThatItLeavesInOtherGroups(t *testing.T) {
	c, north, phone := inNorthAnd(t, "south")
	ctx, stolen := t.Context(), tidewatch.Revocation{Key: phone.Key(), KeepNone: true}
	replaced, _, err := north.Replace(ctx, tidewatch.Replacement{Revocation: stolen})
	for what, warning := range map[string]string{
		"replace": must(replaced, err).Warning,
		"dry run": must(north.DryRun(ctx, tidewatch.Action{Revoke: &stolen})).Warning,
		"revoke":  must(north.Revoke(ctx, stolen)).Warning,
	} {
		if !strings.Contains(warning, `is still volunteer in "south"`) {
			t.Errorf("%s: the warning is %q", what, warning)
		}
	}
	if warning := must(c.Hub.Revoke(ctx, stolen)).Warning; strings.Contains(warning, "is still") {
		t.Errorf("the founder ends every grant, and is warned: %s", warning)
	}
}

func TestHomeIsNeverAGroupThatAMemberHasLeft(t *testing.T) {
	for want, others := range map[string][]string{"south": {"south"}, "": {"south", "east"}} {
		t.Run(fmt.Sprint(others), func(t *testing.T) {
			_, north, phone := inNorthAnd(t, others...)
			wantHome := func(want string) {
				t.Helper()
				if home := must(phone.Status()).Home; home != want {
					t.Errorf("the home is %q, want %q", home, want)
				}
			}
			wantHome("north")
			revoked := must(north.Revoke(t.Context(), tidewatch.Revocation{Key: phone.Key(), KeepNone: true}))
			Await(t, phone, revoked)
			wantHome(want)
			Await(t, phone, must(north.Do(t.Context(), tidewatch.Action{Withdraw: revoked.Op})))
			wantHome("north")
		})
	}
}

// The coordinator spends on both of its counters. The early views have under half of the log, and the late ones more.
func TestAPastViewCountsOnlyItsOwnSpending(t *testing.T) {
	c, ctx := NewCounty(t), t.Context()
	north, _ := c.Enrol("coordinator", "north")
	spentAt := func(version ...tidewatch.ID) string {
		q := tidewatch.Query{SQL: `SELECT spent FROM tidewatch_grants WHERE key = author()`, At: version, From: version}
		return fmt.Sprint(must(north.Read(ctx, q)).Rows)
	}
	var versions [][]tidewatch.ID
	var spent []string
	for i := range 16 {
		must(AddTask(t, north, "north", fmt.Sprint(i)))
		if i >= 12 {
			must(north.Grant(ctx, tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "observer", Scope: "north"}))
		}
		versions, spent = append(versions, must(north.Status()).Heads), append(spent, spentAt())
	}
	for i, version := range versions {
		if now := spentAt(version...); now != spent[i] || i > 0 && spent[i] == spent[i-1] {
			t.Errorf("view %d had spent %s, and now gives %s", i, spent[i], now)
		}
	}
}
