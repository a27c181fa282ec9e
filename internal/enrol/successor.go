package enrol

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/enrol/invite"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// For as long as it stays out, a revoked key has one successor: the first device to join with one of the inviter's tickets for that key. The inviter hands
// the key's rows to the successor at the join, and again each time that it changes the key's cut. Only a person's command
// causes a handover, since the rows become the inviter's own writes: see journal/handover.md.

// HandOverAfter repeats the handovers of the keys whose cuts a saved revocation or withdrawal has changed. It warns of rows that may be left.
func (in *Inviter) HandOverAfter(ctx context.Context, saved op.ID) (warnings []string) {
	err := in.host.Call(ctx, func(ctx context.Context) error {
		keys, err := in.keysCutBy(saved)
		for _, lost := range keys {
			if err := in.handOverAgain(ctx, lost); err != nil {
				warnings = append(warnings, fmt.Sprintf("rows may stay with the replaced key %s: %v. To try again: tidewatch recut %[1]s --keep-live", lost.Short(), err))
			}
		}
		return err
	})
	if err != nil {
		in.logger.Warn("cannot tell whether rows are to be handed over", "error", err)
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

// handOverAgain gives a key's rows to its successor, or to the successor's own if that has been replaced too.
func (in *Inviter) handOverAgain(ctx context.Context, lost op.Key) error {
	heir, rights, err := in.heirOf(lost)
	if err != nil || heir == lost {
		return err
	}
	if !isMember(in.host, heir) {
		return fmt.Errorf("its successor %s is no member, and this device has not replaced that key", heir.Short())
	}
	if in.checkFollowsAll(rights, heir) != nil {
		return errors.New("this device does not follow their group, or has yet to fetch it")
	}
	refusal, err := in.handOver(ctx, lost, heir)
	return cmp.Or(err, refusal)
}

// heirOf follows a key's successors as far as a member, and gives the rights that they were given. A key with no successor is its own heir.
func (in *Inviter) heirOf(lost op.Key) (heir op.Key, rights []invite.Right, err error) {
	tickets, err := in.book.List(time.Now())
	for heir = lost; ; {
		i := in.successionOf(heir, tickets)
		if i < 0 {
			return heir, rights, err
		}
		heir, rights = tickets[i].Joined[0], append(rights, tickets[i].Rights...)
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

func isMember(h Host, k op.Key) (member bool) {
	h.Inspect(func(r *replica.Replica) { member = r.Ledger.Membership(k).Member })
	return member
}

// replacesUnrevoked reports whether an offer is for the successor of a key whose revocation was never saved, or no longer stands.
func replacesUnrevoked(r *replica.Replica, o invite.Offer) bool {
	return o.Replaces != op.Key{} && r.Ledger.Membership(o.Replaces).Member && !r.Author.HasLostAGrant(o.Replaces)
}
