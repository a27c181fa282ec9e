package sock

import (
	"bytes"
	"net"
	"sync"
	"syscall"
)

// A Conn is a TCP connection whose writes can be made never to block. It takes
// one reader and one writer at a time.
type Conn struct {
	*net.TCPConn
	raw syscall.RawConn
	direct

	eager   bool
	backlog []byte        // accepted by Write, not yet by the kernel
	corked  *bytes.Buffer // what has been written since Cork, or nil
}

// corks has the buffers of corked connections, so that an idle connection keeps none.
var corks = sync.Pool{New: func() any { return new(bytes.Buffer) }}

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

func (c *Conn) Read(b []byte) (int, error) { return c.read(b) }

// Unblock makes every later Write return at once, keeping what the kernel has
// no room for until Flush. This sits below the encryption, which cannot take
// back or resume a record.
func (c *Conn) Unblock() { c.eager = true }

func (c *Conn) Write(b []byte) (int, error) {
	if !c.eager {
		return c.TCPConn.Write(b)
	}
	if c.corked != nil {
		return c.corked.Write(b)
	}
	c.send(b)
	return len(b), nil
}

// send gives the kernel what it has room for, and adds the rest to the backlog.
func (c *Conn) send(b []byte) {
	rest := b
	if len(c.backlog) == 0 {
		rest = b[c.tryWrite(b):]
	}
	c.backlog = append(c.backlog, rest...)
}

// Cork gathers the writes to an unblocked connection until Uncork, so that they share a system call and segments.
func (c *Conn) Cork() { c.corked = corks.Get().(*bytes.Buffer) }

// Uncork sends what has been written since Cork.
func (c *Conn) Uncork() {
	c.send(c.corked.Bytes())
	c.corked.Reset()
	corks.Put(c.corked)
	c.corked = nil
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
