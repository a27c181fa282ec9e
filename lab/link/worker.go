//go:build linux

package link

import (
	"math/rand/v2"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// tick is how often a busy worker wakes. Waking for every packet would
	// cost more than carrying it.
	tick = 500 * time.Microsecond
	// slots must span a packet's longest wait in one stage.
	slots = 8192
	// readsPerTick keeps a flood of new packets from delaying those that are due.
	readsPerTick = 512
	lateAfter    = 5 * time.Millisecond
)

type packet struct {
	next *packet
	due  time.Duration
	late bool
	size int
	data [MTU]byte
}

// isCall reports whether an IPv4 packet opens a TCP connection.
func (p *packet) isCall() bool {
	const protocolOffset, flagsOffset, syn, ack = 9, 13, 0x02, 0x10
	flags := int(p.data[0]&0x0f)*4 + flagsOffset
	return p.data[protocolOffset] == unix.IPPROTO_TCP && flags < p.size && p.data[flags]&(syn|ack) == syn
}

// A wheel holds packets until they are due, in order within a tick.
type wheel struct {
	slots [slots]struct{ first, last *packet }
	at    int64 // the tick that is being emptied
	held  int
}

func (w *wheel) push(p *packet) {
	s := &w.slots[max(int64(p.due/tick), w.at)%slots]
	p.next = nil
	if s.first == nil {
		s.first = p
	} else {
		s.last.next = p
	}
	s.last = p
	w.held++
}

// pop returns the next packet that is due by this tick, or nil.
func (w *wheel) pop(now time.Duration) *packet {
	for {
		if s := &w.slots[w.at%slots]; s.first != nil {
			p := s.first
			s.first = p.next
			w.held--
			return p
		}
		if w.at >= int64(now/tick) {
			return nil
		}
		w.at++
	}
}

// A worker serves one queue of the interface. The kernel keeps a connection on
// one queue, so its packets stay in order.
type worker struct {
	*Link
	fd       int
	crossing wheel // on their way to the receiver's downlink
	landing  wheel // in that downlink's queue
	free     *packet
}

func newWorker(l *Link, fd int) *worker { return &worker{Link: l, fd: fd} }

func (w *worker) run() {
	for !w.closed.Load() {
		now := time.Since(w.epoch)
		w.cross(now)
		w.land(now)
		if w.take() < readsPerTick {
			w.rest()
		}
	}
}

func (w *worker) rest() {
	if w.crossing.held+w.landing.held == 0 {
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(w.fd), Events: unix.POLLIN}}, 50)
		return
	}
	pause := unix.NsecToTimespec(int64(tick))
	_ = unix.Nanosleep(&pause, nil)
}

// take reads what devices have sent, and returns how many packets that was.
func (w *worker) take() (n int) {
	now := time.Since(w.epoch)
	for ; n < readsPerTick; n++ {
		p := w.alloc()
		size, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(w.fd), uintptr(unsafe.Pointer(&p.data)), MTU)
		if errno != 0 {
			w.release(p)
			break
		}
		p.size = int(size)
		if !w.send(p, now) {
			w.release(p)
		}
	}
	w.packets.Add(int64(n))
	return n
}

func (w *worker) send(p *packet, now time.Duration) bool {
	const ipv4Header = 20
	if p.size < ipv4Header || p.data[0]>>4 != 4 {
		return false
	}
	from, known := w.device(p.data[12:16])
	if !known {
		w.stray.Add(1)
	}
	from.sent.Add(int64(p.size))
	leaves, ok := w.through(&from.up, now, p.size)
	if !ok {
		w.overflowed.Add(1)
		return false
	}
	to, _ := w.device(p.data[16:20])
	isApart := from.cutOff.Load() != to.cutOff.Load() || from.isDark.Load() || to.isDark.Load()
	if isApart || to.refusesCalls.Load() && p.isCall() {
		return false
	}
	if rand.Float64() < w.profile.Loss {
		w.lost.Add(1)
		return false
	}
	p.due = leaves + w.profile.RoundTrip/2
	w.crossing.push(p)
	return true
}

// through is pipe.pass. To a worker that is running late, what others have put
// through since would look like a queue, so it looks again before it drops.
func (w *worker) through(p *pipe, at time.Duration, size int) (time.Duration, bool) {
	if leaves, ok := p.pass(at, size); ok {
		return leaves, true
	}
	return p.pass(time.Since(w.epoch), size)
}

func (w *worker) cross(now time.Duration) {
	for p := w.crossing.pop(now); p != nil; p = w.crossing.pop(now) {
		to, _ := w.device(p.data[16:20])
		p.late = now-p.due > lateAfter
		var ok bool
		if p.due, ok = w.through(&to.down, p.due, p.size); ok {
			w.landing.push(p)
		} else {
			w.overflowed.Add(1)
			w.release(p)
		}
	}
}

func (w *worker) land(now time.Duration) {
	for p := w.landing.pop(now); p != nil; p = w.landing.pop(now) {
		_, _, errno := unix.RawSyscall(unix.SYS_WRITE, uintptr(w.fd), uintptr(unsafe.Pointer(&p.data)), uintptr(p.size))
		if to, _ := w.device(p.data[16:20]); errno == 0 {
			to.received.Add(int64(p.size))
		}
		if p.late || now-p.due > lateAfter {
			w.late.Add(1)
		}
		w.release(p)
	}
}

func (w *worker) alloc() *packet {
	p := w.free
	if p == nil {
		return new(packet)
	}
	w.free = p.next
	return p
}

func (w *worker) release(p *packet) { p.next, w.free = w.free, p }
