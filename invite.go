package tidewatch

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/coverage/receipt"
	"tidewatch.example/tidewatch/internal/enrol/invite"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// An Invitation is what a ticket is good for.
type Invitation struct {
	Role, Scope string
	// As, if set, is a member whose owner the new device belongs to as well. Both then own the same rows, since author() gives the same on both.
	// The ticket works once, and only while that member keeps its roles. Role and Scope may name one of those, and by default it has them all.
	// The roles must be REPLACEABLE, unless a founder invites.
	As Key
	// Name is for the new device. On a ticket for several, each may ask for its own instead.
	Name string
	// Label is only for the inviter's list of tickets.
	Label string
	// Uses is how many devices the ticket lets in: one by default, and at most 1,000.
	Uses int
	// Life is how long it works: an hour by default, and at most 30 days.
	Life time.Duration
	// Addrs is where the new device can reach this one. By default, that is where it listens.
	Addrs []string
}

// A Ticket lets in the first devices that show it. Its String is a secret until it is used up.
type Ticket struct {
	DB      ID
	Inviter Key
	Secret  [16]byte
	Expires time.Time
	Addrs   []string // where the inviter can be reached
}

func ticketOf(t invite.Ticket) Ticket { return Ticket{t.DB, t.Inviter, t.Secret, t.Expires, t.Addrs} }

func (t Ticket) internal() invite.Ticket {
	return invite.Ticket{DB: t.DB, Inviter: t.Inviter, Secret: t.Secret, Expires: t.Expires, Addrs: t.Addrs}
}

// ParseTicket reads a ticket's String.
func ParseTicket(s string) (Ticket, error) {
	t, err := invite.Parse(s)
	return ticketOf(t), wrap(err)
}

// String is the ticket as it is handed over. In capitals, it makes a smaller QR code.
func (t Ticket) String() string { return t.internal().String() }

// MarshalText is String.
func (t Ticket) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// ID names the ticket in its inviter's list, and is no secret.
func (t Ticket) ID() ID { return invite.Secret(t.Secret).ID() }

// Invite issues a ticket. This replica must be running, and within the new
// device's reach, when it is used. It fails with [ErrAllowanceSpent] unless this device can pay for all the ticket's uses.
func (db *DB) Invite(ctx context.Context, in Invitation) (Ticket, error) {
	offer, err := db.offerFor(ctx, in)
	if err != nil {
		return Ticket{}, err
	}
	t, err := db.node.Load().Inviter.Invite(ctx, offer, in.Life, in.Addrs)
	return ticketOf(t), db.wrap(err)
}

// Affords is how many devices this one's allowance can pay to enrol in a role, or [math.MaxInt] if it has no limit.
func (db *DB) Affords(ctx context.Context, role, scope string) (int, error) {
	devices, err := db.node.Load().Inviter.Affords(ctx, invite.Right{Role: role, Scope: scope})
	return devices, db.wrap(err)
}

// An IssuedTicket is what an inviter remembers of a ticket, which is all but its secret.
type IssuedTicket struct {
	ID      ID        `json:"id"`
	Label   string    `json:"label"`
	Role    string    `json:"role"`
	Scope   string    `json:"scope"`
	Name    string    `json:"name"`
	Uses    int       `json:"uses"`
	Joined  []Key     `json:"joined"` // the devices that have used it
	Issued  time.Time `json:"issued"`
	Expires time.Time `json:"expires"`
	Status  string    `json:"status" jsonschema:"enum=open,enum=used,enum=expired,enum=void"` // open, used, expired or void
}

// Tickets lists the tickets that this device has issued, newest first.
func (db *DB) Tickets() ([]IssuedTicket, error) {
	all, err := db.node.Load().Inviter.Tickets()
	tickets := make([]IssuedTicket, len(all))
	for i, l := range all {
		tickets[i] = IssuedTicket{l.ID, l.Label, l.Rights[0].Role, l.Rights[0].Scope, l.Name, l.Uses, l.Joined, l.Issued, l.Expires, l.Status}
	}
	return tickets, db.wrap(err)
}

// VoidTicket stops a ticket from letting in any more devices. Those that have joined stay.
func (db *DB) VoidTicket(id ID) error { return db.wrap(db.node.Load().Inviter.VoidTicket(id)) }

// A Replacement revokes a lost device, and invites its successor.
type Replacement struct {
	Revocation
	// Role and Scope name the one role to renew, as in an [Action].
	Role, Scope string
	// Life and Addrs are the ticket's, as in an [Invitation].
	Life  time.Duration
	Addrs []string

	After     []ID   // first wait until these are visible
	RequestID string // a retry with the same one gets the first revocation, and the same ticket
}

