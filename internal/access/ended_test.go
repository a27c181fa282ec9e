package access_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// A dismissal is a history in which a lead has revoked a coordinator.
type dismissal struct {
	*ledgertest.Replica
	founder, lead, other, coordinator *ledgertest.Author
	revocation                        op.Verified
}

func newDismissal(t *testing.T) *dismissal {
	genesis := ledgertest.Genesis(examples.FloodGroups, 1, ledgertest.Signer("founder"))
	d := &dismissal{Replica: ledgertest.New(t, genesis), founder: ledgertest.Founder(ledgertest.Signer("founder"), genesis)}
	enrol := func(name, role string) *ledgertest.Author {
		author, granted := d.founder.Enrol(ledgertest.Signer(name), role, "north")
		d.Add(granted)
		return author
	}
	d.lead, d.other, d.coordinator = enrol("lead", "lead"), enrol("other", "lead"), enrol("coordinator", "coordinator")
	d.revocation = d.add(d.lead.Revoke(d.coordinator))
	return d
}

func (d *dismissal) add(v op.Verified) op.Verified {
	d.Add(v)
	return v
}

func (d *dismissal) withdraw(by *ledgertest.Author, revocation op.Verified) op.Verified {
	return d.add(by.Next(op.Withdrawal{Revocation: revocation.Op().ID}))
}

// Each story returns the operation since which the coordinator has been no member, without a break.
func TestAFormerMemberReadsOnlyToWhereItLastCeasedToBeOne(t *testing.T) {
	for name, story := range map[string]func(d *dismissal) op.Verified{
		"its only revocation is in force again": func(d *dismissal) op.Verified {
			d.withdraw(d.other, d.revocation)
			return d.add(d.founder.Revoke(d.other))
		},
		"a second revocation stood while the first was withdrawn": func(d *dismissal) op.Verified {
			d.add(d.founder.Revoke(d.coordinator))
			d.withdraw(d.other, d.revocation)
			d.add(d.founder.Revoke(d.other))
			return d.revocation
		},
		"a second revocation stood while the first was cancelled": func(d *dismissal) op.Verified {
			d.add(d.founder.Revoke(d.coordinator))
			d.withdraw(d.founder, d.add(d.founder.Revoke(d.lead)))
			return d.revocation
		},
		"a second revocation stood while the first was cancelled by someone who had not seen it": func(d *dismissal) op.Verified {
			steward, granted := d.founder.Enrol(ledgertest.Signer("steward"), "steward", "*")
			d.add(granted)
			d.add(d.founder.Revoke(d.coordinator))
			d.withdraw(steward, d.add(steward.Revoke(d.lead)))
			return d.revocation
		},
		"the first revocation becomes a leftover": func(d *dismissal) op.Verified {
			d.add(d.founder.Next(op.Merge{}))
			d.add(d.founder.Revoke(d.coordinator))
			d.add(d.founder.Revoke(d.lead))
			return d.revocation
		},
		"the first revoker is suspended": func(d *dismissal) op.Verified {
			d.add(d.founder.Next(op.Merge{}, d.revocation))
			d.add(d.founder.Revoke(d.coordinator))
			for i := range int64(limit.KeyBranches + 1) {
				branch := *d.lead
				branch.Time += i
				d.add(branch.Next(op.Merge{}))
			}
			return d.revocation
		},
		"the first is withdrawn by someone who has not seen the second": func(d *dismissal) op.Verified {
			d.add(d.founder.Next(op.Merge{}, d.revocation))
			d.add(d.founder.Revoke(d.coordinator))
			d.withdraw(d.other, d.revocation)
			return d.revocation
		},
		"the withdrawal stayed cancelled while one cause of that was lifted": func(d *dismissal) op.Verified {
			d.withdraw(d.other, d.revocation)
			first := d.add(d.founder.Revoke(d.other))
			d.add(d.founder.Revoke(d.other))
			steward, granted := d.founder.Enrol(ledgertest.Signer("steward"), "steward", "*")
			d.add(granted)
			d.withdraw(steward, first)
			d.add(d.founder.Revoke(steward))
			return first
		},
		"the revoker's revocation is withdrawn, and cancelled long after": func(d *dismissal) op.Verified {
			steward, granted := d.founder.Enrol(ledgertest.Signer("steward"), "steward", "*")
			d.add(granted)
			withdrawal := d.withdraw(d.founder, d.add(steward.Revoke(d.lead)))
			d.add(d.founder.Revoke(steward))
			return withdrawal
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDismissal(t)
			want := d.Pos(story(d))
			if access := d.Access(d.coordinator.Key()); access.Member || access.Until != want {
				t.Errorf("the coordinator may read up to %d, want %d", access.Until, want)
			}
			puppet, granted := d.coordinator.Enrol(ledgertest.Signer("puppet"), "volunteer", "north")
			if access := d.Access(puppet.Key(), granted); access.Member || access.Until != want {
				t.Errorf("its puppet may read up to %d, want %d", access.Until, want)
			}
		})
	}
}

