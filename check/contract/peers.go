package contract

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/check/history"
	"tidewatch.example/tidewatch/check/replica"
	"tidewatch.example/tidewatch/check/wire"
)

// awaitStatus waits until the device's status is as described.
func (d *device) awaitStatus(description string, ok func(replica.Status) bool) error {
	return d.eventually(func() error {
		status, err := d.API.Status(d.ctx)
		if err == nil && !ok(status) {
			return fmt.Errorf("the status is not %s: %+v", description, status)
		}
		return err
	})
}

func (f *fixture) acknowledgements() error {
	founder, member, err := f.foundWithMember()
	if err != nil {
		return err
	}
	first, err := member.write("INSERT INTO notes VALUES (1, 'a')")
	if err != nil {
		return err
	}
	allSaved := func(s replica.Status) bool { return s.Synced && s.Unacknowledged == 0 }
	if err := member.awaitStatus("synced and acknowledged", allSaved); err != nil {
		return err
	}
	founder.kill()
	second, err := member.write("INSERT INTO notes VALUES (2, 'b')")
	if err != nil {
		return err
	}
	oneUnsaved := func(s replica.Status) bool { return !s.Synced && s.Unacknowledged == 1 }
	if err := member.awaitStatus("unsynced, with one write unacknowledged", oneUnsaved); err != nil {
		return err
	}
	for op, want := range map[string][]string{first: {founder.key.ID().String()}, second: nil} {
		answer, err := replica.Call[replica.Op](f.ctx, member.API, "GET /v1/ops/"+op, nil)
		if err != nil || !slices.Equal(answer.AckedBy, want) {
			return fmt.Errorf("with the peer gone, acked_by is %v, not %v: %v", answer.AckedBy, want, err)
		}
	}
	if err := founder.start("--peer", member.Listen); err != nil {
		return err
	}
	return member.awaitStatus("synced and acknowledged again", allSaved)
}

func (f *fixture) overwritten() error {
	founder, member, err := f.foundWithMember()
	if err != nil {
		return err
	}
	inserted, err := member.write("INSERT INTO notes VALUES (1, 'first'), (2, 'first')")
	if err = errors.Join(err, founder.await(inserted)); err != nil {
		return err
	}
	// The second row's writer has seen its insert, so that insert is not overwritten.
	return f.loserIsTold(founder, member, "UPDATE notes SET body = 'earlier' WHERE id = 1", "UPDATE notes SET body = 'later'", "[[1 later] [2 later]]")
}

// loserIsTold has the member and then the founder write while they are apart. The member's change stream must call its write overwritten, and no other.
func (f *fixture) loserIsTold(founder, member *device, losing, winning, rows string) error {
	founder.kill()
	loser, err := member.write(losing)
	if err != nil {
		return err
	}
	if err := founder.folder.Run("sql", winning); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(f.ctx, patience)
	defer cancel()
	if err := founder.start("--peer", member.Listen); err != nil {
		return err
	}
	var told []string
	member.API.Changes(ctx, 0, func(change replica.Change) {
		if change.Overwritten {
			told = append(told, change.Op)
		}
		if slices.Contains(told, loser) {
			cancel()
		}
	})
	if !slices.Equal(told, []string{loser}) {
		return fmt.Errorf("the change stream calls %v overwritten, and not just %s", told, loser)
	}
	return member.expectRows("SELECT id, body FROM notes ORDER BY id", rows)
}

// valueTaken has two devices give one UNIQUE value to different rows while they are apart.
// Time plays no part in which row keeps the value, so either device may lose.
// The loser's change stream must call its write overwritten, and neither stream may say that of any other.
func (f *fixture) valueTaken() error {
	founder, member, err := f.foundWithMember()
	if err != nil {
		return err
	}
	index, err := founder.write("CREATE UNIQUE INDEX one_of_each ON notes (body)")
	if err = errors.Join(err, member.await(index)); err != nil {
		return err
	}
	founder.kill()
	if _, err := member.write("INSERT INTO notes VALUES (1, 'same')"); err != nil {
		return err
	}
	if err := founder.folder.Run("sql", "INSERT INTO notes VALUES (2, 'same')"); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(f.ctx, patience)
	defer cancel()
	if err := founder.start("--peer", member.Listen); err != nil {
		return err
	}
	streams := map[*device]<-chan replica.Change{founder: founder.changes(ctx), member: member.changes(ctx)}

	losing, err := member.losingClaim()
	if err != nil {
		return err
	}
	// This write follows both claims, so a stream that has reached it has said all that it will of them.
	last, err := member.write("INSERT INTO notes VALUES (3, 'last')")
	if err != nil {
		return err
	}
	rows := "[[2 same] [3 last]]"
	if losing.Author == founder.key.ID().String() {
		rows = "[[1 same] [3 last]]"
	}
	for d, stream := range streams {
		var want []string
		if losing.Author == d.key.ID().String() {
			want = []string{losing.Op}
		}
		told, err := overwrittenBefore(stream, last)
		if err != nil {
			return err
		}
		if !slices.Equal(told, want) {
			return fmt.Errorf("the change stream of %s calls %v overwritten, and not %v", d.key.ID(), told, want)
		}
		if err := d.expectRows("SELECT id, body FROM notes ORDER BY id", rows); err != nil {
			return err
		}
	}
	return nil
}

