//go:build linux

package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/lab/check"
	"tidewatch.example/tidewatch/lab/cluster"
)

// Calls times what the users of one replica wait for.
type Calls struct {
	Common
	Parts []string // of rows, past, live and small
	Sizes []int    // how many rows, for the first of those
	Ways  []string // the clients for that; sqlite3 is the yardstick
}

type object = map[string]any

// Run makes one run.
func (c Calls) Run(ctx context.Context) (*Result, error) {
	f, ctx, err := NewFixture(ctx, c.Common, 2)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if err := f.Past.CopyTo(f.Node(0).Dir); err != nil {
		return nil, err
	}
	replicas, err := f.Add(nil, f.Node(0), f.Node(1))
	if err != nil {
		return nil, err
	}
	run := &callsRun{Calls: c, fixture: f, old: replicas[0], fresh: replicas[1], figures: c.result("calls")}
	if run.fresh.DB, err = run.found(ctx, run.fresh.Dir); err != nil {
		return nil, err
	}
	if err := cmp.Or(f.Start(ctx), f.AwaitLinks(ctx)); err != nil {
		return nil, err
	}
	parts := map[string]func(context.Context) error{"rows": run.rows, "past": run.pastViews, "live": run.besideLiveQueries, "small": run.smallCalls}
	var problems check.Problems
	for _, name := range c.Parts {
		if parts[name] == nil {
			return nil, fmt.Errorf("--parts takes rows, past, live and small, and not %q", name)
		}
		if err := parts[name](ctx); err != nil {
			problems.Add(fmt.Errorf("%s: %w", name, err))
		}
	}
	return run.figures.Judge(problems), nil
}

type callsRun struct {
	Calls
	fixture *Fixture
	old     *cluster.Replica // has the history
	fresh   *cluster.Replica // has a database of its own, with an empty table for each way
	figures *Result
	waited  atomic.Int64 // nanoseconds, for other programs and the driver
}

// waiting times a wait, until the function that it returns is called.
func (r *callsRun) waiting() (end func()) {
	began := time.Now()
	return func() { r.waited.Add(int64(time.Since(began))) }
}

// post makes a call. The wait lasts from its first byte to its answer's last.
func (r *callsRun) post(ctx context.Context, replica *cluster.Replica, path string, in, out any) error {
	request, err := json.Marshal(in)
	if err != nil {
		return err
	}
	end := r.waiting()
	body, err := replica.Stream(ctx, http.MethodPost, path, bytes.NewReader(request))
	if err != nil {
		return err
	}
	defer body.Close()
	answer, err := io.ReadAll(body)
	end()
	return cmp.Or(err, json.Unmarshal(answer, out))
}

// timed makes a figure of a call's waits. That leaves out the lab's own encoding and decoding.
func (r *callsRun) timed(figure string, call func() error) error {
	r.waited.Store(0)
	if err := call(); err != nil {
		return fmt.Errorf("%s: %w", figure, err)
	}
	r.figures.Set(figure+"_ms", milliseconds(time.Duration(r.waited.Load())))
	return nil
}

const (
	allSupplies = "SELECT * FROM supplies"
	oneSupply   = allSupplies + " WHERE org = ? AND shelter_org = ? AND shelter = ? AND item = ?"
)

// pastViews reads the view that is halfway through the history, which is the costliest. Each row that
// is asked for by its key must be as a scan of that view has it.
func (r *callsRun) pastViews(ctx context.Context) error {
	var page struct{ Ops []struct{ Op string } }
	if err := r.old.Call(ctx, http.MethodGet, fmt.Sprint("/v1/log?limit=1&before=", r.fixture.Past.Len()/2), nil, &page); err != nil {
		return err
	}
	keys, err := r.old.Query(ctx, cluster.Statement{SQL: "SELECT org, shelter_org, shelter, item FROM supplies"})
	if err != nil {
		return err
	}
	defer r.fixture.profile(ctx, r.old, 5*time.Second)()
	picked := r.rng(streamPlan).Perm(len(keys.Rows))
	queries := []struct {
		figure, sql string
		key         []any
		answer      cluster.Rows
	}{
		{figure: "past_row", sql: oneSupply, key: keys.Rows[picked[0]]},
		{figure: "past_next_row", sql: oneSupply, key: keys.Rows[picked[1]]},
		{figure: "past_scan", sql: allSupplies},
		{figure: "past_row_after_scan", sql: oneSupply, key: keys.Rows[picked[2]]},
	}
	for i, q := range queries {
		in := object{"sql": q.sql, "params": q.key, "at": page.Ops[0].Op}
		if err := r.timed(q.figure, func() error { return r.post(ctx, r.old, "/v1/query", in, &queries[i].answer) }); err != nil {
			return err
		}
	}
	for _, q := range queries {
		want := slices.DeleteFunc(slices.Clone(queries[2].answer.Rows), func(row []any) bool { return !slices.Equal(row[:len(q.key)], q.key) })
		if !reflect.DeepEqual(q.answer.Rows, want) {
			return fmt.Errorf("%s is %v, and the scan has %v", q.figure, q.answer.Rows, want)
		}
	}
	return nil
}

// besideLiveQueries reads one row a hundred times a second, while writes keep slow live queries running.
func (r *callsRun) besideLiveQueries(ctx context.Context) error {
	const liveQueries, queryTime, reads, readGap, readsPerWrite = 100, 300 * time.Millisecond, 1000, 10 * time.Millisecond, 50
	slow := cluster.Statement{Params: []any{300_000},
		SQL: "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < ?) SELECT count(*), (SELECT count(*) FROM ticks) FROM n"}
	began := time.Now()
	if _, err := r.fresh.Query(ctx, slow); err != nil {
		return err
	}
	slow.Params[0] = int(300_000 * queryTime / time.Since(began))
	write := func(n int) error {
		_, err := r.viaHTTP(ctx, script{"INSERT INTO ticks VALUES (?)", [][]any{{n}}})
		return err
	}
	if err := write(-1); err != nil {
		return err
	}
	subscribed, unsubscribe := context.WithCancel(ctx)
	defer unsubscribe()
	var answers atomic.Int64
	for range liveQueries {
		go func() {
			body, err := r.fresh.Stream(subscribed, http.MethodPost, "/v1/subscribe", slow)
			if err != nil {
				return
			}
			defer body.Close()
			for lines := bufio.NewScanner(body); lines.Scan(); {
				if lines.Text() == "event: rows" || lines.Text() == "event: change" {
					answers.Add(1)
				}
			}
		}()
	}
	delays, failures := make([]time.Duration, reads), make([]error, reads)
	var reading sync.WaitGroup
	began = time.Now()
	for n := range reads {
		due := began.Add(time.Duration(n) * readGap)
		cluster.Sleep(ctx, time.Until(due))
		reading.Go(func() {
			answer, err := r.fresh.Query(ctx, cluster.Statement{SQL: "SELECT n FROM ticks WHERE n = -1"})
			delays[n], failures[n] = time.Since(due), cmp.Or(err, sameRows(answer.Rows, [][]any{{-1}}))
			if failures[n] == nil && n%readsPerWrite == 0 {
				failures[n] = write(n)
			}
		})
	}
	reading.Wait()
	slices.Sort(delays)
	r.figures.Set("read_beside_live_p99_ms", milliseconds(delays[reads*99/100]))
	r.figures.Set("live_answers_per_s", float64(answers.Load())/time.Since(began).Seconds())
	if answers.Load() == 0 {
		return errors.New("no live query was answered")
	}
	return cmp.Or(failures...)
}
