package claims_test

import (
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

// These tests hold the rule that nothing cancels a witnessed decision unless it is forced.

// contest has Vera win a task that Sam wants too. Sam's turn would come first if both were decided again. The result checks that both answers stand.
func (w *town) contest(task string) (stands func()) {
	w.t.Helper()
	w.claim("confirmed", w.vera, "before "+task)
	veras, sams := w.claim("confirmed", w.vera, task), w.claim("refused: taken", w.sam, task)
	return func() {
		w.t.Helper()
		w.claim("confirmed", w.sam, "after "+task)
		w.awaitAnswer("confirmed", w.vera, veras)
		w.awaitAnswer("refused: taken", w.sam, sams)
	}
}

func (w *town) onlyRevocation(on *device) (id tidewatch.ID) {
	must(0, id.UnmarshalText([]byte(must(on.Query(w.t.Context(), `SELECT op FROM tidewatch_revocations`)).Rows[0][0].Text())))
	return id
}

func TestAnActThatCouldChangeAnAnswerTakesAFlag(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		must(w.founder.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "lead", Scope: "south"}))
		stands := w.contest("roof")
		w.settle()
		refuse := func(want string, a tidewatch.Action) {
			t.Helper()
			wantError(t, tidewatch.ErrConstraint, want, second(w.founder.Do(t.Context(), a)))
			if effect := must(w.founder.DryRun(t.Context(), a)); !effect.ChangesAnswers || !strings.Contains(effect.Warning, want) {
				t.Errorf("the dry run has %v and %q, and lacks %q", effect.ChangesAnswers, effect.Warning, want)
			}
		}
		refuse("unseats the decider", tidewatch.Action{Revoke: &tidewatch.Revocation{Key: w.desk.Key(), KeepAll: true}})
		refuse("unseats the witness", tidewatch.Action{Revoke: &tidewatch.Revocation{Key: w.office.Key(), KeepAll: true}})
		refuse("unseats the decider", tidewatch.Action{Move: &tidewatch.Move{Key: w.desk.Key(), From: "north", To: "south", CancelUnsent: true}})
		refuse("unseats the decider", tidewatch.Action{Revoke: &tidewatch.Revocation{Key: w.lead.Key(), KeepNone: true, CancelBystanders: true}})

		// A former decider and a former witness have no seat, but their work must stay.
		w.appoint(w.lead, w.carla, w.enrol(w.lead, "volunteer"))
		w.settle()
		for _, former := range []*device{w.desk, w.office} {
			refuse(`may have been told of (3 in "north")`, tidewatch.Action{Revoke: &tidewatch.Revocation{Key: former.Key(), KeepNone: true}})
		}
		w.revoke(w.founder, w.office, tidewatch.Revocation{KeepAll: true})
		stands()

		forced := w.revoke(w.founder, w.desk, tidewatch.Revocation{KeepNone: true, ChangeAnswers: true})
		refuse("brings back witnessed decisions", tidewatch.Action{Withdraw: forced.Op})
		must(w.founder.Do(t.Context(), tidewatch.Action{Withdraw: forced.Op, ChangeAnswers: true}))
	})
}

func TestARevokerThatDoesNotFollowTheGroupNeedsTheFlagToo(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.claim("confirmed", w.vera, "roof")
		must(w.founder.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "lead", Scope: "south"}))
		dir := t.TempDir()
		granted := must(w.founder.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(dir)), Role: "lead", Scope: "*"}))
		chief := w.add(dir, tidewatch.Options{Follow: []string{"south"}})
		w.eventually("the chief has joined", func() bool {
			return chief.CatchingUp() == nil && acceptance.IsShown(chief.Op(t.Context(), *granted.Op))
		})
		revocation := tidewatch.Revocation{Key: w.desk.Key(), KeepLive: true, Partial: true}
		wantError(t, tidewatch.ErrConstraint, `may decide or witness in "north"`, second(chief.Revoke(t.Context(), revocation)))
		revocation.ChangeAnswers = true
		must(chief.Revoke(t.Context(), revocation))
	})
}

