package ledger_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

func handOver(from op.Key, to string) op.Schema {
	return op.Schema{Text: schema.Succession{Retire: []op.Key{from}, Add: []op.Key{signer(to).Key()}}.Text()}
}

// retireFounder has the founder hand over to an heir. It returns the founder's chain as it was before that.
func (g *group) retireFounder() (earlier *ledgertest.Author) {
	earlier = with(g.founder)
	g.add(g.founder.Next(handOver(g.founder.Key(), "heir"), g.last()))
	return earlier
}

func (g *group) heir() *ledgertest.Author {
	return &ledgertest.Author{Signer: signer("heir"), DB: g.founder.DB, Uses: g.founder.Uses}
}

// holdBackPolicy adds a policy change after its signer's retirement. It forbids a report from before the retirement, and one from after.
func (g *group) holdBackPolicy() (held op.Verified, reports []op.Verified) {
	held = with(g.founder).Next(op.Schema{Text: tighten(100)}, g.last())
	before := g.add(g.volunteer.Next(report("a", "gym", 400)))
	g.retireFounder()
	after := g.add(g.volunteer.Next(report("a", "gym", 400), g.last()))
	return g.add(held), []op.Verified{before, after}
}

func TestAPolicyThatIsHeldBackPastItsSignersRetirementCancelsNothing(t *testing.T) {
	g := newGroup()
	held, reports := g.holdBackPolicy()
	g.cancels(t)
	g.add(g.heir().Next(handOver(signer("heir").Key(), "next heir"), held, reports[1]))
	g.cancels(t)
}

// Such a write is listed as a conflict, so every replica must be offered it.
func TestAWriteThatAnOldRetiredFoundersPolicyCancelsIsOnlyBarred(t *testing.T) {
	g := newGroupUnder(2)
	held := with(g.founder).Next(op.Schema{Text: tighten(100)}, g.last())
	g.retireFounder()
	g.add(g.heir().Next(op.Schema{Text: schema.RaiseText(4)}, g.last()))
	crowd := g.add(g.volunteer.Next(report("a", "gym", 400), g.last()))
	g.add(held)
	wantOnlyBarred(t, g.replica(t), crowd)
}

func TestASuccessionUnderRules2DisarmsNothing(t *testing.T) {
	g := newGroupUnder(2)
	held, reports := g.holdBackPolicy()
	g.cancels(t, reports...)
	g.add(g.heir().Next(op.Schema{Text: schema.RaiseText(3)}, held, reports[1]))
	g.cancels(t, reports...)
}

func TestADisarmedPolicyIsReportedUntilItIsStatedAgain(t *testing.T) {
	g := newGroup()
	held, reports := g.holdBackPolicy()
	if change, _ := g.replica(t).Roster().DisarmedPolicy(); change != held.Op().ID {
		t.Errorf("the disarmed change is %s", change.Short())
	}
	g.add(g.heir().Next(op.Schema{Text: tighten(100)}, held, reports[1]))
	g.cancels(t, g.add(g.volunteer.Next(report("a", "gym", 400))))
	if _, found := g.replica(t).Roster().DisarmedPolicy(); found {
		t.Error("it is still reported")
	}
}

func TestASuccessionThatIsHeldBackDisarmsNothingBeforeOrAfterItsRival(t *testing.T) {
	g := newGroup()
	held := with(g.founder).Next(handOver(g.founder.Key(), "thief"))
	g.add(g.founder.Next(op.Schema{Text: tighten(300)}))
	g.retireFounder()
	succession := g.last()
	g.add(held)
	large := g.add(g.volunteer.Next(report("a", "gym", 400)))
	g.cancels(t, large)
	g.add(g.heir().Next(op.Schema{Text: tighten(100)}, succession))
	g.cancels(t, large, g.add(g.volunteer.Next(report("a", "gym", 200))))
}

// addFoundersAct adds a policy change or a succession, on a recent past. The first founder stays, and retires the others.
func (h *history) addFoundersAct() {
	text := pick(h.rng, []string{narrow(100), narrow(300), narrow(500), "DROP POLICY manage ON reports", "DROP POLICY manage ON sites"})
	if h.chance(0.5) {
		s := schema.Succession{Add: []op.Key{ledgertest.Signer("heir", h.rng.IntN(40)).Key()}}
		if h.chance(0.8) {
			s.Retire = []op.Key{ledgertest.Signer("cofounder", h.rng.IntN(cofounders)).Key()}
		}
		text = s.Text()
	}
	own := recent(h.rng, h.chain(h.signers[0].Key(), schema.Root))
	h.try(must(ledgertest.Sign(h.signers[0], op.Draft{
		DB: h.db, Seq: own.Seq + 1, Prev: own.ID, Parents: []op.ID{recent(h.rng, h.valid).ID}, Uses: h.grants[:1],
		Body: op.Schema{Text: text, Marks: h.marks(schema.Root, nil)},
	})))
}

const cofounders = 6

func TestSuccessionsAmongPolicyChangesAgreeWithTheModel(t *testing.T) {
	reached := &census{counts: map[string]int{}}
	t.Cleanup(func() {
		if t.Log(reached.counts); reached.counts["a disarmed change"] == 0 && *histories >= 32 {
			t.Error("no history reached a disarmed change")
		}
	})
	var others []*op.Signer
	for i := range cofounders {
		others = append(others, ledgertest.Signer("cofounder", i))
	}
	for seed := range uint64(*histories) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(seed, 30, others...)
			for size := 30; size < 90; size += 4 + int(seed%5)*2 {
				h.growTo(size)
				h.addFoundersAct()
			}
			for _, batch := range []int{1, 8} {
				tr := trial{T: t, history: h, r: ledgertest.New(t), reached: reached, speculates: seed%4 < 2, statuses: map[op.ID]authority.Status{}}
				tr.run(shuffled(h.rng, h.all), batch)
			}
		})
	}
}
