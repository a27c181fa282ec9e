package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// Write stages a new operation by s, in the partition that its body belongs to. It descends
// from the history of that partition and of the root. If those have more heads than one
// operation can name, merges go first, and so do the lists of ListsAhead. A body that is refused stages nothing.
// It lowers the depths that row changes have seen as far as the operation needs to be valid.
func (l *Ledger) Write(s *op.Signer, nowMs int64, body op.Body) (Pos, error) {
	return l.WriteAnswer(s, nowMs, body, op.Receipt{}, nil)
}

// WriteAll is Write for each of some bodies in turn. The last carries the receipt. If it fails, the earlier ones are still staged.
//
// A thief can make a plan have a revocation in each of thousands of groups, and to settle the verdicts and
// list the heads takes time for each group. No such revocation bears on another, so that is done once for all.
func (l *Ledger) WriteAll(s *op.Signer, nowMs int64, bodies []op.Body, receipt op.Receipt) ([]Pos, error) {
	staged := make([]Pos, len(bodies))
	var heads partitionedHeads
	headsLastUntil := 0
	for i, body := range bodies {
		if i >= headsLastUntil {
			heads = l.headsByPartition()
			headsLastUntil = i + l.countIndependent(bodies[i:])
		}
		headsIn := l.HeadsIn
		if i < headsLastUntil {
			headsIn = heads.in
		}
		var carried op.Receipt
		if i == len(bodies)-1 {
			carried = receipt
		}
		var err error
		if staged[i], err = l.writeAfter(headsIn, s, nowMs, body, carried, nil); err != nil {
			return nil, err
		}
	}
	return staged, nil
}

// countIndependent is how many of the first bodies are revocations in groups, no two in the same.
func (l *Ledger) countIndependent(bodies []op.Body) int {
	isTaken := map[string]bool{schema.Root: true}
	for i, body := range bodies {
		r, _ := body.(op.Revocation)
		partition := l.partitionOfRevocation(r)
		if isTaken[partition] {
			return i
		}
		isTaken[partition] = true
	}
	return len(bodies)
}

func (l *Ledger) partitionOfRevocation(r op.Revocation) string {
	if len(r.Grants) == 0 {
		return schema.Root
	}
	return l.source.partitionAt(l.find(r.Grants[0].Op))
}

// Memo is what WriteAnswer was given for the operation at p, whose record is rec.
func (l *Ledger) Memo(p Pos, rec oplog.Record) []byte {
	if flags(rec.Mark.Flags)&flagLocal == 0 || l.log.Entry(p).Kind != op.KindRows {
		return nil
	}
	return l.source.note(p, &rec).tail
}

// WriteAnswer is Write for the last operation of a request, which carries its receipt. Row changes may also
// have a memo: bytes that are saved with the operation, in this log only. Memo reads them back.
func (l *Ledger) WriteAnswer(s *op.Signer, nowMs int64, body op.Body, receipt op.Receipt, memo []byte) (Pos, error) {
	if genesis, ok := body.(op.Genesis); ok {
		if l.log.Len() > 0 {
			return 0, fmt.Errorf("%w: this folder already holds database %s", schema.ErrConstraint, l.DB())
		}
		return l.stage(s, op.Draft{Seq: 1, Time: max(nowMs, 0), Body: genesis}, nil, nil)
	}
	l.settle()
	return l.writeAfter(l.HeadsIn, s, nowMs, body, receipt, memo)
}

// writeAfter stages an operation that descends from the heads which headsIn gives for the root and its partition.
func (l *Ledger) writeAfter(headsIn func(partitions ...string) []Pos, s *op.Signer, nowMs int64, body op.Body, receipt op.Receipt, memo []byte) (Pos, error) {
	d, need, err := l.draftUnsettled(s.Key(), nowMs, body)
	if err == nil {
		err = cmp.Or(l.checkFollowed(d.Partition), l.checkOwnChain(d.Partition))
	}
	for i := 0; i < len(need.ahead) && err == nil; i++ {
		_, err = l.Write(s, nowMs, need.ahead[i])
	}
	var heads []Pos
	if err == nil {
		heads = headsIn(schema.Root, d.Partition)
		d.Uses, err = l.cite(s.Key(), &d, need, len(l.withKeepers(heads)))
	}
	if err := cmp.Or(l.failure(), err); err != nil {
		return 0, err
	}
	if heads, err = l.narrow(s, d, heads); err != nil {
		return 0, err
	}
	d, parents := l.place(s.Key(), d, heads)
	d.Receipt = receipt
	return l.stage(s, d, parents, memo)
}

