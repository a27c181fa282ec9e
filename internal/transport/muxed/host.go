// Package muxed is the part of the mesh that is stock libp2p: multiplexed
// connections in a swarm, circuit relay and hole punching. Direct links between
// replicas do not pass through it.
//
// The host is put together from parts. It has no identify, ping, AutoNAT or
// connection manager, so it is silent, and nearly free, until it is used.
package muxed

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/core/sec"
	"github.com/libp2p/go-libp2p/core/transport"
	blankhost "github.com/libp2p/go-libp2p/p2p/host/blank"
	"github.com/libp2p/go-libp2p/p2p/host/eventbus"
	"github.com/libp2p/go-libp2p/p2p/host/peerstore/pstoremem"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/libp2p/go-libp2p/p2p/net/upgrader"
	"github.com/libp2p/go-libp2p/p2p/security/noise"
	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/transport/peering"
)

// negotiateTime is how long a new stream has to say what it is for.
const negotiateTime = 10 * time.Second

// Config is what a Host needs from its owner.
type Config struct {
	Key crypto.PrivKey
	// Member says who may use the relay and hold large buffers.
	Member func(peer.ID) bool
	// Group is a member's group. Places are shared between groups. Nil puts all in one.
	Group func(peer.ID) string
	// MayName reports whether a peer at teller may have us dial an address. Nil allows none.
	MayName func(teller, named ma.Multiaddr) bool
	// Connect dials TCP from the port that is listened on.
	Connect func(context.Context, ma.Multiaddr) (manet.Conn, error)
	// RelayFull, if set, hears of each circuit that the relay has refused for lack of memory.
	RelayFull func()
}

// A Host serves streams on multiplexed connections.
type Host struct {
	Muxer    *Muxer
	config   Config
	host     *blankhost.BlankHost
	swarm    *swarm.Swarm
	upgrader transport.Upgrader
	tcp      *tcpTransport
	nat      natState

	admitting sync.Mutex

	dialsMu sync.Mutex
	dials   []peer.ID // those that are being dialled
}

// New returns a host that has no connections until some are adopted or dialled.
func New(config Config) (*Host, error) {
	h := &Host{config: config, Muxer: &Muxer{Member: config.Member}}
	muxers := []upgrader.StreamMuxer{{ID: yamux.ID, Muxer: h.Muxer}}
	security, err := noise.New(noise.ID, config.Key, muxers)
	if err != nil {
		return nil, err
	}
	if h.upgrader, err = upgrader.New([]sec.SecureTransport{security}, muxers, nil, nil, nil); err != nil {
		return nil, err
	}
	if err := h.makeSwarm(); err != nil {
		return nil, err
	}
	h.tcp = &tcpTransport{host: h, adopted: make(chan transport.CapableConn), closed: make(chan struct{})}
	if err := errors.Join(h.swarm.AddTransport(h.tcp), h.swarm.Listen(nowhere)); err != nil {
		h.Close()
		return nil, err
	}
	return h, nil
}

func (h *Host) makeSwarm() error {
	id, err := peer.IDFromPrivateKey(h.config.Key)
	if err != nil {
		return err
	}
	store, err := pstoremem.NewPeerstore()
	if err != nil {
		return err
	}
	if err := store.AddPrivKey(id, h.config.Key); err != nil {
		return errors.Join(err, store.Close())
	}
	bus := eventbus.NewBus()
	h.swarm, err = swarm.NewSwarm(id, store, bus,
		swarm.WithUDPBlackHoleSuccessCounter(nil), swarm.WithIPv6BlackHoleSuccessCounter(nil))
	if err != nil {
		return errors.Join(err, store.Close())
	}
	h.host = blankhost.NewBlankHost(h.swarm, blankhost.WithEventBus(bus))
	if h.host == nil {
		return errors.Join(errors.New("cannot make a libp2p host"), h.swarm.Close(), store.Close())
	}
	h.swarm.SetStreamHandler(h.negotiate)
	h.swarm.Notify(&network.NotifyBundle{ConnectedF: h.connected, DisconnectedF: h.disconnected})
	return nil
}

// Handle serves proto. The handler owns the stream, and may run for its lifetime.
func (h *Host) Handle(proto protocol.ID, handler network.StreamHandler) {
	h.host.SetStreamHandler(proto, handler)
}

func (h *Host) negotiate(s network.Stream) {
	_ = s.SetDeadline(time.Now().Add(negotiateTime))
	proto, handle, err := h.host.Mux().Negotiate(s)
	if err != nil || !h.mayUse(s.Conn().RemotePeer(), proto) {
		s.Reset()
		return
	}
	_ = s.SetDeadline(time.Time{})
	_ = handle(proto, s) // our handlers report nothing
}

