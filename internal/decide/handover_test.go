package decide

import (
	"cmp"
	"fmt"
	"math/bits"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// This is a model check of the handover. It explores every history of up to so many writes by a decider, a witness, two superiors and
// their successors. Before each write, its device may have received any part of the history that is closed under ancestry. That
// covers every delay, split and crash: a device that dies is one that writes no more, and a superior may begin again after any step.
//
// Each device acts by the methods of group, as the service does. Only the order of Appoint's steps is written here again.

// An actor is a running device.
type actor uint8

const (
	desk      actor = iota // the first decider
	office                 // the first witness, whom the lead appoints again
	lead                   // who made the first appointment
	chief                  // another superior
	van                    // whom the lead appoints to decide
	boat                   // whom the chief appoints to decide and to witness
	deskAgain              // the desk's key, on a disk from before the first call
	actors
)

var actorNames = [actors]string{"desk", "office", "lead", "chief", "van", "boat", "desk again"}

func (a actor) key() op.Key {
	if a == deskAgain {
		return desk.key()
	}
	return op.Key{byte(a) + 1}
}

type verb uint8

const (
	decides verb = iota + 1
	witnesses
	asks
	stops
	passes // The superior finds that it may go ahead. That is no write, and no other device learns of it.
	revokes
	appoints
	withdraws
)

var verbNames = []string{"", "decides", "witnesses", "asks", "stops for", "goes ahead", "revokes", "appoints", "withdraws"}

// A slot names an event by its actor and its place among the actor's, so that one history has one spelling.
type slot uint8

const slotsEach = 8

func (s slot) actor() actor     { return actor(s / slotsEach) }
func (s slot) pos() replica.Pos { return replica.Pos(s) + 2 } // The first term is at 1.
func (s slot) tag() string      { return tags[s : s+1] }

// tags has a letter for each slot, counting from A.
const tags = "ABCDEFGHIJKLMNOPQRSTUVWXYZ[\\]^_`abcdefghijklmnopqrstuvwx"

// A slots is a set.
type slots uint64

func (s slots) has(at slot) bool { return s&(1<<at) != 0 }

func (s slots) all(yield func(slot) bool) {
	for ; s != 0 && yield(slot(bits.TrailingZeros64(uint64(s)))); s &= s - 1 {
	}
}

func slotsOf(a actor) slots { return (1<<slotsEach - 1) << (a * slotsEach) }

// slotsOfKey is the slots of every actor that signs with an actor's key.
func slotsOfKey(a actor) slots {
	if a == desk || a == deskAgain {
		return slotsOf(desk) | slotsOf(deskAgain)
	}
	return slotsOf(a)
}

type event struct {
	past   slots
	keeps  slots // what a revocation keeps of its target's
	verb   verb
	of     slot  // the decision that is witnessed, or the request that is answered
	number uint8 // the turn of a decision, or the term of a request or an appointment
	after  uint8 // an appointment's last turn
	target actor // whom a revocation ends, or whom a superior that goes ahead must fence; actors for nobody
}

// rules says which fault the model has, and which safeguard a control takes away.
type rules struct {
	mostWrites int
	hasTwin    bool // deskAgain runs

	needsWitness                                       bool // A superior goes ahead only if the witness has stopped.
	ignoresRivals, ignoresQuorum, skipsFence, keepsAny bool
}

// A view is a set of events that a device could hold. An actor's next writes depend on nothing else, so they are worked out once.
type view struct {
	known       slots
	isWorkedOut bool
	moves       [actors][]event
}

type checker struct {
	rules
	events  [actors * slotsEach]event
	written slots
	writes  int

	views   []view // each part of the history that is closed under ancestry; an event's views go when the event does
	scratch group  // what groupOf returns

	// shareOut, if it is set, has another checker explore a history that has more than sharedWrites writes.
	shareOut func(last slot)
	hasFound *atomic.Bool // The checkers of a search all stop at the first violation.

	histories, handovers int
	violation            string
}

func (c *checker) withPast(at slot) slots { return c.events[at].past | 1<<at }

// cancelled is the events that the revocations among some events cancel.
func (c *checker) cancelled(known slots) (gone slots) {
	for r := range known.all {
		if e := &c.events[r]; e.verb == revokes {
			gone |= slotsOfKey(e.target) &^ e.keeps
		}
	}
	return gone
}

func (c *checker) inCausalOrder(order []slot, known slots) []slot {
	size := func(at slot) int { return bits.OnesCount64(uint64(c.events[at].past)) }
	for at := range known.all {
		i := len(order)
		for order = append(order, at); i > 0 && size(order[i-1]) > size(at); i-- {
			order[i-1], order[i] = at, order[i-1]
		}
	}
	return order
}

// groupOf is what an audit makes of some events. It is good until the next call.
func (c *checker) groupOf(known slots) *group {
	g := &c.scratch
	clear(g.stops)
	clear(g.unwitnessed)
	*g = group{name: g.name, stops: g.stops, unwitnessed: g.unwitnessed, requests: g.requests[:0], blocks: g.blocks[:0]}
	cancelled := c.cancelled(known)
	g.addTerm(term{signed: signed{pos: 1, signer: lead.key()}, number: 1, decider: desk.key(), witness: office.key()}, c.precedes)
	for _, at := range c.inCausalOrder(make([]slot, 0, 16), known&^cancelled) {
		switch e, by := &c.events[at], (signed{pos: at.pos(), signer: at.actor().key()}); e.verb {
		case decides:
			g.addBlock(block{signed: by, batch: at.tag(), first: int64(e.number), last: int64(e.number)}, c.precedes)
		case witnesses:
			g.addWitness(by, e.of.tag(), int64(c.events[e.of].number), c.precedes)
		case asks:
			g.addRequest(request{by, int64(e.number), at.tag()})
		case stops:
			g.addStop(e.of.tag(), by.signer)
		case withdraws:
			g.dropRequests(func(r request) bool { return r.signer == by.signer })
		case appoints:
			t := term{signed: by, number: int64(e.number), decider: van.key(), witness: office.key(), after: int64(e.after)}
			if at.actor() == chief {
				t.decider, t.witness = boat.key(), boat.key()
			}
			g.addTerm(t, c.precedes)
		}
	}
	return g
}

func (c *checker) precedes(earlier, later replica.Pos) bool {
	return later > 1 && c.withPast(slot(later-2)).has(slot(earlier-2))
}

// pairMoves lists what a device's service would write.
func (c *checker) pairMoves(a actor, g *group) (moves []event) {
	if tags := g.owedStops(a.key()); len(tags) > 0 {
		return []event{{verb: stops, of: slot(tags[0][0] - 'A')}}
	}
	if blocks := g.toWitness(); g.mayWitness(a.key()) && len(blocks) > 0 {
		moves = append(moves, event{verb: witnesses, of: slot(blocks[0].pos - 2)})
	}
	if g.mayDecide(a.key()) && g.turns < 2 {
		moves = append(moves, event{verb: decides, number: uint8(g.turns + 1)})
	}
	return moves
}

// superiorMoves lists the next steps of Appoint.
func (c *checker) superiorMoves(a actor, known slots, g *group) []event {
	var asked, passed *event
	var tag string
	for at := range (known & slotsOf(a)).all {
		switch e := &c.events[at]; e.verb {
		case asks:
			asked, passed, tag = e, nil, at.tag()
		case passes:
			passed = e
		case withdraws:
			asked = nil
		case appoints:
			return nil
		}
	}
	moves := []event{{verb: asks, number: uint8(g.number())}}
	if asked == nil {
		return moves
	}
	moves = append(moves, event{verb: withdraws})
	isUnchanged := len(g.terms) == 1 && g.number() == int64(asked.number)
	if passed == nil {
		isFree := isUnchanged && (g.rivalOf(a.key()) == nil || c.ignoresRivals)
		if isFree && (g.hasQuorum(tag, op.Key{}) || c.ignoresQuorum) && (!c.needsWitness || g.hasStopped(tag, g.terms[0].witness)) {
			pass := event{verb: passes, target: actors}
			if silent := g.silentDeciders(tag); len(silent) > 0 && !c.skipsFence {
				pass.target = actor(silent[0][0] - 1)
			}
			moves = append(moves, pass)
		}
		return moves
	}
	isRevoked := slices.ContainsFunc(slices.Collect(known.all), func(at slot) bool { return c.events[at].verb == revokes && c.events[at].target == passed.target })
	if passed.target != actors && !isRevoked {
		return append(moves, event{verb: revokes, target: passed.target, keeps: known})
	}
	if doomed := g.doomed(c.precedes); len(doomed) > 0 {
		return append(moves, c.revocationOf(doomed, known, g))
	}
	if isUnchanged && g.isMended() {
		moves = append(moves, event{verb: appoints, number: uint8(g.nextNumber()), after: uint8(g.turns)})
	}
	return moves
}

// revocationOf cuts the first doomed operation's key. It keeps all that key's known events but the doomed ones, and the later ones on their branches.
func (c *checker) revocationOf(doomed []signed, known slots, g *group) event {
	key := doomed[0].signer
	if c.keepsAny {
		doomed = nil
		for _, b := range g.blocks[1:] {
			doomed = append(doomed, b.signed)
		}
	}
	e := event{verb: revokes, target: actor(key[0] - 1), keeps: known}
	for _, d := range doomed {
		at := slot(d.pos - 2)
		e.keeps &^= slotsOf(at.actor()) >> at << at
	}
	return e
}

// judge checks the promise: no witnessed decision is cancelled, and each has all the earlier ones in its past, so no turn has two.
// Unless a key runs twice, no history halts the group either.
func (c *checker) judge() string {
	told := make([]slot, 0, 16)
	for at := range c.written.all {
		if c.events[at].verb == witnesses {
			told = append(told, c.events[at].of)
		}
	}
	for _, a := range told {
		if c.cancelled(c.written).has(a) {
			return "a witnessed decision is cancelled"
		}
		for _, b := range told {
			if a != b && c.events[a].number <= c.events[b].number && (c.events[a].number == c.events[b].number || !c.events[b].past.has(a)) {
				return "two witnessed decisions clash"
			}
		}
	}
	switch g := c.groupOf(c.written); {
	case len(g.terms) > 1:
		return "two terms have one number"
	case g.fault() != "" && !c.hasTwin:
		return "the group halts, since " + g.fault()
	}
	return ""
}

// latest is the events that no other follows.
func (c *checker) latest() slots {
	var followed slots
	for other := range c.written.all {
		followed |= c.events[other].past
	}
	return c.written &^ followed
}

// explore judges the history, which ends with an event, and every history that goes on from it.
func (c *checker) explore(last slot) {
	c.histories++
	if c.events[last].verb == appoints {
		c.handovers++
	}
	if problem := c.judge(); problem != "" {
		c.violation = problem + ":" + c.tell()
		c.hasFound.Store(true)
	}
	if c.writes < c.mostWrites {
		earlier := len(c.views)
		for i := range earlier {
			if known := c.views[i].known; c.events[last].past&^known == 0 {
				c.views = append(c.views, view{known: known | 1<<last})
			}
		}
		c.extend()
		c.views = c.views[:earlier]
	}
}

// extend explores each history that has one more event. A history is reached once: by adding last the highest of its latest events.
func (c *checker) extend() {
	latest := c.latest()
	for a := range actors {
		own := c.written & slotsOf(a)
		at := slot(int(a)*slotsEach + bits.OnesCount64(uint64(own)))
		if at.actor() != a || a == deskAgain && !c.hasTwin {
			continue
		}
		mustHold := own | latest>>at<<at
		for i := range len(c.views) {
			if v := &c.views[i]; mustHold&^v.known == 0 {
				for _, e := range c.movesOf(a, v) {
					c.move(at, e)
				}
			}
		}
	}
}

// movesOf lists what an actor may write next, if it holds a view that has all its own events.
func (c *checker) movesOf(a actor, v *view) []event {
	if !v.isWorkedOut {
		g := c.groupOf(v.known)
		for each := range actors {
			if !c.canHold(each, v.known) {
				continue
			}
			moves := c.pairMoves(each, g)
			if each == lead || each == chief {
				moves = append(moves, c.superiorMoves(each, v.known, g)...)
			}
			for i := range moves {
				moves[i].past = v.known
			}
			v.moves[each] = moves
		}
		v.isWorkedOut = true
	}
	return v.moves[a]
}

// canHold reports whether an actor could hold just some events: a revoked device that has heard writes nothing, and nobody
// hears of a superior's going ahead but by its next write.
func (c *checker) canHold(a actor, known slots) bool {
	for at := range known.all {
		e := &c.events[at]
		if e.verb == revokes && e.target.key() == a.key() || e.verb == passes && at.actor() != a && !(known&slotsOf(at.actor())).has(at+1) {
			return false
		}
	}
	return true
}

func (c *checker) move(at slot, e event) {
	if c.hasFound.Load() || e.verb == asks && c.requests() == 2 {
		return
	}
	writes := c.writes
	if e.verb != passes {
		c.writes++
	}
	c.events[at], c.written = e, c.written|1<<at
	if c.shareOut != nil && c.writes > sharedWrites {
		c.shareOut(at)
	} else {
		c.explore(at)
	}
	c.events[at], c.written, c.writes = event{}, c.written&^(1<<at), writes
}

// sharedWrites is how many writes a history may have before a goroutine of its own takes it on.
const sharedWrites = 3

// search explores every history, on several cores. It returns the first violation that any finds.
func search(r rules) *checker {
	root := &checker{rules: r, views: []view{{}}, scratch: *newGroup("north"), hasFound: new(atomic.Bool)}
	var parts []*checker
	var workers errgroup.Group
	workers.SetLimit(min(runtime.GOMAXPROCS(0), 8))
	root.shareOut = func(last slot) {
		part := &checker{
			rules: r, events: root.events, written: root.written, writes: root.writes,
			views: slices.Clone(root.views), scratch: *newGroup("north"), hasFound: root.hasFound,
		}
		parts = append(parts, part)
		workers.Go(func() error {
			part.explore(last)
			part.views = nil
			return nil
		})
	}
	root.histories++ // the empty one
	root.extend()
	workers.Wait()
	for _, part := range parts {
		root.histories += part.histories
		root.handovers += part.handovers
		root.violation = cmp.Or(root.violation, part.violation)
	}
	return root
}

func (c *checker) requests() (count int) {
	for at := range c.written.all {
		if c.events[at].verb == asks {
			count++
		}
	}
	return count
}

func (c *checker) tell() string {
	var story strings.Builder
	for _, at := range c.inCausalOrder(nil, c.written) {
		e := &c.events[at]
		fmt.Fprintf(&story, "\n%d: the %s %s", at, actorNames[at.actor()], verbNames[e.verb])
		if e.verb == witnesses || e.verb == stops {
			fmt.Fprintf(&story, " %d", e.of)
		}
		fmt.Fprintf(&story, ", having %v", slices.Collect(e.past.all))
	}
	return story.String()
}

// collectSeldom lets the heap grow to 100 MB. A search keeps next to nothing, so the collector would otherwise run all the time.
func collectSeldom(t *testing.T) {
	before := debug.SetGCPercent(2500)
	t.Cleanup(func() { debug.SetGCPercent(before) })
}

func TestNoHandoverChangesAnAnswer(t *testing.T) {
	collectSeldom(t)
	for name, r := range map[string]rules{
		"with two superiors":             {mostWrites: long.Count(8, 6)},
		"with a decider that runs twice": {mostWrites: long.Count(7, 5), hasTwin: true, needsWitness: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := search(r)
			t.Logf("%d histories of up to %d writes, of which %d end with a new term", c.histories, r.mostWrites, c.handovers)
			if c.violation != "" || c.handovers == 0 {
				t.Error(c.violation)
			}
		})
	}
}

func TestTheModelFindsEachMissingSafeguard(t *testing.T) {
	collectSeldom(t)
	for want, r := range map[string]rules{
		"two terms have one number":         {mostWrites: 7, ignoresRivals: true},
		"a witnessed decision is cancelled": {mostWrites: 4, ignoresQuorum: true},
		"the group halts":                   {mostWrites: 4, skipsFence: true},
		// A repair must keep the witnessed branch.
		"is cancelled": {mostWrites: 7, hasTwin: true, needsWitness: true, keepsAny: true},
		// This is the promise's limit: a restored decider and a silent witness are two faults.
		"witnessed decision": {mostWrites: 7, hasTwin: true},
	} {
		t.Run(want, func(t *testing.T) {
			if r.mostWrites > 6 {
				long.Test(t)
			}
			t.Parallel()
			c := search(r)
			if t.Log(c.violation); !strings.Contains(c.violation, want) {
				t.Errorf("none of %d histories shows it", c.histories)
			}
		})
	}
}
