//go:build unix

package released_test

import (
	"context"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
)

// The folder "late" gave the tokens: after one write, after writes in 30 groups, and after a read. "early" is that folder before
// the writes, and "other" is another hub from the same moment.
func TestTheSessionTokensOfAReleaseAreStillHonoured(t *testing.T) {
	forEachArchive(t, []string{"*-tokens"}, func(t *testing.T, f *fixture) {
		start := func(name string) *replica {
			r := open(t, name, stampAsOriginal(f.folders[name].unpack(t)), tidewatch.Options{Offline: true})
			must(0, r.Ready(t.Context()))
			return r
		}
		if len(f.Tokens) == 0 {
			t.Fatal("no token is recorded")
		}
		for name, text := range f.Tokens {
			newClient := func() context.Context {
				token := new(tidewatch.SessionToken)
				must(0, token.UnmarshalText([]byte(text)))
				return tidewatch.WithSession(t.Context(), token)
			}
			late, client := start("late"), newClient()
			must(late.Exec(client, `INSERT INTO t VALUES ('g0', 'later')`))
			if rows := must(late.Query(client, `SELECT * FROM t`)).Rows; len(rows) != 32 {
				t.Errorf("the %s gets %d rows", name, len(rows))
			}
			must(0, new(tidewatch.SessionToken).UnmarshalText(must(tidewatch.SessionOf(client).MarshalText())))

			early, client := start("early"), newClient()
			acceptance.WantCode(t, tidewatch.ErrCatchingUp, early.CheckSession(client))
			must(0, early.AcceptOldDisk(t.Context()))
			if name != "reader" {
				acceptance.WantCode(t, tidewatch.ErrLostWrite, early.CheckSession(client))
				other := start("other")
				impatient, cancel := context.WithTimeout(newClient(), 100*time.Millisecond)
				acceptance.WantCode(t, tidewatch.ErrCatchingUp, other.CheckSession(impatient))
				cancel()
			}
			must(early.Query(client, `SELECT * FROM t`))
		}
	})
}
