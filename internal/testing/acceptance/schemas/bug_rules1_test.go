package schemas_test

import (
	"testing"

	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugUnderRulesOneAViewShiftsValuesBetweenOffsetStars(t *testing.T) {
	knownbug.Expect(t, "offset-stars-shift-values")
	a, b := twoFoundersUnder(t, 1, `CREATE TABLE t (a TEXT, b TEXT); CREATE TABLE h (a TEXT, b TEXT)`)
	Play(t, a, "INSERT INTO h VALUES ('a', 'b')\nCREATE VIEW v AS SELECT *, 0 AS last FROM t UNION ALL SELECT 0, * FROM h")
	Play(t, b, "ALTER TABLE t ADD c TEXT DEFAULT 'c'\nALTER TABLE h ADD c TEXT DEFAULT 'c'")
	exchange(t, a, b)
	raiseRules(t, a)
	playUnlessStale(t, a, `SELECT last FROM v => [["b"]]`)
}

func TestBugUnderRulesOneATriggerFailsAfterASecondRemake(t *testing.T) {
	knownbug.Expect(t, "second-migration-fails-text")
	remakeATriggersTableTwice(t, 1, "DROP TABLE log\n"+createLog+"\n")
}

func TestBugUnderRulesOneAConcurrentUniqueHidesAReservedRow(t *testing.T) {
	knownbug.Expect(t, "concurrent-unique-hides-reserved-row")
	a, b := twoFoundersUnder(t, 1, reservedKeys)
	Play(t, a, reserve)
	Play(t, b, `CREATE UNIQUE INDEX u ON t (v)`)
	exchange(t, a, b)
	takeReservedValue(t, a)
	Play(t, a, `SELECT v FROM t WHERE k = 'sys.url' => [["good"]]`)
}
