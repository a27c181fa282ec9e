package sock

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
)

// A Stream is a TCP connection, or a tunnel that stands for one.
type Stream interface {
	net.Conn
	CloseWrite() error
}

// A Conn is a stream whose writes can be made never to block. It takes
// one reader and one writer at a time.
type Conn struct {
	Stream
	raw syscall.RawConn
	direct

	peeked []byte // read by Peek, and not yet by Read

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
	c := &Conn{Stream: tcp, raw: raw}
	c.prepare()
	return c, nil
}

// Tunnelled makes a Conn of a tunnel. No option applies to it, and every unblocked write waits for Flush.
func Tunnelled(s Stream) *Conn { return &Conn{Stream: s, raw: noSocket{}} }

// noSocket refuses the system calls that would bypass a tunnel.
type noSocket struct{ syscall.RawConn }

func (noSocket) Control(func(uintptr)) error { return errors.ErrUnsupported }

// Peek waits for a new connection's first byte, and leaves it to be read.
func (c *Conn) Peek() (byte, error) {
	first := make([]byte, 1)
	n, err := io.ReadFull(c.Stream, first)
	c.peeked = first[:n]
	return first[0], err
}

func (c *Conn) Read(b []byte) (int, error) {
	if len(c.peeked) == 0 {
		return c.read(b)
	}
	n := copy(b, c.peeked)
	c.peeked = c.peeked[n:]
	return n, nil
}

// Unblock makes every later Write return at once, keeping what the kernel has
// no room for until Flush. This sits below the encryption, which cannot take
// back or resume a record.
func (c *Conn) Unblock() { c.eager = true }

func (c *Conn) Write(b []byte) (int, error) {
	if !c.eager {
		return c.Stream.Write(b)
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
	_, err := c.Stream.Write(c.backlog)
	c.backlog = nil
	return err
}
