package schema

import (
	"crypto/sha256"
	"errors"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
)

// extend compiles text as the operation after past, or as a genesis.
func extend(t testing.TB, past *Catalog, text string) (*Version, *Catalog) {
	t.Helper()
	v, err := tryExtend(past, text)
	if err != nil {
		t.Fatalf("%v\n%s", err, text)
	}
	return v, Merge(append(slices.Clone(v.past), v))
}

func tryExtend(past *Catalog, text string) (*Version, error) {
	if past == nil {
		return Compile(nil, sha256.Sum256([]byte(text)), 1, text)
	}
	depth := past.versions[len(past.versions)-1].Depth + 1
	return Compile(past, sha256.Sum256(append(past.hash[:], text...)), depth, text)
}

func load(t testing.TB, text string) *Catalog {
	t.Helper()
	_, c := extend(t, nil, text)
	return c
}

func join(catalogs ...*Catalog) *Catalog {
	var versions []*Version
	for _, c := range catalogs {
		versions = append(versions, c.Versions()...)
	}
	return Merge(versions)
}

type (
	row map[string]any
	add int
)

func value(x any) op.Value {
	switch x := x.(type) {
	case int:
		return op.Int(int64(x))
	case add:
		return op.Int(int64(x))
	case float64:
		return op.Real(x)
	case string:
		return op.Text(x)
	case op.Value:
		return x
	}
	return null
}

// change builds a change from named values, the key's among them. An insert
// gets defaults for the rest.
func change(c *Catalog, verb op.Verb, table string, values row) *op.Change {
	t := c.Table(table)
	ch := &op.Change{Table: t.Number, Verb: verb}
	for _, number := range t.Key {
		ch.Key = append(ch.Key, value(values[t.Columns[number].Name]))
	}
	for number, col := range t.Columns {
		if x, ok := values[col.Name]; ok && col.Cell >= 0 {
			_, adds := x.(add)
			ch.Sets = append(ch.Sets, op.Set{Column: number, Add: adds, Value: value(x)})
		}
	}
	if verb == op.Insert {
		ch.Sets = t.withDefaults(ch.Sets)
	}
	return ch
}

// holding reads grants such as "lead@north volunteer@*".
func holding(c *Catalog, grants string) (held []Held) {
	for _, g := range strings.Fields(grants) {
		name, scope, _ := strings.Cut(g, "@")
		role, ok := c.Role(name)
		if !ok {
			panic("no role " + name)
		}
		held = append(held, Held{Role: role, Scope: scope})
	}
	return held
}

var me, other = op.Key{0xab, 1}, op.Key{0xcd, 2}

func with(base row, more row) row {
	merged := row{}
	for _, r := range []row{base, more} {
		for k, v := range r {
			merged[k] = v
		}
	}
	return merged
}

var (
	shelter    = row{"org": "north", "id": "s1"}
	newShelter = with(shelter, row{"name": "Gym", "lat": 1.5, "lon": 2.5, "capacity": 40})
	supply     = row{"org": "north", "shelter_org": "south", "shelter": "s1", "item": "water"}
	assignment = row{"org": "north", "task": "t1", "volunteer": me.String()}
)

func TestFloodLayout(t *testing.T) {
	c := load(t, examples.Flood)
	var cells []string
	for _, table := range c.Tables {
		for _, cell := range table.Cells {
			cells = append(cells, speller{table: table}.columns(cell.Columns))
		}
	}
	want := "name|lat, lon|capacity|closed|occupancy|note|quantity|note|title|priority|status|shelter_org, shelter|status|note"
	if got := strings.Join(cells, "|"); got != want {
		t.Errorf("cells are %s", got)
	}
	tasks := c.Table("TASKS")
	if fk := tasks.ForeignKeys[0]; tasks.Number != 2 || !slices.Equal(fk.Columns, []int{5, 6}) || c.TableByID(fk.Parent) != c.Tables[0] {
		t.Errorf("tasks is %+v", tasks)
	}
	rank := map[string]int{"founder": 0, "steward": 1, "lead": 2, "coordinator": 3, "volunteer": 4, "observer": 4}
	for _, a := range c.Roles {
		for _, b := range c.Roles {
			if got := c.Outranks(a.ID, b.ID); got != (rank[a.Name] < rank[b.Name]) {
				t.Errorf("Outranks(%s, %s) = %v", a.Name, b.Name, got)
			}
		}
	}
}

