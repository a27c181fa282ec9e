package members_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// An office has a clerk in the north, who has enrolled a member whose total is 4. All are offline, and the hub is the founder.
type office struct {
	*County
	clerk, lost *tidewatch.DB
}

func newOffice(t *testing.T, word string) *office {
	o := &office{County: foundWithHub(t, `CREATE ROLE chief GRANTED BY founder; CREATE ROLE clerk GRANTED BY chief;
		CREATE ROLE member GRANTED BY clerk ALLOWANCE 1 MB `+word+`;
		CREATE TABLE totals (org TEXT, who TEXT, hours COUNTER, PRIMARY KEY (org, who));
		CREATE POLICY own ON totals USING (who = author() AND has_role('member', org))`)}
	o.clerk = o.enrol(o.Hub, tidewatch.Grant{Role: "clerk", Scope: "north"})
	o.lost = o.enrol(o.clerk, tidewatch.Grant{Role: "member", Scope: "north"})
	Play(t, o.lost, `INSERT INTO totals VALUES ('north', author(), 4)`)
	Carry(t, o.lost, o.clerk)
	Carry(t, o.clerk, o.Hub)
	return o
}

func (o *office) enrol(granter *tidewatch.DB, g tidewatch.Grant) *tidewatch.DB {
	db := o.Open(o.T.TempDir(), tidewatch.Options{})
	o.grant(granter, db, g)
	must(0, db.Ready(o.T.Context()))
	return db
}

func (o *office) grant(granter, to *tidewatch.DB, g tidewatch.Grant) tidewatch.Result {
	g.Key = to.Key()
	granted := must(granter.Grant(o.T.Context(), g))
	Link(to, granter)
	Await(o.T, to, granted)
	return granted
}

func (o *office) replace() (heir *tidewatch.DB, warning string) {
	result, ticket, err := o.clerk.Replace(o.T.Context(), tidewatch.Replacement{Revocation: tidewatch.Revocation{Key: o.lost.Key(), KeepAll: true}})
	heir = o.Open(o.T.TempDir(), tidewatch.Options{})
	must(heir.Join(o.T.Context(), must(ticket, err)))
	must(0, heir.Ready(o.T.Context()))
	return heir, result.Warning
}

func (o *office) asLost(scope string) tidewatch.Grant {
	return tidewatch.Grant{Role: "member", Scope: scope, Replaces: o.lost.Key()}
}

func (o *office) addToLost(db *tidewatch.DB) error {
	return second(db.Exec(o.T.Context(), `UPDATE totals SET hours = hours + 1 WHERE who = ?`, o.lost.Key()))
}

func (o *office) wantInheritedGrants(granter, holder *tidewatch.DB, want int) {
	o.T.Helper()
	const sql = `SELECT count(*) FROM tidewatch_grants WHERE key = ? AND acts_as = ?`
	WantRows(o.T, fmt.Sprintf("[[%d]]", want), must(granter.Query(o.T.Context(), sql, holder.Key(), o.lost.Key())))
}

func TestOnlyAReplaceableRoleHandsOnAnIdentity(t *testing.T) {
	o, ctx := newOffice(t, ""), t.Context()
	heir, warning := o.replace()
	if !strings.Contains(warning, "stay with that key") || !strings.Contains(warning, "ALTER ROLE member REPLACEABLE") {
		t.Errorf("the warning is %q", warning)
	}
	WantCode(t, tidewatch.ErrForbidden, o.addToLost(heir))
	again := o.asLost("north")
	again.Key = heir.Key()
	WantCode(t, tidewatch.ErrForbidden, second(o.clerk.Grant(ctx, again)))

	Await(t, o.clerk, must(o.Hub.Exec(ctx, `ALTER ROLE member REPLACEABLE`)))
	must(0, heir.Accept(ctx, *o.grant(o.clerk, heir, again).Op))
	must(0, o.addToLost(heir))
	Play(t, heir, ownHours+` => [[5]]`)
}

func TestAnHeirsTopUpRepeatsItsIdentity(t *testing.T) {
	o := newOffice(t, "REPLACEABLE")
	heir, warning := o.replace()
	if warning != "" {
		t.Errorf("the warning is %q", warning)
	}
	must(0, o.addToLost(heir))
	must(o.clerk.TopUp(t.Context(), heir.Key()))
	Carry(t, o.clerk, o.Hub)
	o.grant(o.Hub, heir, tidewatch.Grant{Role: "member", Scope: "south"})
	o.wantInheritedGrants(o.Hub, heir, 3)
	Play(t, heir, `INSERT INTO totals VALUES ('south', author(), 1)`)
}

