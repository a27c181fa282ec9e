// Package enrol lets devices in. An Inviter issues tickets and makes their grants, also for a lost device's
// replacement. A Joiner spends a ticket, and remembers what it came to. Package invite has the tickets themselves.
package enrol

import (
	"context"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/enrol/invite"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// A Host is the running replica on which a device invites or joins.
type Host interface {
	// Signer is this device's key.
	Signer() *op.Signer
	// Call runs f with the replica's files open. Every other method is called only within f.
	Call(ctx context.Context, f func(context.Context) error) error
	// CatchingUp says why the replica does not answer yet, or returns nil.
	CatchingUp() error

	// Inspect runs f between two saves. Nothing is staged then, and f must leave nothing staged.
	Inspect(f func(*replica.Replica))
	// Save saves what stage has staged, and waits until that shows.
	Save(stage func(*replica.Replica) error) error
	// StageAction stages an action, within a Save.
	StageAction(now time.Time, a replica.Action) (replica.Result, error)
	// HoldsEarlierGrants reports, within a Save, whether the replica would hold a grant that it had made for an offer in an earlier run.
	HoldsEarlierGrants(offer invite.Offer, key op.Key) bool

	// Latest is the snapshot that readers get now. The caller releases it.
	Latest() *replica.Snapshot
	// Named lists the devices that bear a name.
	Named(ctx context.Context, name string) ([]apitype.Namesake, error)

	// DB is the database's id.
	DB() op.ID
	// Addrs is where peers can reach the replica.
	Addrs() []string
	// Expect keeps room for a call from a device that has just been enrolled.
	Expect(k op.Key)
	// BeginJoin has the replica accept the grant that a ticket came to, and fetch all that its inviter has.
	BeginJoin(e invite.Enrolment, inviter op.Key)
	// AddPeer dials an address.
	AddPeer(addr string) error
}

// ForClosed returns the inviter and the joiner of a host that refuses every Call.
func ForClosed(h Host) (*Inviter, *Joiner) { return &Inviter{host: h}, &Joiner{host: h} }

// call is Host.Call for an f that has a result.
func call[T any](ctx context.Context, h Host, f func(context.Context) (T, error)) (out T, err error) {
	err = h.Call(ctx, func(ctx context.Context) error {
		out, err = f(ctx)
		return err
	})
	return out, err
}

// ready is call for an f that needs the replica to have caught up.
func ready[T any](ctx context.Context, h Host, f func(context.Context) (T, error)) (T, error) {
	return call(ctx, h, func(ctx context.Context) (out T, err error) {
		if err := h.CatchingUp(); err != nil {
			return out, err
		}
		return f(ctx)
	})
}

// inspect is Host.Inspect for an f that has a result.
func inspect[T any](h Host, f func(*replica.Replica) (T, error)) (out T, err error) {
	h.Inspect(func(r *replica.Replica) { out, err = f(r) })
	return out, err
}

func wasRevoked(h Host, k op.Key) (revoked bool) {
	h.Inspect(func(r *replica.Replica) { revoked = r.Author.WasRevoked(k) })
	return revoked
}
