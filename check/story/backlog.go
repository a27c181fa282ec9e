package story

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"tidewatch.example/tidewatch/check/liar"
	"tidewatch.example/tidewatch/check/wire"
)

// In these stories a phone is told of operations that its link never brings.
var backlogStories = []Story{
	{"a phone remembers the backlog of a link that breaks", []int{36, 163}, outrun{early: 100, late: 40}.play},
	{"a phone remembers the backlog of a link that breaks as soon as it is behind", []int{36, 163}, outrun{late: 10}.play},
	{"a phone remembers the backlog across a restart", []int{36, 163}, outrun{early: 100, late: 40, restarts: true}.play},
	{"a phone remembers the backlog of its group", []int{36, 124}, outrun{early: 100, late: 40, group: "north"}.play},
	{"false heads of a backlog stop nothing, and fall with their liar", []int{12, 36, 109}, falseHeads},
}

// An outrun is a hub that writes faster than a phone's link can carry, until that breaks. The phone then meets a neighbour that lacks the last writes.
type outrun struct {
	early, late int    // how many writes the neighbour has, and lacks
	group       string // that the phone and its neighbour follow, or empty in a database with no groups
	restarts    bool   // whether the phone is stopped once its link has broken
}

const reports = `
CREATE ROLE member GRANTED BY founder;
CREATE TABLE reports (org TEXT, id INTEGER, body BLOB, PRIMARY KEY (org, id)) %s;
CREATE POLICY ours ON reports USING (has_role('member', org));`

func (o outrun) play(s *stage) {
	partitioning, scope := "", "*"
	if o.group != "" {
		partitioning, scope = "PARTITION BY (org)", o.group
	}
	hub := s.found(fmt.Sprintf(reports, partitioning))
	hub.grant(s.device("volunteer"), "member", "north")
	phone, neighbour := hub.enrol("phone", "member", scope), hub.enrol("neighbour", "member", scope)
	spare := hub.enrol("spare hub", "member", "*")
	carry := func(to *device) { to.call("POST /v1/import", hub.fetch("POST /v1/export?for="+to.key, nil)) }
	carry(neighbour)
	carry(phone)
	slow := hub.gate()
	slow.open()
	phone.call("POST /v1/peers", object{"addr": slow.addr})
	phone.awaitStatus("synced", "true")
	slow.line.bytesPerSecond.Store(50_000)

	written := 0
	report := func(bytes int) {
		hub.write(fmt.Sprintf("INSERT INTO reports VALUES ('north', %d, randomblob(%d))", written, bytes))
		written++
	}
	for range o.early {
		report(10_000)
	}
	carry(neighbour)
	phone.await(fmt.Sprint("SELECT count(*) >= ", o.early/4, " FROM reports"), "[[1]]")
	random := rand.New(rand.NewPCG(s.Seed, 0))
	for range o.late {
		report(30_000)
		time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
	}
	// The phone's own estimate is all that shows, from outside, what it has been told of.
	toldOf := 0
	s.eventually(func() {
		held := phone.count("reports")
		behind, _ := strconv.Atoi(phone.status().text("behind"))
		toldOf = min(held+behind, written)
		require(toldOf > o.early+o.late/2, "the phone has %d reports, and knows of only %d more", held, behind)
	})
	slow.line.isBroken.Store(true)
	carry(spare)
	hub.kill()
	// While the link seems to last, it has a few seconds to bring what it has told of.
	s.eventually(func() { require(len(phone.status().list("peers")) == 0, "the phone keeps a link that has broken") })
	if o.restarts {
		phone.stop()
		phone.start()
	}

	phone.link(neighbour)
	phone.await(fmt.Sprint("SELECT count(*) >= ", o.early, " FROM reports"), "[[1]]")
	for until := time.Now().Add(15 * time.Second); time.Now().Before(until); time.Sleep(50 * time.Millisecond) {
		answer := phone.call(query, object{"sql": fmt.Sprint("SELECT count(*) >= ", toldOf, " FROM reports")})
		require(answer.text("synced") == "false" || answer.text("rows") == "[[1]]",
			"the phone was told of %d reports, and says that it is synced with %d", toldOf, phone.count("reports"))
	}

	// The hub stays away, so another member must be able to end the doubt.
	neighbour.link(spare)
	phone.await("SELECT count(*) FROM reports", fmt.Sprint("[[", written, "]]"))
	phone.awaitStatus("synced", "true")
}

// falseHeads has a stranger and then a member name heads that do not exist, and leave.
func falseHeads(s *stage) {
	founder := s.found(notes)
	db, _ := wire.ParseID(s.db)
	liarKey := wire.DeriveKey(s.Seed, "story", "lying hub")
	lying := &device{key: liarKey.ID().String()}
	founder.grant(lying, "member", "*")
	phone := founder.enrol("phone", "member", "*")
	phone.link(founder)
	phone.awaitStatus("synced", "true")
	heads := []wire.Name{wire.Header{Author: founder.id(), Seq: 1 << 30}.Name()}
	for n := range 20_000 {
		heads = append(heads, wire.Header{Author: phone.id(), Partition: fmt.Sprint(n), Seq: 1}.Name())
	}
	boast := func(key wire.Key) {
		hub, err := liar.OpenHub(key, db, freeAddr(), liar.Swallow)
		must(err)
		defer hub.Close()
		must(hub.Introduce(s.ctx, liar.Target{Listen: phone.Listen, Key: phone.id()}))
		s.eventually(func() { require(hub.Boast(heads) > 0, "the phone does not ask for the liar's list") })
		time.Sleep(4 * time.Second)
	}
	boast(wire.DeriveKey(s.Seed, "story", "stranger"))
	require(phone.status().text("synced") == "true", "a stranger's word keeps the phone from being synced")

	boast(liarKey)
	phone.restart("--peer", founder.Listen)
	phone.awaitAlert("incomplete")
	status := phone.status()
	require(status.text("synced") == "false" && strings.Contains(status.text("alerts"), lying.key[:12]), "the phone does not name the liar: %v", status)
	phone.write("INSERT INTO notes VALUES (1, 'sent')")
	founder.write("INSERT INTO notes VALUES (2, 'received')")
	for _, d := range []*device{phone, founder} {
		d.await("SELECT count(*) FROM notes", "[[2]]")
	}
	newcomer := s.device("newcomer")
	founder.grant(newcomer, "member", "*")
	newcomer.start("--peer", phone.Listen)
	founder.awaitStatus("synced", "true")
	founder.revoke(lying, "")
	for _, d := range []*device{phone, newcomer} {
		d.awaitStatus("synced", "true")
	}
}

// count is how many rows of a table show.
func (d *device) count(table string) (rows int) {
	_, err := fmt.Sscanf(d.rows("SELECT count(*) FROM "+table), "[[%d]]", &rows)
	must(err)
	return rows
}
