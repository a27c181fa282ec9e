package schemas_test

import (
	"bytes"
	"iter"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// exchange gives each of two replicas what the other has, and checks that they then agree.
func exchange(t *testing.T, a, b *tidewatch.DB) {
	t.Helper()
	for _, pair := range [][2]*tidewatch.DB{{a, b}, {b, a}} {
		var file bytes.Buffer
		must(0, pair[0].Export(t.Context(), &file, tidewatch.Holdings{}))
		must(pair[1].Import(t.Context(), &file, 0, nil))
		must(0, pair[1].Ready(t.Context()))
	}
	if must(a.Status()).StateHash != must(b.Status()).StateHash {
		t.Fatal("the replicas differ")
	}
}

// mergedUnder is exchange for two founders who have worked apart under a rules number. If that is an earlier one, it gives their upgraded twins.
func mergedUnder(t *testing.T, rules uint32, a, b *tidewatch.DB) (_, _ *tidewatch.DB) {
	t.Helper()
	if rules < limit.Rules {
		old := Backdate(t, rules)
		a, b = old.Device(a), old.Device(b)
	}
	exchange(t, a, b)
	return a, b
}

// inEitherOrder has two founders play a transcript each while apart, and then checks the merge. It does so once with each sorting later.
// The check is for rules 1. Under later rules a text may fail clearly instead.
func inEitherOrder(t *testing.T, schema, first, second, check string) {
	t.Helper()
	for db := range mergedInEitherOrder(t, 1, schema, first, second) {
		Play(t, db, check)
	}
	for db := range mergedInEitherOrder(t, limit.Rules, schema, first, second) {
		playUnlessStale(t, db, check)
	}
}

// mergedInEitherOrder yields a replica in which one founder's changes sort first, and then one in which the other's do.
func mergedInEitherOrder(t *testing.T, rules uint32, schema, first, second string) iter.Seq[*tidewatch.DB] {
	return func(yield func(*tidewatch.DB) bool) {
		for later := range 2 {
			a, b := twoFounders(t, schema+"; CREATE TABLE padding (n)")
			Play(t, []*tidewatch.DB{a, b}[later], strings.Repeat("INSERT INTO padding VALUES (1)\n", 6))
			Play(t, a, first)
			Play(t, b, second)
			a, _ = mergedUnder(t, rules, a, b)
			if !yield(a) {
				return
			}
		}
	}
}

func wantRefusedMigration(t *testing.T, db *tidewatch.DB, migration, reason string) {
	t.Helper()
	if _, err := db.Do(t.Context(), tidewatch.Action{Schema: migration}); err == nil || !strings.Contains(err.Error(), reason) {
		t.Fatalf("%s gives %v", migration, err)
	}
}