func TestTheAnswersOfACancelledTermStand(t *testing.T) {
	for _, name := range []string{"the first term", "a later term"} {
		fakeclock.Run(t, name, func(t *testing.T) {
			w := foundTown(t, examples.Decisions, "north")
			desk, office, chief := w.enrol(w.founder, "decider"), w.enrol(w.founder, "decider"), w.enrol(w.founder, "lead")
			if name == "a later term" {
				w.appoint(w.lead, w.desk, w.office)
				w.claim("confirmed", w.carla, "gate")
			}
			w.settle()
			w.split(w.founder)
			must(w.tryAppoint(chief, desk, office, name == "the first term")) // The first appointment is the lead's to make.
			stands := w.contest("roof")
			w.revoke(w.founder, chief, tidewatch.Revocation{KeepAll: true})
			w.heal()
			w.awaitHalt(desk, "has been cancelled")
			w.restart(office, office.dir, tidewatch.Options{})
			w.awaitHalt(office, "has been cancelled")
			w.settle(chief)
			wantRevoked(t, w.appoint(w.founder, desk, office))
			stands()
			w.eventually("the alert ends", func() bool { return haltOn(desk) == "" })
		})
	}
}

func TestASecondRepairKeepsTheWitnessedWorkOfEachBranch(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		var answers []tidewatch.Answer
		for _, task := range []string{"roof", "yard"} {
			w.settle()
			backup := w.backUp(w.desk)
			w.split(w.sam)
			answers = append(answers, w.claim("confirmed", w.vera, "before "+task), w.claim("confirmed", w.vera, task))
			w.split(w.desk, w.sam)
			w.rollBack(w.desk, backup)
			sams := w.claim("pending", w.sam, task)
			w.heal()
			w.awaitHalt(w.lead, "decided twice")
			w.settle()
			wantRevoked(t, w.appoint(w.lead, w.desk, w.office), w.desk)
			w.awaitAnswer("refused: taken", w.sam, sams)
		}
		for _, each := range answers {
			w.awaitAnswer("confirmed", w.vera, each)
		}
		w.await(w.lead, "[[1]]", `SELECT count(*) FROM decisions WHERE id = ? AND turn = 1`, answers[0].ID)
	})
}

func TestAWithdrawnFenceOfADeciderThatWasAppointedAgainCanBeMended(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.claim("confirmed", w.sam, "gate")
		w.settle()
		w.split(w.desk, w.vera)
		porch := w.claim("pending", w.vera, "porch")
		wantRevoked(t, w.appoint(w.lead, w.desk, w.carla), w.desk)
		w.heal()
		w.awaitAnswer("confirmed", w.vera, porch)
		stands := w.contest("roof")
		w.settle()
		withdrawal := tidewatch.Action{Withdraw: new(w.onlyRevocation(w.lead))}
		if warning := must(w.lead.DryRun(t.Context(), withdrawal)).Warning; !strings.Contains(warning, "no witness") {
			t.Errorf("the warning is %q", warning)
		}
		must(w.lead.Do(t.Context(), withdrawal))
		w.awaitHalt(w.lead, "decided twice")
		w.appoint(w.lead, w.office, w.carla)
		stands()
	})
}

func TestAnAppointerThatHasAcceptedAnOldDiskHasNoVote(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		shed := w.enrol(w.lead, "decider")
		w.settle()
		backup := w.backUp(w.lead)
		w.split(w.desk, shed, w.vera)
		w.appoint(w.lead, w.carla, w.office)
		w.claim("confirmed", w.sam, "roof")

		w.split(w.lead, w.desk, shed, w.vera)
		w.rollBack(w.lead, backup)
		w.restart(w.lead, w.lead.dir, tidewatch.Options{NoDialling: true})
		w.eventually("the lead is ready", func() bool { return w.lead.CatchingUp() == nil })
		wantError(t, tidewatch.ErrConstraint, "old disk", second(w.tryAppoint(w.lead, w.desk, shed, false)))
		w.claim("pending", w.vera, "roof")
	})
}

func TestADeciderThatHasAcceptedAnOldDiskHasNoVote(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.settle()
		backup := w.backUp(w.desk)
		w.split(w.desk, w.office, w.vera)
		w.claim("confirmed", w.vera, "roof")
		w.split(w.office, w.vera)
		w.sides[w.desk] = w.sides[w.lead]
		w.rollBack(w.desk, backup)
		wantError(t, tidewatch.ErrConstraint, "old disk", second(w.tryAppoint(w.lead, w.desk, w.carla, false)))
	})
}

