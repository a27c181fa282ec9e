package transport

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/core/sec"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	"github.com/libp2p/go-libp2p/p2p/security/noise"
	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
	mss "github.com/multiformats/go-multistream"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/transport/muxed"
	"tidewatch.example/tidewatch/internal/transport/sock"
)

func linkProtocol(db op.ID) protocol.ID  { return protocol.ID("/tidewatch/link/1/" + db.String()) }
func enrolProtocol(db op.ID) protocol.ID { return protocol.ID("/tidewatch/enrol/1/" + db.String()) }

// ErrOtherDatabase is a peer that does not serve this database.
var ErrOtherDatabase = errors.New("the peer does not serve this database")

// A pipe is a byte stream to an authenticated peer, on which a protocol has
// been agreed: a whole Noise connection, or one stream of a multiplexed one.
type pipe struct {
	io.ReadWriter
	ends
	socket     *sock.Conn // under ReadWriter, if the pipe has it to itself
	closeWrite func() error
	close      func() // at once; may be called again
	unread     []byte // what was read before the pipe became a link, and is read again first
}

func (p *pipe) Read(b []byte) (int, error) {
	if len(p.unread) == 0 {
		return p.ReadWriter.Read(b)
	}
	n := copy(b, p.unread)
	p.unread = p.unread[n:]
	if len(p.unread) == 0 {
		p.unread = nil
	}
	return n, nil
}

// Write makes Noise records that each fit in a TCP segment. The peer hears nothing of a record until all
// of it has come, and on a slow path a long one would take more time than a link may be silent.
func (p *pipe) Write(b []byte) (n int, err error) {
	if p.socket != nil && len(b) > muxed.RecordBytes {
		p.socket.Cork()
		defer p.socket.Uncork()
	}
	for record := range slices.Chunk(b, muxed.RecordBytes) {
		written, err := p.ReadWriter.Write(record)
		n += written
		if err != nil {
			return n, err
		}
	}
	return n, nil
}

// ends says who is at the far end of a connection, and where both ends are.
type ends struct {
	peer          op.Key
	local, remote ma.Multiaddr
}

func endsOf(c network.Conn) (ends, error) {
	key, err := keyOf(c.RemotePeer())
	return ends{key, c.LocalMultiaddr(), c.RemoteMultiaddr()}, err
}

func barePipe(c *secured) *pipe {
	c.socket.Unblock()
	return &pipe{
		ReadWriter: c.SecureConn, ends: c.ends, socket: c.socket,
		closeWrite: c.socket.CloseWrite,
		close:      func() { c.socket.Close() },
	}
}

// streamPipe closes conn with the stream, so that a dead link's connection is
// never used for the next.
func streamPipe(s network.MuxedStream, conn io.Closer, e ends) *pipe {
	return &pipe{
		ReadWriter: s, ends: e,
		closeWrite: s.CloseWrite,
		close:      sync.OnceFunc(func() { conn.Close() }),
	}
}

// writeAll blocks until the transport has taken b.
func (p *pipe) writeAll(b []byte) error {
	_, err := p.Write(b)
	if err == nil && p.socket != nil {
		err = p.socket.Flush()
	}
	return err
}

// An endpoint is one device's means of making pipes.
type endpoint struct {
	key     op.Key
	private crypto.PrivKey
	noise   *noise.SessionTransport
	tuning  sock.Tuning
	sockets sock.Set // all that are open, multiplexed or not, but for callers who have yet to shake hands
	muxer   *muxed.Muxer
	secret  func() []byte // see Config.Secret

	listening []ma.Multiaddr // fixed before the first dial
}

func newEndpoint(s *op.Signer, congestion string) (*endpoint, error) {
	tuning, err := sock.NewTuning(congestion)
	if err != nil {
		return nil, err
	}
	seed := s.Seed()
	private, err := crypto.UnmarshalEd25519PrivateKey(ed25519.NewKeyFromSeed(seed[:]))
	if err != nil {
		return nil, err
	}
	security, err := noise.New(noise.ID, private, nil)
	if err != nil {
		return nil, err
	}
	// The handshake proves a key. Whether it is the expected one is checked afterwards.
	session, err := security.WithSessionOptions(noise.DisablePeerIDCheck())
	noSecret := func() []byte { return nil }
	return &endpoint{key: s.Key(), private: private, noise: session, tuning: tuning, muxer: new(muxed.Muxer), secret: noSecret}, err
}

