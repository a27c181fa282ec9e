package transport

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/protocol/holepunch"
	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"tidewatch.example/tidewatch/internal/core/codec"
)

// A member on the internet calls a replica through its relay. When the replica proposes a hole
// punch, the member names a port on the replica's own loopback interface. Nothing may call there.
func TestAHolePunchCannotSendUsInwards(t *testing.T) {
	if !isIsolated(t, "for n in 1 2; do ip addr add 203.0.113.$n/32 dev lo; done") { // The test needs public addresses.
		return
	}
	private, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer private.Close()
	inwards, _ := manet.FromNetAddr(private.Addr())

	relay := start(t, Config{Discovery: true, Listen: []string{"203.0.113.1:0"}})
	victim := start(t, Config{Discovery: true, Listen: []string{"203.0.113.2:0"}})
	via := infoOf(t, relay.key, relay.Addrs()[0])
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	reserved := make(chan struct{}, 1)
	go victim.host.Reserve(ctx, via, func() { reserved <- struct{}{} }) // as it does behind NAT
	select {
	case <-reserved:
	case <-time.After(20 * time.Second):
		t.Fatal("no reservation")
	}

	liar, err := libp2p.New(libp2p.NoListenAddrs, libp2p.EnableRelay())
	if err != nil {
		t.Fatal(err)
	}
	defer liar.Close()
	liar.SetStreamHandler(holepunch.Protocol, func(s network.Stream) {
		defer s.Close()
		s.Read(make([]byte, 4096))
		connect := codec.AppendBytes([]byte{0x08, 100, 0x12}, inwards.Bytes()) // HolePunch{type: CONNECT, ObsAddrs}
		s.Write(codec.AppendBytes(nil, connect))
		s.Read(make([]byte, 4096))
	})
	circuit := via.Addrs[0].Encapsulate(ma.StringCast("/p2p/" + via.ID.String() + "/p2p-circuit"))
	if err := liar.Connect(ctx, peer.AddrInfo{ID: idOf(victim.key), Addrs: []ma.Multiaddr{circuit}}); err != nil {
		t.Fatal(err)
	}

	private.(*net.TCPListener).SetDeadline(time.Now().Add(15 * time.Second))
	if c, err := private.Accept(); err == nil {
		c.Close()
		t.Fatalf("a peer on the internet has made the replica dial %s", private.Addr())
	}
}
