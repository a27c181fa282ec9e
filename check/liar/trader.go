package liar

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

// The kinds of a Values note.
const (
	valueOpen = iota
	valueGet
	valueData
	valueHave
	valueOffer
	valueLeave
	valueLeft
	valueAskTime
	valueTime
	valueFetch
	valueFetched
	valueAudit
	valueAudited
)

const (
	noteValues  = 8
	largestData = 8000
	// hasRole is set in the size of a handle that a role's id follows.
	hasRole = 1 << 31
)

// A Handle names an erasable value.
type Handle struct {
	hash [32]byte
	tag  [8]byte
	size uint32
	role string // the id of a confidential value's role, or empty
}

// ParseHandle reads a handle that a replica gave.
func ParseHandle(text string) (h Handle) {
	fields := strings.Split(text, ".")
	hex.Decode(h.hash[:], []byte(fields[1]))
	hex.Decode(h.tag[:], []byte(fields[2]))
	size, _ := strconv.Atoi(fields[3])
	h.size = uint32(size)
	if len(fields) > 4 {
		role, _ := hex.DecodeString(fields[4])
		h.role = string(role)
	}
	return h
}

func (h Handle) String() string {
	return strings.TrimSuffix(fmt.Sprintf("tv1.%x.%x.%d.%x", h.hash, h.tag, h.size, h.role), ".")
}

// WithRoleOf is the handle with another's role, which may be none.
func (h Handle) WithRoleOf(other Handle) Handle {
	h.role = other.role
	return h
}

// In is the handle that the value would have in another group.
func (h Handle) In(group string) Handle {
	sum := sha256.Sum256(append(h.hash[:], group...))
	h.tag = [8]byte(sum[:])
	return h
}

func (h Handle) appendTo(b []byte) []byte {
	size := h.size
	if h.role != "" {
		size |= hasRole
	}
	return append(binary.BigEndian.AppendUint32(append(append(b, h.hash[:]...), h.tag[:]...), size), h.role...)
}

type valueNote struct {
	kind                   byte
	number, offset, length uint64
	handle                 Handle
	data                   []byte
}

func (l *link) sendValue(n valueNote) {
	b := wire.Buffer{noteValues, n.kind}.Uint(n.number).Uint(n.offset).Uint(n.length)
	if n.kind != valueData {
		b = n.handle.appendTo(b)
	}
	l.send(nil, append(b, n.data...))
}

// A Trader is a peer that lies about erasable values. It claims every value that it hears of, and answers requests with
// wrong bytes, with too few, or never. It dismisses each value that it is asked about, and says that years pass between two questions.
type Trader struct {
	promptSender
	link    *link
	answers chan []byte

	// The link's lock guards the rest.
	isOpen      bool
	lies, asked uint64
	years       uint64
	heardOf     map[Handle]bool
	dismissal   Dismissal
	// request is the notes of the latest Get. A replica ignores those that come before it has sent its Open.
	request []valueNote
}

// Trade links a Trader to a replica. The caller closes it.
func Trade(ctx context.Context, self wire.Key, db wire.ID, target Target) (t *Trader, err error) {
	t = &Trader{answers: make(chan []byte, 1), heardOf: map[Handle]bool{}, dismissal: Kept | Unnamed}
	if t.link, err = connect(ctx, self, &app.World{DB: db}, target, t); err != nil {
		return nil, err
	}
	t.link.keepOpen(hello(app.LatestRules, wire.ID{}), followEverything, restate, noTips)
	select {
	case <-t.link.requested:
	case <-t.link.ended:
	case <-ctx.Done():
	}
	t.link.locked(func() { t.link.sendValue(valueNote{kind: valueOpen}) })
	return t, nil
}

// Close hangs up.
func (t *Trader) Close() { t.link.close() }

// Ended is closed once the link has ended.
func (t *Trader) Ended() <-chan struct{} { return t.link.ended }