// A claim is an operation that gives a row a UNIQUE value.
type claim struct {
	Op, Author string
	depth      uint64
}

// losingClaim waits until the device has two heads, and returns the one that the protocol puts first: by depth, and then by id.
func (d *device) losingClaim() (claim, error) {
	var heads []string
	err := d.awaitStatus("one with two heads", func(s replica.Status) bool {
		heads = s.Heads
		return len(heads) == 2
	})
	if err != nil {
		return claim{}, err
	}
	db, _ := wire.ParseID(d.db)
	var index history.Index
	if err := index.Fetch(d.ctx, d.API, d.key.ID(), db); err != nil {
		return claim{}, err
	}
	var claims []claim
	for _, head := range heads {
		c, err := replica.Call[claim](d.ctx, d.API, "GET /v1/ops/"+head, nil)
		if err != nil {
			return claim{}, err
		}
		id, _ := wire.ParseID(head)
		childDepth, _ := index.Header([]wire.ID{id})
		c.depth = uint64(childDepth) - 1
		claims = append(claims, c)
	}
	return slices.MinFunc(claims, func(a, b claim) int {
		return cmp.Or(cmp.Compare(a.depth, b.depth), cmp.Compare(a.Op, b.Op))
	}), nil
}

// changes follows the device's change stream from its beginning. The channel is closed when the stream or ctx ends.
func (d *device) changes(ctx context.Context) <-chan replica.Change {
	stream := make(chan replica.Change)
	go func() {
		defer close(stream)
		d.API.Changes(ctx, 0, func(change replica.Change) {
			select {
			case stream <- change:
			case <-ctx.Done():
			}
		})
	}()
	return stream
}

// overwrittenBefore reads a change stream up to the operation last, and returns the operations that it calls overwritten.
func overwrittenBefore(stream <-chan replica.Change, last string) ([]string, error) {
	var told []string
	for change := range stream {
		if change.Overwritten {
			told = append(told, change.Op)
		}
		if change.Op == last {
			return told, nil
		}
	}
	return nil, fmt.Errorf("the change stream ended before %s", last)
}

func (f *fixture) topUp() error {
	founder, member, err := f.foundWithMember()
	if err != nil {
		return err
	}
	// Each costs between 3,000 and 3,500 bytes, and the last eighth of the 20,000 is kept for revocations.
	insert := "INSERT INTO notes (body) VALUES ('" + strings.Repeat("x", 3000) + "')"
	for range 5 {
		if _, err := member.write(insert); err != nil {
			return err
		}
	}
	_, err = member.write(insert)
	if err := expectRefusal(err, http.StatusForbidden, "allowance_spent"); err != nil {
		return err
	}
	if err := member.expectRows("SELECT allowance, spent BETWEEN 16000 AND 17500 FROM tidewatch_grants", "[[20000 1]]"); err != nil {
		return err
	}
	grant, err := founder.grant(member)
	if err = errors.Join(err, member.await(grant)); err != nil {
		return err
	}
	op, err := member.write(insert)
	return errors.Join(err, founder.await(op), founder.expectRows("SELECT count(*) FROM notes", "[[6]]"))
}

