package authority

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
)

func TestKeysThatShareAListGetOnlyTheirOwnGrants(t *testing.T) {
	defer func(whole listName) { listMask = whole }(listMask)
	for _, listMask = range []listName{0, 3, listMask} {
		s, random := New(nil), rand.New(rand.NewPCG(1, 2))
		var made []Grant
		for step := range 1000 {
			if random.IntN(20) < len(made) {
				i := random.IntN(len(made))
				s.putGrant(made[i], op.ID{}, false)
				made = slices.Delete(made, i, i+1)
			} else {
				g := Grant{ID: GrantAt(Pos(step+2), 0), Key: op.Key{byte(random.IntN(testKeys))}}
				g.Scope = testScopes[random.IntN(len(testScopes))]
				s.endings.set(g.ID, when(step%3 == 0, leaf(1, new(ending))))
				s.putGrant(g, op.ID{}, true)
				made = append(made, g)
			}
			for k := range byte(testKeys) {
				wantHoldings(t, s, op.Key{k}, made)
			}
		}
	}
}

const testKeys = 4

var testScopes = []string{"north", "south"}

func wantHoldings(t *testing.T, s *State, k op.Key, made []Grant) {
	t.Helper()
	var live, firsts, revoked []GrantID
	firstIn := map[string]GrantID{}
	for _, g := range made {
		switch {
		case g.Key != k:
		case s.endings.get(g.ID) != nil:
			revoked = slices.Insert(revoked, 0, g.ID)
		case firstIn[g.Scope] == 0:
			firstIn[g.Scope], firsts = g.ID, append(firsts, g.ID)
			fallthrough
		default:
			live = append(live, g.ID)
		}
	}
	got := [][]GrantID{slices.Sorted(s.LiveGrants(k)), slices.Sorted(s.LiveScopes(k)), slices.Collect(s.RevokedGrants(k))}
	if want := [][]GrantID{live, firsts, revoked}; !slices.EqualFunc(got, want, slices.Equal) {
		t.Fatalf("the live, first and revoked grants are %v, want %v", got, want)
	}
	for _, scope := range testScopes {
		if got := s.LiveGrantIn(k, scope); got != firstIn[scope] {
			t.Fatalf("the first grant in the %s is %d, want %d", scope, got, firstIn[scope])
		}
	}
}
