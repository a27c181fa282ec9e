package story

import (
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

var authorityStories = []Story{
	{"two founders sign a grant and a revocation", []int{3, 93}, proposals},
	{"a stale proposal does not cancel work unannounced", []int{78, 93}, staleProposal},
	{"every call that writes can be retried", []int{22, 23, 24}, retries},
	{"a misplaced dry run does nothing", []int{24, 47, 88}, misplacedDryRuns},
	{"a lost phone is replaced", []int{23, 94, 95, 98}, replacement},
	{"tickets expire, and are voided", []int{97, 98, 136}, tickets},
	{"a device that nears its allowance is named", []int{40, 89, 90}, lowAllowance},
	{"a ticket falls with its inviter", []int{97}, ticketOfARevokedInviter},
	{"a founder co-signs with only a key", []int{93}, cosignWithOnlyAKey},
	{"a name that a device chose is never trusted unasked", []int{95}, chosenName},
	{"a ticket is shown to nobody but its inviter", []int{138}, impostorAtTheInvitersAddress},
	{"a replacement hands over rows that have children", []int{94}, replacementOfAFamily},
}

// propose drafts a proposal, and returns its file with the signature of one more founder.
func (d *device) propose(request object, cosigner *device) string {
	draft, err := base64.StdEncoding.DecodeString(d.call("POST /v1/proposals", request).text("file"))
	must(err)
	path := d.file("proposal", draft)
	cosigner.run("cosign", path, "--yes")
	signed, err := os.ReadFile(path)
	must(err)
	return base64.StdEncoding.EncodeToString(signed)
}

const submit = "POST /v1/proposals/submit"

func grantOf(to *device, role string) object {
	return object{"grants": []object{{"key": to.key, "role": role, "scope": "*"}}}
}

func proposals(s *stage) {
	first, second := s.foundWithTwo(relief, 2)
	lead := s.device("lead")
	first.rejects("INSERT INTO shelters VALUES ('hall', 'Hall', 0)")
	first.refuses("403 forbidden", "POST /v1/grants", grantOf(lead, "lead"))
	draft := first.call("POST /v1/proposals", grantOf(lead, "lead"))
	_, err := first.try(submit, object{"file": draft["file"]})
	require(err != nil, "one founder's signature was enough")
	first.expectLiveGrants(lead, "[]")
	first.call(submit, object{"file": first.propose(grantOf(lead, "lead"), second)})
	lead.startWith(first.export())
	lead.write("INSERT INTO shelters VALUES ('hall', 'Hall', 0)")
	meet(first, second, lead)

	// The same revocation is submitted at two replicas, and then withdrawn.
	file := first.propose(object{"revoke": object{"key": lead.key, "keep_none": true}}, second)
	revocation := first.call(submit, object{"file": file}).text("op")
	second.take(first)
	require(second.call(submit, object{"file": file}).text("op") == revocation, "one proposal is two operations")
	second.expect(allShelters, "[]")
	second.call(submit, object{"file": second.propose(object{"withdraw": revocation}, first)})
	s.agree(second, first, lead)
	lead.expect(allShelters, "[[hall Hall 0]]")
}

func staleProposal(s *stage) {
	first, second := s.foundWithTwo(notes, 2)
	phone := s.device("phone")
	first.call(submit, object{"file": first.propose(grantOf(phone, "member"), second)})
	second.take(first)
	phone.startWith(first.export())
	phone.write("INSERT INTO notes VALUES (1, 'long settled')")
	tighter := strings.Replace(notes, "USING (has_role('member'))", "USING (has_role('member')) WITH CHECK (length(body) < 6)", 1)
	file := first.propose(object{"schema": tighter}, second)
	second.take(phone)
	second.refuses("409 constraint", submit, object{"file": file})
	dry := second.call(submit, object{"file": file, "dry_run": true})
	require(dry["warning"] != nil && dry.text("cancelled") == "1", "the dry run of a stale proposal says %v", dry)
	first.take(second)
	second.call(submit, object{"file": second.propose(object{"schema": tighter}, first)})
	s.agree(second, first, phone)
	phone.expect("SELECT id FROM notes", "[[1]]")
	phone.rejects("INSERT INTO notes VALUES (2, 'too long')")
}

// retries repeats each call at once, and again after the later calls and a kill, by when most could not succeed afresh.
func retries(s *stage) {
	founder := s.found(relief)
	vera := s.device("vera")
	var repeats []func()
	once := func(call string, request object) string {
		id := fmt.Sprint("request-", len(repeats))
		var body any
		if request == nil {
			call += "?request_id=" + id
		} else {
			request["request_id"] = id
			body = request
		}
		first := founder.call(call, body)
		repeat := func() {
			before := founder.status().text("position")
			again := founder.call(call, body)
			require(again.text("op") == first.text("op") && again.text("ops") == first.text("ops"), "%s gives %v, and then %v", call, first, again)
			require(founder.status().text("position") == before, "the retry of %s wrote", call)
		}
		repeat()
		repeats = append(repeats, repeat)
		return first.text("op")
	}
	once(execute, transaction("UPDATE shelters SET people = people + 1"))
	once(execute, transaction("INSERT INTO shelters VALUES ('hall', 'Hall', 1)"))
	once(execute, transaction("ALTER TABLE shelters ADD COLUMN note TEXT", "UPDATE shelters SET people = people + 1"))
	once("POST /v1/schema", object{"schema": founder.call("GET /v1/schema", nil).text("schema") + "\nCREATE TABLE more (id TEXT PRIMARY KEY);"})
	once(execute, transaction("DROP TABLE more"))
	granted := once("POST /v1/grants", object{"key": vera.key, "role": "volunteer", "scope": "north"})
	once("POST /v1/names", object{"key": vera.key, "name": "Vera", "after": granted})
	once("POST /v1/top-ups", object{"key": vera.key, "after": granted})
	once("DELETE /v1/revocations/"+once("POST /v1/revocations", object{"key": vera.key, "keep_all": true, "after": granted}), nil)
	founder.revoke(vera, "")
	founder.restart()
	for _, repeat := range repeats {
		repeat()
	}
	founder.expect("SELECT people FROM shelters", "[[2]]")

	// A request that failed is not remembered.
	insert := transaction("INSERT INTO supplies VALUES ('school', 'water', 1)")
	insert["request_id"] = "fails at first"
	founder.refuses("409 constraint", execute, insert)
	founder.write("INSERT INTO shelters (id, name) VALUES ('school', 'School')")
	founder.call(execute, insert)
	founder.expect(allSupplies, "[[school water 1]]")
	s.agree(founder)
}

func misplacedDryRuns(s *stage) {
	founder := s.found(relief)
	vera, thief := s.device("vera"), s.device("thief")
	founder.grant(vera, "volunteer", "north")
	founder.grant(thief, "volunteer", "north")
	withdraw := "DELETE /v1/revocations/" + founder.revoke(thief, "")
	before := founder.status().text("position")
	const refusal = "400 bad_request"
	founder.refuses(refusal, withdraw+"?dryrun=true", nil)
	founder.refuses(refusal, withdraw, object{"dry_run": true})
	founder.refuses(refusal, "POST /v1/revocations?dry_run=true", object{"key": vera.key, "keep_all": true})
	founder.refuses(refusal, "POST /v1/import/csv?table=shelters&dryrun=true", []byte("id,name\nhall,Hall\n"))
	founder.call(withdraw+"?dry_run=true", nil)
	founder.call("POST /v1/grants", object{"key": vera.key, "role": "lead", "scope": "*", "dry_run": true})
	founder.call("POST /v1/top-ups", object{"key": vera.key, "dry_run": true})
	founder.call("POST /v1/names", object{"key": vera.key, "name": "Vera", "dry_run": true})
	founder.call("POST /v1/schema", object{"schema": relief + "CREATE TABLE more (id TEXT PRIMARY KEY);", "dry_run": true})
	require(founder.status().text("position") == before, "a dry run wrote")
}

func replacement(s *stage) {
	founder := s.found(relief)
	outsider := founder.enrol("outsider", "coordinator", "south")
	lost := founder.enrol("lost", "volunteer", "north")
	founder.call("POST /v1/names", object{"key": lost.key, "name": "Vera"})
	outsider.take(founder)
	outsider.refuses("403 forbidden", "POST /v1/names", object{"key": lost.key, "name": "Mallory"})
	lost.write("INSERT INTO shifts VALUES (author(), 'monday', 'mine')")
	founder.take(lost)
	lost.kill()

	request := object{"key": lost.key, "keep_all": true, "addrs": []string{founder.Listen}, "request_id": "replace Vera"}
	ticket := founder.call("POST /v1/replacements", request).text("ticket")
	require(founder.call("POST /v1/replacements", request).text("ticket") == ticket, "the retry of a replacement gives another ticket")
	require(lost.folder.Run("join", ticket) != nil, "the revoked key was let back in")
	phone := s.device("phone")
	phone.run("join", ticket)
	phone.start()
	phone.await("SELECT id FROM shifts WHERE who = author()", "[[monday]]")
	phone.expect("SELECT name, role, scope FROM tidewatch_grants WHERE acts_as = author() AND status = 'live'", "[[Vera volunteer north]]")
	phone.write("UPDATE shifts SET note = 'still mine'")
	s.agree(founder, phone)
	founder.expect("SELECT note FROM shifts", "[[still mine]]")
}

func tickets(s *stage) {
	founder := s.found(relief)
	expired := founder.invite("volunteer", object{"seconds": 1})
	voided := founder.invite("volunteer", object{})
	used := founder.invite("volunteer", object{})
	open := founder.invite("volunteer", object{})
	founder.call("DELETE /v1/invites/"+voided.text("id"), nil)
	vera, late := s.device("vera"), s.device("late")
	vera.run("join", used.text("ticket"))
	vera.run("join", used.text("ticket"))
	founder.expectLiveGrants(vera, "[[volunteer north]]")
	s.eventually(func() {
		statuses := column(founder.call("GET /v1/invites", nil).list("invites"), "status")
		slices.Sort(statuses)
		require(fmt.Sprint(statuses) == "[expired open used void]", "the tickets are %v", statuses)
	})
	for _, invite := range []object{expired, voided, used} {
		require(late.folder.Run("join", invite.text("ticket")) != nil, "a ticket that is expired, void or used let a device in")
	}
	path := filepath.Join(founder.folder.Dir, "invites.json")
	list, err := os.ReadFile(path)
	must(err)
	require(!strings.Contains(string(list), open.text("ticket")), "invites.json holds a ticket")
	must(os.Remove(path))
	require(late.folder.Run("join", open.text("ticket")) != nil, "a ticket works although invites.json was deleted")
	founder.expectLiveGrants(late, "[]")
}

func lowAllowance(s *stage) {
	founder := s.found(relief)
	vera := founder.enrol("vera", "volunteer", "north")
	const insert = "INSERT INTO shifts VALUES (author(), hex(randomblob(4)), printf('%.3000c', 'x'))"
	// Each costs a little over 3,000 of the 20,000 bytes.
	for range 6 {
		vera.write(insert)
	}
	vera.refuses("403 allowance_spent", execute, transaction(insert))
	founder.take(vera)
	for _, d := range []*device{vera, founder} {
		s.eventually(func() {
			alerts := d.status().list("alerts")
			named := len(alerts) == 1 && alerts[0].text("kind") == "low_allowance" && alerts[0].text("key") == vera.key
			require(named, "%s has the alerts %v", d.name, alerts)
		})
	}
	founder.call("POST /v1/top-ups", object{"key": vera.key})
	vera.take(founder)
	vera.write(insert)
	s.agree(founder, vera)
}

func ticketOfARevokedInviter(s *stage) {
	founder := s.found(relief)
	coordinator := founder.enrol("coordinator", "coordinator", "north")
	ticket := coordinator.invite("volunteer", object{}).text("ticket")
	founder.revoke(coordinator, "")
	coordinator.take(founder)
	vera := s.device("vera")
	require(vera.folder.Run("join", ticket, "--wait", "3s") != nil, "the ticket of a revoked inviter works")
	coordinator.expectLiveGrants(vera, "[]")
}

func cosignWithOnlyAKey(s *stage) {
	second, lead := s.device("second founder"), s.device("lead")
	first := s.found(relief, "--founder", second.key, "--threshold", "2")
	first.call(submit, object{"file": first.propose(grantOf(lead, "lead"), second)})
	first.expectLiveGrants(lead, "[[lead *]]")
}

func chosenName(s *stage) {
	founder := s.found(relief)
	vera := s.device("vera")
	vera.run("join", founder.invite("volunteer", object{"uses": 30}).text("ticket"), "--name", "Vera Lind")
	for range 2 {
		require(founder.folder.Run("grant", "Vera", "lead", "north") != nil, "a command acted on a name that a device had chosen for itself")
		must(os.RemoveAll(filepath.Join(founder.folder.Dir, "invites.json")))
	}
	founder.expectLiveGrants(vera, "[[volunteer north]]")
}

// impostorAtTheInvitersAddress has a ticket lead to another member, which has a copy of the inviter's list and so could honour it.
func impostorAtTheInvitersAddress(s *stage) {
	founder := s.found(relief)
	impostor := founder.enrol("impostor", "lead", "*")
	wiretap := impostor.gate()
	wiretap.open()
	ticket := founder.call("POST /v1/invites", object{"role": "volunteer", "scope": "north", "addrs": []string{wiretap.addr}}).text("ticket")
	list, err := os.ReadFile(filepath.Join(founder.folder.Dir, "invites.json"))
	must(err)
	must(os.WriteFile(filepath.Join(impostor.folder.Dir, "invites.json"), list, 0o600))
	vera := s.device("vera")
	require(vera.folder.Run("join", ticket, "--wait", "2s") != nil, "a device joined at another key than its inviter's")
	impostor.expectLiveGrants(vera, "[]")
}

func replacementOfAFamily(s *stage) {
	founder := s.found(relief + `
		CREATE TABLE hours (who TEXT, shift TEXT, id TEXT, PRIMARY KEY (who, shift, id),
			FOREIGN KEY (who, shift) REFERENCES shifts ON DELETE CASCADE);
		CREATE POLICY own ON hours USING (who = author() AND has_role('volunteer'));`)
	lost := founder.enrol("lost", "volunteer", "north")
	lost.write("INSERT INTO shifts VALUES (author(), 'monday', 'mine')", "INSERT INTO hours VALUES (author(), 'monday', 'noon')")
	founder.take(lost)
	lost.kill()
	ticket := founder.call("POST /v1/replacements", object{"key": lost.key, "keep_all": true, "addrs": []string{founder.Listen}}).text("ticket")
	phone := s.device("phone")
	phone.run("join", ticket)
	phone.start()
	phone.await("SELECT shift, id FROM hours WHERE who = author()", "[[monday noon]]")
	phone.expect("SELECT id FROM shifts WHERE who = author()", "[[monday]]")
}
