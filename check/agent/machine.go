package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/check/record"
)

// Neighbours is whom replica i of n dials: the two on either side of it in a ring.
func Neighbours(i, n int) (peers []int) {
	for _, step := range []int{1, -1, 2, -2} {
		if peer := (i + step + 2*n) % n; peer != i && !slices.Contains(peers, peer) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// RunMachine is one machine's part in a check whose faults come from outside.
// It runs load and lies for the duration, from the clock's zero, lets the
// replicas converge, and finishes the record. If it is killed at any point, as
// by a power cut, it carries on when it is run again.
func RunMachine(ctx context.Context, c Config, duration time.Duration) (err error) {
	a, err := New(c)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, ctx.Err(), a.Close()) }()
	if c.NoFsync {
		if err := IgnoreFsync(); err != nil {
			return err
		}
	}
	sleep(ctx, -c.Clock())
	if err := a.Start(ctx); err != nil {
		return err
	}
	load, stop := context.WithTimeout(ctx, duration-c.Clock())
	defer stop()
	var clients sync.WaitGroup
	clients.Go(func() { a.Load(load) })
	clients.Go(func() { a.Lie(load) })
	clients.Go(func() { a.watchClock(load) })
	clients.Wait()
	end := time.After(Convergence + 2*time.Second)
	a.Quiet(ctx)
	select {
	case <-end:
		a.Finish(ctx)
	case <-ctx.Done():
	}
	return nil
}

// watchClock records each time that the machine's clock is set.
func (a *Agent) watchClock(ctx context.Context) {
	for last := time.Now(); sleep(ctx, 200*time.Millisecond); {
		now := time.Now()
		if jump := now.Round(0).Sub(last.Round(0)) - now.Sub(last); jump.Abs() > time.Second {
			a.Record.Add(record.Event{Kind: record.Fault, Name: "the clock was set", Detail: jump.String()})
		}
		last = now
	}
}

// SteadyClock gives the time since start. The machine's clock must be right on
// the first call for a folder. From then on, until the kernel boots again, this
// goes by the kernel's uptime, so that setting the clock does not move it.
func SteadyClock(dir string, start time.Time) (func() time.Duration, error) {
	type anchor struct {
		Kernel        string
		Uptime, Clock time.Duration
	}
	var seconds float64
	kernel, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	uptime, _ := os.ReadFile("/proc/uptime")
	fmt.Sscan(string(uptime), &seconds)
	began := time.Now()
	now := anchor{string(kernel), time.Duration(seconds * float64(time.Second)), began.Sub(start)}

	var first anchor
	path := filepath.Join(dir, "clock.json")
	data, err := os.ReadFile(path)
	hasAnchor := err == nil && json.Unmarshal(data, &first) == nil
	if hasAnchor && first.Kernel == now.Kernel && seconds > 0 {
		now.Clock = first.Clock + now.Uptime - first.Uptime
	} else {
		data, _ = json.Marshal(now)
		if err := errors.Join(os.MkdirAll(dir, 0o755), os.WriteFile(path, data, 0o644)); err != nil {
			return nil, err
		}
	}
	return func() time.Duration { return now.Clock + time.Since(began) }, nil
}
