package schema

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
)

func TestConcurrentNamesClash(t *testing.T) {
	flood := load(t, examples.Flood)
	long := strings.Repeat("é", 32)
	clash := `CREATE ROLE medic GRANTED BY %s ALLOWANCE 1 MB; CREATE TABLE ` + long + ` (id INT PRIMARY KEY);
		ALTER TABLE tasks ADD due INT CHECK (due > %d);
		CREATE POLICY plan ON tasks FOR UPDATE OF due USING (has_role('medic', org))`
	_, left := extend(t, flood, fmt.Sprintf(clash, "lead", 10))
	_, right := extend(t, flood, fmt.Sprintf(clash, "volunteer", 20))
	both := join(left, right)
	if both.versions[1] != left.versions[1] {
		left, right = right, left
	}
	winner, loser := left.Table("tasks").Columns[7], right.Table("tasks").Columns[7]
	tasks := both.Table("tasks")
	renamed := "due_" + loser.ID.String()[:8]
	if tasks.Column("due") != tasks.ColumnByID(winner.ID) || tasks.Column(renamed) != 8 || both.Table(long).ID != left.Table(long).ID {
		t.Fatal(both.SQL())
	}
	// Each policy still speaks of its own column and role.
	medic := holding(right, "medic@north")
	task := row{"org": "north", "id": "t"}
	expect(t, both.Allows(change(both, op.Update, "tasks", with(task, row{renamed: 99})), me, medic), nil, "", "the loser's column")
	expect(t, both.Allows(change(both, op.Update, "tasks", with(task, row{"due": 99})), me, medic), ErrForbidden, "updates only "+renamed, "the winner's")
	if m, err := Diff(both, both.SQL()); err != nil || m.Text != "" {
		t.Errorf("%v, %v", m, err)
	}
	_, later := extend(t, both, "CREATE INDEX soon ON tasks ("+renamed+")")
	if got := later.Table("tasks").Indexes[1].Columns; !slices.Equal(got, []int{8}) {
		t.Errorf("the index is on %v", got)
	}
}

const notes = `CREATE ROLE writer GRANTED BY founder;
CREATE TABLE notes (id TEXT PRIMARY KEY, n INT);
CREATE POLICY p ON notes USING (has_role('writer'));`

func replacing(check string) string {
	return "CREATE OR REPLACE POLICY p ON notes USING (has_role('writer')) WITH CHECK (" + check + ");"
}

// allowed lists which of 0 to 9 a writer may put in n.
func allowed(c *Catalog, judge func(*op.Change, []Held) bool) (digits string) {
	for n := range 10 {
		if judge(change(c, op.Update, "notes", row{"id": "x", "n": n}), holding(c, "writer@*")) {
			digits += fmt.Sprint(n)
		}
	}
	return digits
}

func allowedIn(c *Catalog) string {
	return allowed(c, func(ch *op.Change, held []Held) bool { return c.Allows(ch, me, held) == nil })
}

func permitted(v *Version, own *Catalog) string {
	return allowed(own, func(ch *op.Change, held []Held) bool { return v.Permits(own, ch, me, held) })
}

