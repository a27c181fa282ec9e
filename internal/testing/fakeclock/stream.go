package fakeclock

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	// windowBytes is how much may be written and not yet read, as in the buffers of a pair of sockets.
	windowBytes = 1 << 20
	// slowReadBytes is the most that one read takes from a slow flow.
	slowReadBytes = 1024
)

// An end is one end of a stream in memory.
type end struct{ in, out *flow }

// A hindrance limits a flow. A field that is zero sets no limit.
type hindrance struct {
	perSecond   int // the bytes that can be read in a second
	stallsAfter int // the bytes that can be read in all
}

// newStream joins two ends, and hinders what the dialler reads.
func newStream(h hindrance) (dialler, listener end) {
	there, back := newFlow(hindrance{}), newFlow(h)
	return end{back, there}, end{there, back}
}

func (e end) Read(b []byte) (int, error)  { return e.in.read(b) }
func (e end) Write(b []byte) (int, error) { return e.out.write(b) }

// Close drops what this end has not read. The other end can still read what this end has written.
func (e end) Close() error {
	e.in.change(func() { e.in.isClosed, e.in.unread = true, bytes.Buffer{} })
	e.out.change(func() { e.out.isClosed = true })
	return nil
}

// A flow is one direction of a stream.
type flow struct {
	hindrance
	// changed is signalled whenever a later field changes, and its lock guards those.
	changed  *sync.Cond
	unread   bytes.Buffer
	taken    int // the bytes that have been read
	isClosed bool
}

func newFlow(h hindrance) *flow {
	return &flow{hindrance: h, changed: sync.NewCond(new(sync.Mutex))}
}

// change runs edit under the lock. Edit may wait for other changes.
func (f *flow) change(edit func()) {
	f.changed.L.Lock()
	defer f.changed.L.Unlock()
	edit()
	f.changed.Broadcast()
}

func (f *flow) write(b []byte) (n int, err error) {
	f.change(func() {
		for f.unread.Len() >= windowBytes && !f.isClosed {
			f.changed.Wait()
		}
		if f.isClosed {
			err = io.ErrClosedPipe
			return
		}
		n, err = f.unread.Write(b)
	})
	return n, err
}

// readable is how many bytes can be read now. It needs the lock.
func (f *flow) readable() int {
	if f.stallsAfter > 0 {
		return min(f.unread.Len(), f.stallsAfter-f.taken)
	}
	return f.unread.Len()
}

func (f *flow) read(b []byte) (n int, err error) {
	if f.perSecond > 0 {
		b = b[:min(len(b), slowReadBytes)]
	}
	f.change(func() {
		for f.readable() == 0 && !f.isClosed {
			f.changed.Wait()
		}
		if f.readable() == 0 {
			err = io.EOF
		}
		n = copy(b, f.unread.Next(min(len(b), f.readable())))
		f.taken += n
	})
	if f.perSecond > 0 {
		time.Sleep(time.Duration(n) * time.Second / time.Duration(f.perSecond))
	}
	return n, err
}
