package members_test

import (
	"errors"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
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

const totalsInGroups = `CREATE ROLE member GRANTED BY founder;
	CREATE TABLE totals (org TEXT DEFAULT 'north', who TEXT, hours COUNTER, PRIMARY KEY (org, who)) PARTITION BY (org);
	CREATE POLICY own ON totals USING (who = author());`

// A lostPhone is a device that is to be replaced.
type lostPhone struct {
	*County
	key    tidewatch.Key
	writes []tidewatch.ID
}

// losePhone has a phone enter a total of 4, add 100, and delete the row.
func losePhone(t *testing.T, schema string) *lostPhone {
	l := &lostPhone{County: foundWithHub(t, schema)}
	l.write(`INSERT INTO totals (who, hours) VALUES (author(), 4)`, `UPDATE totals SET hours = hours + 100`, `DELETE FROM totals`)
	return l
}

// write enrols the phone, and has it run some statements.
func (l *lostPhone) write(statements ...string) {
	phone, _ := l.Enrol("member", "north")
	for _, sql := range statements {
		written := must(phone.Exec(l.T.Context(), sql))
		Await(l.T, l.Hub, written)
		l.key, l.writes = phone.Key(), append(l.writes, *written.Op)
	}
}

func (l *lostPhone) keeping(writes int) tidewatch.Revocation {
	return tidewatch.Revocation{Key: l.key, Tips: l.writes[max(writes-1, 0):writes]}
}

func (l *lostPhone) replace(kept int) (tidewatch.Result, tidewatch.Ticket) {
	result, ticket, err := l.Hub.Replace(l.T.Context(), tidewatch.Replacement{Revocation: l.keeping(kept)})
	return result, must(ticket, err)
}

func (l *lostPhone) join(ticket tidewatch.Ticket) (*tidewatch.DB, error) {
	phone := l.Open(l.T.TempDir(), tidewatch.Options{})
	return phone, second(phone.Join(l.T.Context(), ticket))
}

func (l *lostPhone) successor(kept int) *tidewatch.DB {
	_, ticket := l.replace(kept)
	return must(l.join(ticket))
}

func (l *lostPhone) recut(kept int) tidewatch.Result {
	move := l.keeping(kept)
	move.Move = true
	return must(l.Hub.Revoke(l.T.Context(), move))
}

// wantOwn plays a transcript on a phone, once that has all that the hub has.
func wantOwn(c *County, phone *tidewatch.DB, transcript string) {
	c.T.Helper()
	must(0, phone.Ready(c.T.Context()))
	Carry(c.T, c.Hub, phone)
	Play(c.T, phone, transcript)
}

func (l *lostPhone) wantOwnHours(phone *tidewatch.DB, want string) {
	l.T.Helper()
	wantOwn(l.County, phone, `SELECT hours FROM totals WHERE who = author() => `+want)
}

func (l *lostPhone) wantHours(owner tidewatch.Key, want string) {
	l.T.Helper()
	WantRows(l.T, want, must(l.Hub.Query(l.T.Context(), `SELECT hours FROM totals WHERE who = ?`, owner)))
}

func TestAMoveOfTheCutKeepsWhatTheSuccessorHasEnteredOffline(t *testing.T) {
	l := losePhone(t, shifts)
	phone := l.successor(3)
	must(0, errors.Join(phone.Ready(t.Context()), phone.Pause()))
	must(phone.Exec(t.Context(), `INSERT INTO totals VALUES (author(), 30)`))
	l.recut(1)
	Carry(t, phone, l.Hub)
	l.wantOwnHours(phone, `[[34]]`)
	Play(t, l.Hub, `SELECT kind FROM tidewatch_conflicts => [["entered_again"]]`)
}

func TestAMoveThatKeepsTheLiveWorkRevivesNothing(t *testing.T) {
	for _, schema := range []string{shifts, totalsInGroups} {
		l := losePhone(t, schema)
		l.replace(2)
		l.recut(1)
		must(l.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: l.key, KeepLive: true, Move: true}))
		l.wantHours(l.key, `[[4]]`)
	}
}

func TestOnlyTheFirstDeviceToJoinSucceedsAKey(t *testing.T) {
	for used := range 2 {
		l := losePhone(t, shifts)
		var tickets [2]tidewatch.Ticket
		for i := range tickets {
			_, tickets[i] = l.replace(1)
		}
		l.wantOwnHours(must(l.join(tickets[used])), `[[4]]`)
		WantCode(t, tidewatch.ErrTicketVoid, second(l.join(tickets[1-used])))
	}
}

func TestATicketToReplaceADeviceIsVoidWhileThatIsNotRevoked(t *testing.T) {
	l := losePhone(t, shifts)
	revoked, ticket := l.replace(1)
	must(l.Hub.Do(t.Context(), tidewatch.Action{Withdraw: revoked.Op}))
	if status := must(l.Hub.Tickets())[0].Status; status != "void" {
		t.Errorf("the ticket is %s", status)
	}
	WantCode(t, tidewatch.ErrTicketVoid, second(l.join(ticket)))
}

func TestAKeyThatHasBeenAMemberAgainHasNoSuccessorUntilItIsReplacedAgain(t *testing.T) {
	for _, isGrantedAgain := range []bool{true, false} {
		l, ctx := losePhone(t, shifts), t.Context()
		revoked, ticket := l.replace(3)
		must(l.join(ticket))
		if isGrantedAgain {
			l.Grant(l.key, "member", "north")
		} else {
			must(l.Hub.Do(ctx, tidewatch.Action{Withdraw: revoked.Op}))
		}
		must(l.Hub.Exec(ctx, `INSERT INTO totals VALUES (?, 7)`, l.key))
		if warning := must(l.Hub.Revoke(ctx, l.keeping(3))).Warning; warning != "" {
			t.Errorf("the warning is %q", warning)
		}
		l.wantHours(l.key, `[[7]]`)
		l.wantOwnHours(l.successor(3), `[[7]]`)
	}
}

func TestAMemberCannotSucceedAKeyAndTheTicketStaysGood(t *testing.T) {
	l := losePhone(t, shifts)
	member, _ := l.Enrol("member", "north")
	_, ticket := l.replace(1)
	WantCode(t, tidewatch.ErrForbidden, second(member.Join(t.Context(), ticket)))
	l.wantOwnHours(must(l.join(ticket)), `[[4]]`)
}

func TestADeviceThatIsRevokedAlreadyCanStillBeReplaced(t *testing.T) {
	c, ctx := foundWithHub(t, shifts), t.Context()
	stolen, _ := c.Enrol("member", "north")
	honest := must(stolen.Exec(ctx, `INSERT INTO shifts VALUES ('monday', author(), 9)`))
	Await(t, c.Hub, must(stolen.Exec(ctx, `UPDATE shifts SET hours = 99`)))
	must(c.Hub.Revoke(ctx, tidewatch.Revocation{Key: stolen.Key(), KeepThrough: []tidewatch.ID{*honest.Op}}))
	phone := replaceKeepingAll(c, stolen.Key())
	wantOwn(c, phone, `SELECT hours FROM shifts WHERE who = author() => [[9]]`)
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
