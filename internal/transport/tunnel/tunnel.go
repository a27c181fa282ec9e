// Package tunnel carries what a TCP connection would, between a browser and a replica's own port: in
// a WebSocket on the TCP port, or in a WebTransport stream on the UDP port of the same number.
//
// A tunnel is neither private nor authentic, and need not be, since Noise runs inside it. For the
// same reason a page of any origin may call: without a member's key, it is a stranger like any other.
package tunnel

import (
	"context"
	"net"
)

// A Stream is a tunnel. It takes one reader and one writer at a time.
type Stream interface {
	net.Conn
	// CloseWrite gives the peer's reader io.EOF, after all that has been written.
	CloseWrite() error
}

// A Lobby gives a caller a place, which it holds until leave. The context ends when
// the caller has been evicted or has taken too long, and is nil if there is no room.
type Lobby func(from net.Addr) (_ context.Context, leave func())

// WebSocketStart is the first byte of a request for a WebSocket. No libp2p connection begins with it.
const WebSocketStart = 'G'
