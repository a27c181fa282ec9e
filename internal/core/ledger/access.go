package ledger

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// The answers in this file take staged operations into account. They decide
// whom to talk to and what to admit, and are never verdicts.

// Live reports whether o's grants let it be live here now. Of o's parents it
// needs only the operations that made those grants.
func (l *Ledger) Live(o *op.Op) bool {
	if o.Body.Kind() == op.KindGenesis {
		return l.DB() == op.ID{} || l.DB() == o.ID
	}
	uses, err := l.tree.AppendCited(make([]*authority.Grant, 0, 2), o)
	if err != nil || o.DB != l.DB() || l.tree.CheckSigners(o) != nil {
		return false
	}
	judge := l.now()
	if judge.Live(authority.Unwritten, uses) {
		return true
	}
	// If it is here already, a cut may keep it.
	if author, ok := l.log.AuthorOf(o.Author); !ok || o.Seq > l.log.Top(author) {
		return false
	}
	p := l.log.Find(o.ID)
	return p != 0 && judge.Live(p, uses)
}

// Access is whether a key may read the database.
type Access struct {
	Member bool
	// Until is the position of the revocation that ended a former member's last
	// grant, and otherwise zero.
	Until  Pos
	Reason string // why it is not a member
}

func (a Access) whyNot() string {
	if a.Member {
		return "this device holds no grant of its own"
	}
	return a.Reason
}

// Access says whether k is a founder, or holds a grant that a new operation could use.
func (l *Ledger) Access(k op.Key) Access {
	if l.bestGrant(k) != nil {
		return Access{Member: true}
	}
	held, judge := l.tree.GrantsOf(k), l.now()
	var last authority.Cause
	for i := range held {
		if c, ok := judge.Blame(authority.Unwritten, held[i:i+1]); ok && (last.Used == nil || c.Revocation.Pos > last.Revocation.Pos) {
			last = c
		}
	}
	if last.Used == nil {
		return Access{Reason: fmt.Sprintf("no grant to key %s is known here", k.Short())}
	}
	return Access{Until: last.Revocation.Pos, Reason: l.describe(last)}
}

// bestGrant is the earliest of k's grants that is usable, or nil.
func (l *Ledger) bestGrant(k op.Key) *authority.Grant {
	held := l.tree.GrantsOf(k)
	if i := slices.IndexFunc(held, l.now().Usable); i >= 0 {
		return held[i]
	}
	return nil
}

// Scope is the scope of k's earliest usable grant, or "" if it has none.
func (l *Ledger) Scope(k op.Key) string {
	if g := l.bestGrant(k); g != nil {
		return g.Scope
	}
	return ""
}

// GrantScope is a grant's scope, or "" if it is not known here.
func (l *Ledger) GrantScope(ref op.GrantRef) string {
	if g := l.tree.Grant(ref); g != nil {
		return g.Scope
	}
	return ""
}

// Chain is a grant, the grant that it was made under, and so on up to, but
// without, the founders'.
func (l *Ledger) Chain(ref op.GrantRef) (chain []op.GrantRef) {
	for g := l.tree.Grant(ref); g != nil && g.Number != 0; g = l.madeUnder(g) {
		chain = append(chain, g.Ref())
	}
	return chain
}

// madeUnder is the first grant used to make g that covers its scope. For the
// founders' grant it is nil.
func (l *Ledger) madeUnder(g *authority.Grant) *authority.Grant {
	var first *authority.Grant
	for _, above := range g.Act.Uses {
		if l.schemas.latest.Covers(above.Scope, g.Scope) && (first == nil || above.Number < first.Number) {
			first = above
		}
	}
	return first
}

// Credentials is the operations that show k to be a member, in causal order,
// for a peer that holds the genesis. A founder needs none.
func (l *Ledger) Credentials(k op.Key) []Pos {
	var chain []Pos
	var add func(g *authority.Grant)
	add = func(g *authority.Grant) {
		if g.Number != 0 && !slices.Contains(chain, g.Act.Pos) {
			chain = append(chain, g.Act.Pos)
			for _, above := range g.Act.Uses {
				add(above)
			}
		}
	}
	if g := l.bestGrant(k); g != nil {
		add(g)
	}
	slices.Sort(chain)
	return chain
}

// CheckCredentials reports whether k is a member, given grant operations in
// causal order that may not have arrived here. It changes nothing.
//
// Their ancestors are missing, so this cannot show them to be valid. It shows
// that someone who may read here vouches for k, which is as good: a reader
// could pass everything on anyway. An operation that is not here is beyond every
// cut that is, so whatever it uses must be usable.
func (l *Ledger) CheckCredentials(k op.Key, chain []op.Verified) error {
	if l.log.Len() == 0 {
		return ErrNoDatabase
	}
	access := l.Access(k)
	if access.Member {
		return l.failure()
	}
	shown := map[op.ID][]authority.Grant{}
	for _, v := range chain {
		o := v.Op()
		if l.tree.Act(o.ID) != nil {
			continue
		}
		made, err := l.checkShown(o, shown)
		if failure := l.failure(); failure != nil {
			return failure
		} else if err != nil {
			return fmt.Errorf("credential %s: %w", o.ID.Short(), err)
		}
		if slices.ContainsFunc(made, func(g authority.Grant) bool { return g.Key == k }) {
			return nil
		}
		shown[o.ID] = made
	}
	return fmt.Errorf("%w: %s", schema.ErrForbidden, access.Reason)
}

func (l *Ledger) checkShown(o *op.Op, shown map[op.ID][]authority.Grant) ([]authority.Grant, error) {
	grants, ok := o.Body.(op.Grants)
	if !ok || o.DB != l.DB() {
		return nil, fmt.Errorf("%w: it makes no grants in this database", schema.ErrForbidden)
	}
	if err := l.tree.CheckSigners(o); err != nil {
		return nil, err
	}
	var held []schema.Held
	for _, ref := range o.Uses {
		g := l.tree.Grant(ref)
		if g != nil {
			if cause, dead := l.now().Blame(authority.Unwritten, []*authority.Grant{g}); dead {
				return nil, fmt.Errorf("%w: %s", schema.ErrForbidden, l.describe(cause))
			}
		} else if made := shown[ref.Op]; int(ref.Index) < len(made) {
			g = &made[ref.Index]
		}
		if g == nil || g.Key != o.Author && g.Role != schema.Founder {
			return nil, fmt.Errorf("%w: it uses a grant that is unknown, or not its author's", schema.ErrForbidden)
		}
		held = append(held, g.Held)
	}
	made, err := grantsMade(l.schemas.latest, grants)
	if err != nil {
		return nil, err
	}
	return made, allowAct(l.schemas.latest, &authority.Act{Made: made}, held)
}
