package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// These tests attack the table of ranks in SECURITY.md with grants that a thief plants on others.

var ranks = []string{"steward", "lead", "coordinator", "volunteer", "observer"}

// rankedSchema has the flood schema's roles, and as much of its shelters as a report needs.
const rankedSchema = `
	CREATE ROLE steward GRANTED BY founder;
	CREATE ROLE lead GRANTED BY steward;
	CREATE ROLE coordinator GRANTED BY lead ALLOWANCE 512 MB%s;
	CREATE ROLE volunteer GRANTED BY coordinator ALLOWANCE 4 MB;
	CREATE ROLE observer GRANTED BY coordinator ALLOWANCE 256 KB;
	CREATE TABLE shelters (org TEXT, id TEXT, name TEXT, lat REAL, lon REAL, capacity INTEGER, closed INTEGER,
		occupancy COUNTER NOT NULL DEFAULT 0, note TEXT, PRIMARY KEY (org, id)) %s;
	CREATE POLICY report ON shelters FOR UPDATE USING (has_role('volunteer', org));`

type post struct{ role, scope string }

func (p post) String() string { return p.role + " of " + p.scope }

// manages reports whether the table lets p grant and revoke other.
func (p post) manages(other post) bool {
	isAbove := slices.Index(ranks, p.role) < slices.Index(ranks, other.role)
	return isAbove && p.role != "volunteer" && (p.scope == "*" || p.scope == other.scope)
}

var posts = []post{
	{"steward", "*"}, {"lead", "north"}, {"lead", "south"}, {"coordinator", "north"}, {"coordinator", "south"},
	{"volunteer", "north"}, {"volunteer", "south"}, {"observer", "north"}, {"observer", "south"},
}

// The thief plants every role on itself and on the victim, and then revokes every grant that it can.
// Whoever it does not outrank must keep its work and its group, and the thief must gain no right.
func TestPlantedGrantsLetNoRankDoWhatItCannot(t *testing.T) {
	for name, text := range map[string]string{
		"one group": fmt.Sprintf(rankedSchema, "", ""),
		"several":   fmt.Sprintf(rankedSchema, ", 8 MB IN ROOT", "PARTITION BY (org)"),
	} {
		for _, thief := range posts {
			t.Run(fmt.Sprint(name, "/", thief), func(t *testing.T) {
				t.Parallel()
				for _, victim := range posts {
					if !thief.manages(victim) {
						attackWithPlantedGrants(t, text, thief, victim)
					}
				}
			})
		}
	}
}

func attackWithPlantedGrants(t *testing.T, text string, thiefs, victims post) {
	founder, thief, victim := signer("founder"), signer("thief"), signer("victim")
	r := ledgertest.New(t, ledgertest.Genesis(text, 1, founder))
	r.Do(founder, slices.Concat(grant("opener", "lead", "north"), grant("opener", "lead", "south")))
	r.Do(founder, grant("thief", thiefs.role, thiefs.scope))
	own := r.Do(founder, grant("victim", victims.role, victims.scope))
	try := func(by *op.Signer, body op.Body) bool {
		defer r.Save()
		_, err := r.Write(by, r.Now, body)
		return err == nil
	}
	for _, p := range posts {
		for _, to := range []string{"thief", "victim"} {
			if made := try(thief, grant(to, p.role, p.scope)); made != thiefs.manages(p) {
				t.Errorf("a %v grants %v: %v", thiefs, p, made)
			}
		}
	}
	for _, scope := range []string{"north", "south"} {
		mayReport := thiefs.role != "observer" && (thiefs.scope == "*" || thiefs.scope == scope)
		if try(thief, report(scope, "gym", 1)) != mayReport {
			t.Errorf("a %v reports in the %s: %v", thiefs, scope, !mayReport)
		}
	}
	if try(thief, op.Schema{Text: tighten(1)}) {
		t.Errorf("a %v changes the schema", thiefs)
	}

	home := strings.Replace(victims.scope, "*", "north", 1)
	before := r.View().Len
	if victims.role != "observer" {
		r.Do(victim, report(home, "gym", 1))
	}
	if victims.manages(post{"volunteer", home}) {
		recruit := r.Do(victim, grant("recruit", "volunteer", home))
		r.Do(victim, op.Revocation{Grants: []op.GrantRef{ledgertest.Ref(recruit, 0)}})
	}
	after := r.View().Len

	for _, g := range slices.Collect(r.View().Grants()) {
		if g.Key == victim.Key() && try(thief, op.Revocation{Grants: []op.GrantRef{g.Ref}}) && g.Ref.Op == own.Op().ID {
			t.Errorf("a %v revokes a %v", thiefs, victims)
		}
	}
	revoke(t, r, founder, thief.Key(), author.Keep{None: true})
	for p := before + 1; p <= after; p++ {
		if r.Cancelled().Has(p) {
			t.Errorf("a %v has cost a %v its work", thiefs, victims)
		}
	}
	if access := r.Access(victim.Key()); !access.All && !slices.Contains(access.Groups, home) || r.Access(thief.Key()).Member {
		t.Errorf("a %v is still a member, or has cut a %v off from its group", thiefs, victims)
	}
}

