package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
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
	founders := op.GrantRef{Op: h.db}
	h.try(founder, founders, op.Grants{{Key: volunteer.Key(), Role: "volunteer", Scope: "a"}})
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
			h.try(volunteer, grant, report("b", "s", 1))
		} else {
			h.try(founder, founders, body)
		}
	}
	for _, id := range h.where(func(o *op.Op) bool { return o.Body.Kind() == op.KindRevocation }) {
		h.try(founder, founders, op.Withdrawal{Revocation: id})
	}
	h.all = slices.Clone(h.valid)
	return h
}

// try adds an operation that has seen one or two others, if that is valid.
func (h *history) try(by *op.Signer, use op.GrantRef, body op.Body) {
	d := op.Draft{DB: h.db, Seq: 1, Time: int64(len(h.valid)), Uses: []op.GrantRef{use}, Body: body}
	for range 1 + h.rng.IntN(2) {
		d.Parents = append(d.Parents, pick(h.rng, h.valid).Op().ID)
	}
	if v := must(ledgertest.Sign(by, d)); h.add(v.Op()) {
		h.valid = append(h.valid, v)
	}
}

func TestRivalPolicyChanges(t *testing.T) { tryHistories(t, newRivalry) }
func TestRewordedPolicies(t *testing.T)   { tryHistories(t, newPatchwork) }

func tryHistories(t *testing.T, newHistory func(seed uint64) *history) {
	for seed := range uint64(*histories * 3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(seed)
			for _, batch := range []int{1, 4} {
				tr := trial{T: t, history: h, r: ledgertest.New(t), statuses: map[op.ID]authority.Status{}}
				tr.run(shuffled(h.rng, h.all), batch)
			}
		})
	}
}

// newPatchwork is a history in which the founder, from several devices, rewords a few
// policies in a few ways. Some wordings repeat, and some read columns that concurrent
// changes number differently. Volunteers write under whatever they have seen.
func newPatchwork(seed uint64) *history {
	founder, volunteer := signer("founder"), signer("volunteer")
	genesis := ledgertest.Genesis(examples.Flood, 1, founder)
	h := &history{oracle: newOracle(genesis.Op()), rng: rand.New(rand.NewPCG(seed, 1)), valid: []op.Verified{genesis}}
	founders := op.GrantRef{Op: h.db}
	h.try(founder, founders, op.Grants{{Key: volunteer.Key(), Role: "volunteer", Scope: "a"}})
	grant := ledgertest.Ref(h.valid[1], 0)
	for len(h.valid) < 50 {
		if h.rng.IntN(5) < 2 {
			h.try(founder, founders, op.Schema{Text: patch(h.rng)})
			continue
		}
		var rows op.Rows
		for i := range 1 + h.rng.IntN(2) {
			ch := report(pick(h.rng, []string{"a", "a", "b"}), fmt.Sprint(i), 1+h.rng.Int64N(4))[0]
			if h.rng.IntN(2) == 0 {
				ch.Sets = append(ch.Sets, op.Set{Column: 9 + h.rng.IntN(2), Value: op.Int(h.rng.Int64N(2))})
			}
			rows = append(rows, ch)
		}
		h.try(volunteer, grant, rows)
	}
	h.all = slices.Clone(h.valid)
	return h
}

func patch(rng *rand.Rand) string {
	name, column := pick(rng, []string{"report", "report", "x"}), pick(rng, []string{"pets", "cots"})
	switch rng.IntN(8) {
	case 0, 1:
		return "ALTER TABLE shelters ADD COLUMN " + column + " INTEGER DEFAULT 0"
	case 2:
		return "DROP POLICY " + name + " ON shelters"
	}
	return "CREATE OR REPLACE POLICY " + name + " ON shelters FOR " + pick(rng, []string{
		"UPDATE USING (TRUE)", "DELETE USING (TRUE)", "UPDATE OF occupancy USING (TRUE)", "UPDATE OF occupancy, " + column + " USING (TRUE)",
		"UPDATE USING (org = 'a')", "UPDATE USING (org = 'b')",
		"UPDATE WITH CHECK (occupancy < 3)", "UPDATE WITH CHECK (occupancy > 1)", "UPDATE WITH CHECK (" + column + " = 0)",
	})
}
