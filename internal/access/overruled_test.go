package access_test

import (
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// A renewed is a county whose volunteer was enrolled under rules 1, and renewed by the coordinator.
// The fellow has the old grant, and hears only of the root from then on.
type renewed struct {
	*county
	renewal op.Verified
}

func newRenewed(t *testing.T) *renewed {
	c := newCounty(t, 1)
	c.spread()
	c.raise()
	return &renewed{c, c.grantVolunteer("coordinator")}
}

func (c *county) raise() { c.hub.Do(signer("founder"), op.Schema{Text: schema.RaiseText(2)}) }

func (c *county) grantVolunteer(by string) op.Verified {
	return c.hub.Do(signer(by), grant("volunteer", "volunteer", "north"))
}

// revokeBoth has the lead end both grants.
func (c *renewed) revokeBoth() (inRoot, inGroup op.Verified) {
	return c.revoke("lead", c.renewal), c.revoke("lead", c.grant)
}

// enrol has the founder make a grant in the north.
func (c *county) enrol(name, role string) op.Verified {
	return c.hub.Do(signer("founder"), grant(name, role, "north"))
}

func (c *county) relayRoot() {
	c.fellow.Add(slices.DeleteFunc(c.hub.Ops(), func(v op.Verified) bool { return v.Op().Partition != schema.Root })...)
}

// wantReads checks the volunteer's access at a replica, with and without its old grant shown.
func (c *county) wantReads(at *ledgertest.Replica, want bool) {
	c.t.Helper()
	for _, shown := range [][]op.Verified{nil, {c.grant}} {
		if a := at.Access(c.volunteer, shown...); a.Member != want || a.Has("north") != want {
			c.t.Errorf("with %d credentials, the volunteer's access is %+v", len(shown), a)
		}
	}
}

func TestARenewedKeyIsOutWhereOnlyTheRootHasToldOfItsRevocation(t *testing.T) {
	c := newRenewed(t)
	c.relayRoot()
	c.wantReads(c.fellow, true)
	inRoot, inGroup := c.revokeBoth()
	c.enrol("newcomer", "lead")
	for _, hear := range []func(){c.relayRoot, c.spread, c.fellow.Restart} {
		hear()
		c.wantReads(c.fellow, false)
		if !c.fellow.Readers.WasRevoked(c.volunteer) {
			t.Error("a ticket would enrol the volunteer again")
		}
		if a := c.fellow.Access(c.volunteer, c.grant, c.renewal); a.Until != c.fellow.Pos(inRoot) {
			t.Errorf("the volunteer may read up to %d, and was revoked at %d", a.Until, c.fellow.Pos(inRoot))
		}
	}
	if a := c.hub.Access(c.volunteer, c.grant); a.Until != c.hub.Pos(inGroup) {
		t.Errorf("at the hub the volunteer may read up to %d, and its revocations end at %d", a.Until, c.hub.Pos(inGroup))
	}
}

func TestARevokedKeyGainsNothingByShowingOrSendingItsOldGrantLate(t *testing.T) {
	old := newCounty(t, 1)
	old.raise()
	c := &renewed{old, old.grantVolunteer("coordinator")}
	c.revokeBoth()
	c.relayRoot()
	c.wantReads(c.fellow, false)
	c.fellow.Add(c.grant)
	c.wantReads(c.fellow, false)
}

// The volunteer's access is the same where everything has arrived, and where only the root has.
func TestWhatReinstatesARenewedKey(t *testing.T) {
	for name, story := range map[string]struct {
		isIn bool
		tell func(c *renewed)
	}{
		"both revocations are withdrawn": {true, func(c *renewed) {
			inRoot, inGroup := c.revokeBoth()
			c.hub.Do(signer("lead"), withdraw(inRoot))
			c.hub.Do(signer("lead"), withdraw(inGroup))
		}},
		"the root's is withdrawn": {true, func(c *renewed) {
			inRoot, _ := c.revokeBoth()
			c.hub.Do(signer("lead"), withdraw(inRoot))
		}},
		"only the group's is withdrawn": {false, func(c *renewed) {
			_, inGroup := c.revokeBoth()
			c.hub.Do(signer("lead"), withdraw(inGroup))
		}},
		"a new grant": {true, func(c *renewed) {
			c.revokeBoth()
			c.grantVolunteer("lead")
		}},
		"a new grant, which is revoked too": {false, func(c *renewed) {
			c.revokeBoth()
			c.revoke("lead", c.grantVolunteer("lead"))
		}},
		"the revoker falls": {true, func(c *renewed) {
			thief := c.enrol("thief", "lead")
			c.revoke("thief", c.renewal)
			c.revoke("thief", c.grant)
			c.revoke("founder", thief)
		}},
		"the revoker retires": {false, func(c *renewed) {
			revoker := c.enrol("revoker", "lead")
			c.revoke("founder", revoker, c.revoke("revoker", c.renewal))
		}},
		"the renewer falls": {true, func(c *renewed) {
			renewer := c.enrol("renewer", "lead")
			c.grantVolunteer("renewer")
			c.revoke("founder", renewer)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newRenewed(t)
			story.tell(c)
			c.wantReads(c.hub, story.isIn)
			c.relayRoot()
			c.wantReads(c.fellow, story.isIn)
			c.spread()
			c.wantReads(c.fellow, story.isIn)
		})
	}
}

func TestAnEarlierWithdrawalThatComesLateLetsNoKeyIn(t *testing.T) {
	c := newRenewed(t)
	earlier := c.revoke("lead", c.grant)
	withdrawal := c.hub.Do(signer("lead"), withdraw(earlier))
	c.revokeBoth()
	c.relayRoot()
	c.fellow.Add(earlier, withdrawal)
	c.wantReads(c.fellow, false)
}

func TestARevokedKeyStaysOutWhenItsRenewerFalls(t *testing.T) {
	c := newCounty(t, 1)
	c.spread()
	c.raise()
	renewer := c.enrol("renewer", "lead")
	c.revoke("lead", c.grantVolunteer("renewer"))
	c.revoke("lead", c.grant)
	c.revoke("founder", renewer)
	c.relayRoot()
	c.wantReads(c.fellow, false)
}

// The thief could as well have revoked the old grant, and the same remedies work.
func TestAThiefWhoRenewsAndRevokesLocksAMemberOutOnlyUntilThatIsUndone(t *testing.T) {
	for name, undo := range map[string]func(c *county, thief, revocation op.Verified){
		"the thief falls": func(c *county, thief, _ op.Verified) { c.revoke("lead", thief) },
		"a withdrawal":    func(c *county, _, revocation op.Verified) { c.hub.Do(signer("lead"), withdraw(revocation)) },
		"a new grant":     func(c *county, _, _ op.Verified) { c.grantVolunteer("lead") },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCounty(t, 1)
			c.raise()
			thief := c.enrol("thief", "coordinator")
			revocation := c.revoke("thief", c.grantVolunteer("thief"))
			c.wantReads(c.hub, false)
			undo(c, thief, revocation)
			c.wantReads(c.hub, true)
		})
	}
}

