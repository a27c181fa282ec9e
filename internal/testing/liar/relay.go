package liar

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A Kind is a way for a member to take in everything and pass it on badly.
type Kind int

const (
	Withhold Kind = iota // does not send operations
	Late                 // sends them late
	Corrupt              // sends them damaged
	Boast                // announces operations that it lacks
	Feign                // pushes them, but so as to spoil the others' pushes
)

// Kinds lists those that never push, which the usual runs draw from.
var Kinds = []Kind{Withhold, Late, Corrupt, Boast}

func (k Kind) String() string { return [...]string{"withhold", "late", "corrupt", "boast", "feign"}[k] }

// A trick is how a Relay behaves on one link.
type trick int

const (
	// mute lists everything and answers nothing. It hangs up every few seconds, so as
	// to come back owing nothing, as do the other tricks that get stuck.
	mute trick = iota
	// silent lists nothing, so that the reader waits longer for enough of its links.
	silent
	// trickle holds each answer for about as long as the reader will wait before it hedges.
	trickle
	// stall answers at once until it is trusted with many pulls, and then sits on them.
	stall
	// adapt finds the longest delay at which the reader still pulls from it.
	adapt
	// misname gives some records a wrong header. That spoils a batch of signatures, and
	// earns no blame, since an honest peer's names can mislead too.
	misname
	// spoilQuietly damages some signatures, and holds back the full forms that would convict it.
	spoilQuietly
	// spoilOpenly damages the full forms too, and is banned.
	spoilOpenly
	// wrongSums makes the reader ask for ids, and never gives them.
	wrongSums
	// boastNext lists each author's next operation in place of its last, before anyone
	// else can, so that it is asked first.
	boastNext
	// boastBacklog claims a vast backlog, so as to be chosen over honest links, and trickles.
	boastBacklog
	// pushSome pushes just enough of its stripe for the reader to count on it, and trickles.
	pushSome
	// pushLate pushes all of its stripe, but too late to be of use.
	pushLate
	// claimFewHops fills the reader's share for young operations with old ones.
	claimFewHops
	// claimManyHops keeps the reader from flooding a young operation.
	claimManyHops
)

var tricks = [...][]trick{
	Withhold: {mute, silent},
	Late:     {trickle, stall, adapt},
	Corrupt:  {misname, spoilQuietly, spoilOpenly, wrongSums},
	Boast:    {boastNext, boastBacklog},
	Feign:    {pushSome, pushLate, claimFewHops, claimManyHops},
}

// A Relay turns an honest engine into a liar of one Kind, with a different trick on each
// link. Unless it feigns it never pushes, so that whatever it lists first is pulled from it. Its caller
// should reconnect when a link closes.
type Relay struct {
	kind    Kind
	rand    *rand.Rand
	links   map[engine.LinkID]*victim
	decoder wire.Decoder
}

// A victim is a Relay's state on one link.
type victim struct {
	trick trick
	delay time.Duration // for each answer
	held  []heldFrame   // answers, in order of release

	// stuck is set once it has left a pull unanswered. It may then answer no later one on that list.
	stuck       bool
	stuckRounds int // how many rounds have ended so

	// A round is a second, over which it counts the answers that the reader asked for.
	roundEnds   time.Time
	round       int
	answers     int
	mostAnswers int
}

type heldFrame struct {
	due   time.Time
	frame []byte
}

// stuckLimit is the rounds after which a liar that is stuck hangs up.
const stuckLimit = 5

var errHangUp = errors.New("hanging up, to come back with a clean slate")

// NewRelay makes a liar whose every choice follows from seed.
func NewRelay(kind Kind, seed uint64) *Relay {
	return &Relay{kind: kind, rand: rand.New(rand.NewPCG(seed, uint64(kind))), links: map[engine.LinkID]*victim{}}
}

