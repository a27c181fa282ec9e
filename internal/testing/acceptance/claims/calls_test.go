package claims_test

import (
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

// These tests hold the rule that a call is its insert in the log.

func (w *town) ask(caller *device, c tidewatch.Call) string {
	w.t.Helper()
	c.Group = w.group
	answer, err := caller.CallWith(w.t.Context(), c)
	if err != nil {
		return err.Error()
	}
	return spell(answer)
}

func (w *town) wantAnswer(want string, caller *device, c tidewatch.Call) {
	w.t.Helper()
	if got := w.ask(caller, c); got != want {
		w.t.Fatalf("%+v gives %q, want %q. Halts: %s", c, got, want, w.halts())
	}
}

func TestCallsThatAThiefHasCancelledRunAgainInTheirOrder(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		thief := w.enrol(w.lead, "coordinator")
		w.want("confirmed", w.carla, "deliver", args{"item": "water", "n": 10})
		first := w.want("confirmed", w.vera, "take", args{"item": "water", "n": 6})
		later := w.want("confirmed", w.vera, "take", args{"item": "water", "n": 4})
		w.claim("confirmed", w.vera, "roof")
		w.settle()
		w.revoke(thief, w.vera, tidewatch.Revocation{KeepNone: true})
		w.await(w.sam, "[[10 0]]", `SELECT free, (SELECT count(*) FROM holders) FROM stock`)
		w.want("confirmed", w.sam, "take", args{"item": "water", "n": 3})
		w.revoke(w.lead, thief, tidewatch.Revocation{KeepNone: true})
		w.await(w.sam, `[["confirmed"] ["refused"]]`, `SELECT state FROM answers WHERE id IN (?, ?) ORDER BY id = ?2`, first.ID, later.ID)
		w.claim("refused: taken", w.sam, "roof")
		w.settle(thief, w.vera)
		w.verify()
	})
}

func TestACallThatAThiefHasEnteredAgainIsUndoneAndTheHonestOneRuns(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.want("confirmed", w.carla, "deliver", args{"item": "water", "n": 100})
		laptop := w.enrolAs(w.carla, tidewatch.Grant{Role: "volunteer", Scope: "north", Replaces: w.vera.Key()})
		w.settle()
		w.split(w.vera)
		honest := tidewatch.Call{Procedure: "take", Args: args{"item": "water", "n": 1}, ID: "x", Wait: time.Second}
		w.wantAnswer("pending", w.vera, honest)
		w.wantAnswer("confirmed", laptop, tidewatch.Call{Procedure: "take", Args: args{"item": "water", "n": 90}, ID: "x", Wait: time.Minute})
		w.heal()
		w.settle()
		w.verify()
		w.revoke(w.carla, laptop, tidewatch.Revocation{KeepNone: true})
		w.await(w.vera, "[[99]]", `SELECT free FROM stock`)
		w.await(w.vera, `[[1 "confirmed"]]`, `SELECT args ->> 'n', state FROM answers WHERE id = 'x'`)
		w.wantAnswer("confirmed", w.vera, honest)
		w.settle(laptop)
		w.verify()
	})
}

func TestADeciderThatLosesItsRoleAndGetsItBackSkipsNoCall(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.settle()
		w.split(w.desk, w.vera)
		veras := w.claim("pending", w.vera, "roof")
		w.revoke(w.lead, w.desk, tidewatch.Revocation{KeepAll: true, ChangeAnswers: true})
		w.heal()
		time.Sleep(5 * time.Second)
		must(w.lead.Grant(t.Context(), tidewatch.Grant{Key: w.desk.Key(), Role: "volunteer", Scope: "north"}))
		w.appoint(w.lead, w.desk, w.office)
		w.awaitAnswer("confirmed", w.vera, veras)
		w.claim("refused: taken", w.sam, "roof")
	})
}

