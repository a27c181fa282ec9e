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
}

func (h holding) isEnough() bool { return h.hasOwn || h.wider != "" }

func holdingOf(ctx context.Context, s *replica.Snapshot, l *decided.Layout, device op.Key, group string) (h holding, _ error) {
	catalog := s.View().Catalog
	if slices.Contains(catalog.Founders().Keys, device) && catalog.Founders().Threshold == 1 {
		h.wider = "a founder"
	}
	deciding, _ := catalog.Role(l.Role)
	grants, _, err := s.Query(ctx, statement(`SELECT DISTINCT role, scope FROM tidewatch_grants WHERE key = ? AND status = 'live'`, device))
	for _, grant := range grants.Rows {
		role, _ := catalog.Role(grant[0].Text())
		switch scope := grant[1].Text(); {
		case role == deciding && scope == group:
			h.hasOwn = true
		case (role == deciding || catalog.Outranks(role, deciding)) && catalog.Covers(scope, group):
			h.wider = grant[0].Text() + " in " + scope
		}
	}
	return h, err
}
