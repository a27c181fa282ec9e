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

// These tests have procedures meet each other feature.

func (w *town) migrate(schema string) {
	w.t.Helper()
	if _, err := w.founder.Do(w.t.Context(), tidewatch.Action{Schema: schema}); err != nil {
		w.t.Fatal(err)
	}
}

func TestARetryRunsNothingMore(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		deliver := tidewatch.Call{Procedure: "deliver", Group: "north", Args: args{"item": "water", "n": 10}, ID: "van 1", Wait: time.Minute}
		must(w.carla.CallWith(t.Context(), deliver))
		deliver.Args["n"], deliver.Wait = "10", tidewatch.NoWait
		if again := must(w.carla.CallWith(t.Context(), deliver)); again != (tidewatch.Answer{ID: "van 1", State: tidewatch.Confirmed}) {
			t.Errorf("the retry gives %+v", again)
		}
		deliver.Args["n"] = 11
		wantError(t, tidewatch.ErrBadRequest, "another call", second(w.carla.CallWith(t.Context(), deliver)))

		const replace = `REPLACE INTO calls VALUES ('north', author(), 'van 1', 'deliver', '{"item":"water","n":90}')`
		wantError(t, tidewatch.ErrConstraint, "a call cannot change", second(w.carla.Exec(t.Context(), replace)))

		// Another device of the caller's can enter the call again, with other arguments.
		laptop := w.enrolAs(w.lead, tidewatch.Grant{Role: "coordinator", Scope: "north", Replaces: w.carla.Key()})
		w.split(laptop)
		deliver.ID, deliver.Args, deliver.Wait = "van 2", args{"item": "soap", "n": 1}, time.Minute
		must(w.carla.CallWith(t.Context(), deliver))
		must(laptop.Exec(t.Context(), strings.Replace(replace, "van 1", "van 2", 1)))
		w.heal()
		w.settle()
		w.want("refused: too few", w.carla, "take", args{"item": "water", "n": 11})
	})
}

func TestAnHeirsRetryRunsNothingMore(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.want("confirmed", w.carla, "deliver", args{"item": "water", "n": 100})
		take := tidewatch.Call{Procedure: "take", Group: "north", Args: args{"item": "water", "n": 40}, ID: "load", Wait: time.Minute}
		must(w.vera.CallWith(t.Context(), take))
		w.claim("confirmed", w.vera, "roof")
		w.settle()
		must(0, w.vera.Close())
		w.revoke(w.carla, w.vera, tidewatch.Revocation{KeepAll: true})
		heir := w.enrolAs(w.carla, tidewatch.Grant{Role: "volunteer", Scope: "north", Replaces: w.vera.Key()})
		if again := must(heir.CallWith(t.Context(), take)); again.State != tidewatch.Confirmed {
			t.Errorf("the heir reads %s", again.State)
		}
		w.want("confirmed", heir, "release", args{"task": "roof"})
		w.await(heir, "[[60]]", `SELECT free FROM stock`)

		// A tighter cut cancels the call. The heir's retry then enters it again, and it has its effect once.
		w.revoke(w.carla, w.vera, tidewatch.Revocation{KeepNone: true, Move: true})
		w.await(heir, "[[100]]", `SELECT free FROM stock`)
		for range 2 {
			if again := must(heir.CallWith(t.Context(), take)); again.State != tidewatch.Confirmed {
				t.Errorf("the heir reads %s", again.State)
			}
		}
		w.await(heir, "[[60]]", `SELECT free FROM stock`)
		w.settle()
		w.verify()
	})
}

func TestTheWitnessesHeirCannotStopInItsPlace(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.settle()
		w.split(w.desk, w.office)
		w.enrolAs(w.founder, tidewatch.Grant{Role: "decider", Scope: "north", Replaces: w.office.Key()})
		wantError(t, tidewatch.ErrConstraint, "did not answer", second(w.tryAppoint(w.lead, w.carla, w.lead, false)))
	})
}

