//go:build linux

package cluster

import (
	"context"
	"syscall"
	"time"
)

// Throttle holds the replica to so many cores until ctx ends. It stops the process
// whenever that has used more than its share, as the kernel's bandwidth control
// would, but needs no privileges. An idle process saves up its share of one period.
func (r *Replica) Throttle(ctx context.Context, cores float64, period time.Duration) {
	const slice = time.Millisecond // the process runs this long between looks
	defer r.signal(syscall.SIGCONT)
	var credit time.Duration
	used, looked := r.CPU(), time.Now()
	for Sleep(ctx, slice) {
		usedNow, now := r.CPU(), time.Now()
		earned := time.Duration(cores * float64(now.Sub(looked)))
		spent := max(0, usedNow-used) // a restart sets the count back
		credit = min(credit+earned-spent, time.Duration(cores*float64(period)))
		used, looked = usedNow, now
		if credit < 0 {
			r.Pause(ctx, time.Duration(float64(-credit)/cores)+period/2)
		}
	}
}

// Pause stops the replica for a while, or until ctx ends. Its sockets stay open.
func (r *Replica) Pause(ctx context.Context, d time.Duration) {
	r.signal(syscall.SIGSTOP)
	Sleep(ctx, d)
	r.signal(syscall.SIGCONT)
}

func (r *Replica) signal(s syscall.Signal) {
	if p := r.process.Load(); p != nil {
		_ = p.cmd.Process.Signal(s) // fails only if it has ended
	}
}
