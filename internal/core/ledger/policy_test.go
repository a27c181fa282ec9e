package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// overlapping is a policy that lets any member report on any shelter.
func overlapping(name string) string {
	return "CREATE OR REPLACE POLICY " + name + " ON shelters FOR UPDATE USING (TRUE);"
}

// newConcurrentDrops is a short history in which two policies allow a volunteer's every
// write, and the founder, from several devices, drops each and makes others.
func newConcurrentDrops(seed uint64) *history {
	founder, volunteer := signer("founder"), signer("volunteer")
	genesis := ledgertest.Genesis(examples.Flood+overlapping("x")+overlapping("y"), 1, founder)
	h := historyFrom(genesis, rand.New(rand.NewPCG(seed, 0)))
	founders := op.GrantRef{Op: h.db}
	h.write(founder, founders, op.Grants{{Key: volunteer.Key(), Role: "volunteer", Scope: "a"}})
	grant := h.grants[1]

	script := make([]op.Body, 16)
	copy(script, []op.Body{
		op.Schema{Text: "DROP POLICY x ON shelters"}, op.Schema{Text: "DROP POLICY y ON shelters"},
		op.Schema{Text: pick(h.rng, []string{overlapping("x"), overlapping("z"), overlapping("z") + tighten(9)})},
		op.Revocation{Grants: []op.GrantRef{grant}},
	})
	h.rng.Shuffle(len(script), func(i, j int) { script[i], script[j] = script[j], script[i] })
	for _, body := range script {
		if body == nil {
			h.write(volunteer, grant, report("b", "s", 1))
		} else {
			h.write(founder, founders, body)
		}
	}
	for _, r := range h.where(func(o *op.Op) bool { return o.Body.Kind() == op.KindRevocation }) {
		h.write(founder, founders, op.Withdrawal{Revocation: r.ID})
	}
	return h
}

// write adds an operation that has seen one or two others, if that is valid. The volunteer's
// operations keep to four branches, or it would be suspended.
func (h *history) write(by *op.Signer, use op.GrantRef, body op.Body) {
	d := op.Draft{DB: h.db, Seq: 1, Time: int64(len(h.valid)), Uses: []op.GrantRef{use}, Body: body}
	if own := h.chain(by.Key(), schema.Root); use.Op != h.db && len(own) >= limit.KeyBranches {
		prev := own[len(own)-limit.KeyBranches]
		d.Seq, d.Prev = prev.Seq+1, prev.ID
	}
	for range 1 + h.rng.IntN(2) {
		d.Parents = append(d.Parents, pick(h.rng, h.valid).ID)
	}
	h.try(must(ledgertest.Sign(by, d)))
}

func TestConcurrentPolicyChanges(t *testing.T) { tryHistories(t, newConcurrentDrops) }
func TestRewordedPolicies(t *testing.T)        { tryHistories(t, newPatchwork) }

