//go:build !js

package tunnel

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/http3"
	"github.com/quic-go/webtransport-go"
	"golang.org/x/sync/semaphore"
)

// quicConfig allows a caller its request, its tunnel, the three streams of HTTP/3 itself and a spare, and a window like a WebSocket's.
var quicConfig = &quic.Config{
	MaxIncomingStreams: 2, MaxIncomingUniStreams: 4,
	InitialStreamReceiveWindow: receiptBytes, MaxStreamReceiveWindow: windowReceipts * receiptBytes,
	InitialConnectionReceiveWindow: 2 * receiptBytes, MaxConnectionReceiveWindow: 2 * windowReceipts * receiptBytes,
	// The least that QUIC allows. Its default does not fit a path of MTU 1,280, and the socket forbids fragments.
	InitialPacketSize: 1200,
	EnableDatagrams:   true, EnableStreamResetPartialDelivery: true, // WebTransport requires both.
}

// mostHandshakes bounds the QUIC handshakes. The lobby cannot, since one that it has evicted runs on until it ends or times out.
const mostHandshakes = 256

// socketBytes is the size of the socket's buffers, which QUIC raises to 7 MB each if it can.
// It says once in the standard log if it cannot. Only the environment silences that, which a library may not safely change.
const socketBytes = 256 << 10

var errNoRoom = errors.New("no room for another handshake")

// A WebTransport takes tunnels on a UDP port, one for each QUIC connection.
type WebTransport struct {
	socket    net.PacketConn
	transport quic.Transport
	listener  *quic.Listener
	server    webtransport.Server
	running   sync.WaitGroup
}

// A place is a caller's in the lobby. Its connection's context has it, under the key placeKey.
type place struct {
	ctx    context.Context
	leave  func()
	shaken func() // says that the QUIC handshake is over

	// These are set after that handshake, before any request.
	hangUp func()
	keep   func() bool // stops the end of ctx from hanging up, and reports whether it was in time to
}

type placeKey struct{}

// ListenWebTransport gives each caller a place in the lobby before its QUIC handshake. It calls serve with the
// caller's tunnel and the context of that place, which is given up when serve returns.
func ListenWebTransport(network, address string, lobby Lobby, serve func(context.Context, Stream)) (*WebTransport, error) {
	socket, err := net.ListenPacket(network, address)
	if err != nil {
		return nil, err
	}
	w := &WebTransport{socket: socket}
	w.transport.Conn = socket // unwrapped, or QUIC could not answer from the address that was called
	// The lobby shares places by address, so a caller first proves its own.
	w.transport.VerifySourceAddress = func(net.Addr) bool { return true }
	handshakes := semaphore.NewWeighted(mostHandshakes)
	w.transport.ConnContext = func(connection context.Context, caller *quic.ClientInfo) (context.Context, error) {
		if !handshakes.TryAcquire(1) {
			return nil, errNoRoom
		}
		shaken := sync.OnceFunc(func() { handshakes.Release(1) })
		context.AfterFunc(connection, shaken)
		ctx, leave := lobby(asTCP(caller.RemoteAddr))
		if ctx == nil {
			return nil, errNoRoom
		}
		context.AfterFunc(connection, leave)
		return context.WithValue(connection, placeKey{}, &place{ctx: ctx, leave: leave, shaken: shaken}), nil
	}
	w.server.CheckOrigin = anyOrigin
	w.server.H3 = &http3.Server{MaxHeaderBytes: requestBytes, Handler: w.upgrading(serve)}
	w.listener, err = w.transport.Listen(&tls.Config{NextProtos: []string{http3.NextProtoH3}, GetCertificate: certificateFor}, quicConfig)
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	udp := socket.(*net.UDPConn)
	_, _ = udp.SetReadBuffer(socketBytes), udp.SetWriteBuffer(socketBytes) // Larger buffers cost only memory.
	return w, nil
}

func certificateFor(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	der, key, err := certificate(time.Now())
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}

// AcceptAll takes callers until ctx ends.
func (w *WebTransport) AcceptAll(ctx context.Context) {
	for {
		conn, err := w.listener.Accept(ctx)
		if err != nil {
			return
		}
		hangUp := func() { conn.CloseWithError(0, "") }
		p := conn.Context().Value(placeKey{}).(*place)
		p.hangUp, p.keep = hangUp, context.AfterFunc(p.ctx, hangUp)
		p.shaken()
		w.running.Go(func() {
			defer hangUp()
			_ = w.server.ServeQUICConn(conn) // It fails only for what the caller has done, or for Close.
		})
	}
}

func (w *WebTransport) upgrading(serve func(context.Context, Stream)) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		p := request.Context().Value(placeKey{}).(*place)
		defer p.leave()
		session, err := w.server.Upgrade(response, request)
		if err != nil {
			p.hangUp()
			return
		}
		stream, err := session.AcceptStream(p.ctx)
		if err != nil || !p.keep() {
			p.hangUp()
			return
		}
		serve(p.ctx, &webStream{stream, session, p.hangUp})
	}
}

// Close ends every tunnel, and returns once no call of serve is running.
func (w *WebTransport) Close() error {
	err := errors.Join(w.server.Close(), w.transport.Close(), w.socket.Close())
	w.running.Wait()
	return err
}

type webStream struct {
	*webtransport.Stream
	session *webtransport.Session
	hangUp  func()
}

func (s *webStream) LocalAddr() net.Addr  { return asTCP(s.session.LocalAddr()) }
func (s *webStream) RemoteAddr() net.Addr { return asTCP(s.session.RemoteAddr()) }
func (s *webStream) CloseWrite() error    { return s.Stream.Close() }

func (s *webStream) Close() error {
	s.hangUp()
	return nil
}

// asTCP spells an address as that of the connection which the tunnel stands for.
func asTCP(a net.Addr) *net.TCPAddr { return net.TCPAddrFromAddrPort(a.(*net.UDPAddr).AddrPort()) }
