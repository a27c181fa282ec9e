package access_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// A county has a volunteer of the north, and three replicas. Each honest act is written at the hub, and
// the outsider, who is of the south, then gets what is in the root.
type county struct {
	t                     *testing.T
	hub, outsider, fellow *ledgertest.Replica
	volunteer             op.Key
	grant                 op.Verified // the volunteer's
}

func newCounty(t *testing.T, rules uint32) *county {
	g := newPartitioned(rules)
	g.enrol(g.lead, "coordinator", "coordinator", "north")
	g.enrol(g.founder, "outsider", "coordinator", "south")
	c := &county{t: t, hub: g.replica(t), outsider: g.replica(t), fellow: g.replica(t), volunteer: signer("volunteer").Key()}
	c.outsider.SetFollower(signer("outsider").Key(), nil)
	c.fellow.SetFollower(signer("coordinator").Key(), nil)
	c.grant = c.hub.Do(signer("coordinator"), grant("volunteer", "volunteer", "north"))
	return c
}

// spread gives the outsider the root, and the fellow everything.
func (c *county) spread() {
	c.fellow.Add(c.hub.Ops()...)
	c.outsider.Add(slices.DeleteFunc(c.hub.Ops(), func(v op.Verified) bool { return v.Op().Partition != schema.Root })...)
}

// revoke ends the grant that an operation made, and keeps the chains up to some operations in the root.
func (c *county) revoke(by string, made op.Verified, kept ...op.Verified) op.Verified {
	return c.hub.Do(signer(by), op.Revocation{Grants: []op.GrantRef{ledgertest.Ref(made, 0)}, Cut: ledgertest.IDs(kept...)})
}

func (c *county) wantLetIn(want bool) {
	c.t.Helper()
	c.spread()
	if a := c.outsider.Access(c.volunteer, c.grant); a.Member != want {
		c.t.Errorf("at the outsider, the volunteer's access is %+v", a)
	}
}

func TestAnOutsiderLetsInAMemberWhoseGrantHasNotArrived(t *testing.T) {
	c := newCounty(t, limit.Rules)
	if a := c.outsider.Access(c.volunteer, c.grant); !a.Member {
		t.Errorf("its access is %+v", a)
	}
}

func TestALeadsPuppetsCannotKeepAnOutsiderFromHearingOfARevocation(t *testing.T) {
	c := newCounty(t, limit.Rules)
	thief := c.hub.Do(signer("founder"), grant("thief", "lead", "north"))
	for i := range 24 {
		puppet := fmt.Sprint("puppet", i)
		c.hub.Do(signer("thief"), grant(puppet, "coordinator", "north"))
		victim := c.hub.Do(signer(puppet), grant(fmt.Sprint("victim", i), "observer", "north"))
		for range 16 {
			c.revoke(puppet, victim)
		}
	}
	c.revoke("founder", thief)
	c.wantLetIn(true)
	c.revoke("coordinator", c.grant)
	c.wantLetIn(false)
}

// A coordinator has a list say of the volunteer's grant what no revocation does.
func TestOnlyARevocationLocksAMemberOut(t *testing.T) {
	c := newCounty(t, limit.Rules)
	other := c.hub.Do(signer("coordinator"), grant("other", "observer", "north"))
	id := ledgertest.Ref(c.grant, 0).ID()
	c.hub.Do(signer("coordinator"), op.Revocation{Grants: []op.GrantRef{ledgertest.Ref(other, 0)}, Aliases: []op.Alias{op.Alias(id[:16])}})
	c.wantLetIn(true)
}

func TestARevokedKeyStaysOutWhenItsRevokerRetires(t *testing.T) {
	c := newCounty(t, limit.Rules)
	revoker := c.hub.Do(signer("lead"), grant("revoker", "coordinator", "north"))
	revocation := c.revoke("revoker", c.grant)
	c.wantLetIn(false)
	c.revoke("lead", revoker, revocation)
	c.wantLetIn(false)
}

// The outsider hears of the lead's revocation from a coordinator. The founder retires that one before it has the revocation.
func TestARevokedKeyStaysOutWhenWhoeverBroughtTheNewsIsRetired(t *testing.T) {
	c := newCounty(t, limit.Rules)
	messenger := c.hub.Do(signer("lead"), grant("messenger", "coordinator", "north"))
	founder := ledgertest.New(t, c.hub.Ops()...)
	c.revoke("lead", c.grant)
	c.wantLetIn(false)
	c.outsider.Add(founder.Do(signer("founder"), op.Revocation{Grants: []op.GrantRef{ledgertest.Ref(messenger, 0)}}))
	c.wantLetIn(false)
}

// The outsider would never hear of a revocation in the north, so it takes no grant from there.
func TestAGrantThatWasMadeInAGroupCountsOnlyWithItsFollowers(t *testing.T) {
	c := newCounty(t, 1)
	if a := c.fellow.Access(c.volunteer, c.grant); !a.IsStranger() || a.Introduction != 0 || len(a.Unheld) != 1 {
		t.Errorf("at a fellow who lacks the grant, the volunteer's access is %+v", a)
	}
	c.fellow.Add(c.grant)
	c.wantReads(c.fellow, true)
	if a := c.outsider.Access(c.volunteer, c.grant); !a.IsStranger() || !strings.Contains(a.Reason, "renewed") {
		t.Errorf("at the outsider, the volunteer's access is %+v", a)
	}

	// A hub that has been narrowed holds the grant, and hears no more of the north.
	narrowed := ledgertest.New(t, c.hub.Ops()...)
	narrowed.SetFollower(signer("founder").Key(), []string{"south"})
	if a := narrowed.Access(c.volunteer, c.grant); !a.IsStranger() {
		t.Errorf("at a narrowed hub, the volunteer's access is %+v", a)
	}
	narrowed.Linger([]string{"north"})
	if a := narrowed.Access(c.volunteer); !a.Member {
		t.Errorf("at a hub that still syncs the north, the volunteer's access is %+v", a)
	}
	narrowed.Linger(nil)

	c.hub.Do(signer("founder"), op.Schema{Text: schema.RaiseText(2)})
	c.wantLetIn(false)
	renewal := c.hub.Do(signer("coordinator"), grant("volunteer", "volunteer", "north"))
	c.wantLetIn(true)
	narrowed.Add(c.hub.Ops()...)
	if shown := c.hub.Readers.Credentials(c.volunteer)[0]; !slices.Contains(shown, c.hub.Pos(renewal)) {
		t.Errorf("the volunteer first shows %v, without its renewal", shown)
	}
	if a := narrowed.Access(c.volunteer, renewal); !a.Member {
		t.Errorf("at a narrowed hub, the renewed volunteer's access is %+v", a)
	}
}

// The device has heard that its granter was revoked. The peer has heard that this was withdrawn, and not of the grant.
func TestADeviceShowsAGrantThatItTakesForCancelled(t *testing.T) {
	g := newGroup()
	revocation := g.lead.Revoke(g.coordinator)
	device := ledgertest.New(t, append(g.ops[:4:4], revocation)...)
	peer := ledgertest.New(t, append(g.ops[:3:3], revocation, g.lead.Next(withdraw(revocation)))...)
	var shown []op.Verified
	for _, p := range slices.Concat(device.Readers.Credentials(g.volunteer.Key())...) {
		shown = append(shown, device.Get(p))
	}
	if a := peer.Access(g.volunteer.Key(), shown...); !a.Member {
		t.Errorf("its access is %+v", a)
	}
}
