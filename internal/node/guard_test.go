package node

import (
	"errors"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
)

func TestAGuardRefusesAnActByItsOutcome(t *testing.T) {
	t.Parallel()
	founder := newDatabase(t)
	clerk := founder.enrol()
	note := clerk.note("c")
	founder.wantNotes("c", note)

	errChanges := errors.New("the note would change")
	keepNote := func(latest *replica.Snapshot, o ledger.Outcome) error {
		if slices.Contains(slices.Concat(o.Cancelled, o.Revived), latest.Log().Find(note)) {
			return errChanges
		}
		return nil
	}
	revoke := replica.Action{Revoke: &apitype.Revocation{Key: clerk.Key(), KeepNone: true}, Guard: keepNote, RequestID: "first"}
	if _, err := founder.Do(founder.ctx(), revoke); !errors.Is(err, errChanges) {
		t.Fatalf("the guarded revocation gave %v", err)
	}
	founder.wantNotes("c", note)

	revoke.Guard = nil
	revocation := *must(founder.Do(founder.ctx(), revoke)).Op
	founder.wantNotes("", revocation)
	if _, err := founder.Do(founder.ctx(), replica.Action{Withdraw: &revocation, Guard: keepNote}); !errors.Is(err, errChanges) {
		t.Fatalf("the guarded withdrawal gave %v", err)
	}
	founder.wantNotes("", revocation)
}

func TestARevocationOfChosenGrantsLeavesTheOthers(t *testing.T) {
	t.Parallel()
	founder := foundWith(t, `CREATE ROLE clerk GRANTED BY founder; CREATE TABLE notes (id TEXT PRIMARY KEY, body BLOB);
		CREATE POLICY write ON notes FOR ALL USING (has_role('clerk', 'a'));`)
	clerk := founder.enrolByFile("clerk", "a")
	first := clerk.note("1")
	must(0, carryAll(clerk, founder))
	must(founder.Do(founder.ctx(), replica.Action{Revoke: &apitype.Revocation{Key: clerk.key, KeepAll: true}}))
	must(founder.Do(founder.ctx(), replica.Action{Grants: []apitype.Grant{{Key: clerk.key, Role: "clerk", Scope: "a"}}}))
	must(0, carryAll(founder, clerk))
	second := clerk.note("2")
	must(0, carryAll(clerk, founder))

	latest := founder.shown.Current()
	used := latest.View().GrantsUsedBy(latest.Log().Find(first))
	latest.Release()
	only := replica.Action{Revoke: &apitype.Revocation{Key: clerk.key, KeepNone: true}, OnlyGrants: []op.GrantRef{used[0].Ref}}
	founder.wantNotes("2", second, *must(founder.Do(founder.ctx(), only)).Op)
}
