package history

import (
	"maps"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A proof costs no allowance, so a key with a grant for every group can make proofs against itself
// in groups that it invents. Yet a proof in a group of which nothing is known here may be honest: the
// grant that opened the group may have been cancelled since. So such a stray proof needs a voucher,
// which is a member who may follow the group and has listed it.
//
// The accused key is no voucher. One that has the same sponsor may be its puppet, or may be an honest
// hub, whose list must not stop for good. So that is believed only now and then.

// strays has, for each sponsor, when a stray proof may next be taken on the word of its own people.
type strays map[op.Key]time.Time

// take uses up a sponsor's turn. The zero key stands for nobody.
func (s *strays) take(now time.Time, sponsor op.Key) {
	if sponsor == (op.Key{}) {
		return
	}
	if *s == nil {
		*s = strays{}
	}
	maps.DeleteFunc(*s, func(_ op.Key, next time.Time) bool { return next.Before(now) })
	(*s)[sponsor] = now.Add(limit.StrayProofGap)
}

// awaitVoucher returns ErrPaced if an operation is a stray proof that cannot be taken now.
// Otherwise it returns the sponsor whose turn it would use up, if there is any.
func (h *History) awaitVoucher(now time.Time, o *op.Op, how Arrival) (op.Key, error) {
	if how.Listers == nil || !h.ledger.IsStrayProof(o) {
		return op.Key{}, nil
	}
	isVoucher := func(k op.Key) bool {
		access := h.ledger.Access(k)
		return k != o.Evidence[0].Author && (access.All || slices.Contains(access.Groups, o.Partition))
	}
	if !how.Listers.Any(isVoucher) {
		return op.Key{}, ErrPaced
	}
	sponsor := h.ledger.SponsorOfAccused(o)
	isIndependent := func(k op.Key) bool { return isVoucher(k) && h.ledger.IsIndependent(k, sponsor) }
	switch {
	case how.Listers.Any(isIndependent) || !h.ledger.Access(sponsor.Key).Member:
		return op.Key{}, nil
	case now.Before(h.strays[sponsor.Key]):
		return op.Key{}, ErrPaced
	}
	return sponsor.Key, nil
}
