package story

import (
	"bytes"
	"fmt"
	"net/http"
	"path/filepath"
	"time"

	"tidewatch.example/tidewatch/check/replica"
)

var groupStories = []Story{
	{"a writer and its only peer both drop a group", []int{2, 17, 126}, twoDrops},
	{"a drop forgets no request", []int{23, 126}, dropAndRetry},
	{"a narrowed founder cannot hide another group's rows", []int{17, 76, 124}, narrowedFounder},
	{"a narrowed hub shows only what it follows", []int{122, 124, 125}, narrowedHub},
	{"a member of two groups restores its backup", []int{17, 30, 104, 128}, backupOfTwoGroups},
	{"members of two groups trade both", []int{8, 122, 125}, membersOfTwoGroups},
	{"a repair keeps unsent writes in a group that is not followed", []int{17, 28, 125}, repairWhileNarrowed},
	{"a cut in a group keeps what came before it in the root", []int{86, 127}, cutAcrossPartitions},
	{"a device whose granter is revoked finds out", []int{83, 124, 125}, fallenGrant},
	{"a phone with rows in two groups is replaced", []int{94, 123}, replacementInTwoGroups},
	{"a revoked member reads no more of the root", []int{130}, revokedMemberAndTheRoot},
	{"a group that has not come is called unsynced", []int{124}, unsyncedGroup},
	{"a kill in the middle of a drop leaves the group whole or gone", []int{29, 126}, killedDrop},
	{"another group that comes in a file does not show", []int{104, 124}, anotherGroupInAFile},
	{"replicas with the same heads have the same hash", []int{37}, sameHeads},
	{"a peer that holds a group and does not follow it vouches for nothing there", []int{36, 124}, staleCopyOfAGroup},
	{"a narrowed device keeps its role in the group that it leaves out", []int{63}, roleWhileNarrowed},
	{"a retry has its results after its group was dropped", []int{23, 126}, resultsAfterADrop},
	{"a peer that drops a group takes back its acknowledgements", []int{2, 19}, acknowledgedThenDropped},
	{"a command without serve does not take a dropped group for empty", []int{17, 76, 107}, commandAfterADrop},
	{"drops keep the only copy of a cancelled write", []int{2, 17, 87, 126}, dropsOfCancelledWork},
	{"a drop forgets no time of receipt", []int{86, 126}, cutByTimeAfterADrop},
	{"a file gives a revoked member no more than a link would", []int{103, 128, 130}, fileForARevokedMember},
}

const groups = `
CREATE ROLE lead GRANTED BY founder;
CREATE ROLE member GRANTED BY lead ALLOWANCE 1 MB;
CREATE TABLE sites (id TEXT PRIMARY KEY);
CREATE TABLE tasks (org TEXT, id TEXT, title TEXT, PRIMARY KEY (org, id)) PARTITION BY (org);
CREATE POLICY leads ON sites USING (has_role('lead'));
CREATE POLICY ours ON tasks USING (has_role('member', org));`

const allTasks = "SELECT org, id FROM tasks ORDER BY org, id"

func task(org, id string) string {
	return fmt.Sprintf("INSERT INTO tasks (org, id) VALUES ('%s', '%s')", org, id)
}

// foundGroups starts a founder, and opens the north and the south.
func (s *stage) foundGroups() *device {
	founder := s.found(groups)
	for _, group := range []string{"north", "south"} {
		founder.grant(s.device(group), "member", group)
	}
	return founder
}

// expectGroups requires an answer to cover these groups.
func (d *device) expectGroups(want string) {
	got := d.call(query, object{"sql": allTasks}).text("groups")
	require(got == want, "%s covers the groups %s, and not %s", d.name, got, want)
}

func twoDrops(s *stage) {
	founder := s.foundGroups()
	writer, peer := founder.enrol("writer", "member", "*"), founder.enrol("peer", "member", "*")
	writer.restart("--peer", peer.Listen)
	writer.write(task("north", "only"))
	writer.awaitStatus("unacknowledged", "0")
	writer.stop()
	peer.restart("--follow", "south")
	writer.start("--follow", "south", "--peer", peer.Listen)
	for _, d := range []*device{peer, writer} {
		_, err := d.try("DELETE /v1/groups/north", nil)
		require(err == nil || replica.StatusOf(err) == http.StatusConflict, "%s: the drop fails with %v", d.name, err)
	}
	writer.kill()
	peer.restart()
	writer.start()
	s.agree(founder, writer, peer)
	founder.expect(allTasks, "[[north only]]")
}

