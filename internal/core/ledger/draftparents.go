package ledger

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// This file tells an author which parents the rules ask for, besides the heads.

// WithKeepers is some parents, and the keepers that they need. It may return the same slice.
func (desk Desk) WithKeepers(parents []Pos) []Pos {
	l := desk.l
	if l.forks.flagged.Len() == 0 {
		return parents
	}
	set := parentSet{l: l}
	for _, p := range parents {
		set.add(p)
	}
	return set.added
}

// Fitting is how many of the first heads fit in some room, together with their keepers.
func (desk Desk) Fitting(heads []Pos, room int) int {
	l := desk.l
	if l.forks.flagged.Len() == 0 {
		return min(len(heads), room)
	}
	set := parentSet{l: l}
	for i, p := range heads {
		set.add(p)
		if len(set.added) > room {
			return i
		}
	}
	return len(heads)
}

// MentionedBy is the parents that a draft has whatever the heads are, but for its prev: those that
// its grants and its body mention, those that opened the groups of its new grants, and their keepers.
func (desk Desk) MentionedBy(d *op.Draft) (parents []Pos) {
	l := desk.l
	for _, id := range d.AllParents() {
		parents = append(parents, l.find(id))
	}
	needKeepers := desk.openersOfScopes(d)
	parents = append(parents, needKeepers...)
	if l.forks.flagged.Len() == 0 {
		return parents
	}
	for _, ref := range d.Uses {
		needKeepers = append(needKeepers, l.find(ref.Op))
	}
	grants, _ := d.Body.(op.Grants)
	for _, maker := range grants.BaseMakers() {
		needKeepers = append(needKeepers, l.find(maker))
	}
	parents = slices.Concat(parents, desk.WithKeepers(needKeepers))
	slices.Sort(parents)
	return slices.Compact(parents)
}

// openersOfScopes is the parents that show the groups of a draft's new grants to be open, so that the membership counter pays.
// Only a granter for every group needs any.
func (desk Desk) openersOfScopes(d *op.Draft) (parents []Pos) {
	l := desk.l
	c := l.catalog()
	grants, _ := d.Body.(op.Grants)
	if len(grants) == 0 || d.Partition != schema.Root || !hasMembershipInRoot(c) {
		return nil
	}
	var used []authority.Grant
	for _, ref := range d.Uses {
		g, _ := l.grantByRef(ref)
		used = append(used, g)
	}
	made, _ := grantsMade(c, grants, 0, d.Partition) // The draft has been checked.
	scopes := scopesBeyond(used, made)
	if len(scopes) == 0 || !anyHasAllowance(c, used) {
		return nil
	}
	for scope, opener := range l.authority.Openers() {
		if scopes[scope] {
			parents = append(parents, opener)
		}
	}
	slices.Sort(parents)
	return slices.Compact(parents)
}

// OpenerFor is the parent that checkOpened asks of the first operation of a chain, beside those that
// it has, or zero if it needs none.
func (desk Desk) OpenerFor(d *op.Draft, parents []Pos) Pos {
	l := desk.l
	usesRoving := slices.ContainsFunc(d.Uses, func(ref op.GrantRef) bool {
		g, ok := l.grantByRef(ref)
		return ok && isRoving(l.catalog(), g)
	})
	if d.Partition == schema.Root || !usesRoving || l.anyIsWorkIn(d.Partition, parents) {
		return 0
	}
	return l.authority.Openers()[d.Partition]
}

// OpenersKeepers is how many keepers may come with the opener that takes the place of a draft's prev.
func (desk Desk) OpenersKeepers(k op.Key, d *op.Draft) int {
	l := desk.l
	if l.forks.flagged.Len() == 0 || desk.Own().Tip(k, d.Partition) != 0 {
		return 0
	}
	opener := desk.OpenerFor(d, nil)
	if opener == 0 {
		return 0
	}
	return len(desk.WithKeepers([]Pos{opener})) - 1
}

// SomeHeads chooses at most room parents for a proposal whose effect does not depend on them.
// It takes the schema's versions, which the body may need, and then the latest heads. It leaves
// out those that would break the parent rule unless some other were named too.
func (desk Desk) SomeHeads(heads []Pos, room int) []Pos {
	l := desk.l
	heads = slices.DeleteFunc(heads, func(p Pos) bool { return len(l.suspectsAt(p)) > 0 })
	for _, change := range l.source.schemas.all {
		if !slices.Contains(l.source.schemas.unknown, change.pos) {
			heads = append(heads, change.pos)
		}
	}
	return heads[max(len(heads)-max(room, 0), 0):]
}
