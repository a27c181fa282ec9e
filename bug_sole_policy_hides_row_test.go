package tidewatch_test

import (
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The schema may be refused.
func TestBugAMemberCannotHideARowThatOnlyAFounderMayWrite(t *testing.T) {
	knownbug.Expect(t, "sole-policy-hides-founders-row")
	const text = `CREATE ROLE clerk GRANTED BY founder; CREATE TABLE t (k TEXT COLLATE NOCASE PRIMARY KEY, v TEXT);
		CREATE POLICY clerks ON t USING (has_role('clerk') AND k NOT GLOB 'sys.*')`
	if _, err := tidewatch.Init(t.TempDir(), text); err != nil && strings.Contains(err.Error(), "anyone could hide another's row") {
		return
	}
	founder := found(t, text)
	clerk, _ := enrolClerk(t, founder)
	play(t, founder, `INSERT INTO t VALUES ('sys.url', 'good')`)
	play(t, clerk, strings.Repeat("INSERT INTO t VALUES (hex(randomblob(8)), 'padding')\n", 6)+`INSERT INTO t VALUES ('SYS.url', 'evil')`)
	exchange(t, founder, clerk)
	play(t, founder, `SELECT v FROM t WHERE k = 'sys.url' => [["good"]]`)
}
