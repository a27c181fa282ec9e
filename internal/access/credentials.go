package access

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// This file chooses what a device shows to a peer that does not let it read.

// mostShown leaves a link room for later credentials, since few may be shown before a list starts.
const mostShown = 9

// Credentials has, for each of a few of a key's grants, the operations that show that grant to a peer that holds
// the genesis, in causal order. A founder of the genesis needs none. They include what lifted a revocation (lifted.go),
// and what added a founder (founders.go).
//
// The live grants come first. The ended ones follow, since the peer may know of their reinstatement and not of the grants.
func (j *Judge) Credentials(k op.Key) (credentials [][]Pos) {
	if j.roster.IsFounder(k) {
		added := j.roster.AddedAt(k)
		if added == 0 {
			return nil
		}
		credentials = append(credentials, j.withSuccessions([]Pos{added}))
	}
	for _, id := range j.grantsToShow(k) {
		chain := j.withLifters(id)
		if with := j.withSuccessions(slices.Clone(chain)); len(with) > len(chain) && j.areFewAndSmall(with) {
			chain = with
		}
		credentials = append(credentials, chain)
	}
	return credentials
}

// grantsToShow begins with the earliest live grant, or the earliest that was made in the root, which every peer heeds.
// It takes one for each scope before any further one, and the latest first.
func (j *Judge) grantsToShow(k op.Key) (chosen []authority.GrantID) {
	state := j.roster.Authority()
	live := slices.Sorted(state.LiveGrants(k))
	choose := func(ids ...authority.GrantID) {
		for _, id := range slices.Backward(ids) {
			if len(chosen) < mostShown && id != authority.Founders && !slices.Contains(chosen, id) {
				chosen = append(chosen, id)
			}
		}
	}
	if len(live) > 0 {
		choose(live[max(slices.IndexFunc(live, j.isMadeInRoot), 0)])
	}
	choose(slices.Sorted(state.LiveScopes(k))...)
	choose(live...)
	choose(slices.Sorted(slices.Values(j.roster.EndedGrants(k)))...)
	if len(live) > 0 {
		return chosen // To find its cancelled grants would read all that any thief has made.
	}
	var cancelled []authority.GrantID
	for g := range j.roster.CancelledGrants(k) {
		if cancelled = append(cancelled, g.ID); len(cancelled) == mostShown {
			break
		}
	}
	choose(cancelled...)
	return chosen
}

func (j *Judge) isMadeInRoot(id authority.GrantID) bool {
	g, _ := j.roster.Authority().Grant(id)
	return g.Partition == schema.Root
}

// CredentialsIn is the operations that made a live grant of k's whose scope is a group, or nil. It also
// reports whether the grant was made in the root, where any member can fetch it.
func (j *Judge) CredentialsIn(k op.Key, group string) (_ []Pos, isInRoot bool) {
	id := j.roster.Authority().LiveGrantIn(k, group)
	if id == 0 {
		return nil, false
	}
	return j.roster.Makers(id), j.isMadeInRoot(id)
}

// GroupsGranted is the groups that a key may follow by the log, or by operations that a peer has shown.
// Before the genesis has come nothing can be checked, and the last of those is believed.
func (j *Judge) GroupsGranted(k op.Key, credentials []op.Verified) (groups []string) {
	if len(credentials) == 0 || j.roster.Log().Len() > 0 {
		return j.Access(k, credentials).Groups
	}
	grants, _ := credentials[len(credentials)-1].Op().Body.(op.Grants)
	for _, g := range grants {
		if g.Key == k {
			groups = append(groups, g.Scope)
		}
	}
	return groups
}

// WasEverOut reports whether some peer may take a key for a former member: the key has been retired,
// or one of its grants, or a grant above, has been revoked, even if that no longer stands.
func (j *Judge) WasEverOut(k op.Key) bool {
	grants := slices.Concat(j.grantsToShow(k), j.roster.EndedGrants(k))
	for _, id := range slices.Clone(grants) {
		for _, maker := range j.roster.Makers(id) {
			grants = append(grants, j.roster.Op(maker).Uses...)
		}
	}
	return j.roster.RetiredAt(k) != 0 || slices.ContainsFunc(grants, func(id authority.GrantID) bool { return len(j.revocationsOf(id)) > 0 })
}