// A stolen clerk's key plants the grant, and its device trusts that clerk for top-ups.
func TestADeviceTakesANewIdentityOnlyOnceItsOwnerAccepts(t *testing.T) {
	o, ctx := newOffice(t, "REPLACEABLE"), t.Context()
	other := o.enrol(o.clerk, tidewatch.Grant{Role: "member", Scope: "north"})
	planted := o.grant(o.clerk, other, o.asLost("north"))
	Play(t, other, ownHours+` => []`)
	Eventually(t, "the alert names the identity", func() bool {
		return strings.Contains(fmt.Sprint(must(other.Status()).Alerts), "in place of key "+o.lost.Key().Short())
	})
	WantCode(t, tidewatch.ErrForbidden, o.addToLost(other))

	Carry(t, o.clerk, o.Hub)
	must(o.Hub.TopUp(ctx, other.Key()))
	o.wantInheritedGrants(o.Hub, other, 1)

	for rows, err := range other.Subscribe(ctx, tidewatch.Query{SQL: ownHours}) {
		if len(must(rows, err).Answer.Rows) > 0 {
			break
		}
		must(0, other.Accept(ctx, *planted.Op))
	}
	must(0, o.addToLost(other))
}

// The south's clerk is a thief, who enrols an accomplice in the place of a member of the north.
func TestAnIdentityFromAnotherScopeReachesNoRowHere(t *testing.T) {
	o := newOffice(t, "REPLACEABLE")
	thief := o.enrol(o.Hub, tidewatch.Grant{Role: "clerk", Scope: "south"})
	accomplice := o.enrol(thief, o.asLost("south"))
	WantCode(t, tidewatch.ErrForbidden, o.addToLost(accomplice))
	Carry(t, thief, o.clerk)
	WantCode(t, tidewatch.ErrForbidden, second(o.clerk.Grant(t.Context(), tidewatch.Grant{Key: accomplice.Key(), Role: "member", Scope: "north"})))

	// A member of the north can have both grants, and neither lends the other anything.
	northerner := o.enrol(o.clerk, tidewatch.Grant{Role: "member", Scope: "north"})
	must(0, northerner.Accept(t.Context(), *o.grant(thief, northerner, o.asLost("south")).Op))
	WantCode(t, tidewatch.ErrForbidden, o.addToLost(northerner))
	Carry(t, thief, o.clerk)
	if granted := o.grant(o.clerk, northerner, tidewatch.Grant{Role: "member", Scope: "north"}); !strings.Contains(granted.Warning, "--replaces") {
		t.Errorf("the warning is %q", granted.Warning)
	}
	WantCode(t, tidewatch.ErrForbidden, o.addToLost(northerner))
}

func TestAnHeirThatIsGivenAnotherKindOfRoleKeepsItsRows(t *testing.T) {
	o := newOffice(t, "REPLACEABLE")
	chief := o.enrol(o.Hub, tidewatch.Grant{Role: "chief", Scope: "*"})
	heir, _ := o.replace()
	Carry(t, o.clerk, chief)
	promotion := tidewatch.Grant{Key: heir.Key(), Role: "clerk", Scope: "north"}
	WantCode(t, tidewatch.ErrForbidden, second(chief.Grant(t.Context(), promotion)))
	Carry(t, o.clerk, o.Hub)
	o.grant(o.Hub, heir, promotion)
	must(0, o.addToLost(heir))
	Play(t, heir, ownHours+` => [[5]]`)
}

func TestSeveralFoundersCanNameAnHeir(t *testing.T) {
	c := newCouncil(t, shifts)
	lost, heir := c.enrol("member", "north"), c.open(t.TempDir())
	Play(t, lost, `INSERT INTO totals VALUES (author(), 4)`)
	Carry(t, lost, c.hq)
	c.do(tidewatch.Action{Grants: []tidewatch.Grant{{Key: heir.Key(), Role: "member", Scope: "north", Replaces: lost.Key()}}})
	Carry(t, c.hq, heir)
	Play(t, heir, "UPDATE totals SET hours = hours + 1\n"+ownHours+` => [[5]]`)
}

func TestASuccessorWithOneRoleThatIsNotReplaceableStaysItselfAndIsTold(t *testing.T) {
	o, ctx := newOffice(t, "REPLACEABLE"), t.Context()
	Await(t, o.clerk, must(o.Hub.Exec(ctx, `CREATE ROLE driver GRANTED BY clerk`)))
	o.grant(o.clerk, o.lost, tidewatch.Grant{Role: "driver", Scope: "north"})
	_, ticket, err := o.clerk.Replace(ctx, tidewatch.Replacement{Revocation: tidewatch.Revocation{Key: o.lost.Key(), KeepAll: true}})
	phone := o.Open(t.TempDir(), tidewatch.Options{})
	if warning := must(phone.Join(ctx, must(ticket, err))).Warning; !strings.Contains(warning, "driver is not REPLACEABLE") {
		t.Errorf("the join's warning is %q", warning)
	}
	must(0, phone.Ready(ctx))
	if status := must(phone.Status()); status.ActsAs != status.Key {
		t.Errorf("the phone acts as %s", status.ActsAs)
	}
}
