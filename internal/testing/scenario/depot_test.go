package scenario

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"tidewatch.example/tidewatch/internal/core/conflict"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A depot is one random story of sites, the stock at them, and orders for that stock. Its devices are offline and meet in pairs.
// They move rows between parents, dismiss conflicts, change groups, are revoked and reinstated, and migrate.
// The story records only what SQL showed to each device. depot_judges_test.go has the searches.
type depot struct {
	*heist
	hasGroups, hasWrongClocks bool
	// stockAction is the ON DELETE action of the stock's foreign key.
	stockAction string
	sites, ids  []string
	tags        []string
	migrations  []string // those that have yet to be made
	issued      int      // how many amounts have been given out
	afterTurn   func()
	steps       []depotStep
}

var depotTables = []string{"sites", "stock", "orders"}

// A depotRow is a row as SQL shows it. Its cells are spelt as literals.
type depotRow struct {
	count int64
	cells [len(depotCells)]string
}

var depotCells = [...]string{"up", "tag", "size", "note"}

type depotRows map[rowName]depotRow

func (rows depotRows) amounts() (amounts int64) {
	for _, row := range rows {
		amounts |= row.count
	}
	return amounts
}

// A depotStep is a statement or a dismissal that has been saved.
type depotStep struct {
	place int          // of its operation, in world.ops
	heard map[int]bool // the places of the operations that its writer held
	row   rowName
	// amount is what a statement added, and cells the numbers of the cells that it set.
	amount        int64
	cells         []int
	before, after depotRows // as its transaction showed them
	// dismissed is the kind of the conflict that it dismissed, and the other two are that conflict's.
	dismissed       string
	dismissedAmount int64
	dismissedOp     op.ID
}

func newDepot(w *world, seed uint64) *depot {
	rng := rand.New(rand.NewPCG(seed, 4))
	action := pick(rng, "CASCADE", "CASCADE", "CASCADE", "SET NULL", "NO ACTION")
	return &depot{
		heist:     &heist{world: w, rng: rng, revoked: map[string]string{}},
		hasGroups: action != "NO ACTION" && rng.IntN(2) == 0, hasWrongClocks: rng.IntN(4) == 0,
		stockAction: action,
		sites:       []string{"gym", "hall", "barn"}, ids: []string{"x", "y"}[:1+rng.IntN(2)],
		tags:      pick(rng, []string{"NULL"}, []string{"NULL", "1", "2", "3"}),
		afterTurn: func() {},
		migrations: []string{
			"ALTER TABLE stock DROP FOREIGN KEY (up_org, up)", "ALTER TABLE orders DROP FOREIGN KEY (org, up)", "ALTER TABLE stock DROP UNIQUE (org, tag)",
			"ALTER TABLE stock ALTER CHECK (size >= 0) TO (size > 0)", "ALTER TABLE sites ALTER CHECK (size >= 0) TO (size > 0)",
		},
	}
}

func (d *depot) open() {
	partition := ""
	if d.hasGroups {
		partition = " PARTITION BY (org)"
	}
	const columns = "org TEXT, id TEXT, up_org TEXT, up TEXT, tag INT, size INT CHECK (size >= 0), note TEXT, n COUNTER, PRIMARY KEY (org, id)"
	text := fmt.Sprintf(`CREATE ROLE member GRANTED BY founder;
		CREATE TABLE sites (%[1]s);
		CREATE TABLE stock (%[1]s, UNIQUE (org, tag), FOREIGN KEY (up_org, up) REFERENCES sites ON DELETE %[3]s)%[2]s;
		CREATE TABLE orders (%[1]s, FOREIGN KEY (org, up) REFERENCES stock ON DELETE CASCADE)%[2]s;
		CREATE POLICY members ON sites USING (has_role('member'));
		CREATE POLICY members ON stock USING (has_role('member', org));
		CREATE POLICY members ON orders USING (has_role('member', org));`, columns, partition, d.stockAction)
	d.story = append(d.story, text)
	founder := d.person("founder")
	(&act{d.world, founder, "genesis"}).sign(op.Genesis{Threshold: 1, Founders: []op.Key{founder.signer.Key()}, Schema: text})
	for _, name := range honestPeople[1:] {
		d.say("founder: grant %s member north", name)
		if d.hasWrongClocks {
			d.say("clock %s %s", name, pick(d.rng, "0s", "-50s", "5s", "24h"))
		}
	}
	for _, site := range d.sites {
		d.insert("founder", rowName{"sites", site})
	}
	d.say("offline %s", strings.Join(honestPeople, " "))
}

// play tells a story in which the rarer events are chosen from those given.
func (d *depot) play(events ...func(*depot, string)) {
	d.open()
	meetings := pick(d.rng, 2, 3, 5)
	for turn := 0; turn < 90 && d.issued < mostAmounts; turn++ {
		if name := pick(d.rng, honestPeople...); d.rng.IntN(6) == 0 && turn > 10 {
			pick(d.rng, events...)(d, name)
		} else {
			d.work(name)
		}
		d.afterTurn()
		if d.rng.IntN(meetings) == 0 {
			d.meet(pick(d.rng, honestPeople...), pick(d.rng, honestPeople...))
		}
	}
}

