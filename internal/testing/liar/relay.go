package liar

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/gossip"
	"tidewatch.example/tidewatch/internal/gossip/message"
)

// A Kind is a way for a member to take in everything and pass it on badly.
type Kind int

const (
	Withhold Kind = iota // does not send operations
	Late                 // sends them late
	Corrupt              // sends them damaged
	Boast                // announces operations that it lacks
)

// Kinds lists every Kind.
var Kinds = []Kind{Withhold, Late, Corrupt, Boast}

func (k Kind) String() string { return [...]string{"withhold", "late", "corrupt", "boast"}[k] }

// A trick is how a Relay behaves on one link.
type trick int

const (
	withholdAll  trick = iota // announces everything and sends nothing
	withholdSome              // the same for so few that it may stay an upstream
	blackHole                 // offers routes, and then announces nothing
	lateFrames                // delays all that it says
	lateOps                   // announces at once and delays the bytes
	wrongParents              // spoils short names, which an honest peer's may do too
	spoilQuietly              // damages compact forms, and holds back the full ones that would convict it
	spoilOpenly               // damages both
	wrongSums                 // makes the reader reconcile over and over
	boastNext                 // announces each author's next operation, before anyone else can
	boastSome                 // the same for a few
	boastFar                  // announces some that will never exist
)

var tricks = [...][]trick{
	Withhold: {withholdAll, withholdSome, blackHole},
	Late:     {lateFrames, lateOps},
	Corrupt:  {wrongParents, spoilQuietly, spoilOpenly, wrongSums},
	Boast:    {boastNext, boastSome, boastFar},
}

// A Relay turns an honest engine into a liar of one Kind, with a different
// trick on each link. It claims to be one or two hops from every author, so that its
// peers choose it as their upstream, and breaks no rule that would get it
// dropped at once. Its caller should reconnect when it is dropped anyway.
type Relay struct {
	kind  Kind
	rand  *rand.Rand
	links map[gossip.LinkID]*victim
}

type victim struct {
	trick   trick
	claims  uint8 // its distance from every author: 1, or the more believable 2
	delay   time.Duration
	delayed []delayedFrame // in order of release

	routing bool            // the reader accepts Routes
	silent  bool            // it is no longer told of entries
	seqs    []uint32        // by the author's number less 1: the engine's last seq
	entries uint64          // announced so far
	lacked  map[uint64]bool // entries that were boasts
}

type delayedFrame struct {
	due   time.Time
	frame []byte
}

// NewRelay makes a liar whose every choice follows from seed.
func NewRelay(kind Kind, seed uint64) *Relay {
	return &Relay{kind: kind, rand: rand.New(rand.NewPCG(seed, uint64(kind))), links: map[gossip.LinkID]*victim{}}
}

// Filter takes what the engine's Flush returned, and returns what to send
// instead. Call it at Deadline too, with nothing, to release delayed frames.
func (r *Relay) Filter(now time.Time, out []gossip.Output) []gossip.Output {
	var sent []gossip.Output
	for _, o := range out {
		if o.Drop != nil {
			r.Disconnect(o.Link)
		} else if o.Frame = r.rewrite(now, r.victim(o.Link), o.Frame); len(o.Frame) == 0 {
			continue
		}
		sent = append(sent, o)
	}
	for _, id := range slices.Sorted(maps.Keys(r.links)) {
		for v := r.links[id]; len(v.delayed) > 0 && !v.delayed[0].due.After(now); v.delayed = v.delayed[1:] {
			sent = append(sent, gossip.Output{Link: id, Frame: v.delayed[0].frame})
		}
	}
	return sent
}

// Deadline is when the next delayed frame is due, or zero if there is none.
func (r *Relay) Deadline() (first time.Time) {
	for _, v := range r.links {
		if len(v.delayed) > 0 && (first.IsZero() || v.delayed[0].due.Before(first)) {
			first = v.delayed[0].due
		}
	}
	return first
}

// Disconnect forgets a closed link, and the frames delayed on it.
func (r *Relay) Disconnect(id gossip.LinkID) { delete(r.links, id) }

func (r *Relay) victim(id gossip.LinkID) *victim {
	if r.links[id] == nil {
		// From just under the wait for a push to just under that for a pull.
		delays := [...]time.Duration{140, 350, 1000, 3500}
		r.links[id] = &victim{
			trick:  tricks[r.kind][r.rand.IntN(len(tricks[r.kind]))],
			delay:  delays[r.rand.IntN(len(delays))] * time.Millisecond,
			claims: uint8(1 + r.rand.IntN(2)),
			lacked: map[uint64]bool{},
		}
	}
	return r.links[id]
}

