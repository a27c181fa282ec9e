//go:build linux

// Package link is a slow, lossy network on one machine.
//
// In a private network namespace, every packet to a device's address (see
// Addr) is routed into a TUN interface. The link reads it, drops or delays it,
// and writes it back, unchanged, to be delivered. So real TCP and QUIC stacks
// meet real loss. All other loopback traffic, such as a replica's API, goes
// through the kernel's own loopback as usual.
//
// A packet passes its sender's uplink, the lossy core, and its receiver's
// downlink. A device is known by its address, so it must dial from the address
// that it listens on; packets from elsewhere are carried, and counted as Stray.
package link

import (
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// MTU is the largest packet, headers included.
const MTU = 1500

// A Profile describes every device's connection.
type Profile struct {
	RoundTrip time.Duration
	Loss      float64 // the share of packets lost, each way
	Up, Down  float64 // bits a second, for each device
}

// The links of the benchmarks.
var (
	Field = Profile{RoundTrip: 100 * time.Millisecond, Loss: 0.02, Up: 50e6, Down: 50e6}
	Phone = Profile{RoundTrip: 100 * time.Millisecond, Loss: 0.02, Up: 0.75e6, Down: 1.6e6}
)

// subnet holds the devices' addresses.
var subnet = netip.MustParsePrefix("127.9.0.0/16")

// Addr is the address of a device, numbered from 0.
func Addr(device int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 9, byte((device + 1) >> 8), byte(device + 1)})
}

// A Link carries packets until it is closed.
type Link struct {
	profile Profile
	epoch   time.Time
	devices []device // the last stands for every unknown address
	queues  []int    // the TUN interface's descriptors
	closed  atomic.Bool
	workers sync.WaitGroup

	packets, lost, overflowed, stray, late atomic.Int64
}

type device struct {
	up, down     pipe
	received     atomic.Int64 // bytes
	sent         atomic.Int64 // likewise
	cutOff       atomic.Bool
	isDark       atomic.Bool
	refusesCalls atomic.Bool
	_            [4]byte // a cache line each
}

// Start joins that many devices. It works only inside Isolate.
func Start(p Profile, devices int) (*Link, error) {
	if !Isolated() {
		return nil, errors.New("the lossy link needs a private network namespace")
	}
	l := &Link{profile: p, epoch: time.Now(), devices: make([]device, devices+1)}
	for i := range l.devices {
		l.SetRates(i, p)
	}
	var err error
	if l.queues, err = openTUN(min(1+devices/20, max(1, runtime.NumCPU()/4), 8)); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	for _, fd := range l.queues {
		l.workers.Go(newWorker(l, fd).run)
	}
	return l, nil
}

// SetRates gives one device another profile's rates.
func (l *Link) SetRates(device int, p Profile) {
	l.devices[device].up.setRate(p.Up)
	l.devices[device].down.setRate(p.Down)
}

// Partition loses every packet between these devices and the rest, in place of
// any earlier partition. With none, it heals.
func (l *Link) Partition(devices ...int) {
	for i := range l.devices {
		l.devices[i].cutOff.Store(slices.Contains(devices, i))
	}
}

// RefuseCalls drops every TCP call to a device in silence, as a carrier's NAT does.
func (l *Link) RefuseCalls(device int) { l.devices[device].refusesCalls.Store(true) }

// SetDark says whether every packet to and from a device is lost, as when it has no power.
func (l *Link) SetDark(device int, isDark bool) { l.devices[device].isDark.Store(isDark) }

// Close removes the interface. Stop the devices' processes first.
func (l *Link) Close() {
	l.closed.Store(true)
	l.workers.Wait()
	closeAll(l.queues)
}

func closeAll(fds []int) {
	for _, fd := range fds {
		unix.Close(fd)
	}
}

// Sent counts the bytes that a device has sent, with IP and TCP headers.
func (l *Link) Sent(device int) int64 { return l.devices[device].sent.Load() }

// Received counts the bytes delivered to a device, with IP and TCP headers.
func (l *Link) Received(device int) int64 { return l.devices[device].received.Load() }

// Stats says what the link did, and whether it kept up.
type Stats struct {
	Packets    int64 `json:"packets"`
	Lost       int64 `json:"lost"`       // at random, as the profile asks
	Overflowed int64 `json:"overflowed"` // at a device's full queue
	Stray      int64 `json:"stray"`      // from an address that is no device's
	Late       int64 `json:"late"`       // delivered over 5 ms late: the link was short of CPU
	Unread     int64 `json:"unread"`     // dropped by the kernel: the link was far behind
}

// Stats counts from Start.
func (l *Link) Stats() Stats {
	return Stats{l.packets.Load(), l.lost.Load(), l.overflowed.Load(), l.stray.Load(), l.late.Load(), kernelDrops()}
}

// Since is what happened after an earlier reading.
func (s Stats) Since(earlier Stats) Stats {
	return Stats{s.Packets - earlier.Packets, s.Lost - earlier.Lost, s.Overflowed - earlier.Overflowed,
		s.Stray - earlier.Stray, s.Late - earlier.Late, s.Unread - earlier.Unread}
}

// device finds the owner of the IPv4 address in b.
func (l *Link) device(b []byte) (d *device, known bool) {
	unknown := len(l.devices) - 1
	if i := int(b[2])<<8 + int(b[3]) - 1; b[0] == 127 && b[1] == 9 && i >= 0 && i < unknown {
		return &l.devices[i], true
	}
	return &l.devices[unknown], false
}

// A pipe is a rate limit with a drop-tail queue. It holds no packets, only the
// time at which the last one will have left, so that workers can share it.
type pipe struct {
	psPerByte atomic.Int64
	busyUntil atomic.Int64
}

// A device queues a round trip's worth of bytes, and at least what a small
// modem does.
const (
	queueTime  = 100 * time.Millisecond
	queueBytes = 64 << 10
)

func (p *pipe) setRate(bitsPerSecond float64) { p.psPerByte.Store(int64(8e12 / bitsPerSecond)) }

// pass returns when a packet that comes now leaves, or false if it is dropped.
func (p *pipe) pass(now time.Duration, size int) (time.Duration, bool) {
	nsPerByte := float64(p.psPerByte.Load()) / 1000
	longest := max(queueTime, time.Duration(queueBytes*nsPerByte))
	for {
		busy := p.busyUntil.Load()
		begins := max(now, time.Duration(busy))
		if begins-now > longest {
			return 0, false
		}
		leaves := begins + time.Duration(float64(size)*nsPerByte)
		if p.busyUntil.CompareAndSwap(busy, int64(leaves)) {
			return leaves, true
		}
	}
}