func dropAndRetry(s *stage) {
	founder := s.foundGroups()
	hub := founder.enrol("hub", "member", "*")
	hub.write(task("south", "a"))
	request := transaction("UPDATE tasks SET title = 'ran afresh' WHERE org = 'north'")
	request["request_id"] = "writes nothing"
	hub.call(execute, request)
	hub.write(task("north", "a"))
	founder.take(hub)
	hub.restart("--follow", "north", "--peer", founder.Listen)
	hub.refuses("409 constraint", "DELETE /v1/groups/north", nil)
	s.eventually(func() { hub.call("DELETE /v1/groups/south", nil) })
	s.eventually(func() { hub.call(execute, request) })
	hub.await("SELECT org, title FROM tasks", "[[north <nil>]]")
	hub.verify()
}

func narrowedFounder(s *stage) {
	founder := s.foundGroups()
	founder.write("INSERT INTO tasks VALUES ('south', 'a', 'sandbags')")
	founder.restart("--follow", "north")
	founder.expectGroups("[north]")
	founder.rejects("CREATE UNIQUE INDEX one_title ON tasks (org, title)")
	founder.restart()
	s.agree(founder)
	founder.expect(allTasks, "[[south a]]")
}

func narrowedHub(s *stage) {
	founder := s.foundGroups()
	lead := founder.enrol("lead", "lead", "south")
	sam := s.device("sam")
	lead.call("POST /v1/grants", object{"key": sam.key, "role": "member", "scope": "south", "name": "Sam"})
	lead.write(task("south", "a"))
	founder.take(lead)
	founder.write(task("north", "a"))
	hub := founder.enrol("hub", "member", "*")
	hub.expectGroups("[*]")
	hub.restart("--follow", "north")
	hub.expectGroups("[north]")
	hub.expect(allTasks, "[[north a]]")
	hub.expectLiveGrants(sam, "[]")
	hub.verify()
	hub.restart()
	s.agree(founder, hub)
	hub.expect("SELECT scope FROM tidewatch_grants WHERE name = 'Sam'", "[[south]]")
}

// memberOfTwoGroups starts a device that has a grant from the lead of each of two groups.
func memberOfTwoGroups(name string, north, south *device) *device {
	member := north.enrol(name, "member", "north")
	grant := south.grant(member, "member", "south")
	member.take(south)
	member.accept(grant)
	member.eventually(func() { member.expectGroups("[north south]") })
	return member
}

func backupOfTwoGroups(s *stage) {
	founder := s.foundGroups()
	founder.grant(s.device("east"), "member", "east")
	founder.write(task("east", "secret"))
	member := memberOfTwoGroups("member", founder.enrol("north lead", "lead", "north"), founder.enrol("south lead", "lead", "south"))
	member.write(task("north", "unsent"))
	member.write(task("south", "unsent"))
	backup := member.export()
	member.wipe()
	member.startWith(backup, "--accept-old-disk")
	member.expect(allTasks, "[[north unsent] [south unsent]]")
	member.verify()
	founder.take(member)
	s.agree(founder)
	founder.expect(allTasks, "[[east secret] [north unsent] [south unsent]]")
}

// membersOfTwoGroups links two devices, of which neither has heard of the other's grant in the south.
func membersOfTwoGroups(s *stage) {
	founder := s.foundGroups()
	north := founder.enrol("north lead", "lead", "north")
	firstSouth, secondSouth := founder.enrol("south lead", "lead", "south"), founder.enrol("other south lead", "lead", "south")
	first, second := north.enrol("first", "member", "north"), north.enrol("second", "member", "north")
	for member, lead := range map[*device]*device{first: firstSouth, second: secondSouth} {
		grant := lead.grant(member, "member", "south")
		member.call("POST /v1/import", lead.export())
		member.take(lead, north)
		member.accept(grant)
		s.eventually(func() { member.write(task("south", member.name)) })
	}
	first.link(second)
	for _, member := range []*device{first, second} {
		member.await(allTasks, "[[south first] [south second]]")
	}
}

