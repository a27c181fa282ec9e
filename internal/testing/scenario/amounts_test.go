package scenario

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/conflict"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// These searches judge the writer and the fold together. Every amount is another power of 4,
// so a count's digits say which writes it includes, and how often. The judges in judges_test.go read only
// what each writer's tables showed before and after its transactions, what it had heard, and the final tables.

func TestNoHonestAmountIsDoubledInheritedOrSilentlyLost(t *testing.T) {
	searchAmounts(t, func(m *market) {
		m.settles = m.rng.IntN(3) == 0
		for m.hasAmountsLeft() {
			m.trade(pick(m.rng, honestPeople...), "insert", "upsert", "upsert", "add", "add", "set", "save", "replace", "delete", "refill")
			m.gossip(honestPeople)
		}
		m.judgeHonest(m.finish())
	})
}

func TestDevicesThatStayInTouchHaveNoConflicts(t *testing.T) {
	searchAmounts(t, func(m *market) {
		for m.hasAmountsLeft() {
			m.meet(honestPeople...)
			m.trade(pick(m.rng, honestPeople...), "insert", "upsert", "upsert", "add", "set", "save", "replace", "delete", "refill")
		}
		if final := m.finish(); len(final.conflicts) > 0 {
			panic(fmt.Sprint("there are conflicts: ", final.conflicts))
		}
	})
}

func TestHonestAmountsOutlastThieves(t *testing.T) {
	searchAmounts(t, func(m *market) {
		verbs := []string{"upsert", "upsert", "add", "add", "set"}
		if m.rng.IntN(2) == 0 {
			verbs = append(verbs, "delete")
		}
		for m.hasAmountsLeft() {
			switch thief := pick(m.rng, thieves...); m.rng.IntN(5) {
			case 0:
				m.trade(thief, "upsert", "set", "replace", "delete", "delete", "refill")
			case 1:
				m.forgeLives(thief)
			default:
				m.trade(pick(m.rng, honestPeople...), verbs...)
			}
			m.gossip(slices.Concat(honestPeople, thieves))
		}
		for _, thief := range thieves {
			m.say("founder: revoke %s keep none", thief)
		}
		m.judgeTheft(m.finish())
	})
}

func searchAmounts(t *testing.T, play func(*market)) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := &market{heist: &heist{world: newWorld(t), rng: rand.New(rand.NewPCG(seed, 2))}}
			defer m.close()
			defer blame(t, func() string {
				return fmt.Sprintf("repeat with -first %d -seeds 1:\n%s\n", seed, strings.Join(m.story, "\n"))
			})
			m.open()
			play(m)
		})
	}
}

// A market is one random story of devices that are offline, and meet in pairs.
type market struct {
	*heist
	tables, ids []string
	parentOfT   string // p, or t itself
	hasUniques  bool
	settles     bool // devices apply the stranded writes that they see

	issued int // how many amounts have been given out
	turns  int
	trades []trade
}

// mostAmounts is how many powers of 4 fit in a counter.
const mostAmounts = 30

func (m *market) hasAmountsLeft() bool {
	const mostInTransaction, mostTurns = 6, 40
	m.turns++
	return m.issued+mostInTransaction <= mostAmounts && m.turns <= mostTurns
}

// open founds a database of places p, stock s, tasks t and assignments a, and enrols everyone.
func (m *market) open() {
	rng := m.rng
	m.tables, m.ids = strings.Split(pick(rng, "p", "ps", "pt", "ptta", "psta"), ""), pick(rng, []string{"x"}, []string{"x", "y"}, []string{"x", "y", "z"})
	m.parentOfT, m.hasUniques = pick(rng, "p", "p", "p", "t"), rng.IntN(3) == 0
	partition, org, action := "", "up_org", pick(rng, "CASCADE", "CASCADE", "SET NULL", "NO ACTION", "NO ACTION DEFERRABLE INITIALLY DEFERRED")
	if rng.IntN(3) == 0 && action != "SET NULL" {
		partition, org = " PARTITION BY (org)", "org"
	}
	text := "CREATE ROLE member GRANTED BY founder;\n"
	for _, t := range [][2]string{
		{"p", "UNIQUE (org, u)"},
		{"s", "FOREIGN KEY (org, id) REFERENCES p ON DELETE CASCADE"},
		{"t", fmt.Sprintf("FOREIGN KEY (%s, up) REFERENCES %s ON DELETE %s", org, m.parentOfT, action)},
		{"a", "FOREIGN KEY (org, id) REFERENCES t ON DELETE CASCADE"},
	} {
		text += fmt.Sprintf("CREATE TABLE %s (org TEXT, id TEXT, u INT, up_org TEXT, up TEXT, note TEXT, n COUNTER, PRIMARY KEY (org, id), %s)%s;\n", t[0], t[1], partition)
		text += fmt.Sprintf("CREATE POLICY members ON %s USING (has_role('member', org));\n", t[0])
	}
	m.story = append(m.story, text)
	founder := m.person("founder")
	(&act{m.world, founder, "genesis"}).sign(op.Genesis{Threshold: 1, Founders: []op.Key{founder.signer.Key()}, Schema: text})
	everyone, hasWrongClocks := slices.Concat(honestPeople, thieves), rng.IntN(2) == 0
	for _, name := range everyone[1:] {
		m.say("founder: grant %s member north", name)
		if hasWrongClocks {
			m.say("clock %s %s", name, pick(rng, "0s", "-50s", "5s", "24h"))
		}
	}
	m.say("offline %s", strings.Join(everyone, " "))
}