// A secured is a TCP connection after the Noise handshake.
type secured struct {
	sec.SecureConn
	ends
	socket *sock.Conn
}

func newSecured(c sec.SecureConn, socket *sock.Conn) (*secured, error) {
	key, err := keyOf(c.RemotePeer())
	if err != nil {
		return nil, err
	}
	addressed, err := manet.WrapNetConn(socket)
	if err != nil {
		return nil, err
	}
	return &secured{c, ends{key, addressed.LocalMultiaddr(), addressed.RemoteMultiaddr()}, socket}, nil
}

// secureInbound does the listener's part of the handshake. The caller closes
// the socket if it fails or takes too long. Declined is told of each proposal that comes before Noise.
func (e *endpoint) secureInbound(ctx context.Context, socket *sock.Conn, declined func(protocol.ID)) (*secured, error) {
	security := mss.NewMultistreamMuxer[protocol.ID]()
	security.AddHandlerWithFunc(noise.ID, func(proposal protocol.ID) bool {
		if proposal != noise.ID {
			declined(proposal)
		}
		return proposal == noise.ID
	}, nil)
	if _, _, err := security.Negotiate(socket); err != nil {
		return nil, err
	}
	c, err := e.noise.SecureInbound(ctx, socket, "")
	if err != nil {
		return nil, err
	}
	return newSecured(c, socket)
}

// agree lets the dialler choose one of the protocols.
func agree(rw io.ReadWriteCloser, protocols ...protocol.ID) (protocol.ID, error) {
	m := mss.NewMultistreamMuxer[protocol.ID]()
	for _, p := range protocols {
		m.AddHandler(p, nil)
	}
	chosen, _, err := m.Negotiate(rw)
	return chosen, err
}

// dial opens a pipe for proto. It calls proved once the peer's key is known,
// before the peer hears what the connection is for; an error there ends it.
func (e *endpoint) dial(ctx context.Context, a Addr, proto protocol.ID, proved func(op.Key) error) (*pipe, error) {
	check := func(got op.Key) error {
		if a.Key != (op.Key{}) && a.Key != got {
			return fmt.Errorf("the peer there has key %s, not %s", got.Short(), a.Key.Short())
		}
		return proved(got)
	}
	if at := a.multiaddr(); tcpPattern.Matches(at) {
		return e.dialTCP(ctx, at, proto, check)
	}
	return nil, errors.New("a relayed address needs a key, membership, and discovery turned on")
}

func (e *endpoint) dialTCP(ctx context.Context, at ma.Multiaddr, proto protocol.ID, check func(op.Key) error) (p *pipe, err error) {
	socket, err := e.connect(ctx, at, false)
	if err != nil {
		return nil, err
	}
	defer closeIfAbandoned(ctx, socket, &err)()

	// Noise's first message follows the proposal without waiting for the answer.
	c, err := e.noise.SecureOutbound(ctx, proposeNoise(socket, e.knock()), "")
	if err != nil {
		return nil, fmt.Errorf("handshake: %w", err)
	}
	conn, err := newSecured(c, socket)
	if err != nil {
		return nil, err
	}
	if err := check(conn.peer); err != nil {
		return nil, err
	}
	// Where libp2p agrees on a multiplexer, first propose doing without one.
	chosen, err := mss.SelectOneOf([]protocol.ID{proto, yamux.ID}, conn)
	if err != nil {
		return nil, err
	}
	if chosen == proto {
		return barePipe(conn), nil
	}
	session, err := e.muxer.NewConn(c, false, nil)
	if err != nil {
		return nil, err
	}
	return openStream(ctx, session, conn.ends, proto)
}

