package story

import (
	"fmt"
	"time"
)

// In these stories the thief runs the honest program with a stolen key. The rows that they expect are worked out from the
// promise that a revocation leaves rows as if the cancelled writes had never been made, and not from the protocol.
var theftStories = []Story{
	{"a shelter is typed in again after a thief's delete", []int{83, 84, 87}, retypedShelter},
	{"two deliveries follow a thief's entry", []int{67, 84}, deliveriesAfterATheft},
	{"a thief inflates a counter", []int{84}, inflatedCounter},
	{"a planted grant is not used", []int{83, 92}, func(s *stage) { plantedGrant(s, "north") }},
	{"nor is one that was planted from another group", []int{83, 92}, func(s *stage) { plantedGrant(s, "south") }},
	{"a top-up does not make a thief's grant last", []int{83, 90}, topUpAfterATheft},
	{"a thief's revocations and puppets fall with it", []int{81, 82, 83, 86, 88, 99, 102}, thiefsRevocations},
	{"a key that only a thief had used is used again", []int{56, 69}, keyOfAThief},
	{"what was stocked at a thief's shelter does not show at the next", []int{56, 69}, stockOfAThiefsShelter},
	{"a thousand shelters that were deleted one by one are loaded again", []int{59, 69}, reloadedShelters},
	{"a key reads nothing while one revocation takes over from another", []int{130}, repeatedRevocation},
	{"two devices that were reinstated sync with each other", []int{8, 87}, bothReinstated},
	{"no cut silently drops work that another revocation cancels for now", []int{86, 87}, mendedCut},
}

const relief = `
CREATE ROLE lead GRANTED BY founder;
CREATE ROLE coordinator GRANTED BY lead ALLOWANCE 50 MB;
CREATE ROLE volunteer GRANTED BY coordinator ALLOWANCE 20 KB;
CREATE TABLE shelters (id TEXT PRIMARY KEY, name TEXT NOT NULL, people COUNTER);
CREATE TABLE supplies (shelter TEXT REFERENCES shelters ON DELETE CASCADE, item TEXT, quantity COUNTER, PRIMARY KEY (shelter, item));
CREATE TABLE shifts (who TEXT, id TEXT, note TEXT, PRIMARY KEY (who, id));
CREATE POLICY run ON shelters USING (has_role('coordinator'));
CREATE POLICY stock ON supplies USING (has_role('volunteer'));
CREATE POLICY own ON shifts USING (who = author() AND has_role('volunteer'));
CREATE POLICY plan ON shifts USING (has_role('coordinator'));`

const (
	allShelters = "SELECT * FROM shelters ORDER BY id"
	allSupplies = "SELECT * FROM supplies ORDER BY shelter, item"
)

func (d *device) expectLiveGrants(of *device, want string) {
	d.expect(fmt.Sprintf("SELECT role, scope FROM tidewatch_grants WHERE key = '%s' AND status = 'live' ORDER BY role, scope", of.key), want)
}

func retypedShelter(s *stage) {
	founder := s.found(relief)
	founder.write("INSERT INTO shelters VALUES ('hall', 'Hall', 190)", "INSERT INTO supplies VALUES ('hall', 'water', 400), ('hall', 'cots', 30)")
	thief := founder.enrol("thief", "coordinator", "north")
	thief.write("DELETE FROM shelters")
	founder.take(thief)
	// It takes the delete in one step with the older writes.
	honest := founder.enrol("honest", "coordinator", "north")
	honest.write("INSERT INTO shelters VALUES ('hall', 'Town hall', 2)", "INSERT INTO supplies VALUES ('hall', 'water', 5)")
	founder.take(honest)
	revocation := founder.revoke(thief, "")
	s.agree(founder, honest)
	honest.expect(allShelters, "[[hall Town hall 192]]")
	honest.expect(allSupplies, "[[hall cots 30] [hall water 405]]")
	founder.call("DELETE /v1/revocations/"+revocation, nil)
	s.agree(founder, honest)
	honest.expect(allShelters, "[[hall Town hall 2]]")
	honest.expect(allSupplies, "[[hall water 5]]")
}

func deliveriesAfterATheft(s *stage) {
	founder := s.found(relief)
	founder.write("INSERT INTO shelters VALUES ('hall', 'Hall', 0)")
	thief := founder.enrol("thief", "volunteer", "north")
	thief.write("INSERT INTO supplies VALUES ('hall', 'water', 7)")
	founder.take(thief)
	founder.revoke(thief, "")
	first, second := founder.enrol("first", "volunteer", "north"), founder.enrol("second", "volunteer", "north")
	first.write("INSERT INTO supplies VALUES ('hall', 'water', 500)")
	second.write("INSERT INTO supplies VALUES ('hall', 'water', 20)")
	s.agree(founder, first, second)
	founder.expect(allSupplies, "[[hall water 520]]")
}

