package members_test

import (
	"errors"
	"slices"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

const shifts = `CREATE ROLE member GRANTED BY founder;
	CREATE TABLE shifts (id TEXT, who TEXT, hours INTEGER, PRIMARY KEY (id, who));
	CREATE TABLE totals (who TEXT PRIMARY KEY, hours COUNTER);
	CREATE POLICY own ON shifts USING (who = author());
	CREATE POLICY own ON totals USING (who = author());`

func foundWithHub(t *testing.T, schema string) *County {
	dir := t.TempDir()
	c := &County{T: t, Id: must(tidewatch.Init(dir, schema))}
	c.Hub = c.Open(dir, tidewatch.Options{})
	return c
}

// replaceKeepingAll replaces a key, and gives the phone that has joined in its place.
func replaceKeepingAll(c *County, lost tidewatch.Key) *tidewatch.DB {
	_, ticket, err := c.Hub.Replace(c.T.Context(), tidewatch.Replacement{Revocation: tidewatch.Revocation{Key: lost, KeepAll: true}})
	phone := c.Open(c.T.TempDir(), tidewatch.Options{})
	must(phone.Join(c.T.Context(), must(ticket, err)))
	return phone
}

func TestAHandoverKeepsATotalThatATriggerKeeps(t *testing.T) {
	c, ctx, lost := foundWithHub(t, shifts+`CREATE TRIGGER adding AFTER UPDATE ON shifts BEGIN
		UPDATE totals SET hours = hours - old.hours WHERE who = old.who;
		UPDATE totals SET hours = hours + new.hours WHERE who = new.who; END;
		CREATE TABLE moves (who TEXT);
		CREATE TRIGGER noting AFTER UPDATE ON shifts FOR EACH ROW WHEN old.who <> new.who BEGIN
			INSERT INTO moves VALUES (new.who); UPDATE shifts SET hours = hours WHERE who = new.who; END`), t.Context(), must(tidewatch.DeviceKey(t.TempDir()))
	c.Grant(lost, "member", "north")
	must(c.Hub.Exec(ctx, `INSERT INTO shifts VALUES ('monday', ?, 9)`, lost))
	must(c.Hub.Exec(ctx, `INSERT INTO totals VALUES (?, 9)`, lost))
	phone := replaceKeepingAll(c, lost)
	WantRows(t, `[[9]]`, must(c.Hub.Query(ctx, `SELECT hours FROM totals WHERE who = ?`, phone.Key())))
	Play(t, c.Hub, "UPDATE shifts SET hours = 10\nSELECT hours FROM totals => [[10]]")
	WantRows(t, `[[1]]`, must(c.Hub.Query(ctx, `SELECT count(*) FROM moves WHERE who = ?`, phone.Key())))
}

func TestAnInviterHandsOverOnlyWhileItFollowsTheGroup(t *testing.T) {
	ctx, dir, lost := t.Context(), t.TempDir(), must(tidewatch.DeviceKey(t.TempDir()))
	c := &County{T: t, Id: must(tidewatch.Init(dir, `CREATE ROLE member GRANTED BY founder;
		CREATE TABLE shifts (org TEXT, who TEXT, PRIMARY KEY (org, who)) PARTITION BY (org);
		CREATE POLICY own ON shifts USING (who = author())`))}
	c.Hub = c.Open(dir, tidewatch.Options{})
	c.Grant(lost, "member", "north")
	must(c.Hub.Exec(ctx, `INSERT INTO shifts VALUES ('north', ?)`, lost))
	_, ticket, err := c.Hub.Replace(ctx, tidewatch.Replacement{Revocation: tidewatch.Revocation{Key: lost, KeepAll: true}})
	must(0, err)
	phone := c.Open(t.TempDir(), tidewatch.Options{})
	joinWhileFollowing := func(groups ...string) error {
		must(0, c.Hub.Close())
		c.Hub = c.Open(dir, tidewatch.Options{Follow: groups})
		must(0, c.Hub.Ready(ctx))
		ticket.Addrs = must(c.Hub.Status()).Addrs
		_, err := phone.Join(ctx, ticket)
		return err
	}
	WantCode(t, tidewatch.ErrCatchingUp, joinWhileFollowing("south"))
	must(0, joinWhileFollowing())
	WantRows(t, `[[1]]`, must(c.Hub.Query(ctx, `SELECT count(*) FROM shifts WHERE who = ?`, phone.Key())))
}

func TestADeviceThatIsRevokedAlreadyCanStillBeReplaced(t *testing.T) {
	c, ctx := foundWithHub(t, shifts), t.Context()
	stolen, _ := c.Enrol("member", "north")
	honest := must(stolen.Exec(ctx, `INSERT INTO shifts VALUES ('monday', author(), 9)`))
	Await(t, c.Hub, must(stolen.Exec(ctx, `UPDATE shifts SET hours = 99`)))
	must(c.Hub.Revoke(ctx, tidewatch.Revocation{Key: stolen.Key(), KeepThrough: []tidewatch.ID{*honest.Op}}))
	phone := replaceKeepingAll(c, stolen.Key())
	WantRows(t, `[[9]]`, must(c.Hub.Query(ctx, `SELECT hours FROM shifts WHERE who = ?`, phone.Key())))
}

func TestARevokedDeviceThatHadTwoRolesIsReplacedOnlyInOneThatIsNamed(t *testing.T) {
	c, lost := NewCounty(t), tidewatch.Revocation{Key: must(tidewatch.DeviceKey(t.TempDir())), KeepAll: true}
	for _, role := range []string{"coordinator", "volunteer"} {
		c.Grant(lost.Key, role, "north")
		must(c.Hub.Revoke(t.Context(), lost))
	}
	_, _, err := c.Hub.Replace(t.Context(), tidewatch.Replacement{Revocation: lost})
	WantCode(t, tidewatch.ErrConstraint, err)
	_, _, err = c.Hub.Replace(t.Context(), tidewatch.Replacement{Revocation: lost, Role: "volunteer"})
	must(0, err)
}

func TestAnInviterHandsOverOnlyOnceItHasFetchedADroppedGroupAgain(t *testing.T) {
	c, ctx, lost := NewCounty(t), t.Context(), must(tidewatch.DeviceKey(t.TempDir()))
	keeper, _ := c.Enrol("coordinator", "north")
	c.Grant(lost, "volunteer", "north")
	_, ticket, err := c.Hub.Replace(ctx, tidewatch.Replacement{Revocation: tidewatch.Revocation{Key: lost, KeepAll: true}})
	must(0, errors.Join(err, c.Hub.Close()))
	c.Hub = c.Open(c.Dir, tidewatch.Options{Follow: []string{"south"}})
	Link(keeper, c.Hub)
	must(0, errors.Join(c.Hub.Ready(ctx), c.Hub.DropGroup(ctx, "north"), keeper.Pause(), c.Hub.Close()))
	c.Hub = c.Open(c.Dir, tidewatch.Options{})
	must(0, c.Hub.Ready(ctx))
	ticket.Addrs = must(c.Hub.Status()).Addrs
	phone := c.Open(t.TempDir(), tidewatch.Options{})
	WantCode(t, tidewatch.ErrCatchingUp, second(phone.Join(ctx, ticket)))
	Link(keeper, c.Hub)
	Within(t, Convergence, "the group is back", func() bool {
		rows, err := c.Hub.Query(ctx, `SELECT * FROM tasks WHERE org = 'north'`)
		return err == nil && len(rows.Rows) > 0 && !slices.Contains(rows.UnsyncedGroups, "north")
	})
	must(phone.Join(ctx, ticket))
}

func TestBugAHandoverMakesAThiefsValueLast(t *testing.T) {
	knownbug.Expect(t, "replace-launders-thiefs-write")
	c, ctx := foundWithHub(t, shifts), t.Context()
	stolen, _ := c.Enrol("member", "north")
	honest := must(stolen.Exec(ctx, `INSERT INTO shifts VALUES ('monday', author(), 9)`))
	Await(t, c.Hub, must(stolen.Exec(ctx, `UPDATE shifts SET hours = 99`)))
	replaceKeepingAll(c, stolen.Key())
	must(c.Hub.Revoke(ctx, tidewatch.Revocation{Key: stolen.Key(), KeepThrough: []tidewatch.ID{*honest.Op}}))
	Play(t, c.Hub, `SELECT hours = 9 OR EXISTS (SELECT 1 FROM tidewatch_conflicts) FROM shifts => [[1]]`)
}
