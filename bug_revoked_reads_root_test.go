package tidewatch_test

import (
	"fmt"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A volunteer of the south is revoked. Its phone, which is kept from hearing of that, then dials a device of
// the north that is in sync with the hub. That one cannot see the revocation, which is in the south, and so
// serves it the root for ever. In the control the key is a coordinator's, whose revocation is in the root.
func TestBugARevokedVolunteerGoesOnReadingTheRoot(t *testing.T) {
	knownbug.Expect(t, "revoked-reads-root")
	for _, role := range []string{"coordinator", "volunteer"} {
		t.Run(role, func(t *testing.T) {
			c := newCounty(t)
			north, _ := c.enrol("volunteer", "north")
			stolen, dir := c.enrol(role, "south")
			key := stolen.Key()
			must(0, stolen.DropPeer(c.hub.Key()))
			must(0, stolen.Close())

			must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: key}))
			later := must(c.hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('north', 'secret', 'Secret', 50, 1, 100, 'open')`))
			must(north.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*later.Op}}))
			must(0, c.hub.Close())

			stolen = c.open(dir, tidewatch.Options{Peers: must(north.Status()).Addrs})
			query := tidewatch.Query{SQL: `SELECT name FROM shelters WHERE id = 'secret'`, Stale: true}
			for end := time.Now().Add(8 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				if rows, err := stolen.Read(t.Context(), query); err == nil && len(rows.Rows) > 0 {
					t.Fatal("the revoked key has read a row that was written after its revocation: " + fmt.Sprint(rows.Rows))
				}
			}
		})
	}
}
