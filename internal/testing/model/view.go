package model

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A View is the operations of one version, judged by the barriers of another.
type View struct {
	Catalog   *schema.Catalog
	Live      map[op.ID]bool // each of the version's operations is in this,
	Cancelled map[op.ID]bool // or in this
	Grants    []op.GrantRef  // the live ones, the founders' too, ascending
	Proofs    []op.ID        // the live ones that are hashed, ascending
	Lapsed    map[op.ID]bool // the live operations that are not in force
	Tables    []*Table       // as in Catalog

	database *database
	history  *History
	verdicts *judge
}

// A Table is what SELECT * shows, in the order of the primary key.
type Table struct {
	Name    string
	Columns []string
	Rows    [][]op.Value
	Hidden  int // rows that exist, and that a foreign key hides
}

// Current is the view of everything, judged by everything. The history must
// not be empty.
func (h *History) Current() *View { return h.View(nil, nil) }

// View is view(at, from). Each version is given by operations that stand for
// themselves and their ancestors; none stands for the whole history.
func (h *History) View(at, from []op.ID) *View {
	atHeads, fromHeads := h.nodes, h.nodes
	if len(at) > 0 {
		atHeads = h.lookup(at)
	}
	if len(from) > 0 {
		fromHeads = h.lookup(from)
	}
	v := &View{Catalog: h.catalog(barriersOf(atHeads)), Lapsed: map[op.ID]bool{}, Live: map[op.ID]bool{}, Cancelled: map[op.ID]bool{}}
	j, shown := h.judge(barriersOf(fromHeads), closure(slices.Concat(atHeads, fromHeads))), closure(atHeads)
	var live, barred []*node
	for _, n := range h.nodes {
		if shown[n.ID] && j.isOnlyBarred(n) {
			barred = append(barred, n)
		}
		if shown[n.ID] && j.live(n) {
			live, v.Live[n.ID] = append(live, n), true
		} else if shown[n.ID] {
			v.Cancelled[n.ID] = true
		}
	}
	for _, n := range live {
		if !j.inForce(n) {
			v.Lapsed[n.ID] = true
		}
		if proof, isProof := n.Body.(op.Proof); isProof && h.isHashed(proof, n.Partition) {
			v.Proofs = append(v.Proofs, n.ID)
		}
	}
	slices.SortFunc(v.Proofs, op.ID.Compare)
	v.Grants = liveGrants(j, live)
	v.database, v.history, v.verdicts = fold(v.Catalog, live, barred, h.findVain(slices.DeleteFunc(slices.Clone(h.nodes), func(n *node) bool { return !shown[n.ID] }), live)), h, j
	v.Tables = v.database.tables()
	return v
}

// isHashed holds for every proof but one in a group against a grant for every group.
func (h *History) isHashed(proof op.Proof, partition string) bool {
	accused := h.byID[proof.Grant.Op].Body.(op.Grants)[proof.Grant.Index]
	return partition == schema.Root || accused.Scope != schema.EveryScope
}

// Leftovers is the operations that are outside their partitions' histories, and the heads of
// those histories, in the order added.
func (h *History) Leftovers() (leftovers map[op.ID]bool, heads []op.ID) {
	j := h.judge(barriersOf(h.nodes), closure(h.nodes))
	leftovers = map[op.ID]bool{}
	hasChild := map[op.ID]bool{}
	for _, n := range slices.Backward(h.nodes) {
		if !hasChild[n.ID] && !j.wanted(n) {
			leftovers[n.ID] = true
			continue
		}
		if !hasChild[n.ID] {
			heads = append(heads, n.ID)
		}
		for _, p := range n.parents {
			hasChild[p.ID] = hasChild[p.ID] || p.Partition == n.Partition
		}
	}
	slices.Reverse(heads)
	return leftovers, heads
}

// Cost is an operation's cost.
func (h *History) Cost(id op.ID) uint64 { return cost(h.byID[id]) }

func liveGrants(j *judge, live []*node) []op.GrantRef {
	refs := []op.GrantRef{j.h.foundersGrant()}
	for _, n := range live {
		grants, _ := n.Body.(op.Grants)
		for i := range grants {
			if ref := (op.GrantRef{Op: n.ID, Index: uint32(i)}); j.usable(ref) {
				refs = append(refs, ref)
			}
		}
	}
	slices.SortFunc(refs, op.GrantRef.Compare)
	return refs
}

// String spells out all that the state hash covers: two views have equal
// strings exactly when they must have equal hashes.
func (v *View) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "schema %x\n", v.Catalog.Hash())
	for _, g := range v.Grants {
		fmt.Fprintf(&b, "grant %s/%d\n", g.Op, g.Index)
	}
	for _, id := range v.Proofs {
		fmt.Fprintf(&b, "proof %s\n", id)
	}
	for _, t := range v.Tables {
		b.WriteString(t.String())
	}
	return b.String()
}

// String is a heading, then a line for each row, with the type of each value.
func (t *Table) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "table %q %q\n", t.Name, t.Columns)
	for _, row := range t.Rows {
		b.WriteString(spell(row))
		b.WriteByte('\n')
	}
	return b.String()
}

// spell gives different values different spellings.
func spell(values []op.Value) string {
	var b strings.Builder
	for _, v := range values {
		switch v.Type() {
		case op.TypeNull:
			b.WriteString(" NULL")
		case op.TypeInt:
			fmt.Fprintf(&b, " %d", v.Int())
		case op.TypeReal:
			fmt.Fprintf(&b, " real(%v)", v.Real())
		case op.TypeText:
			fmt.Fprintf(&b, " %q", v.Text())
		case op.TypeBlob:
			fmt.Fprintf(&b, " x'%x'", v.Text())
		}
	}
	return b.String()
}

// compareValues orders two values of one type as SQL does.
func compareValues(a, b op.Value) int {
	switch a.Type() {
	case op.TypeInt:
		return cmp.Compare(a.Int(), b.Int())
	case op.TypeReal:
		return cmp.Compare(a.Real(), b.Real())
	}
	return strings.Compare(a.Text(), b.Text())
}
