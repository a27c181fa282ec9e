package model

import (
	"errors"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// validate applies the rules of validity to n, whose parents are held.
func (h *History) validate(n *node) error {
	if _, err := op.Verify(n.Op); err != nil {
		return err
	}
	if genesis, ok := n.Body.(op.Genesis); ok {
		return h.validGenesis(n, genesis)
	}
	if n.DB != h.nodes[0].ID {
		return errors.New("it is of another database")
	}
	if n.Depth != n.depth || n.Catalog != n.catalog.Hash() {
		return errors.New("its header has the wrong depth or catalog")
	}
	if n.Partition != schema.Root {
		return errors.New("the database has no groups")
	}
	if prev := h.byID[n.Prev]; n.Seq > 1 && (prev.Author != n.Author || prev.Seq != n.Seq-1) {
		return errors.New("its prev is not its author's operation before it")
	}
	for _, ref := range n.Uses {
		if g, ok := h.grant(ref); !ok || (ref != h.foundersGrant() && g.key != n.Author) {
			return errors.New("it uses a grant that is not its author's")
		}
	}
	if err := h.validSigners(n); err != nil {
		return err
	}
	return h.validBody(n)
}

func (h *History) validGenesis(n *node, g op.Genesis) (err error) {
	switch {
	case len(h.nodes) > 0 && n.ID != h.nodes[0].ID:
		return errors.New("it founds another database")
	case len(n.Cosigs) > 0:
		return errors.New("a genesis has no co-signatures")
	case slices.ContainsFunc(g.Founders, func(k op.Key) bool { return !k.Usable() }):
		return errors.New("a founder's key is unusable")
	}
	n.version, err = schema.Compile(nil, n.ID, n.depth, g.Schema)
	return err
}

func (h *History) validSigners(n *node) error {
	if !slices.Contains(n.Uses, h.foundersGrant()) {
		if len(n.Cosigs) > 0 {
			return errors.New("only the founders co-sign")
		}
		return nil
	}
	genesis := h.nodes[0].Body.(op.Genesis)
	for _, c := range n.Cosigs {
		if !slices.Contains(genesis.Founders, c.Key) {
			return errors.New("a co-signer is no founder")
		}
	}
	signers := len(n.Cosigs)
	if slices.Contains(genesis.Founders, n.Author) {
		signers++
	}
	if signers < genesis.Threshold {
		return fmt.Errorf("%d founders signed, and %d must", signers, genesis.Threshold)
	}
	return nil
}

func (h *History) validBody(n *node) (err error) {
	switch body := n.Body.(type) {
	case op.Rows:
		return h.validRows(n, body)
	case op.Grants:
		return h.validGrants(n, body)
	case op.Revocation:
		return h.validRevocation(n, body)
	case op.Withdrawal:
		revocation, ok := h.byID[body.Revocation].Body.(op.Revocation)
		if !ok {
			return errors.New("what it withdraws is no revocation")
		}
		return h.mayRevoke(n, revocation.Grants)
	case op.Proof:
		if g, ok := h.grant(body.Grant); !ok || body.Grant == h.foundersGrant() || g.key != n.Evidence[0].Author {
			return errors.New("its evidence is not by the key of a grant that can be suspended")
		}
	case op.Schema:
		if !slices.Equal(n.Uses, []op.GrantRef{h.foundersGrant()}) {
			return errors.New("a schema change uses the founders' grant and no other")
		}
		n.version, err = schema.Compile(n.catalog, n.ID, n.depth, body.Text)
	}
	return err
}

func (h *History) validRows(n *node, rows op.Rows) error {
	for i := range rows {
		tooGreat := func(generation uint32) bool { return generation > n.depth }
		if tooGreat(rows[i].Generation) || slices.ContainsFunc(rows[i].References, tooGreat) {
			return errors.New("a generation is above its depth")
		}
		if err := n.catalog.Validate(&rows[i]); err != nil {
			return err
		}
		if err := n.catalog.Allows(&rows[i], n.Author, h.held(n)); err != nil {
			return err
		}
	}
	return nil
}

func (h *History) validGrants(n *node, grants op.Grants) error {
	for _, g := range grants {
		role, known := n.catalog.Role(g.Role)
		if !known || !g.Key.Usable() {
			return errors.New("it grants an unknown role, or to an unusable key")
		}
		if !h.mayManage(n, schema.Held{Role: role, Scope: g.Scope}) {
			return fmt.Errorf("it may not grant %s in %s", g.Role, g.Scope)
		}
	}
	return nil
}

func (h *History) validRevocation(n *node, r op.Revocation) error {
	if err := h.mayRevoke(n, r.Grants); err != nil {
		return err
	}
	var authors []op.Key
	for _, id := range r.Cut {
		authors = append(authors, h.byID[id].Author)
	}
	for _, m := range r.Marks {
		authors = append(authors, m.Author)
	}
	for _, author := range authors {
		byGrantee := func(ref op.GrantRef) bool {
			g, _ := h.grant(ref)
			return g.key == author
		}
		if !slices.ContainsFunc(r.Grants, byGrantee) {
			return errors.New("its cut has an operation of a key that it does not revoke")
		}
	}
	return nil
}

func (h *History) mayRevoke(n *node, refs []op.GrantRef) error {
	for _, ref := range refs {
		if g, ok := h.grant(ref); !ok || !h.mayManage(n, g.Held) {
			return errors.New("it may not manage a grant that it names")
		}
	}
	return nil
}

// mayManage holds if every grant that n uses outranks the target, and one covers it.
func (h *History) mayManage(n *node, target schema.Held) bool {
	covered := false
	for _, mine := range h.held(n) {
		if !n.catalog.Outranks(mine.Role, target.Role) {
			return false
		}
		covered = covered || mine.Scope == "*" || mine.Scope == target.Scope
	}
	return covered
}

// A grant is a role in a scope, given to a key. The founders' has no key.
type grant struct {
	key op.Key
	schema.Held
}

func (h *History) foundersGrant() op.GrantRef { return op.GrantRef{Op: h.nodes[0].ID} }

func (h *History) grant(ref op.GrantRef) (grant, bool) {
	if ref == h.foundersGrant() {
		return grant{Held: schema.Held{Role: schema.Founder, Scope: "*"}}, true
	}
	maker := h.byID[ref.Op]
	grants, _ := maker.Body.(op.Grants)
	if int(ref.Index) >= len(grants) {
		return grant{}, false
	}
	g := grants[ref.Index]
	role, _ := maker.catalog.Role(g.Role)
	return grant{g.Key, schema.Held{Role: role, Scope: g.Scope}}, true
}

// held is the roles and scopes of the grants that n uses.
func (h *History) held(n *node) []schema.Held {
	held := make([]schema.Held, len(n.Uses))
	for i, ref := range n.Uses {
		g, _ := h.grant(ref)
		held[i] = g.Held
	}
	return held
}
