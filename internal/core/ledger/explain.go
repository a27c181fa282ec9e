package ledger

import (
	"fmt"
	"strings"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/limit"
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
	// not stand. By is the revocation, proof, schema change or withdrawal to blame.
	Reason string
	By     op.ID
	// Waiting is set if the operation is live only until a revocation's mark comes.
	Waiting bool
}

// Explain explains a saved operation. Staged barriers may count, if a write has followed them.
func (r Roster) Explain(p Pos) Explanation {
	l := r.l
	if p == 0 || p > l.view.Len {
		return Explanation{Reason: "it is not saved yet"}
	}
	o := l.source.Op(p)
	e := Explanation{Live: !l.now.Cancelled.Has(p)}
	if o.Kind == op.KindProof {
		o = l.source.Op(l.source.act(p).Suspends.Pos())
	} else {
		e.Chains = l.Roster().chainsOf(o.Uses)
	}
	if cause := l.authority.Blame(o); cause.By != 0 {
		e.By, e.Reason = l.log.ID(cause.By), l.Roster().Describe(cause)
	} else if !e.Live {
		e.By, e.Reason = l.Roster().describeBar(p)
	} else if o.Kind == op.KindRevocation && l.now.Lapsed.Has(p) {
		w := l.Roster().withdrawalOf(p)
		e.By, e.Reason = w.ID, fmt.Sprintf("key %s withdrew it in operation %s", w.author.Short(), w.ID)
	} else if by := l.authority.WaitingFor(o); by != 0 {
		e.By, e.Waiting = l.log.ID(by), true
		e.Reason = fmt.Sprintf("revocation %s keeps an operation that has not arrived, and will cancel this one unless that follows it", e.By)
	}
	return e
}

// StrandedOps counts the operations at the ends of a key's chains that the end of their grants has cancelled.
func (r Roster) StrandedOps(k op.Key) (count int) {
	l := r.l
	for _, chain := range r.ChainsOf(k) {
		r.TipsBefore(l.log.Tips(chain), func(at Pos) bool {
			if !l.now.Cancelled.Has(at) {
				return false
			}
			if o := l.source.Op(at); l.now.verdicts.Cancelled.Has(at) && l.authority.Proof(o.FirstUse(), l.log.PartitionOf(chain)) == 0 {
				count++
			}
			return true
		})
	}
	return count
}

func (r Roster) chainsOf(uses []authority.GrantID) (chains [][]Grant) {
	l := r.l
	for _, id := range uses {
		var chain []Grant
		for g, ok := l.grant(id); ok; g, ok = r.madeUnder(g) {
			chain = append(chain, l.view.grantAt(g.ID, &l.acts))
		}
		chains = append(chains, chain)
	}
	return chains
}

// withdrawalOf is the first live withdrawal of the revocation at p.
func (r Roster) withdrawalOf(p Pos) *act {
	l := r.l
	later := l.now.controlOps[len(through(l.now.controlOps, p)):]
	for w := range l.now.acts(later, func(q Pos) bool { return !l.now.Cancelled.Has(q) }, op.KindWithdrawal) {
		if w.Withdraws == p {
			return w
		}
	}
	return new(act)
}

func (r Roster) describeBar(p Pos) (by op.ID, reason string) {
	objectors := r.objectorsTo(p)
	var ids []string
	for _, change := range objectors {
		by = change.version.Op
		ids = append(ids, by.String())
	}
	if len(objectors) == 1 {
		return by, fmt.Sprintf("it was written concurrently with schema change %s, whose policies do not allow it", by)
	}
	return by, fmt.Sprintf("it was written concurrently with schema changes %s, whose policies together do not allow it", strings.Join(ids, " and "))
}

// Describe says in words why a grant has ended.
func (r Roster) Describe(c authority.Cause) string {
	l := r.l
	name := func(id authority.GrantID) string {
		g, _ := l.grant(id)
		return fmt.Sprintf("key %s's grant of %s in %q", g.Key.Short(), l.catalog().RoleName(g.Role), g.Scope)
	}
	by := l.log.Entry(c.By)
	ended := fmt.Sprintf("%s was revoked by key %s in operation %s", name(c.Ended), l.log.KeyOf(by.Author).Short(), by.ID)
	if by.Kind == op.KindProof {
		ended = fmt.Sprintf("%s is suspended by proof %s, since the key has signed more than %d branches", name(c.Ended), by.ID, limit.KeyBranches)
	}
	if c.Used == c.Ended {
		return ended
	}
	return fmt.Sprintf("%s is cancelled, because %s", name(c.Used), ended)
}
