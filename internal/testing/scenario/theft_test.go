package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// The model says what operations mean, so it cannot object if a thief has made an honest device
// sign the wrong one. This judge knows nothing of operations. It keeps a book of what honest people
// did, and once the thieves are revoked, the tables must be what that book says.
//
// Honest people insert and add while they are apart. They delete only when they are all in
// touch, so that the book need not decide between a delete and a concurrent write.
func TestRowsAreAsIfThievesHadNeverWritten(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := &heist{world: newWorld(t), rng: rand.New(rand.NewPCG(seed, 0)), book: book{}, revoked: map[string]string{}}
			defer h.close()
			defer blame(t, func() string {
				return fmt.Sprintf("repeat with -first %d -seeds 1:\n%s\n", seed, strings.Join(h.story, "\n"))
			})
			h.play([]string{"flood", "groups"}[seed%2])
		})
	}
}

var (
	honestPeople = []string{"founder", "carol", "cora"}
	thieves      = []string{"thief", "crook"}
	places       = []string{"gym", "hall"}
)

// A heist is one random story of thieves among honest people, who are all offline and meet in pairs.
type heist struct {
	*world
	rng     *rand.Rand
	story   []string
	book    book
	revoked map[string]string // the label of each thief's standing revocation
}

func (h *heist) say(format string, args ...any) []string {
	line := fmt.Sprintf(format, args...)
	h.story = append(h.story, line)
	answers := h.run(line)
	for _, answer := range answers {
		h.story = append(h.story, "> "+answer)
	}
	return answers
}

func (h *heist) play(schemaName string) {
	everyone := slices.Concat(honestPeople, thieves)
	h.say("found %s by founder", schemaName)
	for _, name := range everyone[1:] {
		role := "coordinator"
		if name == thieves[0] {
			role = "lead"
		}
		h.say("founder: grant %s %s north", name, role)
	}
	h.say("offline %s", strings.Join(everyone, " "))
	for _, table := range h.tables()[:pick(h.rng, 0, 1, len(h.tables()), len(h.tables()))] {
		for _, place := range places {
			h.writeHonestly("founder", rowName{table, place})
		}
	}
	h.meet(everyone...)
	for range 30 + h.rng.IntN(*size) {
		switch n := h.rng.IntN(100); {
		case n < 35:
			h.writeHonestly(pick(h.rng, honestPeople...), h.anyRow())
		case n < 39:
			h.deleteHonestly(pick(h.rng, honestPeople...))
		case n < 47:
			h.say("%s: %s", pick(h.rng, thieves...), h.anyRow().statement(h.rng.IntN(2) == 0, 1000))
		case n < 57:
			h.forge(pick(h.rng, thieves...))
		case n < 58:
			h.say("%s: revoke %s keep none", thieves[0], pick(h.rng, honestPeople[1:]...))
		case n < 61:
			h.toggleRevocation(pick(h.rng, thieves...))
		default:
			h.meet(pick(h.rng, everyone...), pick(h.rng, everyone...))
		}
	}
	for _, name := range thieves {
		if h.revoked[name] == "" {
			h.toggleRevocation(name)
		}
	}
	d := h.shown(h.witness)
	h.referee.current(d, &h.history)
	for _, table := range h.tables() {
		for _, place := range places {
			r := rowName{table, place}
			h.book.judge(r, d.query(d.shown, r.query()).Rows)
		}
	}
}

// meet gives each of some people all that any of them has heard.
func (h *heist) meet(names ...string) {
	h.story = append(h.story, "# these meet: "+strings.Join(names, " "))
	for place := range h.ops {
		if slices.ContainsFunc(names, func(name string) bool { return h.people[name].heard[place] }) {
			for _, name := range names {
				h.people[name].hear(place)
			}
		}
	}
}

func (h *heist) toggleRevocation(thief string) {
	if label := h.revoked[thief]; label != "" {
		h.say("founder: withdraw %s", label)
		delete(h.revoked, thief)
		return
	}
	h.revoked[thief] = fmt.Sprint("ban", len(h.story))
	h.say("%s = founder: revoke %s keep none", h.revoked[thief], thief)
}

func (h *heist) catalog() *schema.Catalog { return h.saved(h.witness).Ledger.Catalog() }

func (h *heist) tables() (names []string) {
	for _, t := range h.catalog().Tables {
		names = append(names, t.Name)
	}
	return names
}

func (h *heist) anyRow() rowName {
	// Most writes are to one place, so that they meet.
	return rowName{pick(h.rng, append(h.tables(), "shelters")...), pick(h.rng, places[0], places[0], places[0], places[1])}
}

