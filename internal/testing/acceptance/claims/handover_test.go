package claims_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

func wantRevoked(t *testing.T, done tidewatch.Appointed, devices ...*device) {
	t.Helper()
	isRevoked := func(d *device) bool { return slices.Contains(done.Revoked, d.Key()) }
	if len(done.Revoked) != len(devices) || slices.ContainsFunc(devices, func(d *device) bool { return !isRevoked(d) }) {
		t.Fatalf("the handover has revoked %v, and should have revoked %d others", done.Revoked, len(devices))
	}
}

func TestCallsWaitWhileADeviceIsAwayAndThenRunOnce(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := foundTown(t, examples.Decisions, "north")
		early := w.claim("pending", w.vera, "early")
		w.appoint(w.lead, w.desk, w.office)
		w.awaitAnswer("confirmed", w.vera, early)

		for i, away := range []*device{w.desk, w.office, w.vera} {
			w.split(away)
			call := w.claim("pending", w.vera, string(rune('a'+i)))
			w.restart(away, away.dir, tidewatch.Options{})
			w.heal()
			w.awaitAnswer("confirmed", w.vera, call)
		}
		w.settle()
		if report := w.verify(); report.Decisions != 4 {
			t.Errorf("four calls have %d decisions", report.Decisions)
		}
	})
}

func TestAPlannedHandoverRevokesNobody(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.claim("confirmed", w.vera, "roof")
		if again := w.appoint(w.lead, w.desk, w.office); again.Term != 1 {
			t.Errorf("the same appointment has begun term %d", again.Term)
		}
		done := w.appoint(w.founder, w.office, w.desk)
		wantRevoked(t, done)
		w.claim("refused: taken", w.sam, "roof")
		w.await(w.office, `[["`+w.office.Key().String()+`"]]`, `SELECT tidewatch_author('decisions', org, turn, batch) FROM decisions WHERE turn = 2`)
		w.settle()
		w.verify()
		if halts := strings.Join(w.halts(), ""); halts != "" {
			t.Error(halts)
		}
	})
}

// failOver has the decider cut off with Vera, and replaced. Vera and Sam then each claim one task. It returns Vera's answer.
func (w *town) failOver(witness *device, force bool) tidewatch.Answer {
	w.settle()
	w.split(w.desk, w.vera)
	veras := must(w.vera.Call(w.t.Context(), "claim", w.group, args{"task": "roof"}))
	w.await(w.vera, "[[1]]", `SELECT count(*) FROM holders WHERE task = 'roof'`)
	wantRevoked(w.t, must(w.tryAppoint(w.lead, w.carla, witness, force)), w.desk)
	w.claim("confirmed", w.sam, "roof")
	return veras
}

func TestAFailoverChangesNoAnswer(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		before := w.claim("confirmed", w.vera, "gate")
		w.await(w.lead, "[[1]]", `SELECT count(*) FROM witnessed`)
		veras := w.failOver(w.office, false)
		if veras.State != tidewatch.Pending {
			t.Fatalf("a decision with no witness reads %s", veras.State)
		}
		deskAsVolunteer := must(w.desk.CallWith(t.Context(), tidewatch.Call{Procedure: "claim", Group: w.group, Args: args{"task": "yard"}, Wait: tidewatch.NoWait}))
		w.heal()
		w.awaitAnswer("refused: taken", w.vera, veras)
		w.awaitAnswer("confirmed", w.vera, before)
		w.awaitAnswer("confirmed", w.desk, deskAsVolunteer) // The fence has left the desk's other role, and its unsent work, alone.
		w.settle()
		w.verify()

		w.appoint(w.lead, w.desk, w.office)
		w.claim("refused: taken", w.vera, "yard")
	})
}

// The two controls show that the trials can find a second winner.

func TestControlWithNoWitnessAFailoverGivesATaskTwice(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := foundTown(t, examples.Decisions, "north")
		if done := w.appoint(w.lead, w.desk, w.desk); done.Warning == "" {
			t.Error("there is no warning")
		}
		if veras := w.failOver(w.office, true); veras.State != tidewatch.Confirmed {
			t.Errorf("Vera reads %s", veras.State)
		}
	})
}