// Replace revokes a lost device, and issues a ticket for the same roles and name.
// The roles are chosen as in [DB.Renewals], and the result warns of any that are left out.
// The device that joins with the ticket inherits the lost device's identity, and so its rows: see [Grant.Replaces].
// If the role cannot hand that on, the result warns that the rows stay with the lost key.
func (db *DB) Replace(ctx context.Context, r Replacement) (_ Result, _ Ticket, err error) {
	ctx, end := receipt.Begin(ctx)
	defer func() { end(err) }()
	notReady := db.CheckSession(ctx)
	if ctx = unchecked(ctx); notReady == nil && len(r.After) > 0 {
		_, notReady = db.Read(ctx, Query{SQL: "SELECT 1", After: r.After})
	}
	db.replacingDevice.Lock()
	defer db.replacingDevice.Unlock()
	first, isRetry, err := db.Answered(ctx, r.RequestID)
	if isRetry {
		return db.replacedBefore(ctx, first, r)
	}
	if err := cmp.Or(err, notReady); err != nil {
		return Result{}, Ticket{}, err
	}
	return db.replace(ctx, r)
}

// replacedBefore answers a retry. The revocation is saved, so the lack of a ticket is no failure.
func (db *DB) replacedBefore(ctx context.Context, first Result, r Replacement) (Result, Ticket, error) {
	t, found, err := db.node.Load().Inviter.TicketOf(ctx, r.RequestID, r.Addrs)
	switch {
	case err != nil:
		first.Warning += "; the device is revoked, but its ticket could not be given again: " + err.Error()
	case !found:
		first.Warning += "; the device is revoked, but its ticket is no longer known; replace it again, under another request id"
	default:
		return first, ticketOf(t), nil
	}
	first.Warning = strings.TrimPrefix(first.Warning, "; ")
	return first, Ticket{}, nil
}

func (db *DB) replace(ctx context.Context, r Replacement) (Result, Ticket, error) {
	n := db.node.Load()
	offer, leftOut, err := n.Inviter.OfferToReplace(ctx, author.RenewalRequest{Target: r.Key, Role: r.Role, Scope: r.Scope})
	if err != nil {
		return Result{}, Ticket{}, db.wrap(err)
	}
	if r.RequestID != "" {
		offer.ForRequest(r.RequestID)
	}
	t, err := n.Inviter.Invite(ctx, offer, r.Life, r.Addrs)
	if err != nil {
		return Result{}, Ticket{}, db.wrap(err)
	}
	result, err := n.Do(ctx, replica.Action{Revoke: &r.Revocation, RequestID: r.RequestID, Warning: leftOut})
	if err := db.wrap(err); err != nil {
		// After a failure of the disk, the revocation may yet turn up, and a retry needs the ticket.
		if mayTurnUp := errors.Is(err, ErrInternal) || errors.Is(err, ErrDiskFull); !mayTurnUp || r.RequestID == "" {
			n.Inviter.AbandonTicket(t.Secret.ID())
		}
		return Result{}, Ticket{}, err
	}
	return resultOf(result), ticketOf(t), nil
}

// An Enrolment is the grant that a ticket came to.
type Enrolment struct {
	DB    ID     `json:"db"`
	Key   Key    `json:"key"`
	Role  string `json:"role"`
	Scope string `json:"scope"`
	Name  string `json:"name,omitempty"`
	Op    ID     `json:"op"` // that made the grant
	// Warning is set if the device replaces another, whose rows stay with the lost key.
	Warning string `json:"warning,omitempty"`
}

// Join has the inviter grant this device's key what the ticket is good for, and
// starts to sync with it. First Open a folder with the ticket's DB as Options.DB;
// after Join, the zero Options will do. The device has all that the inviter had
// once the enrolment's Op is visible. The same device may repeat a Join that failed.
func (db *DB) Join(ctx context.Context, t Ticket) (Enrolment, error) { return db.JoinAs(ctx, t, "") }

// JoinAs is Join for a device that asks for a name. It gets it unless the ticket
// was made out to one named device.
func (db *DB) JoinAs(ctx context.Context, t Ticket, name string) (Enrolment, error) {
	e, err := db.node.Load().Joiner.Join(unchecked(ctx), t.internal(), name)
	return Enrolment(e), db.wrap(err)
}
