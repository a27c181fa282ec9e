package ledger_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/model"
)

// tinySchema has allowances that a short history can spend, and roles that form a diamond.
const tinySchema = `
	CREATE ROLE steward GRANTED BY founder;
	CREATE ROLE lead GRANTED BY steward;
	CREATE ROLE auditor GRANTED BY steward;
	CREATE ROLE coordinator GRANTED BY lead, auditor ALLOWANCE 90 KB{root};
	CREATE ROLE volunteer GRANTED BY coordinator ALLOWANCE 2 KB;
	CREATE TABLE sites (org TEXT PRIMARY KEY, size INTEGER);
	CREATE TABLE reports (org TEXT PRIMARY KEY REFERENCES sites ON DELETE CASCADE, count COUNTER){partition};
	CREATE POLICY manage ON sites USING (has_role('coordinator', org));
	CREATE POLICY manage ON reports USING (has_role('lead', org));
	CREATE POLICY report ON reports FOR UPDATE USING (has_role('volunteer', org)) WITH CHECK (count < 500);`

// A history is random operations, most of them valid, by authors who fork and
// who see only part of what the others did. The model sorts the generator's guesses.
type history struct {
	model.History
	rng        *rand.Rand
	db         op.ID
	partitions []string
	toppingUp  float64 // the chance that an operation tops up a grant
	forking    float64 // the chance that an operation opens a branch, for a key that forks much

	signers []*op.Signer  // The first is the founder, and the last two fork much.
	all     []op.Verified // the invalid ones too, which have no children
	valid   []*op.Op
	refused map[*op.Op]error
	byID    map[op.ID]*op.Op
	grants  []op.GrantRef
}

func pick[T any](rng *rand.Rand, s []T) T { return s[rng.IntN(len(s))] }

// recent favours the end of s.
func recent[T any](rng *rand.Rand, s []T) T {
	return s[len(s)-1-min(int(rng.ExpFloat64()*3), len(s)-1)]
}

func (h *history) chance(p float64) bool { return h.rng.Float64() < p }

// newHistory makes a partitioned database if the seed is odd.
func newHistory(seed uint64, size int, cofounders ...*op.Signer) *history {
	return newHistoryUnder(limit.Rules, seed, size, cofounders...)
}

func newHistoryUnder(rules uint32, seed uint64, size int, cofounders ...*op.Signer) *history {
	rng, partitions := rand.New(rand.NewPCG(seed, 0)), []string{schema.Root}
	clauses := strings.NewReplacer("{root}", "", "{partition}", "")
	if seed%2 == 1 {
		partitions = []string{schema.Root, "a", "a", "b"}[:2+rng.IntN(3)]
		clauses = strings.NewReplacer("{root}", ", 40 KB IN ROOT", "{partition}", " PARTITION BY (org)")
	}
	h := historyFrom(ledgertest.GenesisUnder(rules, clauses.Replace(tinySchema), 1, slices.Concat([]*op.Signer{ledgertest.Signer(0)}, cofounders)...), rng)
	h.partitions, h.forking = partitions, pick(rng, []float64{0.1, 0.6})
	for i := range 4 + h.rng.IntN(3) {
		h.signers = append(h.signers, ledgertest.Signer(i))
	}
	h.growTo(size)
	return h
}

func (h *history) growTo(size int) {
	for len(h.valid) < size {
		if v, ok := h.draw(); ok {
			h.try(v)
		}
	}
}

func historyFrom(genesis op.Verified, rng *rand.Rand) *history {
	h := &history{rng: rng, db: genesis.Op().ID, refused: map[*op.Op]error{}, byID: map[op.ID]*op.Op{}}
	h.grants = []op.GrantRef{{Op: h.db}}
	h.try(genesis)
	return h
}

func (h *history) try(v op.Verified) {
	o := v.Op()
	if h.byID[o.ID] != nil {
		return
	}
	if err := h.Add(o); err != nil {
		if !errors.Is(err, model.ErrInvalid) {
			panic(err)
		}
		// Most guesses are wrong in dull ways, and each that is kept costs a check in every order.
		isRare := strings.Contains(err.Error(), "branches") || strings.Contains(err.Error(), "overspends")
		if h.chance(0.1) || isRare && h.chance(0.5) {
			h.all, h.refused[o] = append(h.all, v), err
		}
		return
	}
	h.all, h.valid, h.byID[o.ID] = append(h.all, v), append(h.valid, o), o
	grants, _ := o.Body.(op.Grants)
	for i := range grants {
		h.grants = append(h.grants, ledgertest.Ref(v, i))
	}
}