// A mark makes every follower of its group store an operation, and exempts that from the parent rule.
func TestAPlantedGrantMarksNothingInAnotherGroup(t *testing.T) {
	g := newPartitioned()
	thief := g.enrol(g.founder, "thief", "coordinator", "south")
	earlier := g.enrol(g.founder, "earlier thief", "volunteer", "north")
	cancelled := g.add(in("north", earlier).Next(op.Merge{}))
	g.add(g.founder.Revoke(earlier))
	planted := g.enrol(thief, "earlier thief", "observer", "south")
	r := g.replica(t)
	_, err := r.Submit(thief.Next(op.Revocation{Grants: planted.Uses, Marks: []op.Mark{cancelled.Op().Mark()}}))
	r.Save()
	if !r.IsLeftover(r.Pos(cancelled)) {
		t.Fatal("a coordinator of the south has brought cancelled work into the history of the north")
	}
	wantErr(t, err, schema.ErrForbidden)
}

// The revoker is a lead in one group and a coordinator in the other, so it needs a revocation for each.
func TestEachRevocationOfAPlanMarksOnlyItsOwnGroups(t *testing.T) {
	g := newPartitioned()
	north := g.enrol(g.founder, "twice", "coordinator", "north")
	south := g.enrol(g.founder, "twice", "volunteer", "south")
	g.enrol(g.founder, "lead", "coordinator", "south")
	g.add(in("north", north).Next(op.Merge{}))
	g.add(in("south", south).Next(op.Merge{}))
	r := g.replica(t)
	revoke(t, r, g.lead.Signer, north.Key(), author.Keep{})
	wantCancelled(t, r)
	if r.Access(north.Key()).Member {
		t.Error("the key is still a member")
	}
}

// spendOneAllowance has a volunteer of "a" write 4.9 MB, where one grant has 4 MB. It returns the last write.
func spendOneAllowance(r *ledgertest.Replica, volunteer *op.Signer) (last op.Verified) {
	for range 7 {
		last = r.Do(volunteer, slices.Repeat(report("a", strings.Repeat("x", 200), 1), 2900))
	}
	return last
}

func TestATopUpIsUsedBeforeAPlantedGrantOfAnotherRoleOrScope(t *testing.T) {
	for _, planted := range []post{{"coordinator", "a"}, {"volunteer", "*"}} {
		g := newGroup()
		r := g.replica(t)
		r.Do(g.founder.Signer, grant("thief", "lead", "*"))
		r.Do(signer("thief"), grant("volunteer", planted.role, planted.scope))
		topUp := r.Do(g.coordinator.Signer, grant("volunteer", "volunteer", "a"))
		wantUses(t, spendOneAllowance(r, g.volunteer.Signer), topUp)
	}
}

func TestARestoredDeviceKeepsToItsOwnGrantThoughAHigherOneComesFirst(t *testing.T) {
	g := newGroup()
	thief := g.enrol(g.founder, "thief", "lead", "a")
	g.enrol(thief, "restored", "coordinator", "a")
	restored := g.enrol(g.coordinator, "restored", "volunteer", "a")
	own := g.last()
	g.add(restored.Next(report("a", "1", 1)))
	wantUses(t, g.replica(t).Do(restored.Signer, report("a", "1", 2)), own)
}