// draft begins an operation that comes after all that is staged. It finds the body's partition,
// as the founders would choose that, and checks all of it that does not depend on its author.
func (l *Ledger) draft(nowMs int64, body op.Body) (op.Draft, need, error) {
	l.settle()
	return l.draftUnsettled(op.Key{}, nowMs, body)
}

// draftUnsettled is draft for a caller who has settled whatever bears on the body, and who may know its author.
func (l *Ledger) draftUnsettled(by op.Key, nowMs int64, body op.Body) (d op.Draft, n need, err error) {
	if l.log.Len() == 0 {
		return d, n, ErrNoDatabase
	}
	c := l.catalog()
	d = op.Draft{DB: l.DB(), Time: max(nowMs, 0), Body: body}
	switch body := body.(type) {
	case nil, op.Merge:
		d.Body = op.Merge{}
		return d, n, nil
	case op.Rows:
		d.Partition, err = l.partitionOfRows(body)
		return d, n, err
	case op.Grants:
		d.Partition, err = l.partitionOfGrants(by, body)
	case op.Revocation:
		d.Partition = l.partitionOfRevocation(body)
	case op.Withdrawal:
		d.Partition = l.source.partitionAt(l.log.Find(body.Revocation))
	case op.Schema:
		var change schemaDraft
		change, err = l.draftSchema(body)
		d.Body, n.ahead = change.Schema, spareLists(change.ahead)
	default:
		err = fmt.Errorf("%w: nobody writes a %s", schema.ErrConstraint, body.Kind())
	}
	if err != nil {
		return d, n, err
	}
	n.act = &act{Act: authority.Act{Kind: d.Body.Kind(), Partition: d.Partition, Marks: op.MarksOf(d.Body)}, body: d.Body}
	n.managed, err = l.resolveAct(n.act, c)
	return d, n, err
}

func (l *Ledger) partitionOfRows(rows op.Rows) (partition string, err error) {
	c := l.catalog()
	if err := validateRows(c, rows); err != nil || len(rows) == 0 {
		return "", err
	}
	if partition, err = partitionOf(c, &rows[0]); err != nil {
		return "", err
	}
	if err := checkPlacement(c, rows, partition); err != nil {
		return "", err
	}
	if !l.hasPartition(partition) {
		return "", fmt.Errorf("%w: there is no group %q yet; grant someone a role in it first", schema.ErrForbidden, partition)
	}
	return partition, nil
}

func (l *Ledger) partitionOfGrants(by op.Key, grants op.Grants) (partition string, err error) {
	if len(grants) > limit.Grants {
		return "", fmt.Errorf("%w: the operation makes %d grants, and may make %d; split it", op.ErrTooLarge, len(grants), limit.Grants)
	}
	for i, g := range grants {
		next := l.PartitionOfGrant(by, g)
		if i > 0 && next != partition {
			return "", fmt.Errorf("%w: some of the grants belong in %s, and some in %s; make them separately",
				ErrCrossPartition, describePartition(partition), describePartition(next))
		}
		partition = next
	}
	return partition, checkGrantees(grants)
}

// narrow writes merges until d can name every head, and returns the heads that are left.
func (l *Ledger) narrow(s *op.Signer, d op.Draft, heads []Pos) ([]Pos, error) {
	mentioned := len(l.mentionedBy(&d)) + l.openersKeepers(s.Key(), &d)
	room := limit.Parents - mentioned - 1 // One is for prev.
	if room < 0 {
		return nil, fmt.Errorf("%w: the operation mentions %d others, and may mention %d", op.ErrTooLarge, mentioned, limit.Parents-1)
	}
	fit := l.fitting(heads, room)
	if fit == len(heads) {
		return heads, nil
	}
	// A trial at full size, so that a refusal comes before any merge.
	trial, _ := l.place(s.Key(), d, heads[:fit])
	if _, err := s.Prepare(trial); err != nil {
		return nil, err
	}
	// The root's heads go first. They bring in the marks that exempt a group's from the parent rule.
	heads = slices.Clone(heads)
	slices.SortStableFunc(heads, func(a, b Pos) int { return cmp.Compare(l.source.partitionAt(a), l.source.partitionAt(b)) })
	d.Body = op.Merge{}
	for l.fitting(heads, room) < len(heads) {
		count := l.fitting(heads, limit.Parents-len(l.mentionedBy(&d))-l.openersKeepers(s.Key(), &d)-1)
		if count == 0 {
			// Only a thief above some ten ranks can make a head that needs so many keepers. It must not stop the write.
			heads = heads[1:]
			continue
		}
		merge, parents := l.place(s.Key(), d, heads[:count])
		if _, err := l.stage(s, merge, parents, nil); err != nil {
			return nil, err
		}
		heads = heads[count:] // The merge will be the next operation's prev.
	}
	return heads, nil
}

