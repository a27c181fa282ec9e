package story

import (
	"fmt"
	"time"
)

// A store is the decided tables of the schema counters, as the calls and their undoings leave them.
type store struct {
	holders map[int]string
	free    int
}

// run runs a call, and reports whether it is confirmed.
func (s *store) run(id string, c *call) bool {
	switch {
	case c.Procedure == "deliver":
		s.free += c.N
	case c.Procedure == "take" && s.free >= c.N:
		s.free -= c.N
	case c.Procedure == "claim" && s.holders[c.N] == "":
		s.holders[c.N] = id
	default:
		return false
	}
	return true
}

// undo runs a confirmed call's UNDO, and reports whether that succeeds.
func (s *store) undo(c *call) bool {
	switch {
	case c.Procedure == "claim":
		delete(s.holders, c.N)
	case c.Procedure == "take":
		s.free += c.N
	case s.free >= c.N:
		s.free -= c.N
	default:
		return false
	}
	return true
}

// judge requires the answers to be those of calls that ran one at a time, in the order of their turns, and the tables to follow.
// Each confirmed call of a revoked caller must have been undone once, and no call of a caller who was never revoked.
// An undone call must have been decided again if the revocation has been withdrawn.
func (b *switchboard) judge(d *device) (undoings int) {
	rows, _ := d.call(query, object{"sql": "SELECT id, outcome FROM decisions ORDER BY turn"})["rows"].([]any)
	model := store{holders: map[int]string{}}
	ran, lastOutcome, undone := map[string]string{}, map[string]string{}, map[string]bool{}
	var latestSent time.Time
	for _, row := range rows {
		cells, _ := row.([]any)
		id, outcome := fmt.Sprint(cells[0]), fmt.Sprint(cells[1])
		c := b.calls[id]
		require(c != nil, "%s has a decision of %q, which nobody called", d.name, id)
		_, wasStolen := b.stolen[c.Device]
		if outcome == "undone" || outcome == "kept" {
			require(wasStolen && ran[id] == "confirmed" && !undone[id], "%s has %q as %s, after it was %q and undone %v: %+v", d.name, id, outcome, ran[id], undone[id], *c)
			require(model.undo(c) == (outcome == "undone"), "%q is %s, which leaves %d in stock: %+v", id, outcome, model.free, *c)
			undone[id], lastOutcome[id] = true, outcome
			undoings++
			continue
		}
		if undone[id] && lastOutcome[id] == "undone" {
			require(model.run(id, c) == (outcome == "confirmed"), "%q is %s again, with %d in stock and its task held by %q: %+v", id, outcome, model.free, model.holders[c.N], *c)
			ran[id], undone[id] = outcome, false
			continue
		}
		isUntold := wasStolen && c.State == ""
		require(ran[id] == "" && (isUntold || outcome == c.State), "%s has %q as %s, which is not as it was answered, once: %+v", d.name, id, outcome, c)
		require(isUntold || c.Answered.After(latestSent), "%q has a later turn than a call that was made after its answer: %+v", id, *c)
		if ran[id] = outcome; c.Sent.After(latestSent) {
			latestSent = c.Sent
		}
		require(model.run(id, c) == (outcome == "confirmed"), "%q is %s, with %d in stock and its task held by %q: %+v", id, outcome, model.free, model.holders[c.N], *c)
	}
	for id, c := range b.calls {
		require(ran[id] != "" || c.State == "", "%s lacks %q, which was answered: %+v", d.name, id, *c)
		require(undone[id] || ran[id] != "confirmed" || !b.stolen[c.Device], "%s has not undone %q, of a revoked caller: %+v", d.name, id, *c)
		require(!undone[id] || lastOutcome[id] == "kept" || b.stolen[c.Device], "%s has not decided %q again, which is live: %+v", d.name, id, *c)
	}
	d.expect("SELECT free, (SELECT count(*) FROM holders) FROM stock", fmt.Sprintf("[[%d %d]]", model.free, len(model.holders)))
	d.expect("SELECT count(*) FROM holders WHERE call NOT IN (SELECT id FROM answers WHERE state = 'confirmed')", "[[0]]")
	return undoings
}