func TestASuspendedDeciderIsReplaced(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		veras := w.claim("confirmed", w.vera, "roof")
		w.settle()
		must(0, w.desk.Close())
		for range 6 {
			twin := &device{dir: acceptance.BackUp(t, w.desk.dir)}
			w.open(twin, tidewatch.Options{Offline: true, AcceptOldDisk: true})
			w.claim("pending", twin, "yard")
			acceptance.Carry(t, twin.DB, w.office.DB)
			must(0, twin.Close())
		}
		w.await(w.lead, "[[1]]", `SELECT max(suspended) FROM tidewatch_forks`)
		w.appoint(w.lead, w.carla, w.office)
		w.claim("refused: taken", w.sam, "roof")
		w.awaitAnswer("confirmed", w.vera, veras)
		w.settle()
		w.verify()
	})
}

func TestAMigrationWithCallsPending(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.claim("confirmed", w.vera, "roof")
		w.settle()
		w.split(w.desk)
		claim, release := w.claim("pending", w.sam, "roof"), w.want("pending", w.vera, "release", args{"task": "roof"})
		w.await(w.founder, "[[3]]", `SELECT count(*) FROM calls`)
		start, end := strings.Index(examples.Decisions, "CREATE PROCEDURE release"), strings.Index(examples.Decisions, "-- 2.")
		w.migrate(strings.Replace(examples.Decisions[:start], "'taken'", "'too late'", 1) + examples.Decisions[end:])
		acceptance.Carry(t, w.founder.DB, w.desk.DB)
		w.heal()
		w.awaitAnswer("refused: too late", w.sam, claim)
		w.awaitAnswer("refused: the schema no longer has this procedure", w.vera, release)
		wantError(t, tidewatch.ErrNotFound, "no procedure", second(w.vera.Call(t.Context(), "release", "north", nil)))
		w.settle()
		w.verify()
	})
}

func TestATighterPolicyUndoesACallThatItBars(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.settle()
		w.split(w.founder)
		w.claim("confirmed", w.vera, "roof")
		w.migrate(strings.Replace(examples.Decisions, "claim (task TEXT) FOR volunteer", "claim (task TEXT) FOR coordinator", 1))
		w.heal()
		w.await(w.carla, "[[0]]", `SELECT count(*) FROM holders`)
		w.claim("confirmed", w.carla, "roof")
		acceptance.WantCode(t, tidewatch.ErrForbidden, second(w.vera.Call(t.Context(), "claim", "north", args{"task": "yard"})))
	})
}

func TestAnOrdinaryTableBecomesDecided(t *testing.T) {
	const roles = `CREATE ROLE lead GRANTED BY founder; CREATE ROLE decider GRANTED BY lead; CREATE ROLE coordinator GRANTED BY lead; CREATE ROLE volunteer GRANTED BY coordinator;
		CREATE TABLE beds (org TEXT, id TEXT, guest TEXT, PRIMARY KEY (org, id))`
	fakeclock.Test(t, func(t *testing.T) {
		w := foundTown(t, roles+`; CREATE POLICY manage ON beds USING (has_role('coordinator', org));`, "north")
		must(w.carla.Exec(t.Context(), `INSERT INTO beds VALUES ('north', 'b1', NULL)`))
		wantError(t, tidewatch.ErrNotFound, "no procedures", second(w.vera.Call(t.Context(), "book", "north", nil)))
		w.settle()
		w.migrate(roles + ` DECIDED BY decider IN (org);
			CREATE PROCEDURE book (guest TEXT) FOR volunteer BEGIN
				SELECT RAISE(ABORT, 'full') WHERE NOT EXISTS (SELECT 1 FROM beds WHERE org = :org AND guest IS NULL);
				UPDATE beds SET guest = :guest WHERE org = :org AND id = (SELECT min(id) FROM beds WHERE org = :org AND guest IS NULL);
			END`)
		w.settle()
		w.appoint(w.lead, w.desk, w.office)
		w.want("confirmed", w.vera, "book", args{"guest": "Ann"})
		w.want("refused: full", w.sam, "book", args{"guest": "Bob"})
		acceptance.WantCode(t, tidewatch.ErrForbidden, second(w.sam.Call(t.Context(), "book", "south", args{"guest": "Bob"})))
		w.settle()
		w.verify()
	})
}