func repairWhileNarrowed(s *stage) {
	founder := s.foundGroups()
	hub := founder.enrol("hub", "member", "*")
	founder.write(task("north", "before the damage"))
	founder.write(task("north", "to be damaged"))
	hub.take(founder)
	hub.write(task("south", "unsent"))
	hub.stop()
	hub.damage("to be damaged")
	hub.start("--follow", "north", "--peer", founder.Listen)
	hub.await(allTasks, "[[north before the damage] [north to be damaged]]")
	founder.await("SELECT id FROM tasks WHERE org = 'south'", "[[unsent]]")
	hub.restart("--peer", founder.Listen)
	s.agree(founder, hub)
}

func cutAcrossPartitions(s *stage) {
	founder := s.foundGroups()
	lead := founder.enrol("lead", "lead", "north")
	lead.write("INSERT INTO sites VALUES ('honest')")
	last := lead.write(task("north", "honest"))
	lead.write("INSERT INTO sites VALUES ('stolen')")
	lead.write(task("north", "stolen"))
	founder.take(lead)
	founder.revoke(lead, last)
	s.agree(founder)
	founder.expect("SELECT id FROM sites", "[[honest]]")
	founder.expect(allTasks, "[[north honest]]")
}

func fallenGrant(s *stage) {
	founder := s.foundGroups()
	founder.write(task("north", "a"))
	lead := founder.enrol("lead", "lead", "north")
	puppet := lead.enrol("puppet", "member", "north")
	puppet.write(task("north", "b"))
	founder.take(puppet)
	founder.revoke(lead, "")
	puppet.link(founder)
	s.eventually(func() { puppet.expectGroups("[]") })
	puppet.expect(allTasks, "[]")
	puppet.refuses("403 forbidden", execute, transaction(task("north", "c")))
	founder.expect(allTasks, "[[north a]]")
}

func replacementInTwoGroups(s *stage) {
	founder := s.found(groups + `
		CREATE TABLE shifts (org TEXT, who TEXT, PRIMARY KEY (org, who)) PARTITION BY (org);
		CREATE POLICY own ON shifts USING (who = author() AND has_role('member', org));`)
	lost := s.device("lost")
	for _, group := range []string{"north", "south"} {
		founder.grant(lost, "member", group)
		founder.write(fmt.Sprintf("INSERT INTO shifts VALUES ('%s', '%s')", group, lost.key))
	}
	founder.rejects(task("nowhere", "a"))
	phone := s.device("phone")
	phone.run("join", founder.call("POST /v1/replacements", object{"key": lost.key, "keep_all": true, "addrs": []string{founder.Listen}}).text("ticket"))
	phone.start()
	phone.await("SELECT org FROM shifts WHERE who = author() ORDER BY org", "[[north] [south]]")
	s.agree(founder)
}

// revokedMemberAndTheRoot has a member whose grant and revocation are in the south dial a device of the north.
func revokedMemberAndTheRoot(s *stage) {
	founder := s.foundGroups()
	lead := founder.enrol("lead", "lead", "south")
	former := lead.enrol("former", "member", "south")
	lead.revoke(former, "")
	founder.take(lead)
	founder.write("INSERT INTO sites VALUES ('after the revocation')")
	north := founder.enrol("northerner", "member", "north")
	north.link(founder)
	former.link(north)
	time.Sleep(3 * time.Second)
	former.expect("SELECT id FROM sites", "[]")
}

// unsyncedGroup gives a member of two groups a peer that carries only one.
func unsyncedGroup(s *stage) {
	founder := s.foundGroups()
	both := s.device("both")
	founder.grant(both, "member", "south")
	founder.grant(both, "member", "north")
	north := founder.enrol("northerner", "member", "north")
	both.startWith(founder.export())
	founder.write(task("south", "missing"))
	both.link(north)
	s.eventually(func() {
		answer := both.call(query, object{"sql": allTasks})
		require(answer.text("unsynced_groups") == "[south]" && answer.text("synced") == "false", "with no peer for the south, the answer is %v", answer)
	})
	both.link(founder)
	s.eventually(func() {
		answer := both.call(query, object{"sql": allTasks})
		require(answer.text("synced") == "true", "with a hub for a peer, the answer is %v", answer)
	})
	both.await(allTasks, "[[south missing]]")
}

