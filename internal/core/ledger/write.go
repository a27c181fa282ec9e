package ledger

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// ErrQuorum marks a write that only the founders together could make, by one of
// them alone. Propose is the way. Such an error also wraps schema.ErrForbidden.
var ErrQuorum = errors.New("this takes several founders' signatures")

// Write stages a new operation by s that descends from everything in the log.
// If the log has more heads than one operation can name, merges go first. A
// body that is refused stages nothing.
func (l *Ledger) Write(s *op.Signer, nowMs int64, body op.Body) (Pos, error) {
	return l.write(s, nowMs, body, nil)
}

// WriteRows is Write for row changes, with a memo: bytes that are saved with the
// operation, in this log only. Memo reads them back. Like Write, it replaces, in
// place, the generations that are too great and the causes that cannot be named.
func (l *Ledger) WriteRows(s *op.Signer, nowMs int64, rows op.Rows, memo []byte) (Pos, error) {
	return l.write(s, nowMs, rows, memo)
}

// Memo is what WriteRows was given for the operation at p, whose record is rec.
func (l *Ledger) Memo(p Pos, rec oplog.Record) []byte {
	if len(rec.Note) == 0 || l.log.Entry(p).Kind != op.KindRows {
		return nil
	}
	return l.decode(p, rec, nil).memo
}

func (l *Ledger) write(s *op.Signer, nowMs int64, body op.Body, memo []byte) (Pos, error) {
	if body == nil {
		body = op.Merge{}
	}
	d := op.Draft{Time: max(nowMs, 0), Body: body}
	if body.Kind() == op.KindGenesis {
		if l.log.Len() > 0 {
			return 0, fmt.Errorf("%w: this folder already holds database %s", schema.ErrConstraint, l.DB())
		}
		d.Seq = 1
		return l.stage(s, d, nil, nil)
	}
	if l.log.Len() == 0 {
		return 0, ErrNoDatabase
	}
	uses, err := l.cite(s.Key(), body)
	if failure := l.failure(); failure != nil {
		return 0, failure
	} else if err != nil {
		return 0, err
	}
	d.DB = l.DB()
	for _, g := range uses {
		d.Uses = append(d.Uses, g.Ref())
	}
	rows, _ := body.(op.Rows)
	l.chooseCauses(rows, d.Uses[0].Op)
	if err := l.narrow(s, d); err != nil {
		return 0, err
	}
	d, parents := l.place(s.Key(), d, l.log.Heads())
	lowerGenerations(rows, d.Depth)
	return l.stage(s, d, parents, memo)
}

// narrow writes merges until d can name every head.
func (l *Ledger) narrow(s *op.Signer, d op.Draft) error {
	room := limit.Parents - len(mentions(d)) - 1 // one is for prev
	if room < 0 {
		return fmt.Errorf("%w: the operation mentions %d others, and may mention %d", op.ErrTooLarge, len(mentions(d)), limit.Parents-1)
	}
	if len(l.log.Heads()) <= room {
		return nil
	}
	// A rehearsal at full size, so that a refusal comes before any merge.
	trial, _ := l.place(s.Key(), d, l.log.Heads()[:room])
	if _, err := s.Sign(trial); err != nil {
		return err
	}
	d.Body = op.Merge{}
	for heads := l.log.Heads(); len(heads) > max(room, 1) || room == 0 && heads[0] != l.ownTip(s.Key()); heads = l.log.Heads() {
		merge, parents := l.place(s.Key(), d, heads[:min(len(heads), limit.Parents-len(d.Uses)-1)])
		if _, err := l.stage(s, merge, parents, nil); err != nil {
			return err
		}
	}
	return nil
}

// mentions is the operations that d's grants and body refer to.
func mentions(d op.Draft) []op.ID {
	var ids []op.ID
	refs := d.Uses
	switch body := d.Body.(type) {
	case op.Rows:
		for i := range body {
			if body[i].Cause != (op.ID{}) {
				ids = append(ids, body[i].Cause)
			}
		}
	case op.Revocation:
		ids, refs = append(ids, body.Cut...), slices.Concat(refs, body.Grants)
	case op.Withdrawal:
		ids = append(ids, body.Revocation)
	}
	for _, g := range refs {
		ids = append(ids, g.Op)
	}
	slices.SortFunc(ids, op.ID.Compare)
	return slices.Compact(ids)
}

