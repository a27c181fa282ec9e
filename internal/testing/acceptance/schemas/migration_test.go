package schemas_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

func TestMigrationsWhileADeviceIsOffline(t *testing.T) {
	founder := Found(t, `CREATE ROLE clerk GRANTED BY founder;
		CREATE TABLE teams (id INTEGER PRIMARY KEY);
		CREATE TABLE scraps (line TEXT);
		CREATE TABLE jobs (id INTEGER PRIMARY KEY, title TEXT NOT NULL, size INT DEFAULT 1 CHECK (size < 5), note TEXT, email TEXT UNIQUE, n COUNTER);
		CREATE INDEX by_note ON jobs (note);
		CREATE POLICY work ON jobs USING (has_role('clerk')); CREATE POLICY work ON scraps USING (has_role('clerk'))`)
	phone := must(tidewatch.Open(t.TempDir(), tidewatch.Options{Offline: true, DB: must(founder.Status()).DB}))
	defer phone.Close()
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: phone.Key(), Role: "clerk", Scope: "*"}))
	Play(t, founder, `INSERT INTO jobs (id, title, n) VALUES (1, 'sandbags', 10)`)
	exchange(t, founder, phone)

	Play(t, phone, `
		CREATE TABLE IF NOT EXISTS jobs (id) => !sole founder
		SELECT has_role('clerk', 'north'), has_role('founder') => [[1 0]]
		INSERT INTO jobs (id, title, note, email) VALUES (2, 'boats', 'lost', 'a@b'), (4, 'ropes', NULL, 'c@d')
		UPDATE jobs SET title = 'more sandbags', note = 'lost', n = n - 3 WHERE id = 1
		INSERT INTO scraps VALUES ('lost')`)
	Play(t, founder, `
		UPDATE jobs SET n = n + 1
		DROP INDEX by_note
		ALTER TABLE jobs DROP COLUMN note
		ALTER TABLE jobs RENAME title TO name
		ALTER TABLE jobs RENAME TO tasks
		ALTER TABLE tasks ALTER CHECK (size < 5) TO (size < 50)
		ALTER TABLE tasks ALTER size SET DEFAULT 20
		ALTER TABLE tasks ALTER name DROP NOT NULL
		ALTER TABLE tasks ADD team INTEGER REFERENCES teams
		ALTER TABLE tasks ADD state TEXT DEFAULT 'old'
		ALTER TABLE tasks ALTER state SET DEFAULT 'new'
		DROP TABLE scraps
		CREATE TABLE scraps (line TEXT)
		INSERT INTO tasks (id, email) VALUES (3, 'c@d')`)
	exchange(t, founder, phone)
	Play(t, phone, `
		SELECT * FROM tasks => [[1 "more sandbags" 1 NULL 8 NULL "old"] [2 "boats" 1 "a@b" 0 NULL "old"] [3 NULL 20 "c@d" 0 NULL "new"]]
		SELECT key, row ->> 'name' FROM tidewatch_hidden WHERE table_name = 'tasks' AND reason LIKE '%UNIQUE%' => [["[4]" "ropes"]]
		SELECT tidewatch_author('tasks', id) = author() FROM tasks WHERE id > 1 => [[1] [0]]
		SELECT count(*) FROM scraps => [[0]]
		INSERT INTO scraps VALUES ('x') => !no policies
		UPDATE tasks SET size = 49`)

	Play(t, founder, `ALTER TABLE tasks DROP UNIQUE (email)`)
	exchange(t, founder, phone)
	Play(t, phone, `SELECT id, size FROM tasks => [[1 49] [2 49] [3 49]]`)
	must(phone.Verify(t.Context(), nil))
}

// Migration tools send a schema one statement at a time, children before their parents.
func TestOtherToolsSchemasCanBeSentAsSQL(t *testing.T) {
	for tool, check := range map[string]string{
		"django":  `INSERT INTO auth_group (name) VALUES ('a'), ('a') => !UNIQUE`,
		"drizzle": `INSERT INTO users (email, age) VALUES ('a', 17) => !CHECK constraint failed: adult`,
		"prisma":  `INSERT INTO "_PostToTag" VALUES ('a', 1) => !FOREIGN KEY`,
	} {
		db := Found(t, `CREATE ROLE member GRANTED BY founder`)
		for _, sql := range tidewatch.SplitSQL(string(must(os.ReadFile("../../../core/schema/testdata/" + tool + ".sql")))) {
			if _, err := db.Exec(t.Context(), sql); err != nil {
				t.Fatalf("%s: %v", sql, err)
			}
		}
		Play(t, db, check)
	}
}

