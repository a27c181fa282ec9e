package story

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// tallies is a schema in which each writer numbers its entries and counts them. An entry also says what its writer had last read.
const tallies = `
CREATE ROLE hub GRANTED BY founder;
CREATE ROLE member GRANTED BY hub ALLOWANCE 500 MB;
CREATE TABLE entries (org TEXT, writer TEXT, n INTEGER, saw TEXT, saw_n INTEGER, PRIMARY KEY (org, writer, n)) PARTITION BY (org);
CREATE TABLE totals (org TEXT, writer TEXT, n COUNTER, PRIMARY KEY (org, writer)) PARTITION BY (org);
CREATE POLICY ours ON entries USING (has_role('member', org));
CREATE POLICY ours ON totals USING (has_role('member', org));`

// readTallies gives each writer's total, and its last entry.
const readTallies = `SELECT t.writer, t.org, t.n, e.n, e.saw, e.saw_n FROM totals t
	LEFT JOIN entries e ON e.org = t.org AND e.writer = t.writer AND e.n = (SELECT max(n) FROM entries WHERE org = t.org AND writer = t.writer)`

// A tally is a row of readTallies.
type tally struct {
	Org, Saw          string
	Total, Last, SawN int64
}

// A reading is what a reporter got for one query.
type reading struct {
	Sent, Answered time.Time
	// Written is how many of the reporter's own writes had been answered by then.
	Written int64
	Tallies map[string]tally
}

// A reporter writes tallies at one device, retries until it is answered, and records every read.
type reporter struct {
	client
	// turn is held for each step, so whoever takes it has the device to itself.
	turn sync.Mutex
	// sent is the number of the latest entry that was asked for.
	sent     atomic.Int64
	Sent     []time.Time // when each entry was first asked for
	Readings []reading
}

func (d *device) startReporter(group string, gap time.Duration) *reporter {
	r := &reporter{client: client{name: d.name, group: group}}
	r.api.Store(d.API)
	r.done.Go(func() {
		for r.err == nil && !r.stopping.Load() {
			r.err = attempt(func() { r.step(d.ctx) })
			time.Sleep(gap)
		}
	})
	return r
}

func (r *reporter) step(ctx context.Context) {
	r.turn.Lock()
	defer r.turn.Unlock()
	seen := r.read(ctx)
	saw := r.name
	if len(seen) > 0 {
		saw = slices.Collect(maps.Keys(seen))[rand.IntN(len(seen))]
	}
	n := r.sent.Add(1)
	r.Sent = append(r.Sent, time.Now())
	request := transaction(
		fmt.Sprintf("INSERT INTO entries (org, writer, n, saw, saw_n) VALUES ('%s', '%s', %d, '%s', %d)", r.group, r.name, n, saw, seen[saw].Total),
		fmt.Sprintf("INSERT INTO totals VALUES ('%s', '%s', 1) ON CONFLICT DO UPDATE SET n = n + 1", r.group, r.name),
	)
	request["request_id"] = fmt.Sprint(r.name, " ", n)
	r.insist(ctx, execute, request)
	r.answered.Store(n)
}

func (r *reporter) read(ctx context.Context) map[string]tally {
	got := reading{Sent: time.Now(), Written: r.answered.Load(), Tallies: map[string]tally{}}
	rows, _ := r.insist(ctx, query, object{"sql": readTallies})["rows"].([]any)
	got.Answered = time.Now()
	for _, row := range rows {
		cells, _ := row.([]any)
		number := func(i int) int64 {
			text, _ := cells[i].(json.Number)
			n, _ := text.Int64()
			return n
		}
		got.Tallies[fmt.Sprint(cells[0])] = tally{Org: fmt.Sprint(cells[1]), Total: number(2), Last: number(3), Saw: fmt.Sprint(cells[4]), SawN: number(5)}
	}
	r.Readings = append(r.Readings, got)
	return got.Tallies
}

// judgeReadings holds every read of some stopped reporters to the promises.
func judgeReadings(reporters map[string]*reporter) {
	for name, r := range reporters {
		var before reading
		for _, got := range r.Readings {
			at := fmt.Sprintf("%s at %s", name, got.Answered.Format(time.StampMilli))
			require(got.Tallies[name].Total == got.Written, "%s reads %d of its own %d writes", at, got.Tallies[name].Total, got.Written)
			for writer, t := range got.Tallies {
				require(t.Org == r.group, "%s reads a row of the group %s", at, t.Org)
				require(t.Total == t.Last, "%s reads a part of a transaction, or one twice: %s has %+v", at, writer, t)
				sent := reporters[writer].Sent
				require(t.Total <= int64(len(sent)) && sent[t.Total-1].Before(got.Answered), "%s reads an entry that %s had not written: %+v", at, writer, t)
				require(got.Tallies[t.Saw].Total >= t.SawN, "%s reads an entry of %s without what that had seen: %+v", at, writer, t)
			}
			for writer, t := range before.Tallies {
				require(got.Tallies[writer].Total >= t.Total, "%s goes back from %d to %d entries of %s", at, t.Total, got.Tallies[writer].Total, writer)
			}
			before = got
		}
	}
}

// keepRecord writes what clients have sent and got into the stage's folder for records, if it has one.
func (s *stage) keepRecord(name string, record any) {
	if s.Out == "" {
		return
	}
	data, err := json.Marshal(record)
	must(err)
	must(os.MkdirAll(s.Out, 0o700))
	must(os.WriteFile(filepath.Join(s.Out, name), data, 0o600))
}
