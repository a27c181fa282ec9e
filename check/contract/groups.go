package contract

import (
	"errors"
	"fmt"
	"net/http"
	"slices"

	"tidewatch.example/tidewatch/check/replica"
	"tidewatch.example/tidewatch/check/wire"
)

// groupsSchema has a table in the root, and one in the groups that points at it.
const groupsSchema = `
CREATE ROLE member GRANTED BY founder;
CREATE TABLE sites (id TEXT PRIMARY KEY);
CREATE TABLE tasks (org TEXT, id TEXT, site TEXT REFERENCES sites ON DELETE CASCADE, size INTEGER, PRIMARY KEY (org, id)) PARTITION BY (org);
CREATE POLICY anyone ON sites USING (has_role('member'));
CREATE POLICY ours ON tasks USING (has_role('member', org));`

const allTasks = "SELECT org, id FROM tasks ORDER BY org, id"

func insertTask(org, id string, size int) string {
	return fmt.Sprintf("INSERT INTO tasks VALUES ('%s', '%s', 'hall', %d)", org, id, size)
}

// foundGroups starts a founder, with one task in each of three groups.
func (f *fixture) foundGroups() (*device, error) {
	founder, err := f.found(groupsSchema)
	if err != nil {
		return nil, err
	}
	// A group exists once it has a grant.
	for _, group := range []string{"east", north, south} {
		if _, err := founder.grantIn(&device{key: wire.DeriveKey(f.Seed, group)}, group); err != nil {
			return nil, err
		}
	}
	return founder, founder.writeEach("INSERT INTO sites VALUES ('hall')", insertTask("east", "a", 1), insertTask("north", "a", 1), insertTask("south", "a", 1))
}

// writeEach makes a transaction of each statement.
func (d *device) writeEach(statements ...string) error {
	for _, sql := range statements {
		if _, err := d.write(sql); err != nil {
			return fmt.Errorf("%s: %w", sql, err)
		}
	}
	return nil
}

// addMember starts a device with a grant in each of some scopes, and waits until it has caught up.
func (d *device) addMember(scopes []string, args ...string) (*device, error) {
	member, err := d.newDevice()
	if err != nil {
		return nil, err
	}
	for _, scope := range scopes {
		if _, err := d.grantIn(member, scope); err != nil {
			return nil, err
		}
	}
	if err := member.start(append(args, "--db", d.db, "--peer", d.Listen)...); err != nil {
		return nil, err
	}
	return member, member.awaitStatus("synced", func(s replica.Status) bool { return s.Ready && s.Synced })
}

// awaitRows waits until a query's rows print as want.
func (d *device) awaitRows(sql, want string) error {
	return d.eventually(func() error { return d.expectRows(sql, want) })
}

// awaitFollowing waits until the device follows exactly the root and some groups, each with the hash that it has at another.
func (d *device) awaitFollowing(other *device, groups ...string) error {
	return d.eventually(func() error {
		ours, err := d.API.Status(d.ctx)
		if err != nil {
			return err
		}
		theirs, err := other.API.Status(d.ctx)
		if err != nil {
			return err
		}
		var followed []string
		for _, p := range ours.Partitions {
			followed = append(followed, p.Group)
			same := func(q replica.Partition) bool { return q.Group == p.Group && q.Hash == p.Hash }
			if !slices.ContainsFunc(theirs.Partitions, same) {
				return fmt.Errorf("the hashes of the partition %q differ", p.Group)
			}
		}
		slices.Sort(followed)
		if want := append([]string{root}, groups...); !slices.Equal(followed, want) {
			return fmt.Errorf("it follows %q, and not %q", followed, want)
		}
		return nil
	})
}

func (f *fixture) following() error {
	founder, err := f.foundGroups()
	if err != nil {
		return err
	}
	members := []struct {
		scopes, args, follows []string
		rows                  string
	}{
		{[]string{north}, nil, []string{north}, "[[north a]]"},
		{[]string{north, south}, nil, []string{north, south}, "[[north a] [south a]]"},
		{[]string{"*"}, nil, []string{"east", north, south}, "[[east a] [north a] [south a]]"},
		{[]string{"*"}, []string{"--follow", south}, []string{south}, "[[south a]]"},
	}
	var last *device
	for _, m := range members {
		if last, err = founder.addMember(m.scopes, m.args...); err != nil {
			return err
		}
		if err := errors.Join(last.expectRows(allTasks, m.rows), last.awaitFollowing(founder, m.follows...)); err != nil {
			return fmt.Errorf("with the scopes %q and the flags %q: %w", m.scopes, m.args, err)
		}
	}
	if _, err := last.write(insertTask(north, "b", 1)); replica.StatusOf(err) != http.StatusForbidden {
		return fmt.Errorf("a write to a group that is not followed did not get 403: %v", err)
	}
	_, err = founder.write(insertTask(north, "b", 1), insertTask(south, "b", 1))
	if err := expectRefusal(err, http.StatusBadRequest, "cross_partition"); err != nil {
		return err
	}
	// A delete in the root hides rows in every group.
	if _, err := last.write("DELETE FROM sites"); err != nil {
		return err
	}
	for _, d := range f.devices {
		if err := d.awaitRows(allTasks, "[]"); err != nil {
			return err
		}
	}
	return nil
}