func (d *depot) rowsOf(query func(sql string) sandbox.Result) depotRows {
	var selects []string
	for _, table := range depotTables {
		selects = append(selects, fmt.Sprintf("SELECT '%s', id, n, quote(%s) FROM %[1]s", table, strings.Join(depotCells[:], "), quote(")))
	}
	rows := depotRows{}
	for _, values := range query(strings.Join(selects, " UNION ALL ")).Rows {
		row := depotRow{count: values[2].Int()}
		for i := range row.cells {
			row.cells[i] = values[3+i].Text()
		}
		rows[rowName{values[0].Text(), values[1].Text()}] = row
	}
	return rows
}

func (d *depot) rowsOn(p *person) depotRows {
	device := d.shown(p)
	return d.rowsOf(func(sql string) sandbox.Result { return device.query(device.shown, sql) })
}

func (d *depot) keysOf(table string) []string {
	if table == "sites" {
		return d.sites
	}
	return d.ids
}

func parentTable(table string) string {
	return map[string]string{"stock": "sites", "orders": "stock"}[table]
}

// value is a random literal for a cell.
func (d *depot) value(table string, cell int) string {
	return []string{
		"'" + pick(d.rng, d.keysOf(parentTable(table))...) + "'", pick(d.rng, d.tags...), pick(d.rng, "0", "1", "2", "3"), fmt.Sprintf("'n%d'", len(d.story)),
	}[cell]
}

func (d *depot) nextAmount() int64 { return 1 << (2 * d.issued) }

func (d *depot) into(r rowName, count int64) string {
	return fmt.Sprintf(" INTO %s VALUES ('north', '%s', 'north', %s, %s, %s, %s, %d)",
		r.table, r.place, d.value(r.table, 0), d.value(r.table, 1), d.value(r.table, 2), d.value(r.table, 3), count)
}

var everyCell = []int{0, 1, 2, 3}

func (d *depot) insert(name string, r rowName) {
	d.execute(name, "INSERT"+d.into(r, d.nextAmount()), depotStep{row: r, amount: d.nextAmount(), cells: everyCell})
}

// work has a device write to one row.
func (d *depot) work(name string) {
	table := pick(d.rng, "sites", "stock", "stock", "stock", "orders")
	r := rowName{table, pick(d.rng, d.keysOf(table)...)}
	row, shows := d.rowsOn(d.people[name])[r]
	where := " WHERE id = '" + r.place + "'"
	switch n := d.rng.IntN(12); {
	case !shows:
		d.insert(name, r)
	case n == 0 || table == "sites" && n > 5:
		d.execute(name, "DELETE FROM "+table+where, depotStep{row: r})
	case n == 1:
		d.execute(name, "REPLACE"+d.into(r, row.count), depotStep{row: r, cells: everyCell})
	case n < 5:
		d.execute(name, fmt.Sprintf("UPDATE %s SET n = n + %d%s", table, d.nextAmount(), where), depotStep{row: r, amount: d.nextAmount()})
	default:
		cell := pick(d.rng, 0, 0, 0, 1, 2, 3)
		set := depotCells[cell] + " = " + d.value(table, cell)
		if cell == 0 {
			set += ", up_org = 'north'"
		}
		d.execute(name, "UPDATE "+table+" SET "+set+where, depotStep{row: r, cells: []int{cell}})
	}
}

// execute runs one statement, and reports whether it was saved. What the device then shows must be what the statement left.
func (d *depot) execute(name, sql string, e depotStep) (isSaved bool) {
	p := d.people[name]
	e.before = d.rowsOn(p)
	draft := must(p.device.shown.NewDraft())
	defer draft.Close()
	var result replica.Result
	_, err := draft.Run(d.t.Context(), sandbox.Statement{SQL: sql})
	if err == nil {
		e.after = e.before // A transaction that loosens a CHECK may not read on.
		if !strings.HasPrefix(sql, "ALTER") {
			e.after = d.rowsOf(func(sql string) sandbox.Result { return must(draft.Run(d.t.Context(), sandbox.Statement{SQL: sql})) })
		}
		result, err = draft.Stage(d.t.Context(), p.device.Replica, d.clock(p), "")
	}
	if !d.record(p, fmt.Sprintf("%s # amount %d", sql, digitsOf(e.amount)), e, result, err) {
		return false
	}
	shown := d.rowsOn(p)
	if strings.Contains(sql, "DROP CHECK") { // Hidden rows return, and so do the references to them.
		maps.DeleteFunc(shown, func(r rowName, _ depotRow) bool { return e.after[r] == depotRow{} })
		p.device.replace(must(p.device.Flush(p.device.shown)))
		const selectSums = "SELECT table_name, key ->> 1 FROM tidewatch_conflicts WHERE kind = 'entered_again'"
		for _, listed := range p.device.query(p.device.shown, selectSums).Rows {
			// A row that was entered unaware of one that returns gains its amounts, and may get its values.
			r := rowName{listed[0].Text(), listed[1].Text()}
			if was, showed := e.after[r]; showed && shown[r].count != was.count && shown[r].count&was.count == was.count {
				shown[r] = was
			}
		}
		for r, row := range shown {
			if e.after[r].cells[0] == "NULL" {
				row.cells[0] = "NULL"
				shown[r] = row
			}
		}
	}
	if !maps.Equal(shown, e.after) {
		panic(fmt.Sprintf("a statement changed a row that it did not touch. It left\n%v\nand its device shows\n%v", e.after, shown))
	}
	return true
}