func TestControlAForcedHandoverGivesATaskTwice(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.settle()
		w.split(w.desk, w.office, w.vera)
		veras := w.claim("confirmed", w.vera, "roof")
		wantError(t, tidewatch.ErrConstraint, "did not answer", second(w.tryAppoint(w.lead, w.carla, w.lead, false)))
		if done := must(w.tryAppoint(w.lead, w.carla, w.lead, true)); !strings.Contains(done.Warning, "may change") {
			t.Errorf("the warning is %q", done.Warning)
		}
		w.claim("confirmed", w.sam, "roof")
		w.heal()
		w.awaitAnswer("refused: taken", w.vera, veras)
	})
}

func TestARefusedHandoverLetsThePairGoOn(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.settle()
		w.split(w.desk, w.lead)
		wantError(t, tidewatch.ErrConstraint, "the decider", second(w.tryAppoint(w.founder, w.carla, w.office, false)))
		w.heal()
		w.claim("confirmed", w.vera, "roof")
		w.await(w.lead, "[[1 0]]", `SELECT count(*), (SELECT count(*) FROM handovers) FROM terms`)
	})
}

func TestAnotherSuperiorReplacesALostWitnessWithTheAppointersVote(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.settle()
		must(0, w.office.Close())
		call := w.claim("pending", w.vera, "roof")
		wantRevoked(t, w.appoint(w.founder, w.desk, w.carla))
		w.awaitAnswer("confirmed", w.vera, call)
	})
}

func TestOfTwoSuperiorsWhoAreApartOneIsRefusedAndAForcedOneHaltsTheGroup(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		spare := w.enrol(w.lead, "decider")
		before := w.claim("confirmed", w.vera, "gate")
		w.settle()
		w.split(w.founder, w.office, w.sam, spare)
		w.appoint(w.lead, w.desk, w.carla)
		acceptance.WantCode(t, tidewatch.ErrConstraint, second(w.tryAppoint(w.founder, spare, w.office, false)))
		w.claim("confirmed", w.vera, "roof")

		must(w.tryAppoint(w.founder, spare, w.office, true))
		w.claim("confirmed", w.sam, "roof")
		w.heal()
		w.awaitHalt(w.lead, "have each appointed")
		waiting := w.claim("pending", w.vera, "yard")
		w.appoint(w.lead, w.carla, w.office)
		w.awaitAnswer("confirmed", w.vera, waiting)
		w.awaitAnswer("confirmed", w.vera, before)
		w.await(w.lead, `[["confirmed"] ["refused"]]`, `SELECT state FROM answers WHERE args ->> 'task' = 'roof' ORDER BY 1`)
		w.settle()
		w.verify()
	})
}

func TestASuperiorThatDiesAfterAnyStepCanFinishTheHandover(t *testing.T) {
	steps := []string{"the request", "the fence", "the grant"}
	for done, step := range steps {
		fakeclock.Run(t, step, func(t *testing.T) {
			w := newTown(t)
			before := w.claim("confirmed", w.vera, "gate")
			w.settle()
			w.split(w.desk, w.vera)
			veras := w.claim("pending", w.vera, "roof")

			// These are the writes that Appoint makes before the term.
			w.forge(w.lead, `INSERT INTO handovers VALUES ('north', 1, 'first try', author())`)
			w.await(w.lead, "[[1]]", `SELECT count(*) FROM stops`)
			if done >= 1 {
				must(w.lead.Revoke(t.Context(), tidewatch.Revocation{Key: w.desk.Key(), Role: "decider", Scope: "north", KeepCancelled: true, ChangeAnswers: true}))
			}
			if done >= 2 {
				must(w.lead.Grant(t.Context(), tidewatch.Grant{Key: w.carla.Key(), Role: "decider", Scope: "north"}))
			}
			w.restart(w.lead, w.lead.dir, tidewatch.Options{})
			must(0, w.lead.Ready(t.Context()))

			w.awaitHalt(w.office, "has begun a handover")
			wantError(t, tidewatch.ErrConstraint, "handing the group over too", second(w.tryAppoint(w.founder, w.carla, w.office, false)))
			w.settle(w.desk, w.vera)
			w.appoint(w.lead, w.carla, w.office)
			w.claim("confirmed", w.sam, "roof")
			w.heal()
			w.awaitAnswer("refused: taken", w.vera, veras)
			w.awaitAnswer("confirmed", w.vera, before)
			w.settle()
			w.verify()
		})
	}
}

