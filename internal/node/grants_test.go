package node

import (
	"errors"
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

func TestGrantsThatNeedManyOfTheGrantersOwnAreSplit(t *testing.T) {
	t.Parallel()
	a := foundWith(t, `CREATE ROLE lead GRANTED BY founder; CREATE ROLE clerk GRANTED BY lead; CREATE TABLE notes (id TEXT PRIMARY KEY);`)
	inEachScope := func(k op.Key, role string) (action replica.Action) {
		for i := range limit.Uses + 6 {
			action.Grants = append(action.Grants, apitype.Grant{Key: k, Role: role, Scope: fmt.Sprint(i), Name: role})
		}
		return action
	}
	lead, clerk := a.enrolByFile("lead", "0"), op.GenerateSigner().Key()
	must(a.Do(a.ctx(), inEachScope(lead.key, "lead")))
	must(0, carryAll(a, lead))
	if _, err := lead.Do(a.ctx(), inEachScope(clerk, "clerk")); err != nil {
		t.Fatal(err)
	}
	held, _ := locked(lead.Node, func() (int, error) { return len(lead.replica.Ledger.Roster().LiveGrants(clerk)), nil })
	if held != limit.Uses+6 {
		t.Errorf("the clerk has %d grants", held)
	}
}

func TestAGrantThatARevocationInTheRootWouldOverruleIsRefused(t *testing.T) {
	t.Parallel()
	fs, signer := foundedUnderRules1(`
		CREATE ROLE lead GRANTED BY founder ALLOWANCE 100 MB; CREATE ROLE clerk GRANTED BY lead ALLOWANCE 1 MB;
		CREATE TABLE notes (org TEXT PRIMARY KEY) PARTITION BY (org);`)
	a := startHost(t, fs, Config{Signer: signer, Offline: true})
	lead, clerk := startHost(t, disktest.New(), Config{Signer: op.GenerateSigner(), Offline: true}), op.GenerateSigner().Key()
	opener := a.signBeforeUpgrade(schema.Root, op.Grants{{Key: op.GenerateSigner().Key(), Role: "clerk", Scope: "north"}})
	a.signBeforeUpgrade("north", op.Grants{{Key: lead.key, Role: "lead", Scope: "north"}}, opener)
	must(0, carryAll(a, lead))
	grant := replica.Action{Grants: []apitype.Grant{{Key: clerk, Role: "clerk", Scope: "north"}}}
	for _, action := range []replica.Action{grant, {Revoke: &apitype.Revocation{Key: clerk, KeepNone: true, Partial: true}}} {
		must(a.Do(a.ctx(), action))
	}
	must(0, carryAll(a, lead))
	if _, err := lead.Do(a.ctx(), grant); !errors.Is(err, schema.ErrForbidden) {
		t.Errorf("the grant of a lead who has not been renewed gave %v", err)
	}
	must(a.Do(a.ctx(), replica.Action{TopUp: &lead.key}))
	must(0, carryAll(a, lead))
	must(lead.Do(a.ctx(), grant))
}

// BenchmarkGranting has a lead make and revoke a grant, once it and the grant's holder have had so many.
func BenchmarkGranting(b *testing.B) {
	for _, c := range []struct{ leads, holders, others int }{{1, 0, 0}, {1, 0, 400}, {1, 400, 0}, {600, 0, 0}} {
		b.Run(fmt.Sprintf("%+v", c), func(b *testing.B) {
			a := foundWith(b, `CREATE ROLE lead GRANTED BY founder; CREATE ROLE clerk GRANTED BY lead; CREATE TABLE notes (id TEXT PRIMARY KEY);`)
			grant := func(by *host, k op.Key, role string, scope int) {
				must(by.Do(a.t.Context(), replica.Action{Grants: []apitype.Grant{{Key: k, Role: role, Scope: fmt.Sprint(scope)}}}))
			}
			lead, holder := startHost(b, disktest.New(), Config{Signer: op.GenerateSigner(), Offline: true}), op.GenerateSigner().Key()
			for i := range c.leads {
				grant(a, lead.key, "lead", i)
			}
			must(0, carryAll(a, lead))
			cycle := func(k op.Key) {
				grant(lead, k, "clerk", 0)
				must(lead.Do(a.t.Context(), replica.Action{Revoke: &apitype.Revocation{Key: k, KeepNone: true}}))
			}
			for range c.holders {
				cycle(holder)
			}
			for range c.others {
				cycle(op.GenerateSigner().Key())
			}
			for b.Loop() {
				if c.holders == 0 {
					holder = op.GenerateSigner().Key()
				}
				cycle(holder)
			}
		})
	}
}

func TestOneRequestForManyGrantsReadsTheGrantersOwnOnce(t *testing.T) {
	const grants = 200
	workWith := func(own int) float64 {
		a := foundWith(t, `CREATE ROLE lead GRANTED BY founder ALLOWANCE 100 MB; CREATE ROLE clerk GRANTED BY lead ALLOWANCE 1 KB;
			CREATE TABLE notes (org TEXT PRIMARY KEY) PARTITION BY (org);`)
		lead := startHost(t, disktest.New(), Config{Signer: op.GenerateSigner(), Offline: true})
		var leads, clerks replica.Action
		for i := range own {
			leads.Grants = append(leads.Grants, apitype.Grant{Key: lead.key, Role: "lead", Scope: fmt.Sprint(i)})
		}
		for range grants {
			clerks.Grants = append(clerks.Grants, apitype.Grant{Key: op.GenerateSigner().Key(), Role: "clerk", Scope: "0"})
		}
		must(a.Do(a.ctx(), leads))
		must(0, carryAll(a, lead))
		return testing.AllocsPerRun(1, func() { must(lead.DryRun(lead.ctx(), clerks)) })
	}
	if few, many := workWith(1), workWith(100); many > few+grants*100/2 {
		t.Errorf("%d grants take %.0f allocations from a lead of one group, and %.0f from a lead of 100", grants, few, many)
	} else {
		t.Log(few, many)
	}
}
