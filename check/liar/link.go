package liar

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	"github.com/multiformats/go-multiaddr"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

const linkTimeout = 30 * time.Second

// A link is the liar's end of a connection to a replica.
type link struct {
	host      host.Host
	stream    network.Stream
	opened    time.Time
	requested chan struct{} // closed once the replica has asked for the liar's list
	ended     chan struct{} // closed once the replica has hung up
	onKeeping func()        // nil, or see Target.OnKeeping

	// mu guards the rest. It is held while the sender's messages are written, to keep them in order.
	mu sync.Mutex
	sender
	behaviour behaviour
	received  received
}

// A behaviour decides what a link does after each of the replica's messages. The link's lock is held.
type behaviour interface {
	react(l *link, tag byte, fields wire.Reader)
}

// A noteHearer is a behaviour that also answers notes. The link's lock is held.
type noteHearer interface {
	hear(l *link, note wire.Reader)
}

// received is what a replica has let the liar read.
type received struct {
	counts map[byte]int // of messages, by tag
	last   time.Time    // when the last one came
	// named is whether any message has carried or named an operation.
	named bool
	// ancestors has the operations that came in Ancestors.
	ancestors map[wire.ID]bool
}

func (r *received) add(tag byte, fields wire.Reader) {
	r.counts[tag]++
	r.last = time.Now()
	switch tag {
	case tagTips:
		fields.Byte()
		fallthrough
	case tagLocate, tagCredentials, tagIDs:
		r.named = r.named || fields.Uint() > 0
	case tagRoutes:
		r.named = r.named || fields.Uint()/2 > 0
	case tagStart, tagCheckpoints, tagEntries, tagHeads, tagPush, tagAnswer, tagFull, tagQuiet, tagGranted, tagSigned:
		r.named = true
	case tagWantLost, tagConfirm, tagOffer, tagStatement:
		r.named = true
	case tagAncestors, tagLost:
		if tag == tagAncestors {
			fields.Byte() // whether another part follows
		}
		for _, data := range wire.List(&fields, fields.Bytes) {
			r.named = true
			if op, err := wire.Decode(data); err == nil {
				r.ancestors[op.ID()] = true
			}
		}
	}
}

// dial links to a replica as a reader that holds nothing, and waits until the replica asks for the liar's list.
func dial(ctx context.Context, self wire.Key, world *app.World, to Target, b behaviour) (*link, error) {
	ctx, cancel := context.WithTimeout(ctx, linkTimeout)
	defer cancel()
	l, err := connect(ctx, self, world, to, b)
	if err != nil {
		return nil, err
	}
	var salt wire.ID
	rand.Read(salt[:])
	l.send(hello(app.LatestRules, salt), followEverything, restate, noTips)
	go l.listen()
	select {
	case <-l.requested:
		return l, nil
	case <-l.ended:
		err = errors.New("the replica hung up")
	case <-ctx.Done():
		err = ctx.Err()
	}
	l.close()
	return nil, fmt.Errorf("waiting for %s to ask for a list: %w", to.Listen, err)
}

// connect opens the link's stream, and neither sends nor reads anything.
func connect(ctx context.Context, self wire.Key, world *app.World, to Target, b behaviour) (*link, error) {
	h, err := newHost(self)
	if err != nil {
		return nil, err
	}
	open := openStream
	if to.Summon != nil {
		open = awaitStream
	}
	stream, err := open(ctx, h, linkProtocol(world.DB), to)
	if err != nil {
		h.Close()
		return nil, fmt.Errorf("linking to %s: %w", to.Listen, err)
	}
	stream.SetDeadline(time.Now().Add(linkTimeout))
	l := newLink(h, stream, world, b)
	if to.OnKeeping != nil {
		l.onKeeping = func() { to.OnKeeping(self.ID()) }
	}
	return l, nil
}

