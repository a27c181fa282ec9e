package story

import (
	"slices"
	"time"
)

// In these stories someone is cut off, retired or given a further grant.
var membershipStories = []Story{
	{"a revoker who was offline keeps the owner's earlier work", []int{86, 153, 154}, offlineRevoker},
	{"work that a retired device had not sent is kept by moving the cut", []int{17, 154, 155}, retiredWithUnsentWork},
	{"a grant from a new granter waits to be accepted", []int{92, 156}, unacceptedGrant},
	{"a ticket says how many it can pay for", []int{96, 157}, affordableTicket},
	{"two founders replace the third", []int{93, 130, 158}, succession},
	{"a volunteer who is revoked in one group is out in every other", []int{130, 159}, revokedEverywhere},
}

const revoke = "POST /v1/revocations"

func deliver(item string) string { return "INSERT INTO supplies VALUES ('hall', '" + item + "', 1)" }

const allItems = "SELECT item FROM supplies ORDER BY item"

func offlineRevoker(s *stage) {
	founder, ann, phone := s.openHall()
	honest := phone.write(deliver("honest"))
	time.Sleep(50 * time.Millisecond)
	theft := time.Now().Format(time.RFC3339Nano)
	time.Sleep(50 * time.Millisecond)
	phone.write(deliver("stolen"))
	founder.take(phone)
	founder.refuses("400 bad_request", revoke, object{"key": phone.key})
	cut := object(founder.call(revoke, object{"key": phone.key, "since": theft, "dry_run": true})["cut"].(map[string]any))
	require(slices.Equal(column(cut.list("disputed"), "op"), []string{honest}), "the dry run's cut is %v", cut)

	answer := founder.call(revoke, object{"key": phone.key, "since": theft})
	require(answer.text("disputed") == "["+honest+"]", "the revocation's answer is %v", answer)
	founder.expect(allItems, "[[water]]")
	founder.restart()
	founder.awaitAlert("disputed_cut")
	founder.call(revoke, object{"key": phone.key, "tips": []string{honest}, "move": true})
	s.agree(founder, ann)
	ann.expect(allItems, "[[honest] [water]]")
	ann.expectLiveGrants(phone, "[]")
}

func retiredWithUnsentWork(s *stage) {
	founder, ann, sam := s.openHall()
	sam.write(deliver("sent"))
	founder.take(sam)
	sam.write(deliver("unsent"))
	founder.call(revoke, object{"key": sam.key, "keep_all": true})
	sam.link(founder)
	sam.awaitAlert("cancelled_work")
	founder.take(sam)
	founder.expect(allItems, "[[sent] [water]]")
	founder.call(revoke, object{"key": sam.key, "keep_all": true, "move": true})
	ann.link(founder)
	ann.await(allItems, "[[sent] [unsent] [water]]")
	s.agree(founder, ann)
	ann.expectLiveGrants(sam, "[]")
}

func unacceptedGrant(s *stage) {
	founder, ann, _ := s.openHall()
	vera := ann.enrol("vera", "volunteer", "north")
	lead := founder.enrol("lead", "lead", "north")
	grant := lead.grant(vera, "coordinator", "north")
	vera.take(lead)
	const open = "INSERT INTO shelters VALUES ('gym', 'Gym', 0)"
	vera.rejects(open)
	vera.awaitAlert("unaccepted_grant")
	vera.write(deliver("as a volunteer"))
	vera.accept(grant)
	vera.restart()
	vera.write(open)
	vera.write(deliver("still as a volunteer"))
	founder.take(vera)
	founder.refuses("409 constraint", "POST /v1/revocations", object{"key": lead.key, "keep_none": true}) // It would cancel work of Vera's.
	founder.call("POST /v1/revocations", object{"key": lead.key, "tips": []string{}, "cancel_bystanders": true})
	s.agree(founder, ann, vera)
	founder.expect(allItems, "[[as a volunteer] [still as a volunteer] [water]]")
	founder.expect("SELECT id FROM shelters", "[[hall]]")
}