func TestFloodPolicies(t *testing.T) {
	c := load(t, examples.Flood)
	for _, test := range []struct {
		grants  string
		verb    op.Verb
		table   string
		values  row
		refusal string
	}{
		{"founder@*", op.Insert, "shelters", newShelter, ""},
		{"coordinator@north", op.Insert, "shelters", newShelter, ""},
		{"steward@*", op.Delete, "shelters", shelter, ""},
		{"lead@south", op.Delete, "shelters", shelter, `delete of shelters row ("north", "s1"): policies tried: manage needs has_role('coordinator', org); report is not for DELETE`},
		{"lead@south observer@north", op.Delete, "shelters", shelter, "manage needs"},
		{"lead@north", op.Delete, "shelters", with(shelter, row{"org": "*"}), "manage needs"},
		{"", op.Delete, "shelters", shelter, "manage needs"},
		{"volunteer@north", op.Insert, "shelters", newShelter, "report is not for INSERT"},
		{"volunteer@north", op.Update, "shelters", with(shelter, row{"note": "wet"}), ""},
		{"volunteer@north", op.Update, "shelters", with(shelter, row{"occupancy": add(-500)}), ""},
		{"volunteer@north", op.Update, "shelters", with(shelter, row{"occupancy": add(501)}), "report needs occupancy BETWEEN -500 AND 500"},
		{"volunteer@north", op.Update, "shelters", with(shelter, row{"occupancy": 501, "note": ""}), "report needs occupancy"},
		{"volunteer@north", op.Update, "shelters", with(shelter, row{"closed": 1, "note": ""}), "report updates only occupancy, note"},
		{"coordinator@north", op.Update, "shelters", with(shelter, row{"occupancy": 501}), ""},
		{"observer@north", op.Update, "shelters", with(shelter, row{"note": "wet"}), "report needs has_role"},
		{"volunteer@north", op.Insert, "supplies", with(supply, row{"quantity": add(10000)}), ""},
		{"volunteer@north", op.Insert, "supplies", with(supply, row{"quantity": add(10001)}), "stock needs quantity"},
		{"volunteer@north", op.Delete, "supplies", supply, "stock is not for DELETE"},
		{"volunteer@north", op.Update, "assignments", with(assignment, row{"note": "late"}), ""},
		{"volunteer@north", op.Update, "assignments", with(assignment, row{"status": "done"}), ""},
		{"volunteer@north", op.Update, "assignments", with(assignment, row{"status": "assigned"}), "respond needs status <> 'assigned'"},
		{"volunteer@north", op.Update, "assignments", with(assignment, row{"volunteer": other.String(), "note": ""}), "respond needs volunteer = author()"},
		{"volunteer@north", op.Update, "assignments", with(assignment, row{"volunteer": Upper(me.String()), "note": ""}), "respond needs"},
	} {
		ch := change(c, test.verb, test.table, test.values)
		if err := c.Validate(ch); err != nil {
			t.Fatal(err)
		}
		expect(t, c.Allows(ch, me, holding(c, test.grants)), ErrForbidden, test.refusal, test)
	}
}

// expect wants no error if text is "", and otherwise one of that kind with that text.
func expect(t *testing.T, err, kind error, text string, about any) {
	t.Helper()
	if (err == nil) != (text == "") || err != nil && (!errors.Is(err, kind) || !strings.Contains(err.Error(), text)) {
		t.Errorf("%v:\n got %v\nwant %q", about, err, text)
	}
}

func TestValidate(t *testing.T) {
	c := load(t, examples.Flood)
	update := func(values row) *op.Change { return change(c, op.Update, "shelters", with(shelter, values)) }
	edited := func(edit func(*op.Change)) *op.Change {
		ch := change(c, op.Insert, "shelters", newShelter)
		edit(ch)
		return ch
	}
	for want, ch := range map[string]*op.Change{
		"":                                   update(row{"name": strings.Repeat("é", 120)}),
		"CHECK (length(name) BETWEEN 1 AND":  update(row{"name": strings.Repeat("e", 121)}),
		"CHECK (lat BETWEEN -90 AND 90 AND":  update(row{"lat": 0.0, "lon": 180.5}),
		"CHECK (closed IN (0, 1)) fails":     update(row{"closed": 2}),
		"lat, lon must be written together":  update(row{"lon": 1.0}),
		"lat is REAL, and cannot hold the":   update(row{"lat": 1, "lon": 1.0}),
		"note may not be NULL":               update(row{"note": nil}),
		"id may not be NULL":                 update(row{"id": nil, "note": ""}),
		"id is TEXT":                         update(row{"id": 7, "note": ""}),
		"capacity is not a counter":          update(row{"capacity": add(1)}),
		`the TEXT "xxxxxxxxxxxxxxxxxxxxxxxx`: update(row{"capacity": strings.Repeat("x", 9999)}),
		"an update sets some":                update(nil),
		"a delete none":                      edited(func(ch *op.Change) { ch.Verb = op.Delete }),
		"must set every column":              edited(func(ch *op.Change) { ch.Sets = ch.Sets[1:] }),
		"id is in the key":                   edited(func(ch *op.Change) { ch.Sets[0].Column = 1 }),
		"column number 9 is unknown":         edited(func(ch *op.Change) { ch.Sets[6].Column = 9 }),
		"out of order":                       edited(func(ch *op.Change) { ch.Sets[2] = ch.Sets[1] }),
		"no table number 4":                  edited(func(ch *op.Change) { ch.Table = 4 }),
		"1 of its 2 key columns":             edited(func(ch *op.Change) { ch.Key = ch.Key[:1] }),
	} {
		err := c.Validate(ch)
		expect(t, err, ErrConstraint, want, want)
		if err != nil && len(err.Error()) > 250 {
			t.Errorf("a long error: %v", err)
		}
	}
}