func TestAppointLetsNoRevokedKeyBackIn(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.settle()
		w.revoke(w.lead, w.office, tidewatch.Revocation{KeepAll: true, ChangeAnswers: true})
		for _, force := range []bool{false, true} {
			wantError(t, tidewatch.ErrConstraint, "may be a thief's", second(w.tryAppoint(w.lead, w.desk, w.office, force)))
			wantError(t, tidewatch.ErrConstraint, "may be a thief's", second(w.tryAppoint(w.lead, w.office, w.desk, force)))
		}
		w.await(w.lead, "[[0]]", `SELECT count(*) FROM tidewatch_grants WHERE key = ? AND status = 'live'`, w.office.Key())
		must(w.lead.Grant(t.Context(), tidewatch.Grant{Key: w.office.Key(), Role: "volunteer", Scope: "north"}))
		w.appoint(w.lead, w.desk, w.office)
		w.claim("confirmed", w.vera, "roof")
	})
}

func TestAWriteUnderTheSchemaFromBeforeATableWasDecided(t *testing.T) {
	const before = `CREATE ROLE lead GRANTED BY founder; CREATE ROLE decider GRANTED BY lead; CREATE ROLE coordinator GRANTED BY lead; CREATE ROLE volunteer GRANTED BY coordinator;
		CREATE TABLE beds (org TEXT, id TEXT, guest TEXT, PRIMARY KEY (org, id)) PARTITION BY (org)`
	const after = before + ` DECIDED BY decider;
		CREATE PROCEDURE book () FOR volunteer BEGIN
			SELECT RAISE(ABORT, 'full') WHERE NOT EXISTS (SELECT 1 FROM beds WHERE org = :org AND guest IS NULL);
			UPDATE beds SET guest = :caller WHERE org = :org;
		END`
	for _, way := range []string{"in time", "late, and revoked", "late, and accepted"} {
		fakeclock.Run(t, way, func(t *testing.T) {
			w := foundTown(t, before+`; CREATE POLICY manage ON beds USING (has_role('coordinator', org));`, "north")
			away := w.enrol(w.founder, "lead")
			must(away.Exec(t.Context(), `INSERT INTO beds VALUES ('north', 'b1', NULL)`))
			w.settle()
			w.split(away)
			w.migrate(after)
			w.settle(away)
			w.appoint(w.lead, w.desk, w.office)
			lastGood := must(away.Log(t.Context(), tidewatch.LogFilter{Author: new(away.Key())})).Ops[0].Op
			if way != "in time" {
				w.want("confirmed", w.vera, "book", nil)
			}
			must(away.Exec(t.Context(), `UPDATE beds SET guest = 'Ann'`))
			must(away.Exec(t.Context(), `UPDATE beds SET guest = NULL`))
			w.heal()
			w.settle()
			if way == "in time" {
				w.want("confirmed", w.sam, "book", nil)
				w.verify()
				return
			}
			w.awaitHalt(w.desk, "under an earlier schema")
			sams := w.want("pending", w.sam, "book", nil)
			wantError(t, tidewatch.ErrConstraint, "Force the handover", second(w.tryAppoint(w.lead, w.desk, w.office, false)))
			if way == "late, and accepted" {
				must(w.tryAppoint(w.lead, w.desk, w.office, true))
				w.awaitAnswer("confirmed", w.sam, sams)
				return
			}
			w.revoke(w.founder, away, tidewatch.Revocation{KeepThrough: []tidewatch.ID{lastGood}})
			w.awaitAnswer("refused: full", w.sam, sams)
			acceptance.Carry(t, w.desk.DB, w.founder.DB)
			w.verify()
		})
	}
}

func TestAFoundersRowIsNoDecision(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		stands := w.contest("roof")
		w.settle()
		w.forge(w.founder, `INSERT INTO decisions VALUES ('north', 4, 'by hand', author(), 'a', 'claim', '{}', 'refused', 'stuck')`)
		w.settle()
		stands()
	})
}
