package ledger

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A Valid is an operation that has passed Check. It may be appended once, and
// not after an Abort or a failed Commit.
type Valid struct {
	op      op.Verified
	parents []Pos
	ahead   []*Valid // during CheckAhead, the parents that are not in the log
	aborts  uint64
	depth   uint32

	past    past
	catalog *schema.Catalog // of its past
	uses    []*authority.Grant
	act     *authority.Act  // nil for row changes and merges
	version *schema.Version // for the genesis and schema changes
	memo    []byte          // see WriteRows
	local   bool            // see markLocal
}

// Op is the operation.
func (v Valid) Op() *op.Op { return v.op.Op() }

// Revises reports whether it is a revocation or a withdrawal.
func (v Valid) Revises() bool { return v.act != nil && revises(v.act.Kind) }

// Check judges an operation against its own causal past. The caller guarantees
// that parents are the positions of its parents, in any order, and leaves them
// unchanged until Append. An error that does not wrap ErrInvalid is a failure to
// read the log, and says nothing about the operation.
func (l *Ledger) Check(v op.Verified, parents []Pos) (Valid, error) {
	return l.checkAll(Valid{op: v.Whole(), parents: parents, aborts: l.aborts})
}

func (l *Ledger) checkAll(valid Valid) (Valid, error) {
	err := l.check(&valid)
	if err == nil {
		err = l.tree.CheckSigners(valid.Op())
	}
	if failure := l.failure(); failure != nil {
		return Valid{}, failure
	}
	if err != nil {
		return Valid{}, invalid{err}
	}
	return valid, nil
}

// CheckSigners reports a copy whose co-signatures are not the ones that it needs.
// They are outside the id, so another copy of the same operation may be right.
func (l *Ledger) CheckSigners(o *op.Op) error {
	if o.DB != l.DB() || l.log.Len() == 0 {
		return nil
	}
	return l.tree.CheckSigners(o)
}

// invalid wraps both ErrInvalid and the reason.
type invalid struct{ reason error }

func (e invalid) Error() string   { return ErrInvalid.Error() + ": " + e.reason.Error() }
func (e invalid) Unwrap() []error { return []error{ErrInvalid, e.reason} }

// check applies every rule but those about co-signers. The author's key needs
// none: signatures verify only under usable keys.
func (l *Ledger) check(v *Valid) (err error) {
	o := v.Op()
	if genesis, ok := o.Body.(op.Genesis); ok {
		return l.checkGenesis(v, genesis)
	}
	if o.DB != l.DB() {
		return fmt.Errorf("it belongs to database %s, not to %s", o.DB.Short(), l.DB().Short())
	}
	if !v.followsAhead() && !l.chained(o, v.parents) {
		return fmt.Errorf("its prev, %s, is not its author's operation number %d", o.Prev.Short(), o.Seq-1)
	}
	v.past, v.depth = l.summarize(v.parents)
	v.joinAhead()
	v.catalog = l.schemas.under(v.past.Barriers)
	switch {
	case o.Depth != v.depth:
		return fmt.Errorf("it claims depth %d, and its parents give it %d", o.Depth, v.depth)
	case o.Catalog != v.catalog.Hash():
		return fmt.Errorf("it claims another catalog than that of its past")
	case o.Partition != schema.Root:
		return fmt.Errorf("it is in the group %q, and the database has no groups", o.Partition)
	}
	if v.uses, err = l.tree.Cited(o); err != nil {
		return err
	}
	return l.checkBody(v)
}

const genesisDepth = 1

func (l *Ledger) checkGenesis(v *Valid, g op.Genesis) (err error) {
	o := v.Op()
	if db := l.DB(); db != (op.ID{}) && db != o.ID {
		return fmt.Errorf("it founds database %s, and this is %s", o.ID.Short(), db.Short())
	}
	for _, k := range g.Founders {
		if !k.Usable() {
			return errUnusable(k)
		}
	}
	v.act = newAct(o)
	v.version, err = schema.Compile(nil, o.ID, genesisDepth, g.Schema)
	return err
}

func errUnusable(k op.Key) error {
	return fmt.Errorf("%w: %s is not an Ed25519 key that only its owner can sign for", schema.ErrConstraint, k)
}

func newAct(o *op.Op) *authority.Act {
	return &authority.Act{ID: o.ID, Kind: o.Body.Kind(), Author: o.Author, Time: o.Time}
}

// chained reports whether o's prev, if it has one, is its author's previous operation.
func (l *Ledger) chained(o *op.Op, parents []Pos) bool {
	if o.Seq == 1 {
		return true
	}
	author, ok := l.log.AuthorOf(o.Author)
	isPrev := func(p Pos) bool {
		e := l.log.Entry(p)
		return e.ID == o.Prev && e.Author == author && e.Seq == o.Seq-1
	}
	// Only on a fork is it not the first operation of that name.
	return ok && (isPrev(l.log.At(author, o.Seq-1)) || slices.ContainsFunc(parents, isPrev))
}

