package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/examples"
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
			second := d.add(d.founder.Revoke(d.coordinator))
			d.withdraw(d.other, d.revocation)
			d.add(d.founder.Revoke(d.other))
			return second
		},
		"a second revocation stood while the first was cancelled": func(d *dismissal) op.Verified {
			second := d.add(d.founder.Revoke(d.coordinator))
			d.withdraw(d.founder, d.add(d.founder.Revoke(d.lead)))
			return second
		},
		"the withdrawal stayed cancelled while one cause of that was lifted": func(d *dismissal) op.Verified {
			d.withdraw(d.other, d.revocation)
			first := d.add(d.founder.Revoke(d.other))
			second := d.add(d.founder.Revoke(d.other))
			steward, granted := d.founder.Enrol(ledgertest.Signer("steward"), "steward", "*")
			d.add(granted)
			d.withdraw(steward, first)
			d.add(d.founder.Revoke(steward))
			return second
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
			if access := d.AccessBy(puppet.Key(), []op.Verified{granted}); access.Member || access.Until != want {
				t.Errorf("its puppet may read up to %d, want %d", access.Until, want)
			}
		})
	}
}