// backUp copies a device's folder as a snapshot of its disk would, and starts the device again.
func (w *town) backUp(d *device) string {
	must(0, d.Close())
	backup := acceptance.BackUp(w.t, d.dir)
	w.restart(d, d.dir, tidewatch.Options{})
	w.eventually("the device is ready", func() bool { return d.CatchingUp() == nil })
	return backup
}

// rollBack restores a device that is cut off, with no sign that its disk is old.
func (w *town) rollBack(d *device, backup string) {
	w.restart(d, backup, tidewatch.Options{AcceptOldDisk: true, NoDialling: true})
	w.eventually("the device is ready", func() bool { return d.CatchingUp() == nil })
}

func TestTheSuccessorWaitsForTheGroupAfterTheRoot(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.settle()
		w.split(w.carla)
		w.claim("confirmed", w.vera, "roof")
		must(0, w.desk.Close())
		w.appoint(w.lead, w.carla, w.office)

		// A member of another group holds the root alone.
		south := *w
		south.group = "south"
		acceptance.Carry(t, south.enrol(w.founder, "coordinator").DB, w.carla.DB)
		w.await(w.carla, "[[1]]", `SELECT count(*) FROM tidewatch_grants WHERE key = author() AND role = 'decider'`)
		carlas := w.claim("pending", w.carla, "roof")
		w.await(w.carla, "[[0]]", `SELECT count(*) FROM decisions`)
		w.heal()
		w.awaitAnswer("refused: taken", w.carla, carlas)
	})
}

func TestADeciderThatIsRolledBackUnnoticedChangesNoAnswer(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.settle()
		backup := w.backUp(w.desk)
		w.split(w.sam)
		veras := w.claim("confirmed", w.vera, "roof")
		w.split(w.desk, w.sam)
		w.rollBack(w.desk, backup)
		sams := w.claim("pending", w.sam, "roof")
		w.await(w.sam, `[["`+w.sam.Key().String()+`"]]`, `SELECT volunteer FROM holders`)

		w.heal()
		w.awaitHalt(w.office, "decided twice")
		w.awaitHalt(w.lead, "decided twice")
		w.awaitAnswer("pending", w.sam, sams)
		wantRevoked(t, w.appoint(w.lead, w.carla, w.office), w.desk)
		w.awaitAnswer("refused: taken", w.sam, sams)
		w.awaitAnswer("confirmed", w.vera, veras)
		w.await(w.sam, `[["`+w.vera.Key().String()+`"]]`, `SELECT volunteer FROM holders`)
		w.verify()
	})
}

func TestAWitnessThatIsRolledBackUnnoticedChangesNoAnswer(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.settle()
		backup := w.backUp(w.office)
		veras := w.claim("confirmed", w.vera, "roof")
		w.split(w.office, w.sam)
		w.rollBack(w.office, backup)
		sams := w.claim("pending", w.sam, "roof")
		w.heal()
		w.awaitAnswer("refused: taken", w.sam, sams)
		w.awaitAnswer("confirmed", w.vera, veras)
		w.settle()
		w.verify()
	})
}

func TestOfTwoCopiesOfTheDeciderOneIsWitnessed(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.settle()
		twin := &device{dir: w.backUp(w.desk)}
		w.open(twin, tidewatch.Options{Offline: true, AcceptOldDisk: true})
		w.split(w.sam)
		sams := w.claim("pending", w.sam, "roof")
		acceptance.Carry(t, w.sam.DB, twin.DB)
		w.await(twin, "[[1]]", `SELECT count(*) FROM holders`)
		veras := w.claim("confirmed", w.vera, "roof")

		acceptance.Carry(t, twin.DB, w.office.DB)
		w.heal()
		w.awaitHalt(w.desk, "decided twice")
		w.appoint(w.lead, w.carla, w.office)
		w.awaitAnswer("refused: taken", w.sam, sams)
		w.awaitAnswer("confirmed", w.vera, veras)
	})
}

