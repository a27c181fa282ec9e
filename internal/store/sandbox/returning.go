package sandbox

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A schema change that loosens a filter brings back the rows that it hid, and their children, but only once
// it is saved. A transaction's own tables lack them. So from that change on, nothing in it may depend on rows.

// A ReturnCheck finds out whether a transaction has missed rows that it brings back.
type ReturnCheck struct {
	// Base is the schema that the transaction began with.
	Base *schema.Catalog
	// Conflicts visits the rows of a table that do not show as they were written, under that schema.
	Conflicts func([]*schema.Table, func(*schema.Table, merge.Conflict) bool) error
}

// Transaction fails if a statement or a schema change of the open transaction has missed such rows.
func (r ReturnCheck) Transaction(s *Scratch) error {
	for _, catalog := range s.ranUnder {
		if err := r.refuse(catalog, nil); err != nil {
			return err
		}
	}
	current := r.Base
	for _, step := range s.done {
		if err := r.Change(current, step.Catalog); err != nil {
			return err
		}
		current = step.Catalog
	}
	return nil
}

// Statement fails if a statement that ran next in the open transaction would miss such rows.
func (r ReturnCheck) Statement(s *Scratch) error { return r.refuse(s.catalog, nil) }

// Change fails if one schema change depends on rows, and it or an earlier one brings some back.
func (r ReturnCheck) Change(current, next *schema.Catalog) error {
	dependsOnRows := false
	var reworded [][16]byte
	for _, old := range current.Tables {
		t := next.TableByID(old.ID)
		if t == nil {
			continue
		}
		dependsOnRows = dependsOnRows || len(old.DroppedConstraints(next))+len(uniquesOverRows(old, t))+len(t.NewRisks(old)) > 0
		for _, wording := range t.Rewordings(old) {
			reworded = append(reworded, wording.Check)
		}
	}
	if !dependsOnRows && len(reworded) == 0 {
		return nil
	}
	if err := r.refuse(current, nil); err != nil {
		return err
	}
	// The new wordings that bring a row back have been put to it. Any other has missed it.
	return r.refuse(next, func(failed [][16]byte) bool {
		return !dependsOnRows && !slices.ContainsFunc(reworded, func(check [16]byte) bool { return !slices.Contains(failed, check) })
	})
}

// refuse fails if a later catalog lets go of a row that filters hid. IsHarmless, unless it
// is nil, may excuse a row, given the rules of those filters.
func (r ReturnCheck) refuse(later *schema.Catalog, isHarmless func(failed [][16]byte) bool) error {
	for _, t := range r.Base.Tables {
		next := later.TableByID(t.ID)
		if next == nil || !t.LosesFilter(next) {
			continue
		}
		missed := false
		err := r.Conflicts([]*schema.Table{t}, func(_ *schema.Table, c merge.Conflict) bool {
			failed := t.Releases(next, c.Values)
			missed = len(failed) > 0 && (isHarmless == nil || !isHarmless(failed))
			return !missed
		})
		if err != nil {
			return err
		}
		if missed {
			return fmt.Errorf("%w: this schema change brings back hidden rows of %s, which the statements that go with it have not seen; "+
				"loosen or drop one CHECK at a time, in a transaction or a migration of its own", ErrSyntax, t.Name)
		}
	}
	return nil
}

// noteRun records that a client's statement reads or writes rows under the present schema.
func (s *Scratch) noteRun() {
	if s.catalog != s.version.Catalog && !slices.Contains(s.ranUnder, s.catalog) {
		s.ranUnder = append(s.ranUnder, s.catalog)
	}
}

// MayMissRows reports whether a statement would read or write rows under a schema that has lost a
// filter, and that ReturnCheck.Statement has not passed yet.
func (s *Scratch) MayMissRows(sql string) bool {
	if s.usable() != nil || s.catalog == s.version.Catalog || slices.Contains(s.ranUnder, s.catalog) {
		return false
	}
	if kind := KindOf(sql); kind != Read && kind != Write || asksForOutline(s.catalog, sql) {
		return false
	}
	return slices.ContainsFunc(s.version.Catalog.Tables, func(t *schema.Table) bool {
		next := s.catalog.TableByID(t.ID)
		return next != nil && t.LosesFilter(next)
	})
}