// writeHonestly enters a row, or adds to the one that is there.
func (h *heist) writeHonestly(name string, r rowName) {
	amount := 1 + h.rng.Int64N(99)
	p := h.people[name]
	d := h.shown(p)
	showed := len(d.query(d.shown, r.query()).Rows) > 0
	sql := r.statement(false, amount)
	if r.table == "shelters" && !h.catalog().Partitioned() {
		sql = fmt.Sprintf("INSERT INTO shelters (org, id, name, lat, lon, capacity, occupancy) VALUES ('north', '%s', 'x', 0, 0, 1, %d) "+
			"ON CONFLICT DO UPDATE SET occupancy = occupancy + %[2]d", r.place, amount)
	}
	if refusal := h.say("%s: %s", name, sql); refusal == nil {
		if e := h.book.of(r); !showed && e.wasRemoved && h.lacksHonestWork(p) {
			e.mayInherit = true
		}
		h.noteRivals(r, p)
		h.book.write(r, len(h.ops)-1, p.heard, !showed, amount)
	}
}

// lacksHonestWork reports whether a thief's revocation cancels some honest work on someone's device.
func (h *heist) lacksHonestWork(p *person) bool {
	return slices.ContainsFunc(h.ops, func(o written) bool {
		return p.device.holds(o.Verified) && slices.Contains(honestPeople, o.by.name) && !p.sees(o)
	})
}

// sees reports whether an operation is live in the tables that someone last read.
func (p *person) sees(o written) bool {
	at := p.device.Log.Find(o.Op().ID)
	return at != 0 && (at > p.device.shown.Position() || p.device.shown.Status(at) == replica.Live)
}

// noteRivals excuses a row from the open bug live-thief-parts-retypers, and is the only part of the
// judge that looks into operations. The last one has just been written by p.
func (h *heist) noteRivals(r rowName, p *person) {
	changeAt := func(place int) op.Change { return h.ops[place].Op().Body.(op.Rows)[0] }
	e, last := h.book.of(r), changeAt(len(h.ops)-1)
	if !e.wasRemoved || last.Verb != op.Insert {
		return
	}
	for _, place := range e.inserts {
		other := changeAt(place).Generation
		bothEnd := min(other, last.Generation) != 0
		if !p.sees(h.ops[place]) && other != last.Generation && (bothEnd || e.mayInherit) {
			e.isDoubtful = true
		}
	}
}

func (h *heist) deleteHonestly(name string) {
	r := h.anyRow()
	h.meet(honestPeople...)
	if refusal := h.say("%s: %s", name, r.statement(true, 0)); refusal == nil {
		h.book.remove(r)
	}
	h.meet(honestPeople...)
}

// forge has a thief sign any change that the policies allow, with any stamp.
func (h *heist) forge(name string) {
	r := h.anyRow()
	d := h.saved(h.people[name])
	t := h.catalog().Table(r.table)
	c := op.Change{Table: t.Number, Verb: pick(h.rng, op.Insert, op.Insert, op.Update, op.Delete)}
	for _, column := range t.Key {
		c.Key = append(c.Key, r.value(t.Columns[column]))
	}
	elsewhere := rowName{r.table, pick(h.rng, r.place, places[0], places[1], "nowhere")}
	for i, column := range t.Columns {
		if column.Cell >= 0 && c.Verb != op.Delete {
			c.Sets = append(c.Sets, op.Set{Column: i, Add: column.Counter && h.rng.IntN(2) == 0, Value: elsewhere.value(column)})
		}
	}
	anyGeneration := func() uint32 { return pick[uint32](h.rng, 0, 0, 1, 2, 3, math.MaxUint32) }
	c.References = []uint32{anyGeneration()}
	if c.Verb != op.Update {
		c.Generation = anyGeneration()
	}
	if c.Verb == op.Insert && c.Generation != 0 && h.rng.IntN(2) == 0 {
		c.Cause = ledgertest.RandomCause(h.rng, func() op.ID { return d.Log.ID(d.Log.Len() - pick(h.rng, 0, 0, 1, d.Log.Len()-1)) })
	}
	now := h.now.UnixMilli()
	time := pick(h.rng, now, now, now-20_000, now+20_000, 0, math.MaxInt64)
	_, err := d.Ledger.Write(d.Signer, time, op.Rows{c})
	refusal := (&act{world: h.world, by: h.people[name]}).finish(err)
	h.story = append(h.story, fmt.Sprintf("# %s forges, %d ms ahead: %s %v %s %v", name, time-now, c.Verb, r, h.humanize(fmt.Sprint(c.Generation, c.Cause, c.References, c.Sets)), refusal))
}

// A rowName is one of the few rows that everybody writes. Each table has one for each place.
type rowName struct{ table, place string }

// parent is zero for a shelter.
func (r rowName) parent() rowName {
	switch r.table {
	case "shelters":
		return rowName{}
	case "assignments":
		return rowName{"tasks", r.place}
	}
	return rowName{"shelters", r.place}
}

func (r rowName) value(c *schema.Column) op.Value {
	switch {
	case c.Name == "org" || c.Name == "shelter_org":
		return op.Text("north")
	case c.Name == "id" || c.Name == "shelter" || c.Name == "task":
		return op.Text(r.place)
	case c.Counter:
		return op.Int(1000)
	case c.Default != op.Value{}:
		return c.Default
	case c.Type == op.TypeReal:
		return op.Real(1)
	case c.Type == op.TypeInt:
		return op.Int(1)
	}
	return op.Text("x")
}

