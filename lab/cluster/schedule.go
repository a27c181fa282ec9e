//go:build linux

package cluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// usualNice is the priority that this process was started with, and gives to replicas.
var usualNice = nice()

// nice is this thread's.
func nice() int {
	inverted, _ := unix.Getpriority(unix.PRIO_PROCESS, 0)
	return 20 - inverted
}

// Hurry puts this process ahead of the replicas, where that is allowed, until
// the result is called. It stands for wires and clients, which do not slow down
// when devices are busy.
func Hurry() (relax func()) {
	renice := func(nice int) {
		threads, _ := os.ReadDir("/proc/self/task")
		for _, t := range threads {
			if id, err := strconv.Atoi(t.Name()); err == nil {
				_ = unix.Setpriority(unix.PRIO_PROCESS, id, nice) // if refused, the lab reports how late it ran
			}
		}
	}
	renice(max(usualNice-15, -20))
	return func() { renice(usualNice) }
}

// favouredNice is how far a Favoured node is put ahead, which gives it nine times the usual share.
const favouredNice = 10

// startOn starts cmd on some CPUs or all, at the usual priority unless it is favoured. It inherits
// both from this thread.
func startOn(cmd *exec.Cmd, cpus []int, favoured bool) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer unix.Setpriority(unix.PRIO_PROCESS, 0, nice())
	var all, some unix.CPUSet
	if err := errors.Join(unix.Setpriority(unix.PRIO_PROCESS, 0, usualNice), unix.SchedGetaffinity(0, &all)); err != nil {
		return err
	}
	if favoured {
		if err := unix.Setpriority(unix.PRIO_PROCESS, 0, max(usualNice-favouredNice, -20)); err != nil {
			return fmt.Errorf("raise its priority: %w", err)
		}
	}
	if len(cpus) == 0 {
		return cmd.Start()
	}
	for _, cpu := range cpus {
		some.Set(cpu)
	}
	if err := unix.SchedSetaffinity(0, &some); err != nil {
		return err
	}
	return errors.Join(cmd.Start(), unix.SchedSetaffinity(0, &all))
}

// CPUs picks count of the usable CPUs, after skipping some. A small machine
// gives fewer, or the same ones again.
func CPUs(skip, count int) (cpus []int) {
	var set unix.CPUSet
	if unix.SchedGetaffinity(0, &set) != nil {
		return nil
	}
	var usable []int
	for cpu := 0; len(usable) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			usable = append(usable, cpu)
		}
	}
	for i := range min(count, len(usable)) {
		cpus = append(cpus, usable[(skip+i)%len(usable)])
	}
	return cpus
}
