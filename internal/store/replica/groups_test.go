package replica

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

func TestGrantsAndNamesGoToTheirPartitions(t *testing.T) {
	fs := disktest.New()
	must(Found(fs, founder, op.Genesis{Rules: 1, Founders: []op.Key{founder.Key()}, Threshold: 1, Schema: ledgertest.SchemaUnder(1, examples.FloodGroups)}, epoch))
	d := openDevice(t, fs, founder)
	defer d.Close()
	grant := func(name, role, scope string) apitype.Grant {
		return apitype.Grant{Key: ledgertest.Signer(name).Key(), Role: role, Scope: scope, Name: name}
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

	// Under rules 1, Carol opened north. South had no coordinator, so Sue opened it, and her name was kept in the root.
	for _, g := range []apitype.Grant{grant("carol", "coordinator", "north"), grant("sue", "volunteer", "south"), grant("vic", "volunteer", "north"), grant("sid", "volunteer", "south")} {
		must(d.Author.Write(founder, 1, op.Grants{grantBody(g)}))
	}
	must(0, d.commit())
	role, _ := d.Ledger.Catalog().Role("volunteer")
	var names namings
	names.add(ledgertest.Signer("sue").Key(), schema.Held{Role: role, Scope: "south"}, schema.Root, "sue", false)
	must(d.Author.Write(founder, 1, names.rows))
	d.raise()
	expect(Action{Rename: &apitype.Rename{Key: ledgertest.Signer("vic").Key(), Name: "Victor"}}, `rows in "north"`)
	expect(Action{Rename: &apitype.Rename{Key: ledgertest.Signer("sue").Key(), Name: "Susan"}}, `rows in ""`)
	expect(Action{Revoke: &apitype.Revocation{Key: ledgertest.Signer("sid").Key(), KeepAll: true}}, `revocation in "south"`)

	// Now only the names stay in their groups. Sue's first name must be changed in the root too.
	expect(Action{Grants: []apitype.Grant{grant("sue", "volunteer", "south"), grant("eve", "volunteer", "east"), grant("cy", "coordinator", "south")}},
		`rows in ""`, `grants in ""`, `rows in "east"`, `rows in "south"`)
	expect(Action{Rename: &apitype.Rename{Key: ledgertest.Signer("eve").Key(), Name: "Eva"}}, `rows in "east"`)
	expect(Action{Rename: &apitype.Rename{Key: ledgertest.Signer("sue").Key(), Name: "Sue"}}, `rows in ""`, `rows in "south"`)
	expect(Action{Revoke: &apitype.Revocation{Key: ledgertest.Signer("eve").Key(), KeepNone: true}}, `revocation in ""`)
}

func TestDroppingAGroupSurvivesAFailureAtEveryCall(t *testing.T) {
	fs := disktest.New()
	must(Found(fs, founder, op.Genesis{Founders: []op.Key{founder.Key()}, Threshold: 1, Schema: examples.FloodGroups}, epoch))
	d := openDevice(t, fs, founder)
	must(d.StageAction(epoch, Action{Grants: []apitype.Grant{
		{Key: clerk.Key(), Role: "coordinator", Scope: "north"}, {Key: clerk.Key(), Role: "coordinator", Scope: "south"},
	}}))
	must(0, d.commit())
	d.exec(`INSERT INTO shelters VALUES ('north', 'gym', 'Gym', 50, 1, 100, 'open')`)
	insert := func(group string, i int) *txn {
		sql := fmt.Sprintf(`INSERT INTO supplies VALUES ('%s', 'north', 'gym', 'item %d', 1, '')`, group, i)
		return &txn{id: fmt.Sprint(group, i), sql: sql}
	}
	for i := range 6 {
		must(0, d.group(insert("south", i), insert("north", i)))
	}
	whole, hash := d.Log.Len(), d.latest.HashOf("", "north")
	d.Close()

	// check opens what is left, and reports whether south is gone.
	check := func(left *disktest.FS) (dropped bool) {
		t.Helper()
		d := openDevice(t, left, founder)
		defer d.Close()
		dropped = !d.Log.Holds("south")
		want := map[bool]Pos{false: whole, true: whole - 6}[dropped]
		if d.Log.Len() != want || d.latest.HashOf("", "north") != hash || must(NeedsRepair(left)) {
			t.Fatalf("the log has %d operations of %d, or other rows, or needs repair", d.Log.Len(), want)
		}
		if dropped && d.latest.Hash() != hash {
			t.Fatal("the tables still have the group's rows")
		}
		retry := insert("north", 5)
		must(0, errors.Join(d.group(retry), retry.err))
		if d.Log.Len() != want || must(d.Log.Read(want)).Received != epoch.UnixMilli() {
			t.Fatal("a request id or a time of arrival was forgotten")
		}
		if names := fmt.Sprint(must(left.List())); strings.Contains(names, "draft") {
			t.Fatalf("the folder has %s", names)
		}
		return dropped
	}

	// Each call in turn is where the power fails, where the process is killed, and where the disk fails once.
	rng := rand.New(rand.NewPCG(1, 2))
	for call, finished := 1, false; !finished; call++ {
		trial, calls := fs.Crash(nil), 0
		finished = true
		var left []*disktest.FS
		trial.SetHook(func(disktest.Call) error {
			calls++
			if calls != call {
				return nil
			}
			finished, left = false, append(left, trial.Crash(rng), trial.Kill())
			return disk.ErrFull
		})
		err := DropGroup(trial, founder.Key(), "south", nil, small.Log)
		trial.SetHook(nil)
		for _, folder := range left {
			check(folder)
		}
		if dropped := check(trial.Crash(rng)); err == nil && !dropped || finished && err != nil {
			t.Fatalf("with a failure at call %d: dropped is %v, and the error %v", call, dropped, err)
		}
	}
}