func TestDroppingAForeignKeyKeepsARowThatLostAUniqueValue(t *testing.T) {
	founder := Found(t, openToVolunteers+`CREATE TABLE cots (id INTEGER PRIMARY KEY);
		CREATE TABLE t (id INTEGER PRIMARY KEY, cot INTEGER UNIQUE REFERENCES cots ON DELETE SET NULL)`)
	Play(t, founder, `INSERT INTO cots VALUES (7)`)
	phone := volunteerOf(t, founder)
	Play(t, founder, `INSERT INTO t VALUES (1, 7)`)
	Play(t, phone, `INSERT INTO t VALUES (2, 7)`)
	exchange(t, founder, phone)
	Play(t, founder, `
		SELECT count(*), count(cot) FROM t => [[2 1]]
		ALTER TABLE t DROP FOREIGN KEY (cot)
		SELECT count(*), count(cot) FROM t => [[2 1]]`)
}

func TestACheckOutlivesAColumnThatItNoLongerReads(t *testing.T) {
	founder := Found(t, openToVolunteers+`CREATE TABLE t (id INTEGER PRIMARY KEY, capacity INTEGER, cots INTEGER, CHECK (capacity >= 0 AND cots <= capacity))`)
	phone := volunteerOf(t, founder)
	Play(t, phone, `INSERT INTO t VALUES (1, 5, 2)`)
	Play(t, founder, `
		ALTER TABLE t ALTER CHECK (capacity >= 0 AND cots <= capacity) TO (capacity >= 0)
		ALTER TABLE t DROP COLUMN cots
		INSERT INTO t VALUES (2, -5) => !CHECK`)
	exchange(t, founder, phone)
	Play(t, phone, "UPDATE t SET capacity = -1 => !CHECK\nSELECT * FROM t => [[1 5]]")
}

// Rows that passed the first wording need not hold JSON, even when only the second is left. They are hidden, and can come back.
func TestARewordedCheckDoesNotVouchForJSON(t *testing.T) {
	db := Found(t, openToVolunteers+`CREATE TABLE t (id INTEGER PRIMARY KEY, data TEXT, raw INTEGER, CHECK (raw OR json_valid(data)))`)
	phone := volunteerOf(t, db)
	Play(t, phone, `INSERT INTO t VALUES (1, 'not JSON', 1)`)
	Play(t, db, `
		ALTER TABLE t ALTER CHECK (raw OR json_valid(data)) TO (json_valid(data))
		ALTER TABLE t DROP COLUMN raw`)
	exchange(t, db, phone)
	Play(t, db, `SELECT count(*) FROM t => [[0]]
		CREATE INDEX by_kind ON t (data ->> 'kind')
		ALTER TABLE t ALTER CHECK (json_valid(data)) TO (data IS NOT NULL)
		SELECT data FROM t => [["not JSON"]]
		CREATE INDEX by_size ON t (data ->> 'size') => !malformed JSON`)
}

func TestACheckIsNotTightenedOverARowThatFailsIt(t *testing.T) {
	db := Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, size INTEGER CHECK (size < 100))`)
	Play(t, db, `INSERT INTO t VALUES (1, 50), (2, NULL)
		ALTER TABLE t ALTER CHECK (size < 100) TO (size < 10) => !a row of t fails CHECK (size < 10)
		ALTER TABLE t ALTER CHECK (size < 100) TO (0) => !a row of t fails`)
	migration := tidewatch.Action{Schema: `CREATE TABLE t (id INTEGER PRIMARY KEY, size INTEGER CHECK (size < 10))`}
	_, err := db.Do(t.Context(), migration)
	WantCode(t, tidewatch.ErrConstraint, err)
	Play(t, db, `UPDATE t SET size = 5 WHERE id = 1`)
	must(db.Do(t.Context(), migration))
}

func TestANewCheckIsNotRewordedToFailTheDefault(t *testing.T) {
	db := Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY)`)
	Play(t, db, `INSERT INTO t VALUES (1)`)
	const text = `ALTER TABLE t ADD size INTEGER DEFAULT 5 CHECK (size < 100); ALTER TABLE t ALTER CHECK (size < 100) TO (size < %d)`
	_, err := db.Do(t.Context(), tidewatch.Action{Schema: fmt.Sprintf(text, 5)})
	WantCode(t, tidewatch.ErrConstraint, err)
	must(db.Do(t.Context(), tidewatch.Action{Schema: fmt.Sprintf(text, 6)}))
}

