package liar

import (
	"iter"
	"math"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

// A Thief spends a stolen key's whole allowance on the valid operations that cost others
// most. It lists them all on every link, and reads nothing.
type Thief struct {
	theft Theft
	store Store
	moves []move // each has an equal part of the time, and of the allowance

	began   time.Time
	current int // the move that is being made
	next    func() (*op.Op, bool)
	stop    func()
	spent   int // by that move, of the allowance
	bytes   int // that it has made

	batch   int           // how many operations a patient thief last made at once,
	batchAt time.Duration // and how far into the theft

	made  []*op.Op
	links []dealerLink
}

// A Theft says what was stolen, and how fast it is used.
type Theft struct {
	Pen  Pen
	Role string // observer, volunteer or coordinator, in examples/flood.sql
	// Group is the grant's scope. It must have a shelter with the id Shelter.
	Group, Shelter string
	// Old is operations from far back in the history, at least as many as one can name.
	Old []*op.Op

	Style          Manner
	Length         time.Duration
	BytesPerSecond float64 // zero for as fast as the links take them
}

// A Manner is how a thief deals with replicas that take only its share of their time.
type Manner string

const (
	// Hasty writes at its full rate. Its later moves queue behind the first that exceeds its share.
	Hasty Manner = "hasty"
	// Patient writes only as fast as a replica takes its operations, so that every move is felt.
	Patient Manner = "patient"
	// Small has only puppets, who write in the small operations that have the greatest share.
	// That leaves the most rows for its revocation to cancel. It needs a coordinator's key.
	Small Manner = "small"
)

// A move yields operations for as long as it is asked. It must leave the pen unforked
// wherever it is stopped.
type move func(yield func(*op.Op) bool)

// Allowances are those of examples/flood.sql, in bytes.
var Allowances = map[string]int{"observer": 256e3, "volunteer": 4e6, "coordinator": 512e6}

// NewThief makes one, which starts when its first link is up.
func NewThief(theft Theft) *Thief {
	t := &Thief{theft: theft, store: Store{}, current: -1}
	t.store.Add(slices.Concat(theft.Pen.Past, theft.Old)...)
	t.moves = newLoot(theft).moves()
	return t
}

// share is what one move may spend. A little is kept back, since a move learns that it has
// spent its share only after the operation that did.
func (t *Thief) share() int { return Allowances[t.theft.Role] * 9 / 10 / len(t.moves) }

// Connect adds a link, on which it lists all that it has made.
func (t *Thief) Connect(now time.Time, id engine.LinkID, _ engine.Peer) {
	if t.began.IsZero() {
		t.began = now
	}
	f := newFeeder(t.store)
	f.add(t.made...)
	t.links = append(t.links, dealerLink{id: id, feeder: f})
}

// Receive answers the reader on a link.
func (t *Thief) Receive(_ time.Time, id engine.LinkID, frame []byte) {
	for _, l := range t.links {
		if l.id == id {
			l.receive(frame, nil)
		}
	}
}

// Disconnect forgets a link.
func (t *Thief) Disconnect(_ time.Time, id engine.LinkID) {
	t.links = slices.DeleteFunc(t.links, func(l dealerLink) bool { return l.id == id })
}

// Step makes the operations that are due, and lists them.
func (t *Thief) Step(now time.Time, queued func(engine.LinkID) int) (out []engine.Output, _ error) {
	if t.began.IsZero() {
		return nil, nil
	}
	fresh := t.steal(now.Sub(t.began))
	for _, l := range t.links {
		l.add(fresh...)
		if queued(l.id) < backedUp {
			l.announce()
		}
		out = l.flush(out, l.id)
	}
	return out, nil
}

// steal makes the operations that are due by some time into the theft.
func (t *Thief) steal(elapsed time.Duration) (fresh []*op.Op) {
	const linkBytesPerSecond = 50e6 / 8
	slice := t.theft.Length / time.Duration(len(t.moves))
	if due := min(int(elapsed/slice), len(t.moves)); due > t.current {
		t.begin(t.current + 1)
	}
	rate := t.theft.BytesPerSecond
	if rate == 0 {
		rate = linkBytesPerSecond
	}
	into := elapsed - time.Duration(t.current)*slice
	// A small allowance does most harm all at once, and a large one if it lasts.
	mayUse := float64(t.share())
	if mayUse > rate*slice.Seconds() {
		mayUse *= min(1, into.Seconds()/slice.Seconds())
	}
	most := t.mayMake(elapsed)
	for t.next != nil && len(fresh) < most && float64(t.spent) < mayUse && float64(t.bytes) < rate*into.Seconds() {
		o, more := t.next()
		if !more {
			break
		}
		t.bytes += len(o.Rest()) + len(o.Parents)
		if o.Author == t.theft.Pen.Key() {
			t.spent += Cost(o)
		}
		fresh = append(fresh, o)
	}
	t.made = append(t.made, t.store.Add(fresh...)...)
	return fresh
}

// mayMake is how many operations its style lets it make now. A patient thief waits until some
// replica has taken its last batch, and doubles the next if that was quick.
func (t *Thief) mayMake(elapsed time.Duration) int {
	const quick, largest = time.Second, 256
	if t.theft.Style != Patient {
		return math.MaxInt
	}
	if !slices.ContainsFunc(t.links, func(l dealerLink) bool { return len(l.waiting) == 0 && l.listed.Len() == 0 }) {
		return 0
	}
	if elapsed-t.batchAt < quick {
		t.batch = min(2*t.batch, largest)
	} else {
		t.batch /= 2
	}
	t.batch, t.batchAt = max(t.batch, 1), elapsed
	return t.batch
}

// begin ends the present move, and starts another if there is one.
func (t *Thief) begin(move int) {
	if t.stop != nil {
		t.stop()
	}
	t.current, t.spent, t.bytes, t.batch = move, 0, 0, 0
	t.next, t.stop = nil, nil
	if move < len(t.moves) {
		t.next, t.stop = iter.Pull(iter.Seq[*op.Op](t.moves[move]))
	}
}

// Close ends the theft, and returns all that it made.
func (t *Thief) Close() []*op.Op {
	t.begin(len(t.moves))
	return t.made
}

// Cost is the most that an operation can be charged under examples/flood.sql. See "Costs and
// allowances" in docs/protocol/validity.md.
func Cost(o *op.Op) int {
	const each, change, grant, barrier, hiding = 200, 32, 200, 16_000, 2000
	cost := each + o.BodySize() + len(o.Parents)
	switch body := o.Body.(type) {
	case op.Rows:
		cost += change * len(body)
		if slices.ContainsFunc(body, func(c op.Change) bool { return c.Table != supplies }) {
			cost += hiding
		}
	case op.Grants:
		for _, g := range body {
			cost += grant + Allowances[g.Role]
		}
	case op.Revocation:
		cost += barrier + grant*len(body.Grants)
	case op.Withdrawal:
		cost += barrier
	}
	return cost
}
