package access_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// addFounder has a founder add another, and retire some.
func (g *group) addFounder(by *ledgertest.Author, name string, retire ...op.Key) *ledgertest.Author {
	g.add(by.Next(op.Schema{Text: schema.Succession{Add: []op.Key{signer(name).Key()}, Retire: retire}.Text()}, g.last()))
	return &ledgertest.Author{Signer: signer(name), DB: by.DB, Uses: by.Uses}
}

func firstCredentials(r *ledgertest.Replica, k op.Key) (shown []op.Verified) {
	if chains := r.Readers.Credentials(k); len(chains) > 0 {
		for _, p := range chains[0] {
			shown = append(shown, r.Get(p))
		}
	}
	return shown
}

func TestAnAddedFounderAndItsGranteesShowTheSuccessionsThatTheyRestOn(t *testing.T) {
	g := newGroup()
	peer, apart := g.replica(t), &group{ops: g.ops[:1:1]}
	apart.addFounder(new(*g.founder), "rival", g.founder.Key())
	third := g.addFounder(g.addFounder(g.founder, "second"), "third")
	g.add(third.Next(grant("recruit", "lead", "b"), g.last()))
	own := g.replica(t)

	for _, name := range []string{"second", "third", "recruit"} {
		k := signer(name).Key()
		if a := peer.Access(k, firstCredentials(own, k)...); !a.Member {
			t.Errorf("%s is refused: %s", name, a.Reason)
		}
		if peer.Access(signer("stranger").Key(), firstCredentials(own, k)...).Member {
			t.Errorf("a stranger reads by the credentials of %s", name)
		}
	}
	peer.Add(apart.last())
	for _, name := range []string{"second", "third", "recruit"} {
		if k := signer(name).Key(); peer.Access(k, firstCredentials(own, k)...).Member {
			t.Errorf("%s reads on the word of a founder who is known to be retired", name)
		}
	}
}
