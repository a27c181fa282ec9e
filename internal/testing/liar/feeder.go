package liar

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/gossip"
	"tidewatch.example/tidewatch/internal/gossip/message"
	"tidewatch.example/tidewatch/internal/sync/sketch"
)

// backedUp is the unsent bytes at which a liar stops adding to a link's queue.
const backedUp = 256 << 10

// A feeder is the feeding half of one link, with no log behind it. It keeps to
// the protocol, and announces and pushes whatever it is given, as fast as the
// reader's credit allows.
type feeder struct {
	store   Store
	waiting []*op.Op // to be announced
	backlog uint64   // what Start claims

	started bool
	salt    sketch.Salt
	told    []*op.Op // by entry; nil for one that is made up
	limit   uint64
	numbers map[op.Key]uint32

	frames [][]byte
}

// send adds m to the last frame, unless that is long already.
func (f *feeder) send(m message.Message) {
	if last := len(f.frames) - 1; last < 0 || len(f.frames[last]) > 32<<10 {
		f.frames = append(f.frames, nil)
	}
	f.frames[len(f.frames)-1] = message.Append(f.frames[len(f.frames)-1], m)
}

// flush appends the frames that are waiting to out.
func (f *feeder) flush(out []gossip.Output, id gossip.LinkID) []gossip.Output {
	for _, frame := range f.frames {
		out = append(out, gossip.Output{Link: id, Frame: frame})
	}
	f.frames = nil
	return out
}

// messages decodes a frame from an honest peer.
func messages(frame []byte) (all []message.Message) {
	for len(frame) > 0 {
		m, rest, err := message.Next(frame)
		if err != nil {
			break
		}
		all, frame = append(all, m), rest
	}
	return all
}

func (f *feeder) handle(m message.Message) {
	switch m := m.(type) {
	case *message.Sync:
		f.start(m.Salt)
	case *message.Locate:
		f.start(m.Salt)
	case *message.Tips:
		if m.Last {
			f.start(m.Salt)
		}
	case *message.Credit:
		f.limit = max(f.limit, m.Limit)
	case *message.Pull:
		for _, r := range m.Ranges {
			for n := r.From; n < r.From+r.Count; n++ {
				f.push(n)
			}
		}
	case *message.WantAncestors:
		f.ancestors(m)
	}
}

func (f *feeder) start(salt sketch.Salt) {
	f.started, f.salt, f.limit = true, salt, max(f.limit, uint64(len(f.told))+limit.FirstWindow)
	if f.send(&message.Start{Backlog: f.backlog}); f.backlog == 0 {
		f.send(&message.Level{})
	}
}

// room is how many entries the next Have may hold.
func (f *feeder) room() int {
	if !f.started {
		return 0
	}
	return min(int(f.limit)-len(f.told), limit.HaveEntries)
}

func (f *feeder) name(k op.Key) message.Author {
	if n := f.numbers[k]; n != 0 {
		return message.Author{Number: n}
	}
	if f.numbers == nil {
		f.numbers = map[op.Key]uint32{}
	}
	f.numbers[k] = uint32(len(f.numbers) + 1)
	return message.Author{Key: &k}
}

// announce sends the next of the waiting operations.
func (f *feeder) announce() {
	ops := f.waiting[:min(len(f.waiting), f.room())]
	if f.waiting = f.waiting[len(ops):]; len(ops) == 0 {
		return
	}
	var have message.Have
	for _, o := range ops {
		have.Entries = append(have.Entries, message.Entry{Name: message.Name{Author: f.name(o.Author), Seq: o.Seq}, ID: &o.ID})
		have.Sum += f.salt.Hash((*[32]byte)(&o.ID))
	}
	f.send(&have)
	for _, o := range ops {
		f.told = append(f.told, o)
		f.push(uint64(len(f.told) - 1))
	}
}

func (f *feeder) push(entry uint64) {
	if o := f.told[entry]; o != nil {
		f.send(&message.Full{Entry: entry, Op: o.Encode()})
	}
}

// ancestors answers with as much as is allowed, nearest first.
func (f *feeder) ancestors(m *message.WantAncestors) {
	var reply message.Ancestors
	next, seen := slices.Clone(m.IDs), map[op.ID]bool{}
	most := min(len(m.IDs)+m.Most, limit.BundledOps)
	for size := 0; len(next) > 0 && len(reply.Ops) < most && size < limit.RescueBytes; next = next[1:] {
		if o := f.store[next[0]]; o != nil && !seen[o.ID] {
			seen[o.ID], size = true, size+o.Size()
			reply.Ops, next = append(reply.Ops, o.Encode()), append(next, o.Parents...)
		}
	}
	f.send(&reply)
}
