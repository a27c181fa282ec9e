package story

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/check/replica"
)

// In these stories clients keep writing at every replica, while the other stories' kinds of request and fault come in between.
var loadStories = []Story{
	{"under load: migrations, proposals, CSV files, top-ups and a replacement", []int{1, 7, 23, 73, 74, 90, 93, 94, 105}, requestsUnderLoad},
	{"under load: narrowing, a drop and a repair", []int{1, 7, 17, 23, 28, 125, 126}, groupsUnderLoad},
}

const ledger = `
CREATE ROLE member GRANTED BY founder ALLOWANCE 50 MB;
CREATE TABLE entries (org TEXT, id TEXT, PRIMARY KEY (org, id)) PARTITION BY (org);
CREATE TABLE totals (org TEXT, id TEXT, n COUNTER, PRIMARY KEY (org, id)) PARTITION BY (org);
CREATE TABLE sites (id TEXT PRIMARY KEY);
CREATE POLICY ours ON entries USING (has_role('member', org));
CREATE POLICY ours ON totals USING (has_role('member', org));`

// A client writes in one group at one device. Each transaction makes an entry and counts it, so a lost write and a repeated one both show.
type client struct {
	name, group string
	api         atomic.Pointer[replica.API] // of the device's present process
	answered    atomic.Int64
	stopping    atomic.Bool
	done        sync.WaitGroup
	err         error
}

func (d *device) startClient(group string) *client {
	c := &client{name: d.name + " in the " + group, group: group}
	c.api.Store(d.API)
	c.done.Go(func() {
		for c.err == nil && !c.stopping.Load() {
			c.err = c.write(d.ctx)
			time.Sleep(10 * time.Millisecond)
		}
	})
	return c
}

// write sends the next transaction until it is answered, and once more. It then reads its count back.
func (c *client) write(ctx context.Context) error {
	n := c.answered.Load() + 1
	id := fmt.Sprint(c.name, " ", n)
	request := transaction(
		fmt.Sprintf("INSERT INTO entries (org, id) VALUES ('%s', '%s')", c.group, id),
		fmt.Sprintf("INSERT INTO totals VALUES ('%s', '%s', 1) ON CONFLICT DO UPDATE SET n = n + 1", c.group, c.name),
	)
	request["request_id"] = id
	return attempt(func() {
		first, again := c.insist(ctx, execute, request), c.insist(ctx, execute, request)
		require(first.text("op") == again.text("op"), "the request %q became %s, and then %s", id, first.text("op"), again.text("op"))
		count := c.insist(ctx, query, object{"sql": "SELECT n FROM totals WHERE id = '" + c.name + "'"}).text("rows")
		require(count == fmt.Sprintf("[[%d]]", n), "after the request %q, its client reads the count %s", id, count)
		c.answered.Store(n)
	})
}

// insist repeats a call for as long as the replica is down or catching up. A new process may have the old one's port, and another token.
func (c *client) insist(ctx context.Context, call string, request object) object {
	for {
		answer, err := c.api.Load().Fetch(ctx, call, request)
		if err == nil {
			return decode(answer)
		}
		status := replica.StatusOf(err)
		isAway := status == 0 || status == http.StatusServiceUnavailable || status == http.StatusUnauthorized
		require(isAway && ctx.Err() == nil, "the client of %s: %s %v: %v", c.name, call, request, err)
		time.Sleep(10 * time.Millisecond)
	}
}

// goOn waits until each client has had a few more answers.
func (s *stage) goOn(clients ...*client) {
	for _, c := range clients {
		enough := c.answered.Load() + 3
		if attempt(func() { s.eventually(func() { require(c.answered.Load() >= enough, "no answers") }) }) != nil {
			c.stop()
			require(false, "the client of %s has had no answer for %v", c.name, patience)
		}
	}
}

func (c *client) stop() {
	c.stopping.Store(true)
	c.done.Wait()
	must(c.err)
}