// A device has seen its revocation withdrawn. The withdrawer makes 256 more withdrawals, of another
// revocation, and is then revoked. The device must be able to read that far, or it never hears.
func TestALiftingIsRememberedAfterManyWithdrawals(t *testing.T) {
	d := newDismissal(t)
	d.withdraw(d.other, d.revocation)
	another := d.add(d.lead.Revoke(d.coordinator))
	for range 256 {
		d.withdraw(d.other, another)
	}
	d.add(d.founder.Revoke(d.other))
	if access := d.Access(d.coordinator.Key()); access.Until != d.Log().Len() {
		t.Errorf("the coordinator may read up to %d, and its revocation came back in force at %d", access.Until, d.Log().Len())
	}
}

// What the volunteer shows cancels its second revocation, and the withdrawal of its first. Many withdrawals have come since.
func TestNoKeyIsLetInPastARevocationThatWasWithdrawnLongAgo(t *testing.T) {
	g := newGroup()
	lead := g.enrol(g.founder, "other", "lead", "a")
	helper := g.enrol(lead, "helper", "coordinator", "a")
	g.add(helper.Next(op.Withdrawal{Revocation: g.add(lead.Revoke(g.volunteer)).Op().ID}))
	g.add(helper.Revoke(g.volunteer))
	shown := lead.Revoke(helper)
	for i := range 256 {
		bystander := g.enrol(g.founder, fmt.Sprint("bystander ", i), "volunteer", "a")
		g.add(g.founder.Next(op.Withdrawal{Revocation: g.add(g.founder.Revoke(bystander)).Op().ID}))
	}

	r := g.replica(t)
	if a := r.Access(g.volunteer.Key(), append(g.ops[1:4:4], shown)...); a.Member {
		t.Errorf("with the revocation shown, its access is %+v", a)
	}
	r.Add(shown)
	if a := r.Access(g.volunteer.Key()); a.Member {
		t.Errorf("with the revocation held, its access is %+v", a)
	}
}

// A founder repeats a lead's revocation, and then revokes the lead, as the documents advise.
func TestRepeatingARevocationShowsItsVictimNothingMore(t *testing.T) {
	for _, gap := range []int{0, 100} {
		d := newDismissal(t)
		secret := d.add(d.founder.Next(op.Merge{}, d.revocation))
		d.add(d.founder.Revoke(d.coordinator))
		for range gap {
			d.add(d.founder.Next(op.Merge{}))
		}
		d.add(d.founder.Revoke(d.lead))
		if access := d.Access(d.coordinator.Key()); access.Until != d.Pos(d.revocation) {
			t.Errorf("the coordinator may read up to %d, which takes in %d, and has been no member since %d", access.Until, d.Pos(secret), d.Pos(d.revocation))
		}
	}
}

