package liar

import "tidewatch.example/tidewatch/internal/sync/wire"

// A reader follows a victim's list, from its very start, to learn the names on it.
type reader struct {
	asked   bool // a request for the list has been sent
	started bool
	level   bool
	awaited int // answers to other requests

	entries  uint64 // announced so far
	pulled   uint64 // the entries before this one have been pulled
	answered uint64 // and those before this one answered

	old   []wire.Name // the first of the list
	fresh []wire.Name // listed since the Level, and not used yet
}

// mostNames bounds each of a reader's lists of names.
const mostNames = 1 << 16

func (r *reader) handle(m wire.Message) {
	switch m.(type) {
	case *wire.Start, *wire.Checkpoints, *wire.Refuse, *wire.Ancestors:
		r.awaited = max(0, r.awaited-1)
	}
	switch m := m.(type) {
	case *wire.Start:
		r.started, r.level = true, false
		r.entries, r.pulled, r.answered = m.First, m.First, m.First
	case *wire.Again:
		r.asked, r.started = false, false
	case *wire.Level:
		r.level = true
	case *wire.Answer, *wire.Full:
		r.answered++
	case *wire.Entries:
		r.entries += uint64(len(m.Entries))
		names := &r.old
		if r.level {
			names = &r.fresh
		}
		for _, e := range m.Entries[:min(len(m.Entries), mostNames-len(*names))] {
			*names = append(*names, e.Name)
		}
	}
}

// ask requests the whole list, by claiming to hold nothing, unless it has already.
func (r *reader) ask(f *feeder) {
	if !r.asked {
		r.asked, r.started = true, false
		f.send(&wire.Tips{Last: true})
	}
}

// follow keeps the list coming, and pulls nothing.
func (r *reader) follow(f *feeder) {
	r.ask(f)
	if r.started && r.pulled < r.entries {
		r.pulled = r.entries
		f.send(&wire.Credit{Done: r.entries, Saved: r.entries, Window: wire.MaxWindow})
	}
}

// pullAll pulls every entry in its largest form, and asks for the list again once it has them all.
func (r *reader) pullAll(f *feeder) {
	const atOnce = 2048
	if r.started && r.level && r.answered == r.entries {
		r.asked = false
	}
	r.ask(f)
	if !r.started {
		return
	}
	before := r.pulled
	for ; r.pulled < min(r.entries, r.answered+atOnce); r.pulled++ {
		f.send(&wire.PullFull{Entry: r.pulled})
	}
	if r.pulled > before {
		f.send(&wire.Credit{Done: r.answered, Saved: r.answered, Window: wire.MaxWindow, Allowance: 1 << 40})
	}
}
