package tidewatch

import (
	"context"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/enrol/invite"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// Package [apitype] describes these types.
type (
	Move   = apitype.Move
	Person = apitype.Person
)

// Person finds all the devices of the person whose device a key is or was. To shut a person out, revoke each.
func (db *DB) Person(ctx context.Context, device Key) (Person, error) {
	person, err := db.node.Load().Inviter.PersonOf(ctx, device)
	return person, db.wrap(err)
}

// Move moves a person to another scope, wholly or not at all. This device must be above the person in both scopes.
// Unless it is a founder or has given them a grant before, the person's devices must then [DB.Accept] their new grants.
func (db *DB) Move(ctx context.Context, m Move) (Result, error) {
	return db.Do(ctx, Action{Move: &m})
}

// internalAction is Action.internal, with the names that go along with a move.
func (db *DB) internalAction(ctx context.Context, a Action) (replica.Action, error) {
	action, err := a.internal()
	if err != nil || a.Move == nil {
		return action, err
	}
	if len(a.After) > 0 {
		if _, err := db.Read(ctx, Query{SQL: "SELECT 1", After: a.After}); err != nil {
			return action, err
		}
	}
	person, err := db.Person(ctx, a.Move.Key)
	if err == nil {
		action.Move.Names, err = db.Names(ctx, person.Devices...)
	}
	action.Move.HasChosen = map[Key]bool{}
	for device, name := range action.Move.Names {
		if action.Move.HasChosen[device], err = db.node.Load().Inviter.HasChosen(ctx, device, name); err != nil {
			return action, db.wrap(err)
		}
	}
	return action, err
}

// offerFor is what an invitation's ticket is good for.
func (db *DB) offerFor(ctx context.Context, in Invitation) (offer invite.Offer, err error) {
	offer = invite.Offer{Rights: []invite.Right{{Role: in.Role, Scope: in.Scope}}, Uses: in.Uses, Label: in.Label, Name: in.Name, Beside: in.As}
	if in.As == (Key{}) {
		return offer, nil
	}
	if in.Uses > 1 {
		return offer, errorf(ErrBadRequest, "a ticket for a person's further device works only once")
	}
	offer.Rights, err = db.node.Load().Inviter.RightsBeside(ctx, author.RenewalRequest{Target: in.As, Role: in.Role, Scope: in.Scope})
	return offer, db.wrap(err)
}
