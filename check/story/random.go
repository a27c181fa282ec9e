package story

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/model"
	"tidewatch.example/tidewatch/check/replica"
	"tidewatch.example/tidewatch/check/wire"
)

// In these stories, devices that are mostly apart clash on a few of the app's keys, settle conflicts and are revoked, at random. The model judges them.
var randomStories = slices.Concat(gambles(0), gambles(1), gambles(2))

func gambles(round uint64) []Story {
	return []Story{
		{fmt.Sprint("random settlements leave the model's rows, round ", round), []int{3, 84, 149}, atRandom(round, countingWork, false)},
		{fmt.Sprint("constraints that are dropped at random leave the model's rows, round ", round), []int{3, 69, 84}, atRandom(round, reusingWork, true)},
		{fmt.Sprint("random handovers leave the model's conflicts, round ", round), []int{84, 148}, atRandom(round, handingWork, false)},
	}
}

// These are transactions. In one, {id} and {to} each stand for one key, {n} for a new number, and {status} for a status.
const (
	enterShelter = "INSERT OR IGNORE INTO shelters VALUES ('north', {to}, 'name {n}', 0.5, 9, 0, {n}, 'entered {n}')"
	enterTask    = enterShelter + "; INSERT OR IGNORE INTO tasks VALUES ('north', {id}, 'north', {to})"
	closeShelter = "DELETE FROM shelters WHERE id = {to}"
	reportIn     = "UPDATE shelters SET occupancy = occupancy + {n}, note = 'note {n}' WHERE id = {to}"
	handOver     = "UPDATE assignments SET volunteer = 'v{n}' WHERE task = {id}"
	respond      = "UPDATE assignments SET status = {status}"
)

var (
	countingWork = []string{
		enterShelter, enterShelter, closeShelter, reportIn, reportIn, reportIn,
		"UPDATE shelters SET occupancy = recount({n}) WHERE id = {to}", "UPDATE shelters SET note = 'note {n}' WHERE id = {to}",
	}
	reusingWork = []string{
		enterTask, closeShelter, closeShelter + "; " + enterTask, "DELETE FROM shelters; " + enterTask,
		"INSERT INTO assignments SELECT org, id, 'v{n}', {status} FROM tasks", "UPDATE tasks SET shelter = {to} WHERE id = {id}",
		"INSERT INTO radios VALUES ('north', {id}, {n} % 2, 'holder {n}'); INSERT INTO batteries VALUES ('north', 'b{n}', {id})",
		"UPDATE radios SET channel = {n} % 2 WHERE id = {id}",
	}
	handingWork = []string{
		enterTask + "; INSERT INTO assignments SELECT 'north', {id}, 'v{n}', {status} WHERE {id} NOT IN (SELECT task FROM assignments)",
		handOver, handOver, respond, respond, "DELETE FROM assignments WHERE task = {id} AND status = {status}",
	}
)

// A gamble is one such story.
type gamble struct {
	*rand.Rand
	world      *app.World
	all        []*device // the founder first
	written    map[*device][]string
	revocation string // the one that stands, if any
}

func oneOf[T any](g *gamble, choices ...T) T { return choices[g.IntN(len(choices))] }

func atRandom(round uint64, work []string, drops bool) func(*stage) {
	return func(s *stage) {
		const turns = 240
		g := &gamble{Rand: rand.New(rand.NewPCG(s.Seed, round)), world: &app.World{Schema: app.NewWorld(s.Seed, 0, false).Schema}, written: map[*device][]string{}}
		founder := s.found(g.world.Schema)
		g.world.DB, _ = wire.ParseID(s.db)
		g.all = []*device{founder, founder.enrol("ann", "lead", "north"), founder.enrol("bob", "lead", "north")}
		kept := slices.Sorted(maps.Values(app.Drops))
		g.Shuffle(len(kept), func(i, j int) { kept[i], kept[j] = kept[j], kept[i] })
		for turn := 1; turn <= turns; turn++ {
			switch d, roll := oneOf(g, g.all...), g.IntN(20); {
			case drops && turn%50 == 0:
				g.attempt(founder, execute, transaction(kept[turn/50-1]))
			case roll < 10:
				g.work(d, oneOf(g, work...), turn)
			case roll < 13:
				g.settle(d)
			case roll < 15:
				g.changeVerdicts()
				g.compare(founder)
			default:
				d.take(oneOf(g, g.all...))
				g.compare(d)
			}
		}
		founder.take(g.all[1:]...)
		g.compare(founder)
	}
}