// record publishes what a request has staged, unless it was refused.
func (d *depot) record(p *person, request string, e depotStep, result replica.Result, err error) (isSaved bool) {
	d.now = d.now.Add(time.Second)
	if errors.Is(err, schema.ErrConstraint) || errors.Is(err, schema.ErrForbidden) || err == nil && result.Op == nil {
		d.story = append(d.story, fmt.Sprintf("# not saved: %s: %s: %v", p.name, request, err))
		return false
	}
	check(err)
	(&act{world: d.world, by: p}).finish(nil)
	e.place, e.heard = len(d.ops)-1, maps.Clone(p.heard)
	d.story, d.steps = append(d.story, fmt.Sprintf("%s = %s: %s", d.ops[e.place].label, p.name, request)), append(d.steps, e)
	if e.amount != 0 {
		d.issued++
	}
	return true
}

// A listedWrite is a line of tidewatch_conflicts.
type listedWrite struct {
	id     conflict.ID
	kind   string
	row    rowName
	amount int64
}

func (d *depot) conflictsOn(p *person) (listed []listedWrite) {
	device := d.shown(p)
	device.replace(must(device.Flush(device.shown)))
	const sql = "SELECT id, kind, table_name, key ->> 1, coalesce(amounts ->> 'n', 0) FROM tidewatch_conflicts WHERE kind IN ('stranded', 'hidden')"
	for _, r := range device.query(device.shown, sql).Rows {
		listed = append(listed, listedWrite{must(conflict.ParseID(r[0].Text(), op.ParseID)), r[1].Text(), rowName{r[2].Text(), r[3].Text()}, r[4].Int()})
	}
	return listed
}

func (d *depot) settle(p *person, s replica.Settlement, e depotStep) (isSaved bool) {
	device := d.shown(p)
	result, err := device.StageSettlement(d.t.Context(), device.shown, d.clock(p), s)
	return d.record(p, d.humanize(fmt.Sprintf("settle %v of %v, dismissing: %t", s.Conflict, e.row, s.Dismisses)), e, result, err)
}

// dismiss prefers a hidden conflict, since that stands for several writes.
func (d *depot) dismiss(name string) {
	listed := d.conflictsOn(d.people[name])
	if len(listed) == 0 {
		return
	}
	chosen := pick(d.rng, listed...)
	if i := slices.IndexFunc(listed, func(w listedWrite) bool { return w.kind == "hidden" }); i >= 0 {
		chosen = listed[i]
	}
	d.settle(d.people[name], replica.Settlement{Conflict: chosen.id, Dismisses: true}, depotStep{row: chosen.row, dismissed: chosen.kind, dismissedAmount: chosen.amount, dismissedOp: chosen.id.Op})
}

// suspect revokes a member with a cut that is too tight, or takes that back.
func (d *depot) suspect(string) {
	name := pick(d.rng, honestPeople[1:]...)
	if kept := d.people[name].wrote - d.rng.IntN(6); d.revoked[name] == "" && kept > 0 {
		d.meet("founder", name)
		label := fmt.Sprint("cut", len(d.story))
		if d.say("%s = founder: revoke %s keep through %[2]s.%d", label, name, kept) == nil {
			d.revoked[name] = label
		}
	} else if d.revoked[name] != "" {
		d.toggleRevocation(name)
	}
}

// regroup moves one member to the south, where it goes on working with the sites.
func (d *depot) regroup(name string) {
	if d.hasGroups && name == honestPeople[1] && d.revoked[name] == "" && d.labels["regrouped"] == 0 {
		d.meet("founder", name)
		d.say("founder: revoke %s", name)
		d.say("regrouped = founder: grant %s member south", name)
		d.meet("founder", name)
	}
}

func (d *depot) migrate(string) {
	if len(d.migrations) == 0 || d.rng.IntN(2) == 0 {
		return
	}
	i := d.rng.IntN(len(d.migrations))
	if sql := d.migrations[i]; d.execute("founder", sql, depotStep{}) {
		d.migrations = slices.Delete(d.migrations, i, i+1)
		if table, _, tightens := strings.Cut(sql, " ALTER CHECK"); tightens {
			d.migrations = append(d.migrations, table+" DROP CHECK (size > 0)")
		}
	}
}
