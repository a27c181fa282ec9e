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

// cutAfterHandovers has a device write honestly and then as a thief. It is replaced so many times, and only then cut off after the honest write.
func cutAfterHandovers(t *testing.T, handovers int, honest, stolen string) *County {
	c, ctx := foundWithHub(t, shifts+`CREATE TABLE notes (id TEXT, who TEXT, body TEXT, PRIMARY KEY (id, who), FOREIGN KEY (id, who) REFERENCES shifts);
		CREATE POLICY members ON notes USING (has_role('member'))`), t.Context()
	phone, _ := c.Enrol("member", "north")
	cut := tidewatch.Revocation{Key: phone.Key(), KeepThrough: []tidewatch.ID{*must(phone.Exec(ctx, honest)).Op}}
	Await(t, c.Hub, must(phone.Exec(ctx, stolen)))
	for range handovers {
		phone = replaceKeepingAll(c, phone.Key())
	}
	Play(t, c.Hub, `SELECT * FROM tidewatch_conflicts => []`)
	must(c.Hub.Revoke(ctx, cut))
	return c
}

func TestAThiefsValueThatAHandoverHasCopiedIsAConflictUntilItIsCorrected(t *testing.T) {
	const monday = `INSERT INTO shifts VALUES ('monday', author(), 9)`
	for _, story := range []struct{ honest, stolen, recounts, query string }{
		{monday, `UPDATE shifts SET hours = 99`, `{"hours":9}`, `SELECT hours FROM shifts => [[9]]`},
		{monday, `INSERT INTO shifts VALUES ('friday', author(), 1)`, `{}`, `SELECT hours FROM shifts => [[9]]`},
		{monday, `INSERT INTO notes VALUES ('monday', author(), 'lies')`, `{}`, `SELECT * FROM notes => []`},
		{`INSERT INTO totals VALUES (author(), 9)`, `UPDATE totals SET hours = hours + 90`, `{"hours":9}`, `SELECT hours FROM totals => [[9]]`},
	} {
		for handovers := 1; handovers <= 2; handovers++ {
			c, ctx := cutAfterHandovers(t, handovers, story.honest, story.stolen), t.Context()
			listed := must(c.Hub.Query(ctx, `SELECT id, kind, recounts FROM tidewatch_conflicts`)).Rows
			if len(listed) != 1 || listed[0][1].Text() != "copied" || listed[0][2].Text() != story.recounts {
				t.Fatalf("after %s, the conflicts are %v", story.stolen, listed)
			}
			_, err := c.Hub.Settle(ctx, tidewatch.Settlement{Conflict: listed[0][0].Text(), Decision: tidewatch.Apply})
			if story.recounts == `{}` {
				WantCode(t, tidewatch.ErrConstraint, err)
				Play(t, c.Hub, "DELETE FROM notes\nDELETE FROM shifts WHERE id = 'friday'")
			} else if err != nil {
				t.Fatal(err)
			}
			Play(t, c.Hub, story.query+"\nSELECT * FROM tidewatch_conflicts => []")
		}
	}
}

func TestACopiedValueThatIsDismissedOrWrittenOverIsNoConflict(t *testing.T) {
	c := cutAfterHandovers(t, 1, `INSERT INTO shifts VALUES ('monday', author(), 9), ('friday', author(), 9)`, `UPDATE shifts SET hours = 99`)
	Play(t, c.Hub, "UPDATE shifts SET hours = 7 WHERE id = 'monday'\nSELECT count(*) FROM tidewatch_conflicts => [[1]]")
	id := must(c.Hub.Query(t.Context(), `SELECT id FROM tidewatch_conflicts`)).Rows[0][0].Text()
	must(c.Hub.Settle(t.Context(), tidewatch.Settlement{Conflict: id, Decision: tidewatch.Dismiss}))
	Play(t, c.Hub, "SELECT hours FROM shifts ORDER BY id => [[99] [7]]\nSELECT * FROM tidewatch_conflicts => []")
}

// A replacedTotal is a total of 4, to which a thief has added 100 and then 1,000, and which has been handed to a new phone.
type replacedTotal struct {
	*County
	stolen tidewatch.Key
	writes []tidewatch.ID
	phone  *tidewatch.DB
}

func replaceTotal(t *testing.T, handOver func(*replacedTotal)) *replacedTotal {
	r := &replacedTotal{County: foundWithHub(t, shifts)}
	stolen, _ := r.Enrol("member", "north")
	for _, sql := range []string{`INSERT INTO totals VALUES (author(), 4)`, `UPDATE totals SET hours = hours + 100`, `UPDATE totals SET hours = hours + 1000`} {
		written := must(stolen.Exec(t.Context(), sql))
		Await(t, r.Hub, written)
		r.stolen, r.writes = stolen.Key(), append(r.writes, *written.Op)
	}
	handOver(r)
	return r
}

func byReplacement(r *replacedTotal) { r.phone = replaceKeepingAll(r.County, r.stolen) }