func newHost(self wire.Key) (host.Host, error) {
	identity, _ := crypto.UnmarshalEd25519PrivateKey(self.PrivateKey) // The length is right.
	return libp2p.New(libp2p.Identity(identity), libp2p.Transport(tcp.NewTCPTransport), libp2p.NoListenAddrs,
		libp2p.DisableMetrics(), libp2p.ResourceManager(&network.NullResourceManager{}))
}

func linkProtocol(db wire.ID) protocol.ID { return protocol.ID("/tidewatch/link/1/" + db.String()) }

func newLink(h host.Host, stream network.Stream, world *app.World, b behaviour) *link {
	return &link{
		host:      h,
		stream:    stream,
		opened:    time.Now(),
		requested: make(chan struct{}),
		ended:     make(chan struct{}),
		sender:    sender{history: &world.History, numbers: map[wire.ID]int{}},
		behaviour: b,
		received:  received{counts: map[byte]int{}, ancestors: map[wire.ID]bool{}},
	}
}

func openStream(ctx context.Context, h host.Host, name protocol.ID, to Target) (network.Stream, error) {
	theirs, _ := crypto.UnmarshalEd25519PublicKey(to.Key[:]) // The length is right.
	id, err := peer.IDFromPublicKey(theirs)
	if err != nil {
		return nil, err
	}
	addr, err := tcpAddr(to.Listen)
	if err != nil {
		return nil, err
	}
	if err := h.Connect(ctx, peer.AddrInfo{ID: id, Addrs: []multiaddr.Multiaddr{addr}}); err != nil {
		return nil, err
	}
	return h.NewStream(ctx, id, name)
}

