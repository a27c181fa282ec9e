package liar

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	"github.com/multiformats/go-multiaddr"

	"tidewatch.example/tidewatch/check/wire"
)

// The tags of the peer messages.
const (
	tagSync = 1 + iota
	tagTips
	tagRetry
	tagStart
	tagCredentials
	tagCredit
	tagPull
	tagSubscribe
	tagVouch
	tagWantAncestors
	tagRefuse
	tagAgain
	tagHave
	tagLevel
	tagCompact
	tagFull
	tagRoutes
	tagAncestors
	tagOffer
	tagForkProof
	tagLocate
	tagLandmarks
	tagSyncBelow
	tagHad
)

const (
	maxFrame    = 1<<20 + 64<<10
	linkTimeout = 30 * time.Second
)

// A link is the liar's end of a link. It feeds the replica, and as a reader
// only asks once, to see whether it is let in.
type link struct {
	host       host.Host
	stream     network.Stream
	started    chan struct{} // closed once the feed has begun
	ended      chan struct{} // closed once the replica has hung up
	fed        atomic.Bool   // the replica has begun to list its log
	slowReader *slowReader   // if it reads
	slowFeeder *slowFeeder   // if it feeds at a pace of its own

	mu      sync.Mutex
	salt    [4]uint64
	authors map[wire.ID]int
	entries []payload
	begun   int // the entries before the last Start
}

func dial(ctx context.Context, self wire.Key, db wire.ID, to Target) (*link, error) {
	return dialAs(ctx, self, db, to, nil, nil)
}

func dialAs(ctx context.Context, self wire.Key, db wire.ID, to Target, reader *slowReader, feeder *slowFeeder) (*link, error) {
	identity, _ := crypto.UnmarshalEd25519PrivateKey(self.PrivateKey) // the length is right
	h, err := libp2p.New(libp2p.Identity(identity), libp2p.Transport(tcp.NewTCPTransport), libp2p.NoListenAddrs,
		libp2p.DisableMetrics(), libp2p.ResourceManager(&network.NullResourceManager{}))
	if err != nil {
		return nil, err
	}
	l := &link{host: h, slowReader: reader, slowFeeder: feeder, started: make(chan struct{}), ended: make(chan struct{}), authors: map[wire.ID]int{}}
	if err := l.open(ctx, db, to); err != nil {
		h.Close()
		return nil, fmt.Errorf("linking to %s: %w", to.Listen, err)
	}
	return l, nil
}

func (l *link) open(ctx context.Context, db wire.ID, to Target) error {
	ctx, cancel := context.WithTimeout(ctx, linkTimeout)
	defer cancel()
	theirs, _ := crypto.UnmarshalEd25519PublicKey(to.Key[:]) // the length is right
	id, err := peer.IDFromPublicKey(theirs)
	if err != nil {
		return err
	}
	addr, err := multiaddr.NewMultiaddr("/ip4/" + strings.Replace(to.Listen, ":", "/tcp/", 1))
	if err != nil {
		return err
	}
	if err := l.host.Connect(ctx, peer.AddrInfo{ID: id, Addrs: []multiaddr.Multiaddr{addr}}); err != nil {
		return err
	}
	if l.stream, err = l.host.NewStream(ctx, id, protocol.ID("/tidewatch/link/1/"+db.String())); err != nil {
		return err
	}
	l.stream.SetDeadline(time.Now().Add(linkTimeout))
	var salt wire.ID
	rand.Read(salt[:])
	l.send(wire.Buffer{tagTips}.ID(salt).Uint(3).Count(0))
	go l.listen()
	select {
	case <-l.started:
		return nil
	case <-l.ended:
		return errors.New("the replica hung up")
	case <-ctx.Done():
		return ctx.Err()
	}
}

// send writes a frame for each message. A failure shows as the link's end.
func (l *link) send(messages ...wire.Buffer) {
	var frames wire.Buffer
	for _, m := range messages {
		frames = frames.Bytes(m)
	}
	l.stream.Write(frames)
}

func (l *link) listen() {
	defer close(l.ended)
	in := bufio.NewReader(l.stream)
	start := sync.OnceFunc(func() { close(l.started) })
	for note := false; ; {
		size, err := binary.ReadUvarint(in)
		if err != nil || size > maxFrame {
			return
		}
		frame := &wire.Reader{Rest: make([]byte, size)}
		if _, err := io.ReadFull(in, frame.Rest); err != nil {
			return
		}
		for !note && len(frame.Rest) > 0 {
			if l.answer(frame) {
				start()
			}
		}
		note = !note && size == 0
		if l.slowReader != nil {
			l.slowReader.consume(size)
		}
	}
}