func (f *fixture) changingGroups() error {
	founder, err := f.foundGroups()
	if err != nil {
		return err
	}
	member, err := founder.addMember([]string{north})
	if err != nil {
		return err
	}
	if _, err := founder.grantIn(member, south); err != nil {
		return err
	}
	if err := errors.Join(member.awaitRows(allTasks, "[[north a] [south a]]"), member.awaitFollowing(founder, north, south)); err != nil {
		return fmt.Errorf("after a grant in a second group: %w", err)
	}
	if err := member.writeEach(insertTask(north, "kept", 1), insertTask(south, "kept", 1)); err != nil {
		return err
	}
	const before = "[[east a] [north a] [north kept] [south a] [south kept]]"
	if err := founder.awaitRows(allTasks, before); err != nil {
		return err
	}

	// The member writes in both groups while it is revoked and moved to a third.
	member.kill()
	if err := errors.Join(member.folder.Run("sql", insertTask(north, "late", 1)), member.folder.Run("sql", insertTask(south, "late", 1))); err != nil {
		return err
	}
	late := f.dir + "/late.ops"
	if err := errors.Join(member.folder.Run("export", late), founder.revoke(member), founder.folder.Run("import", late)); err != nil {
		return err
	}
	if _, err := founder.grantIn(member, "east"); err != nil {
		return err
	}
	if err := errors.Join(founder.expectRows(allTasks, before), member.start("--peer", founder.Listen)); err != nil {
		return fmt.Errorf("after a revocation across groups: %w", err)
	}
	if err := errors.Join(member.awaitRows(allTasks, "[[east a]]"), member.awaitFollowing(founder, "east")); err != nil {
		return fmt.Errorf("after a move to a third group: %w", err)
	}
	for _, group := range []string{north, south} {
		err := f.eventually(func() error {
			_, err := member.API.Fetch(f.ctx, "DELETE /v1/groups/"+group, nil)
			return err
		})
		if err != nil {
			return fmt.Errorf("dropping a group whose grant is lost: %w", err)
		}
	}
	return errors.Join(member.awaitRows(allTasks, "[[east a]]"), member.awaitFollowing(founder, "east"), member.verify())
}

// dropping has a device of every group drop one. It must not while a write there has reached no peer.
func (f *fixture) dropping() error {
	founder, err := f.foundGroups()
	if err != nil {
		return err
	}
	member, err := founder.addMember([]string{"*"})
	if err != nil {
		return err
	}
	founder.kill()
	only, err := member.write(insertTask(north, "only", 1))
	if err = errors.Join(err, member.restart("--follow", south)); err != nil {
		return err
	}
	if err := member.expectRows(allTasks, "[[south a]]"); err != nil {
		return fmt.Errorf("once it is told to follow one group: %w", err)
	}
	drop := func() error {
		_, err := member.API.Fetch(f.ctx, "DELETE /v1/groups/"+north, nil)
		return err
	}
	if err := drop(); err == nil || replica.StatusOf(err) == http.StatusInternalServerError {
		return fmt.Errorf("dropping the only copy of a write was not refused: %v", err)
	}
	if err := errors.Join(founder.start(), member.restart("--peer", founder.Listen), founder.await(only)); err != nil {
		return err
	}
	if err := member.awaitStatus("acknowledged", func(s replica.Status) bool { return s.Unacknowledged == 0 }); err != nil {
		return err
	}
	member.stop()
	if err := errors.Join(member.start("--peer", founder.Listen, "--follow", south), f.eventually(drop)); err != nil {
		return err
	}
	if err := errors.Join(member.restart("--peer", founder.Listen, "--follow", south), member.expectRows(allTasks, "[[south a]]"), member.verify()); err != nil {
		return fmt.Errorf("after a drop and a kill: %w", err)
	}

	// It follows the group again, and its next write there must not fork its key.
	if err := member.restart("--peer", founder.Listen); err != nil {
		return err
	}
	var next string
	err = f.eventually(func() (err error) {
		next, err = member.write(insertTask(north, "next", 1))
		return err
	})
	return errors.Join(err, founder.await(next), founder.expectRows("SELECT * FROM tidewatch_forks", "[]"), member.awaitFollowing(founder, "east", north, south))
}

func (d *device) revoke(member *device) error {
	_, err := d.API.Fetch(d.ctx, "POST /v1/revocations", map[string]any{"key": member.key.ID().String(), "keep_all": true})
	return err
}

func (d *device) verify() error {
	answer, err := replica.Call[struct{ Result struct{ OK bool } }](d.ctx, d.API, "POST /v1/verify", nil)
	if err == nil && !answer.Result.OK {
		return errors.New("verify is not ok")
	}
	return err
}

// policyMarks has the founder tighten a policy. That cancels the work in a group that it had not seen, and no other.
func (f *fixture) policyMarks() error {
	founder, err := f.foundGroups()
	if err != nil {
		return err
	}
	member, err := founder.addMember([]string{north})
	if err != nil {
		return err
	}
	seen, err := member.write(insertTask(north, "seen", 100))
	if err = errors.Join(err, founder.await(seen)); err != nil {
		return err
	}
	member.kill()
	if err := errors.Join(member.folder.Run("sql", insertTask(north, "unseen", 100)), member.folder.Run("sql", insertTask(north, "small", 1))); err != nil {
		return err
	}
	if _, err := founder.write("CREATE OR REPLACE POLICY ours ON tasks USING (has_role('member', org)) WITH CHECK (size < 10)"); err != nil {
		return err
	}
	if err := member.start("--peer", founder.Listen); err != nil {
		return err
	}
	// A device that joins now is sent the change before the operations that it marks.
	newcomer, err := founder.addMember([]string{north})
	if err != nil {
		return err
	}
	for _, d := range []*device{founder, member, newcomer} {
		if err := d.awaitRows("SELECT id FROM tasks WHERE org = 'north' ORDER BY id", "[[a] [seen] [small]]"); err != nil {
			return err
		}
	}
	return errors.Join(member.awaitFollowing(founder, north), newcomer.awaitFollowing(founder, north), newcomer.verify(), founder.verify())
}
