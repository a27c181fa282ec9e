package tidewatch

import (
	"context"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/replica"
)

type (
	// A Grant gives a Key a Role within a Scope; "*" is every scope.
	Grant = replica.Grant
	// A Revocation ends every grant of a Key that this device outranks. The
	// key's operations up to KeepThrough stay, or those received by Since, or
	// with KeepNone none. By default, all that are visible here stay.
	Revocation = replica.Revocation
	// A Rename gives the device with a Key a Name.
	Rename = replica.Rename
	// An Action changes who may do what. Exactly one of its fields is set.
	Action = replica.Action
	// An Effect is what an Action would do.
	Effect = replica.Effect
	// A Proposal is an Action that is gathering the founders' signatures.
	Proposal = replica.Proposal
	// A Catalog lists the schema's tables, with their columns and keys, and its roles.
	Catalog = replica.Catalog
)

// Grant gives roles to devices, as one operation.
func (db *DB) Grant(ctx context.Context, grants ...Grant) (Result, error) {
	return db.Do(ctx, Action{Grants: grants})
}

// Revoke ends a device's grants, and cancels what it did after the cut.
func (db *DB) Revoke(ctx context.Context, r Revocation) (Result, error) {
	return db.Do(ctx, Action{Revoke: &r})
}

// Do carries out any Action, such as withdrawing a revocation or changing the
// schema.
func (db *DB) Do(ctx context.Context, a Action) (Result, error) {
	result, err := db.node.Load().Do(ctx, a)
	return resultOf(result), db.wrap(err)
}

// DryRun says what Do would do now, and writes nothing.
func (db *DB) DryRun(ctx context.Context, a Action) (Effect, error) {
	effect, err := db.node.Load().DryRun(ctx, a)
	var names nameSlots
	names.addGrants(effect.Grants)
	names.fill(ctx, db)
	return effect, db.wrap(err)
}

// Schema is the schema's text, as it stands.
func (db *DB) Schema(ctx context.Context) (string, error) {
	text, err := db.node.Load().Schema(ctx)
	return text, db.wrap(err)
}

// Catalog outlines the schema, as it stands.
func (db *DB) Catalog(ctx context.Context) (Catalog, error) {
	catalog, err := db.node.Load().Catalog(ctx)
	return catalog, db.wrap(err)
}

// Propose drafts an Action that takes several founders, signed by this device
// if it is one. The others add their signatures to its File with [Cosign], and
// anyone hands that to [DB.Submit].
func (db *DB) Propose(ctx context.Context, a Action) (Proposal, error) {
	proposal, err := db.node.Load().Propose(ctx, a)
	return proposal, db.wrap(err)
}

// ReadProposal checks a proposal's signatures, and says what it would do.
func ReadProposal(file []byte) (Proposal, error) {
	v, err := replica.OpenProposal(file)
	if err != nil {
		return Proposal{}, wrap(err)
	}
	return replica.DescribeProposal(v), nil
}

// Cosign adds the signature of the device whose folder is dir to a proposal.
// It needs only the key: no network, and no copy of the database.
func Cosign(dir string, file []byte) (Proposal, error) {
	signer, err := readKey(dir)
	if err != nil {
		return Proposal{}, wrap(err)
	}
	v, err := replica.OpenProposal(file)
	if err != nil {
		return Proposal{}, wrap(err)
	}
	if v, err = signer.Cosign(v); err != nil {
		return Proposal{}, errorf(ErrBadRequest, "%v", err)
	}
	return replica.DescribeProposal(v), nil
}

func readKey(dir string) (*op.Signer, error) {
	folder, err := disk.Dir(dir)
	if err != nil {
		return nil, err
	}
	return replica.ReadKey(folder)
}

// Submit saves a proposal that enough founders have signed.
func (db *DB) Submit(ctx context.Context, file []byte) (Result, error) {
	v, err := replica.OpenProposal(file)
	if err != nil {
		return Result{}, wrap(err)
	}
	result, err := db.node.Load().Submit(ctx, v)
	return resultOf(result), db.wrap(err)
}
