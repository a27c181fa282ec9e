package local

import (
	"net"
	"sync"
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
	listeners []net.Listener
	conns     map[net.Conn][2]int
}

func newNetwork() *network {
	n := &network{conns: map[net.Conn][2]int{}}
	n.changed = sync.NewCond(&n.mu)
	return n
}

// proxy returns the address at which from reaches to, wherever that listens by then.
func (n *network) proxy(from, to int, target func() string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	n.listeners = append(n.listeners, listener)
	go func() {
		for {
			in, err := listener.Accept()
			if err != nil {
				return
			}
			out, err := net.Dial("tcp", target())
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
		size, err := in.Read(buffer)
		n.pass(from, to) // the end of a link does not cross a partition either
		if _, failed := out.Write(buffer[:size]); err != nil || failed != nil {
			return
		}
	}
}

func (n *network) pass(from, to int) {
	n.mu.Lock()
	for !n.closed && n.blocked != nil && n.blocked(from, to) {
		n.changed.Wait()
	}
	delay := n.delay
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
	for _, listener := range n.listeners {
		listener.Close()
	}
	n.change(func() { n.closed = true })
}
