package enrol

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/enrol/invite"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/transport"
)

// ErrUnreachable means that the inviter did not answer.
var ErrUnreachable = errors.New("the inviter did not answer: check that it is serving and can be reached, and try again from this same folder")

// joinedFile lets a device that has joined start with no options, even if it was
// stopped before anything had arrived. It also says which grants the device's owner asked for.
const joinedFile = "joined.json"

// Joined is what a folder remembers of the tickets that its device has spent.
type Joined struct {
	DB      op.ID            `json:"db"`
	Inviter []transport.Addr `json:"inviter"`
	// Enrolments is what the device's tickets came to, the latest last.
	Enrolments []invite.Enrolment `json:"enrolments"`
	// Tickets has the ids of those tickets.
	Tickets []op.ID `json:"tickets"`
}

// ReadJoined returns the zero Joined if the file is missing or damaged. The file is only a hint: without it, a
// folder that holds the database still starts, and one that does not says so.
func ReadJoined(folder disk.FS) Joined {
	var j Joined
	if disk.ReadJSON(folder, joinedFile, &j) != nil {
		return Joined{}
	}
	return j
}

// A Joiner spends tickets on one replica's key. It is safe for concurrent use.
type Joiner struct {
	host   Host
	folder disk.FS
	mu     sync.Mutex // orders changes to joinedFile, and comes before the host's locks
}

// NewJoiner returns the joiner of a folder.
func NewJoiner(host Host, folder disk.FS) *Joiner { return &Joiner{host: host, folder: folder} }

// Join spends a ticket on this device, and starts to sync with the inviter. It may
// be repeated until it succeeds, and after.
func (j *Joiner) Join(ctx context.Context, t invite.Ticket, name string) (invite.Enrolment, error) {
	return call(ctx, j.host, func(ctx context.Context) (e invite.Enrolment, err error) {
		if err := j.check(t, name); err != nil {
			return e, err
		}
		reply, err := transport.RequestEnrolment(ctx, j.host.Signer(), t.DB, t.Inviter, t.Addrs, append(t.Secret[:], name...))
		if err != nil && time.Now().After(t.Expires) {
			return e, t.Expired()
		} else if err != nil {
			return e, fmt.Errorf("%w\n%w", ErrUnreachable, err)
		}
		if e, err = t.ReadReply(time.Now(), reply); err != nil {
			return e, err
		}
		return e, j.note(t, e)
	})
}

// check refuses a ticket that this device must not spend.
func (j *Joiner) check(t invite.Ticket, name string) error {
	key := j.host.Signer().Key()
	if db := j.host.DB(); db != t.DB {
		return fmt.Errorf("%w: the ticket is for the database %s, and this replica is of %s", replica.ErrBadRequest, t.DB.Short(), db.Short())
	}
	if err := replica.CheckName(name); err != nil && name != "" {
		return err
	}
	if t.Inviter == key {
		return fmt.Errorf("%w: this device issued the ticket; use it on the new device", replica.ErrBadRequest)
	}
	// The inviter may not have heard of a revocation that this device has read. To repeat a join makes no grant.
	isRepeat := slices.Contains(ReadJoined(j.folder).Tickets, t.Secret.ID())
	if !isRepeat && wasRevoked(j.host, key) {
		return invite.ErrRevoked
	}
	return nil
}

// note remembers what a ticket came to, and dials its inviter.
func (j *Joiner) note(t invite.Ticket, e invite.Enrolment) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	joined := ReadJoined(j.folder)
	joined.DB, joined.Inviter = t.DB, nil
	if !slices.Contains(joined.Tickets, t.Secret.ID()) {
		joined.Tickets = append(joined.Tickets, t.Secret.ID())
	}
	if !slices.Contains(joined.Enrolments, e) {
		joined.Enrolments = append(joined.Enrolments, e)
	}
	j.host.BeginJoin(e, t.Inviter)
	for _, text := range t.Addrs {
		if addr, err := transport.ParsePeer(text); err == nil {
			addr.Key = t.Inviter
			joined.Inviter = append(joined.Inviter, addr)
			j.host.AddPeer(addr.String()) // one has just worked, so the others may fail
		}
	}
	return errors.Join(disk.WriteJSON(j.folder, joinedFile, joined), replica.ForgetNewKey(j.folder))
}