func (m *market) gossip(among []string) {
	for range pick(m.rng, 0, 0, 1, 1, 2, 5) {
		m.meet(pick(m.rng, among...), pick(m.rng, among...))
	}
	if m.rng.IntN(30) == 0 {
		m.say("founder: migrate ALTER TABLE %s ADD COLUMN extra%d %s", pick(m.rng, m.tables...), len(m.story), pick(m.rng, "TEXT", "COUNTER"))
	}
}

// A shelf is the rows that show.
type shelf map[rowName]item

type item struct {
	count  int64
	parent rowName // zero if it has none
}

// A trade is a statement that has been saved.
type trade struct {
	writer        string
	place         int          // of its operation, in world.ops
	heard         map[int]bool // the places of the operations that its writer held, with its own
	verb          string
	row           rowName
	amount        int64 // or 0
	before, after shelf
}

func (m *market) shelfOf(query func(sql string) sandbox.Result) shelf {
	rows := shelf{}
	for table, parent := range map[string]string{"p": "'', NULL", "s": "'p', id", "t": "'" + m.parentOfT + "', up", "a": "'t', id"} {
		for _, r := range query("SELECT id, n, " + parent + " FROM " + table).Rows {
			it := item{count: r[1].Int()}
			if r[3].Type() != op.TypeNull {
				it.parent = rowName{r[2].Text(), r[3].Text()}
			}
			rows[rowName{table, r[0].Text()}] = it
		}
	}
	return rows
}

func (m *market) nextAmount() int64 {
	m.issued++
	return 1 << (2 * (m.issued - 1))
}

// trade has a device run a transaction of one or more statements. Those that fail are left out.
func (m *market) trade(name string, verbs ...string) {
	p := m.people[name]
	d := m.shown(p)
	if m.settles && m.rng.IntN(2) == 0 && m.applyStranded(p) {
		return
	}
	draft := must(d.shown.NewDraft())
	defer draft.Close()
	run := func(sql string) (sandbox.Result, error) { return draft.Run(m.t.Context(), sandbox.Statement{SQL: sql}) }
	look := func() shelf { return m.shelfOf(func(sql string) sandbox.Result { return must(run(sql)) }) }
	var trades []trade
	var plan []string
	for range pick(m.rng, 1, 1, 1, 3) {
		plan = append(plan, pick(m.rng, verbs...))
	}
	for rows := look(); len(plan) > 0; {
		t := trade{writer: name, verb: plan[0], row: m.chooseRow(rows, plan[0]), before: rows}
		if plan = plan[1:]; t.verb == "refill" { // a delete, and an insert of the same key
			t.verb, plan = "delete", append([]string{"insert again"}, plan...)
		} else if t.verb == "insert again" && len(trades) > 0 {
			t.row = trades[len(trades)-1].row
		}
		sql := m.statement(&t)
		result, err := run(sql)
		m.story = append(m.story, fmt.Sprintf("%s: %s # amount %d, %v", name, sql, digitsOf(t.amount), err))
		if _, aborted := run("SELECT 1"); aborted != nil { // A broken key that has SET NULL ends the transaction.
			return
		}
		if rows = look(); err == nil && result.RowsAffected > 0 {
			t.after = rows
			trades = append(trades, t)
		}
	}
	result, err := draft.Stage(m.t.Context(), d.Replica, m.clock(p), "")
	m.now = m.now.Add(time.Second)
	m.story = append(m.story, fmt.Sprintf("# commit as %d: %v", len(m.ops), err))
	if errors.Is(err, schema.ErrConstraint) || err == nil && result.Op == nil {
		return
	}
	check(err)
	(&act{world: m.world, by: p}).finish(nil)
	for _, t := range trades {
		t.place, t.heard = len(m.ops)-1, maps.Clone(p.heard)
		m.trades = append(m.trades, t)
	}
}

func (m *market) chooseRow(rows shelf, verb string) rowName {
	if len(rows) == 0 || verb == "insert" || verb == "upsert" {
		return rowName{pick(m.rng, m.tables...), pick(m.rng, m.ids...)}
	}
	return pick(m.rng, slices.SortedFunc(maps.Keys(rows), rowName.compare)...)
}

func (r rowName) compare(other rowName) int {
	return strings.Compare(r.table+r.place, other.table+other.place)
}