func TestAMergedSchemaCanBeGivenBackThoughNoOneTextCouldSayIt(t *testing.T) {
	t.Parallel()
	columns := func(prefix string) (text string) {
		for i := range 130 {
			text += fmt.Sprintf("ALTER TABLE t ADD %s%d INTEGER;", prefix, i)
		}
		return text
	}
	const parent = `ALTER TABLE t ADD z; CREATE TABLE parent (id %s PRIMARY KEY)`
	for name, c := range map[string]struct{ a, b string }{
		"too many columns":           {columns("a"), columns("b")},
		"a policy on part of a cell": {`ALTER TABLE t ADD UNIQUE (x, y)`, `ALTER TABLE t ADD z; CREATE POLICY p ON t FOR UPDATE OF x USING (has_role('founder'))`},
		"a UNIQUE without the scope": {`ALTER TABLE t ADD UNIQUE (x)`, `ALTER TABLE t ADD z; CREATE POLICY p ON t USING (has_role('founder', id))`},
		"a parent that fits":         {fmt.Sprintf(parent, "INTEGER"), ""},
		"a parent that does not fit": {fmt.Sprintf(parent, "TEXT"), ""},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := twoFounders(t, `CREATE TABLE t (id TEXT PRIMARY KEY, x TEXT, y TEXT)`)
			must(a.Do(t.Context(), tidewatch.Action{Schema: c.a}))
			if c.b == "" {
				Play(t, b, `CREATE TABLE child (id INTEGER PRIMARY KEY, p INTEGER REFERENCES parent)`)
			} else {
				must(b.Do(t.Context(), tidewatch.Action{Schema: c.b}))
			}
			exchange(t, a, b)
			printed := must(a.Schema(t.Context()))
			if effect, err := a.DryRun(t.Context(), tidewatch.Action{Schema: printed}); err != nil || len(effect.Steps) > 0 {
				t.Fatalf("the printed schema differs by %q, %v", effect.Steps, err)
			}
			for _, bad := range []string{
				`CREATE TABLE more (x REFERENCES nothing)`,
				`CREATE TABLE more (x INTEGER REFERENCES t)`,
				`CREATE TABLE more (id TEXT PRIMARY KEY, x UNIQUE); CREATE POLICY p ON more USING (has_role('founder', id))`,
			} {
				if _, err := a.DryRun(t.Context(), tidewatch.Action{Schema: printed + bad}); err == nil {
					t.Errorf("%s is accepted", bad)
				}
			}
			must(a.Do(t.Context(), tidewatch.Action{Schema: printed + `CREATE TABLE more (x)`}))
			Play(t, a, `INSERT INTO more VALUES (1)`)
		})
	}
}

func TestACheckInALaterRunMayNotReadAColumnThatIsSetToNull(t *testing.T) {
	_, err := tidewatch.Init(t.TempDir(), `CREATE TABLE shelters (id INTEGER PRIMARY KEY);
		CREATE TABLE guests (id INTEGER PRIMARY KEY, shelter INTEGER REFERENCES shelters ON DELETE SET NULL, address TEXT);
		DROP VIEW IF EXISTS old_guests;
		ALTER TABLE guests ADD CHECK (shelter IS NOT NULL OR address IS NOT NULL)`)
	if err == nil || !strings.Contains(err.Error(), "cannot clear shelter") {
		t.Errorf("got %v", err)
	}
}

