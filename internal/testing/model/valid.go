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
	if n.Partition != schema.Root && !n.catalog.Partitioned() {
		return errors.New("the database has no groups")
	}
	if slices.ContainsFunc(n.parents, func(p *node) bool { return p.Partition != schema.Root && p.Partition != n.Partition }) {
		return errors.New("a parent is in another group")
	}
	if prev := h.byID[n.Prev]; n.Seq > 1 && (chainOf(prev) != chainOf(n) || prev.Seq != n.Seq-1) {
		return errors.New("its prev is not its author's operation before it")
	}
	for _, ref := range n.Uses {
		if g, ok := h.grant(ref); !ok || (ref != h.foundersGrant() && g.key != n.Author) {
			return errors.New("it uses a grant that is not its author's")
		}
		if !h.works(ref, n.Partition) {
			return errors.New("it uses a grant that does not work in its partition")
		}
	}
	if err := h.validOpening(n); err != nil {
		return err
	}
	if err := h.validSigners(n); err != nil {
		return err
	}
	if err := h.validBody(n); err != nil {
		return err
	}
	if err := h.validSpending(n); err != nil {
		return err
	}
	if err := h.validNaming(n); err != nil {
		return err
	}
	return h.validParents(n)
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
	n.version, err = schema.CompileGenesis(n.ID, n.depth, g)
	return err
}

// validOpening keeps a grant that has an allowance in every group out of groups that nobody has opened.
func (h *History) validOpening(n *node) error {
	isRoving := func(g schema.Held) bool {
		return g.Scope == "*" && n.catalog.Allowance(g.Role, n.Partition) != schema.Unlimited
	}
	if n.Partition == schema.Root || !slices.ContainsFunc(h.held(n), isRoving) {
		return nil
	}
	for _, p := range n.parents {
		grants, _ := p.Body.(op.Grants)
		opens := slices.ContainsFunc(grants, func(g op.Grant) bool { return g.Scope == n.Partition })
		if opens || p.Partition == n.Partition && p.Body.Kind() != op.KindProof {
			return nil
		}
	}
	return errors.New("no parent opens its group, or is in it")
}

func (h *History) validSigners(n *node) error {
	if !slices.Contains(n.Uses, h.foundersGrant()) {
		if len(n.Cosigs) > 0 {
			return errors.New("only the founders co-sign")
		}
		return nil
	}
	genesis := h.nodes[0].Body.(op.Genesis)
	founders, _ := h.foundersOf(n)
	for _, c := range n.Cosigs {
		if !founders[c.Key] {
			return errors.New("a co-signer is no founder")
		}
	}
	if h.isStandardRaise(n) {
		return nil
	}
	signers := len(n.Cosigs)
	if founders[n.Author] {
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
		if !ok || h.byID[body.Revocation].Partition != n.Partition {
			return errors.New("what it withdraws is no revocation in its partition")
		}
		return h.mayRevoke(n, revocation.Grants)
	case op.Proof:
		if g, ok := h.grant(body.Grant); !ok || body.Grant == h.foundersGrant() || g.key != n.Evidence[0].Author || !h.works(body.Grant, n.Partition) {
			return errors.New("its evidence is not by the key of a grant that can be suspended")
		}
	case op.Schema:
		if !slices.Equal(n.Uses, []op.GrantRef{h.foundersGrant()}) {
			return errors.New("a schema change uses the founders' grant and no other")
		}
		if n.Partition != schema.Root {
			return errors.New("a schema change is in a group")
		}
		if err := h.validSuccession(n); err != nil {
			return err
		}
		if n.version, err = schema.Compile(n.catalog, n.ID, n.depth, body.Text); err != nil || len(body.Rows) == 0 {
			return err
		}
		if n.catalog.Rules() < 2 || n.version.Raise != 0 || n.version.Succession != nil {
			return errors.New("a raise, a succession, or a schema change under rules 1, has row changes")
		}
		n.catalog = schema.Merge(append(n.catalog.Versions(), n.version))
		return h.validRows(n, body.Rows)
	}
	return err
}

