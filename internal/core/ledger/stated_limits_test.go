package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/node/alert"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// These tests hold what is safe about some of the limits in SECURITY.md: nothing is erased, and whoever is affected is told.

func wantAlert(t *testing.T, r *ledgertest.Replica, on op.Key, kind string, about op.Key) {
	t.Helper()
	alerts := new(alert.Watch).Look(r.Ledger, on, r.Unaccepted(on), time.UnixMilli(r.Now)).Alerts
	for _, a := range alerts {
		if a.Kind == kind && a.Key == about {
			return
		}
	}
	t.Errorf("there is no %s among %+v", kind, alerts)
}

// The thief is the volunteer's own coordinator, whose key was stolen after it had enrolled her.
func TestWorkUnderATopUpFromHerEnrollersThiefIsListedAndCanBeKept(t *testing.T) {
	g := newGroup()
	enrolment, volunteer := g.last(), g.volunteer.Key()
	g.enrol(g.coordinator, "volunteer", "volunteer", "a")
	planted := g.last()
	g.enrol(g.lead, "volunteer", "volunteer", "a")
	r := g.replica(t)
	wantAlert(t, r, volunteer, alert.UnacceptedGrant, volunteer)
	work := spendOneAllowance(r, g.volunteer.Signer)
	wantUses(t, work, planted)

	revocation := g.lead.Revoke(g.coordinator, enrolment)
	if effect := must(r.Reviewer().Preview(revocation.Op().Body)); !slices.Contains(effect.Cancelled, r.Pos(work)) {
		t.Error("the dry run does not list her work")
	}
	r.Add(revocation)
	wantCancelled(t, r, planted, r.Get(r.Pos(work)-1), work) // Her last two writes used it.
	wantAlert(t, r, volunteer, alert.CancelledWork, volunteer)
	r.Add(g.lead.Revoke(g.coordinator, planted), g.lead.Next(withdraw(revocation)))
	wantCancelled(t, r)
}

// A coordinator who is offline enrols a volunteer, and the founders then raise the volunteers' allowance.
func TestAGrantThatARaiseHasMissedShowsItsAllowanceAndTheNextReachesIt(t *testing.T) {
	g := newGroup()
	r, raise := g.replica(t), op.Schema{Text: "ALTER ROLE volunteer ALLOWANCE 8 MB"}
	recruit := g.enrol(g.coordinator, "recruit", "volunteer", "a")
	r.Do(g.founder.Signer, raise)
	r.Add(g.last())
	if allowance := allowanceOfKey(r, recruit.Key()); allowance != 4e6 {
		t.Errorf("the recruit's allowance is %d", allowance)
	}
	r.Do(g.founder.Signer, raise)
	if allowance := allowanceOfKey(r, recruit.Key()); allowance != 8e6 {
		t.Errorf("after a second raise it is %d", allowance)
	}
}

// A stolen coordinator's puppets keep many heads in being. Each write of an honest volunteer in another group must
// name them all, and pays for that. Her allowance is small, so that the test ends.
func TestAVolunteerWhoseAllowanceAThiefsHeadsSpendIsWarnedAndLosesNothing(t *testing.T) {
	writeAmongAThiefsHeads(t)
}

const writesWithoutThief = 20

// writeAmongAThiefsHeads plays and checks that story. It returns how many writes the volunteer's first allowance paid for.
func writeAmongAThiefsHeads(t *testing.T) int {
	const puppets = 250
	genesis := ledgertest.Genesis(strings.Replace(examples.Flood, "ALLOWANCE 4 MB", "ALLOWANCE 8 KB", 1), 1, signer("founder"))
	founder := ledgertest.Founder(signer("founder"), genesis)
	volunteer, enrolment := founder.Enrol(signer("volunteer"), "volunteer", "north")
	thief, stolen := founder.Enrol(signer("thief"), "coordinator", "south")
	r := ledgertest.New(t, genesis, enrolment, stolen)
	var branches []ledgertest.Author
	for i := range puppets {
		puppet, made := thief.Enrol(signer(fmt.Sprint("puppet", i)), "observer", "south")
		r.Stage(made)
		for branch := range 4 {
			puppet.Time = int64(branch) << 20
			branches = append(branches, *puppet)
		}
	}
	var written []ledger.Pos
	for len(written) < writesWithoutThief {
		for i := range branches {
			r.Stage(branches[i].Next(op.Merge{}))
		}
		r.Save()
		p, err := r.Write(volunteer.Signer, r.Now, report("north", "gym", 1))
		r.Save()
		if err != nil {
			wantErr(t, err, ledger.ErrAllowanceSpent)
			break
		}
		written = append(written, p)
	}
	wantAlert(t, r, volunteer.Key(), alert.LowAllowance, volunteer.Key())
	wantAlert(t, r, founder.Key(), alert.LowAllowance, volunteer.Key())

	r.Add(founder.Revoke(thief))
	r.Do(founder.Signer, grant("volunteer", "volunteer", "north"))
	for range writesWithoutThief {
		r.Do(volunteer.Signer, report("north", "gym", 1))
	}
	for _, p := range written {
		if r.Cancelled().Has(p) {
			t.Errorf("her write at %d is cancelled", p)
		}
	}
	return len(written)
}
