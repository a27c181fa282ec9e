package enrol

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/enrol/invite"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// For as long as it stays out, a revoked key has one successor: the first device to join with one of the inviter's tickets for that key.
// The inviter hands the key's rows over only at the join, since later it could beat the successor's own writes: see journal/handover.md.

// WarnOfRowsLeft says which replaced keys have rows, of those whose cuts a saved revocation or withdrawal has changed.
func (in *Inviter) WarnOfRowsLeft(ctx context.Context, saved op.ID) (warnings []string) {
	err := in.host.Call(ctx, func(ctx context.Context) error {
		keys, err := in.keysCutBy(saved)
		for _, lost := range keys {
			warning, failure := in.describeRowsLeft(ctx, lost)
			warnings, err = append(warnings, warning), cmp.Or(err, failure)
		}
		return err
	})
	if err != nil {
		in.logger.Warn("cannot tell whether rows are left with a replaced key", "error", err)
	}
	return warnings
}

// keysCutBy lists the keys that an operation revokes, or whose revocation it withdraws, and that are no members now.
func (in *Inviter) keysCutBy(saved op.ID) ([]op.Key, error) {
	return inspect(in.host, func(r *replica.Replica) (keys []op.Key, _ error) {
		roster := r.Ledger.Roster()
		p := roster.Find(saved)
		if p != 0 && r.Log.Entry(p).Kind == op.KindWithdrawal {
			p = roster.Act(p).Withdraws
		}
		if p == 0 || r.Log.Entry(p).Kind != op.KindRevocation {
			return nil, roster.Err()
		}
		for _, target := range roster.Act(p).Revokes {
			if !r.Ledger.Membership(target.Key).Member && !slices.Contains(keys, target.Key) {
				keys = append(keys, target.Key)
			}
		}
		return keys, roster.Err()
	})
}

func (in *Inviter) describeRowsLeft(ctx context.Context, lost op.Key) (string, error) {
	heir, err := in.heirOf(lost)
	if err != nil || heir == lost {
		return "", err
	}
	tables, err := in.newHandover(lost, heir).tablesLeft(ctx)
	if len(tables) == 0 {
		return "", err
	}
	return fmt.Sprintf("rows may stay with the replaced key %s, in %s. Once its successor %s has synced, give it any that it lacks, with SQL",
		lost, strings.Join(tables, ", "), heir), nil
}

// heirOf is the last in the line of a key's successors. A key with no successor is its own heir.
func (in *Inviter) heirOf(lost op.Key) (op.Key, error) {
	tickets, err := in.book.List(time.Now())
	for heir := lost; ; {
		i := in.successionOf(heir, tickets)
		if i < 0 {
			return heir, err
		}
		heir = tickets[i].Joined[0]
		tickets = slices.Delete(tickets, i, i+1)
	}
}

// successionOf is the index of the ticket by which a key's successor joined, or -1. A key that has been a member since then has no successor.
func (in *Inviter) successionOf(lost op.Key, tickets []invite.Listing) int {
	i := slices.IndexFunc(tickets, func(t invite.Listing) bool { return t.HasReplaced(lost) })
	if i < 0 {
		return i
	}
	in.host.Inspect(func(r *replica.Replica) {
		ticket, outSince := tickets[i], r.Author.OutSince(lost)
		joinedBeforeLastEnd := func(g ledger.Grant) bool {
			return g.Key == ticket.Joined[0] && g.Time == ticket.FirstDate && g.Local.Pos() < outSince
		}
		if r.Ledger.Membership(lost).Member || slices.ContainsFunc(r.Ledger.Roster().GrantsBy(in.key), joinedBeforeLastEnd) {
			i = -1
		}
	})
	return i
}

// replacesUnrevoked reports whether an offer is for the successor of a key whose revocation was never saved, or no longer stands.
func replacesUnrevoked(r *replica.Replica, o invite.Offer) bool {
	return o.Replaces != op.Key{} && r.Ledger.Membership(o.Replaces).Member && !r.Author.HasLostAGrant(o.Replaces)
}

// mayHaveWritten reports whether a key has or has had a role. A handover to such a key could beat writes that are on their way.
func mayHaveWritten(h Host, k op.Key) (may bool) {
	h.Inspect(func(r *replica.Replica) { may = r.Ledger.Membership(k).Member || r.Author.HasLostAGrant(k) })
	return may
}
