package schema

import (
	"strings"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
)

func allowanceOf(c *Catalog, role, partition string) uint64 {
	id, _ := c.Role(role)
	return c.Allowance(id, partition)
}

func TestAllowancesOfTheExamples(t *testing.T) {
	flood, groups := load(t, examples.Flood), load(t, examples.FloodGroups)
	same(t, "a lead", allowanceOf(flood, "lead", Root), Unlimited)
	same(t, "an unknown role", allowanceOf(flood, "nobody", Root), 0)
	same(t, "an observer", allowanceOf(flood, "observer", Root), 256_000)
	same(t, "a volunteer in a group", allowanceOf(groups, "volunteer", "north"), 4_000_000)
	same(t, "a volunteer in the root", allowanceOf(groups, "volunteer", Root), 0)
	same(t, "a coordinator in the root", allowanceOf(groups, "coordinator", Root), 1_000_000)
	if m, err := Diff(groups, groups.SQL()); err != nil || m.Text != "" {
		t.Errorf("the spelt schema differs from the catalog: %+v, %v", m, err)
	}
}

func TestTheGreaterOfConcurrentRaisesHolds(t *testing.T) {
	groups := load(t, examples.FloodGroups)
	m, err := Diff(groups, strings.Replace(examples.FloodGroups, "4 MB", "9000 KB", 1))
	same(t, "error", err, nil)
	same(t, "migration", m.Text, "ALTER ROLE volunteer ALLOWANCE 9 MB;\n")
	_, first := extend(t, groups, m.Text)
	_, second := extend(t, groups, "ALTER ROLE volunteer ALLOWANCE 5 MB, 2 KB IN ROOT")
	same(t, "in a group", allowanceOf(join(first, second), "volunteer", "north"), 9_000_000)
	same(t, "in the root", allowanceOf(join(first, second), "volunteer", Root), 2_000)
	same(t, "the past", allowanceOf(groups, "volunteer", "north"), 4_000_000)
}

func TestRefusedAllowancesAndPartitions(t *testing.T) {
	flood, groups := load(t, examples.Flood), load(t, examples.FloodGroups)
	for _, c := range []struct {
		past       *Catalog
		text, want string
	}{
		{flood, "CREATE ROLE r GRANTED BY lead, volunteer", "cannot be granted by volunteer"},
		{flood, "CREATE ROLE r GRANTED BY lead ALLOWANCE 0 MB", "whole number"},
		{flood, "CREATE ROLE r GRANTED BY lead ALLOWANCE 1.5 MB", "whole number"},
		{flood, "CREATE ROLE r GRANTED BY lead ALLOWANCE 4", "KB, MB or GB"},
		{flood, "CREATE ROLE r GRANTED BY lead ALLOWANCE 18446744074 GB", "too large"},
		{flood, "CREATE ROLE r GRANTED BY lead ALLOWANCE 1 MB, 1 MB IN ROOT", "no table has PARTITION BY"},
		{flood, "ALTER ROLE volunteer ALLOWANCE 4 MB, 1 MB IN ROOT", "no table has PARTITION BY"},
		{flood, "ALTER ROLE volunteer ALLOWANCE 3 MB", "cannot be lowered"},
		{flood, "ALTER ROLE lead ALLOWANCE 3 GB", "has no limit"},
		{groups, "ALTER ROLE coordinator ALLOWANCE 1 GB", "cannot be lowered"},
		{flood, "CREATE TABLE t (g TEXT PRIMARY KEY) PARTITION BY (g)", "founded without"},
		{groups, "CREATE TABLE t (g INTEGER PRIMARY KEY) PARTITION BY (g)", "TEXT column of the primary key"},
		{groups, "CREATE TABLE t (id TEXT PRIMARY KEY, g TEXT) PARTITION BY (g)", "TEXT column of the primary key"},
		{groups, "CREATE TABLE t (a TEXT, b TEXT, PRIMARY KEY (a, b)) PARTITION BY (a, b)", "one column"},
		{groups, "CREATE TABLE t (a TEXT, b TEXT, PRIMARY KEY (a, b), FOREIGN KEY (a, b) REFERENCES tasks)", "only a group holds"},
		{groups, "CREATE TABLE t (a TEXT, b TEXT, PRIMARY KEY (a, b), FOREIGN KEY (a, b) REFERENCES tasks) PARTITION BY (b)", "another group's row"},
	} {
		if _, err := tryExtend(c.past, c.text); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want an error with %q", c.text, err, c.want)
		}
	}
}

func TestPartitionOf(t *testing.T) {
	groups := load(t, examples.FloodGroups)
	for _, c := range []struct {
		table, org, want string
		ok               bool
	}{
		{"shelters", "north", Root, true},
		{"tasks", "north", "north", true},
		{"tasks", Root, Root, false},
		{"tasks", EveryScope, EveryScope, false},
	} {
		got, ok := groups.Table(c.table).PartitionOf([]op.Value{op.Text(c.org), op.Text("id")})
		if got != c.want || ok != c.ok {
			t.Errorf("%s in %q: got %q, %v", c.table, c.org, got, ok)
		}
	}
}

func TestARaiseHasOneSpelling(t *testing.T) {
	flood := load(t, examples.Flood)
	version, higher := extend(t, flood, "RULES 30")
	_, lower := extend(t, flood, "RULES 20")
	same(t, "the version", version.Raise, 30)
	same(t, "both", join(higher, lower).Rules(), 30)
	for _, text := range []string{"3", "RULES 0", "RULES 03", "rules 3", "RULES 3;", "RULES +3", "RULES 4294967296"} {
		if _, err := tryExtend(flood, text); err == nil {
			t.Errorf("%q compiles", text)
		}
	}
}