// This test keeps the real clock, since the calls must use up a save's time.
func TestSlowCallsThatFailTogetherAreAnsweredAlone(t *testing.T) {
	const reporting = `CREATE TABLE notes (org TEXT, id TEXT, body TEXT, PRIMARY KEY (org, id)) PARTITION BY (org);
		CREATE POLICY jot ON notes USING (has_role('decider', org)) WITH CHECK (length(body) < 10);
		CREATE PROCEDURE report (note TEXT) FOR volunteer BEGIN
			SELECT count(*) FROM (WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 300000) SELECT i FROM c);
			INSERT INTO notes VALUES (:org, :call, :note);
		END;`
	founder, desk := acceptance.Found(t, examples.Decisions+reporting), acceptance.OpenOffline(t, t.TempDir())
	must(founder.Appoint(t.Context(), tidewatch.Appointment{Group: "north", Decider: desk.Key(), Witness: desk.Key()}))
	must(founder.Exec(t.Context(), `INSERT INTO calls (org, id, name, args) VALUES ('north', 'a', 'claim', '{"task": "roof"}'), ('north', 'b', 'report', '{"note": "a rather long note"}')`))
	acceptance.Carry(t, founder, desk)
	w := &town{t: t, group: "north", founder: &device{DB: desk}}
	w.await(w.founder, `[["confirmed"] ["refused"]]`, `SELECT state FROM answers ORDER BY id`)
}

func TestAnUndoThatCannotRunIsRecordedAsKept(t *testing.T) {
	for reason, edit := range map[string][2]string{
		"the argument depot must be TEXT":         {"take (item TEXT, n INTEGER)", "take (item TEXT, n INTEGER, depot TEXT)"},
		"the schema no longer has this procedure": {"PROCEDURE take (", "PROCEDURE draw ("},
	} {
		fakeclock.Run(t, reason, func(t *testing.T) {
			w := newTown(t)
			w.want("confirmed", w.carla, "deliver", args{"item": "water", "n": 100})
			w.want("confirmed", w.vera, "take", args{"item": "water", "n": 90})
			w.settle()
			w.migrate(strings.Replace(examples.Decisions, edit[0], edit[1], 1))
			w.settle()
			w.revoke(w.carla, w.vera, tidewatch.Revocation{KeepNone: true})
			w.await(w.founder, `[["kept" "`+reason+`"]]`, `SELECT outcome, reason FROM decisions WHERE turn = 3`)
			w.verify()
		})
	}
}

func TestARepeatFindsItsCallAfterAMigration(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		deliver := tidewatch.Call{Procedure: "deliver", Args: args{"item": "7", "n": "10"}, ID: "van", Wait: time.Minute}
		w.wantAnswer("confirmed", w.carla, deliver)
		for _, signature := range []string{"deliver (n INTEGER, item TEXT)", "deliver (item TEXT, n INTEGER, van TEXT)", "unload (item TEXT, n INTEGER)"} {
			w.settle()
			w.migrate(strings.Replace(examples.Decisions, "deliver (item TEXT, n INTEGER)", signature, 1))
			w.settle()
			w.wantAnswer("confirmed", w.carla, deliver)
		}
		deliver.Args = args{"item": 7, "n": 11}
		if got := w.ask(w.carla, deliver); !strings.Contains(got, "another call") {
			t.Errorf("other arguments give %q", got)
		}
	})
}

func TestARepeatFindsItsCallAfterTheDeviceHasInheritedAnIdentity(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.want("confirmed", w.carla, "deliver", args{"item": "water", "n": 100})
		take := tidewatch.Call{Procedure: "take", Args: args{"item": "water", "n": 30}, ID: "van", Wait: time.Minute}
		w.wantAnswer("confirmed", w.sam, take)
		w.settle()
		w.revoke(w.carla, w.vera, tidewatch.Revocation{KeepAll: true})
		granted := must(w.carla.Grant(t.Context(), tidewatch.Grant{Key: w.sam.Key(), Role: "volunteer", Scope: "north", Replaces: w.vera.Key()}))
		acceptance.Await(t, w.sam.DB, granted)
		must(0, w.sam.Accept(t.Context(), *granted.Op))
		w.await(w.sam, "[[1]]", `SELECT author() = ?`, w.vera.Key())
		w.wantAnswer("confirmed", w.sam, take)
		w.await(w.sam, "[[70 2]]", `SELECT free, (SELECT count(*) FROM calls) FROM stock`)
	})
}

func TestACallerThatIsMovedWhileItWaitsIsNotToldOfACancellation(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		must(w.founder.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "lead", Scope: "south"}))
		w.settle()
		w.split(w.desk)
		answers := make(chan string, 2)
		for _, caller := range []*device{w.vera, w.sam} {
			go func() {
				answers <- w.ask(caller, tidewatch.Call{Procedure: "claim", Args: args{"task": "roof"}, Wait: 20 * time.Second})
			}()
		}
		w.await(w.founder, "[[2]]", `SELECT count(*) FROM calls`)
		must(w.founder.Do(t.Context(), tidewatch.Action{Move: &tidewatch.Move{Key: w.vera.Key(), From: "north", To: "south", CancelUnsent: true}}))
		w.revoke(w.founder, w.sam, tidewatch.Revocation{KeepNone: true})
		if sams, veras := <-answers, <-answers; !strings.Contains(sams, "has been cancelled") || veras != "pending" {
			t.Errorf("the revoked caller reads %q, and the moved one %q", sams, veras)
		}
	})
}

