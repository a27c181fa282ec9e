package sock

import (
	"io"
	"iter"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// direct reads and writes by raw system calls. They cannot block, so the
// runtime need not be told of them; telling it wakes its monitor thread, which
// in a process that sleeps between frames costs more than the call.
//
// Waking a goroutine costs several times what reading does. So the connection's reader is
// a coroutine, which stops where it would block. Serve resumes it when data comes, and
// Collect can resume it too, on a goroutine that is awake anyway.
type direct struct {
	reading, writing call

	turn       sync.Mutex              // held by whoever runs the reader; guards the rest
	resume     func() (struct{}, bool) // nil unless Serve is running
	suspend    func(struct{}) bool     // likewise
	collecting bool                    // Collect is running the reader
	collected  int                     // the bytes that it has had read
	drained    bool                    // the reader should stop before it reads again
	awaited    []byte                  // what the reader has stopped to have filled
}

// heldBytes is how much must arrive to wake the reader of a held connection.
const heldBytes = 16 << 10

// A call holds the arguments and results of one system call, so that the
// function that makes it is allocated only once.
type call struct {
	buf    []byte
	n      int
	errno  unix.Errno
	closed error // set if the call was not made
	try    func(fd uintptr)
}

func (c *call) prepare(trap uintptr) {
	c.try = func(fd uintptr) {
		for c.errno = unix.EINTR; c.errno == unix.EINTR; {
			n, _, errno := unix.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(c.buf))), uintptr(len(c.buf)))
			c.n, c.errno = int(n), errno
		}
	}
}

func (c *Conn) prepare() {
	c.reading.prepare(unix.SYS_READ)
	c.writing.prepare(unix.SYS_WRITE)
}

func (c *Conn) do(call *call, b []byte) {
	call.buf = b
	call.closed = c.raw.Control(call.try)
	call.buf = nil
}

// Hold says whether small amounts of data should leave the reader asleep.
func (c *Conn) Hold(on bool) {
	mark := 1
	if on {
		mark = heldBytes
	}
	_ = c.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, mark) })
}

// Widen lets the receive window grow to megabytes without waiting for the kernel's own tuning. That goes by
// what has been read, which stalls at each lost packet, and BBR takes the narrow window for a slow path.
// Linux enlarges the buffer to fit a low-water mark, and goes on tuning it, which SO_RCVBUF would end.
func (c *Conn) Widen() {
	const wideBytes = 2 << 20
	_ = c.raw.Control(func(fd uintptr) {
		if mark, err := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT); err == nil {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, wideBytes)
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, mark)
		}
	})
}

// Narrow keeps the receive window within so many bytes. Left alone it grows to
// megabytes, which a peer may send however slowly they are read.
func (c *Conn) Narrow(window int) {
	_ = c.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, window) })
}

// Serve runs read, which from now on is the connection's only reader, until it returns.
// Before it returns it must close the connection, since Collect may be what is running it.
func (c *Conn) Serve(read func()) {
	c.turn.Lock()
	defer c.turn.Unlock()
	if c.raw == (noSocket{}) {
		read()
		return
	}
	resume, stop := iter.Pull(func(suspend func(struct{}) bool) {
		c.suspend = suspend
		read()
	})
	defer stop()
	c.resume = resume
	for c.run(); c.resume != nil; c.poll() {
		c.turn.Unlock()
		c.awaitData()
		c.turn.Lock()
	}
}

// poll reads for the reader, and resumes it only if there was something to read.
func (c *Conn) poll() {
	if c.resume != nil && c.tryRead(c.awaited) {
		c.run()
	}
}

// run resumes the reader, until it stops or ends.
func (c *Conn) run() {
	if _, more := c.resume(); !more {
		c.resume = nil
	}
}

// awaitData returns when a read may not block.
func (c *Conn) awaitData() {
	woken := false
	_ = c.raw.Read(func(fd uintptr) bool { // the read that follows meets any error too
		if woken {
			return true
		}
		woken = true
		var first byte
		_, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(&first)), 1, unix.MSG_PEEK, 0, 0)
		return errno != unix.EAGAIN
	})
}

// Collect runs the reader on the caller's goroutine, on what has arrived, unless it is running.
func (c *Conn) Collect() {
	if !c.turn.TryLock() {
		return
	}
	defer c.turn.Unlock()
	c.collecting, c.collected = true, 0
	c.poll()
	c.collecting = false
}

// Collecting tells the reader whether Collect is running it, in which case it must not block.
func (c *Conn) Collecting() bool { return c.collecting }

func (c *Conn) read(b []byte) (int, error) {
	if c.suspend == nil {
		return c.Stream.Read(b)
	}
	hasHadItsTurn := c.collecting && c.collected >= heldBytes
	if c.drained || hasHadItsTurn || !c.tryRead(b) {
		c.awaited = b
		c.suspend(struct{}{}) // until poll has read
		c.awaited, c.drained = nil, false
	}
	switch r := &c.reading; {
	case r.closed != nil:
		return 0, r.closed
	case r.errno != 0:
		return 0, os.NewSyscallError("read", r.errno)
	case r.n == 0 && len(b) > 0:
		return 0, io.EOF
	default:
		c.drained = r.n < len(b)
		c.collected += r.n
		return r.n, nil
	}
}

// tryRead reports whether c.reading has an outcome for the reader: some bytes, the end or an error.
func (c *Conn) tryRead(b []byte) bool {
	c.do(&c.reading, b)
	return c.reading.closed != nil || c.reading.errno != unix.EAGAIN
}

// tryWrite returns how much of b the kernel took. After an error that is
// nothing, and Flush fails in its turn.
func (c *Conn) tryWrite(b []byte) int {
	c.do(&c.writing, b)
	if c.writing.closed != nil || c.writing.errno != 0 {
		return 0
	}
	return c.writing.n
}

// RestartCongestion makes BBR probe the path afresh. On a link that has carried little for a
// minute or two it paces at about the rate that it has seen, and is slow to find that there
// is room for a burst.
func (t Tuning) RestartCongestion(c *Conn) {
	if t.congestion != "bbr" {
		return
	}
	_ = c.raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, t.congestion)
	})
}
