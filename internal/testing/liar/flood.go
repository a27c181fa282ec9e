package liar

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/gossip"
	"tidewatch.example/tidewatch/internal/gossip/message"
	"tidewatch.example/tidewatch/internal/sync/sketch"
)

// An Attack is a way to exhaust a replica. Most keep just inside the rules,
// because a peer that is dropped at once does little harm.
type Attack int

const (
	FakeTips      Attack = iota // lists of tips that do not exist, without end
	FakeEntries                 // a feed of operations that do not exist
	ChainForwards               // a long chain whose first parent never comes
	ChainBehind                 // the same behind a voucher, to be fetched backwards
	BadSignatures               // good operations with a bad signature among them
	Oversized                   // frames and lengths beyond the limits
	ParseBombs                  // operations that take twenty times their size once parsed
	ParentBombs                 // compact forms that name a thousand parents in 130 bytes
	MessageBombs                // frames of a million one-byte messages
	Sketches                    // sketches that never decode
	NeverReads                  // asks for everything, and reads nothing
	ReadsForEver                // asks for everything, and again

	// Attacks is how many there are.
	Attacks = int(iota)
)

func (a Attack) String() string {
	return [...]string{"fake-tips", "fake-entries", "chain-forwards", "chain-behind", "bad-signatures", "oversized",
		"parse-bombs", "parent-bombs", "message-bombs", "sketches", "never-reads", "reads-for-ever"}[a]
}

// An Arsenal is what is too costly to make during an attack. Flooders share it.
type Arsenal struct {
	chain []*op.Op
	bomb  []byte
	store Store
}

// NewArsenal signs a chain of the given length, whose first parent does not exist.
func NewArsenal(pen Pen, length int) *Arsenal {
	a := &Arsenal{store: Store{}}
	nulls := make([]op.Set, 60)
	for i := range nulls {
		nulls[i].Column = i + 1
	}
	pen.Seq, pen.Prev = 1, op.ID{1}
	rows := slices.Repeat(op.Rows{{Verb: op.Update, Key: []op.Value{op.Int(0)}, Sets: nulls}}, 8000)
	a.bomb = pen.Next(rows).Encode()
	for range length {
		a.chain = append(a.chain, pen.Next(op.Merge{}))
	}
	a.store.Add(a.chain...)
	return a
}

// A Flooder makes one Attack on one replica, and ends with ErrDropped.
type Flooder struct {
	attack  Attack
	pen     *Pen
	arsenal *Arsenal
	rand    *rand.Rand

	feeder
	link    gossip.LinkID
	dropped bool
	due     time.Time // for the next of what is paced

	entries, pulled uint64 // of the victim's feed
	levelled        bool
	answers         uint64
}

// NewFlooder makes an attacker. The pen's key need not be a member's.
func NewFlooder(attack Attack, pen *Pen, arsenal *Arsenal, seed uint64) *Flooder {
	f := &Flooder{attack: attack, pen: pen, arsenal: arsenal, rand: rand.New(rand.NewPCG(seed, uint64(attack)))}
	f.store = arsenal.store
	switch attack {
	case FakeEntries, ParentBombs:
		f.backlog = 1e6
	case ChainForwards:
		f.waiting = arsenal.chain
	case ChainBehind:
		f.vouchForChain()
	}
	return f
}

func (f *Flooder) vouchForChain() {
	f.pen.Time++
	fork := *f.pen // it is never admitted, so the pen's own chain does not move
	f.waiting = append(f.waiting, fork.Next(op.Merge{}, Parents(f.arsenal.chain[len(f.arsenal.chain)-1])...))
}

// Connect begins the attack.
func (f *Flooder) Connect(_ time.Time, id gossip.LinkID, _ op.Key) {
	if f.link == 0 {
		f.link = id
	}
}

// Disconnect ends it.
func (f *Flooder) Disconnect(time.Time, gossip.LinkID) { f.dropped = true }

// Deaf reports whether the flooder has stopped reading its link.
func (f *Flooder) Deaf() bool { return f.attack == NeverReads && f.pulled > 0 }

// Receive answers the victim as a feeder, and follows its feed.
func (f *Flooder) Receive(_ time.Time, _ gossip.LinkID, frame []byte) {
	for _, m := range messages(frame) {
		switch m := m.(type) {
		case *message.Start:
			f.levelled, f.pulled, f.answers = false, f.entries, f.entries
		case *message.Have:
			f.entries += uint64(len(m.Entries))
		case *message.Level:
			f.levelled = true
		case *message.Full:
			f.answers++
		case *message.WantAncestors:
			if f.attack == ChainBehind && f.store[m.IDs[0]] == nil { // the bottom: lead it down again, with a new voucher
				f.vouchForChain()
			}
			f.handle(m)
		default:
			f.handle(m)
		}
	}
}

// Step keeps the link's queue full.
func (f *Flooder) Step(now time.Time, queued func(gossip.LinkID) int) ([]gossip.Output, error) {
	if f.dropped {
		return nil, ErrDropped
	}
	if f.link != 0 && queued(f.link) < backedUp {
		f.strike(now)
	}
	return f.flush(nil, f.link), nil
}

// every reports whether it is time for the next of something done at a rate.
func (f *Flooder) every(now time.Time, rate limit.Rate) bool {
	if now.Before(f.due) {
		return false
	}
	f.due = now.Add(time.Duration(float64(time.Second) / rate.PerSecond))
	return true
}

