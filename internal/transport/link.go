package transport

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/transport/muxed"
	"tidewatch.example/tidewatch/internal/transport/peering"
)

const (
	readBufferBytes = 4 << 10
	// inlineBytes is the largest frame that Send writes on its caller's goroutine.
	inlineBytes = 16 << 10
	// batchBytes is the most of a queue that is written to a socket at once.
	batchBytes = 48 * muxed.RecordBytes
	// longQueueBytes is the queue whose emptying the handler hears of.
	longQueueBytes = 8 << 10
	// lingerTime is how long a closing link tries to deliver what is queued.
	lingerTime = time.Second
)

var (
	errQueueFull = errors.New("the peer does not read what it is sent")
	errSilent    = errors.New("the peer has gone silent")
)

// A Link is an authenticated, ordered stream of frames to and from one peer.
// Its methods are safe on any goroutine, and none of them blocks.
type Link struct {
	mesh *Mesh
	pipe *pipe
	id   uint64
	origin
	opened time.Time
	done   chan struct{} // closed after Handler.Disconnected
	// piped ends when the pipe is closed, by closePipe.
	piped    context.Context
	endPiped context.CancelFunc
	// slot is what an incoming link counts as, as of the last review. Mesh.mu guards it.
	slot peering.Peer
	// endWait ends the wait of the last call that has waited for this link. Mesh.mu guards it.
	endWait context.CancelFunc

	in, out    atomic.Uint64
	queued     atomic.Int64
	frames     atomic.Int32 // received since Hold last counted them
	handling   atomic.Bool  // in Handler.Received, so not listening
	closing    atomic.Bool
	useless    atomic.Bool
	accepted   atomic.Bool  // see noteAccepted
	level      atomic.Bool  // see SetLevel
	brought    atomic.Bool  // see SetBroughtGroup
	hailedIn   atomic.Int64 // the hailGap since opened, counted from 1, in which the peer was last hailed
	challenged atomic.Bool  // the peer has asked for our credentials
	valuesAt   atomic.Int64 // when a message about values last came, as a time.Duration since opened
	meter      meter
	packer     packer
	unpacker   unpacker
	restarts   restarts
	heartbeat
	hearing hearing
	exchangeState

	// Hold and Collect own these.
	held     bool
	inAtHold uint64

	mu      sync.Mutex
	queue   []message
	writing bool // a writer goroutine owns the pipe's writing half
	wasLong bool
	reason  error
	writers sync.WaitGroup
}

type message struct {
	body      []byte
	isNote    bool
	mayPack   bool // see packer.pack
	standsFor int  // the size of the frame that body is the packing of, or 0
}

func (m message) appendHeader(b []byte) []byte {
	if m.standsFor > 0 {
		b = codec.AppendBytes(append(b, 0), packedNote(m.standsFor))
	}
	if m.isNote {
		b = append(b, 0)
	}
	return codec.AppendInt(b, len(m.body))
}

// lastLinkID is shared, as a replica that pauses and resumes has one mesh after another.
var lastLinkID atomic.Uint64

// ID tells this link from every other that the process has had.
func (l *Link) ID() uint64 { return l.id }

// Peer is the key that the other end proved it holds.
func (l *Link) Peer() op.Key { return l.pipe.peer }

// Addr is the other end's address.
func (l *Link) Addr() string { return spell(l.pipe.remote) }

// Dialled reports whether this end made the link.
func (l *Link) Dialled() bool { return l.outbound }

// Relayed reports whether the link runs through another member.
func (l *Link) Relayed() bool { return isRelayed(l.pipe.remote) }

// Bytes counts what has been received and sent, without the transport's overhead.
func (l *Link) Bytes() (in, out uint64) { return l.in.Load(), l.out.Load() }

// Queued is the number of bytes given to Send that the transport has yet to take.
func (l *Link) Queued() int { return int(l.queued.Load()) }

// SetBroughtGroup says that the link has brought an operation of a group. It comes before SetLevel, since discovery then keeps a hub that it was only trying.
func (l *Link) SetBroughtGroup() { l.brought.Store(true) }

// SetUseless says whether the peer brings nothing. Discovery replaces such a
// link once it has better, and it is the first to make room for a newcomer.
func (l *Link) SetUseless(useless bool) { l.useless.Store(useless) }

// Err is why the link closed, or nil while it is open.
func (l *Link) Err() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.reason
}

// Send sends a frame of 1 to limit.FrameBytes bytes, and may keep it: the
// caller must not change it afterwards. On a closed link it does nothing.
func (l *Link) Send(frame []byte) {
	if len(frame) > 0 {
		l.send(message{body: frame}, false)
	}
}

// SendCopy is Send for a frame whose memory the caller will use again.
func (l *Link) SendCopy(frame []byte) {
	if len(frame) > 0 {
		l.send(message{body: frame}, true)
	}
}

// SendValues sends a message of less than limit.NoteBytes to the peer's Config.Values.
func (l *Link) SendValues(message []byte) {
	l.restarts.noteBulk()
	l.sendNote(append([]byte{noteValues}, message...))
}

func (l *Link) sendNote(note []byte) { l.send(message{body: note, isNote: true}, false) }

func (l *Link) send(m message, borrowed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.reason != nil {
		return
	}
	l.unsent.Store(0)
	if !l.writing && l.pipe.socket != nil && len(m.body) <= inlineBytes && !m.mayPack {
		l.writeInline(m)
		return
	}
	if l.Queued() > limit.LinkQueueBytes || len(l.queue) > limit.LinkQueueFrames {
		l.closeLocked(errQueueFull)
		return
	}
	if borrowed {
		m.body = bytes.Clone(m.body)
	}
	l.queue = append(l.queue, m)
	l.enqueued(len(m.body))
}