func awaitStream(ctx context.Context, h host.Host, name protocol.ID, from Target) (network.Stream, error) {
	streams := make(chan network.Stream, 1)
	var first sync.Once
	h.SetStreamHandler(name, func(s network.Stream) { first.Do(func() { streams <- s }) })
	if err := h.Network().Listen(multiaddr.StringCast("/ip4/127.0.0.1/tcp/0")); err != nil {
		return nil, err
	}
	// Neither can fail, for a TCP listener and an Ed25519 key.
	port, _ := h.Network().ListenAddresses()[0].ValueForProtocol(multiaddr.P_TCP)
	key, _ := h.Peerstore().PubKey(h.ID()).Raw()
	from.Summon(wire.ID(key), "127.0.0.1:"+port)
	select {
	case s := <-streams:
		return s, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l *link) close() { l.host.Close() }

// send writes a frame for each message. A failure shows as the link's end.
func (l *link) send(messages ...wire.Buffer) {
	var frames wire.Buffer
	for _, m := range messages {
		if len(m) > 0 && slices.Contains(signsOfALog, m[0]) {
			l.noteKeeping()
		}
		frames = frames.Bytes(m)
	}
	if len(frames) > 0 {
		l.stream.Write(frames)
	}
}

// signsOfALog are the messages by which a replica takes a member to keep a log: a list of keepers, a statement and an acknowledgement.
var signsOfALog = []byte{tagKeepers, tagStatement, tagCredit}

func (l *link) noteKeeping() {
	if l.onKeeping != nil {
		l.onKeeping()
	}
}

// beat keeps an idle link open.
func (l *link) beat() { l.send(nil, nil) }

// keepOpen sends the opening messages, and then listens and beats until the link ends.
func (l *link) keepOpen(opening ...wire.Buffer) {
	l.stream.SetDeadline(time.Time{})
	l.send(opening...)
	go l.listen()
	go func() {
		for {
			select {
			case <-l.ended:
				return
			case <-time.After(beatGap):
				l.locked(l.beat)
			}
		}
	}()
}

func (l *link) listen() {
	defer close(l.ended)
	in := bufio.NewReader(l.stream)
	requested := sync.OnceFunc(func() { close(l.requested) })
	for isNote := false; ; {
		size, err := binary.ReadUvarint(in)
		if err != nil || size > maxFrame {
			return
		}
		frame := &wire.Reader{Rest: make([]byte, size)}
		if _, err := io.ReadFull(in, frame.Rest); err != nil {
			return
		}
		if tap, ok := l.behaviour.(*Tap); ok && isNote {
			l.locked(func() { tap.heard.Bytes = append(tap.heard.Bytes, frame.Rest...) })
		}
		if hearer, ok := l.behaviour.(noteHearer); ok && isNote {
			l.locked(func() { hearer.hear(l, *frame) })
		}
		for !isNote && len(frame.Rest) > 0 {
			if l.handle(frame) {
				requested()
			}
		}
		isNote = !isNote && size == 0
		if reader, ok := l.behaviour.(*slowReader); ok {
			reader.consume(size)
		}
	}
}

// handle takes one message off a frame, and reports whether the replica has asked for a list.
func (l *link) handle(frame *wire.Reader) (requested bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	tag := frame.Byte()
	fields := *frame
	skip(frame, layoutOf(tag))
	if tag == tagPing {
		l.send(append(wire.Buffer{tagPong}, fields.Take(4)...))
		return false
	}
	l.received.add(tag, fields)
	forSender := fields
	l.send(l.receive(tag, &forSender)...)
	requested = l.startDue
	l.behaviour.react(l, tag, fields)
	return requested
}

// layoutOf gives the fields of a replica's message. Every added message has only bytes, whether or not the liar knows its tag.
func layoutOf(tag byte) string {
	const firstAddedTag = 128
	if tag >= firstAddedTag {
		return "b"
	}
	return layouts[tag]
}

// locked runs f with the link's lock held.
func (l *link) locked(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f()
}

// count is how many messages with some tags the replica has sent.
func (l *link) count(tags ...byte) (n int) {
	l.locked(func() {
		for _, tag := range tags {
			n += l.received.counts[tag]
		}
	})
	return n
}

// String says how far a link got, for whoever looks into a failure.
func (l *link) String() string {
	if l == nil {
		return "there is no link"
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return fmt.Sprintf("the link listed %d entries, and got messages with the tags %v, the last %v after it opened", len(l.entries), l.received.counts, l.received.last.Sub(l.opened))
}

func (l *link) hungUp() bool {
	select {
	case <-l.ended:
		return true
	default:
		return false
	}
}

// A promptSender answers every request at once.
type promptSender struct {
	// listed is what was last delivered. It is listed again after each Start, a few times.
	listed   []payload
	style    style
	push     bool
	restarts int
	// known is all that it gives as ancestors.
	known []payload
	// silent leaves pulls unanswered.
	silent bool
}

const (
	maxRestarts    = 4
	ancestorsCount = 2048
)

func (p *promptSender) react(l *link, _ byte, _ wire.Reader) {
	var messages []wire.Buffer
	if l.startDue {
		messages = append(messages, l.start())
		if p.restarts < maxRestarts {
			p.restarts++
			messages = append(messages, p.list(l)...)
		}
		messages = append(messages, wire.Buffer{tagLevel})
	}
	for len(l.pulls) > 0 && !p.silent {
		messages = append(messages, l.answer()...)
	}
	if l.wanted != nil {
		messages = append(messages, l.ancestors(p.known, ancestorsCount))
	}
	l.send(messages...)
}

func (p *promptSender) list(l *link) []wire.Buffer {
	if len(p.listed) == 0 {
		return nil
	}
	first := len(l.entries)
	messages := []wire.Buffer{l.announce(p.listed, p.style, 0)}
	for number := first; p.push && number < len(l.entries); number++ {
		messages = append(messages, l.push(number)...)
	}
	return messages
}

// deliver lists some payloads in one message. The hidden ones are their ancestors, which it gives only if it is asked.
func (p *promptSender) deliver(l *link, listed, hidden []payload, style style, push bool) {
	l.locked(func() {
		p.known = append(append(p.known, hidden...), listed...)
		p.listed = listed
		p.style = style
		p.push = push
		p.restarts = 0
		l.send(p.list(l)...)
	})
}