// openersKeepers is how many keepers may come with the opener that takes the place of a draft's prev.
func (l *Ledger) openersKeepers(k op.Key, d *op.Draft) int {
	if l.forks.flagged.Len() == 0 || l.ownTip(k, d.Partition) != 0 {
		return 0
	}
	opener := l.openerFor(d, nil)
	if opener == 0 {
		return 0
	}
	return len(l.withKeepers([]Pos{opener})) - 1
}

// ownTip is where k's chain in a partition goes on, or zero. A forked key keeps to the
// branch that it has written on, recalled or presumed, even if a copy of the key has extended that: any other may
// have more on its way, and a write there would fork it again. Failing that, it takes the longest.
func (l *Ledger) ownTip(k op.Key, partition string) Pos {
	chain, ok := l.log.AuthorIn(k, partition)
	if !ok {
		return 0
	}
	if l.log.Forked(chain) {
		tips := l.log.Tips(chain)
		if own := l.lastMarked(tips, flagsPreferred); own != 0 {
			return l.longestThrough(own, tips)
		}
	}
	return l.log.At(chain, l.log.Top(chain))
}

// longestThrough is the tip of the longest of some branches that hold the operation at p.
func (l *Ledger) longestThrough(p Pos, tips []Pos) Pos {
	longest, seq := p, l.log.Entry(p).Seq
	for _, tip := range tips {
		if tip > p && l.log.Entry(tip).Seq > l.log.Entry(longest).Seq && l.log.Ancestor(tip, seq) == p {
			longest = tip
		}
	}
	return longest
}

// place makes d the next on k's chain, after heads, and finds all its parents.
func (l *Ledger) place(k op.Key, d op.Draft, heads []Pos) (op.Draft, []Pos) {
	d.Seq, d.Prev, d.Parents, d.Adopts = 1, op.ID{}, nil, false
	d.Follows = l.traceFor(k, d.Partition)
	parents := slices.Concat(l.withKeepers(heads), l.mentionedBy(&d))
	if prev := l.ownTip(k, d.Partition); prev != 0 {
		e := l.log.Entry(prev)
		d.Seq, d.Prev = e.Seq+1, e.ID
		d.Adopts = !IsOnOwnBranch(e.Mark)
		parents = append(parents, prev)
	} else if opener := l.openerFor(&d, parents); opener != 0 {
		parents = append(parents, l.withKeepers([]Pos{opener})...)
	}
	slices.Sort(parents)
	parents = slices.Compact(parents)
	s := l.summarize(d.Partition, parents, nil)
	catalog := l.source.schemas.under(s.versions)
	d.Depth, d.Catalog = s.depth+1, catalog.Hash()
	d.Parents = l.log.AppendIDs(nil, parents)
	bounds := boundsOf(d.Partition, d.Depth, s.rootDepth)
	switch body := d.Body.(type) {
	case op.Rows:
		d.Body = fitSeen(l.catalog(), body, bounds)
	case op.Schema:
		body.Rows = fitSeen(nil, body.Rows, bounds)
		d.Body = body
	}
	return d, parents
}

// stage signs d, and takes it down the same path as a peer's operation.
func (l *Ledger) stage(s *op.Signer, d op.Draft, parents []Pos, memo []byte) (Pos, error) {
	signed, err := s.Sign(d)
	if err != nil {
		return 0, err
	}
	valid, err := l.CheckFully(signed, parents)
	if refused := (invalid{}); errors.As(err, &refused) {
		return 0, refused.reason
	} else if err != nil {
		return 0, err
	}
	valid.memo = memo
	return l.AppendLocal(valid), nil
}

// AppendLocal is Append for an operation that begins on this device, whoever has signed it.
func (l *Ledger) AppendLocal(v Valid) Pos {
	v.local = true
	return l.Append(v)
}

// IsLocal reports whether the operation at p was written or submitted in this log, and not received.
func (l *Ledger) IsLocal(p Pos) bool { return flags(l.log.Entry(p).Mark.Flags)&flagLocal != 0 }
