package authority

import (
	"hash/maphash"
	"iter"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// This file finds a key's grants. Every phone has the grants of every group, so each key is stored
// once, in State.grants. The lists here go by short hashes. Keys whose hashes are equal share a
// list, and its readers pass over the grants of the others.

// holdings lists the grants that are made, by their keys. The live ones are listed by scope, so
// what a key may read is found in full, however many grants a thief has given it in one scope.
type holdings struct {
	live   grantLists // those that no revocation ends, by key and scope
	firsts grantLists // the first of those for each scope, by key
	ended  grantLists // the others, by key
	// These have those of the others that were made in groups, as only rules 1 have it.
	lost      grantLists // by key and group
	firstLost grantLists // the first of those for each group, by key
}

// A listName is the hash of a key and a scope. The scope is empty for a list that has all of them.
type listName uint64

// listSeed is secret, so that a peer cannot choose keys that share a list. No result depends on it.
var listSeed = maphash.MakeSeed()

// listMask has the bits that a listName keeps. Only a test clears any.
var listMask = ^listName(0)

func listOf(k op.Key, scope string) listName {
	type holding struct {
		key   op.Key
		scope string
	}
	return listName(maphash.Comparable(listSeed, holding{k, scope})) & listMask
}

// putHolding adds a grant to the live ones, or removes it. It must be in State.grants.
func (s *State) putHolding(g Grant, live bool) {
	s.putByScope(&s.holdings.live, &s.holdings.firsts, g, live)
}

// putByScope adds a grant to lists by key and scope, or removes it, and keeps the lists of their first grants up to date.
func (s *State) putByScope(all, firsts *grantLists, g Grant, present bool) {
	before := s.firstIn(all, g.Key, g.Scope)
	all.put(listOf(g.Key, g.Scope), g.ID, present)
	if before != 0 && before != g.ID {
		return
	}
	firsts.put(listOf(g.Key, ""), g.ID, present)
	if present {
		return
	}
	if next := s.firstIn(all, g.Key, g.Scope); next != 0 {
		firsts.put(listOf(g.Key, ""), next, true)
	}
}

func (s *State) firstIn(lists *grantLists, k op.Key, scope string) GrantID {
	first := lists.first.get(listOf(k, scope))
	for id := first; id != 0; id = lists.next(id, first) {
		if s.isFor(id, k, scope) {
			return id
		}
	}
	return 0
}

// putEnded adds a grant to the revoked ones, or removes it.
func (s *State) putEnded(g Grant, ended bool) {
	s.holdings.ended.put(listOf(g.Key, ""), g.ID, ended)
	if g.Partition != schema.Root {
		s.putByScope(&s.holdings.lost, &s.holdings.firstLost, g, ended)
	}
}

// LostGroups yields, for each group in which grants to a key were made and revoked, the last of those to be revoked.
func (s *State) LostGroups(k op.Key) iter.Seq[GrantID] {
	return func(yield func(GrantID) bool) {
		for first := range s.firstsOf(&s.holdings.firstLost, k) {
			g, _ := s.Grant(first)
			last := s.holdings.lost.around(first).before
			for !s.isFor(last, k, g.Scope) {
				last = s.holdings.lost.around(last).before
			}
			if !yield(last) {
				return
			}
		}
	}
}

// LiveGrants yields a key's grants that are neither revoked nor cancelled, in no particular order.
func (s *State) LiveGrants(k op.Key) iter.Seq[GrantID] {
	return func(yield func(GrantID) bool) {
		for first := range s.LiveScopes(k) {
			g, _ := s.Grant(first)
			for id := range s.LiveGrantsIn(k, g.Scope) {
				if !yield(id) {
					return
				}
			}
		}
	}
}

// LiveGrantsIn yields a key's live grants with just that scope, from the one that has been live the longest.
func (s *State) LiveGrantsIn(k op.Key, scope string) iter.Seq[GrantID] {
	return func(yield func(GrantID) bool) {
		first := s.holdings.live.first.get(listOf(k, scope))
		for id := first; id != 0; id = s.holdings.live.next(id, first) {
			if s.isFor(id, k, scope) && !yield(id) {
				return
			}
		}
	}
}

// LiveGrantIn is the first of LiveGrantsIn, or zero.
func (s *State) LiveGrantIn(k op.Key, scope string) GrantID {
	return s.firstIn(&s.holdings.live, k, scope)
}

func (s *State) isFor(id GrantID, k op.Key, scope string) bool {
	g, _ := s.Grant(id)
	return g.Key == k && g.Scope == scope
}

// LiveScopes yields the LiveGrantIn of each scope in which a key has one, in no particular order.
func (s *State) LiveScopes(k op.Key) iter.Seq[GrantID] { return s.firstsOf(&s.holdings.firsts, k) }

func (s *State) firstsOf(firsts *grantLists, k op.Key) iter.Seq[GrantID] {
	return func(yield func(GrantID) bool) {
		first := firsts.first.get(listOf(k, ""))
		for id := first; id != 0; id = firsts.next(id, first) {
			if s.grants.get(id).key == k && !yield(id) {
				return
			}
		}
	}
}

// RevokedGrants yields a key's revoked grants, the last to be revoked first.
func (s *State) RevokedGrants(k op.Key) iter.Seq[GrantID] {
	return func(yield func(GrantID) bool) {
		first := s.holdings.ended.first.get(listOf(k, ""))
		for id := first; id != 0; {
			id = s.holdings.ended.around(id).before
			if s.grants.get(id).key == k && !yield(id) || id == first {
				return
			}
		}
	}
}

// A grantLists keeps lists of grants, in the order in which they were added.
// Each is a doubly linked ring, so that a key with a million grants loses one in constant time.
type grantLists struct {
	first table[listName, GrantID]
	links table[GrantID, neighbours] // A grant that is alone in its list has no entry.
}

type neighbours struct{ before, after GrantID }

func (l *grantLists) around(g GrantID) neighbours {
	if n := l.links.get(g); n.before != 0 {
		return n
	}
	return neighbours{g, g}
}

func (l *grantLists) link(g GrantID, n neighbours) { l.links.set(g, when(n != neighbours{g, g}, n)) }

// join makes two grants neighbours.
func (l *grantLists) join(before, after GrantID) {
	l.link(before, neighbours{l.around(before).before, after})
	l.link(after, neighbours{before, l.around(after).after})
}

// put adds a grant that is not in a list, or removes one that is.
func (l *grantLists) put(name listName, g GrantID, present bool) {
	switch first, n := l.first.get(name), l.around(g); {
	case first == 0 || first == g && n.after == g:
		l.first.set(name, when(present, g))
	case present:
		l.join(l.around(first).before, g)
		l.join(g, first)
	default:
		l.join(n.before, n.after)
		l.link(g, neighbours{g, g})
		if first == g {
			l.first.set(name, n.after)
		}
	}
}

// next is the grant after g in a list that begins with first, or zero at its end.
func (l *grantLists) next(g, first GrantID) GrantID {
	after := l.links.get(g).after
	return when(after != first, after)
}
