package history

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// This file gives each sponsor a share of the replica's time, while others are writing.
//
// An allowance bounds what a stolen key can write, and not how fast. At the rate of a link
// it would keep every replica's tables busy, and honest writes would queue behind it. So an
// operation waits if its sponsor has used up its share (see ledger.Sponsor).
//
// A role with no allowance may load any number of rows, and only its revocations and
// withdrawals are paced. Each of those can cost a replica seconds, so if they came freely, the
// quickest replica would draw ever further ahead of the others, who could not show its writes.
//
// What one honest replica has admitted, all others must, or they could not show its writes.
// So nothing waits that a member who is independent of the sponsor has listed. It counts
// against the share all the same. Every replica therefore keeps the same account, and a
// thief gains nothing by turning from one to another.
//
// Nothing waits once the others have stopped writing, so this never delays convergence.

// An account is one of a sponsor's. Each rank has its own, so that a thief's revocation never
// waits for the thief. So have the small operations, so that the honest people whom a thief
// once enrolled do not wait for its puppets' large ones.
type account struct {
	sponsor op.Key
	rank    int
	small   bool
}

// earns is how long the account takes to earn so many rows.
func (a account) earns(rows int) time.Duration {
	if a.small {
		return time.Duration(rows) * time.Second / limit.SmallShare
	}
	return time.Duration(rows) * time.Second / limit.LargeShare
}

// shares paces each account by the generic cell rate algorithm, which is a token bucket
// that needs only one time for each.
type shares struct {
	paidUntil flat.Map[account, time.Duration] // when the work that has been let in will have been earned,
	epoch     time.Time                        // counted from here
	sweptAt   time.Time                        // when the accounts that owe nothing were last forgotten

	// These are the last two sponsors, different ones, whose live writes were admitted.
	latest, previous liveWrite
}

type liveWrite struct {
	sponsor op.Key
	at      time.Time
}

// workOf is how many rows an operation counts for by itself. It is at most limit.SmallRows if
// the operation is small, and otherwise more.
func workOf(o *op.Op) int {
	work := 1 + o.Bulk()
	if authority.IsAct(o.Body.Kind()) {
		return limit.ActRows + work
	}
	if work <= limit.SmallRows {
		return work
	}
	return max(o.ChangeCount(), len(o.Rest())/limit.LargeRowBytes, limit.SmallRows+1)
}

func accountOf(sponsor ledger.Sponsor, work int) account {
	return account{sponsor.Key, sponsor.Rank, work <= limit.SmallRows}
}

// noteWrite notes a write that is part of no backlog.
func (s *shares) noteWrite(now time.Time, sponsor op.Key) {
	if sponsor != s.latest.sponsor {
		s.previous = s.latest
	}
	s.latest = liveWrite{sponsor, now}
}

// isContended reports whether anyone else has written lately. The zero key stands for nobody.
func (s *shares) isContended(now time.Time, sponsor op.Key) bool {
	other := s.latest
	if other.sponsor == sponsor {
		other = s.previous
	}
	return !other.at.IsZero() && now.Sub(other.at) < limit.WritingLately
}

// isSpent reports whether an account has used up its share, at a time when that matters.
func (s *shares) isSpent(now time.Time, a account) bool {
	return s.owed(now, a) > a.earns(limit.ShareBurst) && s.isContended(now, a.sponsor)
}

// charge adds to what an account owes. Work that could not be refused runs up no more debt
// than its last piece, so that a backlog is not held against those who wrote it.
func (s *shares) charge(now time.Time, a account, earnedIn time.Duration) {
	if !s.isContended(now, a.sponsor) {
		return
	}
	if s.paidUntil.Len() == 0 {
		s.epoch = now
	}
	elapsed := now.Sub(s.epoch)
	if now.Sub(s.sweptAt) > time.Second {
		for other, until := range s.paidUntil.All() {
			if until < elapsed {
				s.paidUntil.Delete(other)
			}
		}
		s.sweptAt = now
	}
	owed := s.owed(now, a)
	s.paidUntil.Set(a, elapsed+max(owed, min(owed, a.earns(limit.ShareBurst))+earnedIn))
}

