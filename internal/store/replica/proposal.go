package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// Propose drafts an action for the founders to sign, and signs it if this device
// is one of them. Of a revocation that takes several operations, it drafts the first.
func (r *Replica) Propose(now time.Time, a Action) (apitype.Proposal, error) {
	plan, err := r.planFor(now, a, byFounders)
	if err != nil {
		return apitype.Proposal{}, err
	}
	if len(plan.names) > 0 {
		return apitype.Proposal{}, fmt.Errorf("%w: a proposal cannot name a device; leave the name out", ErrBadRequest)
	}
	if len(plan.bodies) == 0 {
		return apitype.Proposal{}, fmt.Errorf("%w: it would change nothing", ErrBadRequest)
	}
	if len(a.Grants) > 0 { // The ledger refuses them if one operation cannot make them all.
		grants := op.Grants(mapped(a.Grants, grantBody))
		for i, g := range grants {
			role, _ := r.Ledger.Catalog().Role(g.Role)
			grants[i].As, _, _ = r.identityFor(a.Grants[i], schema.Held{Role: role, Scope: g.Scope}, byFounders) // The plan has passed it.
			grants[i].Base = r.Author.BaseOf(g, schema.Root)
		}
		plan.bodies = []op.Body{grants}
	}
	// A refusal of what takes several operations would let a thief escape by granting itself roles.
	plan.warning = strings.Trim(plan.unfinished+"; "+plan.warning, "; ")
	v, err := r.Author.Propose(op.GenerateSigner(), millis(now), plan.bodies[0])
	founders, need := r.Ledger.Founders()
	if err == nil && slices.Contains(founders, r.Signer.Key()) {
		v, err = cosign(r.folder, r.Signer, v, draftedHere)
	}
	if err != nil {
		return apitype.Proposal{}, err
	}
	p := describeProposal(v)
	p.Need, p.Warning = need, plan.warning
	return p, nil
}

// OpenProposal reads a proposal's file, and checks its signatures. It refuses row
// changes, which could not be shown to a signer who lacks the schema.
func OpenProposal(file []byte) (op.Verified, error) {
	o, err := op.Parse(file)
	if err != nil {
		return op.Verified{}, fmt.Errorf("this is not a proposal: %w", err)
	}
	if k := o.Body.Kind(); k == op.KindRows || k == op.KindMerge || k == op.KindGenesis {
		return op.Verified{}, fmt.Errorf("%w: an operation of the kind %q is not a proposal", ErrBadRequest, k)
	}
	if o.ChangeCount() > 0 {
		return op.Verified{}, fmt.Errorf("%w: a schema change that also changes rows is not a proposal", ErrBadRequest)
	}
	// Another grant could be revoked or suspended, and take the founders' decision down with it.
	if !slices.Equal(o.Uses, []op.GrantRef{{Op: o.DB}}) {
		return op.Verified{}, fmt.Errorf("%w: a proposal uses the founders' grant, and no other", ErrBadRequest)
	}
	return op.Verify(o)
}

// CosignProposal adds the signature of a folder's key to a proposal. If the proposal is a
// succession, the folder first records that.
func CosignProposal(folder disk.FS, v op.Verified) (op.Verified, error) {
	signer, err := ReadKey(folder)
	if err != nil {
		return op.Verified{}, err
	}
	return cosign(folder, signer, v, draftedElsewhere)
}

func cosign(folder disk.FS, signer *op.Signer, v op.Verified, from origin) (op.Verified, error) {
	if err := checkKnownSuccessions(folder, v.Op(), from); err != nil {
		return op.Verified{}, err
	}
	change, _ := v.Op().Body.(op.Schema)
	if err := CheckRaise(change.Text); err != nil {
		return op.Verified{}, err
	}
	signed, err := signer.Cosign(v)
	if err != nil {
		return op.Verified{}, fmt.Errorf("%w: %w", ErrBadRequest, err)
	}
	if o := v.Op(); IsSuccession(o) {
		err = recordSuccessions(folder, knownSuccession{o.DB, o.ID, from == draftedHere})
	}
	return signed, err
}