func killedDrop(s *stage) {
	founder := s.foundGroups()
	for n := range 20 {
		founder.write(fmt.Sprintf("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100) INSERT INTO tasks SELECT '%s', '%d-' || i, 'a' FROM n", []string{"north", "south"}[n%2], n))
	}
	hub := founder.enrol("hub", "member", "*")
	for _, delay := range []time.Duration{2, 8, 20, 50, 120} {
		hub.restart("--follow", "north", "--peer", founder.Listen)
		running := hub.Process
		time.AfterFunc(delay*time.Millisecond, running.Kill)
		hub.try("DELETE /v1/groups/south", nil)
		<-running.Exited
		hub.launch()
		var rows string
		s.eventually(func() {
			rows = hub.call(query, object{"sql": "SELECT org, count(*) FROM tasks GROUP BY org ORDER BY org", "stale": true}).text("rows")
		})
		require(rows == "[[north 1000]]" || rows == "[[north 1000] [south 1000]]", "after a kill %d ms into a drop, the tasks number %s", delay, rows)
		hub.take(founder)
	}
	hub.restart("--peer", founder.Listen)
	s.agree(founder, hub)
}

func anotherGroupInAFile(s *stage) {
	founder := s.foundGroups()
	founder.write(task("north", "ours"))
	member := founder.enrol("member", "member", "north")
	before := member.status().text("state_hash")
	theirs := founder.write(task("south", "theirs"))
	member.take(founder)
	member.expectGroups("[north]")
	member.expect(allTasks, "[[north ours]]")
	require(member.status().text("state_hash") == before, "a group that is not followed has changed the state hash")
	member.verify()

	// It is kept all the same, and shows once its group is followed.
	member.restart()
	founder.grant(member, "member", "south")
	member.call("POST /v1/import", founder.fetch("POST /v1/export?for=anyone", object{"heads": []string{theirs}}))
	member.await(allTasks, "[[north ours] [south theirs]]")
}

func sameHeads(s *stage) {
	founder := s.foundGroups()
	founder.write(task("north", "a"))
	founder.write(task("south", "a"))
	hub := founder.enrol("hub", "member", "*")
	hub.restart("--follow", "north")
	whole, narrowed := founder.status(), hub.status()
	differs := func(field string) bool { return whole.text(field) != narrowed.text(field) }
	require(differs("heads") || !differs("state_hash"), "a narrowed hub has the founder's heads, and another hash")
}

// staleCopyOfAGroup gives a member of the south two peers with old copies of that group. One is narrowed, and one had it from a file.
func staleCopyOfAGroup(s *stage) {
	founder := s.foundGroups()
	south := founder.enrol("southerner", "member", "south")
	founder.write(task("south", "old"))
	hub, north := founder.enrol("hub", "member", "*"), founder.enrol("northerner", "member", "north")
	north.take(founder)
	hub.take(founder)
	hub.restart("--follow", "north")
	founder.write(task("south", "missing"))
	for _, peer := range []*device{hub, north} {
		site := "of the " + peer.name
		founder.write(fmt.Sprintf("INSERT INTO sites VALUES ('%s')", site))
		peer.call("POST /v1/import", founder.fetch("POST /v1/export?for="+north.key, nil))
		south.link(peer)
		south.await(fmt.Sprintf("SELECT count(*) FROM sites WHERE id = '%s'", site), "[[1]]")
		time.Sleep(time.Second)
		answer := south.call(query, object{"sql": allTasks})
		require(answer.text("unsynced_groups") == "[south]" && answer.text("synced") == "false", "with the %s for a peer, the answer is %v", peer.name, answer)
	}
}

func roleWhileNarrowed(s *stage) {
	founder := s.foundGroups()
	lead := founder.enrol("lead", "lead", "south")
	member := founder.enrol("member", "member", "north")
	lead.grant(member, "member", "south")
	member.take(lead)
	member.await("SELECT has_role('member', 'south')", "[[1]]")
	member.restart("--follow", "north")
	member.expect("SELECT has_role('member', 'south')", "[[1]]")
}

func resultsAfterADrop(s *stage) {
	founder := s.foundGroups()
	hub := founder.enrol("hub", "member", "*")
	request := transaction(task("south", "a") + " RETURNING id")
	request["request_id"] = "in the south"
	first := hub.call(execute, request)
	founder.take(hub)
	hub.restart("--follow", "north", "--peer", founder.Listen)
	s.eventually(func() { hub.call("DELETE /v1/groups/south", nil) })
	var again object
	s.eventually(func() { again = hub.call(execute, request) })
	require(again.text("op") == first.text("op") && again.text("results") == first.text("results"), "a request gives %v, and then %v", first, again)
}

