package claims_test

import (
	"errors"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

func (w *town) revoke(by, target *device, r tidewatch.Revocation) tidewatch.Result {
	r.Key = target.Key()
	return must(by.Revoke(w.t.Context(), r))
}

func TestOnlyAProcedureChangesADecidedTable(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.want("confirmed", w.carla, "deliver", args{"item": "water", "n": 10})
		w.settle()
		for _, d := range []*device{w.founder, w.lead, w.desk, w.vera} {
			for _, sql := range []string{
				`UPDATE stock SET free = 500`, `DELETE FROM stock`, `INSERT INTO stock VALUES ('north', 'soap', 1)`,
				`UPDATE calls SET args = '{}'`, `DELETE FROM calls`, `UPDATE decisions SET outcome = 'refused'`, `DELETE FROM decisions`,
			} {
				acceptance.WantCode(t, tidewatch.ErrConstraint, second(d.Exec(t.Context(), sql)))
			}
		}
		for _, sql := range []string{
			`INSERT INTO calls (org, name) VALUES ('north', 'deliver')`,
			`INSERT INTO calls (org, caller, name) VALUES ('north', '` + w.sam.Key().String() + `', 'claim')`,
			`INSERT INTO witnessed VALUES ('north', 'x', 9)`,
			`INSERT INTO terms VALUES ('north', 2, 'x', author(), author(), author(), 0)`,
		} {
			acceptance.WantCode(t, tidewatch.ErrForbidden, second(w.vera.Exec(t.Context(), sql)))
		}
		w.dropGuards(w.vera)
		wantError(t, tidewatch.ErrConstraint, "only a procedure", second(w.founder.Exec(t.Context(), `UPDATE stock SET free = 500`)))
		if err := w.tryForge(w.vera, `UPDATE stock SET free = 500`); !errors.Is(err, schema.ErrForbidden) {
			t.Errorf("a volunteer's own program gets %v", err)
		}
	})
}

func TestTheDeciderDoesNotBuildOnAStrayWrite(t *testing.T) {
	for name, mend := range map[string]func(*town, *device){
		"a revocation": func(w *town, thief *device) { w.revoke(w.lead, thief, tidewatch.Revocation{KeepNone: true}) },
		"a handover":   func(w *town, thief *device) { wantRevoked(w.t, w.appoint(w.lead, w.desk, w.office), thief) },
	} {
		fakeclock.Run(t, name, func(t *testing.T) {
			w := newTown(t)
			thief := w.enrol(w.lead, "decider")
			w.want("confirmed", w.carla, "deliver", args{"item": "water", "n": 10})
			w.settle()
			w.dropGuards(thief)
			w.forge(thief, `UPDATE stock SET free = 1000`)
			w.awaitHalt(w.desk, "without a procedure")
			take := w.want("pending", w.vera, "take", args{"item": "water", "n": 500})
			mend(w, thief)
			w.awaitAnswer("refused: too few", w.vera, take)
			w.await(w.vera, "[[10]]", `SELECT free FROM stock`)
		})
	}
}

// A founder's write is no stray. So this is what the test above would show if the decider ignored a thief's.
func TestControlAnIgnoredStrayWriteOverdrawsTheStock(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.want("confirmed", w.carla, "deliver", args{"item": "water", "n": 10})
		w.settle()
		w.dropGuards(w.founder)
		w.forge(w.founder, `UPDATE stock SET free = 1000`)
		w.settle()
		w.want("confirmed", w.vera, "take", args{"item": "water", "n": 500})
	})
}

func TestAHandoverDoesNotRevokeASuperiorsStrayWrite(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		thief := w.enrol(w.founder, "lead")
		w.dropGuards(thief)
		w.forge(thief, `INSERT INTO stock VALUES ('north', 'water', 1000)`)
		w.awaitHalt(w.lead, "without a procedure")
		w.settle()
		wantError(t, tidewatch.ErrConstraint, "Revoke the key "+thief.Key().Short(), second(w.tryAppoint(w.founder, w.carla, w.office, false)))
		w.revoke(w.founder, thief, tidewatch.Revocation{KeepNone: true})
		w.want("refused: too few", w.vera, "take", args{"item": "water", "n": 1})
	})
}

