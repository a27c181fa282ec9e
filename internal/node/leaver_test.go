package node

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

func TestADryRunSaysThatAllWorkIsHereOnlyIfTheDeviceHasJustSaidSo(t *testing.T) {
	a := foundHost(t)
	leaver := a.enrol()
	retire := replica.Action{Revoke: &apitype.Revocation{Key: leaver.key, KeepAll: true}}
	cut := func() *apitype.Cut { return must(a.DryRun(a.ctx(), retire)).Cut }
	a.eventually("the leaver answers", func() bool { return cut().Linked })
	if last, c := leaver.note("a"), cut(); c.Linked && !slices.Contains(c.Tips, last) {
		t.Error("the cut lacks a write that was saved before the dry run")
	}

	leaver.mu.Lock()
	isLinked := cut().Linked
	leaver.mu.Unlock()
	if isLinked {
		t.Error("all the work of a silent device is said to be here")
	}

	must(a.Do(a.ctx(), retire))
	retire.Revoke.Move = true
	if cut().Linked {
		t.Error("all the work of a revoked device is said to be here")
	}
	again := must(a.Do(a.ctx(), replica.Action{Grants: []apitype.Grant{{Key: leaver.key, Role: "clerk", Scope: "*"}}}))
	leaver.eventually("it is a member again", func() bool { return second(leaver.notes(*again.Op)) == nil })
	if cut().Linked {
		t.Error("all the work of a device that may hold cancelled work is said to be here")
	}
}

// enrolByFile has a host grant a role to a new one, which stays offline.
func (h *host) enrolByFile(role, scope string) *host {
	other := startHost(h.t, disktest.New(), Config{Signer: op.GenerateSigner(), Offline: true})
	must(h.Do(h.ctx(), replica.Action{Grants: []apitype.Grant{{Key: other.key, Role: role, Scope: scope}}}))
	must(0, carryAll(h, other))
	return other
}

func TestACutThatCancelsAnotherMembersWorkMustBeConfirmed(t *testing.T) {
	t.Parallel()
	a := foundWith(t, `CREATE ROLE lead GRANTED BY founder; CREATE ROLE clerk GRANTED BY lead;
		CREATE TABLE notes (id TEXT PRIMARY KEY, body BLOB); CREATE POLICY anything ON notes USING (has_role('clerk', id));`)
	lead := a.enrolByFile("lead", "*")
	clerk := lead.enrolByFile("clerk", "a")
	enrolment := must(lead.Status()).Heads
	must(lead.Do(a.ctx(), replica.Action{Grants: []apitype.Grant{{Key: clerk.key, Role: "clerk", Scope: "b"}}}))
	must(0, carryAll(lead, clerk))
	clerk.note("b")
	must(0, carryAll(clerk, a))

	revoke := replica.Action{Revoke: &apitype.Revocation{Key: lead.key, KeepThrough: enrolment}}
	if _, err := a.Do(a.ctx(), revoke); !errors.Is(err, schema.ErrConstraint) {
		t.Fatalf("the revocation gave %v", err)
	}
	a.wantNotes("b")
	cut := must(a.DryRun(a.ctx(), revoke)).Cut
	if !slices.Equal(cut.Bystanders, []op.Key{clerk.key}) {
		t.Errorf("the bystanders are %v", cut.Bystanders)
	}
	confirmed := replica.Action{Revoke: &apitype.Revocation{Key: lead.key, Tips: cut.Tips, Bystanders: cut.Bystanders}}

	// Another member's work arrives while the question waits.
	late := a.enrolByFile("clerk", "a")
	must(0, carryAll(late, lead))
	must(lead.Do(a.ctx(), replica.Action{Grants: []apitype.Grant{{Key: late.key, Role: "clerk", Scope: "c"}}}))
	must(0, carryAll(lead, late))
	must(0, late.Accept(a.ctx(), must(lead.Status()).Heads[0]))
	late.note("c")
	must(0, carryAll(late, a))
	if _, err := a.Do(a.ctx(), confirmed); !errors.Is(err, schema.ErrConstraint) {
		t.Fatalf("the stale confirmation gave %v", err)
	}
	a.wantNotes("bc")
	confirmed.Revoke.Bystanders = must(a.DryRun(a.ctx(), confirmed)).Cut.Bystanders
	must(a.Do(a.ctx(), confirmed))
	a.wantNotes("")
}

func TestANamedGrantInAGroupAnswersWithTheGrantsOperation(t *testing.T) {
	t.Parallel()
	fs, signer := disktest.New(), op.GenerateSigner()
	must(replica.Found(fs, signer, op.Genesis{Founders: []op.Key{signer.Key()}, Threshold: 1, Schema: `
		CREATE ROLE clerk GRANTED BY founder ALLOWANCE 1 MB; CREATE TABLE notes (org TEXT PRIMARY KEY) PARTITION BY (org);`}, time.Now()))
	a := startHost(t, fs, Config{Signer: signer, Offline: true})
	a.grantStranger("north")
	grant := replica.Action{Grants: []apitype.Grant{{Key: op.GenerateSigner().Key(), Role: "clerk", Scope: "north", Name: "Vera"}}, RequestID: "once"}
	for _, attempt := range []string{"first", "retried"} {
		result := must(a.Do(a.ctx(), grant))
		if e := must(a.Explain(a.ctx(), *result.Op)); len(e.Grants) != 1 || len(result.Ops) != 2 {
			t.Errorf("the %s answer has %d operations, and names one of the kind %s", attempt, len(result.Ops), e.Kind)
		}
	}
}

func TestAMoveFirstFetchesWhatALinkedDeviceHasSaved(t *testing.T) {
	t.Parallel()
	a := newDatabase(t)
	phone := a.enrolByFile("clerk", "a")
	phone.Close()
	move := replica.Action{Move: &replica.Move{Move: apitype.Move{Key: phone.key, From: "a", To: "b"}}}
	if must(a.DryRun(a.ctx(), move)).Warning == "" {
		t.Error("there is no warning for a device that is offline")
	}
	phone = startHost(t, phone.fs, Config{Signer: phone.config.Signer, Peers: must(a.Status()).Addrs})
	a.eventually("the move has nothing to warn of", func() bool { return must(a.DryRun(a.ctx(), move)).Warning == "" })
	must(0, phone.WaitReady(a.ctx()))
	must(phone.noteOnce("", `INSERT INTO notes VALUES ('a', randomblob(500000))`))
	a.eventually("the move is taken", func() bool {
		_, err := a.Do(a.ctx(), move)
		return err == nil
	})
	if must(a.notes()) != "a" {
		t.Error("a saved write is cancelled")
	}
}
