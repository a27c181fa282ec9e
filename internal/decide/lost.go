package decide

import (
	"fmt"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A revoker or a founder who has not heard of a term can cancel its decisions, and no guard can know that. But the live operations
// of the term's other devices then show the loss. The group halts, and only a forced handover has those calls decided again.

// lossAdvice follows the words of a loss, in the alert and in the refusal of a handover.
const lossAdvice = "If a change of policy did that, force the handover to have those calls decided again, perhaps differently. " +
	"If a revocation did, bring any honest work back with recut --keep-all, and force the handover only for a thief's"

// lostAnswers has the signs that answers have been cancelled since the latest term began.
type lostAnswers struct {
	turn int64 // the first that the witness has signed for, and whose decision is cancelled; or 0
	// requests has, by tag, those for the term's end that are cancelled, and were not withdrawn.
	requests map[string]cancelledRequest
}

type cancelledRequest struct {
	asker op.Key
	// isAnswered says that a voter has stopped. A later term may have followed, and been cancelled with its answers.
	isAnswered bool
}

// checkWitnessed notes a signature of the term's witness for a decision that is not live. The decision would have been added by now.
func (g *group) checkWitnessed(by signed, batch string, turn int64, precedes precedence) {
	if g.lost.turn != 0 || slices.ContainsFunc(g.unwitnessed[batch], func(i int) bool { return g.blocks[i].last >= turn }) {
		return
	}
	if !slices.ContainsFunc(g.terms, func(t term) bool { return t.witness == by.signer && precedes(t.pos, by.pos) }) {
		return
	}
	for _, b := range slices.Backward(g.blocks) {
		if b.batch == batch && b.last >= turn {
			return
		}
	}
	g.lost.turn = turn
}

func (g *group) addCancelledRequest(r request) {
	if r.term != g.number() {
		return
	}
	if g.lost.requests == nil {
		g.lost.requests = map[string]cancelledRequest{}
	}
	g.lost.requests[r.tag] = cancelledRequest{asker: r.signer}
}

// checkStop notes a voter's stop for a cancelled request.
func (g *group) checkStop(tag string, device op.Key) {
	if r, isCancelled := g.lost.requests[tag]; isCancelled && g.isVoter(device) {
		g.lost.requests[tag] = cancelledRequest{r.asker, true}
	}
}

// loss says which answers may have been cancelled, or is empty.
func (g *group) loss() string {
	switch {
	case slices.ContainsFunc(g.terms, func(t term) bool { return t.after > g.turns }):
		return fmt.Sprintf("the decisions after turn %d have been cancelled", g.turns)
	case len(g.terms) != 1: // One of two rivals was forced, and has cancelled the other's decisions.
		return ""
	case g.lost.turn != 0:
		return fmt.Sprintf("the witnessed decision of turn %d has been cancelled", g.lost.turn)
	}
	for _, tag := range slices.Sorted(maps.Keys(g.lost.requests)) {
		if r := g.lost.requests[tag]; r.isAnswered {
			return fmt.Sprintf("a handover by key %s has been cancelled, with any answers that followed", r.asker.Short())
		}
	}
	return ""
}
