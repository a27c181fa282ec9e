package contract

import (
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
	founder.kill()
	loser, err := member.write("UPDATE notes SET body = 'earlier' WHERE id = 1")
	if err != nil {
		return err
	}
	// The second row's writer has seen its insert, so that insert is not overwritten.
	if err := founder.folder.Run("sql", "UPDATE notes SET body = 'later'"); err != nil {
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
	return member.expectRows("SELECT body FROM notes", "[[later] [later]]")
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

// raise has the founder move to rules that no build has.
func (f *fixture) raise() error {
	founder, member, err := f.foundWithMember()
	if err != nil {
		return err
	}
	db, _ := wire.ParseID(f.db)
	var index history.Index
	if err := index.Fetch(f.ctx, founder.API, founder.key.ID(), db); err != nil {
		return err
	}
	author := wire.DeriveKey(f.Seed, "raise")
	raise := &wire.Op{Kind: wire.Schema, Text: "RULES 1000000", Parents: []wire.ID{db}, Uses: []wire.Ref{{Op: db}}}
	raise.Header = wire.Header{Version: wire.Version, DB: db, Author: author.ID(), Seq: 1}
	raise.Depth, raise.Catalog = index.Header(raise.Parents)
	id := raise.ID()
	raise.Signature = author.Sign(id)
	raise.CoSignatures = []wire.CoSignature{{Key: founder.key.ID(), Signature: founder.key.Sign(id)}}
	if _, err := founder.API.Fetch(f.ctx, "POST /v1/import", wire.Export(db, raise.Bytes())); err != nil {
		return err
	}
	needsUpgrade := func(s replica.Status) bool { return s.UpgradeNeeded && !s.Synced }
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
