//go:build linux

package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Usage is what a process has cost since it started, by the kernel's count.
type Usage struct {
	CPU         time.Duration // user and system
	Kernel      time.Duration // the system's part of that
	DiskWritten int64         // bytes, in whole pages, as sent to the disk
	Memory
}

// Memory is resident bytes.
type Memory struct {
	Peak      int64 // of all kinds, since the start
	Anonymous int64
	Mapped    int64 // pages of files, the program's among them
}

// Usage reads /proc.
func (r *Replica) Usage() (Usage, error) {
	p := r.process.Load()
	if p == nil {
		return Usage{}, errDown
	}
	return ProcessUsage(p.cmd.Process.Pid)
}

// ProcessUsage reads /proc.
func ProcessUsage(pid int) (Usage, error) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, err
	}
	stat, err1 := proc.Stat()
	status, err2 := proc.NewStatus()
	io, err3 := proc.IO()
	return Usage{
		CPU:         time.Duration(stat.CPUTime() * float64(time.Second)),
		Kernel:      time.Duration(procfs.ProcStat{STime: stat.STime}.CPUTime() * float64(time.Second)),
		DiskWritten: int64(io.WriteBytes),
		Memory:      Memory{int64(status.VmHWM), int64(status.RssAnon), int64(status.RssFile + status.RssShmem)},
	}, errors.Join(err1, err2, err3)
}

// Queued adds up how long the replica's threads have waited for a core. It is zero where the kernel does not count that.
func (r *Replica) Queued() (total time.Duration) {
	p := r.process.Load()
	if p == nil {
		return 0
	}
	threads, _ := procfs.AllThreads(p.cmd.Process.Pid)
	for _, thread := range threads {
		stat, _ := thread.Schedstat() // a thread may end meanwhile
		total += time.Duration(stat.WaitingNanoseconds)
	}
	return total
}

// WatchMemory samples the replica's memory until the result is called, which
// returns the greatest of each kind.
func (r *Replica) WatchMemory(ctx context.Context) func() Memory {
	ctx, stop := context.WithCancel(ctx)
	result := make(chan Memory, 1)
	go func() {
		var most Memory
		for more := true; more; {
			more = Sleep(ctx, 20*time.Millisecond)
			u, _ := r.Usage() // zero while it is down
			most = Memory{max(most.Peak, u.Peak), max(most.Anonymous, u.Anonymous), max(most.Mapped, u.Mapped)}
		}
		result <- most
	}()
	return func() Memory { stop(); return <-result }
}

// DiskUsed is the space that the replica's folder takes.
func (r *Replica) DiskUsed() (total int64) {
	_ = filepath.WalkDir(r.Dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil // a file may go while the replica runs
		}
		if info, err := entry.Info(); err == nil {
			total += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return total
}

// CPUSeconds is how all of a machine's cores have spent their time.
type CPUSeconds struct {
	Idle   float64
	Stolen float64 // by the host, from a virtual machine that had work to do
	Total  float64
}

// MachineCPU counts from the machine's start.
func MachineCPU() CPUSeconds {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return CPUSeconds{}
	}
	stat, _ := proc.Stat()
	c := stat.CPUTotal
	idle := c.Idle + c.Iowait
	return CPUSeconds{idle, c.Steal, idle + c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal}
}

// SharesSince gives the parts of the time since an earlier reading that were idle and stolen.
func (c CPUSeconds) SharesSince(earlier CPUSeconds) (idle, stolen float64) {
	total := c.Total - earlier.Total
	if total <= 0 {
		return 0, 0
	}
	return (c.Idle - earlier.Idle) / total, (c.Stolen - earlier.Stolen) / total
}

// ProcessCPU is the processor time that a process has used, or zero if it has
// ended. It is finer than Usage, and far cheaper to read.
func ProcessCPU(pid int) time.Duration {
	const wholeProcess = 2 // CPUCLOCK_SCHED, as clock_getcpuclockid(3) spells it
	var t unix.Timespec
	if unix.ClockGettime(int32(^pid<<3|wholeProcess), &t) != nil {
		return 0
	}
	return time.Duration(t.Nano())
}

// CPU is ProcessCPU for the replica's present process.
func (r *Replica) CPU() time.Duration {
	p := r.process.Load()
	if p == nil {
		return 0
	}
	return ProcessCPU(p.cmd.Process.Pid)
}

// Resident is the bytes of memory that the replica has now, or zero while it is down.
func (r *Replica) Resident() int64 {
	p := r.process.Load()
	if p == nil {
		return 0
	}
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", p.cmd.Process.Pid))
	var size, pages int64
	_, _ = fmt.Sscan(string(text), &size, &pages)
	return pages * int64(os.Getpagesize())
}

// An Interface is the name of a network interface.
type Interface string

// InterfaceTo finds the interface that leads to addr, which is IP:PORT. It is
// empty for the loopback.
func InterfaceTo(addr string) Interface {
	conn, err := net.Dial("udp", addr) // sends nothing
	if err != nil {
		return ""
	}
	defer conn.Close()
	return interfaceWith(conn.LocalAddr().(*net.UDPAddr).IP)
}

// IsOnAnInterface reports whether an address is this machine's, and is not its loopback.
func IsOnAnInterface(ip netip.Addr) bool { return interfaceWith(ip.AsSlice()) != "" }

func interfaceWith(local net.IP) Interface {
	interfaces, _ := net.Interfaces()
	for _, i := range interfaces {
		addrs, _ := i.Addrs()
		for _, a := range addrs {
			if ip, ok := a.(*net.IPNet); ok && ip.IP.Equal(local) && !local.IsLoopback() {
				return Interface(i.Name)
			}
		}
	}
	return ""
}

// Received counts the bytes that the interface has received, or gives zero.
func (i Interface) Received() int64 { return int64(i.counters().RxBytes) }

// Packets counts those that have crossed the interface either way, or gives zero.
func (i Interface) Packets() int64 {
	counters := i.counters()
	return int64(counters.RxPackets + counters.TxPackets)
}

func (i Interface) counters() procfs.NetDevLine {
	self, err := procfs.Self()
	if err != nil || i == "" {
		return procfs.NetDevLine{}
	}
	counters, _ := self.NetDev()
	return counters[string(i)]
}