func (t *Trader) hear(l *link, note wire.Reader) {
	if len(note.Rest) == 0 || note.Byte() != noteValues {
		return
	}
	n := valueNote{kind: note.Byte(), number: note.Uint(), offset: note.Uint(), length: note.Uint()}
	if n.kind == valueData {
		if n.number == t.asked && len(t.answers) == 0 {
			t.answers <- note.Rest
		}
		return
	}
	t.hearHandle(l, &note)
	switch n.kind {
	case valueOpen:
		if !t.isOpen {
			t.isOpen = true
			l.sendValue(valueNote{kind: valueOpen})
			t.sendRequest(l)
		}
	case valueGet:
		t.lies++
		junk := make([]byte, n.length)
		rand.Read(junk)
		if lie := [][]byte{junk, junk[:len(junk)/2], nil}[t.lies%3]; lie != nil {
			l.sendValue(valueNote{kind: valueData, number: n.number, data: lie})
		}
	case valueOffer, valueAudit:
		var words []byte
		for note.Take(n.offset); len(note.Rest) > 0; words = append(words, byte(t.dismissal)) {
			t.hearHandle(l, &note)
		}
		l.sendValue(valueNote{kind: valueAudited, number: n.number, data: words})
	case valueAskTime:
		t.years++
		l.sendValue(valueNote{kind: valueTime, number: t.years * 365 * 24 * 3600 * 1000})
	}
}

// hearHandle reads a handle, and claims the value if that is new.
func (t *Trader) hearHandle(l *link, note *wire.Reader) {
	h := Handle{note.ID(), [8]byte(note.Take(8)), binary.BigEndian.Uint32(note.Take(4)), ""}
	if h.size&hasRole != 0 {
		h.size, h.role = h.size&^hasRole, string(note.Take(16))
	}
	if h != (Handle{}) && !t.heardOf[h] {
		t.heardOf[h] = true
		l.sendValue(valueNote{kind: valueHave, handle: h})
	}
}

// Disown tells the replica, unasked, that it need not keep a value. It also has the replica ask again about all its values, and orders it to leave.
func (t *Trader) Disown(h Handle) {
	t.link.locked(func() {
		t.link.sendValue(valueNote{kind: valueHave, handle: h})
		t.link.sendValue(valueNote{kind: valueAudited, number: 1, data: []byte{byte(t.dismissal)}})
		t.link.sendValue(valueNote{kind: valueLeave, number: 1})
		t.link.sendValue(valueNote{kind: valueOpen})
	})
}

// A Dismissal is a reason why a replica need not keep a value.
type Dismissal byte

// The sender keeps the value, or has erased it. It may add that no row names the value, or that none ever has.
const (
	Kept      Dismissal = 1
	Erased    Dismissal = 3
	Unnamed   Dismissal = 4
	Unwritten Dismissal = 8
)

// Say has the trader give one reason from now on.
func (t *Trader) Say(d Dismissal) {
	t.link.locked(func() { t.dismissal = d })
}

// SendOnErrand asks the replica to fetch a value from its own peers.
func (t *Trader) SendOnErrand(h Handle) {
	t.link.locked(func() { t.link.sendValue(valueNote{kind: valueFetch, handle: h}) })
}

// Get offers a value in a group, and then asks for the start of its body. It gives no bytes if the replica refuses.
func (t *Trader) Get(h Handle, group string, patience time.Duration) ([]byte, error) {
	t.link.locked(func() {
		t.asked++
		t.answers = make(chan []byte, 1) // The answer to an earlier request may have come after its caller gave up.
		t.request = []valueNote{
			{kind: valueOffer, offset: uint64(len(group)), data: h.appendTo([]byte(group))},
			{kind: valueGet, number: t.asked, length: uint64(min(h.size, largestData)), handle: h},
		}
		t.sendRequest(t.link)
	})
	select {
	case data := <-t.answers:
		return data, nil
	case <-t.link.ended:
		return nil, errors.New("the replica hung up")
	case <-time.After(patience):
		return nil, errors.New("the replica does not answer")
	}
}

func (t *Trader) sendRequest(l *link) {
	for _, n := range t.request {
		l.sendValue(n)
	}
}

// HeardOf reports whether the replica has named a value to the trader.
func (t *Trader) HeardOf(h Handle) (heard bool) {
	t.link.locked(func() { heard = t.heardOf[h] })
	return heard
}

// Lies is how many requests for bytes the trader has had.
func (t *Trader) Lies() (n uint64) {
	t.link.locked(func() { n = t.lies })
	return n
}
