package muxed

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/pb"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/proto"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/util"
	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"tidewatch.example/tidewatch/internal/core/limit"
)

func TestWindowsAreBounded(t *testing.T) {
	m := &Muxer{Member: func(id peer.ID) bool { return id == "member" }}
	var open []*window
	grab := func(id peer.ID) (got int) {
		w := &window{account: &account{muxer: m, peer: id}}
		for open = append(open, w); w.ReserveMemory(256<<10, 0) == nil && got < 1<<30; {
			got += 256 << 10
		}
		return got
	}
	if got := grab("stranger"); got != limit.MuxedFreeBytes {
		t.Errorf("a stranger got %d bytes", got)
	}
	if got := grab("member"); got != limit.MuxedConnBytes {
		t.Errorf("a member got %d bytes", got)
	}
	for range 30 {
		if got := grab("member"); got < limit.MuxedFreeBytes || m.pooled > limit.MuxedPoolBytes {
			t.Fatalf("a later member got %d bytes, and all have %d", got, m.pooled)
		}
	}
	for _, w := range open {
		w.Done()
	}
	if m.pooled != 0 {
		t.Errorf("%d bytes were not given back", m.pooled)
	}
}

func TestSweepKeepsOnlyWhatIsInUse(t *testing.T) {
	key, _, _ := crypto.GenerateEd25519Key(nil)
	h, err := New(Config{
		Key: key, Member: func(peer.ID) bool { return true },
		Connect: func(_ context.Context, at ma.Multiaddr) (manet.Conn, error) { return manet.Dial(at) },
	})
	if err != nil {
		t.Fatal(err)
	}
	defer h.Close()
	dial := func() network.Conn {
		other, err := libp2p.New(libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { other.Close() })
		c, err := h.dial(t.Context(), peer.AddrInfo{ID: other.ID(), Addrs: other.Addrs()})
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	idle, busy, reserved := dial(), dial(), dial()
	if _, err := busy.NewStream(t.Context()); err != nil {
		t.Fatal(err)
	}
	h.nat.reserved.Store(reserved, true)
	for deadline := time.Now().Add(time.Minute); !idle.IsClosed() && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		h.Sweep(0)
	}
	if !idle.IsClosed() || busy.IsClosed() || reserved.IsClosed() {
		t.Fatalf("closed: idle %t, busy %t, reserved %t", idle.IsClosed(), busy.IsClosed(), reserved.IsClosed())
	}
}

