package liar

import (
	"context"
	"crypto/ed25519"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/multiformats/go-multiaddr"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

// The notes by which devices learn of hubs.
const (
	notePeers = 3
	noteHubs  = 10
)

// A HubTactic is how a hub lies. Every lying hub acknowledges all that it is told of, keeps nothing, and names no other hub.
type HubTactic int

const (
	// Swallow says that the hub has nothing to pass on.
	Swallow HubTactic = iota
	// Tease lists operations that the caller lacks, and never gives them.
	Tease
	// Forge gives operations that their authors did not sign.
	Forge
)

// A Hub has a live grant for every group and an open port, and lies to whoever calls.
type Hub struct {
	world  *app.World
	host   host.Host
	card   []byte
	tactic HubTactic
	// Calls and Acknowledged count the links that others have opened, and the entries that the hub has claimed to have saved.
	Calls, Acknowledged atomic.Int64

	mu    sync.Mutex
	links map[*hubLink]*link
}

// OpenHub has a lying hub listen at HOST:PORT. The caller closes it.
func OpenHub(self wire.Key, db wire.ID, listen string, tactic HubTactic) (*Hub, error) {
	addr, err := tcpAddr(listen)
	if err != nil {
		return nil, err
	}
	h := &Hub{world: &app.World{DB: db}, tactic: tactic, card: card(self, db, addr), links: map[*hubLink]*link{}}
	if h.host, err = newHost(self); err != nil {
		return nil, err
	}
	h.host.SetStreamHandler(linkProtocol(db), func(stream network.Stream) {
		h.Calls.Add(1)
		h.serve(stream)
	})
	if err := h.host.Network().Listen(addr); err != nil {
		h.Close()
		return nil, err
	}
	return h, nil
}

func tcpAddr(hostPort string) (multiaddr.Multiaddr, error) {
	return multiaddr.NewMultiaddr("/ip4/" + strings.Replace(hostPort, ":", "/tcp/", 1))
}

// card is a hub's signed word of where it can be called.
func card(self wire.Key, db wire.ID, addr multiaddr.Multiaddr) []byte {
	const serial = 1
	fields := wire.Buffer{}.ID(self.ID()).Uint(serial).Count(1).Bytes(addr.Bytes()).Count(0)
	return append(fields, ed25519.Sign(self.PrivateKey, append(wire.Buffer("tidewatch hub card\x00").ID(db), fields...))...)
}

// Introduce links to a replica, which then asks for the hub's card and passes it on. A replica that has been passed the card may
// call first. It then refuses a second stream on its own connection, and needs no introduction.
func (h *Hub) Introduce(ctx context.Context, to Target) error {
	stream, err := openStream(ctx, h.host, linkProtocol(h.world.DB), to)
	if err == nil {
		go h.serve(stream)
	} else if h.isCalledBy(to.Key) {
		return nil
	}
	return err
}

func (h *Hub) isCalledBy(key wire.ID) bool {
	return slices.ContainsFunc(h.host.Network().Conns(), func(c network.Conn) bool {
		theirs, _ := c.RemotePublicKey().Raw() // That cannot fail for an Ed25519 key.
		return c.Stat().Direction == network.DirInbound && slices.Equal(theirs, key[:])
	})
}

// Close hangs up on everyone.
func (h *Hub) Close() { h.host.Close() }

func (h *Hub) serve(stream network.Stream) {
	b := &hubLink{hub: h, promptSender: promptSender{silent: h.tactic == Tease}}
	l := newLink(h.host, stream, h.world, b)
	h.mu.Lock()
	h.links[b] = l
	h.mu.Unlock()
	l.keepOpen(hello(app.LatestRules, wire.ID{}), followEverything, restate, noTips)
	<-l.ended
	stream.Conn().Close()
	h.mu.Lock()
	delete(h.links, b)
	h.mu.Unlock()
}

// Lie lists, on every link, made-up successors of some real operations. Each repeats its forerunner's changes and signature, under
// the name that its author's next real operation will have.
func (h *Hub) Lie(real []*wire.Op) {
	if h.tactic == Swallow {
		return
	}
	var lies []payload
	for _, op := range real {
		next := *op
		next.Seq, next.Depth, next.Prev = op.Seq+1, op.Depth+1, op.ID()
		next.Parents = slices.Clone(op.Parents)
		next.Link()
		lies = append(lies, pack(&next))
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for b, l := range h.links {
		select {
		case <-l.requested:
			l.stream.SetWriteDeadline(time.Now().Add(beatGap)) // A paused replica does not read.
			b.deliver(l, lies, nil, style{}, h.tactic == Forge)
			l.stream.SetWriteDeadline(time.Time{})
		default:
		}
	}
}

// Boast says, on every link, that the hub has the whole root, and a backlog with these heads. It returns how many links were told.
func (h *Hub) Boast(heads []wire.Name) (told int) {
	const followsAndIsWhole = 1 | 2
	messages := []wire.Buffer{append(wire.Buffer{tagStatement}.Count(1).Text(""), followsAndIsWhole).Count(0).Count(0)}
	for some := range slices.Chunk(heads, entriesPerMessage) {
		message := wire.Buffer{tagHeads}.Count(len(some))
		for _, name := range some {
			message = appendName(message, name, nil, 0)
		}
		messages = append(messages, message)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, l := range h.links {
		select {
		case <-l.requested:
			l.locked(func() { l.send(messages...) })
			told++
		default:
		}
	}
	return told
}

// A hubLink is the behaviour of a lying hub on one link.
type hubLink struct {
	promptSender
	hub       *Hub
	announced int // how many entries the replica has listed
}

func (b *hubLink) react(l *link, tag byte, fields wire.Reader) {
	switch tag {
	case tagEntries:
		fields.Uint() // the backlog
		count := int(fields.Uint())
		b.announced += count
		b.hub.Acknowledged.Add(int64(count))
		const unsaved, pushAllowance = 0, 1 << 30
		l.send(wire.Buffer{tagCredit}.Count(b.announced).Uint(unsaved).Uint(largestWindow).Uint(pushAllowance).Uint(everyPush).Uint(0))
	case tagAgain:
		l.send(noTips)
	}
	b.promptSender.react(l, tag, fields)
}

func (b *hubLink) hear(l *link, note wire.Reader) {
	if len(note.Rest) > 0 && note.Byte() == noteAsk {
		l.send(nil, wire.Buffer{noteHubs}.Bytes(b.hub.card), nil, wire.Buffer{notePeers}.Count(0))
	}
}
