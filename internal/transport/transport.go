// Package transport links a replica to its peers: at most one authenticated, ordered
// stream of frames for each key. It knows nothing of what the frames mean.
//
// On the wire it is libp2p, and docs/protocol/links.md says how to connect with a
// stock host. Between two replicas a link has its Noise connection to itself,
// with no multiplexer, so that a frame costs one write on the sender's
// goroutine and one read on the link's. Relays, hole punching and stock peers
// go through package muxed. Package peering chooses the peers.
package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/transport/lan"
	"tidewatch.example/tidewatch/internal/transport/muxed"
	"tidewatch.example/tidewatch/internal/transport/peering"
)

var (
	// ErrClosed is the reason of a link or a call that ended because we closed it.
	ErrClosed = errors.New("closed")
	// ErrNoSuchPeer is a key with no link, and no address that is being dialled.
	ErrNoSuchPeer = errors.New("no such peer")

	errDropped = errors.New("dropped by the user")
	errBanned  = errors.New("banned")
)

// Config is what Start needs. Only Signer and DB are required.
type Config struct {
	Signer *op.Signer
	DB     op.ID
	// Listen is HOST:PORT, or a TCP multiaddr. Port 0 takes any.
	// No host is every IPv4 interface, and [::] every IPv6 one.
	Listen []string
	// Peers are dialled for ever. See ParseAddr.
	Peers []string
	// Absent is the keys among Peers that have long been away. Unreached does not count their addresses.
	Absent []op.Key
	// Discovery finds more peers through members and on the local network, and
	// relays for members. Without it only Peers and those passed to Add are dialled.
	//
	// It is off here so that a test dials only what it names. A node sets it, unless tidewatch.Options.NoDiscovery is
	// set. The gain was not measured by itself. See journal/peer-selection.md.
	Discovery bool
	// Known is what Mesh.Known returned in an earlier run.
	Known []Addr
	// Lost is likewise what Mesh.Lost returned.
	Lost []LostPeer
	// Hubs is likewise what Mesh.Hubs returned.
	Hubs [][]byte
	// Carrier, if set, makes the links in place of the network. Tests run whole replicas on a clock of their own that way.
	Carrier Carrier
	// Congestion is "auto" (the default), "bbr" or "cubic".
	Congestion string
	// Metered limits reading to what links Earn, and an allowance that they share.
	//
	// That bounds what strangers can make a replica read. It is off here because the caller must then call Earn. A
	// node always sets it. The gain was not measured. See journal/floods-and-forks.md.
	Metered bool
	Logger  *slog.Logger
	// Crowding, if set, is kept up to date. It may outlast the mesh.
	Crowding *Crowding
	// Group says whether a key is a member, and the scope of its grant. It is
	// called often, from any goroutine, and must be quick. Nil makes every key a member.
	Group func(op.Key) (scope string, member bool)
	// Interest says which groups this replica follows, under the same terms. Nil
	// stands for a database without groups.
	Interest func() peering.Interest
	// Family gives a hub's family, under the same terms. Nil makes each hub a family of its own.
	Family func(hub op.Key) peering.Family
	// Secret is known to all who hold the database, and is nil until this replica does. The same terms apply.
	Secret func() []byte
	// Credentials returns what shows this device to be a member, or nil if that peer may not see it.
	// Vouch reports whether what a caller's Credentials gave shows that. Both may wait, and may be nil.
	Credentials func(peer op.Key) []byte
	Vouch       func(peer op.Key, credentials []byte) bool
	// AwaitTurn, if set, may hold a call back before it becomes a link, while the handler is behind.
	// The call keeps its place in the lobby meanwhile. An error ends it.
	AwaitTurn func(context.Context) error
	// Values, if set, hears what a peer has given to Link.SendValues, on the link's goroutine. It may keep the message, and must not block.
	Values func(l *Link, message []byte)
	// Enrol answers RequestEnrolment from anyone at all, on any goroutine.
	// Requests and replies have at most limit.EnrolBytes.
	Enrol func(peer op.Key, request []byte) (reply []byte)
	// Inquiry, if set, answers the question of another hub: see Mesh.Inquire.
	Inquiry func(question []byte) (answer []byte, err error)
}

// A Handler hears of links. Connected, Received and Disconnected are called in
// that order on the link's own goroutine, and for one key a link is
// disconnected before the next is connected. They may call the mesh, except for
// Mesh.Close.
type Handler interface {
	Connected(*Link)
	// Received may keep the frame. If it blocks, the peer is held back.
	Received(l *Link, frame []byte)
	// Drained says that a queue that reached 8 KiB is empty. It comes on
	// another goroutine, and never after Disconnected.
	Drained(*Link)
	Disconnected(*Link)
}