// ownTip is where k's chain goes on, or zero. A forked key keeps to the branch
// that it has written on here: any other may have more on its way, and a write
// there would fork it again. Failing that, it takes the longest.
func (l *Ledger) ownTip(k op.Key) Pos {
	author, ok := l.log.AuthorOf(k)
	if !ok {
		return 0
	}
	if l.log.Forked(author) {
		for _, tip := range slices.Backward(l.log.Tips(author)) {
			if mark(l.log.Mark(tip))&markLocal != 0 {
				return tip
			}
		}
	}
	return l.log.At(author, l.log.Top(author))
}

// withOwnTips adds the ends of k's branches to a merge's parents, if they fit.
// That shows peers at a glance that one device holds them all, as after a restore.
func (l *Ledger) withOwnTips(k op.Key, parents []Pos) []Pos {
	author, ok := l.log.AuthorOf(k)
	if !ok {
		return parents
	}
	if tips := l.log.Tips(author); len(tips) <= limit.MergedBranches && len(parents)+len(tips) <= limit.Parents {
		return append(parents, tips...)
	}
	return parents
}

// place makes d the next on k's chain, after heads, and finds all its parents.
func (l *Ledger) place(k op.Key, d op.Draft, heads []Pos) (op.Draft, []Pos) {
	parents := slices.Clone(heads)
	d.Seq, d.Prev = 1, op.ID{}
	if prev := l.ownTip(k); prev != 0 {
		e := l.log.Entry(prev)
		d.Seq, d.Prev, parents = e.Seq+1, e.ID, append(parents, prev)
	}
	for _, id := range mentions(d) {
		if a := l.tree.Act(id); a != nil {
			parents = append(parents, a.Pos)
		} else {
			parents = append(parents, l.log.Find(id))
		}
	}
	if d.Body.Kind() == op.KindMerge {
		parents = l.withOwnTips(k, parents)
	}
	slices.Sort(parents)
	parents = slices.Compact(parents)
	past, depth := l.summarize(parents)
	d.Depth, d.Catalog = depth, l.schemas.under(past.Barriers).Hash()
	d.Parents = make([]op.ID, len(parents))
	for i, p := range parents {
		d.Parents[i] = l.log.ID(p)
	}
	return d, parents
}

// stage signs d, and takes it down the same path as a peer's operation.
func (l *Ledger) stage(s *op.Signer, d op.Draft, parents []Pos, memo []byte) (Pos, error) {
	signed, err := s.Sign(d)
	if err != nil {
		return 0, err
	}
	valid, err := l.Check(signed, parents)
	if refused := (invalid{}); errors.As(err, &refused) {
		return 0, refused.reason
	} else if err != nil {
		return 0, err
	}
	valid.memo, valid.local = memo, true
	return l.Append(valid), nil
}

// usable is the grants that k could use in a new operation signed by itself
// alone, in order of arrival.
func (l *Ledger) usable(k op.Key) []*authority.Grant {
	judge := l.now()
	_, threshold := l.tree.Founders()
	return slices.DeleteFunc(slices.Clone(l.tree.GrantsOf(k)), func(g *authority.Grant) bool {
		return g.Number == 0 && threshold > 1 || !judge.Usable(g)
	})
}

// cite chooses the grants for k to use for body.
func (l *Ledger) cite(k op.Key, body op.Body) ([]*authority.Grant, error) {
	c := l.schemas.latest
	candidates := l.usable(k)
	allows := func([]schema.Held) error { return nil }
	switch body := body.(type) {
	case op.Merge:
	case op.Rows:
		if err := validateRows(c, body); err != nil {
			return nil, err
		}
		allows = func(held []schema.Held) error { return allowRows(c, body, k, held) }
	default:
		a, err := l.rehearse(body)
		if err != nil {
			return nil, err
		}
		allows = func(held []schema.Held) error { return allowAct(c, a, held) }
		if candidates, err = aboveAll(c, candidates, a); err != nil {
			return nil, l.refusal(k, err)
		}
	}
	if len(candidates) == 0 {
		return nil, l.refusal(k, fmt.Errorf("%w: %s", schema.ErrForbidden, l.Access(k).whyNot()))
	}
	uses, err := earliestSufficient(candidates, allows)
	if err != nil {
		return nil, l.refusal(k, err)
	}
	if len(uses) > limit.Uses {
		return nil, fmt.Errorf("%w: the operation needs %d grants, and may use %d; split it", op.ErrTooLarge, len(uses), limit.Uses)
	}
	return uses, nil
}

