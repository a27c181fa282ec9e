package story

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/url"
	"time"

	"tidewatch.example/tidewatch/check/liar"
	"tidewatch.example/tidewatch/check/replica"
)

var confidentialStories = []Story{
	{"a confidential value reaches no other key, by any handle or route", []int{201}, valuesOfAnotherRole},
	{"a confidential value follows its role, and its last copy stays", []int{201, 176}, roleComesAndGoes},
	{"under load: confidential values amid kills, restores and changes of role", []int{201, 169}, confidentialUnderLoad},
}

const clinic = `
CREATE ROLE medic GRANTED BY founder;
CREATE ROLE volunteer GRANTED BY founder;
CREATE TABLE evacuees (org TEXT, id TEXT, photo ERASABLE TEXT FOR medic, open ERASABLE TEXT, plain TEXT, PRIMARY KEY (org, id)) PARTITION BY (org);
CREATE TABLE notices (id TEXT PRIMARY KEY, open ERASABLE TEXT);
CREATE POLICY care ON evacuees USING (has_role('medic', org) OR has_role('volunteer', org));
CREATE POLICY care ON notices USING (has_role('medic') OR has_role('volunteer'));`

// putFor stores a value of the north for the holders of a role.
func (d *device) putFor(role string, size int) value {
	v := newValue("north", size)
	v.handle = d.call("POST /v1/values?group=north&role="+url.QueryEscape(role), v.contents()).text("handle")
	return v
}

// confide stores a value for the medics, and writes an evacuee's row that names it.
func (d *device) confide(id string, size int) value {
	v := d.putFor("medic", size)
	d.write(v.insert(id))
	return v
}

// enrolByLink starts a device that has a grant and nothing else, so that all it holds has come by a link.
func (d *device) enrolByLink(name, role, scope string, flags ...string) *device {
	member := d.device(name)
	d.grant(member, role, scope)
	member.start(append(flags, "--peer", d.Listen)...)
	return member
}

// hides requires that no call gives the values, though the device may hold them. A call may be refused.
func (d *device) hides(values ...value) {
	for _, v := range values {
		sql := "SELECT contents('" + v.handle + "'), contents(photo), contents(open), contents(plain) FROM evacuees"
		heads := d.status()["heads"]
		for _, route := range []struct {
			call    string
			request any
		}{
			{v.get(), nil}, {v.get() + "/info", nil}, {"POST /v1/export", nil}, {"POST /v1/export/sqlite", nil}, {"GET /v1/log", nil},
			{query, object{"sql": sql, "stale": true}}, {query, object{"sql": sql, "at": heads}}, {execute, transaction(sql)},
			{"POST /v2/pipeline", object{"requests": []object{{"type": "execute", "stmt": object{"sql": sql}}, {"type": "close"}}}},
		} {
			data, _ := d.API.Fetch(d.ctx, route.call, route.request)
			require(!bytes.Contains(data, []byte(v.mark)), "%s gives a confidential value by %s", d.name, route.call)
		}
	}
}

