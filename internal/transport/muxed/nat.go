package muxed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/client"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/pb"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/proto"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/relay"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/util"
	"github.com/libp2p/go-libp2p/p2p/protocol/holepunch"
	"github.com/libp2p/go-libp2p/p2p/protocol/identify"
	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
	mss "github.com/multiformats/go-multistream"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// observeProtocol answers with the caller's address as it looks from outside,
// and closes. It is the one thing that hole punching needs of identify.
const observeProtocol = "/tidewatch/observe/1"

const (
	// circuits is how many a relay carries for one peer.
	circuits = 12
	// punchTime bounds one attempt at a hole punch; libp2p makes three.
	punchTime = 4 * time.Second
	// relayTime bounds one exchange with a relay.
	relayTime = 10 * time.Second
)

type natState struct {
	reserved sync.Map // the connections to our relays

	mu       sync.Mutex
	closed   bool
	relay    *relay.Relay
	puncher  *holepunch.Service
	outside  ma.Multiaddr  // our listening port, as a relay last saw it
	newConns chan struct{} // closed at the next connection, if anyone waits
}

// announce wakes AwaitDirect.
func (n *natState) announce() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.newConns != nil {
		close(n.newConns)
		n.newConns = nil
	}
}

func (n *natState) nextConn() <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.newConns == nil {
		n.newConns = make(chan struct{})
	}
	return n.newConns
}

func (n *natState) outsideAddrs() []ma.Multiaddr {
	n.mu.Lock()
	defer n.mu.Unlock()
	return []ma.Multiaddr{n.outside}
}

func (n *natState) close() {
	n.mu.Lock()
	n.closed = true
	relay, puncher := n.relay, n.puncher
	n.mu.Unlock()
	if puncher != nil {
		puncher.Close()
	}
	if relay != nil {
		relay.Close()
	}
}

// EnableRelay lets members reach each other through this host, and this host
// reach them through others. Circuits have no limit of time or bytes.
func (h *Host) EnableRelay() error {
	resources := relay.DefaultResources()
	resources.Limit = nil
	resources.MaxCircuits = circuits
	resources.BufferSize = RecordBytes
	// A whole group of members may be behind one address.
	resources.MaxReservations = limit.MuxedConns
	resources.MaxReservationsPerIP = limit.MuxedConns
	resources.MaxReservationsPerASN = limit.MuxedConns
	service, err := relay.New(h.host, relay.WithResources(resources), relay.WithACL(circuitGate{h}))
	if err != nil {
		return fmt.Errorf("relay: %w", err)
	}
	h.nat.relay = service
	h.Handle(observeProtocol, func(s network.Stream) {
		_, _ = s.Write(s.Conn().RemoteMultiaddr().Bytes())
		s.Close()
	})
	return client.AddTransport(h.host, h.upgrader)
}

// A circuitGate refuses a circuit, with an answer, before the muxer would have to refuse its streams.
// So a member always has a stream left with which to renew its reservation.
type circuitGate struct{ *Host }

func (circuitGate) AllowReserve(peer.ID, ma.Multiaddr) bool { return true }

func (g circuitGate) AllowConnect(from peer.ID, _ ma.Multiaddr, to peer.ID) bool {
	// The caller's stream is open already.
	leavesEachAFreeStream := g.streamsTo(from) < freeStreams && g.streamsTo(to)+1 < freeStreams
	if leavesEachAFreeStream || g.Muxer.hasRoomForCircuit() {
		return true
	}
	if g.config.RelayFull != nil {
		g.config.RelayFull()
	}
	return false
}

func (h *Host) streamsTo(id peer.ID) (streams int) {
	for _, c := range h.swarm.ConnsToPeer(id) {
		streams += c.Stat().NumStreams
	}
	return streams
}

// mayUse keeps strangers from the relay and from making us dial. A circuit
// needs a reservation at its far end, so both of its ends are members.
func (h *Host) mayUse(id peer.ID, p protocol.ID) bool {
	switch p {
	case proto.ProtoIDv2Hop, proto.ProtoIDv2Stop, holepunch.Protocol, observeProtocol:
		return h.config.Member(id)
	}
	return true
}

// Reserve makes this host reachable through a relay until ctx ends or the relay
// fails, which is when it returns. It calls ready once others can dial it there.
func (h *Host) Reserve(ctx context.Context, via peer.AddrInfo, ready func()) error {
	conn, err := h.reachRelay(ctx, via)
	if err != nil {
		return err
	}
	defer closeIfUnused(conn)
	h.nat.reserved.Store(conn, true)
	defer h.nat.reserved.Delete(conn)
	// No stream is held open, so look now and then whether the connection is.
	check := time.NewTicker(relayTime)
	defer check.Stop()
	for renew := (time.Time{}); !conn.IsClosed(); {
		if time.Now().After(renew) {
			if err := askForReservation(ctx, conn); err != nil {
				return err
			}
			renew = time.Now().Add(relay.DefaultResources().ReservationTTL / 2)
			ready()
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-check.C:
		}
	}
	return errors.New("lost the connection to the relay")
}

// ErrRefused is a relay's answer that it will not take a reservation.
var ErrRefused = errors.New("the relay refuses a reservation")

// askForReservation takes the place of libp2p's client.Reserve, which compares the relay's
// time of expiry with our clock, and so fails on a device that is an hour ahead.
func askForReservation(ctx context.Context, conn network.Conn) error {
	return ask(ctx, conn, proto.ProtoIDv2Hop, func(s network.Stream) error {
		if err := util.NewDelimitedWriter(s).WriteMsg(&pb.HopMessage{Type: pb.HopMessage_RESERVE.Enum()}); err != nil {
			return err
		}
		const answerBytes = 4096
		reader := util.NewDelimitedReader(s, answerBytes)
		defer reader.Close()
		var answer pb.HopMessage
		if err := reader.ReadMsg(&answer); err != nil || answer.GetStatus() == pb.Status_OK {
			return err
		}
		return fmt.Errorf("%w: %s", ErrRefused, answer.GetStatus())
	})
}

