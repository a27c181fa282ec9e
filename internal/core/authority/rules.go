package authority

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// Cited finds the grants that o uses. Each must exist, and be the founders' or
// the author's.
func (t *Tree) Cited(o *op.Op) ([]*Grant, error) {
	return t.AppendCited(make([]*Grant, 0, len(o.Uses)), o)
}

// AppendCited is Cited into the caller's memory.
func (t *Tree) AppendCited(uses []*Grant, o *op.Op) ([]*Grant, error) {
	for _, ref := range o.Uses {
		g := t.Grant(ref)
		if g == nil {
			return nil, fmt.Errorf("%w: operation %s made no grant at place %d", schema.ErrForbidden, ref.Op.Short(), ref.Index)
		}
		if g.Number != 0 && g.Key != o.Author {
			return nil, fmt.Errorf("%w: grant %s belongs to key %s, not to the author", schema.ErrForbidden, ref.ID().Short(), g.Key.Short())
		}
		uses = append(uses, g)
	}
	return uses, nil
}

// Approvals counts the founders among o's author and co-signers.
func (t *Tree) Approvals(o *op.Op) int {
	n := 0
	for _, k := range t.founders {
		if k == o.Author || slices.ContainsFunc(o.Cosigs, func(c op.Cosignature) bool { return c.Key == k }) {
			n++
		}
	}
	return n
}

// CheckSigners checks that o is signed by enough founders if it uses their
// grant, and has no co-signer that it should not have.
//
// Co-signatures are outside the id, so anyone can add or strip them. The error
// therefore wraps op.ErrSignature: it condemns this copy, and not the id.
func (t *Tree) CheckSigners(o *op.Op) error {
	asFounder := slices.Contains(o.Uses, op.GrantRef{Op: o.DB})
	for _, c := range o.Cosigs {
		if !asFounder {
			return fmt.Errorf("%w: only an operation that uses the founders' grant is co-signed", op.ErrSignature)
		}
		if !slices.Contains(t.founders, c.Key) {
			return fmt.Errorf("%w: co-signer %s is not a founder", op.ErrSignature, c.Key.Short())
		}
	}
	if asFounder && t.Approvals(o) < t.threshold {
		return fmt.Errorf("%w: acting as founder takes %d of the founders' signatures, and this has %d",
			op.ErrSignature, t.threshold, t.Approvals(o))
	}
	return nil
}

// MayManage checks that an operation which uses those grants may make or revoke
// a grant of target, or withdraw a revocation of it: all of them must outrank
// it, and one must cover its scope.
func MayManage(c *schema.Catalog, uses []schema.Held, target schema.Held) error {
	covered := false
	for _, h := range uses {
		if !c.Outranks(h.Role, target.Role) {
			return fmt.Errorf("%w: the role %s is not above %s", schema.ErrForbidden, c.RoleName(h.Role), c.RoleName(target.Role))
		}
		covered = covered || c.Covers(h.Scope, target.Scope)
	}
	if !covered {
		return fmt.Errorf("%w: the author holds no role above %s in scope %q", schema.ErrForbidden, c.RoleName(target.Role), target.Scope)
	}
	return nil
}

// AppendHeld appends the grants as policies see them.
func AppendHeld(held []schema.Held, grants []*Grant) []schema.Held {
	for _, g := range grants {
		held = append(held, g.Held)
	}
	return held
}

// Warm touches the first grant of each operation: see Ledger.Warm.
func (t *Tree) Warm(ops []*op.Op) (sum int) {
	acts := make([]*Act, 0, 32)
	for _, o := range ops {
		var a *Act
		if len(o.Uses) > 0 {
			a = t.byID[o.Uses[0].Op]
		}
		acts = append(acts, a)
	}
	for i, a := range acts {
		if a != nil && int(ops[i].Uses[0].Index) < len(a.Made) {
			g := &a.Made[ops[i].Uses[0].Index]
			if sum += int(g.Key[0]) + int(g.Number) + len(g.standing); g.Scope != "" {
				sum += int(g.Scope[0])
			}
		}
	}
	return sum
}