// flows has, for each table, the column that holds a row's place, and an upsert that takes the place and an amount.
var flows = map[string]struct{ place, upsert string }{
	"shelters":    {"id", "(org, id, name, lat, lon, capacity) VALUES ('north', '%s', 'x', 0, 0, %d) ON CONFLICT DO NOTHING"},
	"reports":     {"shelter", "(org, shelter, occupancy) VALUES ('north', '%s', %d) ON CONFLICT DO UPDATE SET occupancy = occupancy + %[2]d"},
	"supplies":    {"shelter", "VALUES ('north', 'north', '%s', 'x', %d, '') ON CONFLICT DO UPDATE SET quantity = quantity + %[2]d"},
	"tasks":       {"id", "(org, id, title, shelter_org, shelter) VALUES ('north', '%s', '%d', 'north', '%[1]s') ON CONFLICT DO NOTHING"},
	"assignments": {"task", "(org, task, volunteer, note) VALUES ('north', '%s', 'x', '%d') ON CONFLICT DO NOTHING"},
}

func (r rowName) statement(deletes bool, amount int64) string {
	if deletes {
		return fmt.Sprintf("DELETE FROM %s WHERE %s = '%s'", r.table, flows[r.table].place, r.place)
	}
	return "INSERT INTO " + r.table + " " + fmt.Sprintf(flows[r.table].upsert, r.place, amount)
}

// query gives the row's counter, which is NULL if it has none. SQLite takes the name from the outer query then.
func (r rowName) query() string {
	return fmt.Sprintf("SELECT (SELECT coalesce(occupancy, quantity) FROM %s WHERE %s = '%s') FROM (SELECT NULL AS occupancy, NULL AS quantity) "+
		"WHERE EXISTS (SELECT 1 FROM %[1]s WHERE %[2]s = '%[3]s')", r.table, flows[r.table].place, r.place)
}

// A book has what honest people have done to each row since they last removed it.
type book map[rowName]*entry

type entry struct {
	inserts []int // places in world.ops
	sum     int64
	// Honest work on a row that only a thief had inserted goes with that row. If honest people had removed
	// an earlier one, it need not come back. Doubtful is the sum of such additions.
	doubtful int64
	// isDoubtful says that the row was inserted under such a parent, or is excused.
	isDoubtful bool
	wasRemoved bool
	// mayLinger is for an assignment to a thief's task, which need not have been at the shelter that was removed.
	mayLinger bool
	// mayInherit says that an insert's writer could not see all honest work, and so was in effect
	// concurrent with the removal. The row may then have more than it should, but never less.
	// That is the open bug retyped-row-inherits.
	mayInherit bool
}

func (b book) of(r rowName) *entry {
	if b[r] == nil {
		b[r] = &entry{}
	}
	return b[r]
}

// isThiefs reports whether honest people had removed a row, and someone has heard of no honest insert since. A task
// needs no removal, since its thief may have put it at a shelter that honest people then remove.
func (b book) isThiefs(r rowName, heard map[int]bool) bool {
	e := b.of(r)
	return (e.wasRemoved || r.table == "tasks") && !slices.ContainsFunc(e.inserts, func(place int) bool { return heard[place] })
}

func (b book) write(r rowName, place int, heard map[int]bool, inserts bool, amount int64) {
	e := b.of(r)
	if inserts {
		e.inserts = append(e.inserts, place)
		e.isDoubtful = e.isDoubtful || b.isThiefs(r.parent(), heard)
	}
	e.sum += amount
	if b.isThiefs(r, heard) {
		e.doubtful += amount
	}
}

func (b book) remove(r rowName) {
	assignment := rowName{"assignments", r.place}
	mayLinger := r.table == "shelters" && (b.of(assignment).isDoubtful || b.of(assignment).mayLinger)
	b[r] = &entry{wasRemoved: true}
	for table := range flows {
		if child := (rowName{table, r.place}); child.parent() == r {
			b.remove(child)
		}
	}
	if mayLinger {
		b.of(assignment).mayLinger = true
	}
}

// shows reports whether a row should show, and whether that is in doubt.
func (b book) shows(r rowName) (shows, isDoubtful bool) {
	if r == (rowName{}) {
		return true, false
	}
	shows, isDoubtful = b.shows(r.parent())
	return shows && len(b.of(r).inserts) > 0, isDoubtful || b.of(r).isDoubtful
}

// judge panics unless the result of a row's query is what the book says.
func (b book) judge(r rowName, rows [][]op.Value) {
	shows, isDoubtful := b.shows(r)
	switch e := b.of(r); {
	case shows && isDoubtful, !shows && (e.mayLinger || b.of(r.parent()).mayInherit):
	case shows != (len(rows) > 0):
		panic(fmt.Sprintf("%v should show: %v", r, shows))
	case !shows || rows[0][0].Type() == op.TypeNull:
	case rows[0][0].Int() > e.sum && !e.mayInherit || rows[0][0].Int() < e.sum-e.doubtful:
		panic(fmt.Sprintf("%v has the count %v, and should have %d, of which %d is in doubt", r, rows[0][0], e.sum, e.doubtful))
	}
}