// answer takes one message off a frame, and reports whether it started the feed.
func (l *link) answer(r *wire.Reader) (started bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch tag := r.Byte(); tag {
	case tagSync, tagLocate, tagTips:
		for i := range l.salt {
			l.salt[i] = r.U64()
		}
		started = tag != tagTips || r.Uint()&2 != 0
		if started && l.slowFeeder != nil {
			l.slowFeeder.asked = true
		} else if started {
			l.begun = len(l.entries)
			l.send(wire.Buffer{tagStart}.Uint(0).Bytes(nil), wire.Buffer{tagLevel})
		}
		skip(r, strings.TrimLeft(layouts[tag], "iu")) // all but the salt and the flags
	case tagPull:
		r.Uint()
		for n := r.Uint(); n > 0 && !r.Failed; n-- {
			for entry, count := r.Uint(), r.Uint(); count > 0 && entry < uint64(len(l.entries)); entry, count = entry+1, count-1 {
				if l.slowFeeder != nil {
					l.slowFeeder.pulls = append(l.slowFeeder.pulls, int(entry))
				} else if p := l.entries[entry]; p.bytes != nil {
					l.send(wire.Buffer{tagFull}.Uint(entry).Bytes(p.bytes))
				}
			}
		}
	case tagCredit:
		if limit := int(r.Uint() + r.Uint()); l.slowFeeder != nil {
			l.slowFeeder.limit = max(l.slowFeeder.limit, limit)
		}
	default:
		if slices.Contains([]byte{tagStart, tagHave, tagCompact, tagFull, tagAncestors, tagOffer}, tag) {
			l.fed.Store(true)
		}
		if tag == tagHave && l.slowReader != nil {
			l.slowReader.ask(l, *r)
		}
		skip(r, layouts[tag])
	}
	return started
}

// layouts has the fields of each message, a letter for each: see skip.
var layouts = map[byte]string{
	tagSync: "i[88u8u]", tagTips: "iu[88u]", tagLocate: "i[88u8u][88uu]", tagSyncBelow: "i[88u8u]u[88u]",
	tagLandmarks: "[88uu]", tagHad: "[u]8", tagPull: "u[uu]",
	tagRetry: "u", tagStart: "ub", tagCredentials: "[b]", tagCredit: "uu", tagSubscribe: "[u]", tagVouch: "u",
	tagWantAncestors: "u[i]", tagRefuse: "b", tagHave: "[e]8", tagCompact: "un[au][i]db", tagFull: "ub",
	tagRoutes: "[a1]", tagAncestors: "[b]", tagOffer: "b", tagForkProof: "[b]",
}

// skip passes over fields. Brackets hold a list's, and do not nest.
func skip(r *wire.Reader, layout string) {
	for i := 0; i < len(layout); i++ {
		switch layout[i] {
		case '1':
			r.Byte()
		case '8':
			r.U64()
		case 'u':
			r.Uint()
		case 'b':
			r.Bytes()
		case 'i':
			r.ID()
		case 'a': // an author
			if r.Uint() == 0 {
				r.ID()
			}
		case 'e': // an entry
			n := r.Uint()
			if n/4 == 0 {
				r.ID()
			}
			skip(r, []string{"", "u", "i", "ui"}[n%4])
		case 'd': // a depth, and perhaps a catalog
			if r.Uint()%2 == 1 {
				r.ID()
			}
		case 'n': // near parents
			skip(r, []string{"", "u", "uub"}[min(r.Uint(), 2)])
		case '[':
			item, _, _ := strings.Cut(layout[i+1:], "]")
			for n := r.Uint(); n > 0 && !r.Failed; n-- {
				skip(r, item)
			}
			i += len(item) + 1
		}
	}
}

// feed announces the payloads in one Have, and pushes them or waits to be asked.
// An honest feeder owns up to a fork, by giving ids.
func (l *link) feed(by Delivery, forked bool, payloads []payload) {
	l.mu.Lock()
	defer l.mu.Unlock()
	have := wire.Buffer{tagHave}.Count(len(payloads))
	sum := uint64(0)
	var pushes []wire.Buffer
	for _, p := range payloads {
		have = l.entry(have, p, by != Compact || forked)
		sum = sum + l.hash(p.id)
		switch {
		case by == Pulled || p.bytes == nil:
		case by == Compact && p.compacts():
			pushes = append(pushes, l.compact(p))
		default:
			pushes = append(pushes, wire.Buffer{tagFull}.Count(len(l.entries)).Bytes(p.bytes))
		}
		l.entries = append(l.entries, p)
	}
	l.send(append([]wire.Buffer{have.U64(sum)}, pushes...)...)
}

func (l *link) entry(b wire.Buffer, p payload, withID bool) wire.Buffer {
	n, flags := l.authors[p.op.Author], 1
	if withID {
		flags |= 2
	}
	b = b.Count(4*n + flags)
	if n == 0 {
		l.authors[p.op.Author] = len(l.authors) + 1
		b = b.ID(p.op.Author)
	}
	b = b.Uint(max(p.op.Seq, 1))
	if withID {
		b = b.ID(p.id)
	}
	return b
}

// compact names the nearest parent that is on the feed by its distance, and the others by id.
func (l *link) compact(p payload) wire.Buffer {
	near := 0
	others := []wire.ID(nil)
	for _, parent := range p.op.Parents {
		if last := len(l.entries) - 1; near == 0 && last >= l.begun && l.entries[last].id == parent {
			near = 1
		} else {
			others = append(others, parent)
		}
	}
	b := wire.Buffer{tagCompact}.Count(len(l.entries)).Count(near)
	if near > 0 {
		b = b.Uint(1)
	}
	return b.Count(0).IDs(others).Uint(2*p.op.Depth + 1).ID(p.op.Catalog).Bytes(p.bytes[len(p.op.Prefix()):])
}

func (l *link) hash(id wire.ID) uint64 {
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(id[8*i:]) ^ l.salt[i] }
	fold := func(a, b uint64) uint64 { high, low := bits.Mul64(a, b); return high ^ low }
	return fold(word(0), word(1)) + fold(word(2), word(3))
}

func (l *link) hungUp() bool {
	select {
	case <-l.ended:
		return true
	default:
		return false
	}
}
