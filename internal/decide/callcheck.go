package decide

import (
	"context"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/decided"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// A callCheck judges, for a replay, whether each decision was due in its own past. It takes the decisions in turn.
type callCheck struct {
	host     Host
	present  *replica.Snapshot
	precedes precedence

	inserts map[call][]insert // live or not
	last    map[call]decision

	// wasCancelled has the verdicts in the past of an earlier block, which begins at the turn verdictsTurn. Working verdicts out is dear.
	wasCancelled bitmap.Set
	verdictsTurn int64
}

// An insert is one insert of a call.
type insert struct {
	content
	pos replica.Pos
}

func newCallCheck(host Host, present *replica.Snapshot, a *audit, g *group) (*callCheck, error) {
	c := &callCheck{host: host, present: present, precedes: precedenceIn(present), inserts: map[call][]insert{}, last: map[call]decision{}}
	for _, t := range a.touches {
		if t.group != g {
			continue
		}
		found, err := a.reader(present).readAt(t.pos)
		if err != nil {
			return nil, err
		}
		for _, r := range found.groups[g.name] {
			if r.inserts(decided.Calls) {
				c.inserts[r.call()] = append(c.inserts[r.call()], insert{r.content(), t.pos})
			}
		}
	}
	return c, nil
}

// check says what is wrong with a decision of a block that has some parents, or is empty.
func (c *callCheck) check(ctx context.Context, b block, parents []op.ID, d decision) (problem string, _ error) {
	last, isDecided := c.last[d.call]
	c.last[d.call] = d
	var seen []replica.Pos
	for _, each := range c.inserts[d.call] {
		if each.content == d.content && c.precedes(each.pos, b.pos) {
			seen = append(seen, each.pos)
		}
	}
	what := fmt.Sprintf("the call %q of %.12s", d.id, d.caller)
	isOpen := !isDecided || last.outcome == decided.Undone || last.outcome == decided.Refused && last.content != d.content
	switch {
	case d.isUndo() && (last.outcome != decided.Confirmed || last.content != d.content):
		return "undoes " + what + ", which was not confirmed with those arguments", nil
	case d.isUndo():
		if wasLive, err := c.wasAnyLive(ctx, b, parents, seen, last.turn); wasLive || err != nil {
			return "undoes " + what + ", which was not cancelled", err
		}
	case !isOpen:
		return "decides " + what + " a second time", nil
	case len(c.inserts[d.call]) == 0:
		return "decides " + what + ", which was never made", nil
	case len(seen) == 0:
		return "decides " + what + ", which was not made with that procedure and those arguments", nil
	}
	return "", nil
}

// wasAnyLive reports whether one of some inserts was live in a block's past. An insert that is cancelled now has to be undone in any case,
// and so has one that was cancelled at some time after the turn that confirmed it.
func (c *callCheck) wasAnyLive(ctx context.Context, b block, parents []op.ID, inserts []replica.Pos, confirmed int64) (bool, error) {
	inserts = slices.DeleteFunc(inserts, c.present.View().Cancelled.Has)
	isAnyLive := func() bool {
		return slices.ContainsFunc(inserts, func(p replica.Pos) bool { return !c.wasCancelled.Has(p) })
	}
	if len(inserts) == 0 || c.verdictsTurn > confirmed && !isAnyLive() {
		return false, nil
	}
	past, err := c.host.Past(ctx, parents)
	if err != nil {
		return false, err
	}
	defer past.Release()
	c.wasCancelled, c.verdictsTurn = past.View().Cancelled, b.first
	return isAnyLive(), nil
}