func acknowledgedThenDropped(s *stage) {
	founder := s.foundGroups()
	writer, laptop := founder.enrol("writer", "member", "*"), founder.enrol("laptop", "member", "*")
	laptop.link(writer)
	op := writer.write(task("south", "a"))
	awaitAcknowledgers := func(want string) {
		s.eventually(func() {
			got := writer.call("GET /v1/ops/"+op, nil).text("acked_by")
			require(got == want, "acked_by is %s, and not %s", got, want)
		})
	}
	awaitAcknowledgers("[" + laptop.key + "]")
	laptop.restart("--follow", "north", "--peer", writer.Listen)
	s.eventually(func() { laptop.call("DELETE /v1/groups/south", nil) })
	awaitAcknowledgers("[]")
}

// dropSouth has the device follow only the north, and drop the south once a peer has confirmed it.
func (d *device) dropSouth(peer *device) {
	d.restart("--follow", "north", "--peer", peer.Listen)
	d.eventually(func() { d.call("DELETE /v1/groups/south", nil) })
}

func commandAfterADrop(s *stage) {
	founder := s.foundGroups()
	hub := founder.enrol("hub", "member", "*")
	hub.write("INSERT INTO tasks VALUES ('south', 'a', 'sandbags')")
	founder.take(hub)
	founder.dropSouth(hub)
	founder.stop()
	// It may refuse the index, but must not hide the row.
	founder.folder.Run("sql", "CREATE UNIQUE INDEX one_title ON tasks (org, title)")
	founder.start("--peer", hub.Listen)
	s.agree(founder, hub)
	hub.expect(allTasks, "[[south a]]")
}

// dropsOfCancelledWork has a hub drop a group twice, while a cut that was too tight cancels a write that only the hub has.
func dropsOfCancelledWork(s *stage) {
	founder := s.foundGroups()
	hub, lost := founder.enrol("hub", "member", "*"), founder.enrol("lost", "member", "south")
	lost.write(task("south", "only"))
	hub.take(founder, lost)
	lost.kill()
	revocation := founder.revoke(lost, "")
	hub.take(founder)
	hub.write(task("south", "own"))
	hub.dropSouth(founder)
	hub.restart("--peer", founder.Listen)
	hub.await(allTasks, "[[south own]]")
	hub.dropSouth(founder)
	founder.call("DELETE /v1/revocations/"+revocation, nil)
	kept, err := filepath.Glob(filepath.Join(hub.folder.Dir, "dropped.*.ops"))
	must(err)
	for _, file := range kept {
		founder.run("import", file)
	}
	founder.await(allTasks, "[[south only] [south own]]")
}

func cutByTimeAfterADrop(s *stage) {
	founder := s.foundGroups()
	hub, phone := founder.enrol("hub", "member", "*"), founder.enrol("phone", "member", "south")
	phone.write(task("south", "honest"))
	founder.take(phone)
	hub.take(founder)
	// The pauses keep the theft apart from both receipts, even if their times are rounded to seconds.
	time.Sleep(time.Second)
	theft := time.Now()
	time.Sleep(time.Second)
	founder.dropSouth(hub)
	founder.restart("--peer", hub.Listen)
	founder.await(allTasks, "[[south honest]]")
	founder.call("POST /v1/revocations", object{"key": phone.key, "since": theft.Format(time.RFC3339Nano)})
	s.agree(founder, hub)
	founder.expect(allTasks, "[[south honest]]")
}

func fileForARevokedMember(s *stage) {
	founder := s.foundGroups()
	phone := founder.enrol("phone", "member", "north")
	founder.revoke(phone, "")
	founder.write("INSERT INTO sites VALUES ('after the revocation')")
	file := founder.fetch("POST /v1/export?for="+phone.key, nil)
	require(!bytes.Contains(file, []byte("after the revocation")), "the file has a write that followed the revocation")
	phone.call("POST /v1/import", file)
	phone.awaitStatus("waiting", "0")
	phone.rejects(task("north", "in vain"))
}