// connect dials from the address listened on, and if sharePort from its port too.
func (e *endpoint) connect(ctx context.Context, at ma.Multiaddr, sharePort bool) (*sock.Conn, error) {
	family, address, err := manet.DialArgs(at)
	if err != nil {
		return nil, err
	}
	source := e.sourceFor(ipOf(at))
	if !sharePort {
		source = netip.AddrPortFrom(source.Addr(), 0)
	}
	var from *net.TCPAddr
	if source.IsValid() && (sharePort || !source.Addr().IsUnspecified()) {
		from = net.TCPAddrFromAddrPort(source)
	}
	socket, err := e.openSocket(ctx, family, address, from)
	if err == nil {
		e.sockets.Add(socket)
	}
	return socket, err
}

// sourceFor is the first listening address that can reach target, if any.
func (e *endpoint) sourceFor(target netip.Addr) netip.AddrPort {
	for _, at := range e.listening {
		ip := ipOf(at)
		if ip.Is4() == target.Is4() && (ip.IsUnspecified() || ip.IsLoopback() == target.IsLoopback()) {
			return netip.AddrPortFrom(ip, portOf(at))
		}
	}
	return netip.AddrPort{}
}

// proposing is a socket whose first write is preceded by proposals of multistream-select, and
// whose first read by their answers. Noise writes before it reads.
type proposing struct {
	net.Conn
	proposals, answers []byte // nil once they have been written, and read
}

// proposeNoise proposes a knock first, if there is one.
func proposeNoise(socket net.Conn, knock protocol.ID) *proposing {
	p := &proposing{Conn: socket}
	exchange := func(proposal, answer protocol.ID) {
		p.proposals = codec.AppendBytes(p.proposals, proposal+"\n")
		p.answers = codec.AppendBytes(p.answers, answer+"\n")
	}
	exchange(mss.ProtocolID, mss.ProtocolID)
	if knock != "" {
		exchange(knock, "na")
	}
	exchange(noise.ID, noise.ID)
	return p
}

func (p *proposing) Write(b []byte) (int, error) {
	if p.proposals == nil {
		return p.Conn.Write(b)
	}
	first := append(p.proposals, b...)
	p.proposals = nil
	if _, err := p.Conn.Write(first); err != nil {
		return 0, err
	}
	return len(b), nil
}

func (p *proposing) Read(b []byte) (int, error) {
	for len(p.answers) > 0 {
		got := make([]byte, len(p.answers))
		n, err := p.Conn.Read(got)
		if err != nil {
			return 0, err
		}
		if !bytes.HasPrefix(p.answers, got[:n]) {
			return 0, errors.New("the peer does not speak libp2p with Noise")
		}
		p.answers = p.answers[n:]
	}
	return p.Conn.Read(b)
}

// closeIfAbandoned closes c if ctx ends before the returned function is called,
// or if *err is set by then.
func closeIfAbandoned(ctx context.Context, c io.Closer, err *error) func() {
	stop := context.AfterFunc(ctx, func() { c.Close() })
	return func() {
		if !stop() {
			*err = context.Cause(ctx)
		}
		if *err != nil {
			c.Close()
		}
	}
}

// openStream makes a pipe of a multiplexed connection, which it takes over.
func openStream(ctx context.Context, conn network.MuxedConn, e ends, proto protocol.ID) (p *pipe, err error) {
	defer closeIfAbandoned(ctx, conn, &err)()
	s, err := conn.OpenStream(ctx)
	if err != nil {
		return nil, err
	}
	go refuseStreams(conn)
	if err := propose(s, proto); err != nil {
		return nil, err
	}
	return streamPipe(s, conn, e), nil
}

func propose(s network.MuxedStream, proto protocol.ID) error {
	err := mss.SelectProtoOrFail(proto, s)
	if errors.Is(err, mss.ErrNotSupported[protocol.ID]{}) {
		return ErrOtherDatabase
	}
	return err
}

// refuseStreams turns away what a stock libp2p peer opens unasked, such as identify.
func refuseStreams(conn network.MuxedConn) {
	for {
		s, err := conn.AcceptStream()
		if err != nil {
			return
		}
		s.Reset()
	}
}