func (l *Ledger) checkBody(v *Valid) (err error) {
	o := v.Op()
	var buf [4]schema.Held
	held := authority.AppendHeld(buf[:0], v.uses)
	switch body := o.Body.(type) {
	case op.Merge:
		return nil
	case op.Rows:
		if err := validateRows(v.catalog, body); err != nil {
			return err
		}
		if err := checkGenerations(body, o.Depth); err != nil {
			return err
		}
		return allowRows(v.catalog, body, o.Author, held)
	}
	v.act = newAct(o)
	v.act.Uses = v.uses
	if err := l.resolveAct(v.act, v.catalog, o.Body); err != nil {
		return err
	}
	if err := allowAct(v.catalog, v.act, held); err != nil {
		return err
	}
	switch body := o.Body.(type) {
	case op.Grants:
		return checkGrantees(body)
	case op.Proof:
		return l.checkProof(o, body)
	case op.Schema:
		v.version, err = schema.Compile(v.catalog, o.ID, o.Depth, body.Text)
	}
	return err
}

func (l *Ledger) checkProof(o *op.Op, proof op.Proof) error {
	g := l.tree.Grant(proof.Grant)
	switch {
	case g == nil || g.Number == 0:
		return fmt.Errorf("%w: it names no grant that can be suspended", ErrNotFound)
	case o.Evidence[0].Author != g.Key:
		return fmt.Errorf("%w: the evidence is not by the grant's key", op.ErrSignature)
	}
	return nil
}

func validateRows(c *schema.Catalog, rows op.Rows) error {
	for i := range rows {
		if err := c.Validate(&rows[i]); err != nil {
			return err
		}
	}
	return nil
}

func allowRows(c *schema.Catalog, rows op.Rows, author op.Key, held []schema.Held) error {
	for i := range rows {
		if err := c.Allows(&rows[i], author, held); err != nil {
			return err
		}
	}
	return nil
}

func checkGrantees(grants op.Grants) error {
	for _, g := range grants {
		if !g.Key.Usable() {
			return errUnusable(g.Key)
		}
	}
	return nil
}

// resolveAct finds what a body refers to. All of that is among the operation's
// parents, and so in its past.
func (l *Ledger) resolveAct(a *authority.Act, c *schema.Catalog, body op.Body) (err error) {
	switch body := body.(type) {
	case op.Grants:
		a.Made, err = grantsMade(c, body)
	case op.Revocation:
		err = l.resolveRevocation(a, body)
	case op.Withdrawal:
		if a.Withdraws = l.tree.Act(body.Revocation); a.Withdraws == nil || a.Withdraws.Kind != op.KindRevocation {
			err = fmt.Errorf("%w: %s is not a revocation", ErrNotFound, body.Revocation.Short())
		}
	}
	return err
}

func grantsMade(c *schema.Catalog, grants op.Grants) ([]authority.Grant, error) {
	made := make([]authority.Grant, len(grants))
	for i, g := range grants {
		role, ok := c.Role(g.Role)
		if !ok {
			return nil, fmt.Errorf("%w: the schema has no role %q", schema.ErrConstraint, g.Role)
		}
		made[i] = authority.Grant{Key: g.Key, Held: schema.Held{Role: role, Scope: g.Scope}}
	}
	return made, nil
}

func (l *Ledger) resolveRevocation(a *authority.Act, r op.Revocation) error {
	grantees := map[op.Key]bool{}
	for _, ref := range r.Grants {
		g := l.tree.Grant(ref)
		if g == nil {
			return fmt.Errorf("%w: operation %s made no grant at place %d", ErrNotFound, ref.Op.Short(), ref.Index)
		}
		a.Revokes, grantees[g.Key] = append(a.Revokes, g), true
	}
	for _, m := range r.Marks {
		if !grantees[m.Author] {
			return errForeignCut(authority.Tip{ID: m.ID, Author: m.Author})
		}
	}
	for _, id := range r.Cut {
		p := l.log.Find(id)
		if p == 0 {
			return fmt.Errorf("%w: operation %s", ErrNotFound, id.Short())
		}
		tip := l.tip(p)
		if !grantees[tip.Author] {
			return errForeignCut(tip)
		}
		a.Cut = append(a.Cut, tip)
	}
	return nil
}

func errForeignCut(tip authority.Tip) error {
	return fmt.Errorf("%w: operation %s cannot be kept by this revocation, since it is by another key, %s",
		schema.ErrConstraint, tip.ID.Short(), tip.Author.Short())
}

// managed is the grants that an act makes or revokes, or whose revocation it withdraws.
func managed(a *authority.Act) []schema.Held {
	if a.Withdraws != nil {
		a = a.Withdraws
	}
	held := authority.AppendHeld(nil, a.Revokes)
	for i := range a.Made {
		held = append(held, a.Made[i].Held)
	}
	return slices.Compact(held)
}

func allowAct(c *schema.Catalog, a *authority.Act, held []schema.Held) error {
	// Any other grant could be revoked, and take the schema down with it.
	if a.Kind == op.KindSchema && (len(held) != 1 || held[0].Role != schema.Founder) {
		return fmt.Errorf("%w: a schema change uses the founders' grant, and no other", schema.ErrForbidden)
	}
	for _, target := range managed(a) {
		if err := authority.MayManage(c, held, target); err != nil {
			return err
		}
	}
	return nil
}