// owed is how long an account will take to earn the work that has been let in.
func (s *shares) owed(now time.Time, a account) time.Duration {
	if until, isKnown := s.paidUntil.Get(a); isKnown {
		return max(until-now.Sub(s.epoch), 0)
	}
	return 0
}

// SponsorOf is the key of an operation's ledger.Sponsor.
func (h *History) SponsorOf(o *op.Op) op.Key { return h.ledger.Roster().SponsorOf(o).Key }

// NoteOwnWrite says that this device has written, which counts as others' writing does.
func (h *History) NoteOwnWrite(now time.Time) { h.shares.noteWrite(now, h.own) }

// A turn is an operation's standing with the shares.
type turn struct {
	sponsor ledger.Sponsor
	work    int  // see workOf
	counts  bool // against its sponsor's share
	spent   bool // its sponsor has used up its share
	live    bool // it is part of no backlog
}

func (h *History) turnOf(now time.Time, o *op.Op, how Arrival) turn {
	t := turn{work: workOf(o), live: how.Lag <= limit.BehindAfter}
	if !t.live && !h.shares.isContended(now, op.Key{}) {
		return t // A join need not look up any sponsor.
	}
	t.sponsor = h.ledger.Roster().SponsorOf(o)
	t.counts = countsAgainst(t.sponsor, o)
	t.spent = t.counts && h.shares.isSpent(now, accountOf(t.sponsor, t.work))
	return t
}

// countsAgainst reports whether an operation counts against its sponsor's share. The founders have none.
func countsAgainst(sponsor ledger.Sponsor, o *op.Op) bool {
	revises := o.Body.Kind() == op.KindRevocation || o.Body.Kind() == op.KindWithdrawal
	return sponsor.Limited || revises && sponsor.Rank > 0
}

// take charges an operation that has been admitted. Visits is the other rows that showing it will visit.
func (s *shares) take(now time.Time, t turn, visits int) {
	if t.live {
		s.noteWrite(now, t.sponsor.Key)
	}
	if t.counts {
		a := accountOf(t.sponsor, t.work)
		s.charge(now, a, a.earns(t.work+visits/limit.VisitsPerRow))
	}
}

// ChargeReread charges for the history of a row that showing some operations has read again. Each
// sample stands for limit.RereadSample writes.
//
// A sponsor pays only for the writes that are its own. Otherwise a thief could crowd a row,
// and so use up the share of whoever wrote to it next.
func (h *History) ChargeReread(now time.Time, by, samples []Pos) {
	if !h.shares.isContended(now, op.Key{}) {
		return
	}
	counts := map[op.Key]int{}
	for _, p := range samples {
		counts[h.log.KeyOf(h.log.Entry(p).Author)]++
	}
	charged := map[account]bool{}
	for _, p := range by {
		o, err := h.log.Op(p)
		if err != nil {
			return // The log keeps the error.
		}
		sponsor := h.ledger.Roster().SponsorOf(o)
		a := accountOf(sponsor, workOf(o))
		if !sponsor.Limited || charged[a] {
			continue
		}
		charged[a] = true
		writes := 0
		for author, count := range counts {
			if !h.ledger.Roster().IsIndependent(author, sponsor) {
				writes += count * limit.RereadSample
			}
		}
		// The work is the same whatever the size of the operation, so it is priced as for a small one.
		h.shares.charge(now, a, account{small: true}.earns(writes/limit.RereadsPerRow))
	}
}

// isVouchedFor reports whether a member who is independent of a sponsor has listed an operation.
func (h *History) isVouchedFor(how Arrival, sponsor ledger.Sponsor) bool {
	return how.Listers == nil || how.Listers.Any(func(k op.Key) bool { return h.ledger.Roster().IsIndependent(k, sponsor) })
}