// A restored steward fetches a lead's planted grant before its own. The lead can then cancel the steward's work.
func TestARestoredDeviceKeepsToItsOwnGrantThoughALowerOneComesFirst(t *testing.T) {
	g := newPartitioned()
	g.enrol(g.lead, "steward", "coordinator", "north")
	steward := g.enrol(g.founder, "steward", "steward", "*")
	own := g.last()
	g.add(steward.Next(op.Merge{}))
	wantUses(t, g.replica(t).Do(steward.Signer, grant("recruit", "volunteer", "north")), own)
}

// Two other coordinators each give a volunteer a grant. The first of them is a thief.
func TestADeviceUsesNoStrangersGrantUntilItIsAccepted(t *testing.T) {
	g := newGroup()
	g.enrol(g.enrol(g.lead, "thief", "coordinator", "a"), "volunteer", "volunteer", "a")
	colleague := g.enrol(g.lead, "colleague", "coordinator", "a")
	g.enrol(colleague, "volunteer", "volunteer", "a")
	topUp, r := g.last(), g.replica(t)
	large := slices.Repeat(report("a", strings.Repeat("x", 200), 1), 2900)
	var err error
	for writes := 0; err == nil && writes < 7; writes++ {
		_, err = r.Write(g.volunteer.Signer, r.Now, large)
		r.Save()
	}
	wantErr(t, err, ledger.ErrAllowanceSpent)
	if !strings.Contains(err.Error(), "tidewatch accept") || len(r.Unaccepted(g.volunteer.Key())) != 2 {
		t.Errorf("with two grants to accept, the refusal is %q", err)
	}
	r.Accept(topUp)
	wantUses(t, r.Do(g.volunteer.Signer, large), topUp)

	second := r.Do(colleague.Signer, grant("volunteer", "volunteer", "a"))
	wantUses(t, spendOneAllowance(r, g.volunteer.Signer), second)
}

// A thief revokes a volunteer and grants her the role again, so that her later work would fall with it.
func TestAGrantThatReplacesARevokedOneMustBeAccepted(t *testing.T) {
	g := newGroup()
	thief := g.enrol(g.lead, "thief", "coordinator", "a")
	g.add(thief.Revoke(g.volunteer))
	g.enrol(thief, "volunteer", "volunteer", "a")
	planted, r := g.last(), g.replica(t)
	_, err := r.Write(g.volunteer.Signer, r.Now, report("a", "1", 1))
	wantErr(t, err, schema.ErrForbidden)
	r.SetConsent(author.Consent{Held: []op.ID{planted.Op().ID}})
	wantUses(t, r.Do(g.volunteer.Signer, report("a", "1", 1)), planted)
}

// The thief's grant is dated back, and arrives before the one that the device's ticket came to.
func TestTheFirstGrantToArriveDoesNotDisplaceATickets(t *testing.T) {
	g := newGroup()
	g.enrol(g.enrol(g.founder, "thief", "lead", "a"), "newcomer", "coordinator", "a")
	newcomer := g.enrol(g.coordinator, "newcomer", "volunteer", "a")
	own, r := g.last(), g.replica(t)
	r.SetConsent(author.Consent{Tickets: []op.ID{own.Op().ID}})
	_, err := r.Write(newcomer.Signer, r.Now, grant("recruit", "volunteer", "a"))
	wantErr(t, err, schema.ErrForbidden)
	wantUses(t, r.Do(newcomer.Signer, report("a", "1", 1)), own)
}

// A key has two concurrent grants, in either order of arrival. Either may be its enrolment, and the other a thief's.
func TestARenewalThatCouldMeanEitherOfTwoRolesIsRefusedUntilOneIsNamed(t *testing.T) {
	for _, partition := range []string{schema.Root, "north"} {
		for _, roles := range [][]string{{"coordinator", "volunteer"}, {"volunteer", "coordinator"}} {
			g, scope := newGroupIn(partition)
			renewer := g.enrol(g.founder, "renewer", "lead", scope)
			for _, role := range roles {
				granter := g.enrol(g.founder, "granter of "+role, "lead", scope)
				if role == "volunteer" {
					granter = in(partition, granter)
				}
				g.enrol(granter, "device", role, scope)
			}
			r, request := g.replica(t), author.RenewalRequest{Target: signer("device").Key(), Limited: true}
			_, err := r.PlanRenewal(renewer.Key(), request)
			wantErr(t, err, schema.ErrConstraint)
			for _, request.Role = range roles {
				if got := renewedRoles(r, renewer.Key(), request); got != request.Role {
					t.Errorf("in %q, a top-up as %s renews %q", partition, request.Role, got)
				}
			}
			request.Role = "observer"
			_, err = r.PlanRenewal(renewer.Key(), request)
			wantErr(t, err, ledger.ErrNotFound)
		}
	}
}