func TestAColumnsNewDefinitionHoldsOrIsRefused(t *testing.T) {
	const schema = `CREATE TABLE teams (id INTEGER PRIMARY KEY);
		CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER NOT NULL DEFAULT 1, b TEXT CHECK (b <> 'x'), c INTEGER REFERENCES teams, d TEXT UNIQUE, e TEXT, UNIQUE (e))`
	Play(t, Found(t, schema), `
		ALTER TABLE t ALTER a TO a INTEGER NOT NULL ON CONFLICT IGNORE DEFAULT 1
		ALTER TABLE t ALTER a SET DEFAULT 2
		INSERT INTO t (a) VALUES (NULL)
		SELECT count(*) FROM t => [[0]]
		ALTER TABLE t ALTER id TO id INTEGER => !has PRIMARY KEY
		ALTER TABLE t ALTER b TO b TEXT => !has a CHECK
		ALTER TABLE t ALTER c TO c INTEGER => !has REFERENCES
		ALTER TABLE t ALTER c TO c INTEGER REFERENCES teams ON DELETE CASCADE => !has REFERENCES
		ALTER TABLE t ALTER d TO d TEXT => !has UNIQUE
		ALTER TABLE t ALTER id TO id INTEGER PRIMARY KEY AUTOINCREMENT => !has PRIMARY KEY
		ALTER TABLE t ALTER b TO b TEXT CONSTRAINT renamed CHECK (b <> 'x') => !has a CHECK
		ALTER TABLE t ALTER c TO c INTEGER REFERENCES teams (nothing) => !has REFERENCES
		ALTER TABLE t ALTER c TO c INTEGER REFERENCES teams (id)
		ALTER TABLE t ALTER b TO b TEXT DEFAULT 'b' CHECK (b <> 'x')
		ALTER TABLE t ALTER c TO c INT REFERENCES teams
		ALTER TABLE t ALTER d TO d TEXT UNIQUE DEFAULT 'd'
		ALTER TABLE t ALTER e TO e TEXT DEFAULT 'e'
		INSERT INTO t DEFAULT VALUES RETURNING a, b, d, e => [[2 "b" "d" "e"]]
		INSERT INTO t (d) VALUES ('other') => !UNIQUE`)

	const counted = `CREATE TABLE t (id INTEGER %s PRIMARY KEY AUTOINCREMENT, b %s CONSTRAINT named UNIQUE)`
	must(Found(t, fmt.Sprintf(counted, "", "TEXT")).Do(t.Context(), tidewatch.Action{Schema: fmt.Sprintf(counted, "NOT NULL", "VARCHAR(9)")}))

	db := Found(t, schema)
	wanted := strings.NewReplacer("NOT NULL", "NOT NULL ON CONFLICT IGNORE", "TEXT", "VARCHAR(9)", "c INTEGER", "c INT", "PRIMARY KEY, a", "NOT NULL PRIMARY KEY, a").Replace(schema)
	must(db.Do(t.Context(), tidewatch.Action{Schema: wanted}))
	if steps := must(db.DryRun(t.Context(), tidewatch.Action{Schema: wanted})).Steps; len(steps) > 0 {
		t.Errorf("the migration has left %q undone", steps)
	}
}

func TestANewUniqueMayNotLeaveAPolicyWithPartOfACell(t *testing.T) {
	Play(t, Found(t, `CREATE ROLE volunteer GRANTED BY founder;
		CREATE TABLE beds (id INTEGER PRIMARY KEY, guest TEXT);
		CREATE POLICY assign ON beds FOR UPDATE OF guest USING (has_role('volunteer'))`), `
		ALTER TABLE beds ADD COLUMN night TEXT
		CREATE UNIQUE INDEX one_bed ON beds (guest, night) => !lists night too
		CREATE OR REPLACE POLICY assign ON beds FOR UPDATE OF guest, night USING (has_role('volunteer'))
		CREATE UNIQUE INDEX one_bed ON beds (guest, night)`)
}

