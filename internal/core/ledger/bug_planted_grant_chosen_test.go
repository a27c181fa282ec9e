package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Two other coordinators each give a volunteer a grant. The first of them is a thief.
func TestBugAStrangersTopUpIsUsedBeforeAPlantedGrant(t *testing.T) {
	knownbug.Expect(t, "planted-grant-chosen")
	g := newGroup()
	g.enrol(g.enrol(g.lead, "thief", "coordinator", "a"), "volunteer", "volunteer", "a")
	g.enrol(g.enrol(g.lead, "colleague", "coordinator", "a"), "volunteer", "volunteer", "a")
	topUp := g.last()
	wantUses(t, spendOneAllowance(g.replica(t), g.volunteer.Signer), topUp)
}

// The thief is the volunteer's own coordinator, whose key was stolen after it had enrolled her.
func TestBugATopUpIsUsedBeforeAGrantThatHerEnrollersThiefPlanted(t *testing.T) {
	knownbug.Expect(t, "planted-grant-chosen")
	g := newGroup()
	g.enrol(g.coordinator, "volunteer", "volunteer", "a")
	g.enrol(g.lead, "volunteer", "volunteer", "a")
	topUp := g.last()
	wantUses(t, spendOneAllowance(g.replica(t), g.volunteer.Signer), topUp)
}

// A restored steward fetches a lead's planted grant before its own. The lead can then cancel the steward's work.
func TestBugARestoredDeviceKeepsToItsOwnGrantThoughALowerOneComesFirst(t *testing.T) {
	knownbug.Expect(t, "planted-grant-chosen")
	g := newPartitioned()
	g.enrol(g.lead, "steward", "coordinator", "north")
	steward := g.enrol(g.founder, "steward", "steward", "*")
	own := g.last()
	g.add(steward.Next(op.Merge{}))
	wantUses(t, g.replica(t).Do(steward.Signer, grant("recruit", "volunteer", "north")), own)
}

// The renewer's replica fetches a thief's back-dated grant before the one that enrolled the device.
func TestBugARenewalLeavesOutAPlantedGrantThatComesFirst(t *testing.T) {
	knownbug.Expect(t, "planted-grant-chosen")
	g := newGroup()
	g.enrol(g.enrol(g.founder, "thief", "lead", "a"), "accomplice", "coordinator", "a")
	accomplice := g.enrol(g.coordinator, "accomplice", "volunteer", "a")
	r := g.replica(t)
	renewal, _ := r.PlanRenewal(g.lead.Key(), accomplice.Key(), true)
	for _, held := range renewal.Roles {
		if role := r.Catalog().RoleName(held.Role); role != "volunteer" {
			t.Errorf("a top-up renews the role %s", role)
		}
	}
}