func TestADatabaseWithNoGroups(t *testing.T) {
	schema := strings.NewReplacer(" PARTITION BY (org)", "", ", 1 MB IN ROOT", "", ":org", ":scope").Replace(examples.Decisions)
	fakeclock.Test(t, func(t *testing.T) {
		w := newTownWith(t, schema, "*")
		if a := must(w.vera.Call(t.Context(), "claim", "", args{"task": "gate"})); a.State != tidewatch.Confirmed {
			t.Fatalf("a call with no group is %s", a.State)
		}
		wantError(t, tidewatch.ErrBadRequest, "one decider", second(w.vera.Call(t.Context(), "claim", "north", args{"task": "gate"})))
		veras := w.failOver(w.office, false)
		w.heal()
		w.awaitAnswer("refused: taken", w.vera, veras)
		w.settle()
		w.verify()
	})
}

func TestOneDeviceDecidesForTwoGroupsAndLosesOne(t *testing.T) {
	ungrouped := strings.NewReplacer(" PARTITION BY (org) DECIDED BY decider", " DECIDED BY decider IN (org)", ", 1 MB IN ROOT", "").Replace(examples.Decisions)
	for name, schema := range map[string]string{"with partitions": examples.Decisions, "without": ungrouped} {
		fakeclock.Run(t, name, func(t *testing.T) {
			w := newTownWith(t, schema, "north")
			south := *w
			south.group = "south"
			head := south.enrol(w.founder, "lead")
			store, sue := south.enrol(head, "decider"), south.enrol(head, "volunteer")
			w.devices = south.devices
			w.await(w.founder, "[[1]]", `SELECT count(*) FROM tidewatch_grants WHERE key = ?`, sue.Key())
			must(south.tryAppoint(w.founder, w.desk, store, true)) // The first appointment is the head's to make.
			south.claim("confirmed", sue, "gate")

			w.split(w.desk, store, sue)
			sues := south.claim("confirmed", sue, "roof")
			wantRevoked(t, w.appoint(w.lead, w.carla, w.office), w.desk)
			w.heal()
			w.await(w.desk, "[[1]]", `SELECT count(*) FROM tidewatch_revocations`)
			south.claim("refused: taken", head, "roof")
			w.awaitAnswer("confirmed", sue, sues)
			w.claim("confirmed", w.vera, "roof")
		})
	}
}

func TestADeciderThatHasDroppedItsGroupDecidesNothing(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		must(w.founder.Grant(t.Context(), tidewatch.Grant{Key: w.desk.Key(), Role: "volunteer", Scope: "south"}))
		w.claim("confirmed", w.vera, "roof")
		w.settle()
		w.restart(w.desk, w.desk.dir, tidewatch.Options{Follow: []string{"south"}})
		sams := w.claim("pending", w.sam, "roof")
		w.eventually("the group is dropped", func() bool { return w.desk.DropGroup(t.Context(), "north") == nil })
		w.restart(w.desk, w.desk.dir, tidewatch.Options{})
		w.awaitAnswer("refused: taken", w.sam, sams)
		w.settle()
		w.verify()
	})
}

func TestCallsWaitForTheDecidersTopUp(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTownWith(t, strings.Replace(examples.Decisions, "decider     GRANTED BY lead        ALLOWANCE 512 MB", "decider GRANTED BY lead ALLOWANCE 8 KB", 1), "north")
		for i := range 30 {
			must(w.vera.CallWith(t.Context(), tidewatch.Call{Procedure: "claim", Group: "north", Args: args{"task": i}, Wait: tidewatch.NoWait}))
		}
		w.awaitHalt(w.desk, "top-up")
		for range 2 {
			must(w.lead.TopUp(t.Context(), w.desk.Key()))
		}
		w.await(w.vera, `[["confirmed" 30]]`, `SELECT state, count(*) FROM answers GROUP BY 1`)
		w.eventually("the alert ends", func() bool { return haltOn(w.desk) == "" })
	})
}