func TestWithCheckSeesOnlyWhatIsWritten(t *testing.T) {
	for _, test := range []struct {
		check  string
		values row
		want   string
	}{
		{"a > 0 AND b > 0", row{"a": 1}, ""},
		{"(a > 0 AND (b > 0 AND s <> ''))", row{"b": 1}, ""},
		{"a > 0 AND b > 0", row{"a": 0}, "needs"},
		{"a > 0", row{"a": nil}, "needs"},
		{"a IS NOT NULL", row{"b": 1}, ""},
		{"a < b", row{"s": ""}, ""},
		{"a < b", row{"a": 1}, "only the columns being set"},
		{"a < b", row{"a": 1, "b": 2}, ""},
		{"a = 1 OR b = 1", row{"a": 1}, ""},
		{"a = 1 OR b = 1", row{"b": 1}, ""},
		{"a = 1 OR b = 1", row{"a": 2}, "only the columns being set"},
		{"a = 1 OR b IS NULL", row{"a": 2}, "only the columns being set"},
		{"coalesce(b, 9) > a", row{"a": 2}, "only the columns being set"},
		{"NOT (a = 1 AND b = 1)", row{"a": 2}, ""},
		{"(b IS NULL) = (a = 1 OR a = 2)", row{"a": 1}, "only the columns being set"},
		{"has_role('boss', id) OR a < 3", row{"b": 9}, ""},
		{"has_role('boss', id) OR a < 3", row{"a": 9}, "needs"},
		{"id = 'nope'", row{"a": 1}, "needs"},
		{"s = author()", row{"a": 1}, "only the columns being set"},
		{"s <> author()", row{"a": 1}, "only the columns being set"},
		{"s = author()", row{"a": 1, "s": me.String()}, ""},
		{"author() IN (id, s)", row{"s": me.String()}, ""},
		{"has_role('staff', s)", row{"a": 1}, "only the columns being set"},
		{"has_role('staff', s)", row{"s": "north"}, ""},
		{"has_role('staff', s)", row{"s": nil}, "needs"},
		{"has_role('staff')", row{"a": 1}, ""},
		{"has_role('staff', '*')", row{"a": 1}, "needs"},
	} {
		c := load(t, `CREATE ROLE boss GRANTED BY founder; CREATE ROLE staff GRANTED BY boss;
			CREATE TABLE t (id TEXT PRIMARY KEY, a INT, b INT, s TEXT);
			CREATE POLICY p ON t FOR UPDATE WITH CHECK (`+test.check+`)`)
		ch := change(c, op.Update, "t", with(row{"id": "x"}, test.values))
		expect(t, c.Allows(ch, me, holding(c, "staff@north")), ErrForbidden, test.want, test)
	}
}

func hotChanges(c *Catalog) map[string]*op.Change {
	return map[string]*op.Change{
		"report":  change(c, op.Update, "shelters", with(shelter, row{"occupancy": add(3)})),
		"respond": change(c, op.Update, "assignments", with(assignment, row{"status": "done", "note": "all dry"})),
		"stock":   change(c, op.Insert, "supplies", with(supply, row{"quantity": add(5)})),
	}
}

func TestJudgingAllocatesNothing(t *testing.T) {
	c := load(t, examples.Flood)
	held := holding(c, "volunteer@north")
	for name, ch := range hotChanges(c) {
		if n := testing.AllocsPerRun(100, func() {
			if c.Validate(ch) != nil || c.Allows(ch, me, held) != nil {
				t.Fatal("refused")
			}
		}); n > 0 {
			t.Errorf("%s allocates %v times", name, n)
		}
	}
}

func BenchmarkJudge(b *testing.B) {
	c := load(b, examples.Flood)
	run := func(name string, ch *op.Change, held []Held) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if c.Validate(ch) != nil || c.Allows(ch, me, held) != nil {
					b.Fatal("refused")
				}
			}
		})
	}
	for name, ch := range hotChanges(c) {
		run(name, ch, holding(c, "volunteer@north"))
	}
	run("shelter", change(c, op.Insert, "shelters", newShelter), holding(c, "lead@north"))
}

func BenchmarkCompile(b *testing.B) {
	for b.Loop() {
		load(b, examples.Flood)
	}
}
