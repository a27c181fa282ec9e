package transport

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/client"
	ma "github.com/multiformats/go-multiaddr"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// These tests play a peer that is stock go-libp2p and follows docs/protocol/links.md.

var stockProtocol = protocol.ID("/tidewatch/link/1/" + testDB.String())

func stockHost(t testing.TB) (host.Host, op.Key) {
	h, err := libp2p.New(libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { h.Close() })
	key, _ := keyOf(h.ID())
	return h, key
}

func infoOf(t testing.TB, k op.Key, addr string) peer.AddrInfo {
	return peer.AddrInfo{ID: idOf(k), Addrs: []ma.Multiaddr{mustParse(t, addr).multiaddr()}}
}

func stockStream(t testing.TB, h host.Host, to peer.AddrInfo) network.Stream {
	t.Helper()
	if err := h.Connect(t.Context(), to); err != nil {
		t.Fatal(err)
	}
	s, err := h.NewStream(t.Context(), to.ID, stockProtocol)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// echo returns everything, notes and all.
func echo(s network.Stream) { io.Copy(s, s) }

func TestStockPeerInEitherRole(t *testing.T) {
	r := start(t, Config{Discovery: true})
	dialler, diallerKey := stockHost(t)
	go echo(stockStream(t, dialler, infoOf(t, r.key, r.Addrs()[0])))
	listener, listenerKey := stockHost(t)
	listener.SetStreamHandler(stockProtocol, echo)
	r.Add(listener.Addrs()[0].String())

	for _, k := range []op.Key{diallerKey, listenerKey} {
		for _, n := range []int{1, limit.FrameBytes} {
			frame := randomBytes(n)
			r.await(k).Send(frame)
			r.expect(frame)
		}
	}
}

func TestAbuseEndsTheLink(t *testing.T) {
	r := start(t, Config{Discovery: true})
	for name, abuse := range map[string][]byte{
		"oversized frame": binary.AppendUvarint(nil, limit.FrameBytes+1),
		"oversized note":  binary.AppendUvarint([]byte{0}, limit.NoteBytes+1),
		"endless length":  bytes.Repeat([]byte{0xff}, 20),
		"flood of beats":  make([]byte, 1000),
		"broken hello":    {0, 2, noteHello, 50},
	} {
		h, key := stockHost(t)
		s := stockStream(t, h, infoOf(t, r.key, r.Addrs()[0]))
		s.Write([]byte{1, 7})
		l := r.await(key)
		r.expect([]byte{7})
		s.Write(abuse)
		if <-l.done; l.Err() == errSilent {
			t.Errorf("%s was put up with", name)
		}
	}
}

func TestRelayServesOnlyMembers(t *testing.T) {
	member, memberKey := stockHost(t)
	stranger, _ := stockHost(t)
	r := start(t, Config{Discovery: true, Group: func(k op.Key) (string, bool) { return "", k == memberKey }})
	relay := infoOf(t, r.key, r.Addrs()[0])
	if _, err := client.Reserve(t.Context(), member, relay); err != nil {
		t.Fatal(err)
	}
	if _, err := client.Reserve(t.Context(), stranger, relay); err == nil {
		t.Error("a stranger got a reservation")
	}
	circuit := ma.StringCast("/p2p/" + relay.ID.String() + "/p2p-circuit")
	if stranger.Connect(t.Context(), peer.AddrInfo{ID: member.ID(), Addrs: []ma.Multiaddr{circuit}}) == nil {
		t.Error("a stranger got a circuit")
	}
}

// Of the dials to a peer's addresses, all but the first to succeed are cancelled.
func TestACancelledDialThroughARelayLeavesOurPlaceThere(t *testing.T) {
	dialling, cancel := context.WithCancel(t.Context())
	defer cancel()
	var armed atomic.Bool
	gaveUp := make(chan struct{})
	relay := start(t, Config{Discovery: true, Group: func(op.Key) (string, bool) {
		if armed.Load() { // the relay is asked where it sees us, and has yet to answer
			cancel()
			<-gaveUp
		}
		return "", true
	}})
	r, via := start(t, Config{Discovery: true}), infoOf(t, relay.key, relay.Addrs()[0])
	var reserved atomic.Bool
	go r.host.Reserve(t.Context(), via, func() { reserved.Store(true) })
	eventually(t, "a reservation", reserved.Load)

	caller, _ := stockHost(t)
	circuit := via.Addrs[0].Encapsulate(ma.StringCast("/p2p/" + via.ID.String() + "/p2p-circuit"))
	armed.Store(true)
	_, _ = r.host.DialRelayed(dialling, caller.ID(), circuit)
	close(gaveUp)
	if err := caller.Connect(t.Context(), peer.AddrInfo{ID: idOf(r.key), Addrs: []ma.Multiaddr{circuit}}); err != nil {
		t.Fatalf("the replica cannot be reached through its relay any more: %v", err)
	}
}

func TestStrangerGetsFewStreams(t *testing.T) {
	r := start(t, Config{Group: func(op.Key) (string, bool) { return "", false }})
	h, _ := stockHost(t)
	if err := h.Connect(t.Context(), infoOf(t, r.key, r.Addrs()[0])); err != nil {
		t.Fatal(err)
	}
	served := 0
	for range 20 {
		s, err := h.Network().NewStream(network.WithNoDial(t.Context(), "one connection"), idOf(r.key))
		if err != nil {
			break
		}
		if _, err := s.Read(make([]byte, 1)); err == nil { // the start of a negotiation
			served++
		}
	}
	if most := limit.MuxedFreeBytes / (256 << 10); served == 0 || served > most {
		t.Fatalf("%d streams were served at once, want 1 to %d", served, most)
	}
}

func TestStalledHandshakesDoNotKeepOutAPeer(t *testing.T) {
	t.Parallel()
	a := start(t, Config{})
	closed := make(chan struct{}, 4*limit.Handshakes)
	for range cap(closed) {
		c, err := net.Dial("tcp", a.Addrs()[0])
		if err != nil {
			t.Fatal(err)
		}
		context.AfterFunc(t.Context(), func() { c.Close() })
		go func() { io.Copy(io.Discard, c); closed <- struct{}{} }()
	}
	b := start(t, Config{Peers: a.Addrs()})
	exchange(a, b)
	eventually(t, "the excess being closed", func() bool { return len(closed) > cap(closed)-limit.Handshakes })
}

func TestLobbyFavoursTheQuietAddress(t *testing.T) {
	var l lobby
	noisy, quiet := ipOf(ma.StringCast("/ip4/192.0.2.1")), ipOf(ma.StringCast("/ip4/192.0.2.2"))
	oldest, _ := l.enter(t.Context(), noisy)
	for range 2 * limit.Handshakes {
		l.enter(t.Context(), noisy)
	}
	if ctx, _ := l.enter(t.Context(), quiet); ctx == nil || oldest.Err() == nil || len(l.guests) != limit.Handshakes {
		t.Fatalf("admitted: %t, evicted: %t, %d places", ctx != nil, oldest.Err() != nil, len(l.guests))
	}
}

func TestStrangersCannotCrowdOutAMember(t *testing.T) {
	member := op.GenerateSigner()
	a := start(t, Config{Group: func(k op.Key) (string, bool) { return "", k == member.Key() }})
	for range limit.StrangerLinks + 8 {
		start(t, Config{Peers: a.Addrs()})
	}
	eventually(t, "a full house", func() bool { return len(a.Links()) == limit.StrangerLinks })
	exchange(a, start(t, Config{Signer: member, Peers: a.Addrs()}))
	if n := len(a.Links()); n > limit.StrangerLinks+1 {
		t.Fatalf("%d links", n)
	}
}

func TestStrangersWhoArriveTogetherAreCounted(t *testing.T) {
	const crowd = limit.StrangerLinks + 8
	member := op.GenerateSigner()
	var asked atomic.Int32
	together, release := context.WithCancel(t.Context())
	defer release()
	a := start(t, Config{Group: func(k op.Key) (string, bool) {
		if asked.Add(1) == crowd {
			release()
		}
		<-together.Done() // so each has listed the links before any is one
		return "", k == member.Key()
	}})
	for range crowd {
		start(t, Config{Peers: a.Addrs()})
	}
	eventually(t, "a full house", func() bool { return len(a.Links()) >= limit.StrangerLinks })
	exchange(a, start(t, Config{Signer: member, Peers: a.Addrs()}))
	if n := len(a.Links()); n > limit.StrangerLinks+1 {
		t.Fatalf("%d links", n)
	}
}

func TestClaimedLengthAllocatesNothing(t *testing.T) {
	claim := append(binary.AppendUvarint(nil, limit.FrameBytes), "short"...)
	r := bufio.NewReader(bytes.NewReader(claim))
	var before, after runtime.MemStats
	runtime.GC() // twice, to empty the pools
	runtime.GC()
	runtime.ReadMemStats(&before)
	readMessage(r)
	runtime.ReadMemStats(&after)
	if n := after.TotalAlloc - before.TotalAlloc; n > limit.FrameBytes/4 {
		t.Fatalf("%d bytes were allocated for 5", n)
	}
}

func FuzzFrames(f *testing.F) {
	f.Add([]byte{3, 1, 2, 3, 0, 0, 0, 1, noteAsk})
	f.Fuzz(func(t *testing.T, stream []byte) {
		r := bufio.NewReader(bytes.NewReader(stream))
		for {
			body, isNote, err := readMessage(r)
			if err != nil {
				return
			}
			again := append(message{body: body, isNote: isNote}.appendHeader(nil), body...)
			got, gotNote, err := readMessage(bufio.NewReader(bytes.NewReader(again)))
			if err != nil || gotNote != isNote || !bytes.Equal(got, body) {
				t.Fatalf("%x came back as %x, %v", body, got, err)
			}
		}
	})
}

func TestIdleStrangersAreEvicted(t *testing.T) {
	t.Parallel()
	r := start(t, Config{Group: func(op.Key) (string, bool) { return "", false }})
	var hosts []host.Host
	for range limit.StrangerLinks + 3 {
		h, _ := stockHost(t)
		if err := h.Connect(t.Context(), infoOf(t, r.key, r.Addrs()[0])); err != nil {
			t.Fatal(err)
		}
		hosts = append(hosts, h)
	}
	eventually(t, "the oldest three being closed", func() bool {
		return slices.IndexFunc(hosts, func(h host.Host) bool { return len(h.Network().Conns()) > 0 }) == 3
	})
}

// A thief in the south enrols puppets, which each take a place at a relay and then do nothing. A member
// of the north must still get a place there, as it would get a link by displacing one of them.
func TestOneGroupCannotTakeEveryPlaceAtARelay(t *testing.T) {
	honest, honestKey := stockHost(t)
	r := start(t, Config{Discovery: true, Group: func(k op.Key) (string, bool) {
		if k == honestKey {
			return "north", true
		}
		return "south", true
	}})
	relay := infoOf(t, r.key, r.Addrs()[0])
	for range limit.MuxedConns {
		puppet, err := libp2p.New(libp2p.NoListenAddrs)
		if err != nil {
			t.Fatal(err)
		}
		defer puppet.Close()
		if _, err := client.Reserve(t.Context(), puppet, relay); err != nil {
			t.Fatal(err)
		}
	}
	var err error
	for range 10 {
		if _, err = client.Reserve(t.Context(), honest, relay); err == nil {
			return
		}
		time.Sleep(time.Second)
	}
	t.Fatalf("the member of the north gets no place at the relay: %v", err)
}
