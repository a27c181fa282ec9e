package claims_test

import (
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

// These tests are of superiors who have not heard of a term.

func TestOnlyOneDeviceMayMakeAFirstAppointment(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := foundTown(t, examples.Decisions, "north")
		van, secondLead := w.enrol(w.lead, "decider"), w.enrol(w.founder, "lead")
		w.settle()
		w.split(w.founder, secondLead, van, w.carla, w.sam)
		w.appoint(w.lead, w.desk, w.office)
		w.claim("confirmed", w.vera, "roof")
		for _, other := range []*device{w.founder, secondLead} {
			wantError(t, tidewatch.ErrConstraint, "for key "+w.lead.Key().Short(), second(w.tryAppoint(other, van, w.carla, false)))
		}
		sams := w.claim("pending", w.sam, "roof")
		w.heal()
		w.awaitAnswer("refused: taken", w.sam, sams)
	})
}

func TestAnOpenerThatMayHaveAppointedKeepsTheRightToAFirstAppointment(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := foundTown(t, examples.Decisions, "north")
		w.group = "south"
		w.enrol(w.founder, "volunteer")
		desk := w.enrol(w.enrolAs(w.founder, tidewatch.Grant{Role: "lead", Scope: "*"}), "decider") // The founder could now appoint without a grant of its own.
		w.await(w.founder, "[[1]]", `SELECT count(*) FROM tidewatch_grants WHERE key = ?`, desk.Key())
		lead := w.enrol(w.founder, "lead")
		wantError(t, tidewatch.ErrConstraint, "for key "+w.founder.Key().Short(), second(w.tryAppoint(lead, desk, lead, false)))
		if done := must(w.tryAppoint(lead, desk, lead, true)); !strings.Contains(done.Warning, "first appointment") {
			t.Errorf("the warning is %q", done.Warning)
		}
	})
}

// bringBack moves a device's cut so that all its work is kept.
func (w *town) bringBack(d *device) {
	acceptance.Carry(w.t, d.DB, w.founder.DB)
	w.revoke(w.founder, d, tidewatch.Revocation{KeepAll: true, Move: true, ChangeAnswers: true})
}

func TestNoCallIsDecidedAgainAfterARevokerHasMissedItsTerm(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := foundTown(t, examples.Decisions, "north")
		van := w.enrol(w.lead, "decider")
		w.settle()
		w.split(w.founder)
		w.appoint(w.lead, van, w.office)
		stands := w.contest("roof")
		w.revoke(w.founder, van, tidewatch.Revocation{KeepAll: true})
		w.heal()
		w.awaitHalt(w.lead, "has been cancelled")
		w.awaitHalt(w.lead, "force the handover")
		wantError(t, tidewatch.ErrConstraint, "recut", second(w.tryAppoint(w.lead, w.desk, w.office, false)))

		w.bringBack(van)
		w.awaitHalt(w.lead, "has been revoked")
		w.appoint(w.lead, w.desk, w.office)
		stands()
	})
}

func TestAnEarlierPairDoesNotGoOnAfterARevokerHasCancelledAHandover(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		chief := w.enrol(w.founder, "lead")
		van, shed := w.enrol(chief, "volunteer"), w.enrol(chief, "volunteer")
		w.settle()
		w.split(w.founder)
		w.appoint(chief, van, shed)
		stands := w.contest("roof")
		w.revoke(w.founder, chief, tidewatch.Revocation{KeepAll: true})
		w.heal()
		w.awaitHalt(w.lead, "a handover by key "+chief.Key().Short())
		wantError(t, tidewatch.ErrConstraint, "recut", second(w.tryAppoint(w.lead, w.desk, w.office, false)))

		w.bringBack(chief)
		stands()
	})
}
