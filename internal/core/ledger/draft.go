package ledger

import (
	"errors"
	"fmt"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// This file tells an author what the rules ask of an operation that is not signed yet.

// A Draft is an operation whose body has been checked. It has no author, grants or parents yet.
type Draft struct {
	op.Draft
	act     *act // nil for row changes and merges
	managed []schema.Held
}

// Managed is the roles that the draft grants, revokes or restores.
func (d *Draft) Managed() []schema.Held { return d.managed }

// Draft begins an operation that comes after all that is staged. It finds the body's partition, and checks all that does not depend on
// the author. The granter's grants bear only on the partition of a body that makes grants. Whatever bears on the body must be settled.
func (desk Desk) Draft(granter []authority.Grant, nowMs int64, body op.Body) (d Draft, err error) {
	l := desk.l
	if l.log.Len() == 0 {
		return d, ErrNoDatabase
	}
	c := l.catalog()
	d.Draft = op.Draft{DB: l.DB(), Time: max(nowMs, 0), Body: body}
	switch body := body.(type) {
	case nil, op.Merge:
		d.Body = op.Merge{}
		return d, nil
	case op.Rows:
		d.Partition, err = desk.partitionOfRows(body)
		return d, err
	case op.Grants:
		d.Partition, err = desk.partitionOfGrants(granter, body)
	case op.Revocation:
		d.Partition = desk.PartitionOfRevocation(body)
	case op.Withdrawal:
		d.Partition = l.source.partitionAt(l.log.Find(body.Revocation))
	case op.Schema:
		// It is in the root.
	default:
		err = fmt.Errorf("%w: nobody writes a %s", schema.ErrConstraint, body.Kind())
	}
	if err != nil {
		return d, err
	}
	d.act = &act{Act: authority.Act{Kind: d.Body.Kind(), Partition: d.Partition, Marks: op.MarksOf(d.Body)}, body: d.Body}
	d.managed, err = l.resolveAct(d.act, c)
	return d, err
}

func (desk Desk) partitionOfRows(rows op.Rows) (partition string, err error) {
	c := desk.l.catalog()
	if err := validateRows(c, rows); err != nil || len(rows) == 0 {
		return "", err
	}
	if partition, err = partitionOf(c, &rows[0]); err != nil {
		return "", err
	}
	if err := checkPlacement(c, rows, partition); err != nil {
		return "", err
	}
	if !desk.hasPartition(partition) {
		return "", fmt.Errorf("%w: there is no group %q yet; grant someone a role in it first", schema.ErrForbidden, partition)
	}
	return partition, nil
}

func (desk Desk) partitionOfGrants(granter []authority.Grant, grants op.Grants) (partition string, err error) {
	if len(grants) > limit.Grants {
		return "", fmt.Errorf("%w: the operation makes %d grants, and may make %d; split it", op.ErrTooLarge, len(grants), limit.Grants)
	}
	for i, g := range grants {
		next := desk.PartitionOfGrant(granter, g)
		if i > 0 && next != partition {
			return "", fmt.Errorf("%w: some of the grants belong in %s, and some in %s; make them separately",
				ErrCrossPartition, DescribePartition(partition), DescribePartition(next))
		}
		partition = next
	}
	return partition, checkGrantees(grants)
}

// PartitionOfRevocation is where a revocation's grants were made.
func (desk Desk) PartitionOfRevocation(r op.Revocation) string {
	if len(r.Grants) == 0 {
		return schema.Root
	}
	return desk.l.source.partitionAt(desk.l.find(r.Grants[0].Op))
}

// Allows checks that some roles let a key write a draft.
func (desk Desk) Allows(d *Draft, k op.Key, held []schema.Held) error {
	if rows, ok := d.Body.(op.Rows); ok {
		return allowRows(desk.Catalog(), rows, k, held)
	}
	if d.act == nil {
		return nil
	}
	return desk.MayManage(d.act.Kind, d.managed, held)
}

// MayManage checks that some roles allow an act of a kind, which manages others.
func (desk Desk) MayManage(kind op.Kind, managed, held []schema.Held) error {
	return allowAct(desk.Catalog(), kind, managed, held)
}

// Price is the account that pays for a draft which will name that many heads, and at least what it and its merges cost.
func (desk Desk) Price(d *Draft, heads int) (Account, uint64) {
	paying := desk.accountFor(d.Partition, d.act)
	return paying, estimateCost(desk.Catalog(), paying.Counter, d.Body, d.act, heads)
}

// estimateCost is at least the cost of an operation, and of the merges that must go before it.
func estimateCost(c *schema.Catalog, counter authority.Counter, body op.Body, a *act, heads int) uint64 {
	const ownParents = 1 + limit.Uses // its prev, and the operations that made its grants
	bytes, mentioned := op.Measure(body)
	if counter == authority.Membership && a != nil {
		mentioned += len(scopesBeyond(nil, a.Makes)) // their openers
	}
	merges := (heads + mentioned) / (limit.Parents - ownParents)
	return cost(c, counter, body, a, bytes, heads+mentioned+ownParents) + weighed(counter, uint64(merges)*(limit.OpCost+ownParents))
}

// Balance is a grant's allowance on an account, and what the branch that ends at tip has spent of it.
func (desk Desk) Balance(g authority.Grant, paying Account, tip Pos) (allowance, spent uint64) {
	allowance = desk.l.allowanceOf(desk.Catalog(), g, paying.limitedAs())
	if allowance == schema.Unlimited {
		return allowance, 0
	}
	return allowance, desk.l.spentThrough(tip, g.ID, paying.Counter)
}

// Reserve is the part of a grant's allowance on an account that its holder spends only on revocations: a fixed share.
// On the membership counter, which pays for no rows, it is also enough to revoke one by one all the live grants that were made under it, and some more.
func (r Roster) Reserve(g authority.GrantID, role schema.RoleID, paying Account, allowance uint64, more int) uint64 {
	c := r.l.catalog()
	if !canGrant(c, role) {
		return 0
	}
	needed := r.ReservedEach(paying) * uint64(r.l.authority.Enrolled(g)+more)
	return min(max(allowance/limit.ReserveShare, needed), allowance)
}

// ReservedEach is what a reserve on an account keeps for each grant that it must be able to revoke. It is zero where the reserve is only a fixed share.
func (r Roster) ReservedEach(paying Account) uint64 {
	if paying.Counter != authority.Membership || !hasMembershipInRoot(r.l.catalog()) {
		return 0
	}
	const bodyAndParents = 150 // for a cut, a mark in one group, and a few dozen heads
	return weighed(paying.Counter, limit.OpCost+limit.GrantCost+bodyAndParents) + limit.RevocationCost
}

// Complete fills in what follows from a draft's parents, which are ascending. It lowers the
// depths that row changes have seen as far as the operation needs to be valid.
func (desk Desk) Complete(d *op.Draft, parents []Pos) { desk.complete(d, parents, desk.l.catalog()) }

// complete is Complete for row changes that a given catalog numbers.
func (desk Desk) complete(d *op.Draft, parents []Pos, numbering *schema.Catalog) {
	l := desk.l
	s := l.summarize(d.Partition, oplog.NoAuthor, parents, nil)
	catalog := l.source.schemas.under(s.versions)
	d.Depth, d.Catalog = s.depth+1, catalog.Hash()
	d.Parents = l.log.AppendIDs(nil, parents)
	bounds := boundsOf(d.Partition, d.Depth, s.rootDepth)
	switch body := d.Body.(type) {
	case op.Rows:
		d.Body = fitSeen(numbering, body, bounds)
	case op.Schema:
		body.Rows = fitSeen(nil, body.Rows, bounds)
		d.Body = body
	}
}

// Stage signs d, and takes it down the same path as a peer's operation.
func (desk Desk) Stage(s *op.Signer, d op.Draft, parents []Pos) (Pos, error) {
	return desk.stage(s, d, parents, true)
}

func (desk Desk) stage(s *op.Signer, d op.Draft, parents []Pos, isLocal bool) (Pos, error) {
	signed, err := s.Sign(d)
	if err != nil {
		return 0, err
	}
	valid, err := desk.l.CheckFully(signed, parents)
	if refused := (invalid{}); errors.As(err, &refused) {
		return 0, refused.reason
	} else if err != nil {
		return 0, err
	}
	valid.local = isLocal
	return desk.l.Append(valid), nil
}

// StageOn is Complete and Stage for a draft whose parents may have an earlier schema than the log. If the log has the operation already, it stages nothing.
// Unless isLocal is set, the device does not take the operation's branch for its own.
func (desk Desk) StageOn(s *op.Signer, d op.Draft, parents []Pos, isLocal bool) (Pos, error) {
	l := desk.l
	catalog := l.source.schemas.under(l.summarize(d.Partition, oplog.NoAuthor, parents, nil).versions)
	if rows, isRows := d.Body.(op.Rows); isRows {
		if err := validateRows(catalog, rows); err != nil {
			return 0, err
		}
	}
	desk.complete(&d, parents, catalog)
	unsigned, err := s.Prepare(d)
	if err != nil {
		return 0, err
	}
	if p := l.log.Find(unsigned.ID()); p != 0 {
		return p, nil
	}
	return desk.stage(s, d, parents, isLocal)
}

// CheckProposal checks a proposal as Stage would, but for its founders' signatures. It stages nothing.
func (desk Desk) CheckProposal(v op.Verified, parents []Pos) error {
	return desk.l.checkUnsigned(&Valid{op: v, parents: parents})
}
