package local

import (
	"errors"
	"net"
	"sync"
	"syscall"
	"time"
)

// A network carries every link between the replicas through proxies on
// loopback. It holds back what may not pass, as TCP does across a partition.
type network struct {
	mu        sync.Mutex
	changed   *sync.Cond
	blocked   func(from, to int) bool
	delay     time.Duration
	closed    bool
	listeners map[*net.TCPListener][2]int
	conns     map[net.Conn][2]int
	uplinks   map[int]*uplink // those that are slow
}

// An uplink is shared by all that one replica sends, a packet from each link in turn.
type uplink struct {
	rate int       // bytes a second
	free time.Time // when it will have sent all that it has taken
}

const packet = 1400

func newNetwork() *network {
	n := &network{conns: map[net.Conn][2]int{}, listeners: map[*net.TCPListener][2]int{}, uplinks: map[int]*uplink{}}
	n.changed = sync.NewCond(&n.mu)
	return n
}

// proxy returns the address at which from reaches to, wherever that listens by then.
func (n *network) proxy(from, to int, target func() string) (string, error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return "", err
	}
	n.listeners[listener] = [2]int{from, to}
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		if n.isThrottled(to) {
			return narrow(socket)
		}
		return nil
	}}
	go func() {
		for {
			in, err := listener.Accept()
			if err != nil {
				return
			}
			out, err := dialer.Dial("tcp", target())
			if err != nil {
				in.Close()
				continue
			}
			go n.carry(in, out, from, to)
			go n.carry(out, in, to, from)
		}
	}()
	return listener.Addr().String(), nil
}

func (n *network) carry(in, out net.Conn, from, to int) {
	n.change(func() { n.conns[in] = [2]int{from, to} })
	defer n.change(func() { delete(n.conns, in) })
	defer out.Close()
	for buffer := make([]byte, 256<<10); ; {
		room := len(buffer)
		if n.isThrottled(from) {
			room = packet
		}
		size, err := in.Read(buffer[:room])
		n.pass(from, to, size) // the end of a link does not cross a partition either
		if _, failed := out.Write(buffer[:size]); err != nil || failed != nil {
			return
		}
	}
}

func (n *network) pass(from, to, size int) {
	n.mu.Lock()
	for !n.closed && n.blocked != nil && n.blocked(from, to) {
		n.changed.Wait()
	}
	delay := n.delay
	if u := n.uplinks[from]; u != nil {
		// The slack makes up for sleeps that end late.
		if earliest := time.Now().Add(-20 * time.Millisecond); u.free.Before(earliest) {
			u.free = earliest
		}
		u.free = u.free.Add(time.Duration(size) * time.Second / time.Duration(u.rate))
		delay += time.Until(u.free)
	}
	n.mu.Unlock()
	time.Sleep(delay)
}

func (n *network) change(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
	n.changed.Broadcast()
}

func (n *network) slow(by time.Duration) { n.change(func() { n.delay += by }) }

func (n *network) isThrottled(replica int) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.uplinks[replica] != nil
}

// throttle has the proxies take so many bytes a second from a replica, in all. To the replica
// that is a slow reader on every link, as behind a carrier's proxy, and no packet is late or lost.
func (n *network) throttle(replica int, _ string, rate int) (undo func(), err error) {
	for listener, ends := range n.listeners {
		if socket, failed := listener.SyscallConn(); failed == nil && ends[0] == replica {
			err = errors.Join(err, narrow(socket))
		}
	}
	n.change(func() { n.uplinks[replica] = &uplink{rate: rate} })
	n.reset(replica)
	return func() { n.change(func() { delete(n.uplinks, replica) }) }, err
}

// reset ends a replica's links, so that TCP keeps nothing that it had learnt of them.
func (n *network) reset(replica int) {
	n.change(func() {
		for conn, ends := range n.conns {
			if ends[0] == replica || ends[1] == replica {
				conn.Close()
			}
		}
	})
}

// heal ends a partition. With reset, the links that it had cut end too, and what they held is lost.
func (n *network) heal(reset bool) {
	n.change(func() {
		for conn, ends := range n.conns {
			if reset && n.blocked(ends[0], ends[1]) {
				conn.Close()
			}
		}
		n.blocked = nil
	})
}

func (n *network) close() {
	for listener := range n.listeners {
		listener.Close()
	}
	n.change(func() { n.closed = true })
}
