package tidewatch

import (
	"cmp"
	"context"
	"fmt"

	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/coverage/receipt"
	"tidewatch.example/tidewatch/internal/decide/procedure"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// An Action changes who may do what, or the schema. Exactly one of its first nine fields is set.
type Action struct {
	Grants   []Grant
	TopUp    *Key // a device: see [DB.TopUp]
	Rename   *Rename
	Revoke   *Revocation
	Withdraw *ID    // a revocation
	Schema   string // the whole new schema
	Founders *Succession
	// RenewGroup names a group. The grants that were made in it under rules 1 are made again in the root, so that every
	// device accepts their holders. This device must be synced in the group, or it would let revoked keys back in.
	RenewGroup string
	Move       *Move // see [DB.Move]

	// Role and Scope go with TopUp, which then renews that role alone. That is needed if the device
	// may have been enrolled in either of two. Scope may be left out if the device has the role in only one.
	Role, Scope string

	// BasedOn, if not empty, is the text from [DB.Schema] that Schema was edited from. The action
	// is refused if that is no longer the schema, since it would undo what has been changed meanwhile.
	// Set it whenever Schema is an edit of that text. It is optional because a schema may also come from a file.
	BasedOn string

	// ChangeAnswers is [Revocation.ChangeAnswers] for a withdrawal or a move.
	ChangeAnswers bool

	After     []ID   // first wait until these are visible
	RequestID string // a retry with the same one gets the first answer
}

func (a Action) internal() (_ replica.Action, err error) {
	a.Schema, err = procedure.Expand(a.Schema)
	var move *replica.Move
	if a.Move != nil {
		move = &replica.Move{Move: *a.Move}
	}
	return replica.Action{
		Grants: a.Grants, TopUp: a.TopUp, Rename: a.Rename, Revoke: a.Revoke, Withdraw: a.Withdraw, Schema: a.Schema,
		Founders: (*schema.Succession)(a.Founders), RenewGroup: a.RenewGroup, Move: move,
		Role: a.Role, Scope: a.Scope, BasedOn: a.BasedOn, ChangeAnswers: a.ChangeAnswers, After: a.After, RequestID: a.RequestID,
	}, wrap(err)
}

// Grant gives roles to devices, as one operation.
func (db *DB) Grant(ctx context.Context, grants ...Grant) (Result, error) {
	return db.Do(ctx, Action{Grants: grants})
}

// TopUp gives a device another allowance, by granting it its [DB.Renewals]. Let only a
// person ask for that: an automatic top-up would race a revocation, and let a thief back in.
func (db *DB) TopUp(ctx context.Context, device Key) (Result, error) {
	return db.Do(ctx, Action{TopUp: &device})
}

// Renewals lists the grants that would top a device up: one for each role and scope in which it
// has an allowance, and which this device could grant. A role must have come with the device's
// enrolment, from this device or from the founders, since one that a thief gave would outlast
// the thief. TopUp warns of any that are left out. If either of two grants may be the enrolment, it fails with [ErrConstraint]: see [Action.Role].
func (db *DB) Renewals(ctx context.Context, device Key) ([]Grant, error) {
	grants, _, err := db.node.Load().Inviter.Renewals(ctx, author.RenewalRequest{Target: device, Limited: true})
	return grants, db.wrap(err)
}

// Accept lets this device use the grants that an operation has made for it. Work under a grant falls if the granter
// proves to be a thief, so let only a person ask for this. No call is needed for a device's first grant, a ticket's,
// the founders', or one from the same granter as before. Any other raises the alert unaccepted_grant.
func (db *DB) Accept(ctx context.Context, op ID) error {
	return db.wrap(db.node.Load().Accept(ctx, op))
}

// Revoke ends a device's grants, and cancels what it did after the cut.
func (db *DB) Revoke(ctx context.Context, r Revocation) (Result, error) {
	return db.Do(ctx, Action{Revoke: &r})
}

// Do carries out any Action, such as withdrawing a revocation or changing the
// schema.
func (db *DB) Do(ctx context.Context, a Action) (_ Result, err error) {
	ctx, end := receipt.Begin(ctx)
	defer func() { end(err) }()
	action, err := db.internalAction(ctx, a)
	if err != nil {
		return db.unlessAnswered(ctx, a.RequestID, err)
	}
	result, err := db.node.Load().Do(ctx, action)
	return resultOf(result), db.wrap(err)
}

// DryRun says what Do would do now, and writes nothing.
func (db *DB) DryRun(ctx context.Context, a Action) (Effect, error) {
	action, err := db.internalAction(ctx, a)
	if err != nil {
		return Effect{}, err
	}
	found, err := db.node.Load().DryRun(ctx, action)
	return db.namedEffect(ctx, found), db.wrap(err)
}

func (db *DB) namedEffect(ctx context.Context, effect Effect) Effect {
	var names nameSlots
	names.addGrants(effect.Grants)
	names.fill(ctx, db)
	return effect
}

// Propose drafts an Action that takes several founders. This device signs the draft if it is a founder. The other founders add their
// signatures to the proposal's File with [Cosign], and anyone hands that file to [DB.Submit]. Propose saves nothing, except merges if
// a schema change could not otherwise descend from all that is here.
func (db *DB) Propose(ctx context.Context, a Action) (Proposal, error) {
	action, err := a.internal()
	if err != nil {
		return Proposal{}, err
	}
	proposal, err := db.node.Load().Propose(ctx, action)
	return proposal, db.wrap(err)
}

// ReadProposal checks a proposal's signatures, and says what its file holds. What that
// would do takes a replica to tell: see [DB.ReviewProposal].
func ReadProposal(file []byte) (Proposal, error) {
	v, err := replica.OpenProposal(file)
	if err != nil {
		return Proposal{}, wrap(err)
	}
	return replica.DescribeProposal(v), nil
}

// Cosign adds the signature of the device whose folder is dir to a proposal. It needs only the
// key: no network, and no copy of the database. But only a replica can tell what a schema change,
// or a revocation with marks, would do, so it refuses those with [ErrConstraint]. See [DB.Cosign].
func Cosign(dir string, file []byte) (Proposal, error) {
	if p, err := ReadProposal(file); err == nil && p.NeedsReview() {
		unreviewed := fmt.Errorf("%w: nothing was signed, since only a replica can tell what this proposal would cancel or keep", schema.ErrConstraint)
		return Proposal{}, wrap(cmp.Or(replica.CheckRaise(p.Schema), unreviewed))
	}
	return ForceCosign(dir, file)
}

// Cosign signs any proposal with the key in dir, which may be another device's folder. It
// refuses, with [ErrConstraint], one of which [DB.ReviewProposal] warns.
func (db *DB) Cosign(ctx context.Context, dir string, file []byte) (Proposal, error) {
	effect, err := db.ReviewProposal(ctx, file)
	if err != nil {
		return Proposal{}, err
	}
	if effect.Warning != "" {
		return Proposal{}, wrap(fmt.Errorf("%w: nothing was signed, since %s", schema.ErrConstraint, effect.Warning))
	}
	signed, err := ForceCosign(dir, file)
	signed.Warning = ""
	return signed, err
}

// ForceCosign is [Cosign] without that refusal, for someone who has seen [DB.ReviewProposal] elsewhere.
// Even so it refuses a proposal that was drafted without a [Succession] which dir has signed or held.
func ForceCosign(dir string, file []byte) (Proposal, error) {
	folder, err := openFolder(dir)
	if err != nil {
		return Proposal{}, wrap(err)
	}
	v, err := replica.OpenProposal(file)
	if err != nil {
		return Proposal{}, wrap(err)
	}
	if v, err = replica.CosignProposal(folder, v); err != nil {
		return Proposal{}, wrap(err)
	}
	return replica.DescribeProposal(v), nil
}

// ReviewProposal says what a proposal would do if it were submitted here now, and writes
// nothing. The Warning is set if its parents or marks make that differ from what its words say.
// Each founder should see this before signing.
func (db *DB) ReviewProposal(ctx context.Context, file []byte) (Effect, error) {
	v, err := replica.OpenProposal(file)
	if err != nil {
		return Effect{}, wrap(err)
	}
	found, err := db.node.Load().ReviewProposal(ctx, v)
	return db.namedEffect(ctx, found), db.wrap(err)
}

// Submit saves a proposal that enough founders have signed. It refuses, with [ErrConstraint],
// a policy change that would cancel anything here, and whatever else this replica cannot
// show to do just what its words say.
func (db *DB) Submit(ctx context.Context, file []byte) (Result, error) {
	return db.submit(ctx, file, false)
}

// ForceSubmit is Submit without those refusals, for someone who has seen [DB.ReviewProposal].
func (db *DB) ForceSubmit(ctx context.Context, file []byte) (Result, error) {
	return db.submit(ctx, file, true)
}

func (db *DB) submit(ctx context.Context, file []byte, force bool) (Result, error) {
	v, err := replica.OpenProposal(file)
	if err != nil {
		return Result{}, wrap(err)
	}
	result, err := db.node.Load().Submit(ctx, v, force)
	return resultOf(result), db.wrap(err)
}