func (h *History) validRows(n *node, rows op.Rows) error {
	for i := range rows {
		tooDeep := func(seen op.Seen) bool { return seen.Depth() > n.depth }
		if rows[i].Ends.Depth() >= n.depth || slices.ContainsFunc(rows[i].References, tooDeep) {
			return errors.New("what it has seen is above its depth")
		}
		if err := n.catalog.Validate(&rows[i]); err != nil {
			return err
		}
		table := n.catalog.TableByNumber(rows[i].Table)
		if partition, ok := table.PartitionOf(rows[i].Key); !ok || partition != n.Partition {
			return errors.New("a row is of another partition")
		}
		for number, fk := range table.ForeignKeys {
			pointsAtRoot := n.Partition != schema.Root && n.catalog.TableByID(fk.Parent).PartitionColumn() < 0
			if pointsAtRoot && rows[i].Named(number).Depth() > h.rootDepth(n) {
				return errors.New("what it has seen is above the root's depth")
			}
		}
		if err := n.catalog.Allows(&rows[i], n.Author, h.held(n)); err != nil {
			return err
		}
	}
	return validSettlement(n, rows)
}

// rootDepth is the greatest depth of a root operation in n's past.
func (h *History) rootDepth(n *node) (depth uint32) {
	for id := range closure(n.parents) {
		if ancestor := h.byID[id]; ancestor.Partition == schema.Root {
			depth = max(depth, ancestor.depth)
		}
	}
	return depth
}

func (h *History) validGrants(n *node, grants op.Grants) error {
	for _, g := range grants {
		role, known := n.catalog.Role(g.Role)
		if !known || !g.Key.Usable() {
			return errors.New("it grants an unknown role, or to an unusable key")
		}
		if n.Partition != schema.Root && g.Scope != n.Partition {
			return errors.New("it grants another scope than its group")
		}
		if g.HasBase() {
			base, _ := h.grant(g.Base)
			if n.catalog.Rules() < 3 || base.key != g.Key || base.Role != role || base.Scope != g.Scope || h.byID[g.Base.Op].Partition != n.Partition {
				return errors.New("a grant has a base that is not alike, or is under rules 1 or 2")
			}
		}
		if !h.mayManage(n, schema.Held{Role: role, Scope: g.Scope}) {
			return fmt.Errorf("it may not grant %s in %s", g.Role, g.Scope)
		}
		mayHandOn := n.catalog.IsReplaceable(role) || slices.Contains(n.Uses, h.foundersGrant())
		if g.HasAs() && (n.catalog.Rules() < 4 || g.As == g.Key || !mayHandOn) {
			return errors.New("it may not name that heir")
		}
	}
	return nil
}