// connected keeps the incoming connections within bounds. A peer dials only if it has no connection, so its earlier connections are
// dead. If more room is needed, a stranger goes, from the network that has the most. With no stranger, a member goes whose group has
// at least two more than the newcomer's had. Otherwise the newcomer is turned away.
func (h *Host) connected(_ network.Network, fresh network.Conn) {
	h.nat.announce()
	if fresh.Stat().Direction != network.DirInbound {
		return
	}
	h.admitting.Lock()
	defer h.admitting.Unlock()
	var strangers, members []network.Conn
	for _, c := range h.swarm.Conns() {
		switch {
		case c.Stat().Direction != network.DirInbound:
		case c.RemotePeer() == fresh.RemotePeer() && Relayed(c) == Relayed(fresh) && c.Stat().Opened.Before(fresh.Stat().Opened):
			c.Close()
		case h.config.Member(c.RemotePeer()):
			members = append(members, c)
		default:
			strangers = append(strangers, c)
		}
	}
	full := len(strangers)+len(members) > limit.MuxedConns
	switch {
	case len(strangers) > limit.StrangerLinks, full && len(strangers) > 0:
		oldest, _ := oldestOfLargest(strangers, networkOf)
		oldest.Close()
	case full:
		oldest, sizes := oldestOfLargest(members, h.groupOf)
		if sizes[h.groupOf(oldest)] > sizes[h.groupOf(fresh)] {
			oldest.Close()
		} else {
			fresh.Close()
		}
	}
}

func (h *Host) groupOf(c network.Conn) string {
	if h.config.Group == nil {
		return ""
	}
	return h.config.Group(c.RemotePeer())
}

func networkOf(c network.Conn) netip.Prefix {
	ip, _ := manet.ToIP(c.RemoteMultiaddr())
	addr, _ := netip.AddrFromSlice(ip)
	return peering.NetworkOf(addr)
}

// oldestOfLargest sorts some connections into classes, and returns the oldest in a largest class, with each class's size.
func oldestOfLargest[C comparable](conns []network.Conn, classOf func(network.Conn) C) (oldest network.Conn, sizes map[C]int) {
	classes, sizes := map[network.Conn]C{}, map[C]int{}
	for _, c := range conns {
		classes[c] = classOf(c)
		sizes[classes[c]]++
	}
	return slices.MinFunc(conns, func(a, b network.Conn) int {
		return cmp.Or(cmp.Compare(sizes[classes[b]], sizes[classes[a]]), a.Stat().Opened.Compare(b.Stat().Opened))
	}), sizes
}

// disconnected keeps the peerstore from remembering every key that ever called.
func (h *Host) disconnected(_ network.Network, c network.Conn) { h.forget(c.RemotePeer()) }

func (h *Host) forget(id peer.ID) {
	h.dialsMu.Lock()
	defer h.dialsMu.Unlock()
	if id != h.host.ID() && !slices.Contains(h.dials, id) && len(h.swarm.ConnsToPeer(id)) == 0 {
		h.swarm.Peerstore().RemovePeer(id)
		h.swarm.Peerstore().ClearAddrs(id)
	}
}

// noteDial keeps a peer's addresses until done is called, though an earlier connection may end meanwhile.
func (h *Host) noteDial(id peer.ID) (done func()) {
	h.dialsMu.Lock()
	defer h.dialsMu.Unlock()
	h.dials = append(h.dials, id)
	return func() {
		h.dialsMu.Lock()
		defer h.dialsMu.Unlock()
		at := slices.Index(h.dials, id)
		h.dials = slices.Delete(h.dials, at, at+1)
	}
}

// Sweep closes the connections that this host made at least age ago and has no
// use for: to a relay that it no longer goes through, for instance.
func (h *Host) Sweep(age time.Duration) {
	for _, c := range h.swarm.Conns() {
		_, reserved := h.nat.reserved.Load(c)
		s := c.Stat()
		isUnused := s.NumStreams == 0 && !reserved
		if isUnused && s.Direction == network.DirOutbound && time.Since(s.Opened) >= age {
			c.Close()
		}
	}
}

// Relayed reports whether c runs through a relay.
func Relayed(c network.ConnMultiaddrs) bool {
	_, err := c.RemoteMultiaddr().ValueForProtocol(ma.P_CIRCUIT)
	return err == nil
}

// Close ends every connection.
func (h *Host) Close() error {
	h.nat.close()
	return errors.Join(h.swarm.Close(), h.swarm.Peerstore().Close())
}