// expectEveryWrite stops the clients, and requires each device to come to every answered write, once, by its links alone.
func expectEveryWrite(clients []*client, devices ...*device) {
	for _, c := range clients {
		c.stop()
	}
	for _, c := range clients {
		sql := fmt.Sprintf("SELECT n, (SELECT count(*) FROM entries WHERE id LIKE '%s %%') FROM totals WHERE id = '%[1]s'", c.name)
		for _, d := range devices {
			d.await(sql, fmt.Sprintf("[[%d %[1]d]]", c.answered.Load()))
		}
	}
}

func requestsUnderLoad(s *stage) {
	second := s.device("second founder")
	founder := s.found(strings.ReplaceAll(ledger, " PARTITION BY (org)", ""), "--founder", second.key, "--threshold", "1")
	phone, laptop := founder.enrol("phone", "member", "*"), founder.enrol("laptop", "member", "*")
	lost := founder.enrol("lost", "member", "north")
	phone.link(founder)
	laptop.link(phone)
	clients := []*client{founder.startClient("north"), phone.startClient("north"), laptop.startClient("south")}
	file := []byte("id\n")
	for n := range 2000 {
		file = fmt.Appendf(file, "site %d\n", n)
	}
	newPhone := s.device("new phone")
	for _, step := range []func(){
		func() {
			founder.call("POST /v1/schema", object{"schema": founder.call("GET /v1/schema", nil).text("schema") + "\nCREATE INDEX by_id ON entries (id);"})
		},
		func() {
			founder.write("ALTER TABLE entries ADD COLUMN note TEXT DEFAULT 'none'", "ALTER ROLE member ALLOWANCE 60 MB")
		},
		func() {
			founder.call(submit, object{"file": founder.propose(grantOf(s.device("guest"), "member"), second)})
		},
		func() { founder.call("POST /v1/import/csv?table=sites", file) },
		func() { founder.call("POST /v1/top-ups", object{"key": laptop.key}) },
		func() {
			newPhone.run("join", founder.call("POST /v1/replacements", object{"key": lost.key, "keep_all": true, "addrs": []string{founder.Listen}}).text("ticket"))
		},
	} {
		step()
		laptop.restart("--peer", phone.Listen)
		clients[2].api.Store(laptop.API)
		s.goOn(clients...)
	}
	expectEveryWrite(clients, founder, phone, laptop)
	laptop.await("SELECT count(*) FROM sites", "[[2000]]")
	laptop.await("SELECT DISTINCT note FROM entries", "[[none]]")
	s.agree(laptop, founder, phone)
	laptop.expectLiveGrants(newPhone, "[[member north]]")
	laptop.expectLiveGrants(lost, "[]")
}

func groupsUnderLoad(s *stage) {
	founder := s.found(ledger)
	south := founder.enrol("southerner", "member", "south")
	north := founder.enrol("northerner", "member", "north")
	founder.write("INSERT INTO sites VALUES ('to be damaged')")
	hub := founder.enrol("hub", "member", "*")
	for _, d := range []*device{south, north, hub} {
		d.link(founder)
	}
	own, leaving := hub.startClient("north"), hub.startClient("south")
	clients := []*client{own, south.startClient("south"), north.startClient("north")}
	s.goOn(leaving)
	leaving.stop()
	restart := func(flags ...string) {
		hub.restart(append(flags, "--peer", founder.Listen)...)
		own.api.Store(hub.API)
		s.goOn(clients...)
	}
	restart("--follow", "north")
	s.eventually(func() { hub.call("DELETE /v1/groups/south", nil) })
	s.goOn(clients...)
	hub.damage("to be damaged")
	restart("--follow", "north")
	restart()
	expectEveryWrite(append(clients, leaving), founder, hub)
	s.agree(hub, founder)
	hub.expect("SELECT count(*) FROM tidewatch_forks", "[[0]]")
}
