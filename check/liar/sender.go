package liar

import (
	"slices"

	"tidewatch.example/tidewatch/check/history"
	"tidewatch.example/tidewatch/check/wire"
)

// A sender is the state of the liar's list on one link. Its methods return the messages to send, and keep
// every rule of the protocol: the lies are in the payloads, and in when the caller sends what.
type sender struct {
	history *history.Index
	salt    wire.ID // the replica's

	entries []entry
	numbers map[wire.ID]int // of the entries since the last Start
	first   int             // the first entry since the last Start
	limit   int             // no entry may be announced at or beyond it
	catalog wire.ID         // in the last Catalog message

	pushAllowance, pushed int

	// These are what the replica is waiting for.
	startDue bool
	pulls    []pull
	wanted   []wire.ID
}

// An entry is an announced operation, and how it is to be written.
type entry struct {
	payload
	style
}

// A style is the choices that the protocol leaves to a sender.
type style struct {
	// withIDs gives the id in every name, as an honest sender does for a forked chain.
	withIDs bool
	// wrongDepth spoils the record in a way that is nobody's fault, so that the replica has to pull the full form.
	wrongDepth bool
}

type pull struct {
	entry int
	full  bool
}

// receive takes in a message of the replica's reader. It returns the answers that a sender never delays.
func (s *sender) receive(tag byte, r *wire.Reader) []wire.Buffer {
	switch tag {
	case tagHello:
		fields := &wire.Reader{Rest: r.Bytes()}
		skip(fields, "uu")
		s.salt = fields.ID()
	case tagLocate:
		return []wire.Buffer{{tagCheckpoints, 0}}
	case tagOpen:
		s.startDue = true
	case tagTips:
		s.startDue = r.Byte() == 1
	case tagCredit:
		done, _, window, allowance := int(r.Uint()), r.Uint(), int(r.Uint()), int(r.Uint())
		if done >= s.first {
			s.limit = max(s.limit, done+window)
		}
		s.pushAllowance = max(s.pushAllowance, allowance)
	case tagPull:
		next := 0
		for runs := r.Uint(); runs > 0 && !r.Failed; runs-- {
			next += int(r.Int())
			for count := min(r.Uint(), largestWindow); count > 0; count-- {
				s.queue(pull{entry: next})
				next++
			}
		}
	case tagPullFull:
		s.queue(pull{entry: int(r.Uint()), full: true})
	case tagIdentify:
		first, count := int(r.Uint()), int(r.Uint())
		if first < s.first || first+count > len(s.entries) {
			return nil
		}
		ids := wire.Buffer{tagIDs}.Count(count)
		for _, e := range s.entries[first : first+count] {
			ids = ids.ID(e.id)
		}
		return []wire.Buffer{ids}
	case tagWantAncestors:
		s.wanted = wire.List(r, r.ID)
	}
	return nil
}

func (s *sender) queue(p pull) {
	if p.entry >= s.first && p.entry < len(s.entries) {
		s.pulls = append(s.pulls, p)
	}
}

// start begins a new list.
func (s *sender) start() wire.Buffer {
	s.startDue = false
	s.pulls = nil
	s.first = len(s.entries)
	s.numbers = map[wire.ID]int{}
	s.limit = max(s.limit, s.first+firstWindow)
	return wire.Buffer{tagStart}.Count(s.first).Uint(0).Count(0).Bytes(nil)
}

// room is how many entries may be announced in one message now.
func (s *sender) room() int { return min(s.limit-len(s.entries), entriesPerMessage) }

// announce lists some payloads, and claims to have a backlog behind them.
func (s *sender) announce(payloads []payload, style style, backlog int) wire.Buffer {
	message := wire.Buffer{tagEntries}.Count(backlog).Count(len(payloads))
	var sum uint64
	for _, p := range payloads {
		message = appendName(message, p.op.Name(), style.idInName(p.id), sizeClass(len(p.rest)))
		sum += saltedHash(s.salt, p.id)
		s.numbers[p.id] = len(s.entries)
		s.entries = append(s.entries, entry{p, style})
	}
	return message.U64(sum)
}

