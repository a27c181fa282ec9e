package tidewatch_test

import (
	"bytes"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A founder's device that follows only some groups judges a migration by the rows that it has. The
// migration then hides, or brings back, the rows of the other groups on every replica, with no warning.
func TestBugAMigrationIgnoresTheGroupsThatTheFounderDoesNotFollow(t *testing.T) {
	knownbug.Expect(t, "migration-misses-groups")
	const schema = `CREATE ROLE coordinator GRANTED BY founder;
		CREATE TABLE shelters (id TEXT PRIMARY KEY);
		CREATE TABLE tasks (org TEXT, id TEXT, shelter TEXT REFERENCES shelters ON DELETE CASCADE, code TEXT, PRIMARY KEY (org, id)) PARTITION BY (org);
		CREATE POLICY manage ON tasks USING (has_role('coordinator', org))`
	send := func(t *testing.T, from, to *tidewatch.DB) {
		var file bytes.Buffer
		must(0, from.Export(t.Context(), &file, tidewatch.Holdings{}))
		_, _ = to.Import(t.Context(), &file, 0, nil) // it leaves out the groups that are not followed
		must(0, to.Ready(t.Context()))
	}
	for name, migration := range map[string]string{
		// docs/schema.md: a UNIQUE can be added only "while no row has a value for it".
		"a new UNIQUE": `CREATE UNIQUE INDEX by_code ON tasks (org, code)`,
		// docs/schema.md: "A sole founder first deletes the rows that the constraint hides."
		"a dropped foreign key": `ALTER TABLE tasks DROP FOREIGN KEY (shelter)`,
	} {
		for who, follow := range map[string][]string{"control": nil, "it follows another group": {"north"}} {
			t.Run(name+"/"+who, func(t *testing.T) {
				dir := t.TempDir()
				id := must(tidewatch.Init(dir, schema))
				founder := must(tidewatch.Open(dir, tidewatch.Options{Offline: true, Follow: follow}))
				defer founder.Close()
				south := must(tidewatch.Open(t.TempDir(), tidewatch.Options{Offline: true, DB: id}))
				defer south.Close()
				must(founder.Grant(t.Context(), tidewatch.Grant{Key: south.Key(), Role: "coordinator", Scope: "south"}))
				play(t, founder, `INSERT INTO shelters VALUES ('gym'), ('barn')`)
				send(t, founder, south)
				play(t, south, `INSERT INTO tasks VALUES ('south', 'boats', 'gym', 'S1'), ('south', 'hay', 'barn', 'S2')`)
				send(t, south, founder)
				play(t, founder, `DELETE FROM shelters WHERE id = 'barn'`)
				send(t, founder, south)
				play(t, south, `SELECT id FROM tasks => [["boats"]]`)

				_, err := founder.Exec(t.Context(), migration) // refusing it keeps the promise
				t.Logf("the migration: %v", err)
				send(t, founder, south)
				play(t, south, `SELECT id FROM tasks ORDER BY id => [["boats"]]`)
			})
		}
	}
}