// What another constraint does to a row may be a thief's doing, and must end with the thief's revocation.
func TestDroppingAForeignKeyLeavesAloneWhatOtherConstraintsDo(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ action, theft string }{
		"a cascade hides the row": {"CASCADE", `DELETE FROM t`},
		"a UNIQUE hides the row":  {"CASCADE", `INSERT INTO guests VALUES (2, NULL, NULL, 'A1')`},
		"another key reads NULL":  {"SET NULL", `DELETE FROM t`},
	} {
		t.Run(name, func(t *testing.T) {
			founder := Found(t, openToVolunteers+`CREATE TABLE t (id INTEGER PRIMARY KEY);
				CREATE TABLE cots (id INTEGER PRIMARY KEY);
				CREATE TABLE guests (id INTEGER PRIMARY KEY, shelter INTEGER REFERENCES t ON DELETE `+c.action+`,
					cot INTEGER REFERENCES cots ON DELETE SET NULL, badge TEXT UNIQUE ON CONFLICT REPLACE);
				CREATE POLICY own ON guests USING (has_role('volunteer'))`)
			Play(t, founder, "INSERT INTO t VALUES (1)\nINSERT INTO cots VALUES (7)")
			thief := volunteerOf(t, founder)
			Play(t, founder, "INSERT INTO guests VALUES (1, 1, 7, 'A1')\nDELETE FROM cots")
			// The first writes make the theft the later claim to the badge.
			Play(t, thief, "INSERT INTO t VALUES (2)\nINSERT INTO t VALUES (3)\n"+c.theft)
			exchange(t, founder, thief)
			Play(t, founder, `SELECT count(shelter) FROM guests => [[0]]
				ALTER TABLE guests DROP FOREIGN KEY (cot)
				SELECT count(shelter) FROM guests => [[0]]`)
			must(founder.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
			playEverywhere(t, founder, `SELECT * FROM guests => [[1 1 NULL "A1"]]`)
		})
	}
}

// An open transaction holds the write lock, so its row is saved after the migration has begun.
func TestAMigrationIsVettedAgainstTheWritesBeforeIt(t *testing.T) {
	t.Parallel()
	for _, change := range []string{`ALTER TABLE t ADD UNIQUE (x)`, `ALTER TABLE t ALTER CHECK (x < 100) TO (x < 10)`} {
		db := Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, x INTEGER CHECK (x < 100))`)
		session := db.Session()
		defer session.Close()
		must(session.Run(t.Context(), `BEGIN`))
		must(session.Run(t.Context(), `INSERT INTO t VALUES (1, 50)`))
		migrated := make(chan error, 1)
		go func() {
			_, err := db.Do(t.Context(), tidewatch.Action{Schema: change})
			migrated <- err
		}()
		for range 30 { // The pauses only give a migration that does not wait the time to show it.
			time.Sleep(20 * time.Millisecond)
			must(session.Run(t.Context(), `SELECT 1`))
		}
		_, committed := session.Run(t.Context(), `COMMIT`)
		if err := <-migrated; committed != nil || err == nil {
			t.Fatalf("%s: the commit gives %v, and the migration %v", change, committed, err)
		}
		Play(t, db, `SELECT x FROM t => [[50]]`)
	}
}

func TestAMigrationHidesNoWriteThatRacesWithIt(t *testing.T) {
	db := Found(t, `CREATE TABLE other (id INTEGER PRIMARY KEY)`)
	for round := range 20 {
		Play(t, db, `CREATE TABLE t (id INTEGER PRIMARY KEY, x INTEGER)`)
		migrated := make(chan error, 1)
		go func() {
			_, err := db.Do(t.Context(), tidewatch.Action{Schema: `ALTER TABLE t ADD UNIQUE (x)`})
			migrated <- err
		}()
		time.Sleep(time.Duration(round) * 200 * time.Microsecond)
		Play(t, db, `INSERT INTO t VALUES (1, 50)`)
		<-migrated // It is refused if the insert came first.
		Play(t, db, "SELECT x FROM t => [[50]]\nDROP TABLE t")
	}
}

func TestAProposalIsVettedAgainstRowsThatWereWrittenSinceItsDrafting(t *testing.T) {
	for _, change := range []string{
		`ALTER TABLE t ADD UNIQUE (x)`,
		`ALTER TABLE t ALTER CHECK (x < 100) TO (x < 10)`,
		`DROP INDEX IF EXISTS i; CREATE INDEX i ON t (json_extract(note, '$.a'))`,
	} {
		t.Run(change, func(t *testing.T) {
			db := Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, x INTEGER CHECK (x < 100), note TEXT)`)
			file := must(db.Propose(t.Context(), tidewatch.Action{Schema: change})).File
			Play(t, db, `INSERT INTO t VALUES (1, 50, 'no JSON')`)
			if warning := must(db.ReviewProposal(t.Context(), file)).Warning; !strings.Contains(warning, "do not fit") {
				t.Errorf("the dry run's warning is %q", warning)
			}
			if _, err := db.Submit(t.Context(), file); !errors.Is(err, tidewatch.ErrConstraint) {
				t.Fatalf("submitting gives %v", err)
			}
			Play(t, db, `SELECT x FROM t => [[50]]`)
			if warning := must(db.ForceSubmit(t.Context(), file)).Warning; !strings.Contains(warning, "do not fit") {
				t.Errorf("a forced submission's warning is %q", warning)
			}
			must(db.Submit(t.Context(), file))
		})
	}
}

