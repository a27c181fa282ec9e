package sock

import (
	"errors"
	"io"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// direct reads and writes by raw system calls. They cannot block, so the
// runtime need not be told of them; telling it wakes its monitor thread, which
// in a process that sleeps between frames costs more than the call.
type direct struct {
	reading, writing call
	collecting       atomic.Pointer[func()] // to call when the reader next runs dry
}

// heldBytes is how much must arrive to wake the reader of a held connection.
const heldBytes = 16 << 10

// A call holds the arguments and results of one system call, so that the
// function handed to the poller is allocated only once.
type call struct {
	buf   []byte
	n     int
	errno unix.Errno
	try   func(fd uintptr) (done bool)
}

func (c *call) do(trap, fd uintptr) {
	for {
		n, _, errno := unix.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(c.buf))), uintptr(len(c.buf)))
		if c.n, c.errno = int(n), errno; errno != unix.EINTR {
			return
		}
	}
}

func (c *Conn) prepare() {
	c.reading.try = func(fd uintptr) bool {
		c.reading.do(unix.SYS_READ, fd)
		if c.reading.errno != unix.EAGAIN {
			return true
		}
		if done := c.collecting.Swap(nil); done != nil {
			(*done)()
		}
		return false
	}
	c.writing.try = func(fd uintptr) bool {
		c.writing.do(unix.SYS_WRITE, fd)
		return true
	}
}

// Hold says whether small amounts of data should leave the reader asleep.
func (c *Conn) Hold(on bool) {
	mark := 1
	if on {
		mark = heldBytes
	}
	_ = c.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, mark) })
}

// Narrow says whether to keep the receive window small. Left alone it grows to
// megabytes, which a peer may send however slowly they are read.
func (c *Conn) Narrow(on bool) {
	window := 1 << 30
	if on {
		window = 32 << 10
	}
	_ = c.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, window) })
}

// Collect wakes the reader if data is waiting, and calls done once it has come
// back for more, which it may never do. The read deadline is used for this.
func (c *Conn) Collect(done *func()) {
	var waiting int32
	_ = c.raw.Control(func(fd uintptr) {
		unix.RawSyscall(unix.SYS_IOCTL, fd, unix.SIOCINQ, uintptr(unsafe.Pointer(&waiting)))
	})
	if waiting == 0 {
		(*done)()
		return
	}
	c.collecting.Store(done)
	_ = c.SetReadDeadline(time.Unix(1, 0))
}

func (c *Conn) Read(b []byte) (int, error) {
	r := &c.reading
	r.buf = b
	err := c.raw.Read(r.try)
	for c.eager && errors.Is(err, os.ErrDeadlineExceeded) { // woken by Collect
		_ = c.SetReadDeadline(time.Time{})
		err = c.raw.Read(r.try)
	}
	r.buf = nil
	switch {
	case err != nil:
		return 0, err
	case r.errno != 0:
		return 0, os.NewSyscallError("read", r.errno)
	case r.n == 0 && len(b) > 0:
		return 0, io.EOF
	}
	return r.n, nil
}

// tryWrite returns how much of b the kernel took. After an error that is
// nothing, and Flush fails in its turn.
func (c *Conn) tryWrite(b []byte) int {
	w := &c.writing
	w.buf = b
	err := c.raw.Write(w.try)
	w.buf = nil
	if err != nil || w.errno != 0 {
		return 0
	}
	return w.n
}
