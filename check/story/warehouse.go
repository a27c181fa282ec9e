package story

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/check/replica"
)

var warehouseStories = []Story{
	{"under load: a copy from the stream of rows, amid kills, restores and revocations", []int{196}, copyUnderLoad},
}

const wards = `
CREATE ROLE member GRANTED BY founder;
CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT);
CREATE TABLE beds (org TEXT, id INTEGER, site INTEGER REFERENCES sites ON DELETE CASCADE, label TEXT, used COUNTER, PRIMARY KEY (org, id), UNIQUE (org, label)) PARTITION BY (org);
CREATE TABLE stays (org TEXT, id INTEGER, bed INTEGER, PRIMARY KEY (org, id), FOREIGN KEY (org, bed) REFERENCES beds ON DELETE CASCADE) PARTITION BY (org);
CREATE TABLE bulk (org TEXT, id INTEGER, PRIMARY KEY (org, id)) PARTITION BY (org);
CREATE POLICY anyone ON sites USING (has_role('member'));
CREATE POLICY ours ON beds USING (has_role('member', org));
CREATE POLICY ours ON stays USING (has_role('member', org));
CREATE POLICY ours ON bulk USING (has_role('member', org));`

// summarySQL reads every row of the small tables, and counts those of the large one.
const summarySQL = `SELECT (SELECT count(*) FROM bulk) || ' ' || coalesce((SELECT group_concat(r, ' ' ORDER BY r) FROM (
	SELECT 'sites' || json_array(id, name) AS r FROM sites UNION ALL SELECT 'beds' || json_array(org, id, site, label, used) FROM beds
	UNION ALL SELECT 'stays' || json_array(org, id, bed) FROM stays)), '')`

// In these, each # stands for a small number, and @ for the writer's group.
var wardWork = []string{
	"INSERT OR IGNORE INTO sites VALUES (#, 'name #')", "INSERT OR IGNORE INTO sites VALUES (#, 'name #')", "DELETE FROM sites WHERE id = # AND # > 3",
	"INSERT INTO beds VALUES ('@', #, #, 'label #', 1)", "INSERT INTO beds VALUES ('@', #, #, 'label #', 1)", "DELETE FROM beds WHERE org = '@' AND id = #",
	"UPDATE beds SET used = used + 1 WHERE org = '@' AND id >= #", "UPDATE beds SET label = 'label #' WHERE org = '@' AND id = #",
	"REPLACE INTO stays VALUES ('@', ##, #)", "REPLACE INTO stays VALUES ('@', ##, #)",
}

// A moment is a position in one run of a replica.
type moment struct {
	run      *replica.API
	position string
}

// A warehouse has clerks write while a reader copies a hub's rows, and another client queries the same rows.
type warehouse struct {
	*stage
	founder, hub *device
	hubFlags     []string                    // of serve
	api          atomic.Pointer[replica.API] // of the hub's present run
	stopping     atomic.Bool
	clients      sync.WaitGroup
	copy         rowCopy

	mu              sync.Mutex
	copied, queried map[moment]string
	latest          moment // of the copy's last mark
	err             error
}

