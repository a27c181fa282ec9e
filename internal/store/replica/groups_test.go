package replica

import (
	"fmt"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

func TestGrantsAndNamesGoToTheirGroups(t *testing.T) {
	fs := disktest.New()
	must(Found(fs, founder, op.Genesis{Founders: []op.Key{founder.Key()}, Threshold: 1, Schema: examples.FloodGroups}, epoch))
	d := openDevice(t, fs, founder)
	defer d.Close()
	grant := func(name, role, scope string) Grant {
		return Grant{Key: ledgertest.Signer(name).Key(), Role: role, Scope: scope, Name: name}
	}
	expect := func(a Action, want ...string) {
		t.Helper()
		must(d.DryRun(epoch, a))
		first := d.Log.Len() + 1
		must(d.StageAction(epoch, a))
		must(0, d.commit())
		var got []string
		for p := first; p <= d.Log.Len(); p++ {
			o := must(d.Log.Op(p))
			got = append(got, fmt.Sprintf("%s in %q", o.Body.Kind(), o.Partition))
		}
		if !slices.Equal(got, want) {
			t.Errorf("wrote %q, and not %q", got, want)
		}
	}

	// Carol opens north. South has no coordinator, so its first volunteer opens it.
	expect(Action{Grants: []Grant{
		grant("vic", "volunteer", "north"), grant("carol", "coordinator", "north"),
		grant("sue", "volunteer", "south"), grant("sid", "volunteer", "south"),
	}}, `rows in ""`, `grants in ""`, `rows in "north"`, `rows in "south"`, `grants in "north"`, `grants in "south"`)
	expect(Action{Rename: &Rename{Key: ledgertest.Signer("vic").Key(), Name: "Victor"}}, `rows in "north"`)
	expect(Action{Rename: &Rename{Key: ledgertest.Signer("sue").Key(), Name: "Susan"}}, `rows in ""`)
	expect(Action{Revoke: &Revocation{Key: ledgertest.Signer("sid").Key()}}, `revocation in "south"`)
}
