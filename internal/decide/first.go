package decide

import (
	"context"

	"tidewatch.example/tidewatch/internal/core/decided"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// Before a group's first term there is nobody whom two superiors must both ask. So one device has the right to make the first appointment.
// That is the device that opened the group with its first grant, until it hands the right on by making another a superior of just that group.
// Both acts are the opener's own, so no two devices believe at once that they have the right. Any other superior must force the appointment.

// checkFirst refuses a first appointment that another device may have made too.
func (h *handover) checkFirst(ctx context.Context, g *group, latest *replica.Snapshot) error {
	if len(g.terms) > 0 {
		return nil
	}
	if own, err := holdingOf(ctx, latest, h.layout, h.key, h.Group); err != nil || own.wider == "" {
		return err // The policies refuse a device that is no superior.
	}
	first := firstAppointer(latest, h.layout, h.Group)
	switch {
	case first == h.key:
	case h.Force:
		h.warn("if another device has made a first appointment too, the answers of one will change")
	default:
		return refusal("the group's first appointment is for key %s to make, and that device may have done so. "+
			"Run appoint there, or force the appointment once you know that nobody has made one", first.Short())
	}
	return nil
}

// firstAppointer is the device that may make a group's first appointment. For a group that has no grant, that is the first founder who is not retired.
func firstAppointer(s *replica.Snapshot, l *decided.Layout, group string) op.Key {
	view := s.View()
	founders := view.Catalog.Founders()
	deciding, _ := view.Catalog.Role(l.Role)
	var opener op.Key
	var isOpenedJointly bool // by several founders, of whom any may submit a proposal
	for g := range view.Grants() {
		if g.Scope != group || g.Key == (op.Key{}) { // The founders' own grant has no key.
			continue
		}
		isJoint := founders.Threshold > 1 && view.IsFounders(g.Local.Pos())
		if opener == (op.Key{}) {
			opener, isOpenedJointly = g.Granter, isJoint
		}
		switch role, _ := view.Catalog.Role(g.Role); {
		case role == deciding && !isOpenedJointly && view.Catalog.Partitioned():
			// Whoever made this grant, the opener may have appointed next. A later superior's grant is in the root, so it can arrive before that term.
			return opener
		case isJoint != isOpenedJointly, !isJoint && g.Granter != opener:
		case view.Catalog.Outranks(role, deciding):
			return g.Key
		}
	}
	if opener != (op.Key{}) {
		return opener
	}
	if author := s.Log().KeyOf(s.Log().Entry(1).Author); founders.Has(author) {
		return author
	}
	return founders.Keys[0]
}