// docs/schema.md says that only a device that follows every group may reword a CHECK of a partitioned table.
func TestADeviceThatLacksAGroupSubmitsNoCheckOverItsRowsUnlessForced(t *testing.T) {
	dir := t.TempDir()
	must(tidewatch.Init(dir, `CREATE ROLE coordinator GRANTED BY founder;
		CREATE TABLE t (org TEXT, id INTEGER, x INTEGER CHECK (x < 100), PRIMARY KEY (org, id)) PARTITION BY (org)`))
	var file []byte
	following := func(groups []string, use func(*tidewatch.DB)) {
		db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true, Follow: groups}))
		defer db.Close()
		use(db)
	}
	following(nil, func(db *tidewatch.DB) {
		must(db.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "coordinator", Scope: "south"}))
		file = must(db.Propose(t.Context(), tidewatch.Action{Schema: `ALTER TABLE t ALTER CHECK (x < 100) TO (x < 10)`})).File
		Play(t, db, `INSERT INTO t VALUES ('south', 1, 50)`)
	})
	following([]string{"north"}, func(db *tidewatch.DB) {
		if warning := must(db.ReviewProposal(t.Context(), file)).Warning; !strings.Contains(warning, "follows only some") {
			t.Errorf("the dry run's warning is %q", warning)
		}
		if _, err := db.Submit(t.Context(), file); !errors.Is(err, tidewatch.ErrConstraint) {
			t.Errorf("submitting gives %v", err)
		}
	})
	following(nil, func(db *tidewatch.DB) { Play(t, db, `SELECT x FROM t => [[50]]`) })
	following([]string{"north"}, func(db *tidewatch.DB) { must(db.ForceSubmit(t.Context(), file)) })
}

// The member has not heard of the columns when it gives Ann's bed to Bob.
func TestARowFromAnOlderSchemaInheritsNothingInANewColumn(t *testing.T) {
	const (
		schema = `CREATE TABLE t (id INT PRIMARY KEY, guest TEXT); CREATE TABLE nurses (id TEXT PRIMARY KEY);`
		insert = `INSERT INTO t VALUES (1, 'Bob')`
		query  = `SELECT guest, medicine, ifnull(nurse, '') FROM t`
	)
	for name, transactions := range map[string][]string{
		"two transactions": {`DELETE FROM t`, insert},
		"one transaction":  {`DELETE FROM t; ` + insert},
		"a REPLACE":        {`REPLACE INTO t VALUES (1, 'Bob')`},
	} {
		t.Run(name, func(t *testing.T) {
			founder, member := TwoFounded(t, schema, "INSERT INTO t VALUES (1, 'Ann')\nINSERT INTO nurses VALUES ('cy')")
			Play(t, founder, `ALTER TABLE t ADD COLUMN medicine TEXT DEFAULT 'none'
				ALTER TABLE t ADD COLUMN nurse TEXT REFERENCES nurses ON DELETE CASCADE
				UPDATE t SET medicine = 'insulin', nurse = 'cy'`)
			time.Sleep(2 * time.Millisecond) // so that the clocks tell the writes apart
			for _, sql := range transactions {
				must(member.Write(t.Context(), TransactionOf(sql)))
			}
			Carry(t, founder, member)
			WantRows(t, `[["Bob" "none" ""]]`, must(member.Query(t.Context(), query)))
			Play(t, founder, `DELETE FROM nurses`)
			Carry(t, member, founder)
			WantRows(t, `[["Bob" "none" ""]]`, must(founder.Query(t.Context(), query)))

			must(founder.Revoke(t.Context(), tidewatch.Revocation{Key: member.Key(), KeepNone: true}))
			WantRows(t, `[]`, must(founder.Query(t.Context(), query))) // Ann has gone with her nurse.
		})
	}
}