// A Mesh is one replica's links. Its methods are safe on any goroutine.
type Mesh struct {
	*endpoint
	config    Config
	handler   Handler
	log       *slog.Logger
	host      *muxed.Host
	discovery *discovery // nil if it is off
	listeners []io.Closer
	tunnels   []io.Closer // listeners that take their connections with them when they close
	lobby     lobby
	knocks    knocks
	enrolling chan struct{} // has an item for each enrolment that has left the lobby
	inquiries atomic.Int32  // how many are being answered

	compressors atomic.Int32 // how many links have one

	// Metered links draw on these for what they have not earned.
	membersAllowance, strangersAllowance *allowance

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	closing sync.Once

	reviewing sync.Mutex // held by reviewSlots, so that an old description never overwrites a newer

	// Hold and Collect own these.
	held          []*Link
	talkative     []*Link // see worthHolding
	talkCountedAt time.Time
	collect       func(*Link, []byte)

	mu       sync.Mutex
	closed   bool
	links    map[op.Key]*Link // until the handler has heard that it ended
	ordered  []*Link          // the same, oldest first
	claimed  map[op.Key]bool  // keys that a dial of ours is about to link to
	given    map[Addr]*givenPeer
	bans     map[op.Key]time.Time
	dropped  map[op.Key]bool // by the user, and not linked since
	expected []op.Key        // see Expect; oldest first
	visits   peering.Visits  // of the strangers who were given slots
	// contestedAt is when a stranger was last refused a slot, or displaced.
	contestedAt time.Time
	// favoured is when each expected key last displaced another, if that was lately.
	favoured map[op.Key]time.Time
}

// Start listens, and begins to dial. The handler may be called before it returns.
func Start(config Config, handler Handler) (*Mesh, error) {
	peers := make([]Addr, len(config.Peers))
	for i, s := range config.Peers {
		var err error
		if peers[i], err = ParsePeer(s); err != nil {
			return nil, err
		}
	}
	e, err := newEndpoint(config.Signer, config.Congestion)
	if err != nil {
		return nil, err
	}
	if config.Secret != nil {
		e.secret = config.Secret
	}
	config.Crowding = cmp.Or(config.Crowding, new(Crowding))
	m := &Mesh{
		endpoint: e, config: config, handler: handler,
		log:   cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		links: map[op.Key]*Link{}, claimed: map[op.Key]bool{},
		given: map[Addr]*givenPeer{}, bans: map[op.Key]time.Time{}, dropped: map[op.Key]bool{},
		favoured: map[op.Key]time.Time{}, enrolling: make(chan struct{}, limit.Enrolments),
		membersAllowance: newAllowance(limit.UnearnedBytes), strangersAllowance: newAllowance(limit.StrangerBytes),
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	if err := m.start(); err != nil {
		m.Close()
		return nil, err
	}
	for _, a := range peers {
		m.add(a)
	}
	if m.discovery != nil {
		m.discovery.start()
	}
	return m, nil
}

func (m *Mesh) start() (err error) {
	m.host, err = muxed.New(muxed.Config{
		Key: m.private, Member: m.isMemberID, Group: m.groupOfID, MayName: mayName, Connect: m.connectShared, RelayFull: m.noteRelayFull,
	})
	if err != nil {
		return err
	}
	m.muxer = m.host.Muxer
	for _, p := range m.protocols() {
		m.host.Handle(p, m.acceptStream)
	}
	if err := m.substitute(); err != nil {
		return err
	}
	var loops []func()
	for _, s := range m.config.Listen {
		accepting, err := m.listen(s)
		if err != nil {
			return fmt.Errorf("listen on %s: %w", s, err)
		}
		loops = append(loops, accepting...)
	}
	if m.config.Carrier != nil {
		loops = append(loops, m.acceptCarried)
	}
	if m.config.Discovery {
		if m.discovery, err = newDiscovery(m); err != nil {
			return err
		}
	}
	for _, loop := range append(loops, m.beat) {
		m.spawn(loop)
	}
	return nil
}

// spawn runs f on a goroutine that Close waits for, unless the mesh is closed.
func (m *Mesh) spawn(f func()) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.closed {
		m.running.Go(f)
	}
	return !m.closed
}

func (m *Mesh) isClosed() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.closed
}

// beat is the one timer of an idle mesh.
func (m *Mesh) beat() {
	for sleep(m.ctx, tickTime) {
		m.tickLinks()
		m.sockets.ReviewTimeouts()
		m.host.Sweep(3 * handshakeTime)
	}
}

func (m *Mesh) tickLinks() {
	links := m.Links()
	for _, l := range links {
		l.tick()
	}
	probeInTurn(links)
}

// sleep reports false if ctx ended first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

func (m *Mesh) group(k op.Key) (scope string, member bool) {
	if m.config.Group == nil {
		return "", true
	}
	return m.config.Group(k)
}

func (m *Mesh) isMember(k op.Key) bool {
	_, member := m.group(k)
	return member
}

func (m *Mesh) isMemberID(id peer.ID) bool {
	k, err := keyOf(id)
	return err == nil && m.isMember(k)
}

func (m *Mesh) groupOfID(id peer.ID) string {
	k, _ := keyOf(id) // it is asked only of members
	scope, _ := m.group(k)
	return scope
}

func (m *Mesh) connectShared(ctx context.Context, at ma.Multiaddr) (manet.Conn, error) {
	c, err := m.connect(ctx, at, true)
	if err != nil {
		return nil, err
	}
	return manet.WrapNetConn(c)
}