// CheckRaise refuses the text of a schema change that raises the rules to a number which this build lacks.
func CheckRaise(text string) error {
	if rules, raises := schema.ParseRaise(text); raises && rules > limit.Rules {
		return fmt.Errorf("%w: this build has rules %d, so it cannot sign a raise to %d; use a newer one", ErrBadRequest, limit.Rules, rules)
	}
	return nil
}

// DescribeProposal says what a proposal does and who has signed it, as far as its file tells.
func DescribeProposal(v op.Verified) apitype.Proposal {
	p := describeProposal(v)
	if kind := v.Op().Body.Kind(); kind == op.KindSchema && !IsSuccession(v.Op()) || kind == op.KindRevocation {
		p.Warning = "what this cancels depends on its parents, cut and marks, which have not been checked against a replica; " +
			"before you sign, see its dry run on one that you trust"
	}
	return p
}

func describeProposal(v op.Verified) apitype.Proposal {
	o := v.Op()
	return apitype.Proposal{
		File: o.Encode(), Op: o.ID, DB: o.DB, Signers: mapped(o.Cosigs, func(c op.Cosignature) op.Key { return c.Key }),
		Parents: o.Parents, Depth: o.Depth, Group: o.Partition, Content: contentOf(o.Body, nil),
	}
}

// ReviewProposal says what a proposal would do here, whoever has signed it. Nothing may be staged.
func (r *Replica) ReviewProposal(v op.Verified) (apitype.Effect, error) {
	if err := r.postponePolicy(v); err != nil {
		return apitype.Effect{}, err
	}
	review, err := r.Ledger.Reviewer().ReviewProposal(v)
	effect := r.EffectOf(review.Effect)
	effect.Warning = review.Warning
	return effect, err
}

// StageProposal stages a proposal that enough founders have signed. Unless force is set, it
// refuses one whose parents or marks would have it do here what its words do not say. The tables must show the saved log.
func (r *Replica) StageProposal(now time.Time, v op.Verified, force bool) (Result, error) {
	founders := r.Ledger.FoundersFor(v.Op())
	v, err := v.WithCosigners(founders.Keys) // Anyone can add a signature, and this copy would be invalid with it.
	if err != nil {
		return Result{}, err
	}
	if have, need := founders.Approvals(v.Op()), founders.Threshold; have < need && v.Op().DB == r.Ledger.DB() {
		return Result{}, fmt.Errorf("%w: %d of the founders have signed, and it takes %d", schema.ErrForbidden, have, need)
	}
	if err := r.postponeCostly(v.Op().Body); err != nil {
		return Result{}, err
	}
	if err := r.postponePolicy(v); err != nil {
		return Result{}, err
	}
	var unpurged string
	before := r.Log.Len()
	if next := r.proposedCatalog(v.Op()); next != nil {
		if unpurged, err = r.stageProposedPurge(next, force); err != nil {
			return Result{}, err
		}
	}
	hasPurged := r.Log.Len() > before
	p, warning, err := r.Ledger.Reviewer().SubmitProposal(v, force)
	if hasPurged && errors.Is(err, schema.ErrConstraint) {
		err = fmt.Errorf("%w. This device must first write the rows whose keys were reused; if the new policies forbid that, propose them separately", err)
	}
	if err != nil {
		return Result{}, err
	}
	return r.answer("", p, 0, nil, strings.Trim(warning+"; "+unpurged, "; ")), nil
}

// proposedCatalog is the schema that a proposal would make of the present one. It is nil if the proposal is of another
// kind, has been submitted already, or does not fit. The ledger refuses the last of those unless it is forced.
func (r *Replica) proposedCatalog(o *op.Op) *schema.Catalog {
	change, changesSchema := o.Body.(op.Schema)
	if !changesSchema || o.DB != r.Ledger.DB() || r.Log.Find(o.ID) != 0 {
		return nil
	}
	next, err := sandbox.Extend(r.Ledger.Catalog(), change.Text)
	if err != nil {
		return nil
	}
	return next
}

// StageMerge stages an empty operation that descends from all the root's heads.
func (r *Replica) StageMerge(now time.Time) error {
	_, err := r.Author.Write(r.Signer, millis(now), op.Merge{})
	return err
}
