package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/authority"
	"tidewatch.example/tidewatch/internal/ledger/ledgertest"
	"tidewatch.example/tidewatch/internal/op"
)

// overlapping is a policy that lets any member report on any shelter.
func overlapping(name string) string {
	return "CREATE OR REPLACE POLICY " + name + " ON shelters FOR UPDATE USING (TRUE);"
}

// newRivalry is a short history in which two policies allow a volunteer's every
// write, and the founder, from several devices, drops each and makes others.
func newRivalry(seed uint64) *history {
	founder, volunteer := signer("founder"), signer("volunteer")
	genesis := ledgertest.Genesis(examples.Flood+overlapping("x")+overlapping("y"), 1, founder)
	h := &history{oracle: newOracle(genesis.Op()), rng: rand.New(rand.NewPCG(seed, 0)), valid: []op.Verified{genesis}}
	write := func(by *op.Signer, use op.GrantRef, body op.Body) {
		d := op.Draft{DB: h.db, Seq: 1, Time: int64(len(h.valid)), Uses: []op.GrantRef{use}, Body: body}
		for range 1 + h.rng.IntN(2) {
			d.Parents = append(d.Parents, pick(h.rng, h.valid).Op().ID)
		}
		if v, err := by.Sign(d); err != nil {
			panic(err)
		} else if h.add(v.Op()) {
			h.valid = append(h.valid, v)
		}
	}
	founders := op.GrantRef{Op: h.db}
	write(founder, founders, op.Grants{{Key: volunteer.Key(), Role: "volunteer", Scope: "a"}})
	grant := ledgertest.Ref(h.valid[1], 0)

	script := make([]op.Body, 16)
	copy(script, []op.Body{
		op.Schema{Text: "DROP POLICY x ON shelters"}, op.Schema{Text: "DROP POLICY y ON shelters"},
		op.Schema{Text: pick(h.rng, []string{overlapping("x"), overlapping("z"), overlapping("z") + tighten(9)})},
		op.Revocation{Grants: []op.GrantRef{grant}},
	})
	h.rng.Shuffle(len(script), func(i, j int) { script[i], script[j] = script[j], script[i] })
	for _, body := range script {
		if body == nil {
			write(volunteer, grant, report("b", "s", 1))
		} else {
			write(founder, founders, body)
		}
	}
	for _, id := range h.where(func(o *op.Op) bool { return o.Body.Kind() == op.KindRevocation }) {
		write(founder, founders, op.Withdrawal{Revocation: id})
	}
	h.all = slices.Clone(h.valid)
	return h
}

func TestRivalPolicyChanges(t *testing.T) {
	for seed := range uint64(*histories * 3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := newRivalry(seed)
			for _, batch := range []int{1, 4} {
				tr := trial{T: t, history: h, r: ledgertest.New(t), statuses: map[op.ID]authority.Status{}}
				tr.run(shuffled(h.rng, h.all), batch)
			}
		})
	}
}