func (h *history) holder(g op.GrantRef) op.Key {
	if g.Op == h.db {
		return h.valid[0].Author
	}
	return h.byID[g.Op].Body.(op.Grants)[g.Index].Key
}

func (h *history) where(test func(*op.Op) bool) []*op.Op {
	return slices.DeleteFunc(slices.Clone(h.valid), func(o *op.Op) bool { return !test(o) })
}

func (h *history) chain(k op.Key, partition string) []*op.Op {
	return h.where(func(o *op.Op) bool { return o.Author == k && o.Partition == partition })
}

func (h *history) draw() (op.Verified, bool) {
	rng := h.rng
	use := pick(rng, h.grants)
	if h.chance(0.1) {
		use = h.grants[0]
	} else if last := recent(rng, h.valid); h.chance(0.4) && len(last.Uses) > 0 {
		use = last.Uses[0]
	}
	partition := pick(rng, h.partitions)
	if use.Op != h.db && h.chance(0.01) {
		return h.proof(use, partition)
	}
	author := h.holder(use)
	who := slices.IndexFunc(h.signers, func(s *op.Signer) bool { return s.Key() == author })
	d := op.Draft{DB: h.db, Partition: partition, Seq: 1, Time: rng.Int64N(1000), Uses: []op.GrantRef{use}}
	for range 2 {
		if g := pick(rng, h.grants); h.chance(0.3) && h.holder(g) == author || h.chance(0.005) {
			d.Uses = append(d.Uses, g)
		}
	}
	if own := h.chain(author, partition); len(own) > 0 {
		prev := own[len(own)-1]
		if h.chance(0.05) || who >= len(h.signers)-2 && h.chance(h.forking) {
			prev = recent(rng, append([]*op.Op{{}}, own...))
		}
		d.Prev, d.Seq = prev.ID, prev.Seq+1
	}
	if h.chance(0.01) {
		d.Prev, d.Seq = pick(rng, h.valid).ID, 2+rng.Uint32N(3)
	}
	near := h.where(func(o *op.Op) bool { return o.Partition == schema.Root || o.Partition == partition || h.chance(0.01) })
	for range pick(rng, []int{0, 1, 1, 2, 2, 8}) {
		d.Parents = append(d.Parents, recent(rng, near).ID)
	}
	d.Body = h.body(partition, use.Op == h.db)
	v, err := ledgertest.Sign(h.signers[who], d)
	return v, err == nil
}

// proof has a key sign five branches that it shows to nobody else.
func (h *history) proof(g op.GrantRef, partition string) (op.Verified, bool) {
	key := h.holder(g)
	s := h.signers[slices.IndexFunc(h.signers, func(s *op.Signer) bool { return s.Key() == key })]
	var evidence []op.SignedHeader
	for i := range int64(5) {
		v := must(ledgertest.Sign(s, op.Draft{DB: h.db, Partition: partition, Seq: 1, Time: i, Uses: []op.GrantRef{g}}))
		evidence = append(evidence, v.Op().SignedHeader())
	}
	proof := must(op.NewProof(g, h.byID[g.Op].Header(), evidence))
	ledgertest.Know(proof)
	return must(op.Verify(proof)), true
}