func same[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func TestConcurrentPolicyChanges(t *testing.T) {
	base := load(t, notes)
	_, low := extend(t, base, replacing("n < 7"))
	_, high := extend(t, base, "DROP POLICY p ON notes; CREATE POLICY P ON notes WITH CHECK (n > 3)")
	both := join(low, high)
	same(t, "two replacements both hold", allowedIn(both), "456")
	same(t, "and print as one", allowedIn(load(t, both.SQL())), "456")

	_, loose := extend(t, both, replacing("n > 0"))
	same(t, "a replacement that saw both", allowedIn(loose), "123456789")
	_, partial := extend(t, low, replacing("n < 9"))
	same(t, "a replacement that saw one", allowedIn(join(partial, high)), "45678")

	for salt := range 8 { // to sort on either side of the replacement
		_, dropped := extend(t, base, fmt.Sprint("DROP POLICY p ON notes -- ", salt))
		same(t, "a drop beats a replacement", allowedIn(join(dropped, low)), "")
		_, again := extend(t, dropped, replacing("n > 7"))
		same(t, "a policy made after the drop is new", allowedIn(join(again, partial)), "89")
	}

	_, one := extend(t, low, "CREATE POLICY q ON notes WITH CHECK (n = 8)")
	_, two := extend(t, low, "CREATE POLICY q ON notes WITH CHECK (n = 9)")
	same(t, "new policies of one name both allow", allowedIn(join(one, two)), "012345689")
}

func TestPermits(t *testing.T) {
	base := load(t, notes)
	tight, _ := extend(t, base, replacing("n < 3"))
	same(t, "a replacement is a barrier", tight.IsBarrier(), true)
	same(t, "under the old schema", permitted(tight, base), "012")

	grow, own := extend(t, base, `CREATE ROLE guest GRANTED BY writer; ALTER TABLE notes ADD tag INT;
		CREATE TABLE extra (id INT PRIMARY KEY); CREATE POLICY p ON extra USING (has_role('guest'));
		CREATE POLICY nine ON notes FOR UPDATE OF n USING (has_role('guest')) WITH CHECK (n = 9)`)
	same(t, "additions are no barrier", grow.IsBarrier(), false)
	same(t, "a policy that the barrier never saw", permitted(tight, own), "0129")
	extra := change(own, op.Insert, "extra", row{"id": 1})
	same(t, "a table and a role that it never saw", tight.Permits(own, extra, me, holding(own, "guest@*")), true)

	tag := change(own, op.Update, "notes", row{"id": "x", "tag": 5})
	writer := holding(base, "writer@*")
	same(t, "a column that it never saw", tight.Permits(own, tag, me, writer), true)
	insert := change(own, op.Insert, "notes", row{"id": "x", "n": 1, "tag": 5})
	for salt := range 8 { // so that the two added columns come in either order
		adding := fmt.Sprintf("ALTER TABLE notes ADD ok INT DEFAULT %d; /* %d */", salt%2, salt)
		v, _ := extend(t, base, adding+replacing("ok = 1"))
		same(t, "an insert sets a column that it never saw to its default", v.Permits(own, insert, me, writer), salt%2 == 1)
		same(t, "an update leaves it", v.Permits(own, tag, me, writer), true)
		v, _ = extend(t, base, adding+"CREATE OR REPLACE POLICY p ON notes FOR UPDATE OF ok USING (TRUE)")
		same(t, "UPDATE OF means the barrier's column, not its number", v.Permits(own, tag, me, writer), false)
	}
	same(t, "founders", tight.Permits(base, change(base, op.Update, "notes", row{"id": "x", "n": 9}), me, holding(base, "founder@*")), true)
}

func TestBarriersTogether(t *testing.T) {
	base := load(t, notes+"CREATE POLICY q ON notes USING (TRUE)")
	dropP, left := extend(t, base, "DROP POLICY p ON notes")
	dropQ, right := extend(t, base, "DROP POLICY q ON notes")
	same(t, "each leaves a way through", permitted(dropP, base)+permitted(dropQ, base), "01234567890123456789")
	same(t, "a writer who saw one", permitted(dropP, right), "")

	both := join(left, right)
	update := change(base, op.Update, "notes", row{"id": "x", "n": 1})
	same(t, "together they leave none", both.Permits(base, update, me, holding(base, "writer@*")), false)
	joining, _ := extend(t, both, "-- nothing")
	same(t, "joining them is no barrier", joining.IsBarrier(), false)
}

// TestRandomHistories grows DAGs of clashing changes. Whatever one catalog
// says of ranks, every catalog that includes it must say too.
func TestRandomHistories(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 1))
		catalogs := []*Catalog{load(t, notes)}
		for len(catalogs) < 20 {
			past := join(pick(rng, catalogs), pick(rng, catalogs))
			if len(past.Tables) == 0 {
				continue
			}
			text := fmt.Sprint(randomChange(rng, past), " -- ", len(catalogs))
			if _, err := tryExtend(past, text); err == nil {
				_, c := extend(t, past, text)
				catalogs = append(catalogs, c)
			}
		}
		all := join(catalogs...)
		shuffled := slices.Clone(all.Versions())
		rng.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
		if again := Merge(shuffled); again.SQL() != all.SQL() || again.Hash() != all.Hash() || all.Hash() == catalogs[1].Hash() {
			t.Fatalf("seed %d: order matters", seed)
		}
		if err := Check(all.SQL()); err != nil && len(all.Tables) > 0 && !strings.Contains(err.Error(), "leaves out") {
			t.Fatalf("seed %d: %v\n%s", seed, err, all.SQL())
		}
		for _, c := range catalogs {
			for _, a := range c.Roles {
				for _, b := range c.Roles {
					same(t, "rank", all.Outranks(a.ID, b.ID), c.Outranks(a.ID, b.ID))
				}
			}
			for _, table := range c.Tables {
				if merged := all.TableByID(table.ID); merged != nil {
					wantWholeChecks(t, table, merged)
				}
			}
			for _, ch := range changesOf(c, "x", 1) {
				all.Permits(c, ch, me, nil)
			}
		}
		wantSQLiteToTake(t, all)
	}
}

