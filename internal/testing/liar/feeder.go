package liar

import (
	"cmp"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/ring"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

const (
	// backedUp is the unsent bytes at which a liar stops adding to a link's queue.
	backedUp = 256 << 10
	// frameBytes is the length at which a liar starts another frame.
	frameBytes = 32 << 10
	// anyRules is a rules number so high that no database is withheld for it.
	anyRules = 1 << 20
)

// A feeder is the sender's half of one link, with no history behind it. It keeps to the
// protocol, and lists whatever it is given as fast as the reader's credit allows.
type feeder struct {
	further uint64 // as in the last Credit
	store   Store
	waiting []item // to be listed
	backlog uint64 // what it claims to have ready, beyond those
	pushes  bool   // it sends each operation with its entry, as far as the reader allows

	salt    wire.Salt
	catalog [32]byte // the last that was sent
	open    bool     // a list has been started, and not voided
	level   bool     // that list has had its Level
	stuck   bool     // it has left a pull unanswered, so it may answer no later one

	first  uint64          // the number of the first entry of the list
	listed ring.Ring[item] // the entries that the reader may still need
	limit  uint64          // its credit ends before this one

	allowance uint64 // the bytes of records that it may push, over the life of the link
	pushed    uint64

	decoder wire.Decoder
	frames  [][]byte
}

// An item is an entry, and what stands behind it: an operation, a record that fits none, or nothing.
type item struct {
	wire.Entry
	op     *op.Op
	record []byte
	// encode, if set, makes the operation's record, given the number of its entry.
	encode func(entry uint64) []byte
	// listed, if set, is told that number.
	listed func(entry uint64)
	known  *op.ID // the id of an operation that the reader holds, and so will not pull
}

func newFeeder(store Store) *feeder {
	f := &feeder{store: store, allowance: wire.FirstAllowance}
	f.send(&wire.Hello{Version: wire.Version, Rules: anyRules}, &wire.Follow{Scope: wire.Everything})
	return f
}

// id is nil for an entry that is made up, and has none.
func (i *item) id() *op.ID {
	if i.op != nil {
		return &i.op.ID
	}
	return cmp.Or(i.known, i.ID)
}

// add puts operations at the end of the list.
func (f *feeder) add(ops ...*op.Op) {
	for _, o := range ops {
		f.waiting = append(f.waiting, item{Entry: wire.Entry{Name: nameOf(o), Class: wire.ClassOf(len(o.Rest()))}, op: o})
	}
}

// send adds messages to the last frame, unless that is long already.
func (f *feeder) send(messages ...wire.Message) {
	for _, m := range messages {
		if len(f.frames) == 0 || len(f.frames[len(f.frames)-1]) > frameBytes {
			f.frames = append(f.frames, nil)
		}
		last := &f.frames[len(f.frames)-1]
		*last = m.Append(*last)
	}
}

// flush appends the frames that are waiting to out.
func (f *feeder) flush(out []engine.Output, id engine.LinkID) []engine.Output {
	for _, frame := range f.frames {
		out = append(out, engine.Output{Link: id, Frame: frame})
	}
	f.frames = nil
	return out
}

// receive answers a frame from the reader. It also shows each message to also, if that is set.
func (f *feeder) receive(frame []byte, also func(wire.Message)) {
	for m, err := range f.decoder.Messages(frame) {
		if err != nil {
			return
		}
		if also != nil {
			also(m)
		}
		f.handle(m)
	}
}

func (f *feeder) handle(m wire.Message) {
	switch m := m.(type) {
	case *wire.Hello:
		f.salt = m.Salt
	case *wire.Ping:
		f.send(&wire.Pong{Nonce: m.Nonce})
	case *wire.Locate:
		f.send(&wire.Checkpoints{})
	case *wire.Open:
		f.start()
	case *wire.Tips:
		if m.Last {
			f.start()
		}
	case *wire.Credit:
		f.allowance = max(f.allowance, m.Allowance)
		if m.Done >= f.first {
			f.listed.DropBefore(min(m.Done, f.next()))
			f.limit, f.further = max(f.limit, m.Done+m.Window), m.Further
		}
	case *wire.Pull:
		for _, run := range m.Runs {
			for n := range run.Count {
				f.answer(run.First + n)
			}
		}
	case *wire.PullFull:
		f.answerInFull(m.Entry)
	case *wire.Identify:
		f.identify(m.Run)
	case *wire.WantAncestors:
		f.send(f.store.ancestors(m.IDs))
	}
}

// next is the number of the next entry.
func (f *feeder) next() uint64 { return f.listed.End() }

// undelivered is the operations that the reader has not taken, and all that is waiting.
func (f *feeder) undelivered() []item {
	var left []item
	for entry := f.listed.First(); entry < f.next(); entry++ {
		if i := f.listed.At(entry); i.op != nil {
			left = append(left, *i)
		}
	}
	return append(left, f.waiting...)
}

// start opens a list, with the operations that the reader had not taken from the last.
func (f *feeder) start() {
	f.waiting = f.undelivered()
	f.first = f.next()
	f.listed.Reset(f.first)
	f.limit = f.first + wire.FirstWindow
	f.open, f.level, f.stuck = true, false, false
	f.send(&wire.Start{First: f.first, Scope: wire.Everything})
}

// again voids the list. The reader will ask for another, which comes with fresh credit.
func (f *feeder) again() {
	if f.open {
		f.open = false
		f.send(&wire.Again{})
	}
}

// room is how many more entries the reader's credit allows.
func (f *feeder) room() int {
	if !f.open {
		return 0
	}
	return int(f.limit - f.next())
}

// announce lists the next of the waiting items.
func (f *feeder) announce() {
	items := f.waiting[:min(len(f.waiting), f.room(), wire.MaxEntries)]
	f.waiting = f.waiting[len(items):]
	if len(items) > 0 {
		m := wire.Entries{Backlog: f.backlog + uint64(len(f.waiting))}
		for _, i := range items {
			if i.listed != nil {
				i.listed(f.next())
			}
			f.listed.Push(i)
			m.Entries = append(m.Entries, i.Entry)
			if id := i.id(); id != nil {
				m.Sum += f.salt.Hash(id)
			}
		}
		f.send(&m)
		f.push(items)
	}
	if f.open && !f.level && f.backlog == 0 && len(f.waiting) == 0 {
		f.level = true
		f.send(&wire.Level{})
	}
}

// push sends the records of the items that were listed last.
func (f *feeder) push(items []item) {
	for n := 0; n < len(items) && f.pushes; n++ {
		if items[n].op == nil {
			continue
		}
		back := uint64(len(items) - n)
		record := f.recordOf(f.next() - back)
		if f.pushed+uint64(len(record)) > f.allowance {
			return
		}
		f.pushed += uint64(len(record))
		f.send(&wire.Push{Back: back, Hops: 1, Record: record})
	}
}

// recordOf is nil for an item that has none. It first sends the catalog that the record needs.
func (f *feeder) recordOf(entry uint64) []byte {
	i := f.listed.At(entry)
	if i.op != nil && f.catalog != i.op.Catalog {
		f.catalog = i.op.Catalog
		f.send(&wire.Catalog{Hash: f.catalog})
	}
	switch {
	case i.encode != nil:
		return i.encode(entry)
	case i.op != nil:
		return f.store.record(i.op)
	}
	return i.record
}

// pulled is the item that a pull names, or nil if the pull must go unanswered.
func (f *feeder) pulled(entry uint64) *item {
	if !f.open || f.stuck || !f.listed.Has(entry) {
		return nil
	}
	return f.listed.At(entry)
}

func (f *feeder) answer(entry uint64) {
	if f.pulled(entry) == nil {
		return
	}
	record := f.recordOf(entry)
	if record == nil {
		f.stuck = true
		return
	}
	f.send(&wire.Answer{Record: record})
}

func (f *feeder) answerInFull(entry uint64) {
	switch i := f.pulled(entry); {
	case i == nil:
	case i.op != nil:
		f.send(&wire.Full{Op: i.op.Encode()})
	default:
		f.stuck = true
	}
}

// identify stays silent about entries that have no id, since any answer would prove it a liar.
func (f *feeder) identify(run wire.Run) {
	if !f.listed.Has(run.First) {
		return
	}
	var m wire.IDs
	for n := range run.Count {
		i := f.listed.At(run.First + n)
		if i.id() == nil {
			return
		}
		m.IDs = append(m.IDs, *i.id())
	}
	f.send(&m)
}