// refusal adds to err, for a founder, that the founders together would be allowed.
func (l *Ledger) refusal(k op.Key, err error) error {
	if founders, threshold := l.tree.Founders(); threshold > 1 && slices.Contains(founders, k) {
		return fmt.Errorf("%w (%w: propose it, and have %d of them sign)", err, ErrQuorum, threshold)
	}
	return err
}

// rehearse resolves a body as if it came after everything in the log, and
// checks all of it that does not depend on its author.
func (l *Ledger) rehearse(body op.Body) (*authority.Act, error) {
	a := &authority.Act{Kind: body.Kind()}
	if err := l.resolveAct(a, l.schemas.latest, body); err != nil {
		return nil, err
	}
	var err error
	switch body := body.(type) {
	case op.Grants:
		if len(body) > limit.Grants {
			return nil, fmt.Errorf("%w: the operation makes %d grants, and may make %d; split it", op.ErrTooLarge, len(body), limit.Grants)
		}
		err = checkGrantees(body)
	case op.Schema:
		_, err = schema.Compile(l.schemas.latest, op.ID{}, math.MaxUint32, body.Text)
	}
	return a, err
}

// aboveAll keeps the grants whose rank lets a use them, unless they cannot do.
func aboveAll(c *schema.Catalog, grants []*authority.Grant, a *authority.Act) ([]*authority.Grant, error) {
	if len(grants) == 0 {
		return nil, nil
	}
	targets := managed(a)
	above := slices.DeleteFunc(slices.Clone(grants), func(g *authority.Grant) bool {
		return slices.ContainsFunc(targets, func(t schema.Held) bool { return !c.Outranks(g.Role, t.Role) })
	})
	for _, t := range targets {
		if firstOver(c, grants, t) < 0 {
			return nil, fmt.Errorf("%w: this device holds no role above %s in scope %q", schema.ErrForbidden, c.RoleName(t.Role), t.Scope)
		}
	}
	for _, t := range targets {
		if firstOver(c, above, t) < 0 {
			return nil, fmt.Errorf("%w: the grant that lets this device manage %s in scope %q is not above all the other roles here; use one operation for each role",
				schema.ErrForbidden, c.RoleName(t.Role), t.Scope)
		}
	}
	return above, nil
}

// firstOver is the index of the first of grants that could have made target, or -1.
func firstOver(c *schema.Catalog, grants []*authority.Grant, target schema.Held) int {
	return slices.IndexFunc(grants, func(g *authority.Grant) bool {
		return c.Outranks(g.Role, target.Role) && c.Covers(g.Scope, target.Scope)
	})
}

// earliestSufficient picks grants that allows accepts, of which the latest is as
// early as can be, then the next latest, and so on. None is to spare. Age comes
// before number: one broad grant that a thief planted must not displace two
// honest ones. More grants must never allow less.
func earliestSufficient(grants []*authority.Grant, allows func([]schema.Held) error) ([]*authority.Grant, error) {
	var chosen []*authority.Grant
	try := func(n int) error {
		return allows(authority.AppendHeld(authority.AppendHeld(nil, chosen), grants[:n]))
	}
	if try(1) == nil {
		return grants[:1], nil
	}
	if err := try(len(grants)); err != nil {
		return nil, err
	}
	for n := len(grants); ; n-- {
		if n = sort.Search(n, func(i int) bool { return try(i) == nil }); n == 0 {
			return chosen, nil
		}
		chosen = append(chosen, grants[n-1])
	}
}
