package stories

import (
	"math/rand/v2"
	"sync"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A forger makes a liar of an honest node, by rewriting what that node says of itself. It is safe on any goroutine.
type forger struct {
	mu    sync.Mutex
	dice  *rand.Rand
	notes [devices][]wire.Note // all that each device has ever left with anyone
	// isHonest is set once the liar's messages are to pass as they are.
	isHonest bool
	// confirmsAll has the liar say that it has whatever a peer is about to delete.
	confirmsAll bool
	named       []op.ID // the heads that anyone has stated
}

// editor returns what appends to a frame whatever one device sends another in place of a message.
func (f *forger) editor(from, to int) func([]byte, wire.Message) []byte {
	return func(frame []byte, m wire.Message) []byte {
		f.mu.Lock()
		defer f.mu.Unlock()
		if f.overhear(from, m); from == liar && !f.isHonest {
			f.forge(to, m)
		}
		return m.Append(frame)
	}
}

func (f *forger) stopLying() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.isHonest = true
}

func (f *forger) confirmAll() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.confirmsAll = true
}

func (f *forger) overhear(from int, m wire.Message) {
	switch m := m.(type) {
	case *wire.Progress:
		if !m.IsYours {
			f.notes[from] = append(f.notes[from], m.Note)
		}
	case *wire.Statement:
		for _, p := range m.Parts {
			f.named = append(f.named, p.Heads...)
		}
	}
}

func (f *forger) forge(to int, m wire.Message) {
	coin := func() bool { return f.dice.IntN(2) == 0 }
	seldom := func() bool { return f.dice.IntN(4) == 0 }
	switch m := m.(type) {
	case *wire.Progress:
		if m.IsYours && len(f.notes[to]) > 0 {
			m.Note = pick(f.dice, f.notes[to]...)
		}
	case *wire.Confirmed:
		m.Yes = m.Yes || f.confirmsAll
	case *wire.Standing:
		m.IsBusy, m.Absence, m.Waits = seldom(), pick(f.dice, 0, m.Absence, wire.MaxAbsence), seldom()
	case *wire.Statement:
		for i := range m.Parts {
			p := &m.Parts[i]
			p.Follows, p.IsWhole, p.Heads, p.Lacks = coin(), coin(), f.someIDs(p.Heads), f.someIDs(p.Lacks)
		}
	}
}

func (f *forger) someIDs(truth []op.ID) []op.ID {
	choices := [][]op.ID{nil, nil, truth, {coverage.Unnamed}, {{0xff, byte(f.dice.Uint32())}}}
	if len(f.named) > 0 {
		choices = append(choices, []op.ID{pick(f.dice, f.named...)})
	}
	return pick(f.dice, choices...)
}