// statement spells a trade's verb, and gives the trade its amount.
func (m *market) statement(t *trade) string {
	u, up := "NULL", pick(m.rng, "NULL, NULL", "'north', '"+pick(m.rng, m.ids...)+"'", "'north', '"+pick(m.rng, m.ids...)+"'")
	if m.hasUniques {
		u = pick(m.rng, "NULL", "1", "2")
	}
	table, where := t.row.table, " WHERE id = '"+t.row.place+"'"
	into := func(count int64) string {
		return fmt.Sprintf(" INTO %s (org, id, u, up_org, up, note, n) VALUES ('north', '%s', %s, %s, '', %d)", table, t.row.place, u, up, count)
	}
	switch t.verb {
	case "delete":
		return "DELETE FROM " + table + where
	case "set":
		return fmt.Sprintf("UPDATE %s SET %s%s", table, pick(m.rng, "note = 'set'", "u = "+u, "(up_org, up) = ("+up+")"), where)
	case "save":
		return fmt.Sprintf("UPDATE %s SET note = 'saved', u = u, up_org = up_org, up = up, n = %d%s", table, t.before[t.row].count, where)
	case "replace":
		if it, shows := t.before[t.row]; shows {
			return "REPLACE" + into(it.count)
		}
	}
	t.amount = m.nextAmount()
	switch t.verb {
	case "add":
		return fmt.Sprintf("UPDATE %s SET n = n + %d%s", table, t.amount, where)
	case "upsert":
		return "INSERT" + into(t.amount) + " ON CONFLICT (org, id) DO UPDATE SET n = n + excluded.n, " + pick(m.rng, "note = 'more'", "(up_org, up) = ("+up+")")
	}
	return "INSERT" + into(t.amount)
}

// applyStranded has a device apply one of the stranded writes that it sees to any row. It reports whether it has.
func (m *market) applyStranded(p *person) bool {
	d := m.shown(p)
	d.replace(must(d.Flush(d.shown)))
	listed := d.query(d.shown, "SELECT id, table_name FROM tidewatch_conflicts WHERE kind = 'stranded'").Rows
	if len(listed) == 0 {
		return false
	}
	chosen, place := pick(m.rng, listed...), pick(m.rng, m.ids...)
	s := replica.Settlement{Conflict: must(conflict.ParseID(chosen[0].Text(), op.ParseID)), Row: []op.Value{op.Text("north"), op.Text(place)}}
	_, err := d.StageSettlement(m.t.Context(), d.shown, m.clock(p), s)
	m.story = append(m.story, fmt.Sprintf("# %s applies %s to %s %s, as %d: %v", p.name, m.humanize(chosen[0].Text()), chosen[1].Text(), place, len(m.ops), err))
	if errors.Is(err, schema.ErrConstraint) || errors.Is(err, replica.ErrNotFound) {
		return false
	}
	check(err)
	(&act{world: m.world, by: p}).finish(nil)
	m.now = m.now.Add(time.Second)
	return true
}

// forgeLives has a thief sign changes with any lives, references and time.
func (m *market) forgeLives(name string) {
	p := m.people[name]
	d := m.saved(p)
	var rows op.Rows
	for range pick(m.rng, 1, 2, 4) {
		table := d.Ledger.Catalog().Table(pick(m.rng, m.tables...))
		c := op.Change{Table: table.Number, Verb: pick(m.rng, op.Insert, op.Insert, op.Update, op.Delete)}
		c.Key = []op.Value{op.Text("north"), op.Text(pick(m.rng, m.ids...))}
		values := map[string]op.Value{"up_org": c.Key[0], "up": op.Text(pick(m.rng, "x", "y", "nowhere"))}
		for number, column := range table.Columns {
			if set := (op.Set{Column: number, Value: values[column.Name]}); column.Cell >= 0 && c.Verb != op.Delete {
				if column.Counter {
					set.Add, set.Value = m.rng.IntN(3) > 0, op.Int(0)
				}
				c.Sets = append(c.Sets, set)
			}
		}
		everything := op.MakeSeen(op.Dot{Tag: op.Anyone, Depth: pick[uint32](m.rng, 1, math.MaxUint32)})
		c.References = []op.Seen{everything}
		if c.Verb == op.Insert {
			c.Entry = pick(m.rng, op.First, op.Again, op.Replace, op.Replace)
		}
		if c.Verb == op.Update || c.Entry == op.Replace {
			c.Lives = m.anyLives(c.Key)
		}
		rows = append(rows, c)
	}
	now := m.now.UnixMilli()
	_, err := d.Author.Write(d.Signer, pick(m.rng, now, now, now-20_000, 0, math.MaxInt64/2), rows)
	m.story = append(m.story, fmt.Sprintf("# %s forges, as %d: %v %v", name, len(m.ops), rows, err))
	(&act{world: m.world, by: p}).finish(err)
}

// anyLives names some inserts with a key, whether or not the thief holds them, and perhaps a life that does not exist.
func (m *market) anyLives(key []op.Value) op.Lives {
	names := []op.Life{1}[:m.rng.IntN(2)]
	for _, o := range m.ops {
		rows, _ := o.Op().Body.(op.Rows)
		for place, c := range rows {
			if c.Verb == op.Insert && slices.Equal(c.Key, key) && m.rng.IntN(2) == 0 {
				names = append(names, op.LifeOf(o.Op().ID, place))
			}
		}
	}
	return op.MakeLives(names...)
}
