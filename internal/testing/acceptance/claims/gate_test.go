package claims_test

import (
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

// These tests try the ways in which other features could reach a decided row.

func TestNoSQLWritesTheTablesOfProcedures(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.claim("confirmed", w.vera, "roof")
		w.settle()
		for _, d := range []*device{w.founder, w.lead, w.desk, w.office} {
			for _, sql := range []string{
				`INSERT INTO witnessed VALUES ('north', 'x', 9)`, `DELETE FROM witnessed`, `INSERT INTO stops VALUES ('north', 'x', author())`,
				`INSERT INTO decisions VALUES ('north', 2, 'x', author(), 'a', 'claim', '{}', 'refused', 'by hand')`,
				`INSERT INTO terms VALUES ('north', 2, 'x', author(), author(), author(), 0)`, `INSERT INTO handovers VALUES ('north', 1, 'x', author())`,
			} {
				wantError(t, tidewatch.ErrForbidden, "only by the replica itself", second(d.Exec(t.Context(), sql)))
			}
		}
		w.claim("refused: taken", w.sam, "roof")
	})
}

// noting has a procedure that also writes an ordinary table, so that a change of that table's policy can bar a decision.
const noting = `
CREATE TABLE notes (org TEXT, id TEXT, body TEXT, PRIMARY KEY (org, id)) PARTITION BY (org);
CREATE POLICY jot ON notes USING (has_role('decider', org));
CREATE PROCEDURE hand_out (n INTEGER, note TEXT) FOR volunteer BEGIN
  UPDATE stock SET free = free - :n WHERE org = :org;
  INSERT INTO notes VALUES (:org, :call, :note);
END;`

func TestNoSettlementAppliesABarredDecision(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTownWith(t, examples.Decisions+noting, "north")
		w.want("confirmed", w.carla, "deliver", args{"item": "water", "n": 100})
		w.settle()
		w.split(w.founder)
		barred := w.want("confirmed", w.vera, "hand_out", args{"n": 10, "note": "a rather long note"})
		w.migrate(examples.Decisions + strings.Replace(noting, "org));\nCREATE PROC", "org)) WITH CHECK (length(body) < 10);\nCREATE PROC", 1))
		w.heal()
		w.awaitHalt(w.lead, "the witnessed decision of turn 2 has been cancelled")
		must(w.tryAppoint(w.lead, w.desk, w.office, true))
		w.await(w.vera, `[["refused"]]`, `SELECT state FROM answers WHERE id = ?`, barred.ID)
		w.want("confirmed", w.sam, "take", args{"item": "water", "n": 100})
		w.settle()
		for _, d := range []*device{w.founder, w.lead} {
			listed := must(d.Query(t.Context(), `SELECT id FROM tidewatch_conflicts WHERE table_name IN ('stock', 'decisions')`)).Rows
			if len(listed) != 2 {
				t.Fatalf("%d conflicts are listed", len(listed))
			}
			for _, row := range listed {
				if _, err := d.Settle(t.Context(), tidewatch.Settlement{Conflict: row[0].Text(), Decision: tidewatch.Apply}); err == nil {
					t.Errorf("the conflict %s has been applied", row[0].Text())
				}
			}
		}
		w.settle()
		w.want("refused: too few", w.vera, "take", args{"item": "water", "n": 90})
	})
}

func TestAColumnThatSQLAddsIsDecided(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTownWith(t, strings.Replace(examples.Decisions, "INTO holders VALUES", "INTO holders (org, task, volunteer, call) VALUES", 1), "north")
		w.claim("confirmed", w.vera, "roof")
		must(w.founder.Exec(t.Context(), `ALTER TABLE holders ADD COLUMN note TEXT`))
		w.settle()
		wantError(t, tidewatch.ErrConstraint, "only a procedure", second(w.lead.Exec(t.Context(), `UPDATE holders SET note = 'bring a ladder'`)))
		w.claim("confirmed", w.sam, "yard")
	})
}

func TestEveryWayOfChangingASchemaMeetsTheJudge(t *testing.T) {
	const extra = `CREATE TABLE shelters (id TEXT PRIMARY KEY, status TEXT);
		CREATE TABLE visits (id TEXT PRIMARY KEY, n INTEGER);
		CREATE PROCEDURE look () FOR volunteer BEGIN SELECT status FROM shelters; END;`
	db := acceptance.Found(t, examples.Decisions+extra)
	for change, want := range map[string]string{
		`ALTER TABLE shares ADD COLUMN likes COUNTER`:                                     "COUNTER",
		`ALTER TABLE shares ADD COLUMN place TEXT REFERENCES shelters ON DELETE CASCADE`:  "which is not decided",
		`CREATE POLICY drop_out ON holders FOR DELETE USING (has_role('volunteer', org))`: "without a procedure",
		`CREATE UNIQUE INDEX once ON holders (org, volunteer)`:                            "a new UNIQUE",
		`ALTER TABLE stops RENAME TO halts`:                                               "need the table stops",
		`DROP TABLE witnessed`:                                                            "need the table witnessed",
		`ALTER TABLE terms ADD COLUMN note TEXT`:                                          "terms is not as",
		`DROP POLICY witness ON witnessed`:                                                "witnessed is not as",
		`DROP VIEW answers`:                                                               "the view answers",
		`DROP TABLE shelters`:                                                             "a procedure would stop working",
		`ALTER TABLE holders ADD COLUMN note TEXT`:                                        "a procedure would stop working",
	} {
		migration := change + ";"
		if strings.HasPrefix(change, "CREATE") {
			migration = must(db.Schema(t.Context())) + migration
		}
		for way, err := range map[string]error{
			"SQL":        second(db.Exec(t.Context(), change)),
			"migration":  second(db.Do(t.Context(), tidewatch.Action{Schema: migration})),
			"a proposal": second(db.Propose(t.Context(), tidewatch.Action{Schema: migration})),
		} {
			if err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%s, by %s, gives %v; want %q", change, way, err, want)
			}
		}
	}
	tighter := strings.Replace(examples.Decisions, "CHECK (free >= 0)", "CHECK (free >= 5)", 1) + extra
	wantError(t, tidewatch.ErrConstraint, "could hide decided rows", second(db.Do(t.Context(), tidewatch.Action{Schema: tighter})))
}

