//go:build linux

package bench

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"tidewatch.example/tidewatch/lab/cluster"
)

// timeVerify is the CPU time of one crypto/ed25519 check, in the fastest of
// some batches and in the median one. They differ on a busy machine.
func timeVerify() (fastest, median time.Duration) {
	const batches, each = 21, 50
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	private := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	public, message := private.Public().(ed25519.PublicKey), make([]byte, 45)
	signature := ed25519.Sign(private, message)
	times := make([]time.Duration, batches)
	for i := range times {
		began := threadTime()
		for range each {
			ed25519.Verify(public, message, signature)
		}
		times[i] = (threadTime() - began) / each
	}
	slices.Sort(times)
	return times[0], times[batches/2]
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // Linux always has this clock
	return time.Duration(t.Nano())
}

// A Load says how busy a machine was.
type Load struct {
	Cores        int
	IdleShare    float64
	HarnessCores float64 // the lab's own use, the link's included
}

// meterLoad returns a function that gives the load since.
func meterLoad() func() Load {
	began := time.Now()
	machine := cluster.MachineCPU()
	own := cluster.ProcessCPU(os.Getpid())
	return func() Load {
		idle, _ := cluster.MachineCPU().SharesSince(machine)
		used := cluster.ProcessCPU(os.Getpid()) - own
		return Load{runtime.NumCPU(), idle, float64(used) / float64(time.Since(began))}
	}
}

func (l Load) report(r *Result) {
	r.Set("cores", l.Cores)
	r.Set("machine_idle_percent", 100*l.IdleShare)
	r.Set("harness_cores", l.HarnessCores)
}

// profile starts fetching a replica's CPU profile, and then its heap's, if
// they are wanted. The result waits for them.
func (r *Fixture) profile(ctx context.Context, replica *cluster.Replica, length time.Duration) (wait func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		if r.Profile == "" {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, length+30*time.Second)
		defer cancel()
		err := errors.Join(os.MkdirAll(r.Profile, 0o755),
			r.fetch(ctx, replica, fmt.Sprint("profile?seconds=", max(1, int(length.Seconds()))), "cpu.prof"),
			r.fetch(ctx, replica, "heap", "heap.prof"))
		if err != nil {
			slog.Warn("could not fetch a profile", "err", err)
		}
	}()
	return func() { <-done }
}

func (r *Fixture) fetch(ctx context.Context, replica *cluster.Replica, path, name string) error {
	body, err := replica.Stream(ctx, http.MethodGet, "/debug/pprof/"+path, nil)
	if err != nil {
		return err
	}
	defer body.Close()
	profile, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.Profile, name), profile, 0o644)
}