func valuesOfAnotherRole(s *stage) {
	founder := s.found(clinic)
	medic := founder.enrolByLink("medic", "medic", "north")
	volunteer := founder.enrolByLink("volunteer", "volunteer", "north", "--value-cache", "1")
	hub := founder.enrolByLink("hub", "volunteer", "*")
	// This key is a medic in the south, and may read the rows of the north.
	both := founder.enrolByLink("both", "medic", "south")
	both.call(query, object{"sql": "SELECT 1", "after": founder.grant(both, "volunteer", "north")})
	both.link(medic)
	volunteer.link(medic)
	hub.link(medic)
	for name, role := range map[string]string{"lying medic": "medic", "lying volunteer": "volunteer"} {
		founder.grant(s.device(name), role, "north")
	}
	lyingBoth := s.device("lying both")
	founder.grant(lyingBoth, "medic", "south")
	founder.grant(lyingBoth, "volunteer", "north")

	secrets := []value{medic.confide("small", smallValue), medic.confide("large", largeValue)}
	founder.holds(secrets...)
	twin := medic.call("POST /v1/values?group=north&role=medic", secrets[0].contents()).text("handle")
	require(twin != secrets[0].handle, "the same contents get the same handle, so any member can test a guess")
	open, forVolunteers := volunteer.put("north", smallValue), volunteer.putFor("volunteer", smallValue)
	for _, v := range []value{open, forVolunteers} {
		_, err := volunteer.try(execute, transaction(v.insert("misfit")))
		require(replica.StatusOf(err)/100 == 4, "a column for the medics takes the handle %s: %v", v.handle, err)
	}

	// The others name each value under every group and role, in every kind of column that takes it.
	var forged []liar.Handle
	for _, secret := range secrets {
		real := liar.ParseHandle(secret.handle)
		for _, role := range []liar.Handle{real, {}, liar.ParseHandle(forVolunteers.handle)} {
			for _, group := range []string{"north", "south", ""} {
				h := real.WithRoleOf(role).In(group)
				forged = append(forged, h)
				insert := fmt.Sprintf("INSERT INTO evacuees (org, id, open, plain) VALUES ('%s', '%d', '%s', '%[3]s')", group, len(forged), h)
				if group == "" {
					insert = fmt.Sprintf("INSERT INTO notices VALUES ('%d', '%s')", len(forged), h)
				}
				both.write(insert)
			}
		}
	}
	require(forged[0].String() == secrets[0].handle, "the check spells the handle %s as %s", secrets[0].handle, forged[0])
	medic.await("SELECT count(*) FROM notices", "[[6]]")
	for _, giver := range []*device{founder, medic, hub} {
		for _, name := range []string{"lying medic", "lying volunteer", "lying both"} {
			trader := giver.lieAs(name)
			defer trader.Close()
			if name == "lying medic" {
				s.eventually(func() {
					data, err := trader.Get(forged[0], "north", time.Second)
					require(giver == hub || bytes.Contains(data, []byte(secrets[0].mark)), "a medic gets %q from %s: %v", data, giver.name, err)
				})
				for _, h := range forged {
					trader.SendOnErrand(h)
				}
				continue
			}
			for _, h := range forged {
				trader.SendOnErrand(h)
				for _, group := range []string{"north", "south", ""} {
					data, err := trader.Get(h, group, patience)
					require(len(data) == 0 && err == nil, "the %s gets %d bytes of %s from %s: %v", name, len(data), h, giver.name, err)
				}
			}
		}
	}
	for _, d := range []*device{volunteer, hub, both} {
		d.refuses("403 forbidden", secrets[1].get(), nil)
		d.hides(secrets...)
		file := founder.fetch("POST /v1/export?confidential=true&for="+d.key, d.call("GET /v1/holdings", nil))
		require(!bytes.Contains(file, []byte(secrets[0].mark)) && !bytes.Contains(file, []byte(secrets[1].mark)), "a file for %s has a confidential value", d.name)
		d.lacks(secrets...)
	}
	medic.refuses("403 forbidden", "POST /v1/export", nil)
	backup := medic.fetch("POST /v1/export?confidential=true", nil)
	volunteer.call("POST /v1/import", backup)
	volunteer.hides(secrets...)
	founder.refuses("400 syntax", execute, transaction("ALTER TABLE evacuees ALTER COLUMN photo TO photo ERASABLE TEXT"))
}