func (h *history) body(partition string, founder bool) op.Body {
	if h.toppingUp > 0 && h.chance(h.toppingUp) && len(h.grants) > 1 {
		return h.topUp()
	}
	rng := h.rng
	scope := partition
	if partition == schema.Root || h.chance(0.02) {
		scope = pick(rng, []string{"a", "a", "a", "b", "*", "*"})
	}
	revocations := h.where(func(o *op.Op) bool { return o.Body.Kind() == op.KindRevocation })
	switch n := rng.IntN(100); {
	case n < 20 && founder || n < 1:
		return op.Schema{Marks: h.marks(partition, nil), Spares: h.spares(), Text: pick(rng, []string{
			narrow(100), narrow(300), narrow(500), "DROP POLICY manage ON reports", "DROP POLICY manage ON sites",
			"CREATE ROLE helper GRANTED BY volunteer ALLOWANCE 1 KB", "CREATE ROLE helper GRANTED BY lead",
			"ALTER TABLE reports ADD COLUMN pets INTEGER DEFAULT 0", "ALTER ROLE volunteer ALLOWANCE 3 KB",
		})}
	case n < 28 && len(h.grants) < 6+len(h.valid)/8:
		var grants op.Grants
		for range 1 + rng.IntN(2) {
			role := pick(rng, []string{"steward", "lead", "lead", "auditor", "coordinator", "coordinator", "volunteer", "volunteer", "helper", "founder"})
			grants = append(grants, op.Grant{Key: pick(rng, h.signers).Key(), Role: role, Scope: scope})
		}
		return grants
	case n < 45:
		return h.revocation(partition)
	case n < 55 && len(revocations) > 0:
		return op.Withdrawal{Revocation: pick(rng, revocations).ID}
	case n < 56:
		return op.Withdrawal{Revocation: pick(rng, h.valid).ID}
	case n < 66:
		return op.Merge{}
	case n < 72:
		return op.Rows{{Verb: op.Insert, Key: []op.Value{op.Text(scope)}, Sets: []op.Set{{Column: 1}}}}
	}
	report := op.Change{Table: 1, Verb: op.Update, Key: []op.Value{op.Text(scope)}}
	report.Sets = []op.Set{{Column: 1, Add: true, Value: op.Int(rng.Int64N(550))}}
	if h.chance(0.2) {
		report.References = []op.Seen{op.MakeSeen(op.Dot{Depth: rng.Uint32N(uint32(len(h.valid)/3 + 1))})}
	}
	return op.Rows{report}
}

func (h *history) revocation(partition string) (r op.Revocation) {
	rng := h.rng
	for range 1 + rng.IntN(5)/4 {
		g := pick(rng, h.grants)
		if used := pick(rng, h.valid).Uses; len(used) > 0 && used[0].Op != h.db {
			g = used[0]
		}
		key := h.holder(g)
		r.Grants, r.Marks = append(r.Grants, g), append(r.Marks, h.marks(partition, &key)...)
		if own := h.chain(key, partition); len(own) > 0 {
			for range pick(rng, []int{0, 1, 1, 2, 7}) {
				r.Cut = append(r.Cut, recent(rng, own).ID)
			}
		}
	}
	if h.chance(0.03) {
		r.Cut = append(r.Cut, pick(rng, h.valid).ID)
	}
	return r
}

// marks picks some for an operation in that partition, of one key's operations or of anyone's.
// Some of them will never come.
func (h *history) marks(partition string, key *op.Key) (marks []op.Mark) {
	ops := h.where(func(o *op.Op) bool { return o.Partition != schema.Root && (key == nil || o.Author == *key) })
	if partition != schema.Root || len(ops) == 0 {
		return nil
	}
	for range pick(h.rng, []int{0, 1, 2, 3, 7}) {
		m := recent(h.rng, ops).Mark()
		if h.chance(0.15) {
			m.Seq += h.rng.Uint32N(4)
			m.ID[0] += byte(h.rng.IntN(2))
		}
		marks = append(marks, m)
	}
	return marks
}

// spares is a third of the row changes so far, and half of the grants. It draws no random number, so a seed keeps its choices.
func (h *history) spares() (ids []op.ID) {
	for i, o := range h.where(func(o *op.Op) bool { return o.Body.Kind() == op.KindRows }) {
		if (i+len(h.valid))%3 == 0 {
			ids = append(ids, o.ID)
		}
	}
	for i, o := range h.where(func(o *op.Op) bool { return o.Body.Kind() == op.KindGrants }) {
		if (i+len(h.valid))%2 == 0 {
			ids = append(ids, o.ID)
		}
	}
	return ids
}

func narrow(most int) string {
	return fmt.Sprintf("CREATE OR REPLACE POLICY report ON reports FOR UPDATE USING (has_role('volunteer', org)) WITH CHECK (count < %d)", most)
}

// shuffled returns ops in a random causal order. They must be in one already.
func shuffled(rng *rand.Rand, ops []op.Verified) []op.Verified {
	var order []op.Verified
	done, left := map[op.ID]bool{}, slices.Clone(ops)
	for len(left) > 0 {
		i := rng.IntN(len(left))
		if !slices.ContainsFunc(left[i].Op().Parents, func(id op.ID) bool { return !done[id] }) {
			done[left[i].Op().ID], order = true, append(order, left[i])
			left = slices.Delete(left, i, i+1)
		}
	}
	return order
}
