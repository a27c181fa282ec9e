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
	"tidewatch.example/tidewatch/internal/store/oplog"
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
			h := &heist{world: newWorld(t), rng: rand.New(rand.NewPCG(seed, 0)), book: book{}, meddled: map[rowName][]int{}, revoked: map[string]string{}}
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
	meddled map[rowName][]int // the places in world.ops of the thieves' writes to each row, or that may point at it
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
			h.meddle(pick(h.rng, thieves...))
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
	compareConflicts(d, h.referee.current(d, &h.history))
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
		knewOfThieves := slices.ContainsFunc(h.meddled[r], func(place int) bool { return p.heard[place] })
		h.book.of(r).isReused = h.book.of(r).isReused || !showed && knewOfThieves
		h.book.write(r, len(h.ops)-1, p.heard, !showed, amount)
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

// meddle has a thief write by SQL.
func (h *heist) meddle(name string) {
	r := h.anyRow()
	if refusal := h.say("%s: %s", name, r.statement(h.rng.IntN(2) == 0, 1000)); refusal == nil {
		h.noteMeddling(r, r.parent())
	}
}

func (h *heist) noteMeddling(rows ...rowName) {
	for _, r := range rows {
		h.meddled[r] = append(h.meddled[r], len(h.ops)-1)
	}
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
	anyOp := func() oplog.Entry {
		return d.Log.Entry(d.Log.Len() - pick(h.rng, 0, 0, 1, d.Log.Len()-1, oplog.Pos(h.rng.Int64N(int64(d.Log.Len())))))
	}
	anySeen := func() op.Seen {
		return ledgertest.RandomSeen(h.rng, math.MaxUint32, func() op.Origin {
			e := anyOp()
			return op.OriginOf(d.Log.KeyOf(e.Author), e.ID, e.Depth)
		})
	}
	c.References = []op.Seen{anySeen()}
	ledgertest.ForgeEntry(h.rng, &c, anySeen, func() op.ID { return anyOp().ID })
	ledgertest.FitRules(h.catalog(), &c)
	now := h.now.UnixMilli()
	time := pick(h.rng, now, now, now-20_000, now+20_000, 0, math.MaxInt64)
	_, err := d.Author.Write(d.Signer, time, op.Rows{c})
	refusal := (&act{world: h.world, by: h.people[name]}).finish(err)
	if err == nil {
		h.noteMeddling(r, r.parent(), elsewhere.parent())
	}
	h.story = append(h.story, fmt.Sprintf("# %s forges, %d ms ahead: %s %v %s %v", name, time-now, c.Verb, r, h.humanize(fmt.Sprint(c.Entry, c.Ends.AppendDots(nil), c.Cause, c.References[0].AppendDots(nil), c.Sets)), refusal))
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
	// Honest work on a row that only a thief had inserted goes with that row. It comes back if honest people
	// enter the same row without knowing of the thief's, but not if they use its key again.
	doubtful   int64 // the sum of such additions
	isOrphan   bool  // it was inserted under such a parent
	wasRemoved bool
	isReused   bool // an honest person entered it who had heard of a thief's use of its key
	// mayLinger is for an assignment to a thief's task, which need not have been at the shelter that was removed.
	mayLinger bool
}

func (b book) of(r rowName) *entry {
	if b[r] == nil {
		b[r] = &entry{}
	}
	return b[r]
}

// isThiefs reports whether someone has heard of no honest insert of a row since it was last removed.
func (b book) isThiefs(r rowName, heard map[int]bool) bool {
	return r != rowName{} && !slices.ContainsFunc(b.of(r).inserts, func(place int) bool { return heard[place] })
}

// startsAfresh reports whether work on a thief's row may be left out of the honest one with its key. A task
// needs no removal, since its thief may have put it at a shelter that honest people then remove.
func (b book) startsAfresh(r rowName) bool {
	return b.of(r).wasRemoved || b.of(r).isReused || r.table == "tasks"
}

func (b book) write(r rowName, place int, heard map[int]bool, inserts bool, amount int64) {
	e := b.of(r)
	if inserts {
		e.inserts = append(e.inserts, place)
		e.isOrphan = e.isOrphan || b.isThiefs(r.parent(), heard)
	}
	e.sum += amount
	if b.isThiefs(r, heard) {
		e.doubtful += amount
	}
}

// isDoubtful reports whether a row was inserted under a thief's, and may have gone with that.
func (b book) isDoubtful(r rowName) bool { return b.of(r).isOrphan && b.startsAfresh(r.parent()) }

// least is the least count that a row may have.
func (b book) least(r rowName) int64 {
	if b.startsAfresh(r) {
		return b.of(r).sum - b.of(r).doubtful
	}
	return b.of(r).sum
}

func (b book) remove(r rowName) {
	assignment := rowName{"assignments", r.place}
	mayLinger := r.table == "shelters" && (b.isDoubtful(assignment) || b.of(assignment).mayLinger)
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
	return shows && len(b.of(r).inserts) > 0, isDoubtful || b.isDoubtful(r)
}

// judge panics unless the result of a row's query is what the book says.
func (b book) judge(r rowName, rows [][]op.Value) {
	shows, isDoubtful := b.shows(r)
	switch e := b.of(r); {
	case shows && isDoubtful && len(rows) > 0 && rows[0][0].Int() > e.sum:
		panic(fmt.Sprintf("%v has the count %v, and should have at most %d", r, rows[0][0], e.sum))
	case shows && isDoubtful, !shows && e.mayLinger:
	case shows != (len(rows) > 0):
		panic(fmt.Sprintf("%v should show: %v", r, shows))
	case !shows || rows[0][0].Type() == op.TypeNull:
	case rows[0][0].Int() > e.sum || rows[0][0].Int() < b.least(r):
		panic(fmt.Sprintf("%v has the count %v, and should have %d, of which %d is in doubt", r, rows[0][0], e.sum, e.sum-b.least(r)))
	}
}
