package engine

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// This file has the two questions that the Engine's owner may put to the peers, apart from any list.
// One is for a repair, since no list offers a leftover. The other is for a drop, since an
// acknowledgement says only what a peer had, and not what it has and means to keep.

// A Question is put to peers by Ask. The Engine fills in their answers as they come.
type Question struct {
	// Open is how many links have been asked, and have neither answered nor closed.
	Open int
	// Unasked is how many links the last call passed over, since they were answering another Question.
	Unasked int
	// Confirmed is set once a peer has said yes to a Confirmation.
	Confirmed bool
	// IsTrusted, unless it is nil, chooses the peers to be asked.
	IsTrusted func(op.Key) bool
	// Answers has what each peer has sent for a Search: full forms, children first, that nothing has checked.
	Answers [][][]byte

	message wire.Message
	group   string // only those who may read this partition are asked
	round   int    // counts the calls of Ask
}

// Search asks for at most wire.MaxWanted operations, and for some of their ancestors.
func Search(ids []op.ID) *Question { return &Question{message: &wire.WantLost{IDs: ids}} }

// Confirmation asks whether a peer follows a group, and has saved these operations
// of it, of which there are at most wire.MaxWanted.
func Confirmation(group string, headers []op.SignedHeader) *Question {
	return &Question{message: &wire.Confirm{Group: group, Headers: headers}, group: group}
}

// Farewell tells the members that the replica is being wiped, and so takes back all that it has acknowledged. Any answer shows that it was heard.
func Farewell() *Question { return Confirmation(schema.Root, nil) }

// questioning is a link's part in that.
type questioning struct {
	question   *Question // ours, until the peer has answered
	lastAsking asking    // the last that was put to this link

	// These are the peer's, and wait for their answers.
	wantLost []op.ID
	confirm  *wire.Confirm

	// hasSaidFarewell is set once the peer has. Its acknowledgements count for nothing from then on.
	hasSaidFarewell bool
}

// An asking is one round of a Question.
type asking struct {
	question *Question
	round    int
}

// Ask puts a question to every linked member that is not answering one. It may be asked again.
func (e *Engine) Ask(now time.Time, q *Question) {
	q.round++
	e.AskRest(now, q)
}

// AskRest puts a question to those whom the last Ask could not. Otherwise a peer
// that is quick to answer one question could keep all slower ones from hearing the next.
func (e *Engine) AskRest(now time.Time, q *Question) {
	this := asking{q, q.round}
	q.Unasked = 0
	for _, l := range e.links {
		if l.question == q {
			l.lastAsking = this
		}
		if !l.greeted() || l.lastAsking == this || q.IsTrusted != nil && !q.IsTrusted(l.peer.Key) {
			continue
		}
		if l.question != nil {
			q.Unasked++
			continue
		}
		if l.mayRead(q.group) {
			l.question, l.lastAsking = q, this
			q.Open++
			l.out.add(q.message)
			l.earned += wire.AncestorsBytes // beforehand, as the answer is one frame
			l.turn().recall()
			e.wakeBy(now)
		}
	}
}

// closeQuestion ends the link's part in our question, if it has one.
func (l *link) closeQuestion() {
	if l.question != nil {
		l.question.Open--
		l.question = nil
	}
}

// onQuestion handles a question of the peer's, or its answer to ours.
func (l *link) onQuestion(m wire.Message) error {
	switch m := m.(type) {
	case *wire.WantLost:
		l.wantLost = m.IDs
	case *wire.Confirm:
		l.confirm = &wire.Confirm{Group: m.Group, Headers: m.Headers}
		if m.Group == schema.Root && len(m.Headers) == 0 && !l.hasSaidFarewell {
			l.hasSaidFarewell, l.engine.news = true, true
			l.engine.retract(Retraction{Peer: l.peer.Key, Group: schema.Root})
		}
	case *wire.Lost:
		if !wasAsked[*wire.WantLost](l) {
			return errors.New("lost operations that were not asked for")
		}
		var answer [][]byte
		for _, encoded := range m.Ops {
			answer = append(answer, slices.Clone(encoded))
		}
		l.question.Answers = append(l.question.Answers, answer)
		l.closeQuestion()
	case *wire.Confirmed:
		if !wasAsked[*wire.Confirm](l) {
			return errors.New("a confirmation that was not asked for")
		}
		l.question.Confirmed = l.question.Confirmed || m.Yes
		l.closeQuestion()
	}
	return nil
}

func wasAsked[M wire.Message](l *link) bool {
	if l.question == nil {
		return false
	}
	_, ok := l.question.message.(M)
	return ok
}

// A peer is charged so many reads for each id that it has us look up, and for each signature that it may have us check.
const readsPerFind, readsPerSignature = 8, 16

// SetLeaving says whether the replica is about to be wiped. It then confirms nothing.
func (e *Engine) SetLeaving(isLeaving bool) { e.isLeaving = isLeaving }

// answerConfirm says yes only for the root, or a group that this replica follows and so would refuse to drop.
// Two that merely linger in a group could otherwise each drop it on the other's word.
//
// A device may hold operations that it may not read here, as one does that has lost its grant.
// It is told of those only if it shows their signatures, since an id can be heard of or guessed.
func (l *link) answerConfirm(now time.Time) {
	h, m := l.engine.history, l.confirm
	l.confirm = nil
	l.spendReads(now, (readsPerFind+readsPerSignature)*len(m.Headers))
	readable := l.readableIn(m.Group)
	isUnconfirmed := func(header op.SignedHeader) bool {
		id := header.ID()
		i := h.Find(id)
		if i == 0 || i > h.Saved() || header.Partition != m.Group {
			return true
		}
		return i > readable && !(op.Signing{Key: &header.Author, ID: &id, Sig: &header.Sig}).IsGood()
	}
	isKept := !l.engine.isLeaving && (m.Group == schema.Root || h.Keeps(m.Group))
	mayConfirm := l.permit.allowed() && isKept && len(m.Headers) > 0
	l.out.add(&wire.Confirmed{Yes: mayConfirm && !slices.ContainsFunc(m.Headers, isUnconfirmed)})
}

// readableIn is the last operation of a group that the peer may read, if need be as a former member of it.
func (l *link) readableIn(group string) dag.Index {
	last := l.permit.lastIn(group, l.engine.history.Len())
	if l.permit.scope.Has(group) {
		return last
	}
	return min(last, l.engine.history.Access(l.peer.Key, l.hello.Rules, l.credentials).Lost[group])
}

func (l *link) answerLost() {
	ids := l.wantLost
	l.wantLost = nil
	if !l.permit.allowed() {
		ids = nil
	}
	answer, err := l.feed.Lost(ids, l.view(), l.readable())
	if err != nil {
		l.close(fmt.Errorf("reading the log for a peer: %w", err))
		return
	}
	l.out.add(answer)
}