func (s style) idInName(id wire.ID) *wire.ID {
	if s.withIDs {
		return &id
	}
	return nil
}

// push sends an entry's record unasked, if the push allowance lets it.
func (s *sender) push(number int) []wire.Buffer {
	record := s.record(number)
	if s.pushed+len(record) > max(s.pushAllowance, firstPushAllowance) {
		return nil
	}
	s.pushed += len(record)
	const hops = 1
	push := append(wire.Buffer{tagPush}.Count(len(s.entries)-number), hops).Bytes(record)
	return append(s.setCatalog(number), push)
}

// answer answers the oldest pull.
func (s *sender) answer() []wire.Buffer {
	p := s.pulls[0]
	s.pulls = s.pulls[1:]
	if p.full {
		return []wire.Buffer{wire.Buffer{tagFull}.Bytes(s.entries[p.entry].bytes)}
	}
	return append(s.setCatalog(p.entry), wire.Buffer{tagAnswer}.Bytes(s.record(p.entry)))
}

func (s *sender) setCatalog(number int) []wire.Buffer {
	catalog := s.entries[number].op.Catalog
	if catalog == s.catalog {
		return nil
	}
	s.catalog = catalog
	return []wire.Buffer{wire.Buffer{tagCatalog}.ID(catalog)}
}

// record is an entry's short form. What that cannot express, such as another database's id, makes
// its signature fail, and then reaches the replica in the full form.
func (s *sender) record(number int) (b wire.Buffer) {
	e := s.entries[number]
	// distance is how far back on the list an operation is, or 0 if it cannot be named that way.
	distance := func(id wire.ID) int {
		if at, ok := s.numbers[id]; ok && at < number && number-at <= maxDistance {
			return number - at
		}
		return 0
	}
	prev, _ := s.history.Name(e.op.Prev)
	switch {
	case e.op.Seq <= 1:
		b = b.ID(e.op.Author).Text(e.op.Partition)
	case distance(e.op.Prev) > 0:
		b = b.Count(1 + distance(e.op.Prev))
	case !e.withIDs && prev == wire.Name{Tag: e.op.Name().Tag, Seq: e.op.Seq - 1}:
		b = b.Uint(0)
	default:
		b = b.Uint(1).ID(e.op.Prev)
	}
	// A proof's evidence does not cover its depth, so a wrong one would be a plain lie.
	if e.wrongDepth && e.op.Kind != wire.Proof {
		b = b.Uint(e.op.Depth + 1)
	} else {
		b = b.Uint(e.op.Depth)
	}

	var near []int
	var far []wire.ID
	for _, parent := range e.op.Parents {
		switch {
		case e.op.Seq > 1 && parent == e.op.Prev:
		case distance(parent) > 0 && !slices.Contains(near, distance(parent)):
			near = append(near, distance(parent))
		default:
			far = append(far, parent)
		}
	}
	b = b.Count(len(far))
	for _, parent := range far {
		if name, known := s.history.Name(parent); known {
			b = appendName(b, name, e.style.idInName(parent), 0)
		} else {
			b = appendName(b, name, &parent, 0)
		}
	}
	slices.Sort(near)
	return append(appendDistances(b, near), e.rest...)
}

// ancestors answers WantAncestors from some payloads, which have parents first. It gives no more than most.
func (s *sender) ancestors(from []payload, most int) wire.Buffer {
	wanted := map[wire.ID]bool{}
	for _, id := range s.wanted {
		wanted[id] = true
	}
	s.wanted = nil
	var ops wire.Buffer
	count := 0
	for _, p := range slices.Backward(from) {
		if !wanted[p.id] {
			continue
		}
		next := ops.Bytes(p.bytes)
		if count == most || count > 0 && len(next) > ancestorsBytes {
			break
		}
		ops = next
		count++
		for _, parent := range p.op.Parents {
			wanted[parent] = true
		}
	}
	return append(wire.Buffer{tagAncestors, 0}.Count(count), ops...)
}