func (r *replacedTotal) recutAndSettle(lastKept int, decision tidewatch.Decision) {
	ctx := r.T.Context()
	must(r.Hub.Revoke(ctx, tidewatch.Revocation{Key: r.stolen, KeepThrough: r.writes[lastKept : lastKept+1], Move: true}))
	for _, row := range must(r.Hub.Query(ctx, `SELECT id FROM tidewatch_conflicts`)).Rows {
		must(r.Hub.Settle(ctx, tidewatch.Settlement{Conflict: row[0].Text(), Decision: decision}))
	}
}

func TestACopyIsListedAgainWheneverTheCutMoves(t *testing.T) {
	r := replaceTotal(t, byReplacement)
	for lastKept, want := range []string{"[[4]]", "[[104]]", "[[1104]]"} {
		r.recutAndSettle(1, tidewatch.Apply)
		r.recutAndSettle(lastKept, tidewatch.Apply)
		Play(t, r.Hub, "SELECT hours FROM totals => "+want+"\nSELECT * FROM tidewatch_conflicts => []")
	}
	r.recutAndSettle(1, tidewatch.Dismiss)
	Play(t, r.Hub, "SELECT * FROM tidewatch_conflicts => []")
	r.recutAndSettle(0, tidewatch.Apply)
	Play(t, r.Hub, "SELECT hours FROM totals => [[4]]")
}

func TestACorrectedCopyKeepsWhatTheNewPhoneHasAddedMeanwhile(t *testing.T) {
	r := replaceTotal(t, byReplacement)
	Await(t, r.phone, must(r.Hub.Exec(t.Context(), `INSERT INTO shifts VALUES ('monday', author(), 1)`)))
	must(0, errors.Join(r.phone.Ready(t.Context()), r.phone.Pause()))
	must(r.phone.Exec(t.Context(), `UPDATE totals SET hours = hours + 30`))
	r.recutAndSettle(0, tidewatch.Apply)
	Carry(t, r.phone, r.Hub)
	Play(t, r.Hub, "SELECT hours FROM totals => [[34]]\nSELECT * FROM tidewatch_conflicts => []")
}

func TestARowThatIsEnteredAfreshForAnotherOwnerIsNoCopy(t *testing.T) {
	r := replaceTotal(t, func(r *replacedTotal) {
		must(r.Hub.Write(t.Context(), tidewatch.Transaction{Statements: []tidewatch.Statement{{SQL: `DELETE FROM totals`}, {SQL: `INSERT INTO totals VALUES (author(), 7)`}}}))
	})
	must(r.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: r.stolen, KeepThrough: r.writes[:1]}))
	Play(t, r.Hub, "SELECT * FROM tidewatch_conflicts => []")
}

func TestBugARowThatACutBringsBackGoesToTheReplacement(t *testing.T) {
	knownbug.Expect(t, "revived-row-stays-with-lost-key")
	c, ctx := foundWithHub(t, shifts), t.Context()
	stolen, _ := c.Enrol("member", "north")
	honest := must(stolen.Exec(ctx, `INSERT INTO totals VALUES (author(), 4)`))
	Await(t, c.Hub, must(stolen.Exec(ctx, `DELETE FROM totals`)))
	phone := replaceKeepingAll(c, stolen.Key())
	must(c.Hub.Revoke(ctx, tidewatch.Revocation{Key: stolen.Key(), KeepThrough: []tidewatch.ID{*honest.Op}, Move: true}))
	WantRows(t, `[[4]]`, must(c.Hub.Query(ctx, `SELECT hours FROM totals WHERE who = ?`, phone.Key())))
}

func TestACorrectedCopyIsListedWhenTheCutWidensThoughItWasOnceDismissed(t *testing.T) {
	r := replaceTotal(t, byReplacement)
	r.recutAndSettle(1, tidewatch.Dismiss)
	r.recutAndSettle(0, tidewatch.Apply)
	r.recutAndSettle(2, tidewatch.Apply)
	Play(t, r.Hub, "SELECT hours FROM totals => [[1104]]")
}

func TestADismissalDoesNotCoverALaterCorrection(t *testing.T) {
	r := replaceTotal(t, byReplacement)
	r.recutAndSettle(1, tidewatch.Dismiss)
	r.recutAndSettle(0, tidewatch.Apply)
	r.recutAndSettle(1, tidewatch.Apply)
	Play(t, r.Hub, "SELECT hours FROM totals => [[104]]")
}

func TestACopyIsListedOnceADeleteArrivesThatWasOnItsWay(t *testing.T) {
	l := losePhone(t, shifts+`CREATE POLICY tidy ON totals FOR DELETE USING (has_role('member'))`)
	must(l.Hub.Exec(t.Context(), `INSERT INTO totals VALUES (?, 4)`, l.key))
	other := l.offlineMember()
	must(other.Exec(t.Context(), `DELETE FROM totals`))
	l.successor(3)
	Carry(t, other, l.Hub)
	Play(t, l.Hub, `SELECT count(*) FROM tidewatch_conflicts WHERE kind = 'copied' AND recounts = '{}' => [[1]]`)
}
