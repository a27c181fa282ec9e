package sandbox

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

func underRules1(t *testing.T, text string) *schema.Catalog {
	t.Helper()
	v, err := schema.CompileGenesis(op.ID{1}, 0, op.Genesis{Rules: 1, Schema: text})
	if err != nil {
		t.Fatal(err)
	}
	return schema.Merge([]*schema.Version{v})
}

// Allocations stand for the work, since they do not depend on how fast the machine is.
func TestAnUnrelatedSchemaChangeRepeatsNoTrial(t *testing.T) {
	const views, allocationsPerView = 50, 1000
	compile := func(past *schema.Catalog, id byte, depth uint32, text string) *schema.Version {
		v, err := schema.Compile(past, op.ID{id}, depth, text)
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
	change := "ALTER TABLE t ADD line TEXT;"
	for i := range views {
		change += fmt.Sprintf("CREATE VIEW of_@%d AS SELECT line FROM t;", i)
	}
	versions := underRules1(t, "CREATE TABLE t (id INTEGER PRIMARY KEY)").Versions()
	first := schema.Merge(versions)
	versions = append(versions, compile(first, 2, 1, strings.ReplaceAll(change, "@", "a")), compile(first, 3, 1, strings.ReplaceAll(change, "@", "b")))
	merged := schema.Merge(versions)
	later := schema.Merge(append(versions, compile(merged, 4, 2, "CREATE TABLE other (n)")))

	var before, after runtime.MemStats
	for _, catalog := range []*schema.Catalog{merged, later} {
		runtime.ReadMemStats(&before)
		if misspelt, err := findMisspelt(catalog); err != nil || len(misspelt) > 0 {
			t.Fatalf("%d views are misspelt, and the error is %v", len(misspelt), err)
		}
		runtime.ReadMemStats(&after)
	}
	if each := (after.Mallocs - before.Mallocs) / views; each > allocationsPerView {
		t.Errorf("the second check takes %d allocations for each respelt view", each)
	}
}

// Three authors add one column. The last change has seen the view respelt for two of them.
func TestAJoinByNameOutlivesAThirdColumnWithThatName(t *testing.T) {
	extend := func(past *schema.Catalog, id byte, depth uint32, text string, others ...*schema.Catalog) *schema.Catalog {
		for _, other := range others {
			past = schema.Merge(append(past.Versions(), other.Versions()...))
		}
		v, err := schema.Compile(past, op.ID{id}, depth, text)
		if err != nil {
			t.Fatal(err)
		}
		return schema.Merge(append(past.Versions(), v))
	}
	const add = "ALTER TABLE t ADD m;"
	base := underRules1(t, "CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE TABLE log (m)")
	first, second := extend(base, 2, 1, add), extend(base, 3, 1, add)
	third := extend(base, 4, 1, add+"CREATE VIEW v AS SELECT m FROM t JOIN log USING (m)")
	met := extend(third, 5, 2, "CREATE TABLE other (n)", second)
	if misspelt, err := findMisspelt(schema.Merge(append(met.Versions(), first.Versions()...))); err != nil || len(misspelt) > 0 {
		t.Errorf("%d views are misspelt, and the error is %v", len(misspelt), err)
	}
}

// A device refuses to draft these, but they are valid.
func TestATextThatAMigrationsRenameHasMissedIsMisspelt(t *testing.T) {
	for text, migration := range map[string]string{
		`CREATE TRIGGER g BEFORE UPDATE OF a ON t BEGIN SELECT RAISE(ABORT, 'frozen'); END`: `ALTER TABLE t RENAME a TO x`,
		`CREATE VIEW v AS SELECT a FROM t`:                                                  `ALTER TABLE t RENAME a TO x; ALTER TABLE t RENAME b TO a`,
	} {
		catalog := schema.Merge(nil)
		for i, change := range []string{`CREATE TABLE t (a, b);` + text, migration, `ALTER TABLE t RENAME TO u`} {
			var err error
			if catalog, err = Extend(catalog, change); err != nil {
				t.Fatal(err)
			}
			if misspelt, err := findMisspelt(catalog); err != nil || len(misspelt) != min(i, 1) {
				t.Errorf("after %s, %d texts are misspelt, and the error is %v", change, len(misspelt), err)
			}
		}
	}
}