func TestARevokedCallersCallsAreUndoneOnce(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.want("confirmed", w.carla, "deliver", args{"item": "water", "n": 100})
		w.want("confirmed", w.vera, "take", args{"item": "water", "n": 90})
		w.want("confirmed", w.vera, "take_share", args{"item": "water", "n": 4, "device": w.vera.Key().String()}) // which has no UNDO
		w.want("refused: too few", w.vera, "take", args{"item": "water", "n": 90})
		wantCounts(t, w.race([]*device{w.vera}, 20, "claim", func(i int) args { return args{"task": i} }), map[string]int{"confirmed": 20})
		w.settle()
		revocation := w.revoke(w.carla, w.vera, tidewatch.Revocation{KeepNone: true})
		w.await(w.sam, "[[96 0]]", `SELECT free, (SELECT count(*) FROM holders) FROM stock`)
		w.claim("confirmed", w.sam, "7")

		must(w.carla.Do(t.Context(), tidewatch.Action{Withdraw: revocation.Op}))
		w.await(w.sam, `[["confirmed" 21] ["refused" 2]]`, `SELECT state, count(*) FROM answers WHERE caller = ? GROUP BY 1`, w.vera.Key())
		w.await(w.sam, "[[6 20]]", `SELECT free, (SELECT count(*) FROM holders) FROM stock`)
		w.settle(w.vera)
		w.verify()
		w.revoke(w.carla, w.vera, tidewatch.Revocation{KeepNone: true})
		w.restart(w.desk, w.desk.dir, tidewatch.Options{})
		w.await(w.sam, "[[96 1]]", `SELECT free, (SELECT count(*) FROM holders) FROM stock`)
		w.want("refused: too few", w.sam, "take", args{"item": "water", "n": 97})
		w.claim("refused: taken", w.carla, "7")
		w.settle(w.vera)
		w.verify()
	})
}

// misdecide has the stolen decider give Sam a task that Vera holds. It returns the last honest operation, and Sam's call.
func (w *town) misdecide() (lastHonest tidewatch.ID, sams tidewatch.Answer) {
	ctx := w.t.Context()
	w.claim("confirmed", w.vera, "roof")
	w.settle()
	lastHonest = must(w.desk.Log(ctx, tidewatch.LogFilter{Author: new(w.desk.Key())})).Ops[0].Op
	w.restart(w.desk, w.desk.dir, tidewatch.Options{AsTool: true}) // so that it decides nothing by itself
	sams = w.claim("pending", w.sam, "roof")
	w.await(w.desk, "[[2]]", `SELECT count(*) FROM calls`)
	w.forge(w.desk, `INSERT INTO decisions SELECT org, 2, 'x', caller, id, 'none', args, 'running', NULL FROM calls WHERE id = '`+sams.ID+`'; `+
		`UPDATE holders SET volunteer = '`+w.sam.Key().String()+`'; UPDATE decisions SET name = 'claim', outcome = 'confirmed' WHERE turn = 2`)
	w.awaitAnswer("confirmed", w.sam, sams)
	w.settle()
	report := must(w.lead.VerifyDecisions(ctx, w.group, nil))
	if len(report.Problems) != 1 || !strings.Contains(report.Problems[0], `from turn 2, has insert outcome="confirmed"`) {
		w.t.Fatalf("the replay finds %q", report.Problems)
	}
	return lastHonest, sams
}

func TestAStolenDecidersCallsAreDecidedAgain(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		lastHonest, sams := w.misdecide()
		w.revoke(w.lead, w.desk, tidewatch.Revocation{KeepThrough: []tidewatch.ID{lastHonest}, ChangeAnswers: true})
		w.awaitHalt(w.office, "the witnessed decision of turn 2 has been cancelled")
		wantError(t, tidewatch.ErrConstraint, "force the handover", second(w.tryAppoint(w.lead, w.carla, w.office, false)))
		must(w.tryAppoint(w.lead, w.carla, w.office, true))
		w.awaitAnswer("refused: taken", w.sam, sams)
		w.verify()
	})
}

func TestATheftThatIsFoundAfterAHandoverCancelsTheLaterDecisions(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		lastHonest, sams := w.misdecide()
		w.appoint(w.lead, w.carla, w.office)
		release := w.want("confirmed", w.sam, "release", args{"task": "roof"})
		w.settle()
		w.revoke(w.lead, w.desk, tidewatch.Revocation{KeepThrough: []tidewatch.ID{lastHonest}, ChangeAnswers: true})
		w.awaitHalt(w.carla, "follows a gap")
		wantError(t, tidewatch.ErrConstraint, "callers may have been told", second(w.tryAppoint(w.lead, w.carla, w.office, false)))
		wantRevoked(t, must(w.tryAppoint(w.lead, w.carla, w.office, true)), w.carla)
		w.awaitAnswer("refused: taken", w.sam, sams)
		w.awaitAnswer("refused: not yours", w.sam, release)
		w.settle(w.desk)
		w.verify()
	})
}

func TestAReplayFindsADecisionOfNoCall(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.settle()
		w.forge(w.desk, `INSERT INTO decisions VALUES ('north', 1, 'x', author(), 'a', 'deliver', '{"item":"water","n":9}', 'running', NULL); UPDATE decisions SET outcome = 'confirmed'`)
		report := must(w.desk.VerifyDecisions(t.Context(), w.group, nil))
		if len(report.Problems) != 1 || !strings.Contains(report.Problems[0], "never made") {
			t.Fatalf("the replay finds %q", report.Problems)
		}
	})
}