func TestAWithdrawnFenceHaltsTheGroupAndChangesNoAnswer(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		veras := w.failOver(w.office, false)
		w.heal()
		w.awaitAnswer("refused: taken", w.vera, veras)
		var fence tidewatch.ID
		must(0, fence.UnmarshalText([]byte(must(w.lead.Query(t.Context(), `SELECT op FROM tidewatch_revocations`)).Rows[0][0].Text())))
		must(w.lead.Do(t.Context(), tidewatch.Action{Withdraw: &fence}))
		w.awaitHalt(w.lead, "is not its decider")
		w.awaitAnswer("refused: taken", w.vera, veras)
		wantRevoked(t, w.appoint(w.lead, w.carla, w.office), w.desk)
		w.claim("refused: taken", w.vera, "roof")
		w.await(w.vera, `[["`+w.sam.Key().String()+`"]]`, `SELECT volunteer FROM holders`)
	})
}

func TestAHandoverThatItsCallerGivesUpIsWithdrawn(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.settle()
		w.split(w.lead)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		acceptance.WantCode(t, tidewatch.ErrTimeout, second(w.lead.Appoint(ctx, tidewatch.Appointment{Group: w.group, Decider: w.carla.Key(), Witness: w.office.Key()})))
		w.heal()
		w.settle()
		w.claim("confirmed", w.vera, "roof")
	})
}

func TestWhoMayAppointAndBeAppointed(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := foundTown(t, examples.Decisions, "north")
		acceptance.WantCode(t, tidewatch.ErrForbidden, second(w.tryAppoint(w.carla, w.desk, w.office, false)))
		wantError(t, tidewatch.ErrConstraint, "is lead in north", second(w.tryAppoint(w.founder, w.lead, w.office, false)))
		wantError(t, tidewatch.ErrConstraint, "is a founder", second(w.tryAppoint(w.lead, w.founder, w.office, false)))
		wantError(t, tidewatch.ErrBadRequest, "a witness", second(w.lead.Appoint(t.Context(), tidewatch.Appointment{Group: "north", Decider: w.desk.Key()})))
		wantError(t, tidewatch.ErrBadRequest, "name the group", second(w.lead.Appoint(t.Context(), tidewatch.Appointment{Decider: w.desk.Key(), Witness: w.office.Key()})))
		w.appoint(w.lead, w.desk, w.founder)
		w.claim("confirmed", w.vera, "roof")
		acceptance.WantCode(t, tidewatch.ErrForbidden, second(w.tryAppoint(w.carla, w.carla, w.office, true)))
	})
}

func TestADryRunWarnsOfUnseatingADeciderOrAWitness(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.settle()
		warning := func(by *device, r tidewatch.Revocation) string {
			return must(by.DryRun(t.Context(), tidewatch.Action{Revoke: &r})).Warning
		}
		for want, got := range map[string]string{
			`unseats the decider of "north",`:                            warning(w.lead, tidewatch.Revocation{Key: w.desk.Key(), KeepAll: true}),
			`unseats the witness of "north",`:                            warning(w.lead, tidewatch.Revocation{Key: w.office.Key(), KeepAll: true}),
			`unseats the decider of "north" and the witness of "north",`: warning(w.founder, tidewatch.Revocation{Key: w.lead.Key(), KeepNone: true}),
		} {
			if !strings.Contains(got, want) {
				t.Errorf("the warning is %q, and should have %q", got, want)
			}
		}
		w.appoint(w.lead, w.office, w.carla)
		for _, gone := range []*device{w.desk, w.vera} {
			if got := warning(w.lead, tidewatch.Revocation{Key: gone.Key(), KeepAll: true}); got != "" {
				t.Errorf("a device with no seat has the warning %q", got)
			}
		}
	})
}

func TestAnAppointmentSaysWhoMustAcceptItsGrant(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := foundTown(t, examples.Decisions, "north")
		w.settle()
		warning := w.appoint(w.lead, w.desk, w.sam).Warning
		if !strings.Contains(warning, w.sam.Key().Short()+" has run accept") || strings.Contains(warning, w.desk.Key().Short()) {
			t.Errorf("the warning is %q", warning)
		}
		w.eventually("the witness is asked to accept", func() bool { return alertsOn(w.sam, "unaccepted_grant") != "" })
		if alerts := alertsOn(w.desk, "unaccepted_grant"); alerts != "" {
			t.Error(alerts)
		}
	})
}
