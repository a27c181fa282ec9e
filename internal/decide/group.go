package decide

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// A signed is an operation in this replica's log.
type signed struct {
	pos    replica.Pos
	id     op.ID
	signer op.Key
}

// A term says who works in a group. Its signer is the appointer.
type term struct {
	signed
	number           int64
	decider, witness op.Key
	after            int64 // the last turn that the appointer held
	beganMs          int64 // see reading
	// isCancelled says that the term only tells who must stop, and whose decisions stand. Nobody works under such a term.
	isCancelled bool
}

// voters is the three devices of which two must stop. One device may be several of them.
func (t *term) voters() []op.Key { return []op.Key{t.decider, t.witness, t.signer} }

// A request asks for the end of a term. Its signer has stopped by asking.
type request struct {
	signed
	term int64
	tag  string
}

// A block is the decisions of one operation.
type block struct {
	signed
	batch       string
	first, last int64 // turns
	isWitnessed bool
	// isOutOfOrder says that the block undoes a call that was not confirmed so, or runs one that is confirmed.
	isOutOfOrder bool
}

// A group is what the live operations say of one group's decisions. They are added in the order of the log, which is causal.
// A group does no I/O.
type group struct {
	name string

	terms    []term              // those with the highest number; several only if superiors have acted apart
	requests []request           // the open ones: not withdrawn, and not for an earlier term
	stops    map[string][]op.Key // who has answered each open request, by its tag

	blocks      []block
	turns       int64            // the highest
	unwitnessed map[string][]int // places in blocks, by batch

	// The group is unsound if it has any of these.
	misplaced *block   // the first that does not follow the block before it, by its turns and by its past
	forged    *block   // the first that does follow, and is out of order
	intruder  *block   // the first since the term began that its decider has not signed
	strays    []signed // operations that change decided rows and decide nothing, or change decisions
	late      lateWrites

	lost lostAnswers

	docket docket
	// hasCancelledTerm says that the audit has met one, whether or not that is among the terms.
	hasCancelledTerm bool
}

func newGroup(name string) *group {
	return &group{name: name, stops: map[string][]op.Key{}, unwitnessed: map[string][]int{}}
}

// number is that of the latest term, or 0.
func (g *group) number() int64 {
	if len(g.terms) == 0 {
		return 0
	}
	return g.terms[0].number
}

func (g *group) addTerm(t term, precedes precedence) {
	if t.number < g.number() {
		return
	}
	g.terms = append(slices.DeleteFunc(g.terms, func(old term) bool { return old.number < t.number || old.isCancelled }), t)
	if !t.isCancelled {
		g.late.addTerm(t, precedes)
	}
	g.dropRequests(func(r request) bool { return r.term < t.number })
	g.intruder, g.lost = nil, lostAnswers{}
	for i := range g.blocks {
		g.checkSigner(g.blocks[i])
	}
}

func (g *group) addRequest(r request) {
	if r.term >= g.number() {
		g.requests = append(g.requests, r)
		g.addStop(r.tag, r.signer)
	}
}

func (g *group) dropRequests(isOver func(request) bool) {
	for _, r := range g.requests {
		if isOver(r) {
			delete(g.stops, r.tag)
		}
	}
	g.requests = slices.DeleteFunc(g.requests, isOver)
}

func (g *group) addStop(tag string, device op.Key) {
	g.checkStop(tag, device)
	isOpen := slices.ContainsFunc(g.requests, func(r request) bool { return r.tag == tag })
	if isOpen && !g.hasStopped(tag, device) {
		g.stops[tag] = append(g.stops[tag], device)
	}
}

func (g *group) hasStopped(tag string, device op.Key) bool {
	return slices.Contains(g.stops[tag], device)
}

func (g *group) addBlock(b block, precedes precedence) {
	switch {
	case g.misplaced != nil || g.forged != nil:
	case b.first != g.turns+1 || len(g.blocks) > 0 && !precedes(g.blocks[len(g.blocks)-1].pos, b.pos):
		g.misplaced = new(b)
	case b.isOutOfOrder:
		g.forged = new(b)
	}
	g.checkSigner(b)
	g.turns = max(g.turns, b.last)
	g.unwitnessed[b.batch] = append(g.unwitnessed[b.batch], len(g.blocks))
	g.blocks = append(g.blocks, b)
}

func (g *group) checkSigner(b block) {
	accepts := func(t term) bool { return b.last <= t.after || b.signer == t.decider }
	if g.intruder == nil && !slices.ContainsFunc(g.terms, accepts) {
		g.intruder = new(b)
	}
}

func (g *group) addWitness(by signed, batch string, turn int64, precedes precedence) {
	g.checkWitnessed(by, batch, turn, precedes)
	left := slices.DeleteFunc(g.unwitnessed[batch], func(i int) bool {
		g.blocks[i].isWitnessed = g.blocks[i].last <= turn
		return g.blocks[i].isWitnessed
	})
	if g.unwitnessed[batch] = left; len(left) == 0 {
		delete(g.unwitnessed, batch)
	}
}

