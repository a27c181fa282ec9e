package sim

import (
	"fmt"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/long"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

// Two volunteers of the same groups were enrolled by different coordinators, and are linked only to each other.
// One large operation has made each coordinator's grants.
func TestTwoMembersOfSixHundredGroupsConverge(t *testing.T) {
	convergeInGroups(t, 600, simnet.FieldLine, inGroups)
}

func TestTwoMembersOfSixHundredGroupsConvergeOnPhonesLines(t *testing.T) {
	convergeInGroups(t, 600, simnet.PhoneLine, inGroups)
}

// Each volunteer's credentials take over 2 MiB, so the two must link again.
func TestTwoMembersWithMoreCredentialsThanOneLinkTakesConverge(t *testing.T) {
	long.Test(t)
	convergeAmongRecruits(t, 600, 80, simnet.FieldLine, inGroups)
}

func TestTwoMembersOfOverAThousandGroupsConverge(t *testing.T) {
	long.Test(t)
	convergeInGroups(t, 1100, simnet.FieldLine, inGroups)
}

func TestTwoMembersOfOverAThousandGroupsConvergeOnPhonesLines(t *testing.T) {
	long.Test(t)
	convergeInGroups(t, 1100, simnet.PhoneLine, inRoot)
}

func TestGrantsWithinOverAThousandGroupsConvergeOnPhonesLines(t *testing.T) {
	long.Test(t)
	convergeInGroups(t, 1100, simnet.PhoneLine, inGroups)
}

// A placement gives the partition in which a group's grants are made.
type placement func(group string) string

func inGroups(group string) string { return group }
func inRoot(string) string         { return schema.Root }

func convergeInGroups(t *testing.T, groups int, line simnet.Line, partitionOf placement) {
	convergeAmongRecruits(t, groups, 0, line, partitionOf)
}

// convergeAmongRecruits has each operation that enrols a volunteer enrol so many other recruits too.
func convergeAmongRecruits(t *testing.T, groups, recruits int, line simnet.Line, partitionOf placement) {
	w := newGroupWorld(1, simnet.FieldPath, line)
	defer w.close()
	w.costs = LaptopCosts
	var volunteers [2]*node
	var own [2][]op.Verified // each volunteer's grants
	for i := range volunteers {
		coordinator, volunteer := ledgertest.Signer("coordinator", i), ledgertest.Signer("volunteer", i)
		keys := []op.Key{volunteer.Key()}
		for r := range recruits {
			keys = append(keys, ledgertest.Signer("recruit", r).Key())
		}
		var grants op.Grants
		for g := range groups {
			grants = append(grants, op.Grant{Key: coordinator.Key(), Role: "coordinator", Scope: fmt.Sprint(g)})
		}
		large := w.founder.Next(grants)
		w.base = append(w.base, large)
		by := ledgertest.Author{Signer: coordinator, DB: w.founder.DB}
		for g, grant := range grants {
			if partition := partitionOf(grant.Scope); partition != by.Partition {
				by = ledgertest.Author{Signer: coordinator, DB: w.founder.DB, Partition: partition}
			}
			by.Uses = []op.GrantRef{ledgertest.Ref(large, g)}
			var enrolment op.Grants
			for _, key := range keys {
				enrolment = append(enrolment, op.Grant{Key: key, Role: "volunteer", Scope: grant.Scope})
			}
			own[i] = append(own[i], by.Next(enrolment, large))
		}
		volunteers[i] = w.newNode(&ledgertest.Author{Signer: volunteer, DB: w.founder.DB})
	}
	for i, n := range volunteers {
		n.start(slices.Concat(w.base, own[i])...)
	}

	w.join(volunteers[0], volunteers[1])
	w.Run(convergeWithin)
	for _, n := range volunteers {
		if got, want := int(n.history.Len()), len(w.base)+2*groups; got != want || w.err != nil {
			t.Errorf("after %v a volunteer holds %d operations of %d: %v", convergeWithin, got, want, w.err)
		}
	}
}

func TestADeviceThatIsRevokedInThirtyGroupsHearsOfAll(t *testing.T) {
	hearRevocations(t, 30, inGroups)
}

func TestADeviceThatIsRevokedInSeventyGroupsHearsOfAll(t *testing.T) {
	hearRevocations(t, 70, inRoot)
}

// hearRevocations links a volunteer to a hub that has revoked it in each of its groups.
func hearRevocations(t *testing.T, groups int, partitionOf placement) {
	w := newGroupWorld(1, simnet.FieldPath, simnet.FieldLine)
	defer w.close()
	volunteer := ledgertest.Signer("volunteer")
	var opening op.Grants
	for g := range groups {
		opening = append(opening, op.Grant{Key: ledgertest.Signer("coordinator").Key(), Role: "coordinator", Scope: fmt.Sprint(g)})
	}
	opened := w.founder.Next(opening)
	w.base = append(w.base, opened)
	var grants, revocations []op.Verified
	var revokers, members []*ledgertest.Author
	for _, g := range opening {
		founder := w.founder
		if partitionOf(g.Scope) != schema.Root {
			founder = w.founderOf(g.Scope)
		}
		member, grant := founder.Enrol(volunteer, "volunteer", g.Scope, opened)
		grants, revokers, members = append(grants, grant), append(revokers, founder), append(members, member)
	}
	for i, member := range members {
		revocations = append(revocations, revokers[i].Revoke(member))
	}
	hub, phone := w.newNode(w.founder), w.newNode(&ledgertest.Author{Signer: volunteer, DB: w.founder.DB})
	hub.start(slices.Concat(w.base, grants, revocations)...)
	phone.start(slices.Concat(w.base, grants)...)

	w.join(phone, hub)
	w.Run(convergeWithin)
	if heard := int(phone.history.Len()) - len(w.base) - groups; heard != groups || w.err != nil {
		t.Errorf("after %v the volunteer has heard of %d revocations of %d: %v", convergeWithin, heard, groups, w.err)
	}
}
