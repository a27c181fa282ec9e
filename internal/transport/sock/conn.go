package sock

import (
	"net"
	"sync/atomic"
	"syscall"
)

// A Conn is a TCP connection whose writes can be made never to block. It takes
// one reader and one writer at a time.
type Conn struct {
	*net.TCPConn
	raw syscall.RawConn
	direct

	received atomic.Uint64

	eager   bool
	backlog []byte // accepted by Write, not yet by the kernel
}

func newConn(tcp *net.TCPConn) (*Conn, error) {
	raw, err := tcp.SyscallConn()
	if err != nil {
		tcp.Close()
		return nil, err
	}
	c := &Conn{TCPConn: tcp, raw: raw}
	c.prepare()
	return c, nil
}

func (c *Conn) Read(b []byte) (int, error) {
	n, err := c.read(b)
	c.received.Add(uint64(n))
	return n, err
}

// Received is the number of bytes that have been read. It is safe on any goroutine.
func (c *Conn) Received() uint64 { return c.received.Load() }

// Unblock makes every later Write return at once, keeping what the kernel has
// no room for until Flush. This sits below the encryption, which cannot take
// back or resume a record.
func (c *Conn) Unblock() { c.eager = true }

func (c *Conn) Write(b []byte) (int, error) {
	if !c.eager {
		return c.TCPConn.Write(b)
	}
	rest := b
	if len(c.backlog) == 0 {
		rest = b[c.tryWrite(b):]
	}
	c.backlog = append(c.backlog, rest...)
	return len(b), nil
}

// Backlog is the number of bytes that wait for Flush.
func (c *Conn) Backlog() int { return len(c.backlog) }

// Flush blocks until the kernel has taken the backlog. It is where the errors
// of unblocked writes come out.
func (c *Conn) Flush() error {
	if len(c.backlog) == 0 {
		return nil
	}
	_, err := c.TCPConn.Write(c.backlog)
	c.backlog = nil
	return err
}