func tryHistories(t *testing.T, newHistory func(seed uint64) *history) {
	for seed := range uint64(*histories * 3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(seed)
			for _, batch := range []int{1, 4} {
				tr := trial{T: t, history: h, r: ledgertest.New(t), reached: &census{counts: map[string]int{}}, statuses: map[op.ID]authority.Status{}}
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
	h := historyFrom(genesis, rand.New(rand.NewPCG(seed, 1)))
	founders := op.GrantRef{Op: h.db}
	h.write(founder, founders, op.Grants{{Key: volunteer.Key(), Role: "volunteer", Scope: "a"}})
	grant := h.grants[1]
	for len(h.valid) < 50 {
		if h.rng.IntN(5) < 2 {
			h.write(founder, founders, op.Schema{Text: patch(h.rng)})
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
		h.write(volunteer, grant, rows)
	}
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

// A meter counts the bytes that are read from the log itself, and not from its indexes.
type meter struct {
	disk.FS
	bytes int64
}

func (m *meter) Open(name string) (disk.File, error) {
	f, err := m.FS.Open(name)
	if err == nil && name == "ops.log" {
		f = meteredFile{f, m}
	}
	return f, err
}

type meteredFile struct {
	disk.File
	*meter
}

func (f meteredFile) ReadAt(b []byte, offset int64) (int, error) {
	f.bytes += int64(len(b))
	return f.File.ReadAt(b, offset)
}

// Every policy change here is concurrent with 12,000 writes, and with the other changes.
func TestOldPolicyChangesReadOnlyWhatTheyMayAffect(t *testing.T) {
	const changes = 10
	g := newGroup()
	founder := *g.founder
	for range 12_000 {
		g.add(g.volunteer.Next(report("a", "s", 1)))
	}
	saved := g.replica(t)
	size := must(must(saved.FS.Open("ops.log")).Size())
	for _, c := range []struct {
		name         string
		texts        func(i int) []string
		passes, open float64 // the most times that the log may be read
	}{
		{"a policy restated", func(int) []string { return []string{tighten(500)} }, 0.5, 0.5},
		{"a policy that no write had seen", func(i int) []string {
			return []string{overlapping(fmt.Sprint("p", i)), fmt.Sprintf("DROP POLICY p%d ON shelters", i)}
		}, 0.5, 0.5},
		{"a policy narrowed", func(i int) []string { return []string{tighten(100 + i)} }, changes + 1, 2},
	} {
		t.Run(c.name, func(t *testing.T) {
			_, fs := coldLedger(t, saved)
			m := &meter{FS: fs.Crash(nil)}
			log := must(oplog.Open(m, oplog.Options{Inline: true, RecentBytes: 1}))
			defer log.Close()
			l := must(ledger.Open(log, op.ID{}))
			read := func(what string, most float64, do func()) {
				m.bytes = 0
				do()
				if float64(m.bytes) > most*float64(size) {
					t.Errorf("%s read the log %.1f times, want at most %.1f", what, float64(m.bytes)/float64(size), most)
				}
			}
			read("saving them", c.passes, func() {
				for i := range changes {
					branch := founder
					branch.Time += int64(i)
					for _, text := range c.texts(i) {
						must(l.Submit(branch.Next(op.Schema{Text: text})))
						must(l.Commit(1))
					}
				}
			})
			read("a restart", c.open, func() { l = must(ledger.Open(log, op.ID{})) })
			if n := l.Cancelled().Len(); n > 0 {
				t.Errorf("%d operations are cancelled", n)
			}
		})
	}
}

// Two founders' devices each add a column of one name, and restrict it in the same words.
func TestTheSameWordsAboutAnotherColumnNarrowAPolicy(t *testing.T) {
	const (
		column = "ALTER TABLE shelters ADD COLUMN pets INTEGER DEFAULT 0"
		policy = "CREATE OR REPLACE POLICY report ON shelters FOR UPDATE WITH CHECK (pets = 0)"
	)
	g := newGroup()
	other := with(g.founder)
	g.add(g.founder.Next(op.Schema{Text: column}))
	first := g.add(g.founder.Next(op.Schema{Text: policy}))
	g.add(other.Next(op.Merge{})) // so that its column comes second
	second := g.add(other.Next(op.Schema{Text: column}))
	g.add(other.Next(op.Schema{Text: policy}))

	rows := report("a", "s", 1)
	rows[0].Sets = append(rows[0].Sets, op.Set{Column: 10, Value: op.Int(1)})
	g.cancels(t, g.add(g.volunteer.Next(rows, first, second)))
}

// The revoker had not seen the reports, so they are leftovers at the founder, who had.
func TestAPolicySparesTheLeftoversThatItWouldBar(t *testing.T) {
	g := newGroup()
	g.add(g.volunteer.Next(report("a", "1", 400)))
	harmless := g.add(g.volunteer.Next(report("a", "1", 1)))
	revocation := g.add(g.coordinator.Revoke(g.volunteer))
	r := g.replica(t)
	r.Do(g.founder.Signer, op.Schema{Text: tighten(100)})
	if !r.IsLeftover(r.Pos(harmless)) {
		t.Error("the change carries in work that it would not have barred")
	}
	r.Do(g.coordinator.Signer, withdraw(revocation))
	wantCancelled(t, r)
}

func TestSpendingLeavesOutBarredWrites(t *testing.T) {
	g := newGroup()
	r := g.replica(t)
	id := authority.GrantAt(r.Pos(g.last()), 0)
	r.Add(g.founder.Next(op.Schema{Text: tighten(100)}), g.volunteer.Next(report("a", "1", 1)))
	before := r.View().Spent(id)
	r.Add(g.volunteer.Next(report("a", "1", 400)))
	if after := r.View().Spent(id); after != before || before == 0 {
		t.Errorf("the grant had spent %d, and with a barred leftover has spent %d", before, after)
	}
}

// withLeftovers is a replica that holds that many cancelled reports of 400 arrivals, and the revocation that cancels them.
func withLeftovers(t *testing.T, count int) (g *group, r *ledgertest.Replica, revocation op.Verified) {
	g = newGroup()
	g.add(g.founder.Next(op.Schema{Text: "ALTER ROLE volunteer ALLOWANCE 8 MB", Spares: ledgertest.IDs(g.last())}))
	g.add(g.volunteer.Next(op.Merge{}, g.last()))
	for range count {
		g.add(g.volunteer.Next(report("a", "1", 400)))
	}
	revocation = g.add(g.coordinator.Revoke(g.volunteer, g.ops[5]))
	return g, g.replica(t), revocation
}

// offered is the operations that a replica gives its peers.
func offered(r *ledgertest.Replica) []op.Verified {
	return slices.DeleteFunc(r.Ops(), func(v op.Verified) bool { return r.IsLeftover(r.Pos(v)) })
}

func TestAPolicyCarriesInNoneOfWhatItSpares(t *testing.T) {
	g, r, revocation := withLeftovers(t, 3)
	late := ledgertest.New(t, offered(r)...)
	proposal := must(r.Propose(signer("once"), r.Now, op.Schema{Text: tighten(100)}))
	if _, _, err := late.Reviewer().SubmitProposal(must(g.founder.Cosign(proposal)), false); err != nil {
		t.Fatalf("a replica that never had the cancelled work refuses the change: %v", err)
	}
	late.Save()
	late.Do(g.founder.Signer, op.Schema{Text: tighten(50)}) // This one spares it too, without knowing of it.
	r.Add(late.Ops()...)
	if n := r.View().Leftover.Len(); n != 3 {
		t.Errorf("%d of 3 cancelled writes are left out of the history", n)
	}

	r.Do(g.coordinator.Signer, withdraw(revocation))
	(&group{ops: r.Ops()}).cancels(t)
	r.Restart()
	wantCancelled(t, r)
}

func TestAPolicySparesMoreLeftoversThanItCanList(t *testing.T) {
	t.Parallel()
	g, r, revocation := withLeftovers(t, limit.Spares+1)
	r.Do(g.founder.Signer, op.Schema{Text: tighten(100)})
	if n := r.View().Leftover.Len(); n != limit.Spares+1 {
		t.Errorf("%d of %d cancelled writes are left out of the history", n, limit.Spares+1)
	}
	r.Do(g.coordinator.Signer, withdraw(revocation))
	wantCancelled(t, r)
	r.Restart()
	wantCancelled(t, r)
}

// The leftovers are a suspended key's, which no operation could name as a parent.
func TestProposalsSpareMoreLeftoversThanOneCanList(t *testing.T) {
	t.Parallel()
	g, r, revocation := withLeftovers(t, limit.Spares+1)
	last := g.ops[len(g.ops)-2]
	r.Add(branches(g.volunteer, limit.KeyBranches+1)...)
	change := op.Schema{Text: tighten(100)}
	for _, lists := range []int{1, 0} {
		if n := must(r.ListsAhead(change)); n != lists {
			t.Fatalf("%d lists must go ahead of the change, want %d", n, lists)
		}
		proposal := must(g.founder.Cosign(must(r.Propose(signer(fmt.Sprint("once ", lists)), r.Now, change))))
		if _, _, err := r.Reviewer().SubmitProposal(proposal, false); err != nil {
			t.Fatal(err)
		}
		r.Save()
		if isChange := proposal.Op().Body.(op.Schema).Text == change.Text; isChange != (lists == 0) {
			t.Fatalf("with %d lists to go, the proposal has the new policy: %v", lists, isChange)
		}
	}
	r.Do(g.coordinator.Signer, withdraw(revocation))
	r.Add(g.coordinator.Revoke(g.volunteer, last))
	if r.Cancelled().Has(r.Pos(last)) || r.Cancelled().Len() != limit.KeyBranches+1 {
		t.Errorf("%d operations are cancelled, want only the forks", r.Cancelled().Len())
	}
}

// Only the listed writes are spared, and not others that the key signs in their places.
func TestAForkDoesNotPassForASparedWrite(t *testing.T) {
	g, r, revocation := withLeftovers(t, 1)
	r.Do(g.founder.Signer, op.Schema{Text: tighten(100)})
	r.Do(g.coordinator.Signer, withdraw(revocation))
	fork := in(schema.Root, g.volunteer).Next(report("a", "1", 401))
	r.Add(fork)
	wantCancelled(t, r, fork)
}

// A thief who drafts the change lists a forbidden write that it has signed, and means to send later.
func TestAReviewWarnsOfASparedWriteThatTheReplicaLacks(t *testing.T) {
	g := newGroup()
	r := g.replica(t)
	hidden := g.volunteer.Next(report("a", "1", 400))
	proposal := must(r.Propose(signer("once"), r.Now, op.Schema{Text: tighten(100), Spares: []op.ID{hidden.Op().ID}}))
	if must(r.Reviewer().ReviewProposal(proposal)).Warning == "" {
		t.Error("the signers are not warned that the policy lets in a write that they have never seen")
	}

	_, r, _ = withLeftovers(t, 3)
	proposal = must(r.Propose(signer("once"), r.Now, op.Schema{Text: tighten(100)}))
	if warning := must(r.Reviewer().ReviewProposal(proposal)).Warning; warning != "" {
		t.Errorf("a replica that holds all that is spared warns that %s", warning)
	}
}

// The list must outlast a restart, and count in any order of arrival, though another change is concurrent.
func TestASparedWriteMayArriveAtAnyTime(t *testing.T) {
	g := newGroup()
	spared, barred := g.volunteer.Next(report("a", "1", 400)), g.volunteer.Next(report("a", "1", 401))
	other := *g.founder
	g.add(g.founder.Next(op.Schema{Text: tighten(100), Spares: []op.ID{spared.Op().ID}}))
	g.add(other.Next(op.Schema{Text: tighten(450)}))
	r := g.replica(t)
	r.Restart()
	r.Add(spared, barred)
	wantCancelled(t, r, barred)
	g.ops = append(g.ops, spared, barred)
	g.cancels(t, barred)
}

// The second founder hears of the root from a phone of the south, and so lacks a task that the first one's policy has kept.
func TestAPolicyChangeWaitsForWhatTheLastOneKept(t *testing.T) {
	const text = `CREATE ROLE member GRANTED BY founder;
		CREATE TABLE notes (id INT PRIMARY KEY);
		CREATE TABLE tasks (org TEXT, id INT, priority INT, PRIMARY KEY (org, id)) PARTITION BY (org);
		CREATE POLICY n ON notes USING (has_role('member'));
		CREATE POLICY t ON tasks USING (has_role('member', org));`
	const unrelated = `CREATE OR REPLACE POLICY n ON notes USING (has_role('member') AND id > 0)`
	genesis := ledgertest.Genesis(text, 1, signer("founder"))
	founder := ledgertest.Founder(signer("founder"), genesis)
	member, opener := founder.Enrol(signer("member"), "member", "north")
	key, sets := []op.Value{op.Text("north"), op.Int(1)}, []op.Set{{Column: 2, Value: op.Int(9)}}
	task := in("north", member).Next(op.Rows{{Table: 1, Verb: op.Insert, Key: key, Sets: sets}})
	first := ledgertest.New(t, genesis, opener, task)
	tightening := first.Do(founder.Signer, op.Schema{Text: `CREATE OR REPLACE POLICY t ON tasks USING (has_role('member', org)) WITH CHECK (priority < 5)`})

	second := ledgertest.New(t, genesis, opener, tightening)
	_, err := second.Write(founder.Signer, second.Now, op.Schema{Text: unrelated})
	second.Save()
	second.Add(task)
	wantCancelled(t, second)
	wantErr(t, err, schema.ErrConstraint)
	second.Do(founder.Signer, op.Schema{Text: unrelated})
	wantCancelled(t, second)

	// What was given up before the tightening came does not cover it.
	early := ledgertest.New(t, genesis, opener)
	early.WaiveMarks()
	early.Add(tightening)
	_, err = early.Write(founder.Signer, early.Now, op.Schema{Text: unrelated})
	wantErr(t, err, schema.ErrConstraint)

	// If the task is lost for good, one founder says so, and the others need not.
	resigned := ledgertest.New(t, genesis, opener, tightening)
	resigned.WaiveMarks()
	resigned.Do(founder.Signer, op.Schema{Text: unrelated})
	ledgertest.New(t, resigned.Ops()...).Do(founder.Signer, op.Schema{Text: `DROP POLICY n ON notes`})
}

// Two policies allow a report. One founder holds it as a leftover and drops one policy, and another drops the other.
func TestAPolicySparesTheLeftoversThatItCouldBarWithAnother(t *testing.T) {
	for _, drops := range [][2]string{{"report", "other"}, {"other", "report"}} {
		g := newGroup()
		g.add(g.founder.Next(op.Schema{Text: overlapping("other")}))
		written := g.volunteer.Next(report("a", "1", 1), g.last())
		revocation := g.add(g.coordinator.Revoke(g.volunteer))
		holder, other := g.replica(t), g.replica(t)
		holder.Add(written)
		holder.Do(g.founder.Signer, op.Schema{Text: "DROP POLICY " + drops[0] + " ON shelters"})
		holder.Add(other.Do(g.founder.Signer, op.Schema{Text: "DROP POLICY " + drops[1] + " ON shelters"}))
		holder.Do(g.coordinator.Signer, withdraw(revocation))
		wantCancelled(t, holder)
	}
}

// promotedWritesOffline has a volunteer who has been made a coordinator write, while a policy comes to ask for that role.
func promotedWritesOffline(t *testing.T, g *group, promoter *ledgertest.Author) {
	r := g.replica(t)
	before := r.Do(g.volunteer.Signer, report("a", "1", 1))
	promotion := promoter.Next(grant("volunteer", "coordinator", "a"), before)
	r.Add(promotion)
	r.Accept(promotion)
	founder := ledgertest.New(t, r.Ops()...)
	r.Do(g.volunteer.Signer, report("a", "1", 2))
	r.Add(founder.Do(g.founder.Signer, op.Schema{Text: "DROP POLICY report ON shelters"}))
	r.Do(g.volunteer.Signer, report("a", "1", 3))
	wantCancelled(t, r)
}

func TestAPolicyBarsNoWriteThatTheFoundersPromotionAllows(t *testing.T) {
	g := newGroup()
	promotedWritesOffline(t, g, g.founder)
}

func TestAPolicyBarsNoWriteThatALeadsPromotionAllows(t *testing.T) {
	g := newGroup()
	promotedWritesOffline(t, g, g.lead)
}

// One founder folds two policies into the one that did not allow a write. The other holds that write as a leftover, and changes the same policy.
func TestAPolicySparesTheLeftoversThatItsConcurrentWideningWouldAllow(t *testing.T) {
	const text = `CREATE ROLE member GRANTED BY founder;
		CREATE TABLE t (id INT PRIMARY KEY);
		CREATE POLICY low ON t USING (has_role('member') AND id < 5);
		CREATE POLICY high ON t USING (has_role('member') AND id >= 5);`
	for name, change := range map[string]string{
		"tightened": `CREATE OR REPLACE POLICY high ON t USING (has_role('member') AND id >= 6)`,
		"restated":  `CREATE OR REPLACE POLICY high ON t USING (has_role('member') AND id >= 5)`,
		"dropped":   `DROP POLICY high ON t`,
	} {
		t.Run(name, func(t *testing.T) {
			genesis := ledgertest.Genesis(text, 1, signer("founder"))
			founder := ledgertest.Founder(signer("founder"), genesis)
			member, enrolment := founder.Enrol(signer("member"), "member", "*")
			write := member.Next(op.Rows{{Table: 0, Verb: op.Insert, Key: []op.Value{op.Int(1)}}})
			revocation := founder.Revoke(member)
			holder, other := ledgertest.New(t, genesis, enrolment, write, revocation), ledgertest.New(t, genesis, enrolment, revocation)
			holder.Do(founder.Signer, op.Schema{Text: change})
			holder.Add(other.Do(founder.Signer, op.Schema{Text: `CREATE OR REPLACE POLICY high ON t USING (has_role('member')); DROP POLICY low ON t`}))
			holder.Do(founder.Signer, withdraw(revocation))
			wantCancelled(t, holder)
		})
	}
}
