package tidewatch_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
)

// overwrites replays a replica's changes after a position, and lists what was overwritten by what.
func overwrites(t *testing.T, db *tidewatch.DB, after int64) (found [][2]tidewatch.ID) {
	end := must(db.Status()).Position
	for batch, err := range db.Changes(t.Context(), after) {
		must(0, err)
		for _, c := range batch {
			if c.Overwritten {
				found = append(found, [2]tidewatch.ID{c.Op, c.By})
			}
		}
		if after == end || len(batch) > 0 && batch[len(batch)-1].Position == end {
			break
		}
	}
	return found
}

func carry(t *testing.T, from, to *tidewatch.DB) {
	var file bytes.Buffer
	must(0, from.Export(t.Context(), &file, tidewatch.Holdings{}))
	must(to.Import(t.Context(), &file, 0, nil))
}

func TestAWriterHearsThatItWasOverwritten(t *testing.T) {
	const schema = `CREATE ROLE member GRANTED BY founder;
		CREATE TABLE t (id TEXT PRIMARY KEY, a TEXT, b TEXT, n COUNTER);
		CREATE TABLE other (id TEXT PRIMARY KEY, a TEXT);
		CREATE POLICY p ON t USING (has_role('member'));
		CREATE POLICY p ON other USING (has_role('member'));`
	for name, test := range map[string]struct {
		mine, theirs string
		theirsFirst  bool // by the clock
		seen         bool // they had mine when they wrote
		told         bool
	}{
		"the same column":    {mine: "UPDATE t SET a = 'x'", theirs: "UPDATE t SET a = 'y'", told: true},
		"mine is later":      {mine: "UPDATE t SET a = 'x'", theirs: "UPDATE t SET a = 'y'", theirsFirst: true},
		"they had seen it":   {mine: "UPDATE t SET a = 'x'", theirs: "UPDATE t SET a = 'y'", seen: true},
		"the same value":     {mine: "UPDATE t SET a = 'x'", theirs: "UPDATE t SET a = 'x'"},
		"another column":     {mine: "UPDATE t SET a = 'x'", theirs: "UPDATE t SET b = 'y'"},
		"another table":      {mine: "UPDATE t SET a = 'x'", theirs: "INSERT INTO other VALUES ('k', 'y')"},
		"two additions":      {mine: "UPDATE t SET n = n + 1", theirs: "UPDATE t SET n = n + 2"},
		"a recount":          {mine: "UPDATE t SET n = n + 1", theirs: "UPDATE t SET n = 7", told: true},
		"an earlier delete":  {mine: "UPDATE t SET a = 'x'", theirs: "DELETE FROM t", theirsFirst: true, told: true},
		"two deletes":        {mine: "DELETE FROM t", theirs: "DELETE FROM t"},
		"inserts of one key": {mine: "INSERT INTO other VALUES ('k', 'x')", theirs: "INSERT INTO other VALUES ('k', 'y')", told: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			id := must(tidewatch.Init(dir, schema))
			me := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
			them := must(tidewatch.Open(t.TempDir(), tidewatch.Options{DB: id, Offline: true}))
			defer me.Close()
			defer them.Close()
			write := func(db *tidewatch.DB, sql string) tidewatch.ID {
				time.Sleep(2 * time.Millisecond) // so that the clocks tell the writes apart
				return *must(db.Exec(t.Context(), sql)).Op
			}
			must(me.Grant(t.Context(), tidewatch.Grant{Key: them.Key(), Role: "member", Scope: "*"}))
			write(me, "INSERT INTO t (id) VALUES ('k')")
			carry(t, me, them)
			must(0, them.Ready(t.Context()))

			var theirs tidewatch.ID
			if test.theirsFirst {
				theirs = write(them, test.theirs)
			}
			mine := write(me, test.mine)
			resumeAt := must(me.Status()).Position
			if test.seen {
				carry(t, me, them)
			}
			for i := range 3 { // so that the answer is not among the parents
				write(them, fmt.Sprintf("INSERT INTO other VALUES ('%d', '')", i))
			}
			if !test.theirsFirst {
				theirs = write(them, test.theirs)
			}
			carry(t, them, me)

			var want [][2]tidewatch.ID
			if test.told {
				want = append(want, [2]tidewatch.ID{mine, theirs})
			}
			for _, after := range []int64{0, resumeAt} {
				if got := overwrites(t, me, after); !slices.Equal(got, want) {
					t.Errorf("after %d: heard of %v, want %v", after, got, want)
				}
			}
		})
	}
}