// sharedTicket has three devices show a ticket for two, with a kill of the inviter after the first.
func (f *fixture) sharedTicket() error {
	founder, member, err := f.foundWithMember()
	if err != nil {
		return err
	}
	request := map[string]any{"role": "member", "scope": "room", "uses": 2, "addrs": []string{founder.Listen}}
	invite, err := replica.Call[struct{ Ticket string }](f.ctx, founder.API, "POST /v1/invites", request)
	if err != nil {
		return err
	}
	for n := range 3 {
		guest, err := f.newDevice()
		if err != nil {
			return err
		}
		err = guest.folder.Run("join", invite.Ticket, "--addr", founder.Listen, "--name", fmt.Sprint("guest", n))
		if joined := err == nil; joined != (n < 2) {
			return fmt.Errorf("device %d was let in: %v; %v", n+1, joined, err)
		}
		if n == 0 {
			err := errors.Join(founder.restart("--peer", member.Listen), founder.awaitStatus("synced", func(s replica.Status) bool { return s.Synced }))
			if err != nil {
				return err
			}
		}
	}
	return member.awaitRows("SELECT name FROM tidewatch_grants WHERE scope = 'room' ORDER BY name", "[[guest0] [guest1]]")
}

// raiseRules has a sole founder move to rules that no build has, and returns the operation.
func (d *device) raiseRules() (id wire.ID, err error) {
	db, _ := wire.ParseID(d.db)
	var index history.Index
	if err := index.Fetch(d.ctx, d.API, d.key.ID(), db); err != nil {
		return id, err
	}
	author := wire.DeriveKey(d.Seed, "raise")
	raise := &wire.Op{Kind: wire.Schema, Text: "RULES 1000000", Parents: []wire.ID{db}, Uses: []wire.Ref{{Op: db}}}
	raise.Header = wire.Header{Version: wire.Version, DB: db, Author: author.ID(), Seq: 1}
	raise.Depth, raise.Catalog = index.Header(raise.Parents)
	id = raise.ID()
	raise.Signature = author.Sign(id)
	raise.CoSignatures = []wire.CoSignature{{Key: d.key.ID(), Signature: d.key.Sign(id)}}
	return id, d.importAll(db, []*wire.Op{raise})
}

func needsUpgrade(s replica.Status) bool { return s.UpgradeNeeded && !s.Synced }

func (f *fixture) raise() error {
	founder, member, err := f.foundWithMember()
	if err != nil {
		return err
	}
	id, err := founder.raiseRules()
	if err != nil {
		return err
	}
	for _, d := range []*device{founder, member} {
		if err := d.awaitStatus("unsynced, with an upgrade needed", needsUpgrade); err != nil {
			return err
		}
	}
	op, err := member.write("INSERT INTO notes VALUES (1, 'still saved')")
	if err != nil {
		return err
	}
	answer, err := replica.Call[struct{ Parents []string }](f.ctx, member.API, "GET /v1/ops/"+op, nil)
	if err != nil || slices.Contains(answer.Parents, id.String()) {
		return fmt.Errorf("a write names the raise as its parent, or is not there: %v", err)
	}
	member.kill()
	if err := member.start(); err != nil {
		return err
	}
	return errors.Join(member.awaitStatus("in need of an upgrade after a restart", needsUpgrade), member.expectRows("SELECT id FROM notes", "[[1]]"))
}

// raiseUnderLoad puts three devices in a line. The middle one writes and is killed while the raise passes through it.
func (f *fixture) raiseUnderLoad() error {
	founder, middle, err := f.foundWithMember()
	if err != nil {
		return err
	}
	far, err := f.newDevice()
	if err != nil {
		return err
	}
	grant, err := founder.grant(far)
	if err = errors.Join(err, middle.await(grant), far.start("--db", f.db, "--peer", middle.Listen)); err != nil {
		return err
	}
	if err := far.await(grant); err != nil {
		return err
	}
	const writes, raiseAt, killAt = 40, 10, 11
	for n := range writes {
		switch n {
		case raiseAt:
			_, err = founder.raiseRules()
		case killAt:
			err = middle.restart("--peer", founder.Listen, "--peer", far.Listen)
		}
		insert := fmt.Sprintf("INSERT INTO notes VALUES (%d, 'a')", n)
		if err = errors.Join(err, f.eventually(func() error { return middle.writeEach(insert) })); err != nil {
			return err
		}
	}
	for _, d := range f.devices {
		if err := d.awaitStatus("unsynced, with an upgrade needed", needsUpgrade); err != nil {
			return err
		}
	}
	if err := middle.awaitStatus("linked to both its peers", func(s replica.Status) bool { return len(s.Peers) == 2 }); err != nil {
		return err
	}
	return errors.Join(middle.restart(), middle.expectRows("SELECT count(*) FROM notes", fmt.Sprintf("[[%d]]", writes)))
}
