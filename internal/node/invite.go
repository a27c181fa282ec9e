package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/node/invite"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/transport"
)

// Invite issues a ticket, if this device could make its grants now. The addresses
// are where the new device can reach this one: by default, where it listens.
func (n *Node) Invite(ctx context.Context, offer invite.Offer, life time.Duration, addrs []string) (invite.Ticket, error) {
	return ready(ctx, n, nil, func(ctx context.Context) (invite.Ticket, error) {
		now, life := time.Now(), cmp.Or(life, limit.TicketLife)
		offer.Uses, offer.Expires = cmp.Or(offer.Uses, 1), time.Unix(now.Add(life).Unix(), 0)
		if err := checkOffer(offer, life); err != nil {
			return invite.Ticket{}, fmt.Errorf("%w: %w", replica.ErrBadRequest, err)
		}
		t, err := locked(n, func() (invite.Ticket, error) { return n.draftTicket(now, offer, addrs) })
		if err == nil {
			err = n.checkPlaces(ctx, offer)
		}
		if err != nil {
			return invite.Ticket{}, err
		}
		granted, _ := locked(n, func() (dates []int64, _ error) {
			for _, g := range n.replica.Ledger.Roster().GrantsBy(n.key) {
				dates = append(dates, g.Time)
			}
			return dates, nil
		})
		t.Secret = offer.NewSecret(n.replica.Signer)
		return t, n.invites.IssueWith(t.Secret, now, offer, granted...)
	})
}

// TicketOf gives again the ticket that was issued for a request id, if it is still in the book.
func (n *Node) TicketOf(ctx context.Context, requestID string, addrs []string) (t invite.Ticket, found bool, err error) {
	err = n.do(ctx, func(context.Context) (err error) {
		var offer invite.Offer
		if offer, found, err = n.invites.OfferOf(time.Now(), requestID); !found {
			return err
		}
		t, err = locked(n, func() (invite.Ticket, error) { return n.addressTicket(offer, addrs) })
		t.Secret = offer.NewSecret(n.replica.Signer)
		return err
	})
	return t, found, err
}

func checkOffer(o invite.Offer, life time.Duration) error {
	switch {
	case life < 0 || life > limit.LongestTicket:
		return fmt.Errorf("a ticket may last up to %s, not %s", limit.LongestTicket, life)
	case o.Uses < 1 || o.Uses > limit.TicketUses:
		return fmt.Errorf("a ticket may serve 1 to %d devices, not %d", limit.TicketUses, o.Uses)
	case len(o.Label) > limit.TicketLabel:
		return fmt.Errorf("a ticket's label may have %d bytes", limit.TicketLabel)
	}
	return nil
}

// Tickets lists those that this device has issued, newest first.
func (n *Node) Tickets() ([]invite.Listing, error) {
	return call(context.Background(), n, func(context.Context) ([]invite.Listing, error) {
		granted, err := locked(n, func() (granted []invite.Granted, _ error) {
			for _, g := range n.replica.Ledger.Roster().GrantsBy(n.key) {
				granted = append(granted, invite.Granted{Date: g.Time, To: g.Key})
			}
			return granted, n.replica.Log.Err()
		})
		if err != nil {
			return nil, err
		}
		return n.invites.List(time.Now(), granted...)
	})
}

// VoidTicket stops a ticket from letting in any more devices.
func (n *Node) VoidTicket(id op.ID) error {
	return n.do(context.Background(), func(context.Context) error {
		err := n.invites.Void(id)
		if errors.Is(err, invite.ErrWrong) {
			return fmt.Errorf("%w: this device has issued no ticket %s", replica.ErrNotFound, id.Short())
		}
		return err
	})
}

func (n *Node) draftTicket(now time.Time, offer invite.Offer, addrs []string) (invite.Ticket, error) {
	t, err := n.addressTicket(offer, addrs)
	if err != nil {
		return t, err
	}
	// Unlike a dry run, this also refuses a founder who cannot act alone.
	return t, n.replica.Try(now, grantsOf(offer, op.GenerateSigner().Key()))
}

// addressTicket makes all of a ticket but its secret. It needs n.mu.
func (n *Node) addressTicket(offer invite.Offer, addrs []string) (invite.Ticket, error) {
	t := invite.Ticket{DB: n.replica.Ledger.DB(), Inviter: n.key, Expires: offer.Expires, Addrs: addrs}
	if len(t.Addrs) == 0 && n.mesh != nil {
		t.Addrs = n.mesh.Addrs()
		t.Addrs = t.Addrs[:min(len(t.Addrs), limit.TicketAddrs)]
	}
	if len(t.Addrs) == 0 || len(t.Addrs) > limit.TicketAddrs {
		return t, fmt.Errorf("%w: a ticket needs 1 to %d addresses; listen for peers, or give some", replica.ErrBadRequest, limit.TicketAddrs)
	}
	for _, addr := range t.Addrs {
		if _, err := transport.ParsePeer(addr); err != nil || len(addr) > limit.TicketAddrBytes {
			return t, fmt.Errorf("%w: %.80q is not HOST:PORT or a multiaddr that can be dialled", replica.ErrBadRequest, addr)
		}
	}
	return t, nil
}

