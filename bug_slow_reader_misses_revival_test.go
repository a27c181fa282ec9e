package tidewatch_test

import (
	"slices"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The reader takes nothing from before the revocation until after its withdrawal.
func TestBugASlowReaderMissesAnOverwriteByAWriteThatItNeverSawCancelled(t *testing.T) {
	knownbug.Expect(t, "slow-reader-misses-revival")
	ctx := t.Context()
	me, other := twoFounded(t, `CREATE TABLE t (id TEXT PRIMARY KEY, a TEXT)`, `INSERT INTO t (id) VALUES ('k')`)
	stream := newOpenStream(t, me)
	winner := must(other.Exec(ctx, `DELETE FROM t`)).Op
	carry(t, other, me)
	revocation := must(me.Revoke(ctx, tidewatch.Revocation{Key: other.Key(), KeepNone: true})).Op
	mine := must(me.Exec(ctx, `UPDATE t SET a = 'x'`)).Op
	must(me.Do(ctx, tidewatch.Action{Withdraw: revocation}))
	stream.catchUp()
	if want := [][2]tidewatch.ID{{*mine, *winner}}; !slices.Equal(stream.heard, want) {
		t.Errorf("heard of %v, want %v as in a replay, which tells of %v", stream.heard, want, overwrites(t, me, 0))
	}
}
