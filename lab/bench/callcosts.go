//go:build linux

package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"tidewatch.example/tidewatch/lab/cluster"
	"tidewatch.example/tidewatch/lab/load"
)

// smallCalls finds what the calls cost that a device in the field makes all the time. They run one after another.
func (r *callsRun) smallCalls(ctx context.Context) error {
	const calls = 5000
	past := r.fixture.Past
	plan := slices.Collect(load.Schedule{Rate: 3 * calls, Length: time.Second}.Plan(r.rng(streamPlan), past.Pools, load.Everywhere([]int{0})))
	ctx, cancel := context.WithTimeout(ctx, startupLimit)
	defer cancel()
	var saved []load.Tag
	write := func() error {
		id, rows, err := r.old.Execute(ctx, fmt.Sprint("small-", len(plan)), plan[0].Write)
		if plan = plan[1:]; rows > 0 {
			saved = append(saved, load.TagOf(id))
		}
		return err
	}
	awaitSaved := func(watcher *load.Watcher) error {
		return cluster.Retry(ctx, 10*time.Millisecond, func() error {
			if !slices.EqualFunc(watcher.Arrivals(), saved, func(a load.Arrival, tag load.Tag) bool { return a.Tag == tag }) {
				return errors.New("the change stream does not have just the writes that were saved")
			}
			return nil
		})
	}
	defer r.fixture.profile(ctx, r.old, 15*time.Second)()
	if err := r.priced(ctx, "small_write", calls, write); err != nil {
		return err
	}
	watcher := load.Watch(ctx, r.old, past.Len(), load.Sample{Every: 1})
	if err := cmp.Or(awaitSaved(watcher), r.priced(ctx, "watched_write", calls, write), awaitSaved(watcher)); err != nil {
		return err
	}
	supplies, err := r.old.Query(ctx, cluster.Statement{SQL: allSupplies})
	if err != nil {
		return err
	}
	rng := r.rng(streamPlan)
	return r.priced(ctx, "point_read", 4*calls, func() error {
		want := supplies.Rows[rng.IntN(len(supplies.Rows))]
		answer, err := r.old.Query(ctx, cluster.Statement{SQL: oneSupply, Params: want[:4]})
		return cmp.Or(err, sameRows(answer.Rows, [][]any{want}))
	})
}

// priced makes figures of what each of many calls costs the replica that has the history, and of their median delay.
func (r *callsRun) priced(ctx context.Context, name string, count int, call func() error) error {
	before, err := spendingOf(ctx, r.old)
	delays := make([]time.Duration, count)
	for n := 0; n < count && err == nil; n++ {
		began := time.Now()
		err = call()
		delays[n] = time.Since(began)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	after, err := spendingOf(ctx, r.old)
	for i, figure := range []string{"_cpu_us", "_garbage_bytes", "_allocations"} {
		r.figures.Set(name+figure, float64(after[i]-before[i])/float64(count))
	}
	slices.Sort(delays)
	r.figures.Set(name+"_p50_ms", milliseconds(delays[count/2]))
	return err
}

// spendingOf gives a replica's microseconds of processor time, and the bytes and the objects that it has allocated.
func spendingOf(ctx context.Context, replica *cluster.Replica) (spent [3]int64, _ error) {
	usage, err := replica.Usage()
	if err != nil {
		return spent, err
	}
	body, err := replica.Stream(ctx, http.MethodGet, "/debug/pprof/heap?debug=1", nil)
	if err != nil {
		return spent, err
	}
	defer body.Close()
	text, err := io.ReadAll(body)
	spent[0] = usage.CPU.Microseconds()
	for i, name := range []string{"# TotalAlloc = ", "# Mallocs = "} {
		_, digits, _ := strings.Cut(string(text), name)
		_, unread := fmt.Sscan(digits, &spent[1+i])
		err = cmp.Or(err, unread)
	}
	return spent, err
}
