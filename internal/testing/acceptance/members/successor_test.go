package members_test

import (
	"errors"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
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

func TestAnInsertThatAWiderCutRevivesGoesToTheLastSuccessor(t *testing.T) {
	for _, schema := range []string{shifts, totalsInGroups} {
		l := losePhone(t, schema)
		third := replaceKeepingAll(l.County, l.successor(0).Key())
		l.recut(2)
		l.wantHours(third.Key(), `[[104]]`)
		Play(t, l.Hub, `SELECT * FROM tidewatch_conflicts => []`)
	}
}

func TestAWithdrawalHandsRowsOverOnlyWhileTheKeyStaysRevoked(t *testing.T) {
	for _, staysRevoked := range []bool{true, false} {
		l := losePhone(t, shifts)
		tight, ticket := l.replace(0)
		phone, owner := must(l.join(ticket)), l.key
		if staysRevoked {
			must(l.Hub.Revoke(t.Context(), l.keeping(1)))
			owner = phone.Key()
		} else {
			must(l.Hub.Exec(t.Context(), `INSERT INTO shifts VALUES ('monday', ?, 4)`, l.key))
		}
		must(l.Hub.Do(t.Context(), tidewatch.Action{Withdraw: tight.Op}))
		WantRows(t, `[[4]]`, must(l.Hub.Query(t.Context(), `SELECT hours FROM totals WHERE who = ?1 UNION ALL SELECT hours FROM shifts WHERE who = ?1`, owner)))
	}
}

func TestAMoveSaysWhenARowStaysWithTheReplacedKeyAndHowToTryAgain(t *testing.T) {
	for _, clause := range []string{"", " ON CONFLICT REPLACE", " ON CONFLICT IGNORE"} {
		reviveBesideSuccessorsRow(t, strings.Replace(shifts, "who TEXT PRIMARY KEY", "who TEXT PRIMARY KEY"+clause, 1))
	}
}

func reviveBesideSuccessorsRow(t *testing.T, schema string) {
	l, ctx := losePhone(t, schema), t.Context()
	phone := l.successor(3)
	must(l.Hub.Exec(ctx, `INSERT INTO totals VALUES (?, 7)`, phone.Key()))
	if warning := l.recut(1).Warning; !strings.Contains(warning, "--keep-live") {
		t.Errorf("the warning is %q", warning)
	}
	l.wantHours(phone.Key(), `[[7]]`)
	must(l.Hub.Exec(ctx, `DELETE FROM totals WHERE who = ?`, phone.Key()))
	must(l.Hub.Revoke(ctx, tidewatch.Revocation{Key: l.key, KeepLive: true, Move: true}))
	l.wantHours(phone.Key(), `[[4]]`)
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
		for _, keptAtFirst := range []int{2, 3} {
			l := losePhone(t, schema)
			l.successor(keptAtFirst)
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
}

// recutElsewhere replaces a phone, and has another device than the inviter bring its row back.
func recutElsewhere(t *testing.T) (_ *lostPhone, successor tidewatch.Key) {
	l := losePhone(t, `CREATE ROLE lead GRANTED BY founder;`+strings.Replace(shifts, "BY founder", "BY lead", 1))
	successor = l.successor(3).Key()
	lead, _ := l.Enrol("lead", "north")
	Carry(t, l.Hub, lead)
	Await(t, l.Hub, must(lead.Revoke(t.Context(), tidewatch.Revocation{Key: l.key, Tips: l.writes[:1]})))
	return l, successor
}

func TestTheInviterHandsOverOnRequestWhatAnotherDevicesCutBringsBack(t *testing.T) {
	l, successor := recutElsewhere(t)
	must(l.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: l.key, KeepLive: true, Move: true}))
	l.wantHours(successor, `[[4]]`)
}

func TestBugARowThatAnotherDevicesCutBringsBackGoesToTheReplacement(t *testing.T) {
	knownbug.Expect(t, "revived-row-stays-with-lost-key")
	l, successor := recutElsewhere(t)
	l.wantHours(successor, `[[4]]`)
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
		must(l.Hub.Revoke(ctx, l.keeping(3)))
		l.wantHours(l.key, `[[7]]`)
		l.wantHours(l.successor(3).Key(), `[[7]]`)
	}
}
