package muxed

import (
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

var errWindows = errors.New("no memory left for this peer's streams")

// A Muxer is yamux with bounded receive windows, which is all that a peer can
// make it buffer. Every connection has a small share. Members draw on a common
// pool for more streams and larger windows. The zero value knows no members.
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
	return libp2pyamux.NewMuxedConn(session), nil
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

func (w *window) ReserveMemory(n int, _ uint8) error {
	m := w.muxer
	member := m.Member != nil && m.Member(w.peer)
	m.mu.Lock()
	defer m.mu.Unlock()
	w.add(n)
	mayPool := member && w.bytes <= limit.MuxedConnBytes && m.pooled <= limit.MuxedPoolBytes
	if w.bytes > limit.MuxedFreeBytes && !mayPool {
		w.add(-n)
		return errWindows
	}
	return nil
}

func (w *window) ReleaseMemory(n int) {
	w.muxer.mu.Lock()
	defer w.muxer.mu.Unlock()
	w.add(-min(n, w.held))
}

func (w *window) Done() { w.ReleaseMemory(limit.MuxedConnBytes) }