func TestAPrintedSchemaMigratesToItself(t *testing.T) {
	source := strings.ReplaceAll(examples.Decisions, " REPLACEABLE", "")
	for _, rules := range []uint32{3, 4} { // The last release has rules 3, which lack that word.
		db := acceptance.Found(t, source)
		printed := must(db.Schema(t.Context()))
		dir := t.TempDir()
		acceptance.InitUnderRules(dir, printed, rules)
		copied := acceptance.OpenOffline(t, dir)
		for _, text := range []string{source, printed} {
			for _, each := range []*tidewatch.DB{db, copied} {
				if steps := must(each.DryRun(t.Context(), tidewatch.Action{Schema: text})).Steps; len(steps) > 0 {
					t.Errorf("migrating to the same schema would %q", steps)
				}
			}
		}
		more := printed + `CREATE PROCEDURE clear () FOR lead BEGIN DELETE FROM holders WHERE org = :org; END;`
		if steps := must(db.DryRun(t.Context(), tidewatch.Action{Schema: more})).Steps; strings.Join(steps, "; ") != "create trigger run_clear; create policy call_clear on calls" {
			t.Errorf("a further procedure would %q", steps)
		}
	}
}

// settleAll makes the same decision on each conflict that a device lists, of which there must be some.
func (w *town) settleAll(d *device, decision tidewatch.Decision) {
	w.await(d, "[[1]]", `SELECT count(*) > 0 FROM tidewatch_conflicts`)
	for _, row := range must(d.Query(w.t.Context(), `SELECT id FROM tidewatch_conflicts`)).Rows {
		must(d.Settle(w.t.Context(), tidewatch.Settlement{Conflict: row[0].Text(), Decision: decision}))
	}
}

func TestABarredCallThatIsAppliedIsDecided(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.settle()
		w.split(w.vera, w.sam)
		call := w.claim("pending", w.vera, "roof")
		w.migrate(strings.Replace(examples.Decisions, "claim (task TEXT) FOR volunteer", "claim (task TEXT) FOR coordinator", 1))
		w.migrate(examples.Decisions)
		w.settle(w.vera, w.sam)
		w.heal()
		w.settleAll(w.vera, tidewatch.Apply)
		w.awaitAnswer("confirmed", w.vera, call)
		w.settle()
		w.verify()
	})
}

func TestDismissingAConflictInADecidedTableHaltsNothing(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := foundTown(t, strings.Replace(examples.Decisions, "-- 3.", "CREATE TABLE beds (org TEXT, id TEXT, PRIMARY KEY (org, id)) PARTITION BY (org);\n"+
			"CREATE POLICY add_beds ON beds USING (has_role('coordinator', org));\n-- 3.", 1), "north")
		w.appoint(w.lead, w.desk, w.office)
		w.settle()
		w.split(w.carla)
		must(w.carla.Exec(t.Context(), `INSERT INTO beds VALUES ('north', 'b1')`))
		w.migrate(examples.Decisions + `CREATE TABLE beds (org TEXT, id TEXT, PRIMARY KEY (org, id)) PARTITION BY (org) DECIDED BY decider;`)
		w.settle(w.carla)
		acceptance.Carry(t, w.carla.DB, w.lead.DB)
		w.settleAll(w.lead, tidewatch.Dismiss)
		w.settle(w.carla)
		w.claim("confirmed", w.vera, "roof")
	})
}

func TestTheAlertEndsWhenTheWitnessHasItsRoleAgain(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.settle()
		w.revoke(w.lead, w.office, tidewatch.Revocation{Role: "decider", KeepAll: true, ChangeAnswers: true})
		w.awaitHalt(w.desk, "its witness")
		must(w.lead.Grant(t.Context(), tidewatch.Grant{Key: w.office.Key(), Role: "decider", Scope: "north"}))
		w.claim("confirmed", w.vera, "roof")
		w.eventually("the alert ends", func() bool { return haltOn(w.desk) == "" })
	})
}