func grantsOf(offer invite.Offer, key op.Key) (a replica.Action) {
	a.NamesAsked = offer.NameAsked
	for _, right := range offer.Rights {
		a.Grants = append(a.Grants, replica.Grant{Key: key, Role: right.Role, Scope: right.Scope, Name: offer.Name})
	}
	return a
}

// enrol answers a request from anyone at all, who has proved that it holds peer.
func (n *Node) enrol(peer op.Key, request []byte) []byte {
	if len(request) < len(invite.Secret{}) || !peer.Usable() {
		return invite.Reply(invite.Enrolment{}, invite.ErrWrong)
	}
	secret, name := invite.Secret(request), string(request[len(invite.Secret{}):])
	if replica.CheckName(name) != nil {
		name = "" // an honest device has checked it
	}
	e, err := ready(context.Background(), n, nil, func(ctx context.Context) (invite.Enrolment, error) {
		refusal := n.invites.Refuse(secret, peer)
		if refusal != nil && (!errors.Is(refusal, invite.ErrRevoked) || n.wasRevoked(peer)) {
			return invite.Enrolment{}, refusal
		}
		return n.invites.Redeem(time.Now(), secret, peer, name, n.honour)
	})
	switch {
	case err == nil:
		e.DB = n.db()
		n.expectCall(peer)
		n.logger.Info("enrolled a device", "key", peer, "name", e.Name, "role", e.Role, "scope", e.Scope, "op", e.Op)
	case errors.Is(err, invite.ErrUsed):
		n.logger.Warn("one device too many tried a used ticket", "key", peer)
	}
	return invite.Reply(e, err)
}

func (n *Node) wasRevoked(k op.Key) bool {
	revoked, _ := locked(n, func() (bool, error) { return n.replica.Ledger.Roster().WasRevoked(k), nil })
	return revoked
}

// honour is the book's Granter.
func (n *Node) honour(c invite.Claim) (made op.ID, to op.Key, err error) {
	isLive := true
	err = n.save(func(time.Time) error {
		for _, g := range n.replica.Ledger.Roster().GrantsBy(n.key) {
			if c.SettledBy(g.Time, g.Key) && to != c.Key { // the claimant's own grant counts before another's
				made, to, isLive = g.Ref.Op, g.Key, g.Status == authority.Live
			}
		}
		if made != (op.ID{}) {
			return nil
		}
		if c.Lapsed != nil {
			return c.Lapsed
		}
		if c.Inherited && !n.holdsEarlierGrants(c.Offer, c.Key) {
			return invite.ErrCutOff
		}
		if c.Restored {
			return invite.ErrVoid
		}
		result, err := n.stageAction(time.UnixMilli(c.Date), grantsOf(c.Offer, c.Key))
		if err == nil {
			made, to = *result.Op, c.Key
		}
		return err
	})
	// No rows go to a key that has been revoked since its join was cut, or by a ticket that has been voided.
	mayHandOver := to == c.Key && isLive && !errors.Is(c.Lapsed, invite.ErrVoid)
	if err == nil && mayHandOver && c.Replaces != (op.Key{}) {
		err = n.handOver(n.life, c.Replaces, c.Key)
	}
	if errors.Is(err, schema.ErrForbidden) {
		err = fmt.Errorf("%w: %w", invite.ErrRefused, err)
	} else if errors.Is(err, ledger.ErrAllowanceSpent) {
		err = fmt.Errorf("%w: %w", invite.ErrSpent, err)
	} else if disk.IsFull(err) {
		err = fmt.Errorf("%w: %w", invite.ErrNoRoom, err)
	}
	if err != nil {
		n.logger.Warn("cannot honour a ticket", "key", c.Key, "error", err)
	}
	return made, to, err
}

// holdsEarlierGrants reports whether the replica would hold a grant that it had made for an offer in
// an earlier run. That may be in a group, of which the root says nothing. That holds for a hub too,
// since not every restore can be told from a restart. The caller holds the step's lock.
func (n *Node) holdsEarlierGrants(offer invite.Offer, key op.Key) bool {
	s, isAlone := n.readiness.get(), n.catchUp.isAlone
	if isWhole := s.waited && (s.caughtUp || isAlone) && !s.damaged; !isWhole || isAlone {
		return isWhole
	}
	for _, right := range offer.Rights {
		partition := n.replica.Ledger.Desk().PartitionOfGrant(n.replica.Signer.Key(), op.Grant{Key: key, Role: right.Role, Scope: right.Scope})
		if partition != schema.Root && !n.groups.everSynced[partition] {
			return false
		}
	}
	return true
}

