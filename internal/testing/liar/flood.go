package liar

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// An Attack is a way to exhaust a replica.
type Attack int

const (
	FakeTips      Attack = iota // lists of tips that do not exist, without end
	FakeEntries                 // a vast backlog by keys that do not exist
	ChainForwards               // a long chain whose first parent never comes
	ChainBehind                 // the same behind a voucher, to be fetched backwards
	BadSignatures               // good operations with a bad signature among them
	Oversized                   // frames and lengths beyond the limits
	ParseBombs                  // orphans of a megabyte, which take twenty times that once parsed
	ParentBombs                 // records that name a thousand parents in 130 bytes
	OldParents                  // records that name a thousand of the victim's oldest operations
	MessageBombs                // frames of a million bytes of the shortest messages
	Requests                    // requests for checkpoints, lists and ancestors, without end
	HeldEntries                 // lists back what the victim has long held
	AnnounceEarly               // lists each author's next operation before it exists
	NeverReads                  // asks for everything, and reads nothing
	ReadsForEver                // asks for everything, and again

	// Attacks is how many there are.
	Attacks = int(iota)
)

func (a Attack) String() string {
	return [...]string{"fake-tips", "fake-entries", "chain-forwards", "chain-behind", "bad-signatures", "oversized",
		"parse-bombs", "parent-bombs", "old-parents", "message-bombs", "requests", "held-entries", "announce-early",
		"never-reads", "reads-for-ever"}[a]
}

// An Arsenal is what is too costly to make during an attack. Flooders share it, and only read it.
type Arsenal struct {
	chain []*op.Op
	bombs []*op.Op
	store Store
}

// NewArsenal signs a chain of the given length, and some large operations. Each begins
// with a parent that does not exist.
func NewArsenal(pen Pen, length int) *Arsenal {
	const bombs, columns, rows = 4, 60, 7500
	a := &Arsenal{store: Store{}}
	nulls := make([]op.Set, columns)
	for i := range nulls {
		nulls[i].Column = i + 1
	}
	pen.Seq, pen.Prev = 1, op.ID{1}
	a.bombs = Branches(pen, bombs, slices.Repeat(op.Rows{{Verb: op.Update, Key: []op.Value{op.Int(0)}, Sets: nulls}}, rows))
	for range length {
		a.chain = append(a.chain, pen.Next(op.Merge{}))
	}
	a.store.Add(slices.Concat(pen.Past, a.chain)...)
	return a
}

// Know lets the flooders that share the arsenal name what a pen's operations will. Call it before any of them runs.
func (a *Arsenal) Know(pen Pen) { a.store.Add(pen.Past...) }

// A Flooder makes one Attack on one replica, and ends with ErrDropped.
type Flooder struct {
	attack  Attack
	pen     *Pen
	arsenal *Arsenal
	rand    *rand.Rand

	*feeder
	victim  reader
	link    engine.LinkID
	dropped bool
	due     time.Time // for the next of what is paced
}

// NewFlooder makes an attacker. The pen's key need not be a member's.
func NewFlooder(attack Attack, pen *Pen, arsenal *Arsenal, seed uint64) *Flooder {
	f := &Flooder{attack: attack, pen: pen, arsenal: arsenal, feeder: newFeeder(arsenal.store), rand: rand.New(rand.NewPCG(seed, uint64(attack)))}
	switch attack {
	case FakeEntries, ParentBombs, OldParents, HeldEntries:
		f.backlog = 1e6
	case ChainForwards:
		f.add(arsenal.chain...)
	case ChainBehind:
		f.vouchForChain()
	}
	return f
}

func (f *Flooder) vouchForChain() {
	f.pen.Time++
	fork := *f.pen // it is never admitted, so the pen's own chain does not move
	f.add(fork.Next(op.Merge{}, Parents(f.arsenal.chain[len(f.arsenal.chain)-1])...))
}

// Connect begins the attack.
func (f *Flooder) Connect(_ time.Time, id engine.LinkID, _ engine.Peer) {
	if f.link == 0 {
		f.link = id
	}
}

// Disconnect ends it.
func (f *Flooder) Disconnect(time.Time, engine.LinkID) { f.dropped = true }

// Deaf reports whether the flooder has stopped reading its link.
func (f *Flooder) Deaf() bool { return f.attack == NeverReads && f.victim.pulled > f.victim.answered }

// Receive answers the victim as a sender, and follows its list.
func (f *Flooder) Receive(_ time.Time, _ engine.LinkID, frame []byte) {
	f.receive(frame, func(m wire.Message) {
		f.victim.handle(m)
		want, asks := m.(*wire.WantAncestors)
		atBottom := asks && f.store[want.IDs[0]] == nil
		if f.attack == ChainBehind && atBottom {
			f.vouchForChain() // which leads the victim down again
		}
	})
}

// Step keeps the link's queue full.
func (f *Flooder) Step(now time.Time, queued func(engine.LinkID) int) ([]engine.Output, error) {
	if f.dropped {
		return nil, ErrDropped
	}
	if f.link == 0 {
		return nil, nil
	}
	if queued(f.link) < backedUp {
		f.strike(now)
		f.announce()
	}
	return f.flush(nil, f.link), nil
}

// every reports whether it is time for the next of something that is done so often.
func (f *Flooder) every(now time.Time, pause time.Duration) bool {
	if now.Before(f.due) {
		return false
	}
	f.due = now.Add(pause)
	return true
}

