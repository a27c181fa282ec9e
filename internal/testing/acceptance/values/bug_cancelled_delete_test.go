package values_test

import (
	"crypto/sha256"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugASecondDeletionInheritsTheWaitOfACancelledOne(t *testing.T) {
	knownbug.Expect(t, "cancelled-delete-leaves-its-wait")
	c := newCamp(t, tidewatch.ValueOptions{})
	author, thief := c.enrol("north", 0), c.enrol("north", 0)
	handle := author.admit("north", "ana", []byte("Ana"))
	thief.awaitValue(handle)
	acceptance.Spread(c.County, thief.exec(`DELETE FROM people WHERE id = 'ana'`), author.DB, c.Hub)
	// began restarts the author, which saves its waits, and gives the start of the first, or zero.
	began := func() time.Duration {
		time.Sleep(2 * time.Second)
		author.restart(tidewatch.Options{Offline: true})
		var saved struct {
			Countdown struct {
				Cohorts []struct {
					Began struct{ Running time.Duration }
				}
			}
		}
		must(0, json.Unmarshal(must(os.ReadFile(filepath.Join(author.dir, "values", "erasure")))[sha256.Size:], &saved))
		if len(saved.Countdown.Cohorts) == 0 {
			return 0
		}
		return saved.Countdown.Cohorts[0].Began.Running
	}
	var first time.Duration
	c.eventually("the wait has begun", func() bool {
		first = began()
		return first > 0
	})
	must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	c.hub.exec(`DELETE FROM people WHERE id = 'ana'`)
	must(author.take(c.hub.export(must(author.Holdings()))))
	if began() == first {
		t.Error("the second deletion has inherited the first wait")
	}
}