func TestRevokingAnotherRoleOrScopeOverrulesNothing(t *testing.T) {
	c := newCounty(t, 1)
	c.raise()
	c.revoke("coordinator", c.hub.Do(signer("coordinator"), grant("volunteer", "observer", "north")))
	c.revoke("outsider", c.hub.Do(signer("outsider"), grant("volunteer", "volunteer", "south")))
	c.wantReads(c.hub, true)
}

func TestAKeyThatIsRevokedInOneGroupKeepsTheOther(t *testing.T) {
	old := newCounty(t, 1)
	inSouth := old.hub.Do(signer("outsider"), grant("volunteer", "volunteer", "south"))
	old.fellow = ledgertest.New(t, old.hub.Ops()...)
	old.raise()
	c := &renewed{old, old.grantVolunteer("coordinator")}
	inRoot, _ := c.revokeBoth()
	c.enrol("newcomer", "lead")
	c.relayRoot()
	for _, at := range []*ledgertest.Replica{c.fellow, c.hub} {
		if a := at.Access(c.volunteer, c.grant, inSouth); !a.Member || a.Until != 0 || !slices.Equal(a.Groups, []string{"south"}) {
			t.Errorf("the volunteer's access is %+v", a)
		}
	}
	c.spread()
	if lost := c.fellow.Access(c.volunteer, c.grant).Lost["north"]; lost != c.fellow.Pos(inRoot) {
		t.Errorf("the volunteer may read the north up to %d, and lost it at %d", lost, c.fellow.Pos(inRoot))
	}
}

func TestMovingTheCutShowsARenewedKeyNothingMore(t *testing.T) {
	c := newRenewed(t)
	first, _ := c.revokeBoth()
	c.enrol("newcomer", "lead")
	c.revokeBoth()
	c.hub.Do(signer("lead"), withdraw(first))
	c.relayRoot()
	if a := c.fellow.Access(c.volunteer, c.grant); a.Member || a.Until != c.fellow.Pos(first) {
		t.Errorf("the volunteer's access is %+v, and it was revoked at %d", a, c.fellow.Pos(first))
	}
}

// The stolen mentor still has a live grant by the follower's log, and enrols a fresh key with it.
func TestARenewedAndRevokedGranterDoesNotReadThroughAPuppet(t *testing.T) {
	hub := ledgertest.New(t, ledgertest.GenesisUnder(1, `
		CREATE ROLE mentor GRANTED BY founder ALLOWANCE 4 MB;
		CREATE ROLE volunteer GRANTED BY mentor ALLOWANCE 100 KB;
		CREATE TABLE notes (org TEXT PRIMARY KEY) PARTITION BY (org);`, 1, signer("founder")))
	c := &county{t: t, hub: hub}
	c.enrol("opener", "volunteer")
	old := c.enrol("mentor", "mentor")
	recruited := hub.Do(signer("mentor"), grant("recruit", "volunteer", "north"))
	c.fellow = ledgertest.New(t, hub.Ops()...)
	puppet := ledgertest.New(t, hub.Ops()...).Do(signer("mentor"), grant("puppet", "volunteer", "north"))
	c.raise()
	inRoot := c.revoke("founder", c.enrol("mentor", "mentor"))
	c.revoke("founder", old, recruited)
	c.enrol("newcomer", "volunteer")
	c.relayRoot()
	c.fellow.Add(puppet)
	for range 2 {
		if a := c.fellow.Access(signer("puppet").Key(), old, puppet); a.Member || a.Until > c.fellow.Pos(inRoot) {
			t.Errorf("the puppet's access is %+v", a)
		}
		c.fellow.Add(hub.Ops()...)
	}
	if a := c.fellow.Access(signer("recruit").Key()); !a.Member {
		t.Errorf("the access of the recruit whom the cut keeps is %+v", a)
	}
}

func TestUnderRules1ARevocationInTheRootOverrulesNothing(t *testing.T) {
	c := newCounty(t, 1)
	opening := c.hub.Do(signer("founder"), grant("volunteer", "volunteer", "east"))
	inEast := c.hub.Do(signer("founder"), grant("volunteer", "volunteer", "east"))
	if opening.Op().Partition != schema.Root || inEast.Op().Partition != "east" {
		t.Fatal("the grants are not where the story needs them")
	}
	c.revoke("founder", opening)
	if a := c.hub.Access(c.volunteer); !a.Has("east") {
		t.Errorf("the volunteer's access is %+v", a)
	}
}
