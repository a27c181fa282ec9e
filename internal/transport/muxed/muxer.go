package muxed

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	libp2pyamux "github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	"github.com/libp2p/go-yamux/v5"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// RecordBytes is the most that should be written to a link at once. Each write becomes a Noise
// record, of which neither a relay nor the far end sees anything until all of it has come. This fits
// in one TCP segment, so a link is heard on any path on which TCP makes progress.
const RecordBytes = 1280

// writeTime is how long a write may wait for room in the socket. It is generous, since TCP
// and the heartbeat end a connection that is dead, and this must not end one that is slow.
const writeTime = 5 * time.Minute

const (
	// firstWindowBytes is the window with which yamux opens every stream.
	firstWindowBytes = 256 << 10
	// openingPriority is the priority at which yamux reserves a first window. A window grows at a lower one.
	openingPriority = 255
	// freeStreams is how many streams any connection may have.
	freeStreams = limit.MuxedFreeBytes / firstWindowBytes
	// unacceptedStreams is how many of a connection's streams may wait to be accepted or reset.
	unacceptedStreams = 4
)

// The pool is shared by precedence. Windows grow only while much of it is free, and the last of it is not for circuits.
const (
	growthPoolBytes  = limit.MuxedPoolBytes / 2
	circuitPoolBytes = limit.MuxedPoolBytes * 7 / 8
)

var errWindows = errors.New("no memory left for this peer's streams")

// A Muxer is yamux with bounded receive windows, which is all that a peer can
// make it buffer. Every connection has a small share. Members draw on a common
// pool for more streams and larger windows. The zero value knows no members.
//
// A lack of memory refuses one new stream, and never harms the streams that are open.
type Muxer struct {
	Member func(peer.ID) bool

	mu     sync.Mutex
	pooled int
}

// NewConn implements network.Multiplexer.
func (m *Muxer) NewConn(c net.Conn, isServer bool, _ network.PeerScope) (network.MuxedConn, error) {
	config := yamux.DefaultConfig()
	config.LogOutput = io.Discard
	config.ReadBufSize = 0 // Noise has a buffer
	config.ConnectionWriteTimeout = writeTime
	config.AcceptBacklog = unacceptedStreams
	config.MaxStreamWindowSize = limit.MuxedConnBytes / 2
	// The pings that measure the round trip cannot be turned off. They serve
	// as the keepalive, for NATs too.
	config.EnableKeepAlive, config.MeasureRTTInterval = false, time.Minute

	a := &account{muxer: m}
	if secured, ok := c.(network.ConnSecurity); ok {
		a.peer = secured.RemotePeer()
	}
	open := yamux.Client
	if isServer {
		open = yamux.Server
	}
	session, err := open(c, config, func() (yamux.MemoryManager, error) { return &window{account: a}, nil })
	if err != nil {
		return nil, err
	}
	return boundedConn{libp2pyamux.NewMuxedConn(session), a}, nil
}

func (m *Muxer) hasRoomForCircuit() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.pooled < circuitPoolBytes
}

// A boundedConn resets each new stream that overdraws its account. The account cannot refuse
// the stream itself, since yamux ends the whole connection if an incoming stream gets no memory.
type boundedConn struct {
	network.MuxedConn
	account *account
}

func (c boundedConn) OpenStream(ctx context.Context) (network.MuxedStream, error) {
	if !c.account.affords(firstWindowBytes, limit.MuxedPoolBytes) {
		return nil, errWindows
	}
	return c.MuxedConn.OpenStream(ctx)
}

func (c boundedConn) AcceptStream() (network.MuxedStream, error) {
	for {
		s, err := c.MuxedConn.AcceptStream()
		if err != nil || c.account.affords(0, limit.MuxedPoolBytes) {
			return s, err
		}
		_ = s.ResetWithError(network.StreamResourceLimitExceeded) // It fails only if the connection has.
	}
}

// An account is the windows of one connection, and a window is one stream's.
// The muxer's lock guards both.
type account struct {
	muxer *Muxer
	peer  peer.ID
	bytes int
}

type window struct {
	*account
	held int
}

func poolShare(bytes int) int { return max(0, bytes-limit.MuxedFreeBytes) }

// add changes the window by n bytes. The lock is held.
func (w *window) add(n int) {
	w.muxer.pooled += poolShare(w.bytes+n) - poolShare(w.bytes)
	w.bytes += n
	w.held += n
}

// affords reports whether the connection may have n bytes more, if the pool is to give out no more than poolBytes in all.
func (a *account) affords(n, poolBytes int) bool {
	m := a.muxer
	isMember := m.Member != nil && m.Member(a.peer)
	m.mu.Lock()
	defer m.mu.Unlock()
	bytes := a.bytes + n
	pooled := m.pooled + poolShare(bytes) - poolShare(a.bytes)
	return bytes <= limit.MuxedFreeBytes || isMember && bytes <= limit.MuxedConnBytes && pooled <= poolBytes
}

// ReserveMemory never refuses a first window: see boundedConn.
func (w *window) ReserveMemory(n int, priority uint8) error {
	if priority != openingPriority && !w.affords(n, growthPoolBytes) {
		return errWindows
	}
	w.muxer.mu.Lock()
	defer w.muxer.mu.Unlock()
	w.add(n)
	return nil
}

func (w *window) ReleaseMemory(n int) {
	w.muxer.mu.Lock()
	defer w.muxer.mu.Unlock()
	w.add(-min(n, w.held))
}

func (w *window) Done() { w.ReleaseMemory(limit.MuxedConnBytes) }