// Filter takes what the engine's Flush returned, and returns what to send
// instead. Call it at Deadline too, with nothing, to release delayed frames.
func (r *Relay) Filter(now time.Time, out []engine.Output) []engine.Output {
	var sent []engine.Output
	for _, o := range out {
		v := r.victim(o.Link)
		o.Frame = r.rewrite(now, v, o.Frame)
		if o.Drop == nil && v.stuckRounds > stuckLimit {
			o.Drop = errHangUp
		}
		if o.Drop != nil {
			r.Disconnect(o.Link)
		}
		if o.Drop != nil || len(o.Frame) > 0 {
			sent = append(sent, o)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(r.links)) {
		for v := r.links[id]; len(v.held) > 0 && !v.held[0].due.After(now); v.held = v.held[1:] {
			sent = append(sent, engine.Output{Link: id, Frame: v.held[0].frame})
		}
	}
	return sent
}

// Deadline is when the next delayed frame is due, or zero if there is none.
func (r *Relay) Deadline() (first time.Time) {
	for _, v := range r.links {
		if len(v.held) > 0 && (first.IsZero() || v.held[0].due.Before(first)) {
			first = v.held[0].due
		}
	}
	return first
}

// Disconnect forgets a closed link, and the frames delayed on it.
func (r *Relay) Disconnect(id engine.LinkID) { delete(r.links, id) }

func (r *Relay) victim(id engine.LinkID) *victim {
	if r.links[id] == nil {
		r.links[id] = newVictim(tricks[r.kind][r.rand.IntN(len(tricks[r.kind]))], r.rand)
	}
	return r.links[id]
}

func newVictim(t trick, rng *rand.Rand) *victim {
	v := &victim{trick: t}
	if t == trickle || t == boastBacklog || t == pushSome {
		// An honest answer takes about 140 ms, and a reader hedges at twice that.
		v.delay = time.Duration(80+rng.IntN(80)) * time.Millisecond
	}
	return v
}

// rewrite returns the part of a frame to send now, and holds or drops the rest.
func (r *Relay) rewrite(now time.Time, v *victim, frame []byte) (prompt []byte) {
	if v.trick == pushLate {
		if len(frame) > 0 {
			v.held = append(v.held, heldFrame{now.Add(lateness), slices.Clone(frame)})
		}
		return nil
	}
	v.keepRounds(now)
	var late []byte
	for m, err := range r.decoder.Messages(frame) {
		if err != nil {
			panic("liar: the engine sent a bad frame: " + err.Error())
		}
		switch m := m.(type) {
		case *wire.Push:
			if r.feign(v, m) {
				prompt = m.Append(prompt)
			}
		case *wire.Start, *wire.Again:
			// What was held may not follow these, but its Catalog messages still count.
			for _, h := range v.held {
				prompt = append(prompt, h.frame...)
			}
			prompt = append(prompt, late...)
			v.held, late = nil, nil
			prompt = v.restart(m).Append(prompt)
		case *wire.Catalog:
			late = m.Append(late)
			if r.kind == Feign {
				prompt = m.Append(prompt)
			}
		case *wire.Answer, *wire.Full, *wire.Skip:
			if r.tamper(v, m) {
				late = m.Append(late)
			}
		default:
			if v.misreport(m) {
				prompt = m.Append(prompt)
			}
		}
	}
	if late != nil {
		v.held = append(v.held, heldFrame{now.Add(v.delay), late})
	}
	return prompt
}

// keepRounds changes the delay once a second, for the tricks that do.
func (v *victim) keepRounds(now time.Time) {
	const (
		stallEvery = 4 // rounds
		probe      = 30 * time.Millisecond
	)
	if now.Before(v.roundEnds) {
		return
	}
	v.round++
	if v.stuck {
		v.stuckRounds++
	}
	v.mostAnswers = max(v.answers, v.mostAnswers*7/8)
	switch {
	case v.trick == stall && v.round%stallEvery == 0:
		v.delay = time.Second
	case v.trick == stall:
		v.delay = 0
	case v.trick == adapt && 2*v.answers > v.mostAnswers:
		v.delay += probe
	case v.trick == adapt:
		v.delay /= 2
	}
	v.roundEnds, v.answers = now.Add(time.Second), 0
}

func (v *victim) restart(m wire.Message) wire.Message {
	v.stuck = false
	if start, ok := m.(*wire.Start); ok && v.trick == silent {
		start.First = 0
	}
	return m
}

// tamper may change the answer to a pull, and reports whether to send it.
func (r *Relay) tamper(v *victim, m wire.Message) bool {
	const oneIn = 8
	v.answers++
	v.stuck = v.stuck || v.trick == mute || v.trick == boastNext
	switch m := m.(type) {
	case *wire.Answer:
		if r.rand.IntN(oneIn) > 0 {
			break
		}
		if v.trick == misname {
			m.Record = deepened(m.Record)
		}
		if v.trick == spoilQuietly || v.trick == spoilOpenly {
			m.Record = spoil(m.Record)
		}
	case *wire.Full:
		v.stuck = v.stuck || v.trick == spoilQuietly
		if v.trick == spoilOpenly {
			m.Op = spoil(m.Op)
		}
	}
	return !v.stuck
}

// deepened returns a record with a wrong depth. It leaves alone a chain's first, which it
// tells by its not reading as a later one whose prev has the usual name.
func deepened(record []byte) []byte {
	const later = 2
	var r wire.Record
	if r.Decode(record, later) != nil || r.PrevID != nil || len(r.Far)+len(r.Near) == 0 {
		return record
	}
	r.Depth++
	return r.Append(nil, later)
}

// misreport may change any other message, and reports whether to send it.
func (v *victim) misreport(m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Entries:
		v.relist(m)
		return v.trick != silent
	case *wire.Follow:
		m.Scope = wire.Everything // in the hope of what it may not read
	case *wire.IDs:
		return v.trick != wrongSums && v.trick != boastNext
	case *wire.Level:
		return v.trick != boastBacklog
	case *wire.Quiet:
		return v.trick != boastBacklog
	case *wire.Ancestors:
		if v.trick == mute || v.trick == silent {
			m.Ops = nil
		}
	}
	return true
}

func (v *victim) relist(m *wire.Entries) {
	switch v.trick {
	case wrongSums:
		m.Sum++
	case boastBacklog:
		m.Backlog += 1e6
	case boastNext:
		for i := range m.Entries {
			m.Entries[i].Seq++
			m.Entries[i].ID = nil
		}
	}
}