// writeInline is the usual case: one system call, on the caller's goroutine.
func (l *Link) writeInline(m message) {
	buf := pool.Get(len(m.body) + 8)
	n, err := l.pipe.Write(append(m.appendHeader(buf[:0]), m.body...))
	pool.Put(buf)
	l.out.Add(uint64(n))
	if err != nil {
		l.closeLocked(err)
	} else if backlog := l.pipe.socket.Backlog(); backlog > 0 {
		l.enqueued(backlog)
	}
}

// enqueued makes sure that a writer will see to n more bytes. l.mu is held.
func (l *Link) enqueued(n int) {
	if l.queued.Add(int64(n)) >= longQueueBytes {
		l.wasLong = true
	}
	if !l.writing {
		l.writing = true
		l.writers.Go(l.write)
	}
}

// write runs while there is a queue.
func (l *Link) write() {
	if s := l.pipe.socket; s != nil {
		backlog := s.Backlog()
		l.abortOn(s.Flush())
		l.queued.Add(-int64(backlog))
	}
	for {
		l.mu.Lock()
		batch, wasLong, closing := l.queue, l.wasLong, l.reason != nil
		l.queue = nil
		if len(batch) == 0 {
			l.writing, l.wasLong = false, false
		}
		l.mu.Unlock()

		switch {
		case len(batch) > 0:
			l.abortOn(l.writeBatch(batch))
			continue
		case closing:
			_ = l.pipe.closeWrite() // the reader ends the link either way
		case wasLong:
			l.mesh.handler.Drained(l)
		}
		return
	}
}

// writeBatch packs messages into few writes.
func (l *Link) writeBatch(batch []message) error {
	const header = 16
	size := batchBytes
	if l.pipe.socket == nil {
		size = muxed.RecordBytes
	}
	whole := pool.Get(size)
	defer pool.Put(whole)
	buf, payload := whole[:0], 0
	for i, m := range batch {
		batch[i] = message{}
		if m.mayPack {
			payload += len(m.body)
			m = l.packer.pack(m.body, &l.mesh.compressors)
			payload -= len(m.body)
		}
		buf = m.appendHeader(buf)
		for rest, more := m.body, true; more; more = len(rest) > 0 {
			n := min(len(rest), size-len(buf))
			buf, rest, payload = append(buf, rest[:n]...), rest[n:], payload+n
			if len(buf) < size-header && i < len(batch)-1 {
				break
			}
			if err := l.pipe.writeAll(buf); err != nil {
				return err
			}
			l.out.Add(uint64(len(buf)))
			l.queued.Add(-int64(payload))
			buf, payload = buf[:0], 0
		}
	}
	return nil
}

// Close ends the link, after a brief attempt to deliver what is queued. No
// further frame from it is handled. The first reason is the one that is kept.
func (l *Link) Close(reason error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closeLocked(reason)
}

// closeLocked shuts the writing half once the queue is out, and lets the
// reader wait for the peer to do likewise. Closing a socket with unread data
// would reset it, and the peer could lose our last words.
func (l *Link) closeLocked(reason error) {
	if l.reason != nil {
		return
	}
	l.reason = reason
	if reason == nil {
		l.reason = ErrClosed
	}
	l.closing.Store(true)
	l.enqueued(0)
	time.AfterFunc(lingerTime, l.closePipe)
}

// closePipe ends whatever the link's reader and writer are waiting for.
func (l *Link) closePipe() {
	l.endPiped()
	l.pipe.close()
}

// abortOn ends the link at once, if there is an error.
func (l *Link) abortOn(err error) {
	if err != nil {
		l.Close(err)
		l.closePipe()
	}
}

// read hands over frames until the link ends.
func (l *Link) read() error {
	r := bufio.NewReaderSize(linkReader{l}, readBufferBytes)
	for {
		body, isNote, err := l.readUnpacked(r)
		if err == nil && !isNote {
			l.noteAccepted()
			l.frames.Add(1)
		}
		switch {
		case err != nil:
			return err
		case l.closing.Load():
			_, _ = io.Copy(io.Discard, r)
			return ErrClosed
		case !isNote && l.collecting():
			l.mesh.collect(l, body)
		case !isNote:
			l.handling.Store(true)
			l.mesh.handler.Received(l, body)
			l.handling.Store(false)
		default:
			if err := l.mesh.noted(l, body); err != nil {
				return err
			}
		}
	}
}

// linkReader counts bytes as they come, so that a long frame on a slow path
// is not taken for silence. Only those that Noise has authenticated count: after a
// record's length has been spoilt, the socket goes on receiving and nothing is heard.
type linkReader struct{ l *Link }

func (r linkReader) Read(b []byte) (int, error) {
	n, err := r.l.pipe.Read(b)
	r.l.in.Add(uint64(n))
	r.l.noteHeard()
	if err := r.l.pace(n); err != nil {
		return 0, err
	}
	return n, err
}

// tick does what is due every tickTime.
func (l *Link) tick() {
	l.hearing.tick(time.Now(), l.in.Load())
	l.keepBeat()
	if l.packer.isIdle() {
		l.send(message{mayPack: true}, false)
	}
	if l.restarts.isDue(l.out.Load(), l.Queued()) && l.pipe.socket != nil {
		l.mesh.tuning.RestartCongestion(l.pipe.socket)
	}
}
