package schema

import (
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
)

const withHeirs = `CREATE ROLE clerk GRANTED BY founder; CREATE ROLE guest GRANTED BY founder REPLACEABLE;
	CREATE TABLE t (org TEXT, who TEXT, PRIMARY KEY (org, who));`

func catalogWithHeirs(t *testing.T, more string) *Catalog {
	t.Helper()
	version, err := Compile(nil, op.ID{1}, 1, withHeirs+more)
	if err != nil {
		t.Fatal(err)
	}
	return Merge([]*Version{version})
}

func TestAPolicyGoesByOneIdentityAtATime(t *testing.T) {
	self, lost := op.Key{1}, op.Key{2}
	for _, test := range []struct {
		using                 string
		guestOnly             bool
		allowsOwn, allowsLost bool
	}{
		{"who = author()", true, false, true},
		{"who <> author()", true, true, false},
		{"who = author()", false, true, true},
		{"who = author() AND has_role('clerk')", false, true, false},
		{"who = author() AND has_role('guest')", false, false, true},
		{"has_role('clerk') AND has_role('guest')", false, true, true},
	} {
		c := catalogWithHeirs(t, "CREATE POLICY p ON t USING ("+test.using+")")
		held := []Held{{Role: c.Roles[2].ID, Scope: "a", As: lost}, {Role: c.Roles[1].ID, Scope: "a"}}
		if test.guestOnly {
			held = held[:1]
		}
		for who, want := range map[op.Key]bool{self: test.allowsOwn, lost: test.allowsLost} {
			change := op.Change{Verb: op.Delete, Key: []op.Value{op.Text("a"), op.Text(who.String())}}
			if err := c.Allows(&change, self, held); (err == nil) != want {
				t.Errorf("%+v: the row of %s gives %v", test, who.Short(), err)
			}
		}
	}
}

func TestAPolicyThatLetsAnHeirPoseInEveryScopeIsWarnedOf(t *testing.T) {
	for policy, isWarned := range map[string]bool{
		"USING (who = author())":                                     true,
		"USING (who = author() AND has_role('guest'))":               true,
		"USING (who = author() OR has_role('guest', org))":           true,
		"USING (who = author() AND has_role('guest', org))":          false,
		"USING (who = author() AND has_role('clerk'))":               false,
		"USING (has_role('guest', org)) WITH CHECK (who = author())": false,
		"USING (has_role('guest'))":                                  false,
	} {
		text := "CREATE POLICY p ON t " + policy
		migration, err := Diff(catalogWithHeirs(t, ""), withHeirs+text)
		if atInit := Warnings(withHeirs + text); err != nil || len(atInit) > 0 != isWarned || len(migration.Warnings) > 0 != isWarned {
			t.Errorf("%s: %q at first, and %q (%v) in a migration", policy, atInit, migration.Warnings, err)
		}
	}
}

func TestARoleCanBecomeReplaceableAndNotCeaseToBe(t *testing.T) {
	c := catalogWithHeirs(t, "CREATE POLICY p ON t USING (who = author() AND has_role('clerk'))")
	for _, text := range []string{"ALTER ROLE clerk REPLACEABLE", strings.Replace(c.SQL(), "founder;", "founder REPLACEABLE;", 1)} {
		m, err := Diff(c, text)
		if err != nil || !strings.HasPrefix(m.Text, "ALTER ROLE clerk REPLACEABLE") || len(m.Warnings) != 1 {
			t.Errorf("the migration is %+v, %v", m, err)
		}
	}
	for text, want := range map[string]string{
		strings.Replace(c.SQL(), " REPLACEABLE", "", 1): "must stay REPLACEABLE",
		"ALTER ROLE founder REPLACEABLE":                "never granted",
		"ALTER ROLE clerk":                              "ALLOWANCE or REPLACEABLE",
	} {
		if _, err := Diff(c, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestEarlierRulesHaveNoHeirs(t *testing.T) {
	if _, err := CompileGenesis(op.ID{1}, 1, op.Genesis{Rules: 3, Schema: withHeirs}); err == nil || !strings.Contains(err.Error(), "needs rules 4") {
		t.Errorf("REPLACEABLE gives %v", err)
	}
	version, err := CompileGenesis(op.ID{1}, 1, op.Genesis{Rules: 3, Schema: "CREATE ROLE clerk GRANTED BY founder"})
	if err != nil {
		t.Fatal(err)
	}
	if c := Merge([]*Version{version}); c.MayHandOn(c.Roles[1].ID, []Held{{Role: Founder}}) == nil {
		t.Error("the founders may name an heir")
	}
}