// closeIfUnused leaves a connection to a relay open while links go through it. On a slow line their
// data can hold up all else that the relay sends, and their own heartbeats end them if it is dead.
func closeIfUnused(conn network.Conn) {
	if conn.Stat().NumStreams == 0 {
		conn.Close()
	}
}

// reachRelay connects to a relay and learns from it what to punch holes from.
func (h *Host) reachRelay(ctx context.Context, via peer.AddrInfo) (network.Conn, error) {
	ctx, cancel := context.WithTimeout(network.WithForceDirectDial(ctx, "relays do not chain"), relayTime)
	defer cancel()
	conn, err := h.dial(ctx, via)
	if err != nil {
		return nil, err
	}
	outside, err := observe(ctx, conn)
	if err != nil {
		// The connection may be left from an address that we no longer have. But that our
		// caller has given up says nothing against it, and other links may go through it.
		if !errors.Is(ctx.Err(), context.Canceled) {
			closeIfUnused(conn)
		}
		return nil, fmt.Errorf("asking the relay for our address: %w", err)
	}
	if manet.IsPrivateAddr(outside) {
		return conn, nil // The relay is on our side of the NAT, and libp2p punches only from public addresses.
	}
	h.nat.mu.Lock()
	defer h.nat.mu.Unlock()
	h.nat.outside = outside
	if h.nat.puncher == nil && !h.nat.closed {
		// Made only now, because until it has an address it polls for one.
		h.nat.puncher, err = holepunch.NewService(punchingHost{h.host, h.config.MayName}, noIdentify{}, h.nat.outsideAddrs, holepunch.DirectDialTimeout(punchTime))
	}
	return conn, err
}

func observe(ctx context.Context, conn network.Conn) (outside ma.Multiaddr, err error) {
	err = ask(ctx, conn, observeProtocol, func(s network.Stream) error {
		answer, err := io.ReadAll(io.LimitReader(s, 64))
		if err == nil {
			outside, err = ma.NewMultiaddrBytes(answer)
		}
		return err
	})
	return outside, err
}

// ask has one exchange with a relay, on a stream of its own.
func ask(ctx context.Context, conn network.Conn, id protocol.ID, exchange func(network.Stream) error) error {
	ctx, cancel := context.WithTimeout(ctx, relayTime)
	defer cancel()
	s, err := conn.NewStream(ctx)
	if err != nil {
		return err
	}
	defer s.Reset()
	defer context.AfterFunc(ctx, func() { s.Reset() })()
	if err := mss.SelectProtoOrFail(id, s); err != nil {
		return err
	}
	return exchange(s)
}

func (h *Host) dial(ctx context.Context, to peer.AddrInfo) (network.Conn, error) {
	h.swarm.Backoff().Clear(to.ID) // the caller has its own
	defer h.forget(to.ID)
	defer h.noteDial(to.ID)()
	h.swarm.Peerstore().AddAddrs(to.ID, to.Addrs, peerstore.TempAddrTTL)
	return h.swarm.DialPeer(ctx, to.ID)
}

// DialRelayed connects to id at a circuit address. The far end then tries to
// punch a hole: see AwaitDirect.
func (h *Host) DialRelayed(ctx context.Context, id peer.ID, circuit ma.Multiaddr) (network.Conn, error) {
	relayAddr, _ := ma.SplitLast(circuit)
	via, err := peer.AddrInfoFromP2pAddr(relayAddr)
	if err != nil {
		return nil, err
	}
	if _, err := h.reachRelay(ctx, *via); err != nil {
		return nil, err
	}
	return h.dial(ctx, peer.AddrInfo{ID: id, Addrs: []ma.Multiaddr{circuit}})
}

// AwaitDirect returns a connection to id that is not relayed, once there is one.
func (h *Host) AwaitDirect(ctx context.Context, id peer.ID) (network.Conn, error) {
	for {
		next := h.nat.nextConn()
		for _, c := range h.swarm.ConnsToPeer(id) {
			if !Relayed(c) {
				return c, nil
			}
		}
		select {
		case <-next:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// punchingHost dials even when there is a relayed connection, which the blank
// host would take as being connected.
type punchingHost struct {
	host.Host
	mayName func(teller, named ma.Multiaddr) bool
}

func (h punchingHost) Connect(ctx context.Context, to peer.AddrInfo) error {
	// The far end chooses the addresses, and ours offers one. It may have spoken through any of its connections.
	conns := h.Network().ConnsToPeer(to.ID)
	addrs := ma.FilterAddrs(to.Addrs, func(named ma.Multiaddr) bool {
		forbids := func(c network.Conn) bool { return !h.mayName(c.RemoteMultiaddr(), named) }
		return h.mayName != nil && len(conns) > 0 && !slices.ContainsFunc(conns, forbids)
	})
	h.Peerstore().AddAddrs(to.ID, addrs[:min(len(addrs), 2)], peerstore.TempAddrTTL)
	_, err := h.Network().DialPeer(ctx, to.ID)
	return err
}

// noIdentify tells the hole puncher, which asks nothing else of it, that there
// is no identify exchange to wait for.
type noIdentify struct{ identify.IDService }

func (noIdentify) IdentifyWait(network.Conn) <-chan struct{} {
	done := make(chan struct{})
	close(done)
	return done
}
