//go:build linux

package cluster

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// Usage is what a process has cost since it started, by the kernel's count.
type Usage struct {
	CPU         time.Duration // user and system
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
		DiskWritten: int64(io.WriteBytes),
		Memory:      Memory{int64(status.VmHWM), int64(status.RssAnon), int64(status.RssFile + status.RssShmem)},
	}, errors.Join(err1, err2, err3)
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

// MachineCPU is the seconds that all cores have spent idle, and in all.
func MachineCPU() (idle, total float64) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, _ := proc.Stat()
	c := stat.CPUTotal
	return c.Idle + c.Iowait, c.Idle + c.Iowait + c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal
}

// InterfaceReceived counts the bytes received on the interface that leads to
// addr, which is IP:PORT. It reports false for the loopback.
func InterfaceReceived(addr string) (int64, bool) {
	conn, err := net.Dial("udp", addr) // sends nothing
	if err != nil {
		return 0, false
	}
	defer conn.Close()
	local := conn.LocalAddr().(*net.UDPAddr).IP
	self, err := procfs.Self()
	if err != nil || local.IsLoopback() {
		return 0, false
	}
	counters, _ := self.NetDev()
	interfaces, _ := net.Interfaces()
	for _, i := range interfaces {
		addrs, _ := i.Addrs()
		for _, a := range addrs {
			if ip, ok := a.(*net.IPNet); ok && ip.IP.Equal(local) {
				return int64(counters[i.Name].RxBytes), true
			}
		}
	}
	return 0, false
}
