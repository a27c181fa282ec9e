package values_test

import (
	"crypto/sha256"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
)

// waitsBegan restarts a device, which saves its waits, and gives the start of each.
func (d *device) waitsBegan() map[string]time.Duration {
	time.Sleep(2 * time.Second)
	d.restart(tidewatch.Options{Offline: true})
	var saved struct {
		Countdown struct {
			Cohorts []struct {
				Began  struct{ Running time.Duration }
				Values map[string]bool
			}
		}
	}
	must(0, json.Unmarshal(must(os.ReadFile(filepath.Join(d.dir, "values", "erasure")))[sha256.Size:], &saved))
	began := map[string]time.Duration{}
	for _, cohort := range saved.Countdown.Cohorts {
		for handle := range cohort.Values {
			began[handle] = cohort.Began.Running
		}
	}
	return began
}

// The revocation and its withdrawal come in one file, so no census sees Ana's rows come back. Ben's deletion is not the thief's.
func TestAChangeOfVerdictsEndsOnlyTheWaitsOnWhichItBears(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	author, thief := c.enrol("north", 0), c.enrol("north", 0)
	ana, ben, photo := author.admit("north", "ana", []byte("Ana")), author.admit("north", "ben", []byte("Ben")), author.put("north", []byte("roof"))
	acceptance.Spread(c.County, author.exec(`INSERT INTO photos VALUES ('north', 'ana', ?)`, photo), thief.DB, c.Hub)
	must(0, author.Pause())
	thief.exec(`DELETE FROM people WHERE id = 'ana'`)
	acceptance.Carry(t, thief.DB, c.Hub)
	c.hub.exec(`DELETE FROM people WHERE id = 'ben'`)
	must(author.take(c.hub.export(must(author.Holdings()))))
	var first map[string]time.Duration
	c.eventually("the waits have begun", func() bool {
		first = author.waitsBegan()
		return len(first) == 3
	})
	revocation := must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	must(c.hub.Do(t.Context(), tidewatch.Action{Withdraw: revocation.Op}))
	must(author.take(c.hub.export(must(author.Holdings()))))
	var then map[string]time.Duration
	c.eventually("a sweep has seen the file", func() bool {
		then = author.waitsBegan()
		return !maps.Equal(then, first)
	})
	if then[ana] == first[ana] || then[photo] == first[photo] || then[ben] != first[ben] {
		t.Errorf("the waits of Ana, her photo and Ben began at %v, %v and %v, and now at %v, %v and %v", first[ana], first[photo], first[ben], then[ana], then[photo], then[ben])
	}
}

func TestASecondDeletionDoesNotInheritTheWaitOfACancelledOne(t *testing.T) {
	for name, follow := range map[string][]string{"a follower": nil, "a device that has left": {"south"}} {
		t.Run(name, func(t *testing.T) {
			c := newCamp(t, tidewatch.ValueOptions{})
			author, thief := c.enrol("*", 0), c.enrol("north", 0)
			handle := author.admit("north", "ana", []byte("Ana"))
			thief.awaitValue(handle)
			acceptance.Spread(c.County, thief.exec(`DELETE FROM people WHERE id = 'ana'`), author.DB, c.Hub)
			var first time.Duration
			c.eventually("the wait has begun", func() bool {
				first = author.waitsBegan()[handle]
				return first > 0
			})
			must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
			c.hub.exec(`DELETE FROM people WHERE id = 'ana'`)
			must(author.take(c.hub.export(must(author.Holdings()))))
			author.restart(tidewatch.Options{Offline: true, Follow: follow})
			if author.waitsBegan()[handle] == first {
				t.Error("the second deletion has inherited the first wait")
			}
		})
	}
}