// Only a grant that may have been made first can cast doubt on an enrolment, and not on one that the renewer made.
func TestALaterGrantDoesNotLowerARenewal(t *testing.T) {
	for _, descends := range []bool{true, false} {
		g := newGroup()
		enrolment, renewer := g.ops[2], g.lead
		thief := g.enrol(g.founder, "thief", "coordinator", "a")
		var parents []op.Verified
		if descends {
			parents, renewer = append(parents, enrolment), g.enrol(g.founder, "renewer", "lead", "a")
		}
		g.add(thief.Next(grant("coordinator", "volunteer", "a"), parents...))
		if got := renewedRoles(g.replica(t), renewer.Key(), author.RenewalRequest{Target: g.coordinator.Key(), Limited: true}); got != "coordinator" {
			t.Errorf("with a planted grant that descends from the enrolment (%v), a top-up renews %q", descends, got)
		}
	}
}

// The thief is a stranger or her enroller, and the device has spent a ticket for the top-up.
func TestATicketsGrantIsUsedBeforeAPlantedOne(t *testing.T) {
	for _, thiefIsEnroller := range []bool{false, true} {
		g := newGroup()
		enrolment, thief := g.last(), g.coordinator
		if !thiefIsEnroller {
			thief = g.enrol(g.lead, "thief", "coordinator", "a")
		}
		g.add(g.volunteer.Next(report("a", "1", 1)))
		g.enrol(thief, "volunteer", "volunteer", "a")
		g.enrol(g.enrol(g.lead, "colleague", "coordinator", "a"), "volunteer", "volunteer", "a")
		topUp, r := g.last(), g.replica(t)
		r.SetConsent(author.Consent{Tickets: []op.ID{topUp.Op().ID}})
		wantUses(t, r.Do(g.volunteer.Signer, report("a", "1", 1)), enrolment)
		wantUses(t, spendOneAllowance(r, g.volunteer.Signer), topUp)
	}
}

// In each case a thief's grant for the south has come first.
func TestAHomeIsNotAThiefsChoice(t *testing.T) {
	g := newPartitioned()
	thief := g.enrol(g.founder, "thief", "lead", "south")
	for _, name := range []string{"wrote", "founders'", "unknown"} {
		g.enrol(thief, name, "volunteer", "south")
	}
	g.add(in("north", g.enrol(g.lead, "wrote", "volunteer", "north")).Next(op.Merge{}))
	g.enrol(g.founder, "founders'", "volunteer", "north")
	g.enrol(g.lead, "unknown", "volunteer", "north")
	r := g.replica(t)
	for name, want := range map[string]string{"wrote": "north", "founders'": "north", "unknown": ""} {
		if home := r.Home(signer(name).Key(), ""); home != want {
			t.Errorf("%s: the home is %q, want %q", name, home, want)
		}
	}
}

// renewedRoles is the names of the roles that a top-up would grant.
func renewedRoles(r *ledgertest.Replica, by op.Key, request author.RenewalRequest) string {
	var names []string
	for _, held := range must(r.PlanRenewal(by, request)).Roles {
		names = append(names, r.Catalog().RoleName(held.Role))
	}
	return strings.Join(names, " ")
}

// A new steward, who has no ticket, fetches a thief's grant before the founders'.
func TestTheFoundersGrantIsUsedThoughAPlantedOneComesFirst(t *testing.T) {
	for _, partition := range []string{schema.Root, "north"} {
		g, scope := newGroupIn(partition)
		g.enrol(g.lead, "steward", "coordinator", scope)
		steward := g.enrol(g.founder, "steward", "steward", "*")
		own, r := g.last(), g.replica(t)
		for range 2 {
			wantUses(t, r.Do(steward.Signer, grant("recruit", "volunteer", scope)), own)
		}
	}
}