func TestAReplayNamesAForgedUndoing(t *testing.T) {
	for problem, row := range map[string]string{
		"was not cancelled": `SELECT org, 3, 'x', caller, id, name, args, 'undoing', NULL FROM calls WHERE name = 'claim'`,
		"was not confirmed": `VALUES ('north', 3, 'x', author(), 'never', 'take', '{"item":"water","n":1000}', 'undoing', NULL)`,
	} {
		fakeclock.Run(t, problem, func(t *testing.T) {
			w := newTown(t)
			w.want("confirmed", w.carla, "deliver", args{"item": "water", "n": 5})
			w.claim("confirmed", w.vera, "roof")
			w.settle()
			w.forge(w.desk, `INSERT INTO decisions `+row+`; UPDATE decisions SET outcome = 'undone' WHERE turn = 3`)
			w.await(w.lead, "[[1]]", `SELECT count(*) FROM decisions WHERE batch = 'x'`)
			if report := must(w.lead.VerifyDecisions(t.Context(), w.group, nil)); !strings.Contains(strings.Join(report.Problems, "\n"), problem) {
				t.Fatalf("the replay finds %q", report.Problems)
			}
			if problem == "was not confirmed" { // The witness does not sign for that, and a handover cuts it off.
				w.awaitHalt(w.office, "was not confirmed")
				wantRevoked(t, w.appoint(w.lead, w.carla, w.office), w.desk)
				w.want("refused: too few", w.sam, "take", args{"item": "water", "n": 1000})
			}
		})
	}
}

func TestADecisionThatLeavesATurnOutOfItsPastIsNotWitnessed(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.settle()
		twin := &device{dir: w.backUp(w.desk)}
		w.split(w.sam)
		w.claim("confirmed", w.vera, "roof")
		sams := w.claim("pending", w.sam, "roof")
		asTool := tidewatch.Options{Offline: true, AcceptOldDisk: true, AsTool: true}
		w.open(twin, asTool)
		acceptance.Carry(t, w.sam.DB, twin.DB)
		must(0, twin.Close())
		must(0, forgeIn(t, twin.dir, w.group, `INSERT INTO decisions SELECT org, 2, 'x', caller, id, name, args, 'running', NULL FROM calls; UPDATE decisions SET outcome = 'confirmed'`))
		w.open(twin, asTool)
		must(0, w.desk.Close())
		acceptance.Carry(t, twin.DB, w.office.DB)
		w.awaitHalt(w.office, "turn 2")
		w.await(w.office, `[["pending"]]`, `SELECT state FROM answers WHERE id = ?`, sams.ID)
		if report := must(w.office.VerifyDecisions(t.Context(), w.group, nil)); report.OK {
			t.Error("the replay finds nothing")
		}
	})
}

func TestAReplayBlamesNoHonestDecider(t *testing.T) {
	const more = `CREATE TABLE notes (org TEXT, id TEXT, signer TEXT DEFAULT (author()), PRIMARY KEY (org, id)) PARTITION BY (org);
		CREATE POLICY jot ON notes USING (has_role('decider', org));
		CREATE PROCEDURE note () FOR volunteer BEGIN INSERT INTO notes (org, id) VALUES (:org, :call); END;
		CREATE TABLE notices (id TEXT PRIMARY KEY);
		CREATE POLICY post ON notices USING (has_role('decider'));
		CREATE PROCEDURE announce () FOR volunteer BEGIN INSERT INTO notices VALUES (:call); END;
		CREATE PROCEDURE meddle () FOR volunteer BEGIN INSERT INTO stock VALUES ('south', 'soap', 1); END;`
	fakeclock.Test(t, func(t *testing.T) {
		w := newTownWith(t, examples.Decisions+more, "north")
		w.want("confirmed", w.vera, "note", nil)
		for _, name := range []string{"announce", "meddle"} {
			if got := w.ask(w.vera, tidewatch.Call{Procedure: name, Wait: time.Minute}); !strings.HasPrefix(got, "refused") {
				t.Errorf("%s gives %q", name, got)
			}
		}
		w.appoint(w.lead, w.carla, w.office)
		w.want("confirmed", w.vera, "note", nil)
		w.settle()
		w.verify()
	})
}
