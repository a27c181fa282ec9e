package rows_test

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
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

func TestBugAReplayForgetsAClashOnceItsTableIsDropped(t *testing.T) {
	knownbug.Expect(t, "replay-invents-overwrite")
	replayAClash(t, func(founder, _ *tidewatch.DB) { Play(t, founder, `DROP TABLE t`) })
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
