package schema

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A valid change has a warrant: the first policy that allows it in its own catalog.
// Merging further versions can forbid the change only if one of them drops that
// policy, or gives it a definition that objects. Both tests here look at one version
// alone and merge nothing. They decide no verdict, but say where none can change, and
// so may always err towards true.

// A wording is what one version makes of one policy.
type wording struct {
	dropped bool
	amends  bool // the policy is from the version's past

	digest [32]byte // the same only for definitions that mean the same
	definition
	columns []numberedColumn // those that the definition has by number
}

type numberedColumn struct {
	number int
	id     ColumnID
}

// word records a definition, which is bound to t.
func (c *compiler) word(t *Table, id policyID, d definition) {
	w := &wording{amends: !c.isNew(id), definition: d}
	for _, number := range d.of {
		w.columns = append(w.columns, numberedColumn{number, t.Columns[number].ID})
	}
	for _, p := range slices.Concat(d.using.places, d.check.places) {
		w.columns = append(w.columns, numberedColumn{p.column, t.Columns[p.column].ID})
	}
	b := fmt.Appendln(nil, d.verbs, t.ids(d.of))
	w.digest = sha256.Sum256(d.check.appendMeaning(d.using.appendMeaning(b)))
	c.version.wordings[id], c.defined[id] = w, true
}

// appendMeaning appends the rule's tokens, with what each name stands for.
func (r rule) appendMeaning(b []byte) []byte {
	if r.expr != nil {
		for _, t := range r.tokens {
			b = fmt.Appendf(b, "%d%q", t.kind, t.text)
			if m, ok := r.names[t.at]; ok {
				b = fmt.Append(b, m.column, m.role)
			}
		}
	}
	return append(b, '\n')
}

// Narrows reports whether v may take away anything that the policies of some other
// versions allow. Those must hold the past of each, and come before their ancestors.
func (v *Version) Narrows(others iter.Seq[*Version]) bool {
	for id, w := range v.wordings {
		if !w.amends {
			continue
		}
		// Nothing has replaced the first wording that is met, so changes satisfy it already.
		for other := range others {
			if held := other.wordings[id]; held != nil {
				if !held.dropped && (w.dropped || w.digest != held.digest) {
					return true
				}
				break
			}
		}
	}
	return false
}

// A Warrant is a valid change, and the policy that allows it.
type Warrant struct {
	table  *Table
	policy *Policy // nil for the founders, who need none
	e      evaluator
}

// Warrant finds the policy for a change that is valid under c.
func (c *Catalog) Warrant(ch *op.Change, author op.Key, held []Held) Warrant {
	w := Warrant{e: evaluator{change: ch, author: author, held: held}}
	if t, err := c.tableOf(ch); err == nil && !isFounder(held) {
		w.table, w.policy = t, t.allowing(&w.e)
	}
	return w
}

// Affects reports whether v may take the warrant away.
func (v *Version) Affects(w *Warrant) bool {
	if w.policy == nil {
		return false
	}
	next := v.wordings[w.policy.id]
	return next != nil && (next.dropped || !next.fits(w.table) || next.judge(&w.e) != noObjection)
}

// fits reports whether t numbers the definition's columns as the definition does.
func (w *wording) fits(t *Table) bool {
	for _, c := range w.columns {
		if c.number >= len(t.Columns) || t.Columns[c.number].ID != c.id {
			return false
		}
	}
	return true
}