func (h *History) validRevocation(n *node, r op.Revocation) error {
	if err := h.mayRevoke(n, r.Grants); err != nil {
		return err
	}
	if slices.ContainsFunc(r.Grants, func(g op.GrantRef) bool { return h.byID[g.Op].Partition != n.Partition }) {
		return errors.New("it revokes a grant of another partition")
	}
	kept := map[chain]int{}
	for _, id := range r.Cut {
		kept[chainOf(h.byID[id])]++
		if h.byID[id].Partition != n.Partition {
			return errors.New("its cut is in another partition")
		}
	}
	for _, m := range r.Marks {
		kept[chain{m.Author, m.Partition}]++
		worksThere := func(ref op.GrantRef) bool {
			g, _ := h.grant(ref)
			return g.key == m.Author && n.catalog.Covers(g.Scope, m.Partition)
		}
		if !slices.ContainsFunc(r.Grants, worksThere) {
			return errors.New("it marks an operation that none of the revoked grants covers")
		}
	}
	for c, count := range kept {
		if count > 4 {
			return errors.New("it keeps more than four branches")
		}
		byGrantee := func(ref op.GrantRef) bool {
			g, _ := h.grant(ref)
			return g.key == c.key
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
	return grant{g.Key, schema.Held{Role: role, Scope: g.Scope, As: g.As}}, true
}

// works holds if an operation in that partition may use a grant that exists.
func (h *History) works(ref op.GrantRef, partition string) bool {
	g, _ := h.grant(ref)
	madeIn := h.byID[ref.Op].Partition
	return madeIn == partition || madeIn == schema.Root && (g.Scope == "*" || g.Scope == partition)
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

// cost follows the table in "Costs and allowances".
func cost(n *node) uint64 {
	weight := uint64(1)
	if n.isMembership {
		weight = 128
	}
	total := weight * uint64(200+n.BodySize()+len(n.parents))
	switch body := n.Body.(type) {
	case op.Rows:
		total += 32 * uint64(len(body))
		for _, ch := range body {
			total += 32 * uint64(ch.Ends.Len()+len(slices.Concat(ch.Cause...)))
		}
		if slices.ContainsFunc(body, func(ch op.Change) bool { return n.catalog.CanHideRows(&ch) }) {
			total += 2000
		}
	case op.Grants:
		for _, g := range body {
			role, _ := n.catalog.Role(g.Role)
			total += weight * 200
			if each := n.catalog.Allowance(role, schema.AnyGroup); each != schema.Unlimited {
				total += each
				if n.catalog.Partitioned() && n.Partition == schema.Root {
					total += n.catalog.Allowance(role, schema.Root)
					if n.catalog.Rules() >= 2 && canGrant(n.catalog, role) {
						total += each
					}
				}
			}
		}
	case op.Revocation:
		total += 16_000 + weight*200*uint64(len(body.Grants))
	case op.Withdrawal:
		total += 16_000
	}
	return total
}

// allowance is what a grant may spend, as n's past has it.
func (h *History) allowance(n *node, ref op.GrantRef) uint64 {
	g, _ := h.grant(ref)
	maker := h.byID[ref.Op]
	isLimited := func(payer schema.Held) bool { return n.catalog.HasAllowance(payer.Role) }
	partition := n.Partition
	if n.isMembership {
		partition = schema.AnyGroup
	}
	if !slices.ContainsFunc(h.held(maker), isLimited) {
		return n.catalog.Allowance(g.Role, partition)
	}
	most := maker.catalog.Allowance(g.Role, partition)
	for _, v := range h.barriers {
		if v.version != nil && n.past.has(v) && h.spares(v, maker) {
			most = max(most, n.catalog.RaisedAllowance(v.version, g.Role, partition))
		}
	}
	return most
}

func (h *History) validSpending(n *node) error {
	n.spent, n.isMembership = map[op.GrantRef]uint64{}, h.isMembership(n)
	for _, ref := range n.Uses {
		last := h.byID[n.Prev]
		for last != nil && (!slices.Contains(last.Uses, ref) || last.isMembership != n.isMembership) {
			last = h.byID[last.Prev]
		}
		n.spent[ref] = cost(n)
		if last != nil {
			n.spent[ref] += last.spent[ref]
		}
		if n.spent[ref] > h.allowance(n, ref) {
			return errors.New("it overspends a grant")
		}
	}
	return nil
}

// validParents is the parent rule.
func (h *History) validParents(n *node) error {
	usesOnlyRoles := len(n.Uses) > 0 && !slices.Contains(n.Uses, h.foundersGrant())
	if usesOnlyRoles && h.forks[chainOf(n)] >= 4 && branches(h.chains[chainOf(n)], closure(n.parents)) > 4 {
		return errors.New("its past holds five branches of its own author")
	}
	for _, p := range n.parents {
		suspects := h.lineage(p)
		if p.ID == n.Prev {
			suspects = nil
		}
		for _, s := range append(suspects, p) {
			if h.forks[chainOf(s)] < 4 || h.isExempt(n, p) || h.isCleared(n, s) {
				continue
			}
			if branches(h.chains[chainOf(s)], closure(n.parents)) > 4 {
				return errors.New("its past holds five branches of a parent's author, or of one in its lineage")
			}
		}
	}
	return nil
}

// lineage is the operation that made n's first grant, or the grant that n suspends, and so on up.
func (h *History) lineage(n *node) []*node {
	grants := n.Uses
	if proof, ok := n.Body.(op.Proof); ok {
		grants = []op.GrantRef{proof.Grant}
	}
	if len(grants) == 0 || slices.Contains(grants, h.foundersGrant()) {
		return nil
	}
	maker := h.byID[grants[0].Op]
	if slices.Contains(maker.Uses, h.foundersGrant()) {
		return nil
	}
	return append(h.lineage(maker), maker)
}

// isCleared holds if a parent of n revokes the first grant of s, and keeps s by way of parents alone.
func (h *History) isCleared(n, s *node) bool {
	if kind := s.Body.Kind(); kind != op.KindGrants && kind != op.KindRevocation {
		return false
	}
	for _, p := range n.parents {
		r, _ := p.Body.(op.Revocation)
		if !slices.Contains(r.Grants, s.Uses[0]) {
			continue
		}
		tips := slices.Clone(r.Cut)
		for _, marked := range n.parents {
			if slices.Contains(r.Marks, marked.Mark()) {
				tips = append(tips, marked.ID)
			}
		}
		for _, tip := range tips {
			for at := h.byID[tip]; at != nil; at = h.byID[at.Prev] {
				if at == s {
					return true
				}
			}
		}
	}
	return false
}

// validNaming is the bound on the branches that an author with an allowance may name.
func (h *History) validNaming(n *node) error {
	isLimited := func(g schema.Held) bool { return n.catalog.HasAllowance(g.Role) }
	if n.catalog.Rules() < 2 || !slices.ContainsFunc(h.held(n), isLimited) {
		return nil
	}
	own := h.namedSuspects(n)
	reached := map[op.ID]bool{}
	for namer := n; namer != nil && len(own) > 0; namer = h.byID[namer.Prev] {
		for _, suspect := range h.namedSuspects(namer) {
			for at := suspect; at != nil; at = h.byID[at.Prev] {
				reached[at.ID] = true
			}
		}
	}
	if slices.ContainsFunc(own, func(s *node) bool { return branches(h.chains[chainOf(s)], reached) > 16 }) {
		return errors.New("its author has named more than sixteen branches of one key")
	}
	return nil
}

// namedSuspects is the parents that n's body names, and their lineages, but for the founders' operations.
func (h *History) namedSuspects(n *node) (suspects []*node) {
	for _, id := range namedBy(n) {
		if p := h.byID[id]; p != h.nodes[0] && !slices.Contains(p.Uses, h.foundersGrant()) {
			suspects = append(append(suspects, p), h.lineage(p)...)
		}
	}
	return suspects
}

// namedBy is the parents that n's body names.
func namedBy(n *node) (named []op.ID) {
	var grants []op.GrantRef
	switch body := n.Body.(type) {
	case op.Revocation:
		grants, named = append(grants, body.Grants...), append(named, body.Cut...)
	case op.Withdrawal:
		named = append(named, body.Revocation)
	case op.Proof:
		grants = append(grants, body.Grant)
	}
	for _, g := range grants {
		named = append(named, g.Op)
	}
	return named
}

func (h *History) isExempt(n, parent *node) bool {
	named := append(namedBy(n), h.nodes[0].ID)
	bearers := slices.DeleteFunc(slices.Clone(n.parents), func(p *node) bool { return p.ID != n.Prev && p.Partition != schema.Root })
	past := closure(bearers)
	marks := func(b *node) bool { return past[b.ID] && slices.Contains(op.MarksOf(b.Body), parent.Mark()) }
	return slices.Contains(named, parent.ID) || slices.Contains(parent.Uses, h.foundersGrant()) ||
		parent.Partition != schema.Root && slices.ContainsFunc(h.barriers, marks)
}

// branches counts those of a chain's operations that are no other's prev, among some
// that are closed under ancestry. Nil stands for all.
func branches(ops []*node, among map[op.ID]bool) int {
	count, continued := 0, map[op.ID]bool{}
	for _, n := range slices.Backward(ops) {
		if among != nil && !among[n.ID] {
			continue
		}
		if !continued[n.ID] {
			count++
		}
		continued[n.Prev] = true
	}
	return count
}