func (w *warehouse) repeat(step func()) {
	w.clients.Go(func() {
		for !w.stopping.Load() && w.ctx.Err() == nil {
			if err := attempt(step); err != nil {
				w.mu.Lock()
				defer w.mu.Unlock()
				w.err = err
				return
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
}

// startClerk writes in bursts, so that many marks fall at positions that a query has seen too.
func (w *warehouse) startClerk(d *device, group string, random *rand.Rand) {
	w.repeat(func() {
		sql := strings.ReplaceAll(wardWork[random.IntN(len(wardWork))], "@", group)
		for strings.Contains(sql, "#") {
			sql = strings.Replace(sql, "#", fmt.Sprint(random.IntN(6)), 1)
		}
		_, err := d.try(execute, transaction(sql))
		require(w.ctx.Err() != nil || replica.StatusOf(err) != 500, "%s: %s: %v", d.name, sql, err)
		if left := 500 - time.Now().UnixMilli()%500; left < 200 {
			time.Sleep(time.Duration(left) * time.Millisecond)
		}
	})
}

func (w *warehouse) readStream(random *rand.Rand) {
	api := w.api.Load()
	w.copy.follow(w.ctx, api, func(position int) bool {
		summary := w.copy.summary()
		w.mu.Lock()
		defer w.mu.Unlock()
		w.latest = moment{api, fmt.Sprint(position)}
		w.copied[w.latest] = summary
		return random.IntN(12) != 0
	})
	if random.IntN(3) == 0 {
		time.Sleep(time.Second) // so that it resumes from further back
	}
}

func (w *warehouse) query() {
	api := w.api.Load()
	if data, err := api.Fetch(w.ctx, query, object{"sql": summarySQL}); err == nil {
		answer := decode(data)
		w.mu.Lock()
		defer w.mu.Unlock()
		w.queried[moment{api, answer.text("position")}] = strings.TrimSuffix(strings.TrimPrefix(answer.text("rows"), "[["), "]]")
	}
}

// awaitMatch waits for a new mark at a position that a query has seen, and requires the copy to have had that query's rows at every such mark.
func (w *warehouse) awaitMatch(after string) (matches int) {
	w.mu.Lock()
	before := w.latest
	w.mu.Unlock()
	var wrong error
	must(wrap("after "+after, attempt(func() {
		w.eventually(func() {
			w.mu.Lock()
			defer w.mu.Unlock()
			wrong, matches = w.err, 0
			for at, copied := range w.copied {
				if queried, ok := w.queried[at]; ok {
					if matches++; copied != queried {
						wrong = fmt.Errorf("at the position %s the copy has\n%s\nand the tables\n%s", at.position, copied, queried)
					}
				}
			}
			_, isQueried := w.queried[w.latest]
			require(wrong != nil || isQueried && w.latest != before && w.latest.run == w.api.Load(), "the stream has no new mark that a query has seen")
		})
		must(wrong)
	})))
	return matches
}

func copyUnderLoad(s *stage) {
	w := newWarehouse(s)
	random := rand.New(rand.NewPCG(s.Seed, 99))
	matches := w.run(func() { w.readStream(random) }, func() {})
	require(w.copy.Resumptions.Load() > 0, "the stream was never resumed")
	fmt.Printf("        %d of %d marks were compared; the stream was resumed %d times, and refused %d times\n", matches, len(w.copied), w.copy.Resumptions.Load(), w.refusals())
}

func newWarehouse(s *stage) *warehouse {
	founder := s.found(wards)
	return &warehouse{stage: s, founder: founder, hub: founder.enrol("hub", "member", "*"), copied: map[moment]string{}, queried: map[moment]string{}}
}

// run repeats a reader's step while the hub goes through its faults, and calls alsoStrike after each. It returns how many marks were compared.
func (w *warehouse) run(read, alsoStrike func()) (matches int) {
	s, founder := w.stage, w.founder
	defer w.clients.Wait()
	defer s.end()
	restart := func(flags ...string) {
		w.hub.restart(slices.Concat(flags, w.hubFlags, []string{"--peer", founder.Listen})...)
		w.api.Store(w.hub.API)
	}
	w.hub.kill()
	restore := w.hub.backUp()
	restart()
	var thief *device
	for n, group := range []string{"north", "north", "south", "north"} {
		thief = founder.enrol(fmt.Sprint("clerk ", n), "member", group)
		thief.link(founder)
		w.startClerk(thief, group, rand.New(rand.NewPCG(s.Seed, uint64(n))))
	}
	for n := range 3 {
		thief.write(fmt.Sprintf("WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 7999) INSERT INTO bulk SELECT 'north', %d + i FROM n", 8000*n))
	}
	w.repeat(read)
	w.repeat(w.query)

	var revocation string
	var refusable int
	revoke := func() { revocation = founder.revoke(thief, "") }
	withdraw := func() { founder.call("DELETE /v1/revocations/"+revocation, nil) }
	for n, step := range []struct {
		name string
		do   func()
	}{
		{"the start", func() {}},
		{"a kill", func() { restart() }},
		{"a revocation", revoke},
		{"a withdrawal and a kill", func() { withdraw(); time.Sleep(100 * time.Millisecond); restart() }},
		{"a revocation while the hub is down", func() { w.hub.kill(); revoke(); restart() }},
		{"a withdrawal while the hub is paused", func() {
			must(w.hub.SignalByName("STOP"))
			defer w.hub.SignalByName("CONT")
			withdraw()
			time.Sleep(time.Second)
		}},
		{"a migration", func() { founder.write("ALTER TABLE bulk ADD COLUMN note TEXT DEFAULT 'none'") }},
		{"a migration and a kill", func() { founder.write("ALTER TABLE bulk DROP COLUMN note"); restart() }},
		{"narrowing", func() { refusable = w.refusals(); restart("--follow", "north") }},
		{"widening", func() { restart() }},
		{"a restore", func() { restore(); restart() }},
		{"damage", func() { w.hub.damage("label "); restart() }},
	} {
		step.do()
		alsoStrike()
		time.Sleep(time.Second)
		w.awaitMatch(fmt.Sprint("step ", n, ", ", step.name))
	}
	require(refusable == 0, "the stream was refused %d times after mere kills, revocations and migrations", refusable)
	defer w.stopping.Store(true)
	return w.awaitMatch("the last step")
}

func (w *warehouse) refusals() int { return int(w.copy.Refusals.Load()) }