// wantWholeChecks holds that no write that is valid for one state of a table sets only
// some of the columns that a CHECK reads in a later one.
func wantWholeChecks(t *testing.T, earlier, later *Table) {
	for _, check := range later.checks {
		cells := map[int]bool{}
		for _, id := range check.columns {
			if n := earlier.ColumnByID(id); n >= 0 && earlier.Columns[n].Cell >= 0 {
				cells[earlier.Columns[n].Cell] = true
			}
		}
		same(t, "cells of a CHECK", len(cells) <= 1, true)
	}
}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

func randomChange(rng *rand.Rand, c *Catalog) string {
	return strings.NewReplacer(
		"$new", pick(rng, []string{"a", "A", "b"}),
		"$table", pick(rng, c.Tables).Name,
		"$role", pick(rng, c.Roles).Name,
		"$other", pick(rng, c.Roles).Name,
	).Replace(pick(rng, []string{
		"CREATE ROLE $new GRANTED BY $role, $other",
		"CREATE TABLE $new (id TEXT PRIMARY KEY, up TEXT REFERENCES $table)",
		"CREATE INDEX $new ON $table (id)",
		"ALTER TABLE $table ADD $new COUNTER",
		"ALTER TABLE $table ADD a INT; ALTER TABLE $table ADD c INT CHECK (a < c)",
		"CREATE OR REPLACE POLICY p ON $table USING (has_role('$role', id))",
		"DROP POLICY p ON $table",
		"CREATE POLICY q ON $table FOR UPDATE OF $new WITH CHECK ($new > 0)",
		"CREATE UNIQUE INDEX u ON $table (id, $new)",
		"CREATE VIRTUAL TABLE f USING fts5($new, content = '$table')",
		"CREATE TRIGGER $new AFTER INSERT ON $table BEGIN SELECT 1; END",
		"ALTER TABLE $table ADD $new TEXT REFERENCES $table",
		"ALTER TABLE $table ADD g AS (abs($new))",
		"ALTER TABLE $table ALTER CHECK (a < c) TO (a <= c)",
		"ALTER TABLE $table DROP CHECK (a < c)",
		"ALTER TABLE $table RENAME TO $new",
		"ALTER TABLE $table RENAME $new TO c",
		"ALTER TABLE $table DROP $new",
		"CREATE TABLE IF NOT EXISTS kept (id TEXT PRIMARY KEY); DROP TABLE $table; CREATE TABLE IF NOT EXISTS kept (id TEXT PRIMARY KEY)",
	}))
}