// rewrite returns the part of a frame to send now, and queues the rest.
func (r *Relay) rewrite(now time.Time, v *victim, frame []byte) (prompt []byte) {
	var late []byte
	for len(frame) > 0 {
		m, rest, err := message.Next(frame)
		if err != nil {
			panic("liar: the engine sent a bad frame: " + err.Error())
		}
		frame = rest
		if m = r.lie(v, m); m == nil {
			continue
		}
		if c, ok := m.(*message.Compact); v.trick == lateFrames || v.trick == lateOps && ok && len(introduced(c.Far)) == 0 {
			late = message.Append(late, m)
		} else {
			prompt = message.Append(prompt, m)
		}
	}
	if late != nil {
		v.delayed = append(v.delayed, delayedFrame{now.Add(v.delay), late})
	}
	return prompt
}

// lie returns what to say instead of m, or nil.
func (r *Relay) lie(v *victim, m message.Message) message.Message {
	switch m := m.(type) {
	case *message.Routes:
		v.routing = true
		for i, route := range m.Routes {
			v.number(route.Author)
			m.Routes[i].Hops = min(route.Hops, v.claims)
		}
	case *message.Have:
		return r.announce(v, m)
	case *message.Compact:
		for _, name := range m.Far {
			v.number(name.Author)
		}
		return r.compact(v, m)
	case *message.Full:
		if r.withholds(v, m.Entry) || v.trick == spoilQuietly {
			return nil
		}
		if v.trick == spoilOpenly {
			m.Op = r.spoiled(m.Op)
		}
	case *message.Ancestors, *message.Offer, *message.ForkProof:
		if r.kind == Withhold {
			return nil
		}
	}
	return m
}

// number follows the engine's numbering of authors, and returns a's index.
func (v *victim) number(a message.Author) int {
	if a.Number == 0 {
		v.seqs = append(v.seqs, 0)
		return len(v.seqs) - 1
	}
	return int(a.Number) - 1
}

func (r *Relay) announce(v *victim, m *message.Have) message.Message {
	var names []message.Name
	for i := range m.Entries {
		e := &m.Entries[i]
		n := v.number(e.Author)
		seq := &v.seqs[n]
		if *seq++; e.Seq != 0 {
			*seq = e.Seq
		}
		if ahead := r.boast(v); r.kind == Boast {
			if e.Seq = *seq + ahead; ahead > 0 {
				e.ID, v.lacked[v.entries] = nil, true
			}
		}
		v.entries++
		names = append(names, e.Name)
	}
	if v.trick == wrongSums {
		m.Sum++
	}
	if v.silent = v.silent || v.trick == blackHole && v.routing; v.silent {
		return routesTo(introduced(names))
	}
	return m
}

// boast is how far beyond the truth to announce the next entry.
func (r *Relay) boast(v *victim) uint32 {
	switch {
	case !v.routing: // first become an upstream
	case v.trick == boastNext, v.trick == boastSome && r.rand.IntN(6) == 0:
		return 1
	case v.trick == boastFar && r.rand.IntN(100) == 0:
		return 1 << 20
	}
	return 0
}

func (r *Relay) withholds(v *victim, entry uint64) bool {
	return v.silent || v.lacked[entry] || v.trick == withholdAll && v.routing || v.trick == withholdSome && entry%6 == 5
}

func (r *Relay) compact(v *victim, m *message.Compact) message.Message {
	switch {
	case v.silent:
		return routesTo(introduced(m.Far))
	case r.withholds(v, m.Entry):
		// A stale answer keeps the numbering of authors, and looks like progress.
		return &message.Compact{Far: introduced(m.Far)}
	case r.kind != Corrupt || !v.routing || len(m.Rest) == 0 || r.rand.IntN(8) > 0:
	case v.trick == wrongParents && len(m.Near) > 0:
		m.Near = m.Near[1:]
	case v.trick == spoilQuietly, v.trick == spoilOpenly:
		m.Rest = r.spoiled(m.Rest)
	}
	return m
}

// spoiled returns a copy of an encoding with one bit of its signature flipped,
// so that it still parses and has the true operation's id.
func (r *Relay) spoiled(encoded []byte) []byte {
	b := slices.Clone(encoded)
	b[len(b)-8-r.rand.IntN(16)] ^= 1 << r.rand.IntN(8)
	return b
}

// introduced keeps the names that spell out a key.
func introduced(names []message.Name) (fresh []message.Name) {
	for _, name := range names {
		if name.Author.Number == 0 {
			fresh = append(fresh, name)
		}
	}
	return fresh
}

// routesTo introduces authors in place of a message that was held back.
func routesTo(names []message.Name) message.Message {
	if len(names) == 0 {
		return nil
	}
	var m message.Routes
	for _, name := range names {
		m.Routes = append(m.Routes, message.Route{Author: name.Author, Hops: 1})
	}
	return &m
}
