package tidewatch

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// A Grant gives a device a role within a scope.
type Grant struct {
	Key   Key    `json:"key"`
	Role  string `json:"role"`
	Scope string `json:"scope"`          // "*" is every scope
	Name  string `json:"name,omitempty"` // what to call the device
}

// A Revocation ends every grant of a key that this device outranks. Exactly one of Tips, KeepThrough, KeepNone, Since,
// KeepAll, KeepLive and KeepCancelled chooses the cut. There is no default, since no cut suits both a thief and someone who is leaving.
type Revocation struct {
	Key Key
	// Tips, if not nil, is [Cut.Tips] from a dry run. It keeps just what that dry run showed, whatever has arrived since.
	Tips        []ID
	KeepThrough []ID // keep these, and what precedes them on the key's chain
	// KeepNone cancels all that a thief did, with no need to know when the theft was. It is off because the owner's
	// work goes too. Set it for a key that never did honest work. The gain was not measured. See journal/authority.md.
	KeepNone bool // keep nothing
	// Since keeps what this replica had received by then. If some operations claim a time on the other side,
	// [Result.Disputed] lists them, and an alert stays until the cut has been moved, be it to the same place.
	Since time.Time
	// KeepAll keeps all that is here now, as for someone who is leaving. It cancels what has not arrived,
	// so first look at [Cut.LastSyncMs] in a dry run.
	KeepAll bool
	// KeepLive keeps all that is here now, but for work that is cancelled already and that no live work builds on.
	// If there is such work, KeepAll is refused.
	//
	// It spares every replica that work. It is off because no withdrawal can then bring the work back. Set it if the
	// work is a thief's. The gain was not measured. See journal/bugs/default-cut-carries-cancelled-work.md.
	KeepLive bool
	// KeepCancelled keeps all that is here now, with that cancelled work. Unlike Since, it needs no clock.
	//
	// It lets a withdrawal bring that work back. It is off because every replica must then store the work. Set it if the
	// work is honest. The gain was not measured. See journal/bugs/app-keep-it-cancels-later-work.md.
	KeepCancelled bool

	// CancelUnordered goes with KeepThrough. Without it, the revocation is refused if it would cancel work,
	// in a partition with no named operation, that may have been written before those that are named.
	// So it is if it would cancel a branch that a restored device passed over by a guess.
	//
	// It keeps a thief from putting off its revocation. It is off because honest work may be cancelled. Set it once
	// a dry run has shown what goes. The gain was not measured. See journal/bugs/keep-through-by-arrival.md.
	CancelUnordered bool
	// Partial lets a device revoke although it has left out a group that it manages, and so cannot keep the key's work
	// there or end a grant that was made there, or cannot pay to name all the key's cancelled grants. Without it, that is refused.
	//
	// It shuts a thief out of the other groups at once. It is off because the thief may keep a grant. Set it if no device
	// that follows them all is at hand. The gain was not measured. See journal/bugs/revoke-misses-dropped-group.md.
	Partial bool
	// Move replaces the cut of the key's standing revocations with this one, which may keep more. It saves a new
	// revocation and then withdraws the old ones, so the key stays out throughout. KeepAll then keeps cancelled work too.
	Move bool
}

// A Cut is what a revocation would keep.
type Cut struct {
	// Tips is the last operation that stays on each of the key's branches. Pass it on as [Revocation.Tips].
	Tips []ID `json:"tips"`
	// Disputed lists, for a cut by time, the operations that claim to be on one side of that time and were received on
	// the other, earliest first. Tips goes by receipt, since a thief can claim any time. Let a person choose the last to keep.
	Disputed []Entry `json:"disputed"`
	// LastSyncMs is the time of the key's latest operation here, in Unix milliseconds, or zero if there is none.
	// Unless Linked is set, the device may have done more since, and every cut cancels that.
	LastSyncMs int64 `json:"last_sync_ms"`
	// Linked says that this replica has a link to the device now, and has had all its work.
	Linked bool `json:"linked"`
}

// A Rename gives a device a name, under each of its grants that this device outranks.
type Rename struct {
	Key  Key
	Name string
}

// An Action changes who may do what, or the schema. Exactly one of its first eight fields is set.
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

	// Role and Scope go with TopUp, which then renews that role alone. That is needed if the device
	// may have been enrolled in either of two. Scope may be left out if the device has the role in only one.
	Role, Scope string

	// BasedOn, if not empty, is the text from [DB.Schema] that Schema was edited from. The action
	// is refused if that is no longer the schema, since it would undo what has been changed meanwhile.
	// Set it whenever Schema is an edit of that text. It is optional because a schema may also come from a file.
	BasedOn string

	After     []ID   // first wait until these are visible
	RequestID string // a retry with the same one gets the first answer
}

func (a Action) internal() replica.Action {
	return replica.Action{
		Grants: mapped(a.Grants, func(g Grant) replica.Grant { return replica.Grant(g) }),
		TopUp:  a.TopUp, Rename: (*replica.Rename)(a.Rename), Revoke: (*replica.Revocation)(a.Revoke), Withdraw: a.Withdraw, Schema: a.Schema,
		Founders: (*schema.Succession)(a.Founders), RenewGroup: a.RenewGroup,
		Role: a.Role, Scope: a.Scope, BasedOn: a.BasedOn, After: a.After, RequestID: a.RequestID,
	}
}

