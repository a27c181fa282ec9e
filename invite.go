package tidewatch

import (
	"context"

	"tidewatch.example/tidewatch/internal/node"
	"tidewatch.example/tidewatch/internal/node/invite"
)

type (
	// An Invitation is the Role and Scope that a ticket is good for.
	Invitation = node.Invitation
	// A Ticket lets in the first device that shows it. Its String is a secret until then.
	Ticket = invite.Ticket
	// An Enrolment is the grant that a ticket came to.
	Enrolment = invite.Enrolment
)

// ParseTicket reads a ticket's String.
func ParseTicket(s string) (Ticket, error) {
	t, err := invite.Parse(s)
	return t, wrap(err)
}

// Invite issues a ticket that works once. This replica must be running, and within
// the new device's reach, when it is used.
func (db *DB) Invite(ctx context.Context, in Invitation) (Ticket, error) {
	t, err := db.node.Load().Invite(ctx, in)
	return t, db.wrap(err)
}

// Join has the inviter grant this device's key what the ticket is good for, and
// starts to sync with it. First Open a folder with the ticket's DB as Options.DB;
// after Join, the zero Options will do. The device has all that the inviter had
// once the enrolment's Op is visible. The same device may repeat a Join that failed.
func (db *DB) Join(ctx context.Context, t Ticket) (Enrolment, error) {
	e, err := db.node.Load().Join(ctx, t)
	return e, db.wrap(err)
}