// The founders' first grant to the key does not allow the write, and their second came after the planted one.
func TestALaterGrantFromTheFoundersIsUsedBeforeAPlantedOne(t *testing.T) {
	g := newGroup()
	g.enrol(g.founder, "steward", "observer", "a")
	g.enrol(g.lead, "steward", "coordinator", "a")
	steward := g.enrol(g.founder, "steward", "steward", "*")
	wantUses(t, g.replica(t).Do(steward.Signer, shelter("a", "1")), g.last())
}

// The thief signs what an honest writer would refuse to, with its own grant and with all that others have planted on it.
func TestPlantedGrantsDoNotAddUp(t *testing.T) {
	const assignments = `
		CREATE TABLE assignments (org TEXT, volunteer TEXT, done INTEGER, PRIMARY KEY (org, volunteer)) %s;
		CREATE POLICY own ON assignments FOR UPDATE USING (has_role('volunteer', org) AND volunteer = author());`
	for partition, text := range map[string]string{
		schema.Root: fmt.Sprintf(rankedSchema+assignments, "", "", ""),
		"north":     fmt.Sprintf(rankedSchema+assignments, ", 8 MB IN ROOT", "PARTITION BY (org)", "PARTITION BY (org)"),
	} {
		// The thief is also one of two founders, who must both sign.
		thief, victim := signer("thief"), signer("victim").Key()
		genesis := ledgertest.Genesis(text, 2, signer("founder"), thief)
		steward, made := ledgertest.Founder(signer("founder"), genesis).Enrol(signer("steward"), "steward", "*")
		g := &group{ops: []op.Verified{genesis, must(thief.Cosign(made))}}
		victims := g.enrol(steward, "victim", "volunteer", "north").Uses
		revocation := g.add(steward.Next(op.Revocation{Grants: victims}))
		volunteer := g.enrol(steward, "thief", "volunteer", "north")
		observer, lead := g.enrol(steward, "thief", "observer", "north"), g.enrol(steward, "thief", "lead", "south")
		finish := func(k op.Key) op.Rows {
			return op.Rows{{Table: 1, Verb: op.Update, Key: []op.Value{op.Text("north"), op.Text(k.String())}, Sets: []op.Set{{Column: 2, Value: op.Int(1)}}}}
		}
		r := g.replica(t)
		r.Add(in(partition, volunteer).Next(finish(thief.Key())))

		stranger, asFounder := with(volunteer), with(volunteer, ledgertest.Ref(genesis, 0))
		stranger.Signer = signer("stranger")
		attacks := map[string]op.Verified{
			"a key with no grant writes under another's": in(partition, stranger).Next(op.Merge{}),
			"one founder writes as the founders":         in(partition, asFounder).Next(op.Merge{}),
			"an observer changes a row":                  in(partition, with(observer, lead.Uses...)).Next(report("north", "gym", 1)),
		}
		for i, a := range []*ledgertest.Author{volunteer, lead, with(volunteer, lead.Uses...), with(lead, slices.Concat(volunteer.Uses, observer.Uses)...)} {
			attacks[fmt.Sprint("another's assignment ", i)] = in(partition, a).Next(finish(victim))
			attacks[fmt.Sprint("a grant ", i)] = with(a).Next(grant("puppet", "observer", "north"))
			attacks[fmt.Sprint("a revocation ", i)] = with(a).Next(op.Revocation{Grants: victims})
			attacks[fmt.Sprint("a withdrawal ", i)] = with(a).Next(withdraw(revocation))
			attacks[fmt.Sprint("a schema change ", i)] = with(a).Next(op.Schema{Text: tighten(1)})
		}
		for what, v := range attacks {
			if _, err := r.Submit(v); !errors.Is(err, schema.ErrForbidden) && !errors.Is(err, op.ErrSignature) {
				t.Errorf("in %q, %s: %v", partition, what, err)
			}
		}
	}
}

func TestAStrangersGrantDoesNotTakeThePlaceOfAFirstThatIsCancelled(t *testing.T) {
	g := newGroup()
	stranger := g.enrol(g.lead, "stranger", "coordinator", "a")
	g.enrol(stranger, "volunteer", "volunteer", "a")
	planted := g.last()
	g.add(g.lead.Revoke(g.coordinator))
	r := g.replica(t)
	_, err := r.Write(g.volunteer.Signer, r.Now, report("a", "gym", 1))
	wantErr(t, err, schema.ErrForbidden)
	r.Accept(planted)
	wantUses(t, r.Do(g.volunteer.Signer, report("a", "gym", 1)), planted)
}