func (f *Flooder) strike(now time.Time) {
	switch f.attack {
	case FakeTips:
		f.send(&wire.Tips{Samples: f.samples(wire.MaxTips)})
	case FakeEntries:
		f.invent(now, wire.MaxEntries, func() item { return f.stranger(nil) })
	case BadSignatures:
		f.badBatch()
	case Oversized:
		f.oversized()
	case ParseBombs:
		if f.open && f.every(now, time.Second) {
			f.add(f.arsenal.bombs...)
		}
	case ParentBombs:
		f.invent(now, wire.MaxEntries, f.parentBomb)
	case OldParents:
		f.victim.follow(f.feeder)
		f.invent(now, 16, f.oldParents)
	case MessageBombs:
		tiny := []wire.Message{&wire.Level{}, &wire.Again{}, &wire.Ping{}, &wire.Credit{}, &wire.Follow{}}
		one := tiny[f.rand.IntN(len(tiny))].Append(nil)
		f.frames = append(f.frames, bytes.Repeat(one, 1e6/len(one)))
	case Requests:
		f.request()
	case HeldEntries:
		f.victim.follow(f.feeder)
		f.invent(now, wire.MaxEntries, func() item { return item{Entry: wire.Entry{Name: f.oldName()}} })
	case AnnounceEarly:
		f.announceEarly(now)
	case NeverReads, ReadsForEver:
		f.victim.pullAll(f.feeder)
	}
}

func (f *Flooder) id() (id op.ID) {
	for i := 0; i < len(id); i += 8 {
		binary.LittleEndian.PutUint64(id[i:], f.rand.Uint64())
	}
	return id
}

// oldName is one from the start of the victim's list, or a made-up one if it has not been let in.
func (f *Flooder) oldName() wire.Name {
	if old := f.victim.old; len(old) > 0 {
		return old[f.rand.IntN(len(old))]
	}
	return wire.Name{Prefix: wire.Tag(f.rand.Uint64()).Prefix(wire.MinPrefix), Length: wire.MinPrefix, Seq: 1 + f.rand.Uint32N(100)}
}

func (f *Flooder) samples(count int) []wire.Sample {
	samples := make([]wire.Sample, count)
	for i := range samples {
		samples[i] = wire.Sample{Name: f.oldName(), Check: f.rand.Uint32()}
	}
	return samples
}

// invent lists so many more made-up items. Once the reader will take no more from this
// list, it has it start another.
func (f *Flooder) invent(now time.Time, count int, makeUp func() item) {
	if (f.stuck || f.room() == 0) && f.every(now, 250*time.Millisecond) {
		f.again()
	}
	for len(f.waiting) < min(count, f.room()) {
		f.waiting = append(f.waiting, makeUp())
	}
}

// stranger is the first operation of a key that does not exist. Its record, if it has
// one, has a real operation's rest.
func (f *Flooder) stranger(record *wire.Record) item {
	author, id := op.Key(f.id()), f.id()
	i := item{Entry: wire.Entry{Name: wire.Name{Prefix: wire.TagOf(author, ""), Length: wire.MaxPrefix, Seq: 1, ID: &id}}}
	if record != nil {
		record.Author, record.Rest = author, f.arsenal.chain[0].Rest()
		i.Class, i.record = wire.ClassOf(len(record.Rest)), record.Append(nil, 1)
	}
	return i
}

// parentBomb names as many of the entries before it as may be.
func (f *Flooder) parentBomb() item {
	near := make([]uint64, min(limit.Parents, int(f.next()-f.first)+len(f.waiting)))
	for i := range near {
		near[i] = uint64(i + 1)
	}
	return f.stranger(&wire.Record{Near: wire.DistancesOf(near...)})
}

func (f *Flooder) oldParents() item {
	far := make([]wire.Name, limit.Parents)
	for i := range far {
		far[i] = f.oldName()
	}
	return f.stranger(&wire.Record{Far: far})
}

func (f *Flooder) announceEarly(now time.Time) {
	f.victim.follow(f.feeder)
	for _, name := range f.victim.fresh {
		next := wire.Name{Prefix: name.Prefix, Length: name.Length, Seq: name.Seq + 1}
		if len(f.waiting) < f.room() {
			f.waiting = append(f.waiting, item{Entry: wire.Entry{Name: next, Class: 1}})
		}
	}
	f.victim.fresh = nil
	if f.stuck && f.every(now, 2*time.Second) {
		f.again() // it then owes nothing, and is asked again
	}
}

// request makes one request of each kind that costs the victim a search, once the last was answered.
func (f *Flooder) request() {
	if f.victim.awaited > 0 {
		return
	}
	ids := make([]op.ID, wire.MaxWanted)
	for i := range ids {
		ids[i] = f.id()
	}
	f.victim.awaited = 2
	f.send(&wire.WantAncestors{IDs: ids})
	if f.rand.IntN(2) == 0 {
		f.send(&wire.Locate{Samples: f.samples(wire.MaxSamples)})
	} else {
		f.send(&wire.Tips{Last: true, Samples: f.samples(wire.MaxTips)})
	}
}

// badBatch signs good operations, and spoils the signature of the last. The
// pen does not move past that one, so the next batch is good again.
func (f *Flooder) badBatch() {
	const good = 63
	if len(f.waiting) > 0 || !f.open || f.listed.Len() > 0 {
		return
	}
	for range good {
		f.add(f.pen.Next(op.Merge{}))
	}
	fork := *f.pen
	fork.Time += 1e6
	f.add(Spoiled(fork.Next(op.Merge{})))
}

func (f *Flooder) oversized() {
	tag := wire.Frame(&wire.Full{})[:1]
	switch f.rand.IntN(3) {
	case 0:
		f.frames = append(f.frames, make([]byte, 2*limit.FrameBytes))
	case 1:
		f.frames = append(f.frames, binary.AppendUvarint(tag, 1<<40))
	default:
		f.frames = append(f.frames, wire.Frame(&wire.Full{Op: make([]byte, limit.OpBytes+1)}))
	}
}
