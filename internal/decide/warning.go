package decide

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/apitype"
)

// mostWarnedSeats bounds a warning, since the end of one lead can unseat the deciders of many groups.
const mostWarnedSeats = 3

// WarnOfUnseating says which deciders and witnesses would lose their role if some grants changed so. It is empty if none would.
func (s *Service) WarnOfUnseating(ctx context.Context, changed []apitype.GrantState) (string, error) {
	latest := s.host.Latest()
	defer latest.Release()
	l := s.layoutOf(latest)
	if l == nil || len(changed) == 0 {
		return "", nil
	}
	const latestTerms = `SELECT {group}, decider, witness FROM terms t WHERE term = (SELECT max(term) FROM terms WHERE {group} = t.{group}) ORDER BY 1`
	terms, _, err := latest.Query(ctx, statement(l.SQL(latestTerms)))
	if err != nil {
		return "", err
	}
	catalog := latest.View().Catalog
	deciding, _ := catalog.Role(l.Role)
	ending := map[string][]string{} // the scopes in which each key loses the role
	for _, g := range changed {
		role, _ := catalog.Role(g.Role)
		if (g.Status == "revoked" || g.Status == "cancelled") && (role == deciding || catalog.Outranks(role, deciding)) {
			ending[g.Key.String()] = append(ending[g.Key.String()], g.Scope)
		}
	}
	var lost []string
	for _, row := range terms.Rows {
		group := row[0].Text()
		for i, title := range []string{"decider", "witness"} {
			if slices.ContainsFunc(ending[row[1+i].Text()], func(scope string) bool { return catalog.Covers(scope, group) }) {
				lost = append(lost, fmt.Sprintf("the %s of %q", title, group))
			}
		}
	}
	if len(lost) == 0 {
		return "", nil
	}
	if more := len(lost) - mostWarnedSeats; more > 0 {
		lost = append(lost[:mostWarnedSeats], fmt.Sprintf("%d more", more))
	}
	return "this unseats " + strings.Join(lost, " and ") + ", so calls there stay pending until you appoint another, and answers that have not reached this device may change. " +
		"Unless the device is stolen, appoint first", nil
}
