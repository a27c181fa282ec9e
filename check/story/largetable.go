package story

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

var largeTableStories = []Story{
	{"under load: large tables are migrated, amid kills and revocations", []int{1, 3, 7, 25, 41, 42, 74, 83, 198}, migrationsUnderLoad},
}

const (
	paddingRows  = 24_000
	stolenRows   = 8000
	paddingQuery = "SELECT count(*), sum(n), (SELECT count(*) FROM entries WHERE saw = 'padding') FROM entries WHERE writer LIKE 'padding%'"
)

// largeChanges are changes of the schema that take work on every row, and alter nothing that a reporter reads.
var largeChanges = []string{
	"CREATE INDEX by_saw ON entries (saw)",
	"ALTER TABLE entries DROP COLUMN spare",
	"ALTER TABLE entries ALTER CHECK (saw_n >= 0) TO (saw_n >= -1)",
	"CREATE VIRTUAL TABLE search USING fts5(saw, content = 'entries')",
	"ALTER TABLE entries ADD COLUMN serial INTEGER; CREATE UNIQUE INDEX one_serial ON entries (org, serial)",
	"DROP INDEX one_serial",
	"ALTER TABLE entries RENAME COLUMN serial TO number; DROP INDEX by_saw; CREATE INDEX by_saw ON entries (saw, saw_n)",
	"ALTER TABLE entries DROP COLUMN number",
}

func (d *device) pad(writer string, rows int) {
	for first := 0; first < rows; first += 4000 {
		d.write(fmt.Sprintf(`WITH RECURSIVE c(i) AS (SELECT %d UNION ALL SELECT i + 1 FROM c WHERE i < %d)
			INSERT INTO entries SELECT 'north', '%s', i, 'padding', 0, hex(randomblob(40)) FROM c`, first+1, first+4000, writer))
	}
}

// paddings gives the right answers to paddingQuery: without the stolen rows, and with them.
func paddings() []string {
	sum := func(n int) int { return n * (n + 1) / 2 }
	return []string{
		fmt.Sprintf("[[%d %d %[1]d]]", paddingRows, sum(paddingRows)),
		fmt.Sprintf("[[%d %d %[1]d]]", paddingRows+stolenRows, sum(paddingRows)+sum(stolenRows)),
	}
}

// countPadding reads all the padding again and again, by the key and by a column that gains an index.
func (r *reporter) countPadding(s *stage, stop *atomic.Bool) error {
	return attempt(func() {
		for ; !stop.Load(); time.Sleep(100 * time.Millisecond) {
			got := r.insist(s.ctx, query, object{"sql": paddingQuery}).text("rows")
			require(slices.Contains(paddings(), got), "%s counts %s, and not one of %s", r.name, got, paddings())
		}
	})
}

func migrationsUnderLoad(s *stage) {
	founder := s.found(strings.Replace(tallies, "saw_n INTEGER,", "saw_n INTEGER CHECK (saw_n >= 0), spare TEXT,", 1))
	thief := founder.enrol("thief", "member", "north")
	founder.pad("padding", paddingRows)
	thief.pad("padding of a thief", stolenRows)
	founder.take(thief)
	thief.kill()
	phone, laptop := founder.enrol("phone", "member", "north"), founder.enrol("laptop", "member", "north")
	devices := []*device{founder, phone, laptop}
	reporters := map[string]*reporter{}
	var clients []*client
	var stop atomic.Bool
	counted := make(chan error, len(devices))
	for _, d := range devices {
		r := d.startReporter("north", 20*time.Millisecond)
		reporters[d.name], clients = r, append(clients, &r.client)
		go func() { counted <- r.countPadding(s, &stop) }()
	}
	phone.link(founder)
	laptop.link(founder)
	random := rand.New(rand.NewPCG(s.Seed, 0))
	var revocation string
	for _, change := range largeChanges {
		migrated := make(chan error)
		go func() {
			_, err := founder.try(execute, transaction(strings.Split(change, "; ")...))
			migrated <- err
		}()
		time.Sleep(time.Duration(random.IntN(150)) * time.Millisecond)
		if revocation == "" {
			revocation = founder.revoke(thief, "")
		} else {
			founder.call("DELETE /v1/revocations/"+revocation, nil)
			revocation = ""
		}
		time.Sleep(time.Duration(random.IntN(150)) * time.Millisecond)
		laptop.restart("--peer", founder.Listen)
		reporters[laptop.name].api.Store(laptop.API)
		must(wrap(change, <-migrated))
		s.goOn(clients...)
	}
	stop.Store(true)
	for _, c := range clients {
		c.stop()
		must(<-counted)
	}
	judgeReadings(reporters)
	for _, d := range devices {
		for _, name := range slices.Sorted(maps.Keys(reporters)) {
			d.await("SELECT count(*), max(n) FROM entries WHERE writer = '"+name+"'", fmt.Sprintf("[[%d %[1]d]]", reporters[name].answered.Load()))
		}
		d.await("SELECT count(*) FROM search('padding')", fmt.Sprintf("[[%d]]", paddingRows+stolenRows))
		d.verify()
	}
	s.agree(laptop, phone)
}
