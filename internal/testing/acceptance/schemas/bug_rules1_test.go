package schemas_test

import (
	"testing"

	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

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
