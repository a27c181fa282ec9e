package ledger_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	admission "tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// Admission takes shortcuts: it checks ahead of the log, leaves ordinary parents out, carries spending along
// a chain, and keeps costly operations back. Whichever it takes, each verdict must be the model's.
func TestAdmissionGivesTheModelsVerdictWhateverShortcutItTakes(t *testing.T) {
	for seed := range long.Count[uint64](24, 6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			var h *history
			if seed%3 == 2 {
				h = newHistory(seed, 120)
			} else {
				h = historyOfPuppets(seed, 150)
			}
			for _, saving := range []float64{0, 0.05, 0.3, 1} {
				r := ledgertest.New(t, h.all[0])
				a := admitter{T: t, history: h, r: r, window: admission.New(r.Ledger, signer("self").Key(), r.FS), now: time.Unix(1e9, 0)}
				a.window.Visits = func(v ledger.Valid, _ bool) int {
					if h.chance(0.1) || v.Revises() && h.chance(0.7) {
						return limit.CostlyRows
					}
					return 0
				}
				a.run(pick(h.rng, [][]op.Verified{h.all, shuffled(h.rng, h.all)})[1:], saving)
			}
		})
	}
}

// historyOfPuppets begins with a granter who enrols a puppet on each of many branches. Then keys that seldom fork
// build on anything, so that the parent rule decides about half of the verdicts.
func historyOfPuppets(seed uint64, size int) *history {
	text := strings.NewReplacer("{root}", "", "{partition}", "").Replace(tinySchema)
	genesis := ledgertest.GenesisUnder(1+uint32(seed%2), text, 1, signer(0))
	h := historyFrom(genesis, rand.New(rand.NewPCG(seed, 1)))
	h.signers = []*op.Signer{signer(0)}
	write := func(a *ledgertest.Author, body op.Body, parents int) (made op.Verified, isValid bool) {
		next, chosen := *a, []op.Verified{}
		next.Time = h.rng.Int64N(1000)
		for range parents {
			id := pick(h.rng, []*op.Op{pick(h.rng, h.valid), recent(h.rng, h.valid)}).ID
			chosen = append(chosen, h.all[slices.IndexFunc(h.all, func(v op.Verified) bool { return v.Op().ID == id })])
		}
		made = next.Next(body, chosen...)
		h.try(made)
		if isValid = h.byID[made.Op().ID] != nil; isValid {
			*a = next
		}
		return made, isValid
	}
	enrol := func(by *ledgertest.Author, role string) *ledgertest.Author {
		s := signer(len(h.signers))
		h.signers = append(h.signers, s)
		made, _ := write(by, op.Grants{{Key: s.Key(), Role: role, Scope: "a"}}, 0)
		return &ledgertest.Author{Signer: s, DB: h.db, Uses: []op.GrantRef{ledgertest.Ref(made, 0)}}
	}
	founder := ledgertest.Founder(signer(0), genesis)
	forker := enrol(founder, "lead")
	var writers, puppets []*ledgertest.Author
	for range 7 {
		branch := *forker
		puppets = append(puppets, enrol(&branch, "coordinator"))
		puppets = append(puppets, enrol(puppets[len(puppets)-1], "volunteer"))
		writers = append(writers, enrol(founder, pick(h.rng, []string{"coordinator", "coordinator", "volunteer"})))
	}
	for len(h.valid) < size {
		puppet := pick(h.rng, puppets)
		switch n := h.rng.IntN(100); {
		case n < 8:
			proof, _ := h.proof(puppet.Uses[0], "")
			h.try(proof)
		case n < 10:
			write(founder, op.Revocation{Grants: forker.Uses, Cut: []op.ID{puppet.Uses[0].Op}}, 0)
		case n < 11:
			write(founder, op.Schema{Text: narrow(100 + len(h.valid))}, 1)
		case n < 12:
			write(&ledgertest.Author{Signer: puppet.Signer, DB: h.db, Uses: puppet.Uses}, op.Merge{}, 1)
		case n < 20:
			write(puppet, op.Merge{}, h.rng.IntN(2))
		default:
			write(pick(h.rng, writers), op.Merge{}, 1+h.rng.IntN(3))
		}
	}
	return h
}

// An admitter gives a history to a replica as its peers would.
type admitter struct {
	*testing.T
	*history
	r      *ledgertest.Replica
	window *admission.History
	now    time.Time
}

func (a *admitter) run(ops []op.Verified, saving float64) {
	for _, v := range ops {
		err, refusal := a.admit(v), a.refused[v.Op()]
		if refusal == nil && err != nil || refusal != nil && !errors.Is(err, ledger.ErrInvalid) {
			a.Fatalf("%v %s: the model says %v, and admission %v", v.Op().Body.Kind(), v.Op().ID.Short(), refusal, err)
		}
		if a.chance(saving) {
			a.save()
		}
	}
	must(0, a.window.StageAll())
	a.save()
	for _, v := range ops {
		if isSaved := a.r.Pos(v) != 0; isSaved != (a.refused[v.Op()] == nil) {
			a.Fatalf("%s is saved: %v", v.Op().ID.Short(), isSaved)
		}
	}
}

// admit offers an operation, and does what a replica would to end each delay.
func (a *admitter) admit(v op.Verified) (err error) {
	offer := func() {
		var parents []admission.Index
		for _, id := range v.Op().Parents {
			parents = append(parents, a.window.Find(id))
		}
		_, err = a.window.Admit(a.now, v, parents, admission.Arrival{})
	}
	offer()
	for tries := 0; errors.Is(err, admission.ErrLater) && tries < len(a.all); tries++ {
		a.window.Appending(offer)
		if next, found := a.window.NextCostly(); found && errors.Is(err, admission.ErrLater) {
			must(0, a.window.StageCostly(a.now, next.Op().ID, 0))
		}
		a.save()
	}
	return err
}

// save sometimes fails at first.
func (a *admitter) save() {
	a.now = a.now.Add(time.Second)
	must(0, a.window.Stage(a.now))
	if a.chance(0.03) {
		a.r.Abort()
		a.window.Settle()
		must(0, a.window.StageAll())
	}
	a.r.Save()
	a.window.Settle()
}
