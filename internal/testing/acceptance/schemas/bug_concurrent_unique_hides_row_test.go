package schemas_test

import (
	"strings"
	"testing"

	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// One founder reserves some keys while another adds a UNIQUE. In either order, the second change would be refused.
func TestBugAMemberCannotHideAReservedRowByAConcurrentUnique(t *testing.T) {
	knownbug.Expect(t, "concurrent-unique-hides-reserved-row")
	a, b := twoFounders(t, `CREATE ROLE clerk GRANTED BY founder; CREATE TABLE t (k TEXT PRIMARY KEY, v TEXT)`)
	Play(t, a, `CREATE POLICY clerks ON t USING (has_role('clerk') AND k NOT GLOB 'sys.*')`)
	Play(t, b, `CREATE UNIQUE INDEX u ON t (v)`)
	exchange(t, a, b)
	clerk, _ := EnrolClerk(t, a)
	Play(t, a, `INSERT INTO t VALUES ('sys.url', 'good')`)
	// The padding makes the clerk's claim the deeper one. Its writes may be refused.
	for _, value := range strings.Fields("1 2 3 4 5 6 good") {
		_, _ = clerk.Exec(t.Context(), `INSERT INTO t VALUES (?, ?)`, "own."+value, value)
	}
	exchange(t, a, clerk)
	Play(t, a, `SELECT v FROM t WHERE k = 'sys.url' => [["good"]]`)
}
