package contract

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/check/replica"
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