// expectCall keeps room for a device that has just been enrolled. It knows no other peer, and
// cannot go on until it has fetched its grant from this one.
func (n *Node) expectCall(k op.Key) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.mesh != nil {
		n.mesh.Expect(k)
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
func (n *Node) Join(ctx context.Context, t invite.Ticket, name string) (invite.Enrolment, error) {
	return call(ctx, n, func(ctx context.Context) (e invite.Enrolment, err error) {
		if db := n.db(); db != t.DB {
			return e, fmt.Errorf("%w: the ticket is for the database %s, and this replica is of %s", replica.ErrBadRequest, t.DB.Short(), db.Short())
		}
		if err := replica.CheckName(name); err != nil && name != "" {
			return e, err
		}
		if t.Inviter == n.key {
			return e, fmt.Errorf("%w: this device issued the ticket; use it on the new device", replica.ErrBadRequest)
		}
		// The inviter may not have heard of a revocation that this device has read. To repeat a join makes no grant.
		isRepeat := slices.Contains(readJoined(n.folder).Tickets, t.Secret.ID())
		if !isRepeat && n.wasRevoked(n.key) {
			return e, invite.ErrRevoked
		}
		reply, err := transport.RequestEnrolment(ctx, n.replica.Signer, t.DB, t.Inviter, t.Addrs, append(t.Secret[:], name...))
		if err != nil && time.Now().After(t.Expires) {
			return e, t.Expired()
		} else if err != nil {
			return e, fmt.Errorf("%w\n%w", ErrUnreachable, err)
		}
		if e, err = t.ReadReply(time.Now(), reply); err != nil {
			return e, err
		}
		return e, n.noteJoin(t, e)
	})
}

// joinedFile lets a device that has joined start with no options, even if it was
// stopped before anything had arrived. It also says which grants the device's owner asked for.
const joinedFile = "joined.json"

type joined struct {
	DB      op.ID            `json:"db"`
	Inviter []transport.Addr `json:"inviter"`
	// Enrolments is what the device's tickets came to, the latest last.
	Enrolments []invite.Enrolment `json:"enrolments"`
	// Tickets has the ids of those tickets.
	Tickets []op.ID `json:"tickets"`
}

// readJoined returns the zero joined if the file is missing or damaged.
func readJoined(folder disk.FS) joined {
	var j joined
	text, err := disk.ReadFile(folder, joinedFile)
	if err != nil || json.Unmarshal(text, &j) != nil {
		return joined{}
	}
	return j
}

// accept has the device accept the grants that its tickets gave it. The caller holds n.mu, or the node has not begun.
func (n *Node) accept(enrolments ...invite.Enrolment) {
	for _, e := range enrolments {
		if e.Key == n.key {
			n.replica.NoteTicket(e.Op)
			n.ticketScope = e.Scope
		}
	}
}

// home is the scope that the device's owner meant it to work in, or empty if that is not known. It needs n.mu.
func (n *Node) home() string { return cmp.Or(n.ticketScope, n.replica.Author.Home(n.key)) }

// noteJoin remembers what a ticket came to, and dials its inviter.
func (n *Node) noteJoin(t invite.Ticket, e invite.Enrolment) error {
	n.joining.Lock()
	defer n.joining.Unlock()
	j := readJoined(n.folder)
	j.DB, j.Inviter = t.DB, nil
	if !slices.Contains(j.Tickets, t.Secret.ID()) {
		j.Tickets = append(j.Tickets, t.Secret.ID())
	}
	if !slices.Contains(j.Enrolments, e) {
		j.Enrolments = append(j.Enrolments, e)
	}
	n.mu.Lock()
	n.accept(j.Enrolments[len(j.Enrolments)-1])
	n.beginJoin(e.Op, e.Scope, t.Inviter)
	n.mu.Unlock()
	for _, text := range t.Addrs {
		if addr, err := transport.ParsePeer(text); err == nil {
			addr.Key = t.Inviter
			j.Inviter = append(j.Inviter, addr)
			n.AddPeer(addr.String()) // one has just worked, so the others may fail
		}
	}
	text, err := json.Marshal(j)
	if err != nil {
		return err
	}
	return errors.Join(disk.WriteFile(n.folder, joinedFile, text), replica.ForgetNewKey(n.folder))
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
	if j := readJoined(c.Folder); j.DB != (op.ID{}) {
		c.DB, c.inviter, c.enrolments = cmp.Or(c.DB, j.DB), j.Inviter, j.Enrolments
	}
}