// randomDismissals has superiors revoke keys and withdraw revocations at random. Each operation
// descends from the one before with that chance.
func randomDismissals(rng *rand.Rand, ordered float64) (g *group, settled int) {
	g = newGroup()
	ranks := [][]*ledgertest.Author{
		{g.founder},
		{g.enrol(g.founder, "steward", "steward", "*"), g.enrol(g.founder, "second steward", "steward", "*")},
		{g.lead, g.enrol(g.founder, "second lead", "lead", "a")},
		{g.coordinator},
	}
	settled = len(g.ops)
	revocations := map[int][]op.Verified{} // by the rank of the victim
	for range 9 {
		victims := 1 + rng.IntN(3)
		authors := ranks[rng.IntN(victims)]
		author := authors[rng.IntN(len(authors))]
		var parents []op.Verified
		if rng.Float64() < ordered {
			parents = append(parents, g.last())
		}
		if earlier := revocations[victims]; len(earlier) > 0 && rng.IntN(2) == 0 {
			g.add(author.Next(withdraw(earlier[rng.IntN(len(earlier))]), parents...))
		} else {
			victim := ranks[victims][rng.IntN(len(ranks[victims]))]
			revocations[victims] = append(earlier, g.add(author.Next(op.Revocation{Grants: victim.Uses}, parents...)))
		}
	}
	g.add(g.founder.Next(op.Merge{}, g.ops[settled:]...))
	return g, settled
}

func TestAFormerMemberReadsJustToItsLossOfMembership(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		g, settled := randomDismissals(rand.New(rand.NewPCG(seed/2, 1)), []float64{1, 0.6}[seed%2])
		r := ledgertest.New(t, g.ops[:settled]...)
		var lostAt ledger.Pos
		for _, v := range g.ops[settled:] {
			r.Add(v)
			if r.Access(g.coordinator.Key()).Member {
				lostAt = 0
			} else if lostAt == 0 {
				lostAt = r.Pos(v)
			}
		}
		if access := r.Access(g.coordinator.Key(), g.ops[1:3]...); access.Until != lostAt {
			t.Errorf("seed %d: the coordinator may read up to %d, and has been no member since %d", seed, access.Until, lostAt)
		}
	}
}

// The device may have got any of the later operations elsewhere, with their ancestors. If those were written concurrently,
// they can make it take itself for a member again, and then only its peers' refusals tell it otherwise.
func TestInAnOrderedHistoryWhatAFormerMemberMayReadTellsItSoWhateverElseItHolds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(150) {
		rng := rand.New(rand.NewPCG(seed, 2))
		g, _ := randomDismissals(rng, 1)
		access := g.replica(t).Access(g.coordinator.Key(), g.ops[1:3]...)
		for try := 0; !access.Member && try < 8; try++ {
			device := ledgertest.New(t, g.ops[:access.Until]...)
			for _, v := range g.ops[access.Until:] {
				if _, missing := device.Resolve(v.Op()); len(missing) > 0 || rng.IntN(3) == 0 {
					continue
				}
				device.Add(v)
				if device.Access(g.coordinator.Key()).Member {
					t.Fatalf("seed %d: a device that has read up to %d takes itself for a member", seed, access.Until)
				}
			}
		}
	}
}

// A thief has one puppet revoke another many times, and revokes the first as often. All of that
// is cancelled with the thief. The second puppet then calls. The work is counted in allocated bytes.
func TestCancelledBarriersDoNotMakeAQuestionAboutAKeyDearer(t *testing.T) {
	allocated := func(count int) uint64 {
		g := newGroup()
		thief := g.enrol(g.founder, "thief", "steward", "*")
		puppet := g.enrol(thief, "puppet", "lead", "a")
		caller := g.enrol(thief, "caller", "observer", "a")
		credentials := []op.Verified{g.ops[4], g.last()}
		for range count {
			g.add(puppet.Revoke(caller))
		}
		for range count {
			g.add(thief.Revoke(puppet))
		}
		revocation := g.add(g.founder.Revoke(thief))
		r := g.replica(t)
		if access := r.Access(caller.Key(), credentials...); access.Member || access.Until != r.Pos(revocation) {
			t.Errorf("the puppet's access is %+v", access)
		}
		return allocatedBy(func() { r.Access(caller.Key(), credentials...) })
	}
	if few, many := allocated(300), allocated(1200); many > 3*few {
		t.Errorf("the question allocates %d bytes after 600 barriers, and %d after four times as many", few, many)
	}
}
