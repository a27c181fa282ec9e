package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/node/invite"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/transport"
)

// An Invitation is what a ticket is good for.
type Invitation struct {
	Role, Scope string
	Life        time.Duration // an hour by default, and at most 30 days
	Addrs       []string      // where the new device can reach this one; by default, where it listens
}

// Invite issues a ticket, if this device could make the grant now.
func (n *Node) Invite(ctx context.Context, in Invitation) (invite.Ticket, error) {
	return ready(ctx, n, nil, func(context.Context) (invite.Ticket, error) {
		now, life := time.Now(), cmp.Or(in.Life, limit.TicketLife)
		if life < 0 || life > limit.LongestTicket {
			return invite.Ticket{}, fmt.Errorf("%w: a ticket may last up to %s, not %s", replica.ErrBadRequest, limit.LongestTicket, life)
		}
		t, err := locked(n, func() (invite.Ticket, error) { return n.draftTicket(now, in) })
		if err != nil {
			return invite.Ticket{}, err
		}
		t.Expires = time.Unix(now.Add(life).Unix(), 0)
		granted, _ := locked(n, func() (dates []int64, _ error) {
			for g := range n.ownGrants {
				dates = append(dates, g.Time)
			}
			return dates, nil
		})
		t.Secret, err = n.invites.Issue(now, in.Role, in.Scope, t.Expires, granted...)
		return t, err
	})
}

func (n *Node) draftTicket(now time.Time, in Invitation) (invite.Ticket, error) {
	r := n.replica
	t := invite.Ticket{DB: r.Ledger.DB(), Inviter: n.key, Addrs: in.Addrs}
	if len(t.Addrs) == 0 && n.mesh != nil {
		t.Addrs = n.mesh.Addrs()
		t.Addrs = t.Addrs[:min(len(t.Addrs), limit.TicketAddrs)]
	}
	if len(t.Addrs) == 0 || len(t.Addrs) > limit.TicketAddrs {
		return t, fmt.Errorf("%w: a ticket needs 1 to %d addresses; listen for peers, or give some", replica.ErrBadRequest, limit.TicketAddrs)
	}
	for _, addr := range t.Addrs {
		if _, err := transport.ParseAddr(addr); err != nil || len(addr) > limit.TicketAddrBytes {
			return t, fmt.Errorf("%w: %.80q is not HOST:PORT or a multiaddr", replica.ErrBadRequest, addr)
		}
	}
	// Unlike a dry run, this also refuses a founder who cannot act alone.
	defer r.Ledger.Abort()
	_, err := r.Ledger.Write(r.Signer, now.UnixMilli(), op.Grants{{Key: op.GenerateSigner().Key(), Role: in.Role, Scope: in.Scope}})
	return t, err
}

// enrol answers a request from anyone at all, who has proved that it holds peer.
func (n *Node) enrol(peer op.Key, request []byte) []byte {
	if len(request) != len(invite.Secret{}) || !peer.Usable() {
		return invite.Reply(invite.Enrolment{}, invite.ErrWrong)
	}
	e, err := ready(context.Background(), n, nil, func(ctx context.Context) (invite.Enrolment, error) {
		return n.invites.Redeem(time.Now(), invite.Secret(request), peer, n.honour)
	})
	switch {
	case err == nil:
		e.DB = n.db()
		n.logger.Info("enrolled a device", "key", peer, "role", e.Role, "scope", e.Scope, "op", e.Op)
	case errors.Is(err, invite.ErrUsed):
		n.logger.Warn("a second device tried a used ticket", "key", peer)
	}
	return invite.Reply(e, err)
}

// honour is the book's Granter.
func (n *Node) honour(c invite.Claim) (made op.ID, to op.Key, err error) {
	err = n.save(func(time.Time) error {
		for g := range n.ownGrants {
			if g.Time == c.Issued.UnixMilli() {
				made, to = g.Ref.Op, g.Key
				return nil
			}
		}
		if c.Inherited && !n.readiness.get().whole() {
			return invite.ErrCutOff
		}
		result, err := n.replica.StageAction(c.Issued, replica.Action{Grants: []replica.Grant{replica.Grant(c.Grant)}})
		if err == nil {
			made, to = *result.Op, c.Key
		}
		return err
	})
	if errors.Is(err, schema.ErrForbidden) {
		err = fmt.Errorf("%w: %w", invite.ErrRefused, err)
	}
	if err != nil {
		n.logger.Warn("cannot honour a ticket", "key", c.Key, "error", err)
	}
	return made, to, err
}

// ownGrants yields the saved grants that this device's key has made. It needs n.mu.
func (n *Node) ownGrants(yield func(ledger.Grant) bool) {
	for g := range n.replica.Ledger.View().Grants() {
		if g.Granter == n.key && g.Number > 0 && !yield(g) {
			return
		}
	}
}

func (n *Node) db() op.ID {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.replica.Ledger.DB()
}

// ErrUnreachable means that the inviter did not answer.
var ErrUnreachable = errors.New("the inviter did not answer: check that it is serving and can be reached, and try again from this same folder")

// Join spends a ticket on this device, and starts to sync with the inviter. It may
// be repeated until it succeeds, and after.
func (n *Node) Join(ctx context.Context, t invite.Ticket) (invite.Enrolment, error) {
	return call(ctx, n, func(ctx context.Context) (e invite.Enrolment, err error) {
		if db := n.db(); db != t.DB {
			return e, fmt.Errorf("%w: the ticket is for the database %s, and this replica is of %s", replica.ErrBadRequest, t.DB.Short(), db.Short())
		}
		if t.Inviter == n.key {
			return e, fmt.Errorf("%w: this device issued the ticket; use it on the new device", replica.ErrBadRequest)
		}
		reply, err := transport.RequestEnrolment(ctx, n.replica.Signer, t.DB, t.Inviter, t.Addrs, t.Secret[:])
		if err != nil && time.Now().After(t.Expires) {
			return e, t.Expired()
		} else if err != nil {
			return e, fmt.Errorf("%w\n%w", ErrUnreachable, err)
		}
		if e, err = t.ReadReply(time.Now(), reply); err != nil {
			return e, err
		}
		return e, n.dialInviter(t)
	})
}

// joinedFile lets a device that has joined start with no options, even if it was
// stopped before anything had arrived.
const joinedFile = "joined.json"

type joined struct {
	DB      op.ID            `json:"db"`
	Inviter []transport.Addr `json:"inviter"`
}

func (n *Node) dialInviter(t invite.Ticket) error {
	j := joined{DB: t.DB}
	for _, text := range t.Addrs {
		if addr, err := transport.ParseAddr(text); err == nil {
			addr.Key = t.Inviter
			j.Inviter = append(j.Inviter, addr)
			n.AddPeer(addr.String()) // one has just worked, so the others may fail
		}
	}
	text, err := json.Marshal(j)
	if err != nil {
		return err
	}
	return disk.WriteFile(n.folder, joinedFile, text)
}

// HasJoined reports whether a folder belongs to a database that it may not hold yet.
func HasJoined(folder disk.FS) bool {
	c := Config{Folder: folder}
	c.recallJoin()
	return c.DB != op.ID{}
}

// recallJoin fills in what c leaves out. The file is only a hint: without it, a
// folder that holds the database still starts, and one that does not says so.
func (c *Config) recallJoin() {
	var j joined
	if text, err := disk.ReadFile(c.Folder, joinedFile); err == nil && json.Unmarshal(text, &j) == nil {
		c.DB, c.inviter = cmp.Or(c.DB, j.DB), j.Inviter
	}
}