// Links returns the open links, oldest first.
func (m *Mesh) Links() []*Link {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.openLinks()
}

func (m *Mesh) linkCount() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.links)
}

// allLinks includes those that are closing.
func (m *Mesh) allLinks() []*Link {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.ordered)
}

// openLinks needs m.mu.
func (m *Mesh) openLinks() []*Link {
	return slices.DeleteFunc(slices.Clone(m.ordered), func(l *Link) bool { return l.closing.Load() })
}

// forgetLink takes out a link, unless another has replaced it. It needs m.mu.
func (m *Mesh) forgetLink(l *Link) {
	if l != nil && m.links[l.Peer()] == l {
		delete(m.links, l.Peer())
		m.ordered = slices.DeleteFunc(m.ordered, func(other *Link) bool { return other == l })
	}
}

// Addrs returns where this replica can be dialled, as ParseAddr reads it but
// without the key, in the order of Config.Listen. A wildcard becomes each
// interface's address, with loopback last.
func (m *Mesh) Addrs() []string {
	var addrs []string
	for _, at := range m.interfaceAddrs() {
		addrs = append(addrs, spell(at))
	}
	return addrs
}

func (m *Mesh) interfaceContact() (c contact) {
	for _, at := range m.interfaceAddrs() {
		c = append(c, Addr{m.key, string(at.Bytes())})
	}
	return c
}

func (m *Mesh) interfaceAddrs() (addrs []ma.Multiaddr) {
	for _, at := range m.listening {
		bound := ipOf(at)
		if !bound.IsUnspecified() {
			addrs = append(addrs, at)
			continue
		}
		for _, ip := range lan.Addrs() {
			if host, err := manet.FromIP(ip.AsSlice()); err == nil && ip.Is4() == bound.Is4() {
				addrs = append(addrs, ma.Join(host, at[1:]))
			}
		}
	}
	return addrs
}

// Known returns addresses worth passing to the next Start. With discovery off
// that is Config.Known, which is kept but not used.
func (m *Mesh) Known() []Addr {
	known := m.config.Known
	if m.discovery != nil {
		known = *m.discovery.known.Load()
	}
	return slices.DeleteFunc(slices.Clone(known), func(a Addr) bool { return m.isDropped(a.Key) })
}

// ReliesOnHubs reports whether nobody can call the device, and it has a hub.
func (m *Mesh) ReliesOnHubs() bool { return m.discovery != nil && m.discovery.isLeaf.Load() }

// A LostPeer is a member that could once be reached, and has not been since.
type LostPeer = peering.LostPeer[Addr]

// Lost is Known for the peers that discovery goes on looking for.
func (m *Mesh) Lost() []LostPeer {
	lost := m.config.Lost
	if m.discovery != nil {
		lost = *m.discovery.lost.Load()
	}
	return slices.DeleteFunc(slices.Clone(lost), func(p LostPeer) bool { return m.isDropped(p.Key) })
}

func (m *Mesh) isDropped(k op.Key) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.dropped[k]
}

// Unreached counts the given peers with no link, and the known ones that are
// being dialled.
func (m *Mesh) Unreached() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := 0
	for _, g := range m.given {
		if !m.reached(g) && !slices.Contains(m.config.Absent, g.key) {
			n++
		}
	}
	if m.discovery != nil {
		n += int(m.discovery.dialling.Load())
	}
	return n
}

// Drop closes the link to a key, and forgets any address that was given for it.
// The peer may dial us again.
func (m *Mesh) Drop(k op.Key) error {
	m.mu.Lock()
	m.dropped[k] = true
	l, found := m.links[k]
	for a, g := range m.given {
		if g.key == k {
			g.cancel()
			delete(m.given, a)
			found = true
		}
	}
	m.mu.Unlock()
	if !found {
		return fmt.Errorf("%w: %s", ErrNoSuchPeer, k.Short())
	}
	if l != nil {
		l.Close(errDropped)
	}
	return nil
}

// Ban closes the link to a key, and for d neither makes nor accepts another.
func (m *Mesh) Ban(k op.Key, d time.Duration) {
	const most = 4096 // keys are free, so an attacker gains nothing by flushing this
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	if len(m.bans) >= most {
		maps.DeleteFunc(m.bans, func(_ op.Key, until time.Time) bool { return until.Before(now) || len(m.bans) > most/2 })
	}
	m.bans[k] = now.Add(d)
	if l := m.links[k]; l != nil {
		l.Close(errBanned)
	}
}

// banned needs m.mu.
func (m *Mesh) banned(k op.Key) bool { return time.Now().Before(m.bans[k]) }

// Close ends every link as Link.Close does, and returns when the handler will
// not be called again.
func (m *Mesh) Close() error {
	m.closing.Do(func() {
		m.mu.Lock()
		m.closed = true
		links := m.openLinks()
		m.mu.Unlock()
		for _, l := range links {
			l.Close(ErrClosed)
		}
		for _, l := range m.listeners {
			l.Close()
		}
		m.cancel()
		m.running.Wait()
		for _, l := range m.tunnels {
			l.Close()
		}
		if m.host != nil {
			m.host.Close()
		}
	})
	return nil
}
