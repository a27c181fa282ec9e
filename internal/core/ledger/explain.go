package ledger

import (
	"fmt"
	"strings"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
)

// An Explanation says by what right an operation was written, and what has
// become of it.
type Explanation struct {
	Live bool
	// Chains has, for each grant that the operation uses, that grant, the one it
	// was made under, and so on up to the founders'.
	Chains [][]Grant
	// Reason says why the operation is cancelled, or why a live revocation does
	// not stand. By is the revocation, schema change or withdrawal to blame.
	Reason string
	By     op.ID
}

// Explain explains a saved operation, as of the last Commit.
func (l *Ledger) Explain(p Pos) Explanation {
	if p == 0 || p > l.view.Len {
		return Explanation{Reason: "it is not saved yet"}
	}
	e := Explanation{Live: !l.view.Cancelled.Has(p)}
	uses := l.usesOf(p)
	for _, g := range uses {
		var chain []Grant
		for ; g != nil; g = l.madeUnder(g) {
			chain = append(chain, l.view.grant(g))
		}
		e.Chains = append(e.Chains, chain)
	}
	saved := l.view.authority().Under()
	judge := l.tree.Under(saved)
	if cause, ok := judge.Blame(p, uses); ok {
		e.By, e.Reason = cause.Revocation.ID, l.describe(cause)
	} else if s := l.barredBy(p, saved); s != nil {
		e.By = s.act.ID
		e.Reason = fmt.Sprintf("it was written concurrently with schema change %s, whose policies do not allow it", e.By)
	} else if l.view.jointly.Has(p) {
		e.By, e.Reason = l.describeRivals(p, saved)
	} else if a := l.tree.ActAt(p); a != nil {
		if w := judge.Withdrawal(a); w != nil {
			e.By, e.Reason = w.ID, fmt.Sprintf("key %s withdrew it in operation %s", w.Author.Short(), w.ID)
		}
	}
	return e
}

func (l *Ledger) describeRivals(p Pos, b authority.Barriers) (last op.ID, reason string) {
	var ids []string
	for _, s := range l.appendConcurrent(nil, p, l.pastOfAll([]Pos{p}).Barriers, b) {
		last, ids = s.act.ID, append(ids, s.act.ID.String())
	}
	return last, fmt.Sprintf("it was written concurrently with schema changes %s, whose policies together do not allow it", strings.Join(ids, " and "))
}

func (l *Ledger) describe(c authority.Cause) string {
	name := func(g *authority.Grant) string {
		return fmt.Sprintf("key %s's grant of %s in %q", g.Key.Short(), l.schemas.latest.RoleName(g.Role), g.Scope)
	}
	revoked := fmt.Sprintf("%s was revoked by key %s in operation %s", name(c.Revoked), c.Revocation.Author.Short(), c.Revocation.ID)
	if c.Used == c.Revoked {
		return revoked
	}
	return fmt.Sprintf("%s is cancelled, because %s", name(c.Used), revoked)
}
