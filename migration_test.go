package tidewatch_test

import (
	"bytes"
	"os"
	"testing"

	"tidewatch.example/tidewatch"
)

// exchange gives each of two replicas what the other has, and checks that they then agree.
func exchange(t *testing.T, a, b *tidewatch.DB) {
	t.Helper()
	for _, pair := range [][2]*tidewatch.DB{{a, b}, {b, a}} {
		var file bytes.Buffer
		must(0, pair[0].Export(t.Context(), &file, tidewatch.Holdings{}))
		must(pair[1].Import(t.Context(), &file, 0, nil))
		must(0, pair[1].Ready(t.Context()))
	}
	if must(a.Status()).StateHash != must(b.Status()).StateHash {
		t.Fatal("the replicas differ")
	}
}

func TestMigrationsWhileADeviceIsOffline(t *testing.T) {
	founder := found(t, `CREATE ROLE clerk GRANTED BY founder;
		CREATE TABLE teams (id INTEGER PRIMARY KEY);
		CREATE TABLE scraps (line TEXT);
		CREATE TABLE jobs (id INTEGER PRIMARY KEY, title TEXT NOT NULL, size INT DEFAULT 1 CHECK (size < 5), note TEXT, email TEXT UNIQUE, n COUNTER);
		CREATE INDEX by_note ON jobs (note);
		CREATE POLICY work ON jobs USING (has_role('clerk')); CREATE POLICY work ON scraps USING (has_role('clerk'))`)
	phone := must(tidewatch.Open(t.TempDir(), tidewatch.Options{Offline: true, DB: must(founder.Status()).DB}))
	defer phone.Close()
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: phone.Key(), Role: "clerk", Scope: "*"}))
	play(t, founder, `INSERT INTO jobs (id, title, n) VALUES (1, 'sandbags', 10)`)
	exchange(t, founder, phone)

	play(t, phone, `
		CREATE TABLE IF NOT EXISTS jobs (id) => !sole founder
		SELECT has_role('clerk', 'north'), has_role('founder') => [[1 0]]
		INSERT INTO jobs (id, title, note, email) VALUES (2, 'boats', 'lost', 'a@b'), (4, 'ropes', NULL, 'c@d')
		UPDATE jobs SET title = 'more sandbags', note = 'lost', n = n - 3 WHERE id = 1
		INSERT INTO scraps VALUES ('lost')`)
	play(t, founder, `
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
	play(t, phone, `
		SELECT * FROM tasks => [[1 "more sandbags" 1 NULL 8 NULL "old"] [2 "boats" 1 "a@b" 0 NULL "old"] [3 NULL 20 "c@d" 0 NULL "new"]]
		SELECT key, row ->> 'name' FROM tidewatch_hidden WHERE table_name = 'tasks' AND reason LIKE '%UNIQUE%' => [["[4]" "ropes"]]
		SELECT tidewatch_author('tasks', id) = author() FROM tasks WHERE id > 1 => [[1] [0]]
		SELECT count(*) FROM scraps => [[0]]
		INSERT INTO scraps VALUES ('x') => !no policies
		UPDATE tasks SET size = 49`)

	play(t, founder, `ALTER TABLE tasks DROP UNIQUE (email)`)
	exchange(t, founder, phone)
	play(t, phone, `SELECT id, size FROM tasks => [[1 49] [2 49] [3 49]]`)
	must(phone.Verify(t.Context(), nil))
}

// Migration tools send a schema one statement at a time, children before their parents.
func TestOtherToolsSchemasCanBeSentAsSQL(t *testing.T) {
	for tool, check := range map[string]string{
		"django":  `INSERT INTO auth_group (name) VALUES ('a'), ('a') => !UNIQUE`,
		"drizzle": `INSERT INTO users (email, age) VALUES ('a', 17) => !CHECK constraint failed: adult`,
		"prisma":  `INSERT INTO "_PostToTag" VALUES ('a', 1) => !FOREIGN KEY`,
	} {
		db := found(t, `CREATE ROLE member GRANTED BY founder`)
		for _, sql := range tidewatch.SplitSQL(string(must(os.ReadFile("internal/core/schema/testdata/" + tool + ".sql")))) {
			if _, err := db.Exec(t.Context(), sql); err != nil {
				t.Fatalf("%s: %v", sql, err)
			}
		}
		play(t, db, check)
	}
}
