package access

import (
	"bytes"
	"cmp"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/core/value"
)

// mostWeighed bounds the grants in one scope that count towards a clearance, since a thief can give a key millions.
// Those that have been live the longest count, so a flood takes no role away.
const mostWeighed = 1024

// Clearance says which confidential values a key may read. Only the grants in the log count, and no credentials,
// since a peer would not show the revocation of its own role.
func (j *Judge) Clearance(k op.Key) value.Clearance {
	c := value.Clearance{Catalog: j.roster.Saved().Catalog}
	if c.Catalog == nil || !c.Catalog.HasHadConfidential() {
		return value.Clearance{}
	}
	if j.roster.IsFounder(k) {
		c.Held = []schema.Held{{Role: schema.Founder, Scope: schema.EveryScope}}
		return c
	}
	h, state := hearing{Judge: j, key: k}, j.roster.Authority()
	for first := range state.LiveScopes(k) {
		earliest, _ := state.Grant(first)
		weighed := 0
		for id := range state.LiveGrantsIn(k, earliest.Scope) {
			if g, _ := state.Grant(id); h.heeds(g.Partition) && !j.roster.IsTentative(id) && h.overruling(g).since == 0 {
				c.Held = append(c.Held, g.Right())
			}
			if weighed++; weighed == mostWeighed {
				break
			}
		}
	}
	if j.roster.Err() != nil {
		return value.Clearance{}
	}
	slices.SortFunc(c.Held, func(a, b schema.Held) int {
		return cmp.Or(cmp.Compare(a.Scope, b.Scope), bytes.Compare(a.Role[:], b.Role[:]))
	})
	c.Held = slices.Compact(c.Held)
	return c
}
