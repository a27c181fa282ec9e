package sandbox

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/long"
)

var (
	firstHistory = flag.Uint64("first-history", 0, "the first seed of TestViewsAndTriggersKeepTheirMeaningInRandomHistories")
	historyCount = flag.Uint64("histories", long.Count[uint64](100, 4), "how many seeds it tries")
)

// Three founders change the schema, and now and then one hears from another. Each table has one row, and each
// column a value of its own, so an answer tells which columns a text has read. A change must do to a view or a
// trigger what it does in plain SQLite. A merge must leave its answer as it was, or make it fail.
func TestViewsAndTriggersKeepTheirMeaningInRandomHistories(t *testing.T) {
	for seed := *firstHistory; seed < *firstHistory+*historyCount; seed++ {
		for _, rules := range []string{"1", "2", "raised"} {
			t.Run(fmt.Sprint(seed, " under rules ", rules), func(t *testing.T) {
				t.Parallel()
				h := &schemaHistory{T: t, rng: rand.New(rand.NewPCG(seed, 0)), onlyAdds: seed%4 == 0}
				genesis := op.Genesis{Rules: 1, Schema: `CREATE TABLE sink (value);
				CREATE TABLE t (id INTEGER PRIMARY KEY, a DEFAULT 'ta', b DEFAULT 'tb');
				CREATE TABLE u (id INTEGER PRIMARY KEY, b DEFAULT 'ub', m DEFAULT 'um');
				CREATE VIEW n AS SELECT * FROM t`}
				if rules == "2" {
					genesis.Rules = 2
				}
				version, err := schema.CompileGenesis(op.ID(sha256.Sum256([]byte("0"))), 0, genesis)
				h.check(err)
				first := schema.Merge([]*schema.Version{version})
				founders := []*schema.Catalog{first, first, first}
				for step := range 40 {
					if rules == "raised" && step == 15 {
						founders[0] = h.raise(founders[0])
					}
					i, other := h.rng.IntN(len(founders)), h.rng.IntN(len(founders))
					if h.rng.IntN(5) == 0 {
						h.Logf("%d hears from %d", i, other)
						founders[i] = h.merge(founders[i], founders[other])
					} else {
						founders[i] = h.change(i, founders[i])
					}
				}
			})
		}
	}
}

type schemaHistory struct {
	*testing.T
	rng   *rand.Rand
	steps int
	// onlyAdds leaves out drops, renames and the queries in which a new column can capture a name. Under rules 1, no text may then fail in a merge.
	onlyAdds bool
}

func (h *schemaHistory) check(err error) {
	h.Helper()
	if err != nil {
		h.Fatal(err)
	}
}

// compile gives nil if the text is invalid.
func (h *schemaHistory) compile(past *schema.Catalog, text string) *schema.Catalog {
	var versions []*schema.Version
	var depth uint32
	if past != nil {
		versions = past.Versions()
		depth = versions[len(versions)-1].Depth + 1 + uint32(h.steps*h.steps%7)
	}
	v, err := schema.Compile(past, op.ID(sha256.Sum256(fmt.Append(nil, h.steps))), depth, text)
	if err != nil {
		return nil
	}
	return schema.Merge(append(versions, v))
}

// raise must leave every answer as it was.
func (h *schemaHistory) raise(c *schema.Catalog) *schema.Catalog {
	h.steps++
	raised := h.compile(c, schema.RaiseText(2))
	if before, after := h.answersOf(c), h.answersOf(raised); !maps.Equal(before, after) {
		h.Fatalf("the raise has turned %v into %v", before, after)
	}
	return raised
}

var randomQueries = []string{
	`SELECT $c FROM $t`,
	`SELECT $c FROM n`,
	`SELECT (SELECT $c FROM $u) FROM $t`,
	`SELECT x.$c || y.$d FROM $t x, $u y`,
	`SELECT $c FROM (SELECT * FROM $t)`,
	`SELECT $c FROM $t LEFT JOIN $u USING ($c)`,
	`SELECT y.id FROM $t x LEFT JOIN $u y USING ($c)`,
	`SELECT count(*) FROM $t x NATURAL JOIN $u y`,
}