func TestAMigrationLeavesNoViewOrTriggerBroken(t *testing.T) {
	const tables = `CREATE TABLE shelters (id TEXT PRIMARY KEY, status TEXT); CREATE TABLE visits (id TEXT PRIMARY KEY, n INTEGER);`
	const body = ` BEGIN SELECT RAISE(ABORT, 'closed') FROM shelters WHERE status = 'closed'; END;`
	for _, user := range []string{
		`CREATE VIEW open_shelters AS SELECT id FROM shelters WHERE status = 'open';`,
		`CREATE TRIGGER t BEFORE INSERT ON visits` + body, `CREATE TRIGGER t BEFORE UPDATE OF n ON visits` + body, `CREATE TRIGGER t AFTER DELETE ON visits` + body,
	} {
		db := acceptance.Found(t, tables+user)
		for _, change := range []string{`ALTER TABLE shelters RENAME COLUMN status TO state;`, `ALTER TABLE shelters RENAME TO places;`, `DROP TABLE shelters;`} {
			if _, err := db.Do(t.Context(), tidewatch.Action{Schema: change}); err == nil || !strings.Contains(err.Error(), "would stop working") {
				t.Errorf("with %s\n%s gives %v", user, change, err)
			}
		}
		must(db.Exec(t.Context(), `ALTER TABLE shelters RENAME COLUMN status TO state`))
	}
}

func TestAProcedureThatTwoFoundersChangeRunsOnce(t *testing.T) {
	dirs := []string{t.TempDir(), t.TempDir()}
	id := must(tidewatch.InitShared(dirs[0], examples.Decisions, []tidewatch.Key{must(tidewatch.DeviceKey(dirs[1]))}, 1))
	ann, desk := acceptance.OpenOffline(t, dirs[0]), acceptance.OpenOffline(t, t.TempDir())
	bob := must(tidewatch.Open(dirs[1], tidewatch.Options{DB: id, Offline: true}))
	defer bob.Close()
	must(ann.Appoint(t.Context(), tidewatch.Appointment{Group: "north", Decider: desk.Key(), Witness: desk.Key()}))
	acceptance.Carry(t, ann, bob)
	must(ann.Do(t.Context(), tidewatch.Action{Schema: strings.ReplaceAll(examples.Decisions, "'too few'", "'not enough'")}))
	must(bob.Do(t.Context(), tidewatch.Action{Schema: strings.ReplaceAll(examples.Decisions, "'bad amount'", "'at least one'")}))
	acceptance.Carry(t, bob, ann)
	for _, c := range []tidewatch.Call{{Procedure: "deliver", Args: args{"item": "water", "n": 100}}, {Procedure: "take", Args: args{"item": "water", "n": 30}}} {
		c.Group, c.Wait = "north", tidewatch.NoWait
		must(ann.CallWith(t.Context(), c))
	}
	acceptance.Carry(t, ann, desk)
	w := &town{t: t, group: "north", founder: &device{DB: desk}}
	w.await(w.founder, "[[2 70]]", `SELECT count(*), (SELECT free FROM stock) FROM answers WHERE state = 'confirmed'`)
	w.verify()
	w.eventually("the founder is told", func() bool { return strings.Contains(alertsOn(&device{DB: ann}, "failing_text"), "run_take_") })
}

func TestAnErasableValueIsNoArgument(t *testing.T) {
	db := acceptance.Found(t, examples.Decisions+`CREATE TABLE photos (org TEXT, id TEXT, photo ERASABLE TEXT, PRIMARY KEY (org, id)) PARTITION BY (org);`)
	must(db.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "lead", Scope: "north"}))
	handle := must(db.PutValue(t.Context(), "north", []byte("a guest")))
	call := tidewatch.Call{Procedure: "claim", Group: "north", Args: args{"task": handle}, Wait: tidewatch.NoWait}
	wantError(t, tidewatch.ErrConstraint, "an ordinary row", second(db.CallWith(t.Context(), call)))
	wantError(t, tidewatch.ErrConstraint, "an ordinary row",
		second(db.Exec(t.Context(), `INSERT INTO calls (org, name, args) VALUES ('north', 'claim', json_object('task', ?))`, handle)))
}

func TestFoundersWhoMustSignTogetherNeedARoleThatAppoints(t *testing.T) {
	others := []tidewatch.Key{must(tidewatch.DeviceKey(t.TempDir()))}
	direct := strings.Replace(examples.Decisions, "decider     GRANTED BY lead", "decider GRANTED BY founder", 1)
	wantError(t, tidewatch.ErrConstraint, "nobody could appoint", second(tidewatch.InitShared(t.TempDir(), direct, others, 2)))
	must(tidewatch.InitShared(t.TempDir(), direct, others, 1))
	must(tidewatch.InitShared(t.TempDir(), examples.Decisions, others, 2))
}
