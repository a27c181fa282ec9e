package schema

import (
	"cmp"
	"slices"
	"sync"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// IsBarrier reports whether v can cancel operations that are concurrent with
// it: it replaces or drops a policy, or is a raise that mends a hole.
func (v *Version) IsBarrier() bool { return v.barrier }

// IsEmpty reports whether v changes nothing, as CREATE TABLE IF NOT EXISTS may not.
func (v *Version) IsEmpty() bool { return len(v.edits) == 0 }

// Permits reports whether a change that is valid under own would still be
// allowed had its author seen v too: it is judged in the merge of own, v and
// v's past.
func (v *Version) Permits(own *Catalog, ch *op.Change, author op.Key, held []Held) bool {
	return v.with(own).Permits(own, ch, author, held)
}

// Permits reports whether c, which has all of own's versions, allows a change
// that is valid under own. A table, role or policy that the other versions never
// heard of counts as it would for a later write, and so does a column that the
// author never heard of, which an insert sets to its default.
//
// Dropping a table or a column cancels nothing, so the change is judged as if
// nothing had been dropped.
func (c *Catalog) Permits(own *Catalog, ch *op.Change, author op.Key, held []Held) bool {
	return c.PermitsGiven(own, ch, author, held, nil)
}

// A Need is a grant that a policy asks for: one of just that role, in a scope that covers this one, or in any.
type Need struct {
	Role       RoleID
	Scope      string
	InAnyScope bool
	Identity   op.Key // that the grant must give its holder, or zero if any will do
}

// PermitsGiven is Permits for an author who may have further grants, too many to list. Meets reports whether one of those meets a need.
func (c *Catalog) PermitsGiven(own *Catalog, ch *op.Change, author op.Key, held []Held, meets func(Need) bool) bool {
	to, moved, err := c.restate(own, ch)
	if err != nil || to == nil {
		return err == nil
	}
	return to.allowsGiven(moved, author, held, meets)
}

// PermitsGiven is to Permits as the catalog's is.
func (v *Version) PermitsGiven(own *Catalog, ch *op.Change, author op.Key, held []Held, meets func(Need) bool) bool {
	return v.with(own).PermitsGiven(own, ch, author, held, meets)
}

// TakesAway reports whether v replaces or drops a policy of its own past, on the table of a change that is valid under own,
// so that this policy does not allow the change. It need not have allowed it before: a concurrent version can widen
// the same policy and drop the others, and a change must satisfy both replacements.
func (v *Version) TakesAway(past, own *Catalog, ch *op.Change, author op.Key, held []Held) bool {
	table, _, _ := past.restate(own, ch)
	if table == nil || isFounder(held) {
		return false
	}
	remaining := v.with(own).policiesAllowing(own, ch, author, held)
	isLost := func(p *Policy) bool { return v.wordings[p.id] != nil && !slices.Contains(remaining, p.id) }
	return slices.ContainsFunc(table.Policies, isLost)
}

func (c *Catalog) policiesAllowing(own *Catalog, ch *op.Change, author op.Key, held []Held) (ids []policyID) {
	to, moved, _ := c.restate(own, ch)
	if to == nil {
		return nil
	}
	for _, p := range to.Policies {
		if why, _ := p.judge(&evaluator{change: moved, author: author, held: held}); why == noObjection {
			ids = append(ids, p.id)
		}
	}
	return ids
}

// restate puts a change that is valid under own in c's terms, as if nothing had been dropped.
// The table is nil if concurrent versions have taken its number.
func (c *Catalog) restate(own *Catalog, ch *op.Change) (*Table, *op.Change, error) {
	if c.hasDropped {
		c = c.withDropped()
	}
	from, err := own.tableOf(ch)
	if err != nil {
		return nil, nil, err
	}
	to := c.TableByID(from.ID)
	if to == nil || slices.EqualFunc(to.Columns, from.Columns, func(a, b *Column) bool { return a.ID == b.ID }) {
		return to, ch, nil
	}
	moved := op.Change{Verb: ch.Verb, Key: ch.Key, Sets: make([]op.Set, len(ch.Sets), len(to.Columns))}
	for i, s := range ch.Sets {
		s.Column = to.ColumnByID(from.Columns[s.Column].ID)
		moved.Sets[i] = s
	}
	if ch.Verb == op.Insert {
		moved.Sets = to.withDefaults(moved.Sets)
	}
	return to, &moved, nil
}

// withDefaults fills in the columns outside the key that sets lacks.
func (t *Table) withDefaults(sets []op.Set) []op.Set {
	given := op.Change{Sets: sets}
	for number, col := range t.Columns {
		if !t.inKey(number) && written(&given, number) == nil {
			sets = append(sets, op.Set{Column: number, Value: col.Default})
		}
	}
	slices.SortFunc(sets, func(a, b op.Set) int { return cmp.Compare(a.Column, b.Column) })
	return sets
}

// A joinCache remembers a version's merges with other catalogs, by their hash.
type joinCache struct {
	mu       sync.Mutex
	catalogs map[[32]byte]*Catalog
}

func (v *Version) with(own *Catalog) *Catalog {
	v.joined.mu.Lock()
	defer v.joined.mu.Unlock()
	c := v.joined.catalogs[own.hash]
	if c == nil {
		if v.joined.catalogs == nil || len(v.joined.catalogs) >= limit.JoinedCatalogs {
			v.joined.catalogs = map[[32]byte]*Catalog{}
		}
		c = Merge(slices.Concat(own.versions, v.past, []*Version{v}))
		v.joined.catalogs[own.hash] = c
	}
	return c
}
