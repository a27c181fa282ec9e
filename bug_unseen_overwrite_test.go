package tidewatch_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Another device's write arrives while a transaction is open. The transaction never reads it, and replaces
// its value. docs/guarantees.md says to watch the change stream for that, and promises.md that "the writer of
// an overwritten value ... is told". This writer is not. In the control, its write arrives after the commit.
func TestBugAWriteThatAnOpenTransactionBeatsIsLostInSilence(t *testing.T) {
	knownbug.Expect(t, "unseen-overwrite")
	const schema = `CREATE ROLE member GRANTED BY founder;
		CREATE TABLE tasks (id TEXT PRIMARY KEY, shelter TEXT);
		CREATE POLICY p ON tasks USING (has_role('member'));`
	for name, arrivesMeanwhile := range map[string]bool{"control": false, "meanwhile": true} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			id := must(tidewatch.Init(dir, schema))
			winner := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
			loser := must(tidewatch.Open(t.TempDir(), tidewatch.Options{DB: id, Offline: true}))
			defer winner.Close()
			defer loser.Close()
			must(winner.Grant(t.Context(), tidewatch.Grant{Key: loser.Key(), Role: "member", Scope: "*"}))
			must(winner.Exec(t.Context(), `INSERT INTO tasks VALUES ('sandbags', 'hall')`))
			carry(t, winner, loser)
			must(0, loser.Ready(t.Context()))

			must(loser.Exec(t.Context(), `UPDATE tasks SET shelter = 'gym'`))
			time.Sleep(5 * time.Millisecond)
			tx := must(winner.Begin(t.Context()))
			must(tx.Exec(t.Context(), `UPDATE tasks SET shelter = 'school' WHERE shelter = 'hall'`))
			if arrivesMeanwhile {
				carry(t, loser, winner)
			}
			must(tx.Commit())
			carry(t, winner, loser)

			rows := must(loser.Query(t.Context(), `SELECT shelter FROM tasks`))
			if isLost := rows.Rows[0][0].Text() != "gym"; isLost && len(overwrites(t, loser, 0)) == 0 {
				t.Errorf("the row is %v, by a transaction that never read 'gym', and the writer of that was not told", rows.Rows)
			}
		})
	}
}