func affordableTicket(s *stage) {
	founder := s.found(`CREATE ROLE coordinator GRANTED BY founder ALLOWANCE 5 MB; CREATE ROLE volunteer GRANTED BY coordinator ALLOWANCE 1 MB;
		CREATE TABLE sites (id TEXT PRIMARY KEY);`)
	ann := founder.enrol("ann", "coordinator", "north")
	_, err := ann.try("POST /v1/invites", object{"role": "volunteer", "scope": "north", "uses": 5, "addrs": []string{ann.Listen}})
	require(err != nil, "a ticket was issued for more than its inviter can pay for")
	ticket := ann.invite("volunteer", object{"uses": 4})
	require(ticket.text("affords") == "4", "the ticket is %v", ticket)
	for _, name := range []string{"a", "b", "c", "d"} {
		s.device(name).run("join", ticket.text("ticket"), "--name", name, "--wait", patience.String())
	}
	ann.expect("SELECT count(*) FROM tidewatch_grants WHERE role = 'volunteer'", "[[4]]")
}

func succession(s *stage) {
	second, stolen, heir := s.device("second founder"), s.device("stolen founder"), s.device("heir")
	first := s.found(notes, "--founder", second.key, "--founder", stolen.key, "--threshold", "2")
	phone := s.device("phone")
	first.call(submit, object{"file": first.propose(grantOf(phone, "member"), stolen)})
	for _, d := range []*device{second, stolen, phone} {
		d.startWith(first.export())
		d.link(first)
	}
	stolen.link(phone)
	phone.write("INSERT INTO notes VALUES (1, 'before')")
	stolen.await("SELECT id FROM notes", "[[1]]")

	change := first.call(submit, object{"file": first.propose(object{"founders": object{"retire": []string{stolen.key}, "add": []string{heir.key}}}, second)}).text("op")
	request := transaction("INSERT INTO notes VALUES (2, 'after')")
	request["after"] = change
	phone.call(execute, request)
	heir.start("--peer", first.Listen)
	heir.await("SELECT id FROM notes ORDER BY id", "[[1] [2]]")
	stolen.restart("--peer", first.Listen, "--peer", phone.Listen, "--peer", heir.Listen)
	time.Sleep(time.Second)
	stolen.expect("SELECT id FROM notes", "[[1]]")

	// The retired key's signature no longer counts, and the heir's does.
	migration := object{"schema": notes + "CREATE TABLE more (id INTEGER PRIMARY KEY);"}
	err := attempt(func() { first.call(submit, object{"file": first.propose(migration, stolen)}) })
	require(err != nil, "a retired founder has co-signed a migration")
	first.call(submit, object{"file": first.propose(migration, heir)})
	phone.await("SELECT count(*) FROM more", "[[0]]")
	s.agree(first, second, heir, phone)
}

// revokedEverywhere links a revoked volunteer to a device of another group, which has heard only what a third has passed on.
func revokedEverywhere(s *stage) {
	founder := s.foundGroups()
	north, south := founder.enrol("north lead", "lead", "north"), founder.enrol("south lead", "lead", "south")
	thief, sam := north.enrol("thief", "member", "north"), south.enrol("sam", "member", "south")
	north.link(south)
	sam.link(south)
	thief.link(sam)
	south.write("INSERT INTO sites VALUES ('before')")
	thief.await("SELECT id FROM sites", "[[before]]")
	request := transaction("INSERT INTO sites VALUES ('secret')")
	request["after"] = north.revoke(thief, "")
	south.call(execute, request)
	sam.await("SELECT count(*) FROM sites", "[[2]]")
	sam.restart("--peer", south.Listen)
	thief.restart("--peer", sam.Listen)
	time.Sleep(time.Second)
	thief.expect("SELECT id FROM sites", "[[before]]")
	thief.rejects(task("north", "too late"))
}