func TestAddressesLastAsLongAsADialDoes(t *testing.T) {
	key, _, _ := crypto.GenerateEd25519Key(nil)
	_, otherKey, _ := crypto.GenerateEd25519Key(nil)
	other, _ := peer.IDFromPublicKey(otherKey)
	var h *Host
	h, err := New(Config{
		Key: key, Member: func(peer.ID) bool { return true },
		Connect: func(context.Context, ma.Multiaddr) (manet.Conn, error) {
			h.forget(other) // An earlier connection ends.
			if len(h.swarm.Peerstore().Addrs(other)) == 0 {
				t.Error("the address is gone during the dial")
			}
			return nil, ErrRefused
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer h.Close()
	_, err = h.dial(t.Context(), peer.AddrInfo{ID: other, Addrs: []ma.Multiaddr{ma.StringCast("/ip4/127.0.0.1/tcp/1")}})
	if kept := h.swarm.Peerstore().Addrs(other); !errors.Is(err, ErrRefused) || len(kept) > 0 {
		t.Errorf("the dial gave %v, and left %v", err, kept)
	}
}

func TestARelayWhoseClockIsBehindGivesAReservationButNoPrivateAddressToPunchFrom(t *testing.T) {
	key, _, _ := crypto.GenerateEd25519Key(nil)
	h, err := New(Config{
		Key: key, Member: func(peer.ID) bool { return true },
		Connect: func(_ context.Context, at ma.Multiaddr) (manet.Conn, error) { return manet.Dial(at) },
	})
	relay, relayErr := libp2p.New(libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"))
	if err := errors.Join(err, relayErr); err != nil {
		t.Fatal(err)
	}
	defer h.Close()
	defer relay.Close()
	relay.SetStreamHandler(observeProtocol, func(s network.Stream) {
		s.Write(s.Conn().RemoteMultiaddr().Bytes())
		s.Close()
	})
	for status, want := range map[pb.Status]error{pb.Status_OK: context.Canceled, pb.Status_RESERVATION_REFUSED: ErrRefused} {
		relay.SetStreamHandler(proto.ProtoIDv2Hop, func(s network.Stream) {
			yesterday := uint64(time.Now().Add(-24 * time.Hour).Unix())
			util.NewDelimitedWriter(s).WriteMsg(&pb.HopMessage{Type: pb.HopMessage_STATUS.Enum(), Status: status.Enum(), Reservation: &pb.Reservation{Expire: &yesterday}})
		})
		ctx, ready := context.WithCancel(t.Context())
		if err := h.Reserve(ctx, peer.AddrInfo{ID: relay.ID(), Addrs: relay.Addrs()}, ready); !errors.Is(err, want) {
			t.Errorf("after the answer %s, Reserve gave %v", status, err)
		}
	}
	if h.nat.puncher != nil {
		t.Errorf("the hole puncher was given %v", h.nat.outside)
	}
}

// listeningHost is a member that relays, and takes calls on loopback. It echoes the streams of echoProtocol.
func listeningHost(t *testing.T, relayFull func()) (*Host, peer.AddrInfo) {
	key, _, _ := crypto.GenerateEd25519Key(nil)
	h, err := New(Config{
		Key: key, Member: func(peer.ID) bool { return true }, RelayFull: relayFull,
		Connect: func(_ context.Context, at ma.Multiaddr) (manet.Conn, error) { return manet.Dial(at) },
	})
	l, listenErr := manet.Listen(ma.StringCast("/ip4/127.0.0.1/tcp/0"))
	if err := errors.Join(err, listenErr, h.EnableRelay()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close(); h.Close() })
	h.Handle(echoProtocol, func(s network.Stream) { io.Copy(s, s) })
	go func() {
		for {
			socket, err := l.Accept()
			if err != nil {
				return
			}
			if c, err := h.upgrader.Upgrade(t.Context(), h.tcp, socket, network.DirInbound, "", &network.NullScope{}); err == nil {
				h.tcp.adopted <- c
			}
		}
	}()
	return h, peer.AddrInfo{ID: h.host.ID(), Addrs: []ma.Multiaddr{l.Multiaddr()}}
}

const echoProtocol = "/echo"

func echoes(s io.ReadWriter) error {
	if _, err := s.Write([]byte{1}); err != nil {
		return err
	}
	_, err := s.Read(make([]byte, 1))
	return err
}

// Each member calls its next four through one relay, which has memory for only some of those circuits.
func TestAFullRelayRefusesNewCircuitsAndKeepsTheOld(t *testing.T) {
	const members, calls = 40, 4
	var refusals atomic.Int32
	relay, via := listeningHost(t, func() { refusals.Add(1) })
	var hosts []*Host
	for range members {
		h, _ := listeningHost(t, nil)
		ready := make(chan error, 2)
		go func() { ready <- h.Reserve(t.Context(), via, func() { ready <- nil }) }()
		if err := <-ready; err != nil {
			t.Fatal(err)
		}
		hosts = append(hosts, h)
	}
	circuit := via.Addrs[0].Encapsulate(ma.StringCast("/p2p/" + via.ID.String() + "/p2p-circuit"))
	var open []network.Conn
	for call := range members * calls {
		from, to := hosts[call%members], hosts[(call+1+call/members)%members]
		if c, err := from.DialRelayed(t.Context(), to.host.ID(), circuit); err == nil {
			open = append(open, c)
		}
	}
	if refused := members*calls - len(open); len(open) < members || refused == 0 || refused != int(refusals.Load()) {
		t.Errorf("%d circuits were made and %d refused, of which the relay told of %d", len(open), refused, refusals.Load())
	}
	for _, c := range open {
		if err := ask(t.Context(), c, echoProtocol, func(s network.Stream) error { return echoes(s) }); err != nil {
			t.Fatalf("a circuit has been cut: %v", err)
		}
	}
	if relay.Muxer.mu.Lock(); relay.Muxer.pooled > limit.MuxedPoolBytes {
		t.Errorf("the relay has given out %d bytes", relay.Muxer.pooled)
	}
	relay.Muxer.mu.Unlock()
	for _, h := range hosts {
		if conns := h.swarm.ConnsToPeer(via.ID); len(conns) != 1 || askForReservation(t.Context(), conns[0]) != nil {
			t.Fatal("a member cannot renew its reservation")
		}
	}
}

func TestAStreamTooManyIsResetAlone(t *testing.T) {
	near, far := net.Pipe()
	strict, _ := new(Muxer).NewConn(near, true, nil)
	eager, _ := (&Muxer{Member: func(peer.ID) bool { return true }}).NewConn(far, false, nil)
	defer strict.Close()
	defer eager.Close()
	go func() {
		for s, err := strict.AcceptStream(); err == nil; s, err = strict.AcceptStream() {
			go io.Copy(s, s)
		}
	}()
	var open []network.MuxedStream
	for range 3 * freeStreams {
		if s, err := eager.OpenStream(t.Context()); err == nil && echoes(s) == nil {
			open = append(open, s)
		}
	}
	if len(open) != freeStreams {
		t.Errorf("a stranger has %d streams", len(open))
	}
	for _, s := range open {
		if err := echoes(s); err != nil {
			t.Fatalf("an open stream has been cut: %v", err)
		}
	}
}