// A GrantState is a grant and the verdict on it. The founders' has no Key.
type GrantState struct {
	ID ID `json:"id"`
	Grant
	Op      ID     `json:"op"` // that made it
	Granter Key    `json:"granter"`
	Status  string `json:"status"` // live, revoked or cancelled; or renewed, in the dry run of a renewal
}

func grantStateOf(g replica.GrantState) GrantState {
	return GrantState{g.ID, Grant(g.Grant), g.Op, g.Granter, g.Status}
}

// A RevocationState is a revocation and the verdict on it.
type RevocationState struct {
	Op     ID     `json:"op"`
	Author Key    `json:"author"`
	Keys   []Key  `json:"keys"`   // whose grants it ends
	Status string `json:"status"` // live, withdrawn or cancelled
}

// An Effect is what an Action would change. Each list stops at 1,000 entries.
type Effect struct {
	// Revocations would begin or cease to stand. One that falls lets a key back in.
	Revocations []RevocationState `json:"revocations"`
	Grants      []GrantState      `json:"grants"`

	// Cancelled and Revived count the operations that would lose their effect, or regain it.
	Cancelled    int  `json:"cancelled"`
	Revived      int  `json:"revived"`
	CancelledOps []ID `json:"cancelled_ops"`
	RevivedOps   []ID `json:"revived_ops"`

	// Cut is what a revocation would keep.
	Cut *Cut `json:"cut,omitempty"`
	// Steps is what a schema change does, in words.
	Steps []string `json:"steps,omitempty"`
	// Warning says what else to know first, as that a revocation would keep less than was asked.
	Warning string `json:"warning,omitempty"`
}

func effectOf(e replica.Effect) Effect {
	revocations := mapped(e.Revocations, func(r replica.RevocationState) RevocationState { return RevocationState(r) })
	effect := Effect{revocations, mapped(e.Grants, grantStateOf), e.Cancelled, e.Revived, e.CancelledOps, e.RevivedOps, nil, e.Steps, e.Warning}
	if e.Cut != nil {
		effect.Cut = &Cut{e.Cut.Tips, mapped(e.Cut.Disputed, entryOf), e.Cut.LastSyncMs, e.Cut.IsLinked}
	}
	return effect
}

// A Proposal is an Action that is gathering the founders' signatures.
type Proposal struct {
	File    []byte `json:"file"` // to pass from one founder to the next
	Op      ID     `json:"op"`
	DB      ID     `json:"db"`
	Signers []Key  `json:"signers"`
	Need    int    `json:"need,omitempty"`    // how many founders must sign, where that is known
	Warning string `json:"warning,omitempty"` // if it does less than was asked, or has not been checked

	// A policy change cancels the forbidden writes that it neither descends from nor marks.
	Parents []ID   `json:"parents"`
	Depth   uint32 `json:"depth"`           // the length of the longest path to it from the genesis
	Group   string `json:"group,omitempty"` // in which it acts, unless that is the root
	Content
}

func proposalOf(p replica.Proposal) Proposal {
	return Proposal{p.File, p.Op, p.DB, p.Signers, p.Need, p.Warning, p.Parents, p.Depth, p.Group, contentOf(p.Content)}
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
	return mapped(grants, func(g replica.Grant) Grant { return Grant(g) }), db.wrap(err)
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
func (db *DB) Do(ctx context.Context, a Action) (Result, error) {
	result, err := db.node.Load().Do(ctx, a.internal())
	return resultOf(result), db.wrap(err)
}

// DryRun says what Do would do now, and writes nothing.
func (db *DB) DryRun(ctx context.Context, a Action) (Effect, error) {
	found, err := db.node.Load().DryRun(ctx, a.internal())
	return db.namedEffect(ctx, found), db.wrap(err)
}

func (db *DB) namedEffect(ctx context.Context, found replica.Effect) Effect {
	effect := effectOf(found)
	var names nameSlots
	names.addGrants(effect.Grants)
	names.fill(ctx, db)
	return effect
}

// Propose drafts an Action that takes several founders, signed by this device
// if it is one. The others add their signatures to its File with [Cosign], and
// anyone hands that to [DB.Submit]. It saves nothing, except merges if a schema
// change could not otherwise descend from all that is here.
func (db *DB) Propose(ctx context.Context, a Action) (Proposal, error) {
	proposal, err := db.node.Load().Propose(ctx, a.internal())
	return proposalOf(proposal), db.wrap(err)
}

// ReadProposal checks a proposal's signatures, and says what its file holds. What that
// would do takes a replica to tell: see [DB.ReviewProposal].
func ReadProposal(file []byte) (Proposal, error) {
	v, err := replica.OpenProposal(file)
	if err != nil {
		return Proposal{}, wrap(err)
	}
	return proposalOf(replica.DescribeProposal(v)), nil
}

// Cosign adds the signature of the device whose folder is dir to a proposal. It needs only the
// key: no network, and no copy of the database. But only a replica can tell what a schema change,
// or a revocation with marks or notices, would do, so it refuses those with [ErrConstraint]. See [DB.Cosign].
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

// NeedsReview reports whether what the proposal does depends on a history that its file does not show.
func (p Proposal) NeedsReview() bool {
	return p.Schema != "" && !p.IsSuccession() || len(p.Marks)+len(p.Spares) > 0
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
	return proposalOf(replica.DescribeProposal(v)), nil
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
