package story

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"time"
)

// In these stories a person has two devices.
var peopleStories = []Story{
	{"under load: people with two devices are moved and revoked, while their superior is killed", []int{200}, peopleUnderFaults},
	{"a person's two devices share their calls, and a stolen one's are undone", []int{197, 200}, callsOfAPerson},
	{"ending one role or scope cancels only the work under it", []int{200}, oneGrantEnds},
}

const rota = `
CREATE ROLE lead GRANTED BY founder;
CREATE ROLE decider GRANTED BY lead;
CREATE ROLE helper GRANTED BY lead REPLACEABLE;
CREATE ROLE driver GRANTED BY lead REPLACEABLE;
CREATE TABLE shifts (org TEXT, who TEXT, hours COUNTER, PRIMARY KEY (org, who)) PARTITION BY (org);
CREATE TABLE trips (org TEXT, who TEXT, hours COUNTER, PRIMARY KEY (org, who)) PARTITION BY (org);
CREATE TABLE news (org TEXT, text TEXT, PRIMARY KEY (org, text)) PARTITION BY (org);
CREATE POLICY own ON shifts USING (has_role('helper', org) AND who = author());
CREATE POLICY own ON trips USING (has_role('driver', org) AND who = author());
CREATE POLICY leads ON news USING (has_role('lead', org));
CREATE TABLE cots (org TEXT, cot INTEGER, who TEXT NOT NULL, PRIMARY KEY (org, cot)) PARTITION BY (org) DECIDED BY decider;
CREATE PROCEDURE claim (cot INTEGER) FOR helper BEGIN
  INSERT INTO cots VALUES (:org, :cot, :caller);
UNDO
  DELETE FROM cots WHERE org = :org AND cot = :cot;
END;`

func addHours(table, group string, hours int) string {
	return fmt.Sprintf("INSERT INTO %s VALUES ('%s', author(), %d) ON CONFLICT DO UPDATE SET hours = hours + %[3]d", table, group, hours)
}

// enrolSecond lets in a further device of a member's owner, which is linked to this one.
func (d *device) enrolSecond(first *device, name string) *device {
	second := d.device(name)
	second.run("join", d.call("POST /v1/invites", object{"as": first.key, "addrs": []string{d.Listen}}).text("ticket"))
	second.start("--peer", d.Listen)
	return second
}

// killDuring runs a command, and kills the replica that serves it at a random moment of the time that it may take.
func (d *device) killDuring(longest time.Duration, args ...string) {
	command := exec.CommandContext(d.ctx, d.binary, append(args, "--dir", d.folder.Dir)...)
	must(command.Start())
	time.Sleep(rand.N(longest))
	d.kill()
	command.Wait() // It may have failed.
}

func peopleUnderFaults(s *stage) {
	founder := s.found(rota)
	founder.grant(s.device("a southerner"), "helper", "south")
	lead := founder.enrol("lead", "lead", "*")
	lead.link(founder)
	restartLead := func() { lead.restart("--peer", founder.Listen) }
	began := time.Now()
	lead.run("devices")
	commandTime := 3 * time.Since(began)
	for round := range 8 {
		phone := lead.enrol(fmt.Sprint("phone ", round), "helper", "north")
		phone.link(lead)
		laptop := lead.enrolSecond(phone, fmt.Sprint("laptop ", round))
		both := []*device{phone, laptop}
		scopes := fmt.Sprintf("SELECT group_concat(scope) FROM tidewatch_grants WHERE status = 'live' AND key IN ('%s', '%s')", phone.key, laptop.key)
		hours := fmt.Sprintf("SELECT org, hours FROM shifts WHERE who = '%s' ORDER BY org", phone.key)
		phone.write(addHours("shifts", "north", 1))
		laptop.write(addHours("shifts", "north", 10))
		lead.await(hours, "[[north 11]]")
		// The laptop is offline during the move, and its work of that time is cancelled until the cut is moved.
		laptop.setPaused(true)
		laptop.write(addHours("shifts", "north", 100))

		lead.killDuring(commandTime, "move", phone.key, "north", "south", "--yes", "--cancel-unsent")
		restartLead()
		if lead.rows(scopes) == "[[north,north]]" {
			lead.run("move", phone.key, "north", "south", "--yes", "--cancel-unsent")
		}
		lead.expect(scopes, "[[south,south]]")
		secret := fmt.Sprint("after move ", round)
		lead.write("INSERT INTO news VALUES ('north', '" + secret + "')")
		news := lead.write("INSERT INTO news VALUES ('south', '" + secret + "')")
		for _, d := range both {
			d.restart("--peer", lead.Listen)
			d.setPaused(false)
			d.eventually(func() { d.call(query, object{"sql": "SELECT 1", "after": news}) })
			d.await("SELECT org FROM news WHERE text = '"+secret+"'", "[[south]]")
			d.write(addHours("shifts", "south", 1))
			d.refuses("403 forbidden", execute, transaction(addHours("shifts", "north", 1000)))
		}
		lead.await(hours, "[[north 11] [south 2]]")
		lead.call("POST /v1/import", laptop.export())
		lead.run("recut", laptop.key, "--scope", "north", "--keep-all", "--yes")
		lead.expect(hours, "[[north 111] [south 2]]")
		lead.expect(scopes, "[[south,south]]")

		revoke := []string{"revoke", both[round%2].key, "--person", "--keep-all", "--yes"}
		lead.killDuring(commandTime, revoke...)
		restartLead()
		if lead.rows(scopes) != "[[<nil>]]" {
			lead.run(revoke...)
		}
		lead.expect(scopes, "[[<nil>]]")
		lead.expect(hours, "[[north 111] [south 2]]")
		secret = fmt.Sprint("after revocation ", round)
		lead.write("INSERT INTO news VALUES ('south', '" + secret + "')")
		for _, d := range both {
			d.link(lead)
			d.eventually(func() {
				d.refuses("403 forbidden", execute, transaction(addHours("shifts", "south", 0), "DELETE FROM shifts WHERE org = 'south' AND who = author()"))
			})
			d.expect("SELECT count(*) FROM news WHERE text = '"+secret+"'", "[[0]]")
			d.kill()
		}
	}
	s.agree(founder, lead)
}

