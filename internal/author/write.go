package author

import (
	"cmp"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// Write stages a new operation by s, in the partition that its body belongs to. It descends
// from the history of that partition and of the root. If those have more heads than one
// operation can name, merges go first, and so do the lists of ListsAhead. A body that is refused stages nothing.
// It lowers the depths that row changes have seen as far as the operation needs to be valid.
func (a *Author) Write(s *op.Signer, nowMs int64, body op.Body) (Pos, error) {
	return a.WriteAnswer(s, nowMs, body, op.Receipt{})
}

// WriteAll is Write for each of some bodies in turn. The last carries the receipt. If it fails, the earlier ones are still staged.
//
// A thief can make a plan have a revocation in each of thousands of groups, and to settle the verdicts and
// list the heads takes time for each group. No such revocation bears on another, so that is done once for all.
func (a *Author) WriteAll(s *op.Signer, nowMs int64, bodies []op.Body, receipt op.Receipt) ([]Pos, error) {
	staged := make([]Pos, len(bodies))
	var heads partitionedHeads
	headsLastUntil := 0
	for i, body := range bodies {
		if i >= headsLastUntil {
			heads = a.headsByPartition()
			headsLastUntil = i + a.countIndependent(bodies[i:])
		}
		headsIn := a.desk.HeadsIn
		if i < headsLastUntil {
			headsIn = heads.in
		}
		var carried op.Receipt
		if i == len(bodies)-1 {
			carried = receipt
		}
		var err error
		if staged[i], err = a.writeAfter(headsIn, s, nowMs, body, carried, nil); err != nil {
			return nil, err
		}
	}
	return staged, nil
}

// countIndependent is how many of the first bodies are revocations in groups, no two in the same.
func (a *Author) countIndependent(bodies []op.Body) int {
	isTaken := map[string]bool{schema.Root: true}
	for i, body := range bodies {
		r, _ := body.(op.Revocation)
		partition := a.desk.PartitionOfRevocation(r)
		if isTaken[partition] {
			return i
		}
		isTaken[partition] = true
	}
	return len(bodies)
}

// WriteAnswer is Write for the last operation of a request, which carries its receipt.
// If the body is in the root and removes rows of some groups, those are given, and a witness in each goes first.
func (a *Author) WriteAnswer(s *op.Signer, nowMs int64, body op.Body, receipt op.Receipt, groups ...string) (Pos, error) {
	if genesis, ok := body.(op.Genesis); ok {
		if a.log.Len() > 0 {
			return 0, fmt.Errorf("%w: this folder already holds database %s", schema.ErrConstraint, a.log.DB())
		}
		return a.desk.Stage(s, op.Draft{Seq: 1, Time: max(nowMs, 0), Body: genesis}, nil)
	}
	a.desk.Settle()
	return a.writeAfter(a.desk.HeadsIn, s, nowMs, body, receipt, groups)
}

// writeAfter stages an operation that descends from the heads which headsIn gives for the root and its partition.
func (a *Author) writeAfter(headsIn func(partitions ...string) []Pos, s *op.Signer, nowMs int64, body op.Body, receipt op.Receipt, groups []string) (Pos, error) {
	drafted, ahead, err := a.draft(s.Key(), nowMs, body)
	if err == nil {
		err = a.desk.CheckWritable(drafted.Partition)
	}
	for i := 0; i < len(ahead) && err == nil; i++ {
		_, err = a.Write(s, nowMs, ahead[i])
	}
	var allHeads, heads []Pos
	if err == nil {
		allHeads = headsIn(schema.Root, drafted.Partition)
		heads = a.withoutNamed(allHeads, s.Key(), drafted.Partition)
		drafted.Uses, err = a.cite(s.Key(), &drafted, len(a.desk.WithKeepers(heads)))
	}
	if err := cmp.Or(a.desk.Err(), err); err != nil {
		return 0, err
	}
	if heads, err = a.narrow(s, drafted.Draft, heads); err != nil {
		return 0, err
	}
	if drafted.Partition == schema.Root && len(groups) > 0 {
		if err := a.witness(s, drafted.Draft, heads, groups); err != nil {
			return 0, err
		}
	}
	d, parents := a.place(s.Key(), drafted.Draft, heads)
	d.Receipt = receipt
	p, err := a.desk.Stage(s, d, parents)
	if err == nil {
		a.noteNamed(p, d.Partition, allHeads)
	}
	return p, err
}

// narrow writes merges until d can name every head, and returns the heads that are left.
func (a *Author) narrow(s *op.Signer, d op.Draft, heads []Pos) ([]Pos, error) {
	mentioned := len(a.desk.MentionedBy(&d)) + a.desk.OpenersKeepers(s.Key(), &d)
	room := limit.Parents - mentioned - 1 // One is for prev.
	if room < 0 {
		return nil, fmt.Errorf("%w: the operation mentions %d others, and may mention %d", op.ErrTooLarge, mentioned, limit.Parents-1)
	}
	fit := a.desk.Fitting(heads, room)
	if fit == len(heads) {
		return heads, nil
	}
	// A trial at full size, so that a refusal comes before any merge.
	trial, _ := a.place(s.Key(), d, heads[:fit])
	if _, err := s.Prepare(trial); err != nil {
		return nil, err
	}
	// The root's heads go first. They bring in the marks that exempt a group's from the parent rule.
	heads = slices.Clone(heads)
	slices.SortStableFunc(heads, func(x, y Pos) int { return cmp.Compare(a.desk.PartitionAt(x), a.desk.PartitionAt(y)) })
	d.Body = op.Merge{}
	for a.desk.Fitting(heads, room) < len(heads) {
		count := a.desk.Fitting(heads, limit.Parents-len(a.desk.MentionedBy(&d))-a.desk.OpenersKeepers(s.Key(), &d)-1)
		if count == 0 {
			// Only a thief above some ten ranks can make a head that needs so many keepers. It must not stop the write.
			heads = heads[1:]
			continue
		}
		merge, parents := a.place(s.Key(), d, heads[:count])
		if _, err := a.desk.Stage(s, merge, parents); err != nil {
			return nil, err
		}
		heads = heads[count:] // The merge will be the next operation's prev.
	}
	return heads, nil
}

// place makes d the next on k's chain, after heads, and finds all its parents.
func (a *Author) place(k op.Key, d op.Draft, heads []Pos) (op.Draft, []Pos) {
	d.Seq, d.Prev, d.Parents, d.Adopts = 1, op.ID{}, nil, false
	d.Follows = a.traceFor(k, d.Partition)
	parents := slices.Concat(a.desk.WithKeepers(heads), a.desk.MentionedBy(&d))
	if prev := a.desk.Own().Tip(k, d.Partition); prev != 0 {
		e := a.log.Entry(prev)
		d.Seq, d.Prev = e.Seq+1, e.ID
		d.Adopts = !ledger.IsOnOwnBranch(e.Mark)
		parents = append(parents, prev)
	} else if opener := a.desk.OpenerFor(&d, parents); opener != 0 {
		parents = append(parents, a.desk.WithKeepers([]Pos{opener})...)
	}
	slices.Sort(parents)
	parents = slices.Compact(parents)
	a.desk.Complete(&d, parents)
	return d, parents
}

// partitionedHeads is Heads at one moment, by partition.
type partitionedHeads map[string][]Pos

func (a *Author) headsByPartition() partitionedHeads {
	heads := partitionedHeads{}
	for _, p := range a.desk.Heads() {
		partition := a.desk.PartitionAt(p)
		heads[partition] = append(heads[partition], p)
	}
	return heads
}

// in is HeadsIn at that moment, for distinct partitions.
func (h partitionedHeads) in(partitions ...string) (heads []Pos) {
	for _, partition := range partitions {
		heads = append(heads, h[partition]...)
	}
	slices.Sort(heads)
	return heads
}

// draft begins an operation by a key, or by the founders if that is zero. Whatever bears on the body must be settled.
// For a schema change it also returns the lists of spared writes that must be in its past.
func (a *Author) draft(by op.Key, nowMs int64, body op.Body) (_ ledger.Draft, ahead []op.Schema, _ error) {
	if change, isSchema := body.(op.Schema); isSchema && a.log.Len() > 0 {
		drafted, err := a.draftSchema(change)
		if err != nil {
			return ledger.Draft{}, nil, err
		}
		body, ahead = drafted.Schema, spareLists(drafted.ahead)
	}
	var granter []authority.Grant
	if _, makesGrants := body.(op.Grants); makesGrants {
		granter = a.grantersGrants(by)
	}
	d, err := a.desk.Draft(granter, nowMs, body)
	return d, ahead, err
}
