package ledger_test

import (
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// An oracle is docs/protocol.md, transcribed with no thought for speed. It knows
// nothing of positions or of any order of arrival.
type oracle struct {
	db    op.ID
	nodes map[op.ID]*node
}

type node struct {
	*op.Op
	past    set
	depth   uint32
	catalog *schema.Catalog
	version *schema.Version
}

type set map[op.ID]bool

func newOracle(genesis *op.Op) *oracle {
	version, err := schema.Compile(nil, genesis.ID, 1, genesis.Body.(op.Genesis).Schema)
	if err != nil {
		panic(err)
	}
	return &oracle{genesis.ID, map[op.ID]*node{genesis.ID: {Op: genesis, past: set{}, depth: 1, version: version}}}
}

func (m *oracle) closure(ids []op.ID) set {
	s := set{}
	for _, id := range ids {
		s[id] = true
		maps.Copy(s, m.nodes[id].past)
	}
	return s
}

func (m *oracle) catalog(s set) *schema.Catalog {
	var versions []*schema.Version
	for id := range s {
		if v := m.nodes[id].version; v != nil {
			versions = append(versions, v)
		}
	}
	return schema.Merge(versions)
}

func (m *oracle) grant(ref op.GrantRef) (key op.Key, held schema.Held, ok bool) {
	if ref == (op.GrantRef{Op: m.db}) {
		return op.Key{}, schema.Held{Role: schema.Founder, Scope: "*"}, true
	}
	n := m.nodes[ref.Op]
	grants, _ := n.Body.(op.Grants)
	if int(ref.Index) >= len(grants) {
		return op.Key{}, schema.Held{}, false
	}
	g := grants[ref.Index]
	role, _ := n.catalog.Role(g.Role)
	return g.Key, schema.Held{Role: role, Scope: g.Scope}, true
}

func (m *oracle) held(refs []op.GrantRef) (held []schema.Held) {
	for _, ref := range refs {
		_, h, _ := m.grant(ref)
		held = append(held, h)
	}
	return held
}

// add records o if it is valid. The database has one founder.
func (m *oracle) add(o *op.Op) bool {
	n := &node{Op: o, past: m.closure(o.Parents)}
	n.catalog = m.catalog(n.past)
	for _, id := range o.Parents {
		n.depth = max(n.depth, m.nodes[id].depth+1)
	}
	if prev := m.nodes[o.Prev]; o.Seq > 1 && (prev.Author != o.Author || prev.Seq != o.Seq-1) {
		return false
	}
	for _, ref := range o.Uses {
		key, held, ok := m.grant(ref)
		if held.Role == schema.Founder {
			key = m.nodes[m.db].Author
		}
		if !ok || key != o.Author {
			return false
		}
	}
	if !m.allowed(n) {
		return false
	}
	m.nodes[o.ID] = n
	return true
}

func (m *oracle) allowed(n *node) bool {
	held := m.held(n.Uses)
	manages := func(targets ...schema.Held) bool {
		for _, t := range targets {
			if slices.ContainsFunc(held, func(h schema.Held) bool { return !n.catalog.Outranks(h.Role, t.Role) }) ||
				!slices.ContainsFunc(held, func(h schema.Held) bool { return h.Scope == "*" || h.Scope == t.Scope }) {
				return false
			}
		}
		return true
	}
	switch body := n.Body.(type) {
	case op.Rows:
		return !slices.ContainsFunc(body, func(c op.Change) bool {
			return n.catalog.Validate(&c) != nil || n.catalog.Allows(&c, n.Author, held) != nil
		})
	case op.Grants:
		return !slices.ContainsFunc(body, func(g op.Grant) bool {
			role, ok := n.catalog.Role(g.Role)
			return !ok || !manages(schema.Held{Role: role, Scope: g.Scope})
		})
	case op.Revocation:
		keys := map[op.Key]bool{}
		for _, ref := range body.Grants {
			key, target, ok := m.grant(ref)
			if keys[key] = true; !ok || !manages(target) {
				return false
			}
		}
		return !slices.ContainsFunc(body.Cut, func(id op.ID) bool { return !keys[m.nodes[id].Author] })
	case op.Withdrawal:
		r, ok := m.nodes[body.Revocation].Body.(op.Revocation)
		return ok && manages(m.held(r.Grants)...)
	case op.Schema:
		var err error
		n.version, err = schema.Compile(n.catalog, n.ID, n.depth, body.Text)
		return err == nil && slices.Equal(n.Uses, []op.GrantRef{{Op: m.db}})
	}
	return true
}

// A court judges by the barriers in one set of operations.
type court struct {
	*oracle
	barriers []*node
	known    map[op.ID]bool
}

func (m *oracle) under(from set) court {
	c := court{oracle: m, known: map[op.ID]bool{}}
	for id := range from {
		if k := m.nodes[id].Body.Kind(); k == op.KindRevocation || k == op.KindWithdrawal || k == op.KindSchema {
			c.barriers = append(c.barriers, m.nodes[id])
		}
	}
	return c
}

func (c court) live(id op.ID) bool {
	live, ok := c.known[id]
	if !ok {
		live = c.entitled(c.nodes[id]) && !c.barred(c.nodes[id])
		c.known[id] = live
	}
	return live
}

func (c court) entitled(n *node) bool {
	for _, g := range n.Uses {
		if !c.live(g.Op) {
			return false
		}
		for _, r := range c.barriers {
			if body, ok := r.Body.(op.Revocation); ok && slices.Contains(body.Grants, g) && c.stands(r.ID) && !c.keeps(body.Cut, n.ID) {
				return false
			}
		}
	}
	return true
}

func (c court) stands(r op.ID) bool {
	return c.live(r) && !slices.ContainsFunc(c.barriers, func(w *node) bool {
		body, ok := w.Body.(op.Withdrawal)
		return ok && body.Revocation == r && c.live(w.ID)
	})
}

func (m *oracle) keeps(cut []op.ID, id op.ID) bool {
	for _, at := range cut {
		for ; at != (op.ID{}); at = m.nodes[at].Prev {
			if at == id {
				return true
			}
		}
	}
	return false
}

func (c court) barred(n *node) bool {
	rows, _ := n.Body.(op.Rows)
	unseen := []op.ID{n.ID}
	for _, v := range c.barriers {
		if v.version == nil || !v.version.IsBarrier() || v.past[n.ID] || n.past[v.ID] {
			continue
		}
		for i := range rows {
			if !v.version.Permits(n.catalog, &rows[i], n.Author, c.held(n.Uses)) {
				return true
			}
		}
		unseen = append(unseen, v.ID)
	}
	return len(unseen) > 2 && slices.ContainsFunc(rows, func(ch op.Change) bool {
		return !c.catalog(c.closure(unseen)).Permits(n.catalog, &ch, n.Author, c.held(n.Uses))
	})
}

func (c court) grantStatus(g op.GrantRef) authority.Status {
	switch {
	case !c.live(g.Op):
		return authority.Cancelled
	case !c.entitled(&node{Op: &op.Op{Draft: op.Draft{Uses: []op.GrantRef{g}}, ID: op.ID{1}}}):
		return authority.Revoked
	}
	return authority.Live
}

func (c court) revocationStatus(r op.ID) authority.Status {
	switch {
	case !slices.Contains(c.barriers, c.nodes[r]):
		return authority.Absent
	case !c.live(r):
		return authority.Cancelled
	case !c.stands(r):
		return authority.Withdrawn
	}
	return authority.Live
}