func callsOfAPerson(s *stage) {
	founder := s.found(rota)
	lead := founder.enrol("lead", "lead", "north")
	phone, decider, witness := lead.enrol("phone", "helper", "north"), lead.enrol("decider", "decider", "north"), lead.enrol("witness", "decider", "north")
	for _, d := range []*device{phone, decider, witness} {
		d.link(lead)
	}
	laptop := lead.enrolSecond(phone, "laptop")
	lead.call("POST /v1/appointments", appointment(decider, witness))
	claim := func(d *device, id string, cot, waitMS int) string {
		return d.call("POST /v1/calls", object{"procedure": "claim", "group": "north", "id": id, "args": object{"cot": cot}, "wait_ms": waitMS}).text("state")
	}
	confirms := func(d *device, id string, cot int) {
		d.eventually(func() { require(claim(d, id, cot, 500) == "confirmed", "%s's call %q is not confirmed", d.name, id) })
	}
	const cots = "SELECT cot FROM cots ORDER BY cot"
	confirms(phone, "first", 1)
	confirms(laptop, "first", 1)
	// While the laptop is offline, both devices make one call alike, and give one id to two different calls.
	laptop.setPaused(true)
	claim(laptop, "alike", 2, 1)
	claim(laptop, "unlike", 4, 1)
	confirms(phone, "alike", 2)
	confirms(phone, "unlike", 3)
	laptop.setPaused(false)
	confirms(laptop, "alike", 2)
	confirms(laptop, "own", 5)
	answer, err := laptop.try("POST /v1/calls", object{"procedure": "claim", "group": "north", "id": "unlike", "args": object{"cot": 4}})
	require(err != nil || answer.text("state") != "confirmed", "the laptop is told that it has a cot, which the phone's call did not claim: %v", answer)
	lead.await(cots, "[[1] [2] [3] [5]]")

	// Only the call that the laptop alone has made may be undone.
	lead.revoke(laptop, "")
	confirms(phone, "last", 6)
	phone.await(cots, "[[1] [2] [3] [6]]")
	phone.await("SELECT id, state FROM answers ORDER BY id", "[[alike confirmed] [first confirmed] [last confirmed] [unlike confirmed]]")
}

func oneGrantEnds(s *stage) {
	founder := s.found(rota)
	lead := founder.enrol("lead", "lead", "*")
	phone := s.device("phone")
	for _, role := range []string{"helper", "driver"} {
		lead.grant(phone, role, "north")
		lead.grant(phone, role, "south")
	}
	phone.startWith(lead.export(), "--peer", lead.Listen)
	laptop := lead.enrolSecond(phone, "laptop")
	work := func(d *device, hours int) {
		for _, table := range []string{"shifts", "trips"} {
			d.write(addHours(table, "north", hours))
			d.write(addHours(table, "south", hours))
		}
	}
	const all = "SELECT 'shift', org, hours FROM shifts UNION ALL SELECT 'trip', org, hours FROM trips ORDER BY 1, 2"
	work(laptop, 10)
	phone.await(all, "[[shift north 10] [shift south 10] [trip north 10] [trip south 10]]")
	work(phone, 1)
	lead.await(all, "[[shift north 11] [shift south 11] [trip north 11] [trip south 11]]")
	// The phone writes on, offline, while two of its grants end.
	phone.restart()
	work(phone, 100)
	lead.run("revoke", phone.key, "--role", "driver", "--scope", "south", "--keep-none", "--yes")
	lead.run("revoke", laptop.key, "--person", "--role", "helper", "--scope", "north", "--keep-all", "--yes")
	lead.restart()
	phone.link(lead)
	laptop.link(lead)
	const want = "[[shift north 11] [shift south 111] [trip north 111] [trip south 10]]"
	for _, d := range []*device{lead, phone, laptop} {
		d.await(all, want)
	}
	phone.refuses("403 forbidden", execute, transaction(addHours("trips", "south", 1)))
	laptop.refuses("403 forbidden", execute, transaction(addHours("shifts", "north", 1)))
	laptop.write(addHours("trips", "south", 1))
	lead.await("SELECT hours FROM trips WHERE org = 'south'", "[[11]]")
	s.agree(founder, lead)
}
