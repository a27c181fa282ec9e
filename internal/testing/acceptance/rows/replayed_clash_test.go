package rows_test

import (
	"iter"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/long"
)

func TestAReplayTellsOfTheSameClashWhateverCameLater(t *testing.T) {
	for name, later := range map[string]string{
		"an update":            `UPDATE t SET note = 'later'`,
		"a delete":             `DELETE FROM t`,
		"a cascade":            `DELETE FROM shelters`,
		"a new row":            "DELETE FROM t\nINSERT INTO t VALUES ('bed', 'hall', 'new')",
		"a cascade, and reuse": "DELETE FROM shelters\nINSERT INTO shelters VALUES ('school')\nINSERT INTO t VALUES ('bed', 'school', 'new')",
	} {
		t.Run(name, func(t *testing.T) {
			replayAClash(t, func(founder, _ *tidewatch.DB) { Play(t, founder, later) })
		})
	}
}

// The hidden life shows again once it is moved, since the third device has not heard that its shelter was closed.
func TestAReplayTellsOfAClashWhoseLivesBothShowNow(t *testing.T) {
	for name, busyness := range map[string]int{"a quiet shelter": 1, "a shelter with 12,000 writes": 12_000} {
		t.Run(name, func(t *testing.T) {
			if busyness > 1 {
				long.Test(t)
			}
			p := newPair(t, `CREATE TABLE shelters (id TEXT PRIMARY KEY, guests COUNTER);
				CREATE TABLE t (id TEXT PRIMARY KEY, shelter TEXT REFERENCES shelters ON DELETE CASCADE);`, `INSERT INTO shelters (id) VALUES ('hall'), ('school')`)
			for range busyness {
				must(p.founder.Exec(t.Context(), `UPDATE shelters SET guests = guests + 1 WHERE id = 'hall'`))
			}
			third := OpenOffline(t, t.TempDir())
			must(p.founder.Grant(t.Context(), tidewatch.Grant{Key: third.Key(), Role: "member", Scope: "*"}))
			Carry(t, p.founder, third)
			p.write(p.founder, `DELETE FROM shelters WHERE id = 'school'`, `INSERT INTO t VALUES ('bed', 'hall')`)
			p.write(p.member, `INSERT INTO t VALUES ('bed', 'school')`)
			Carry(t, p.member, third)
			Carry(t, p.member, p.founder)
			p.write(p.founder, `UPDATE t SET shelter = NULL`)
			p.write(third, `UPDATE t SET shelter = NULL`)
			Carry(t, third, p.founder)
			if told := overwrites(t, p.founder, 0); len(told) > 0 {
				t.Errorf("the founder, whose values have always shown, is told %v", told)
			}
		})
	}
}