// attempt makes a call that may be refused, and returns its operation, if any.
func (g *gamble) attempt(d *device, call string, request object) (op string) {
	defer time.Sleep(2 * time.Millisecond)
	answer, err := d.try(call, request)
	require(err == nil || slices.Contains([]int{403, 404, 409}, replica.StatusOf(err)), "%s: %s %v: %v", d.name, call, request, err)
	if op, _ = answer["op"].(string); op != "" {
		g.written[d] = append(g.written[d], op)
	}
	return op
}

func (g *gamble) work(d *device, text string, turn int) {
	text = strings.NewReplacer(
		"{id}", oneOf(g, "'x'", "'y'"), "{to}", oneOf(g, "'gym'", "'hall'"), "{n}", fmt.Sprint(turn), "{status}", oneOf(g, "'assigned'", "'accepted'", "'done'"),
	).Replace(text)
	g.attempt(d, execute, transaction(strings.Split(text, "; ")...))
}

// settle takes one of the latest conflicts, so that several devices often take the same.
func (g *gamble) settle(d *device) {
	ids := strings.Fields(strings.NewReplacer("[", "", "]", "").Replace(d.rows("SELECT id FROM tidewatch_conflicts ORDER BY kind = 'copied' DESC, time DESC LIMIT 2")))
	if len(ids) == 0 {
		return
	}
	request := object{"conflict": oneOf(g, ids...), "decision": oneOf(g, "apply", "apply", "apply", "dismiss")}
	isOfAShelter := d.rows(fmt.Sprintf("SELECT kind, table_name FROM tidewatch_conflicts WHERE id = '%s'", request["conflict"])) == "[[stranded shelters]]"
	if isOfAShelter && request["decision"] == "apply" && g.IntN(3) == 0 {
		request["row"] = []string{"north", oneOf(g, "gym", "hall")}
	}
	g.attempt(d, settle, request)
}

// changeVerdicts withdraws a revocation, or cancels a member's last few operations.
func (g *gamble) changeVerdicts() {
	founder, member := g.all[0], oneOf(g, g.all[1:]...)
	if g.revocation != "" {
		founder.call("DELETE /v1/revocations/"+g.revocation, nil)
		g.revocation = ""
		return
	}
	founder.take(member)
	var keepThrough string
	if last := len(g.written[member]) - 2 - g.IntN(8); last >= 0 {
		keepThrough = g.written[member][last]
	}
	g.revocation = founder.revoke(member, keepThrough)
}

// compare holds a device's state hash, and its conflicts of the kind copied, to the model of its operations.
func (g *gamble) compare(d *device) {
	ops, err := wire.Import(d.export())
	must(err)
	m := model.New(g.world)
	for _, op := range ops {
		m.Add(&model.Op{Op: op, ID: op.ID()})
	}
	if d.status().text("state_hash") != m.Hash().String() {
		must(fmt.Errorf("%s has the rows %s, and the model %s", d.name, d.rows(app.Query(app.Diary)), m.Rows(app.Diary)))
	}
	d.expect("SELECT coalesce(group_concat(id, ' ' ORDER BY id), '') FROM tidewatch_conflicts WHERE kind = 'copied'", fmt.Sprint([][]string{m.Copied()}))
}
