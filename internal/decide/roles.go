package decide

import (
	"context"
	"slices"

	"tidewatch.example/tidewatch/internal/core/decided"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// A seat is one of the two jobs of a term.
type seat struct {
	title string
	key   op.Key
}

func seatsOf(decider, witness op.Key) []seat {
	return []seat{{"decider", decider}, {"witness", witness}}
}

// A holding says by which live grants a device may write a group's decided tables.
type holding struct {
	// hasOwn says that one is of just that role and group. A handover can revoke that one, and harm nothing else.
	hasOwn bool
	// wider describes another, or is empty.
	wider string
	// isShutOut says that the device has had a grant, and has no live one of any role in the group. The device may be a thief's.
	isShutOut bool
	isFounder bool // who can act alone
	// granters lists the keys that have given the device any grant.
	granters []op.Key
}

func (h holding) isEnough() bool { return h.hasOwn || h.wider != "" }

// A heldGrant is a row of tidewatch_grants.
type heldGrant struct {
	id          op.ID
	role, scope string
	granter     op.Key
	isLive      bool
}

func grantsOf(ctx context.Context, s *replica.Snapshot, device op.Key) (grants []heldGrant, _ error) {
	found, _, err := s.Query(ctx, statement(`SELECT id, role, scope, status, granted_by FROM tidewatch_grants WHERE key = ?`, device))
	for _, each := range found.Rows {
		g := heldGrant{role: each[1].Text(), scope: each[2].Text(), isLive: each[3].Text() == "live"}
		g.granter, _ = op.ParseKey(each[4].Text()) // The view has only keys there.
		if err := g.id.UnmarshalText([]byte(each[0].Text())); err != nil {
			return nil, err
		}
		grants = append(grants, g)
	}
	return grants, err
}

func holdingOf(ctx context.Context, s *replica.Snapshot, l *decided.Layout, device op.Key, group string) (holding, error) {
	grants, err := grantsOf(ctx, s, device)
	return holdingBy(grants, s, l, device, group), err
}

func holdingBy(grants []heldGrant, s *replica.Snapshot, l *decided.Layout, device op.Key, group string) (h holding) {
	catalog := s.View().Catalog
	if slices.Contains(catalog.Founders().Keys, device) && catalog.Founders().Threshold == 1 {
		h.wider, h.isFounder = "a founder", true
	}
	deciding, _ := catalog.Role(l.Role)
	var hasEnded, isMember bool
	for _, g := range grants {
		role, _ := catalog.Role(g.role)
		h.granters = append(h.granters, g.granter)
		isMember = isMember || g.isLive && (catalog.Covers(g.scope, group) || !catalog.Partitioned())
		switch {
		case !g.isLive:
			hasEnded = true
		case role == deciding && g.scope == group:
			h.hasOwn = true
		case (role == deciding || catalog.Outranks(role, deciding)) && catalog.Covers(g.scope, group):
			h.wider = g.role + " in " + g.scope
		}
	}
	h.isShutOut = hasEnded && !isMember && !h.isEnough()
	return h
}