func inflatedCounter(s *stage) {
	founder := s.found(relief)
	founder.write("INSERT INTO shelters VALUES ('added', 'a', 10), ('recounted', 'a', 10)")
	thief := founder.enrol("thief", "coordinator", "north")
	thief.write("UPDATE shelters SET name = 'lie', people = people + 2305843009213693952")
	founder.take(thief)
	// A REAL cannot be added exactly to such a total. It may be refused, but must not be rounded.
	if _, err := founder.try(execute, transaction("UPDATE shelters SET people = people + 4.0 WHERE id = 'added'")); err != nil {
		founder.write("UPDATE shelters SET people = people + 4 WHERE id = 'added'")
	}
	founder.write("UPDATE shelters SET people = recount(12) WHERE id = 'recounted'")
	founder.revoke(thief, "")
	s.agree(founder)
	founder.expect(allShelters, "[[added a 14] [recounted a 12]]")
}

// plantedGrant has a thief's grant come before an honest top-up, and the volunteer then spend its first allowance.
func plantedGrant(s *stage, scope string) {
	founder := s.found(relief)
	coordinator := founder.enrol("coordinator", "coordinator", "north")
	thief := founder.enrol("thief", "coordinator", scope)
	vera := coordinator.enrol("vera", "volunteer", "north")
	thief.take(coordinator)
	thief.grant(vera, "volunteer", scope)
	coordinator.take(thief)
	coordinator.call("POST /v1/top-ups", object{"key": vera.key})
	vera.take(coordinator)
	for n := range 8 {
		vera.write(fmt.Sprintf("INSERT INTO shifts VALUES (author(), '%d', printf('%%.3000c', 'x'))", n))
	}
	founder.take(vera)
	founder.revoke(thief, "")
	s.agree(founder, coordinator, vera)
	founder.expect("SELECT count(*) FROM shifts", "[[8]]")
	founder.expectLiveGrants(vera, "[[volunteer north] [volunteer north]]")
}

func topUpAfterATheft(s *stage) {
	founder := s.found(relief)
	lead, thief := founder.enrol("lead", "lead", "north"), founder.enrol("thief", "lead", "north")
	accomplice := s.device("accomplice")
	lead.grant(accomplice, "volunteer", "north")
	thief.take(lead)
	thief.grant(accomplice, "coordinator", "north")
	lead.take(thief)
	lead.call("POST /v1/top-ups", object{"key": accomplice.key})
	founder.take(lead)
	founder.revoke(thief, "")
	founder.write("ALTER ROLE volunteer ALLOWANCE 30 KB")
	founder.rejects("ALTER ROLE volunteer ALLOWANCE 10 KB")
	s.agree(founder, lead)
	founder.expectLiveGrants(accomplice, "[[volunteer north] [volunteer north]]")
	founder.expect("SELECT DISTINCT allowance FROM tidewatch_grants WHERE role = 'volunteer'", "[[30000]]")
}

func thiefsRevocations(s *stage) {
	founder := s.found(relief)
	equal := founder.enrol("equal", "coordinator", "north")
	thief := founder.enrol("thief", "coordinator", "north")
	thief.write("INSERT INTO shelters VALUES ('hall', 'Hall', 0)")
	vera := thief.enrol("vera", "volunteer", "north")
	vera.write("INSERT INTO supplies VALUES ('hall', 'water', 5)")
	meet(founder, thief, vera)
	time.Sleep(10 * time.Millisecond)
	stolen := time.Now().UTC().Format(time.RFC3339Nano)
	time.Sleep(10 * time.Millisecond)

	for _, beyond := range []*device{equal, founder} {
		_, err := thief.try("POST /v1/revocations", object{"key": beyond.key, "keep_all": true})
		require(err != nil, "a coordinator revoked the %s", beyond.name)
	}
	thief.refuses("403 forbidden", "POST /v1/grants", object{"key": vera.key, "role": "coordinator", "scope": "north"})
	thief.refuses("403 forbidden", "POST /v1/grants", object{"key": vera.key, "role": "volunteer", "scope": "south"})
	unjust := thief.revoke(vera, "")
	puppet := thief.enrol("puppet", "volunteer", "north")
	lie := puppet.write("INSERT INTO supplies VALUES ('hall', 'lies', 1)")
	founder.take(puppet)
	founder.expect(allSupplies, "[[hall lies 1]]")

	dry := founder.call("POST /v1/revocations", object{"key": thief.key, "since": stolen, "dry_run": true})
	foretold := fmt.Sprint(column(dry.list("revocations"), "op"), dry["cancelled"], dry["revived"])
	require(foretold == fmt.Sprint([]string{unjust}, "3", "1"), "the dry run says %v", dry)
	founder.expect(allSupplies, "[[hall lies 1]]")
	revocation := founder.call("POST /v1/revocations", object{"key": thief.key, "since": stolen}).text("op")
	s.agree(founder, equal, vera)
	equal.expect(allSupplies, "[[hall water 5]]")
	equal.expect("SELECT op, key FROM tidewatch_revocations", fmt.Sprintf("[[%s %s]]", revocation, thief.key))
	equal.expectLiveGrants(puppet, "[]")
	equal.expectLiveGrants(vera, "[[volunteer north]]")
	explained := founder.call("GET /v1/ops/"+lie+"/explain", nil)
	told := explained.text("author") == puppet.key && explained.text("status") == "cancelled" && len(explained.list("changes")) == 1
	require(told, "the puppet's write is explained as %v", explained)
}

