package members_test

import (
	"errors"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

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

func (l *lostPhone) offlineMember() *tidewatch.DB {
	member, _ := l.Enrol("member", "north")
	must(0, errors.Join(member.Ready(l.T.Context()), member.Pause()))
	Carry(l.T, l.Hub, member)
	return member
}

func (l *lostPhone) wantHours(owner tidewatch.Key, want string) {
	l.T.Helper()
	WantRows(l.T, want, must(l.Hub.Query(l.T.Context(), `SELECT hours FROM totals WHERE who = ?`, owner)))
}

func TestAChangeOfAReplacedKeysCutWarnsOfTheRowsThatComeBack(t *testing.T) {
	for _, schema := range []string{shifts, totalsInGroups} {
		l := losePhone(t, schema)
		tight, ticket := l.replace(0)
		last := replaceKeepingAll(l.County, must(l.join(ticket)).Key()).Key().String()
		if warning := must(l.Hub.Revoke(t.Context(), l.keeping(1))).Warning; warning != "" {
			t.Errorf("no row has come back, and the warning is %q", warning)
		}
		for _, changed := range []tidewatch.Result{must(l.Hub.Do(t.Context(), tidewatch.Action{Withdraw: tight.Op})), l.recut(2)} {
			if !strings.Contains(changed.Warning, "totals") || !strings.Contains(changed.Warning, last) {
				t.Errorf("the warning is %q", changed.Warning)
			}
		}
	}
}

func TestAMoveOfTheCutLeavesWhatTheSuccessorHasEnteredOffline(t *testing.T) {
	l := losePhone(t, shifts)
	phone := l.successor(3)
	must(0, errors.Join(phone.Ready(t.Context()), phone.Pause()))
	must(phone.Exec(t.Context(), `INSERT INTO totals VALUES (author(), 30)`))
	l.recut(1)
	Carry(t, phone, l.Hub)
	l.wantHours(phone.Key(), `[[30]]`)
}

func TestAHandoverDisplacesNoRowOfTheSuccessors(t *testing.T) {
	l := losePhone(t, strings.Replace(shifts, "who TEXT PRIMARY KEY", "who TEXT PRIMARY KEY ON CONFLICT REPLACE", 1))
	phone := l.Open(t.TempDir(), tidewatch.Options{})
	must(l.Hub.Exec(t.Context(), `INSERT INTO totals VALUES (?, 7)`, phone.Key()))
	_, ticket := l.replace(1)
	must(phone.Join(t.Context(), ticket))
	l.wantHours(phone.Key(), `[[7]]`)
	l.wantHours(l.key, `[[4]]`)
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
		l.wantHours(must(l.join(tickets[used])).Key(), `[[4]]`)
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

func TestACopyIsListedWhileADeleteThatItsHandoverTookForCancelledIsLive(t *testing.T) {
	for _, schema := range []string{shifts, totalsInGroups} {
		l := losePhone(t, schema)
		l.successor(2)
		for range 2 {
			l.recut(2)
			Play(t, l.Hub, `SELECT * FROM tidewatch_conflicts => []`)
			l.recut(3)
			Play(t, l.Hub, `SELECT count(*) FROM tidewatch_conflicts WHERE kind = 'copied' AND recounts = '{}' => [[1]]`)
		}
		id := must(l.Hub.Query(t.Context(), `SELECT id FROM tidewatch_conflicts`)).Rows[0][0].Text()
		must(l.Hub.Settle(t.Context(), tidewatch.Settlement{Conflict: id, Decision: tidewatch.Dismiss}))
		Play(t, l.Hub, `SELECT * FROM tidewatch_conflicts => []`)
	}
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
		l.wantHours(l.successor(3).Key(), `[[7]]`)
	}
}

func TestAMemberCannotSucceedAKeyAndTheTicketStaysGood(t *testing.T) {
	l := losePhone(t, shifts)
	member, _ := l.Enrol("member", "north")
	_, ticket := l.replace(1)
	WantCode(t, tidewatch.ErrForbidden, second(member.Join(t.Context(), ticket)))
	l.wantHours(must(l.join(ticket)).Key(), `[[4]]`)
}
