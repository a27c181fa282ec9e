package authority

import (
	"crypto/sha256"
	"maps"
	"math/bits"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/lthash"
)

// A Status is the verdict on a grant or a revocation.
type Status string

const (
	Live      Status = "live"      // a grant that no revocation ends; a revocation that stands
	Revoked   Status = "revoked"   // a grant that a standing revocation ends
	Withdrawn Status = "withdrawn" // a live revocation that does not stand
	Cancelled Status = "cancelled" // the operation that made it is not live
	Absent    Status = "absent"    // it is outside the version that is being viewed
)

// IsListed reports whether a grant or a revocation with that status is shown at all.
func (s Status) IsListed() bool { return s != Cancelled && s != Absent }

// Verdicts is a State's answers at one time. It is immutable, and shares what is unchanged
// with the Verdicts before it. The zero value judges an empty log.
type Verdicts struct {
	// Cancelled is the operations that their grants do not leave live.
	Cancelled bitmap.Set
	// Lapsed is the live revocations that do not stand, and the live proofs whose grants
	// have been revoked.
	Lapsed bitmap.Set

	revoked  *trie[uint64]
	sums     *frozenSums
	spending frozenSpending
}

const wordBits = 64

// Verdicts settles the state, and returns its verdicts.
func (s *State) Verdicts() Verdicts {
	if s.Unsettled() {
		s.Settle()
	}
	for word := range s.toggled {
		var bits uint64
		for i := range GrantID(wordBits) {
			if !s.endingsOf(word*wordBits + i).isEmpty() {
				bits |= 1 << i
			}
		}
		if bits == 0 {
			s.revoked = s.revoked.without(uint64(word))
		} else {
			s.revoked = s.revoked.with(leaf(uint64(word), bits))
		}
	}
	s.toggled = nil
	return Verdicts{s.cancelled.Set(), s.lapsed.Set(), s.revoked, s.sums.freeze(), s.accounts.freeze()}
}

// IsRevoked reports whether a revocation of the grant stands.
func (v Verdicts) IsRevoked(g GrantID) bool {
	return v.revoked.get(uint64(g/wordBits))&(1<<(g%wordBits)) != 0
}

// RevokedInOne lists, in no order, the grants that are revoked by just one of two Verdicts. Some may come twice.
func (v Verdicts) RevokedInOne(other Verdicts) (grants []GrantID) {
	note := func(word uint64) {
		for differing := v.revoked.get(word) ^ other.revoked.get(word); differing != 0; differing &= differing - 1 {
			grants = append(grants, GrantID(word*wordBits)+GrantID(bits.TrailingZeros64(differing)))
		}
	}
	v.revoked.visitUnshared(other.revoked, note)
	other.revoked.visitUnshared(v.revoked, note)
	return grants
}

// Spent is the most that the live operations under a grant have cost on any one counter of a partition.
// LeftOut says how much of a counter is cancelled for other reasons than its grants, or is outside the view.
func (v Verdicts) Spent(g GrantID, leftOut func(Chain, Counter) uint64) (spent uint64) {
	for _, account := range v.spending.under(g) {
		for counter, cost := range account.live {
			spent = max(spent, cost-min(cost, leftOut(account.chain, Counter(counter))))
		}
	}
	return spent
}

// Hash is the authority hash of all partitions together.
func (v Verdicts) Hash() [32]byte {
	if v.sums == nil {
		return [32]byte{}
	}
	return v.sums.hash
}

// HashOf is the authority hash of some partitions.
func (v Verdicts) HashOf(partitions ...string) [32]byte {
	var total lthash.Sum
	for _, partition := range partitions {
		if v.sums != nil && v.sums.byPartition[partition] != nil {
			total.Add(v.sums.byPartition[partition])
		}
	}
	return sha256.Sum256(total[:])
}

// sums keeps each partition's authority sum.
type sums struct {
	frozen *frozenSums              // as of the last freeze
	edited map[string]*lthash.Tally // the change to each partition's sum since then
	paused bool                     // nothing is counted: the result will be thrown away
}

type frozenSums struct {
	byPartition map[string]*lthash.Sum
	total       lthash.Sum
	hash        [32]byte // of total
}

// put adds an element to a partition's sum, or removes it.
func (s *sums) put(partition string, element [32]byte, present bool) {
	if s.paused {
		return
	}
	if s.edited[partition] == nil {
		if s.edited == nil {
			s.edited = map[string]*lthash.Tally{}
		}
		s.edited[partition] = new(lthash.Tally)
	}
	s.edited[partition].Put(element, present)
}

func (s *sums) freeze() *frozenSums {
	if len(s.edited) == 0 {
		return s.frozen
	}
	changes := map[string]*lthash.Sum{}
	for partition, tally := range s.edited {
		changes[partition] = tally.Sum()
	}
	s.frozen, s.edited = s.frozen.plus(changes), nil
	return s.frozen
}

// plus adds to some partitions' sums, of which f may be nil. It takes over the changes' memory.
func (f *frozenSums) plus(changes map[string]*lthash.Sum) *frozenSums {
	next := &frozenSums{byPartition: map[string]*lthash.Sum{}}
	if f != nil {
		maps.Copy(next.byPartition, f.byPartition)
		next.total = f.total
	}
	for partition, sum := range changes {
		next.total.Add(sum)
		if before := next.byPartition[partition]; before != nil {
			sum.Add(before)
		}
		next.byPartition[partition] = sum
	}
	next.hash = sha256.Sum256(next.total[:])
	return next
}
