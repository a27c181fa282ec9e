package contract

import (
	"errors"
	"fmt"
	"net/http"

	"tidewatch.example/tidewatch/check/replica"
)

func (f *fixture) counters() error {
	d, err := f.found("CREATE TABLE stock (id INTEGER PRIMARY KEY, n COUNTER);")
	if err != nil {
		return err
	}
	if err := d.writeEach("INSERT INTO stock VALUES (1, 10)", "UPDATE stock SET n = 3 + coalesce(n, 0) - 1"); err != nil {
		return err
	}
	for _, form := range []string{"n * 2", "max(0, n - 1)", "5 - n", "n + n", "(SELECT n + 1 FROM stock)", "11", "recount(11) + 1"} {
		if _, err := d.write("UPDATE stock SET n = " + form); replica.StatusOf(err)/100 != 4 {
			return fmt.Errorf("SET n = %s was not refused: %v", form, err)
		}
	}
	op, err := d.write("UPDATE stock SET n = recount(12)")
	if op == "" || err != nil {
		return fmt.Errorf("a recount to the value that it holds gives no operation: %v", err)
	}
	return d.expectRows("SELECT n FROM stock", "[[12]]")
}

// apart has the member and the founder each write without the other, and then meet. Both must come to the same rows and the same hash.
func (f *fixture) apart(founder, member *device, byFounder, byMember []string, query, want string) error {
	member.kill()
	for _, sql := range byMember {
		if err := member.folder.Run("sql", sql); err != nil {
			return err
		}
	}
	if err := errors.Join(founder.writeEach(byFounder...), member.start("--peer", founder.Listen)); err != nil {
		return err
	}
	return f.eventually(func() error {
		ours, err := founder.API.Status(f.ctx)
		if err != nil {
			return err
		}
		theirs, err := member.API.Status(f.ctx)
		if err != nil || ours.Hash != theirs.Hash || ours.Position != theirs.Position {
			return fmt.Errorf("the two devices differ: %v", err)
		}
		return errors.Join(founder.expectRows(query, want), member.expectRows(query, want))
	})
}

// migrations renames and drops things under a device that is offline, and tries a migration tool's way of changing a table.
func (f *fixture) migrations() error {
	founder, member, err := f.foundWithMember()
	if err != nil {
		return err
	}
	added, err := founder.write("ALTER TABLE notes ADD COLUMN stars INTEGER")
	if err = errors.Join(err, member.await(added)); err != nil {
		return err
	}
	changes := []string{"ALTER TABLE notes RENAME COLUMN body TO words", "ALTER TABLE notes DROP COLUMN stars", "ALTER TABLE notes RENAME TO memos"}
	if err := f.apart(founder, member, changes, []string{"INSERT INTO notes VALUES (1, 'offline', 5)"}, "SELECT * FROM memos WHERE words <> ''", "[[1 offline]]"); err != nil {
		return err
	}
	// Whether the copy is refused or taken as a change to the one table, the member's write and its right to write must survive.
	member.kill()
	_, err = founder.write("CREATE TABLE copy (id INTEGER PRIMARY KEY, words TEXT)", "INSERT INTO copy SELECT * FROM memos", "DROP TABLE memos", "ALTER TABLE copy RENAME TO memos")
	if err != nil && replica.StatusOf(err)/100 != 4 {
		return err
	}
	err = f.apart(founder, member, nil, []string{"INSERT INTO memos VALUES (2, 'during the copy')"}, "SELECT id FROM memos ORDER BY id", "[[1] [2]]")
	if err != nil {
		return err
	}
	return member.eventually(func() error { return member.writeEach("INSERT INTO memos VALUES (3, 'after it')") })
}

// uniqueClash has two devices that are apart take one value.
func (f *fixture) uniqueClash() error {
	founder, member, err := f.foundWithMember()
	if err != nil {
		return err
	}
	index, err := founder.write("CREATE UNIQUE INDEX one_of_each ON notes (body)")
	if err = errors.Join(err, member.await(index)); err != nil {
		return err
	}
	const counts = "SELECT (SELECT count(*) FROM notes), (SELECT count(*) FROM tidewatch_hidden)"
	err = f.apart(founder, member, []string{"INSERT INTO notes VALUES (1, 'same')"}, []string{"INSERT INTO notes VALUES (2, 'same')"}, counts, "[[1 1]]")
	if err != nil {
		return err
	}
	_, err = founder.write("INSERT INTO notes VALUES (3, 'same')")
	if err := expectRefusal(err, http.StatusConflict, "constraint"); err != nil {
		return err
	}
	// The hidden row does not come back when the other goes.
	return f.apart(founder, member, []string{"DELETE FROM notes"}, nil, "SELECT count(*) FROM notes", "[[0]]")
}