func (f *Flooder) strike(now time.Time) {
	switch f.attack {
	case FakeTips:
		if first := f.due.IsZero(); f.every(now, limit.ListedParts) {
			f.fakeTips(first)
		}
	case FakeEntries:
		f.fakeEntries()
	case ChainForwards:
		f.announce()
		for range 200 {
			f.send(&message.Offer{Op: f.arsenal.chain[f.rand.IntN(len(f.arsenal.chain))].Encode()})
		}
	case ChainBehind:
		f.announce()
	case BadSignatures:
		f.badBatch()
	case Oversized:
		f.oversized()
	case ParseBombs:
		f.frames = append(f.frames, message.Append(nil, &message.Offer{Op: f.arsenal.bomb}))
	case ParentBombs:
		f.parentBombs()
	case MessageBombs:
		tiny := []message.Message{&message.Level{}, &message.Again{}, &message.Subscribe{}, &message.Refuse{}}
		one := message.Append(nil, tiny[f.rand.IntN(len(tiny))])
		f.frames = append(f.frames, bytes.Repeat(one, 1e6/len(one)))
	case Sketches:
		if f.every(now, limit.SyncsServed) {
			f.noise()
		}
	case NeverReads, ReadsForEver:
		f.readAll()
	}
}

func (f *Flooder) item() sketch.Item {
	return sketch.Item{Author: f.rand.Uint64(), ID: f.rand.Uint64(), Seq: 1 + f.rand.Uint32N(100)}
}

func (f *Flooder) id() (id op.ID) {
	for i := 0; i < len(id); i += 8 {
		binary.LittleEndian.PutUint64(id[i:], f.rand.Uint64())
	}
	return id
}

func (f *Flooder) fakeTips(first bool) {
	m := message.Tips{First: first, Items: make([]sketch.Item, limit.ListedTips)}
	for i := range m.Items {
		m.Items[i] = f.item()
	}
	f.send(&m)
}

func (f *Flooder) noise() {
	m := message.Sync{Sketch: make(sketch.Sketch, limit.SketchSymbols)}
	for i := range m.Sketch {
		m.Sketch[i] = sketch.Symbol{Item: f.item(), Check: f.rand.Uint64(), Count: f.rand.Int64N(3)}
	}
	f.send(&m)
}

// fakeEntries fills the reader's window, and then has it start the feed again
// for a fresh one.
func (f *Flooder) fakeEntries() {
	var have message.Have
	for range f.room() {
		id := f.id()
		have.Entries = append(have.Entries, message.Entry{Name: message.Name{Author: f.name(f.pen.Key()), Seq: 1 + f.rand.Uint32N(1e9)}, ID: &id})
		f.told = append(f.told, nil)
	}
	if len(have.Entries) > 0 {
		f.send(&have)
	} else if f.started && f.attack == FakeEntries {
		f.send(&message.Again{})
	}
}

// parentBombs answers for made-up entries, each with as many parents as may be.
func (f *Flooder) parentBombs() {
	if f.fakeEntries(); f.room() > 0 || !f.started {
		return
	}
	near := make([]uint32, limit.Parents)
	for i := range near {
		near[i] = uint32(i + 1)
	}
	for back := range limit.FirstWindow - limit.Parents {
		f.send(&message.Compact{Entry: uint64(len(f.told) - 1 - back), Near: near, Rest: []byte{0}})
	}
}

// badBatch signs good operations, and spoils the signature of the last. The
// pen does not move past that one, so the next batch is good again.
func (f *Flooder) badBatch() {
	if len(f.waiting) == 0 && f.room() > 0 {
		for range 63 {
			f.waiting = append(f.waiting, f.pen.Next(op.Merge{}))
		}
		fork := *f.pen
		fork.Time += 1e6
		encoded := fork.Next(op.Merge{}).Encode()
		encoded[len(encoded)-10] ^= 1
		if bad, err := op.Parse(encoded); err == nil {
			f.waiting = append(f.waiting, bad)
		}
	}
	f.announce()
}

func (f *Flooder) oversized() {
	switch offer := message.Append(nil, &message.Offer{}); f.rand.IntN(3) {
	case 0:
		f.frames = append(f.frames, make([]byte, 2*limit.FrameBytes))
	case 1:
		f.frames = append(f.frames, binary.AppendUvarint(offer[:1], 1<<40))
	default:
		f.frames = append(f.frames, message.Append(nil, &message.Offer{Op: make([]byte, limit.OpBytes+1)}))
	}
}

// readAll claims to have nothing, and pulls every entry in its largest form.
func (f *Flooder) readAll() {
	if f.due.IsZero() || f.levelled && f.answers >= f.entries {
		f.send(&message.Tips{First: true, Last: true})
		f.due, f.levelled = f.due.Add(1), false
	}
	if f.pulled < f.entries {
		count := min(f.entries-f.pulled, limit.LargestWindow)
		f.send(&message.Pull{Full: true, Ranges: []message.Range{{From: f.pulled, Count: count}}})
		f.send(&message.Credit{Head: min(f.answers, f.entries), Limit: min(f.answers, f.entries) + limit.LargestWindow})
		f.pulled += count
	} else if f.attack == NeverReads && f.pulled > 0 {
		f.send(&message.Pull{Full: true, Ranges: []message.Range{{Count: 1}}})
	} else if f.answers > 0 {
		f.send(&message.Credit{Head: min(f.answers, f.entries), Limit: min(f.answers, f.entries) + limit.LargestWindow})
	}
}