func keyOfAThief(s *stage) {
	founder := s.found(memberRole + `
		CREATE TABLE sites (id INTEGER PRIMARY KEY);
		CREATE TABLE beds (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE SET NULL);` + openTo("sites"))
	thief := founder.enrol("thief", "member", "*")
	thief.write("INSERT INTO sites VALUES (6)")
	founder.take(thief)
	founder.write("INSERT INTO beds VALUES (5, 6)")
	founder.revoke(thief, "")
	founder.await("SELECT site FROM beds", "[[<nil>]]")
	founder.write("INSERT INTO sites VALUES (6)")
	s.agree(founder)
	founder.expect("SELECT site FROM beds", "[[<nil>]]")
}

func stockOfAThiefsShelter(s *stage) {
	founder := s.found(relief)
	thief := founder.enrol("thief", "coordinator", "north")
	thief.write("INSERT INTO shelters VALUES ('hall', 'Lie', 0)")
	founder.take(thief)
	founder.write("UPDATE shelters SET people = people + 40", "INSERT INTO supplies VALUES ('hall', 'water', 5)")
	founder.revoke(thief, "")
	founder.await(allShelters, "[]")
	founder.write("INSERT INTO shelters VALUES ('hall', 'Hall', 2)")
	s.agree(founder)
	founder.expect(allShelters, "[[hall Hall 2]]")
	founder.expect(allSupplies, "[]")
}

func reloadedShelters(s *stage) {
	const shelters = 1000
	founder := s.found(relief)
	load := func(quantity int) {
		founder.write(fmt.Sprintf("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d) INSERT INTO shelters SELECT i, 'a', 0 FROM n", shelters))
		founder.write(fmt.Sprintf("INSERT INTO supplies SELECT id, 'water', %d FROM shelters", quantity))
	}
	load(7)
	for n := range shelters {
		founder.call(execute, transaction(fmt.Sprintf("DELETE FROM shelters WHERE id = '%d'", n+1)))
	}
	load(2)
	s.agree(founder)
	founder.expect("SELECT quantity, count(*) FROM supplies GROUP BY quantity", fmt.Sprintf("[[2 %d]]", shelters))
}

// repeatedRevocation has a founder repeat a lead's revocation, and then revoke the lead, as the documents advise.
func repeatedRevocation(s *stage) {
	founder := s.found(relief)
	lead := founder.enrol("lead", "lead", "north")
	thief := founder.enrol("thief", "coordinator", "north")
	lead.take(founder)
	lead.revoke(thief, "")
	founder.take(lead)
	founder.write("INSERT INTO shelters VALUES ('secret', 'after the first revocation', 0)")
	founder.revoke(thief, "")
	founder.revoke(lead, "")
	thief.link(founder)
	thief.await("SELECT count(*) FROM tidewatch_grants WHERE key = author() AND status = 'live'", "[[0]]")
	time.Sleep(time.Second)
	thief.expect(allShelters, "[]")
}

// bothReinstated links two devices, of which each has heard of both revocations and of its own withdrawal alone.
func bothReinstated(s *stage) {
	founder := s.found(relief)
	leads := []*device{founder.enrol("first lead", "lead", "*"), founder.enrol("second lead", "lead", "*")}
	devices := []*device{founder.enrol("first", "coordinator", "north"), founder.enrol("second", "coordinator", "north")}
	revocations := []string{founder.revoke(devices[0], ""), founder.revoke(devices[1], "")}
	for i, d := range devices {
		leads[i].take(founder)
		leads[i].call("DELETE /v1/revocations/"+revocations[i], nil)
		d.take(leads[i])
		d.write(fmt.Sprintf("INSERT INTO shelters VALUES ('%s', 'a', 0)", d.name))
	}
	devices[0].link(devices[1])
	for _, d := range devices {
		d.await("SELECT id FROM shelters ORDER BY id", "[[first] [second]]")
	}
}

// mendedCut replaces a cut that was too tight in the safe order, so that the key is never let back in.
// The default cut must be refused, since it would leave the cancelled work out, and a cut at the present must keep that.
func mendedCut(s *stage) {
	founder := s.found(relief)
	vera := founder.enrol("vera", "volunteer", "north")
	lead := founder.enrol("lead", "lead", "*")
	vera.write("INSERT INTO shifts VALUES (author(), 'monday', 'honest')")
	founder.take(vera)
	tight := lead.revoke(vera, "")
	founder.take(lead)
	before := founder.status().text("position")
	founder.refuses("409 constraint", "POST /v1/revocations", object{"key": vera.key, "keep_all": true})
	require(founder.status().text("position") == before, "a revocation that was refused has saved something")
	founder.call("POST /v1/revocations", object{"key": vera.key, "since": time.Now().Format(time.RFC3339Nano)})
	founder.call("DELETE /v1/revocations/"+tight, nil)
	s.agree(founder, lead)
	lead.expect("SELECT id FROM shifts", "[[monday]]")
}