// toWitness is the last block of each batch that is not wholly witnessed, in order of turns.
func (g *group) toWitness() (blocks []block) {
	for places := range maps.Values(g.unwitnessed) {
		blocks = append(blocks, g.blocks[places[len(places)-1]])
	}
	slices.SortFunc(blocks, func(a, b block) int { return cmp.Compare(a.last, b.last) })
	return blocks
}

// fault says why the decisions are unsound, or is empty.
func (g *group) fault() string {
	switch {
	case len(g.strays) > 0:
		return fmt.Sprintf("key %s has changed decided rows without a procedure, in operation %s", g.strays[0].signer.Short(), g.strays[0].id.Short())
	case len(g.late.found) > 0:
		return describeLate(g.late.found[0])
	case g.intruder != nil:
		return fmt.Sprintf("key %s is not its decider, and has decided turn %d, in operation %s", g.intruder.signer.Short(), g.intruder.first, g.intruder.id.Short())
	case g.misplaced != nil:
		return fmt.Sprintf("turn %d is decided twice, or follows a gap, in operation %s of key %s", g.misplaced.first, g.misplaced.id.Short(), g.misplaced.signer.Short())
	case g.forged != nil:
		return fmt.Sprintf("key %s has run a call twice, or undone one that was not confirmed, from turn %d, in operation %s", g.forged.signer.Short(), g.forged.first, g.forged.id.Short())
	}
	return g.loss()
}

func describeLate(w signed) string {
	return fmt.Sprintf("key %s has changed decided rows under an earlier schema, which did not decide them, in operation %s", w.signer.Short(), w.id.Short())
}

// halt says why the pair must not work, or is empty.
func (g *group) halt() string {
	switch {
	case len(g.terms) == 0:
		return "nobody has been appointed"
	case len(g.terms) > 1:
		return fmt.Sprintf("keys %s and %s have each appointed a decider", g.terms[0].signer.Short(), g.terms[1].signer.Short())
	case g.terms[0].isCancelled:
		return fmt.Sprintf("the appointment by key %s has been cancelled", g.terms[0].signer.Short())
	case len(g.requests) > 0:
		return fmt.Sprintf("key %s has begun a handover, and has not finished it", g.requests[0].signer.Short())
	}
	return g.fault()
}

func (g *group) isVoter(device op.Key) bool {
	return slices.ContainsFunc(g.terms, func(t term) bool { return slices.Contains(t.voters(), device) })
}

// isOfPair reports whether a device has been appointed in the latest term.
func (g *group) isOfPair(device op.Key) bool {
	return slices.ContainsFunc(g.terms, func(t term) bool { return t.decider == device || t.witness == device })
}

func (g *group) isDecider(device op.Key) bool {
	return slices.ContainsFunc(g.terms, func(t term) bool { return t.decider == device })
}

func (g *group) mayDecide(device op.Key) bool {
	return len(g.terms) == 1 && g.terms[0].decider == device && g.halt() == ""
}

func (g *group) mayWitness(device op.Key) bool {
	return len(g.terms) == 1 && g.terms[0].witness == device && g.halt() == ""
}

// owedStops lists the tags of the requests that a device has yet to answer.
func (g *group) owedStops(device op.Key) (tags []string) {
	for _, r := range g.requests {
		if g.isVoter(device) && !g.hasStopped(r.tag, device) {
			tags = append(tags, r.tag)
		}
	}
	return tags
}

// hasQuorum reports whether enough devices have answered a request. Only the witness can say which of some unsound decisions callers have been told of.
// The voteless device, which may be zero, does not count.
func (g *group) hasQuorum(tag string, voteless op.Key) bool {
	for _, t := range g.terms {
		silent := slices.DeleteFunc(t.voters(), func(k op.Key) bool { return g.hasStopped(tag, k) && k != voteless })
		if len(silent) > 1 || g.fault() != "" && slices.Contains(silent, t.witness) {
			return false
		}
	}
	return true
}

// rivalOf is an open request of another device's, or nil.
func (g *group) rivalOf(asker op.Key) *request {
	if i := slices.IndexFunc(g.requests, func(r request) bool { return r.signer != asker }); i >= 0 {
		return &g.requests[i]
	}
	return nil
}

// silentDeciders lists the deciders that may have gone on deciding since a request.
func (g *group) silentDeciders(tag string) (keys []op.Key) {
	for _, t := range g.terms {
		if !g.hasStopped(tag, t.decider) && !slices.Contains(keys, t.decider) {
			keys = append(keys, t.decider)
		}
	}
	return keys
}

// isMended reports whether the group needs no revocation. Decisions that have been cancelled from the end need none.
func (g *group) isMended() bool {
	return g.misplaced == nil && g.forged == nil && g.intruder == nil && len(g.strays) == 0
}

// nextNumber is that of a term which ends the present ones, and closes every request.
func (g *group) nextNumber() int64 {
	number := g.number()
	for _, r := range g.requests {
		number = max(number, r.term)
	}
	return number + 1
}