// The founder and then a member enter one bed. The member's is hidden when they meet, and returns later with its note.
func TestAWriterHearsThatALifeWhichReturnsHasOverwrittenIt(t *testing.T) {
	revoke := func(p pair, thief *tidewatch.DB) {
		must(p.founder.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	}
	move := func(p pair, third *tidewatch.DB) {
		p.write(third, `UPDATE shelters SET town = NULL`)
		Carry(p.t, third, p.founder)
	}
	for name, bringBack := range map[string]func(pair, *tidewatch.DB){"by a revocation": revoke, "by a move of its parent": move} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t, `CREATE TABLE towns (id TEXT PRIMARY KEY);
				CREATE TABLE shelters (id TEXT PRIMARY KEY, town TEXT REFERENCES towns ON DELETE CASCADE);
				CREATE TABLE t (id TEXT PRIMARY KEY, shelter TEXT REFERENCES shelters ON DELETE CASCADE, note TEXT);
				CREATE POLICY members ON towns USING (has_role('member')); CREATE POLICY members ON shelters USING (has_role('member'));`,
				"INSERT INTO towns VALUES ('east')\nINSERT INTO shelters VALUES ('hall', NULL), ('school', 'east')")
			third := OpenOffline(t, t.TempDir())
			must(p.founder.Grant(t.Context(), tidewatch.Grant{Key: third.Key(), Role: "member", Scope: "*"}))
			Carry(t, p.founder, third)
			closer := map[bool]*tidewatch.DB{true: third, false: p.founder}[name == "by a revocation"]
			p.write(closer, `DELETE FROM towns`)
			Carry(t, third, p.founder)
			first := *must(p.founder.Exec(t.Context(), `INSERT INTO t VALUES ('bed', 'hall', 'first')`)).Op
			time.Sleep(2 * time.Millisecond) // so that the clocks tell the writes apart
			second := *must(p.member.Exec(t.Context(), `INSERT INTO t VALUES ('bed', 'school', 'second')`)).Op
			p.want(`[["first"]]`, `SELECT note FROM t`)

			open, stop := iter.Pull2(p.founder.Changes(t.Context(), 0))
			defer stop()
			if told := overwritesUntilNow(p.founder, open); len(told) > 0 {
				t.Errorf("the founder is told %v while its note shows", told)
			}
			since := present(t, p.founder)
			bringBack(p, third)
			p.want(`[["second"]]`, `SELECT note FROM t`)
			p.write(p.founder, `INSERT INTO towns VALUES ('last')`)
			resumed, stop := iter.Pull2(p.founder.ChangesFrom(t.Context(), since))
			defer stop()
			for stream, told := range map[string][][2]tidewatch.ID{
				"open": overwritesUntilNow(p.founder, open), "resumed": overwritesUntilNow(p.founder, resumed), "replayed": overwrites(t, p.founder, 0),
			} {
				if !slices.Equal(told, [][2]tidewatch.ID{{first, second}}) {
					t.Errorf("the %s stream tells %v", stream, told)
				}
			}
		})
	}
}

// overwritesUntilNow is overwrites for a stream that is open, and has more to tell.
func overwritesUntilNow(db *tidewatch.DB, next func() ([]tidewatch.Change, error, bool)) (found [][2]tidewatch.ID) {
	for end, reached := must(db.Status()).Position, int64(0); reached < end; {
		batch, err, _ := next()
		for _, c := range must(batch, err) {
			if reached = c.Position; c.Overwritten {
				found = append(found, [2]tidewatch.ID{c.Op, c.By})
			}
		}
	}
	return found
}

// replayAClash has two devices enter one bed, the later at a shelter that has been closed. How they go on must not change who has lost.
func replayAClash(t *testing.T, goOn func(founder, member *tidewatch.DB)) {
	founder, member := TwoFounded(t, `CREATE TABLE shelters (id TEXT PRIMARY KEY);
				CREATE TABLE t (id TEXT PRIMARY KEY, shelter TEXT REFERENCES shelters ON DELETE CASCADE, note TEXT);`,
		`INSERT INTO shelters VALUES ('hall'), ('school')`)
	Play(t, founder, `DELETE FROM shelters WHERE id = 'school'`)
	winner := *must(founder.Exec(t.Context(), `INSERT INTO t VALUES ('bed', 'hall', 'first')`)).Op
	time.Sleep(2 * time.Millisecond) // so that the clocks tell the writes apart
	loser := *must(member.Exec(t.Context(), `INSERT INTO t VALUES ('bed', 'school', 'second')`)).Op
	for _, isLater := range []bool{false, true} {
		if isLater {
			goOn(founder, member)
		}
		Carry(t, member, founder)
		Carry(t, founder, member)
		if told := overwrites(t, founder, 0); len(told) > 0 {
			t.Errorf("after later writes: %v; the winner is told that it was overwritten", isLater)
		}
		if told := overwrites(t, member, 0); !slices.Equal(told, [][2]tidewatch.ID{{loser, winner}}) {
			t.Errorf("after later writes: %v; the loser is told %v", isLater, told)
		}
	}
}
