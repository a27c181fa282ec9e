package ledger_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/model"
)

// Random keys sign successions and grants on random pasts. The ledger must judge each as the model
// does, must want every valid one, and must never blame a relay of one, whatever it holds so far. It must know
// when a copy is unwanted only for its seal, since anyone can spoil that.
func TestSuccessionsAgreeWithTheModel(t *testing.T) {
	var keys []*op.Signer
	for i := range 8 {
		keys = append(keys, ledgertest.Signer("founder", i))
	}
	successions, byNewcomers, refused := 0, 0, 0
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		someKeys := func(n int) (chosen []op.Key) {
			for _, i := range random.Perm(len(keys))[:n] {
				chosen = append(chosen, keys[i].Key())
			}
			return chosen
		}
		genesis := ledgertest.Genesis(examples.Flood, 1+random.IntN(2), keys[:3]...)
		first := ledgertest.Founder(keys[0], genesis)
		r, behind, slow := ledgertest.New(t, genesis), ledgertest.New(t, genesis), must(model.Of([]*op.Op{genesis.Op()}))
		held := []op.Verified{genesis}
		for n := range 400 {
			var body op.Body = op.Grants{{Key: ledgertest.Signer("lead", n).Key(), Role: "lead", Scope: "a"}}
			if random.IntN(4) > 0 {
				body = op.Schema{Text: schema.Succession{Retire: someKeys(random.IntN(2)), Add: someKeys(1)}.Text()}
			}
			author := ledgertest.Author{Signer: ledgertest.Signer("once", n), DB: first.DB, Uses: first.Uses}
			v := author.Next(body, held[random.IntN(len(held))], held[random.IntN(len(held))])
			signers := random.Perm(len(keys))[:1+random.IntN(2)]
			for _, i := range signers {
				v = must(keys[i].Cosign(v))
			}
			isWanted, blame := r.Wanted(v.Op()), r.CheckSigners(v.Op())
			if !isWanted && blame == nil {
				t.Fatalf("seed %d: a copy with a wrong seal would be set aside, in the place of the true one", seed)
			}
			if err := behind.CheckSigners(v.Op()); !errors.Is(err, ledger.ErrSignersInDoubt) {
				blame = errors.Join(blame, err)
			}
			_, err := r.Submit(v)
			if verdict := slow.Add(v.Op()); (err == nil) != (verdict == nil) || err != nil && !errors.Is(err, ledger.ErrInvalid) {
				t.Fatalf("seed %d: the ledger says %v, and the model %v", seed, err, verdict)
			}
			if err != nil {
				refused++
				continue
			}
			if !isWanted || blame != nil {
				t.Fatalf("seed %d: a valid operation is wanted: %v, and blamed for: %v", seed, isWanted, blame)
			}
			r.Save()
			ledgertest.Know(v.Op())
			held = append(held, v)
			if v.Op().Body.Kind() == op.KindSchema {
				successions++
			}
			if slices.Max(signers) >= 3 {
				byNewcomers++
			}
		}
		r.Restart()
		founders := r.Catalog().Founders()
		for _, k := range keys {
			if r.Membership(k.Key()).Member != founders.Has(k.Key()) {
				t.Fatalf("seed %d: key %s has %+v among %+v", seed, k.Key().Short(), r.Membership(k.Key()), founders)
			}
		}
	}
	if min(successions, byNewcomers, refused) < 100 {
		t.Errorf("only %d successions, %d operations by new founders and %d refusals were tried", successions, byNewcomers, refused)
	}
}