func roleComesAndGoes(s *stage) {
	founder := s.found(clinic)
	hub := founder.enrolByLink("hub", "volunteer", "*")
	author, nurse := founder.enrolByLink("author", "volunteer", "north"), founder.enrolByLink("nurse", "volunteer", "north")
	// From here on, the founder's acts travel only as a file for the hub, so that the founder never holds a value.
	founder.restart()
	act := func(op string, devices ...*device) {
		hub.call("POST /v1/import", founder.fetch("POST /v1/export?confidential=true", nil))
		for _, d := range devices {
			d.call(query, object{"sql": "SELECT 1", "after": op})
		}
	}
	founder.setPaused(true)
	author.link(hub)
	nurse.link(hub)
	nurse.link(author)
	secrets := []value{author.confide("small", smallValue), author.confide("large", largeValue)}
	nurse.await("SELECT count(*), count(contents(photo)) FROM evacuees", "[[2 0]]")
	author.hides(secrets...)
	author.awaitValues("unshared", "2")
	_, err := author.try("POST /v1/wipe", object{"to": []string{hub.key, nurse.key}})
	require(replica.StatusOf(err)/100 != 2 && author.fileWith(secrets[0].mark) != "", "a device is wiped though no reader has its values: %v", err)
	nurse.lacks(secrets...)

	act(founder.grant(nurse, "medic", "north"), nurse, author)
	nurse.holds(secrets...)
	author.awaitValues("unshared", "0")
	const shown = "SELECT count(contents(photo)) FROM evacuees"
	live := make(chan string, 100)
	go nurse.API.Subscribe(s.ctx, object{"sql": shown}, func(_ string, r replica.Result) { live <- fmt.Sprint(r.Rows, r.Added) })
	awaitLive := func(want string) {
		for got := ""; !bytes.Contains([]byte(got), []byte(want)); {
			select {
			case got = <-live:
			case <-time.After(patience):
				require(false, "a live query of contents does not come to %s", want)
			}
		}
	}
	awaitLive("[[1]]")

	revocation := founder.call("POST /v1/revocations", object{"key": nurse.key, "role": "medic", "keep_none": true}).text("op")
	act(revocation, nurse, author)
	awaitLive("[[0]]")
	nurse.hides(secrets...)
	nurse.awaitAlert("confidential_values")
	author.awaitValues("unshared", "2")
	later := author.confide("later", smallValue)
	nurse.await("SELECT count(*) FROM evacuees", "[[3]]")
	nurse.restart("--peer", hub.Listen, "--peer", author.Listen)
	nurse.hides(secrets...)
	nurse.lacks(later)

	// The author is lost, so the former reader has the last copies.
	author.kill()
	nurse.try("POST /v1/values/release", object{"to": []string{hub.key}})
	heir := s.device("heir")
	act(founder.grant(heir, "medic", "north"), nurse)
	heir.start("--peer", hub.Listen, "--peer", nurse.Listen)
	heir.holds(secrets...)
	hub.lacks(append(secrets, later)...)

	// No file shows a value once the folder is wiped or encrypted, or the value's row has been gone for the wait.
	s.eventually(func() { require(nurse.wipeTo(heir), "a reader has every value, and wipe is refused") })
	nurse.lacks(secrets...)
	heir.stop()
	heir.encrypt()
	heir.lacks(secrets...)
	heir.start("--peer", hub.Listen)
	heir.reads(secrets...)
	author.start("--peer", hub.Listen, "--erase-after", "2s")
	author.write(deleteEvacuee("small"), deleteEvacuee("large"))
	author.eventually(func() { author.lacks(secrets...) })
}

func confidentialUnderLoad(s *stage) {
	founder := s.found(clinic)
	random := rand.New(rand.NewPCG(s.Seed, 0))
	hub := founder.enrolByLink("hub", "volunteer", "*")
	devices := []*device{hub}
	for n, role := range []string{"medic", "medic", "volunteer", "volunteer", "volunteer"} {
		devices = append(devices, founder.enrolByLink(fmt.Sprint(role, " ", n), role, "north"))
	}
	medics, temporary := devices[1:3], devices[5]
	restart := func(d *device) {
		d.kill()
		d.launch("--peer", founder.Listen)
		for _, other := range devices {
			if other != d {
				d.link(other)
			}
		}
		d.await("SELECT 1", "[[1]]")
	}
	for _, d := range devices {
		restart(d)
	}
	var all []value
	mayHold := map[*device]map[value]bool{}
	for _, d := range devices {
		mayHold[d] = map[value]bool{}
	}
	var grant string
	for round := range 24 {
		for n := range 6 {
			author := devices[1+random.IntN(len(devices)-1)]
			v := author.confide(fmt.Sprint(round, ".", n), []int{smallValue, largeValue}[n%2])
			all, mayHold[author][v] = append(all, v), true
		}
		switch victim := devices[random.IntN(len(devices))]; random.IntN(3) {
		case 0:
			restart(victim)
		case 1:
			founder.holds(all...)
			victim.wipe()
			restart(victim)
		case 2:
			if grant == "" {
				grant = founder.grant(temporary, "medic", "north")
				break
			}
			revocation := founder.call("POST /v1/revocations", object{"key": temporary.key, "role": "medic", "keep_all": true, "abandon_values": true}).text("op")
			for _, d := range devices {
				d.call(query, object{"sql": "SELECT 1", "after": revocation})
			}
			for _, v := range all {
				mayHold[temporary][v] = true
			}
			grant = ""
		}
	}
	for _, d := range append([]*device{founder}, medics...) {
		d.holds(all...)
	}
	for _, d := range []*device{hub, devices[3], devices[4], temporary} {
		for _, v := range all {
			if !mayHold[d][v] && (d != temporary || grant == "") {
				d.lacks(v)
			}
		}
	}
}