// The member writes while the founder's transaction changes the policies. Those before it and those after it allow id 1.
func TestATransactionThatChangesPoliciesCancelsOnlyWhatItsOutcomeForbids(t *testing.T) {
	t.Parallel()
	const (
		drop   = "DROP POLICY own ON t;"
		rule   = " ON t USING (has_role('volunteer') AND id < 2);"
		create = "CREATE POLICY own" + rule
	)
	for _, sql := range []string{
		drop + create,
		drop + "CREATE POLICY other" + rule,
		drop + "ALTER TABLE t RENAME x TO y; ALTER TABLE t ADD z; DROP POLICY own ON u;" + create + "CREATE POLICY own ON u USING (TRUE)",
		"INSERT INTO u VALUES (1);" + drop + create + "INSERT INTO u (id) VALUES (2)",
		"CREATE OR REPLACE POLICY own ON t USING (FALSE); CREATE POLICY other" + rule,
		drop + "SAVEPOINT s; CREATE POLICY own ON t USING (FALSE); ROLLBACK TO s;" + create,
		"DROP POLICY own ON u; INSERT INTO u VALUES (1);" + drop + create,
	} {
		t.Run(sql, func(t *testing.T) {
			founder := Found(t, openToVolunteers+`CREATE TABLE t (id INT PRIMARY KEY, x); CREATE TABLE u (id INT PRIMARY KEY); CREATE POLICY own ON u USING (TRUE)`)
			member := volunteerOf(t, founder)
			Play(t, member, "INSERT INTO t (id) VALUES (1)\nINSERT INTO t (id) VALUES (2)")
			Play(t, founder, "BEGIN\n"+strings.ReplaceAll(strings.TrimSuffix(sql, ";"), ";", "\n")+"\nCOMMIT")
			exchange(t, founder, member)
			Play(t, founder, `SELECT id FROM t => [[1]]`)
			Play(t, member, `SELECT id FROM t => [[1]]`)
		})
	}
}

func TestAPolicyIsRefusedIfItCannotShareAnOperationWithAnEarlierDrop(t *testing.T) {
	const (
		schema = openToVolunteers + `CREATE TABLE t (id INT PRIMARY KEY)`
		around = "BEGIN\nDROP POLICY own ON t\nINSERT INTO t VALUES (1)\nCREATE POLICY own ON t USING (TRUE)"
	)
	// A write may stand between them, and they still cancel nothing.
	founder := Found(t, schema)
	phone := volunteerOf(t, founder)
	Play(t, phone, `INSERT INTO t VALUES (2)`)
	Play(t, founder, around+"\nCOMMIT")
	exchange(t, founder, phone)
	Play(t, founder, `SELECT id FROM t ORDER BY id => [[1] [2]]
		BEGIN
		CREATE OR REPLACE POLICY own ON t USING (FALSE)
		DROP POLICY own ON t
		CREATE POLICY other ON t USING (TRUE) => !would cancel
		ROLLBACK
		BEGIN
		DROP POLICY own ON t
		CREATE TABLE keyless (a)
		ALTER TABLE keyless ADD b
		CREATE POLICY own ON t USING (TRUE) => !would cancel
		ROLLBACK`)
}

// Each policy is judged alone, so two founders cannot add concurrently what would be refused together.
func TestATablesOnlyPolicyCannotReserveRowsThatAMemberCouldHide(t *testing.T) {
	for _, columns := range []string{`k TEXT COLLATE NOCASE PRIMARY KEY, v TEXT`, `k TEXT PRIMARY KEY, v TEXT UNIQUE`} {
		Play(t, Found(t, `CREATE ROLE clerk GRANTED BY founder; CREATE TABLE t (`+columns+`)`),
			`CREATE POLICY clerks ON t USING (has_role('clerk') AND k NOT GLOB 'sys.*') => !anyone could hide another's row`)
	}
}