var randomChanges = []string{
	`ALTER TABLE $t ADD $new DEFAULT 'k#'`,
	`ALTER TABLE $t ADD $new DEFAULT 'k#'`,
	`ALTER TABLE $t ADD m DEFAULT 'k#'`,
	`ALTER TABLE $t RENAME $c TO $new`,
	`ALTER TABLE $t RENAME $c TO $new`,
	`ALTER TABLE $t DROP $c`,
	`ALTER TABLE $t RENAME TO $table`,
	`DROP TABLE $t`,
	`CREATE TABLE $table (id INTEGER PRIMARY KEY, $new DEFAULT 'k#')`,
	`DROP VIEW n; CREATE VIEW n AS SELECT * FROM (SELECT $c FROM $t)`,
	`CREATE VIEW v# AS SELECT * FROM $t x JOIN $u y USING ($c)`,
	`CREATE VIEW v# AS $query`,
	`CREATE VIEW v# AS $query`,
	`CREATE TABLE in_g# (n); CREATE TRIGGER g# AFTER INSERT ON in_g# BEGIN INSERT INTO sink $query; END`,
}

var mayBreak = regexp.MustCompile(`DROP|RENAME|NATURAL|SELECT \(`)

func oneOf[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

func dataTables(c *schema.Catalog) []*schema.Table {
	return slices.DeleteFunc(slices.Clone(c.Tables), func(t *schema.Table) bool { return t.Column("id") < 0 })
}

func (h *schemaHistory) randomChange(c *schema.Catalog) string {
	h.steps++
	rng, tables := rand.New(rand.NewPCG(h.rng.Uint64(), 0)), dataTables(c)
	if len(tables) == 0 {
		return `CREATE TABLE t (id INTEGER PRIMARY KEY)`
	}
	columnOf := func(t *schema.Table) string {
		if len(t.Columns) == 1 {
			return "none"
		}
		return oneOf(rng, t.Columns[1:]...).Name
	}
	t, u := oneOf(rng, tables...), oneOf(rng, tables...)
	text := strings.Replace(oneOf(rng, randomChanges...), "$query", oneOf(rng, randomQueries...), 1)
	return strings.NewReplacer("$table", oneOf(rng, "t", "u", "w"), "$new", oneOf(rng, "a", "b", "m", "z"),
		"$t", t.Name, "$u", u.Name, "$c", columnOf(t), "$d", columnOf(u), "#", fmt.Sprint(h.steps)).Replace(text)
}

// open gives a plain database with a catalog's definitions, and one row in each table.
func (h *schemaHistory) open(c *schema.Catalog) *sqlite3.Conn {
	db, err := sqlite3.Open(":memory:")
	h.check(err)
	for _, d := range slices.Concat(c.SQLite()) {
		h.check(db.Exec(d.SQL))
	}
	for _, t := range dataTables(c) {
		h.check(db.Exec("INSERT INTO " + t.Name + " DEFAULT VALUES"))
	}
	return db
}

const failed, misspelt = "fails", "is misspelt"

// answers has what each view gives and each trigger writes, by its name.
func (h *schemaHistory) answers(db *sqlite3.Conn, c *schema.Catalog) map[string]string {
	reasons, err := findFailing(c)
	h.check(err)
	all := map[string]string{}
	ask := func(name string, id [16]byte, write, query string) {
		all[name] = failed
		if reasons[id] != "" {
			all[name] = misspelt
			h.check(db.Exec("DROP VIEW IF EXISTS " + name))
			return
		}
		if db.Exec(write) != nil {
			return
		}
		stmt, _, err := db.Prepare(query)
		if err != nil {
			return
		}
		all[name] = ""
		for stmt.Step() {
			for i := range stmt.ColumnCount() {
				all[name] += " " + stmt.ColumnText(i)
			}
		}
		h.check(stmt.Close())
	}
	isN := func(v *schema.View) bool { return v.Name == "n" }
	if i := slices.IndexFunc(c.Views, isN); i >= 0 && reasons[c.Views[i].ID] != "" {
		h.check(db.Exec("DROP VIEW n"))
	}
	for _, v := range c.Views {
		ask(v.Name, v.ID, "", "SELECT * FROM "+v.Name)
	}
	for _, t := range c.Triggers {
		ask(t.Name, t.ID, "DELETE FROM sink; INSERT INTO in_"+t.Name+" VALUES (1)", "SELECT * FROM sink")
	}
	// Only the texts that are never replaced have one meaning for each name.
	maps.DeleteFunc(all, func(name, _ string) bool { return name[0] == 'n' })
	return all
}

func (h *schemaHistory) answersOf(c *schema.Catalog) map[string]string {
	db := h.open(c)
	defer db.Close()
	return h.answers(db, c)
}

// answerOfN is for an n that has been edited, and so has one column.
func (h *schemaHistory) answerOfN(c *schema.Catalog) (answer string) {
	db := h.open(c)
	defer db.Close()
	stmt, _, err := db.Prepare("SELECT * FROM n")
	h.check(err)
	for stmt.Step() {
		answer += " " + stmt.ColumnText(0)
	}
	h.check(stmt.Close())
	return answer
}

func textOf(c *schema.Catalog, name string) string {
	if v := c.View(name); v != nil {
		return v.Rest
	}
	return c.Trigger(name).Body[0]
}

// change makes a random change as a founder's device would, unless that would refuse it.
func (h *schemaHistory) change(founder int, c *schema.Catalog) *schema.Catalog {
	text := h.randomChange(c)
	for h.onlyAdds && mayBreak.MatchString(text) {
		text = h.randomChange(c)
	}
	plain := h.open(c)
	defer plain.Close()
	refusal := plain.Exec(text)
	if strings.Contains(text, "RENAME") {
		if refusal != nil {
			return c
		}
		clause, err := c.RenameClause(func(_, name string) string {
			stmt, _, err := plain.Prepare("SELECT sql FROM sqlite_schema WHERE name = '" + name + "'")
			h.check(err)
			defer stmt.Close()
			stmt.Step()
			return stmt.ColumnText(0)
		})
		h.check(err)
		text += clause
	}
	next := h.compile(c, text)
	if next == nil || checkSchema(c, next) != nil {
		return c
	}
	before, after := h.answersOf(c), h.answersOf(next)
	for name, answer := range after {
		if _, isOld := before[name]; !isOld && answer == failed {
			return c
		}
	}
	h.Logf("%d: %s", founder, strings.ReplaceAll(text, "\n", " "))
	var wanted map[string]string
	if refusal == nil {
		for _, t := range dataTables(next) {
			h.check(plain.Exec("INSERT OR IGNORE INTO " + t.Name + " (id) VALUES (1)"))
		}
		wanted = h.answers(plain, next)
	}
	for name, was := range before {
		// Plain SQLite would not keep up the list of a subquery that the respelling has added.
		isComparable := refusal == nil && !strings.Contains(textOf(c, name), `" AS "`)
		if (after[name] == misspelt) != (was == misspelt) || isComparable && after[name] != wanted[name] {
			h.Fatalf("%s: %s\ngave %q, gives %q, and should give %q", name, textOf(next, name), was, after[name], wanted[name])
		}
	}
	return next
}

func (h *schemaHistory) merge(a, b *schema.Catalog) *schema.Catalog {
	merged := schema.Merge(slices.Concat(b.Versions(), a.Versions()))
	base := schema.Merge(slices.DeleteFunc(slices.Clone(a.Versions()), func(v *schema.Version) bool { return !slices.Contains(b.Versions(), v) }))
	inA, inB, inBase, got := h.answersOf(a), h.answersOf(b), h.answersOf(base), h.answersOf(merged)
	for _, name := range slices.Sorted(maps.Keys(got)) {
		wanted, isInA := inA[name]
		other, isInB := inB[name]
		was, isShared := inBase[name]
		if !isInA || isShared && wanted == was {
			wanted, other = other, wanted
		}
		text := textOf(merged, name)
		h.Logf("  %s: %s gives %q, and gave %q and %q", name, text, got[name], wanted, other)
		isChangedTwice := isInA && isInB && other != was
		fails := func(answer string) bool { return answer == failed || answer == misspelt }
		if h.onlyAdds && merged.Rules() == 1 && got[name] == misspelt {
			h.Fatalf("%s is misspelt", name)
		}
		if isChangedTwice || fails(got[name]) || fails(wanted) || strings.HasPrefix(text, "AS SELECT * ") {
			continue
		}
		// A text reads the new n if the other side has edited that.
		author := a
		if !isInA {
			author = b
		}
		isAuthorsN := func(v *schema.View) bool { return author.View("n") != nil && v.ID == author.View("n").ID }
		if strings.HasSuffix(text, "FROM n") && !slices.ContainsFunc(merged.Views, isAuthorsN) {
			if edited := h.answerOfN(merged); got[name] != edited {
				h.Fatalf("%s does not give what n does, which is %q", name, edited)
			}
			continue
		}
		// Each side may have changed a shared text's meaning in a way that shows only beside the other's change.
		if got[name] != wanted && !isShared {
			h.Fatalf("%s has another meaning", name)
		}
	}
	return merged
}
