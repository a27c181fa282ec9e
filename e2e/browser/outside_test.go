//go:build linux

package browser_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/liar"
	"tidewatch.example/tidewatch/check/model"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/replica"
	"tidewatch.example/tidewatch/check/wire"
	"tidewatch.example/tidewatch/internal/testing/long"
	"tidewatch.example/tidewatch/internal/transport/tunnel"
)

var (
	attacks    = flag.Int("attacks", 6, "how `many` of the independent check's attacks a browser meets; 1200 has each by every delivery")
	attackSeed = flag.Uint64("attack-seed", 1, "decides the keys, the transactions and the order of the attacks")
)

// The liar, the clients' transactions and the model are those of the independent check, and share no code with the engine.
func TestABrowserShowsWhatTheIndependentModelDoesAmongForgeries(t *testing.T) {
	long.Test(t)
	t.Parallel()
	c := newCheckedBrowser(t)
	random := rand.New(rand.NewPCG(*attackSeed, 0))
	out, began := t.TempDir(), time.Now()
	attacker := &liar.Liar{World: c.world, Rand: random, Record: must(record.Create(out, func() time.Duration { return time.Since(began) }))}
	list := liar.AttacksOn(c.world)
	pairs := random.Perm(len(list) * len(liar.Deliveries))
	for n, pair := range pairs[:min(*attacks, len(pairs))] {
		attacker.Attack(t.Context(), c.target, list[pair/len(liar.Deliveries)], liar.Deliveries[pair%len(liar.Deliveries)], true)
		c.write()
		if n%20 == 3 {
			c.killWithUnsentWrites()
		}
	}
	must(0, attacker.Record.Close())
	c.laptop.agreeWith(c.phone)
	c.judgeAttacks(must(record.Load(out)))
}

// A checkedBrowser leads the north in the independent check's database, beside a laptop that follows the south too.
type checkedBrowser struct {
	*phone
	laptop   *laptop
	world    *app.World
	target   liar.Target
	southern wire.ID // an operation in the south
	requests int
	saved    []wire.ID
}

func newCheckedBrowser(t *testing.T) *checkedBrowser {
	world, dir := app.NewWorld(*attackSeed, 2, true), t.TempDir()
	c := &checkedBrowser{world: world}
	southerner := app.Author{World: world, Key: world.Key(1, 0), Grant: world.Grant(1, 0)}
	entry := &wire.Op{Kind: wire.Rows, Changes: []wire.Change{app.Entry("south", "a", "of another group")}}
	entry.Partition = "south"
	c.southern = southerner.Write(entry).ID()
	file := wire.Export(world.DB, world.Founding[0].Bytes(), world.Founding[1].Bytes(), c.makeLead(world.Key(0, 0).ID(), "south").Bytes(), entry.Bytes())

	must(0, replica.Folder{Dir: dir}.WriteNewKey(world.Key(0, 0).PrivateKey))
	db := must(tidewatch.Open(dir, tidewatch.Options{DB: tidewatch.ID(world.DB), Offline: true}))
	must(db.Import(t.Context(), bytes.NewReader(file), int64(len(file)), nil))
	must(0, db.Close())
	c.laptop = openLaptop(t, dir)
	c.phone = c.laptop.newPhone(map[string]any{"tunnels": []string{"websocket"}})
	c.Eval(`db.join(%s)`, must(c.laptop.Invite(t.Context(), tidewatch.Invitation{Role: "coordinator", Scope: "north"})).String())
	c.laptop.agreeWith(c.phone)

	c.target = liar.Target{API: &replica.API{Addr: "localhost", Transport: c}, Summon: c.summon}
	c.target.Key, _ = wire.ParseID(must(c.target.API.Status(t.Context())).Key)
	lead := c.makeLead(c.target.Key, "north")
	c.call("POST /v1/import", wire.Export(world.DB, lead.Bytes()))
	c.call("POST /v1/acceptances", map[string]string{"op": lead.ID().String()})
	return c
}

func (c *checkedBrowser) makeLead(key wire.ID, group string) *wire.Op {
	grant := &wire.Op{Kind: wire.Grants, Grants: []wire.Grant{{Key: key, Role: "lead", Scope: group}}}
	return c.world.ByFounders(grant, wire.DeriveKey(c.world.Seed, "granter", group))
}

// RoundTrip hands a call of the HTTP API to the browser's Worker.
func (c *checkedBrowser) RoundTrip(r *http.Request) (*http.Response, error) {
	var answer struct {
		Status int
		Body   []byte
	}
	err := json.Unmarshal([]byte(c.Eval(`(async (url, method, body) => {
		window.caller ??= new (await import("/node_modules/tidewatch/dist/src/replica/caller.js")).Caller("tidewatch-default");
		const answer = await caller.fetch(url, { method, body: new Blob([Uint8Array.fromBase64(body)]) });
		return JSON.stringify({ status: answer.status, body: (await answer.bytes()).toBase64() });
	})(%s, %s, %s)`, r.URL.String(), r.Method, must(io.ReadAll(r.Body)))), &answer)
	return &http.Response{StatusCode: answer.Status, Body: io.NopCloser(bytes.NewReader(answer.Body))}, err
}

func (c *checkedBrowser) call(call string, request any) []byte {
	return must(c.target.API.Fetch(c.t.Context(), call, request))
}

// summon has the browser call a liar once, through a WebSocket that leads to the liar's TCP address.
func (c *checkedBrowser) summon(key wire.ID, addr string) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	c.t.Cleanup(func() { listener.Close() })
	go func() {
		defer listener.Close()
		_ = relayWebSocket(listener, addr) // The attack fails if the liar gets no link.
	}()
	c.Eval(`window.lastLiar && codeOf(db.dropPeer(lastLiar))`)
	c.Eval(`void codeOf((window.lastLiar = %s, db.addPeer(lastLiar + "@" + %s)))`, key.String(), listener.Addr().String())
}

func relayWebSocket(from net.Listener, to string) error {
	socket, err := from.Accept()
	if err != nil {
		return err
	}
	defer socket.Close()
	caller, err := tunnel.AcceptWebSocket(socket)
	if err != nil {
		return err
	}
	called, err := net.Dial("tcp", to)
	if err != nil {
		return err
	}
	go func() {
		io.Copy(called, caller)
		called.Close()
	}()
	_, err = io.Copy(caller, called)
	return err
}

// write has each kind of client make a transaction. Some are meant to be refused.
func (c *checkedBrowser) write() {
	for _, client := range []int{0, app.DepotClient, app.RadioClient} {
		statements := c.world.Transaction(app.Request{Client: client, N: c.requests}).Statements
		answer, err := replica.Call[replica.Op](c.t.Context(), c.target.API, "POST /v1/execute", map[string]any{"statements": statements})
		if id, ok := wire.ParseID(answer.Op); ok {
			c.saved = append(c.saved, id)
		} else if replica.StatusOf(err)/100 != 4 {
			c.t.Errorf("a write gave %v", err)
		}
	}
	c.requests++
}

func (c *checkedBrowser) killWithUnsentWrites() {
	c.Eval(`db.setPaused(true)`)
	c.write()
	c.kill()
	c.switchOn()
	c.laptop.agreeWith(c.phone)
	c.judgeTables()
}

// judgeTables compares the browser's rows and hash with the model of its log. It returns whether each operation there is live.
func (c *checkedBrowser) judgeTables() (isLive map[string]bool) {
	m, ops := model.New(c.world), must(wire.Import(c.call("POST /v1/export", nil)))
	for _, op := range ops {
		if !op.WellSigned() {
			c.t.Errorf("%s is stored without its signatures", op.ID())
		}
		if c.world.Follows(0, op.Partition) {
			m.Add(&model.Op{Op: op, ID: op.ID()})
		}
	}
	var digest uint32
	query := map[string]string{"sql": app.Query(len(app.Tables))}
	for _, row := range app.AsRows(must(replica.Call[replica.Result](c.t.Context(), c.target.API, "POST /v1/query", query)).Rows) {
		digest += row.Digest()
	}
	if digest != m.Digest(len(app.Tables)) || must(c.target.API.Status(c.t.Context())).Hash != m.Hash().String() {
		c.t.Errorf("after %d operations, the rows or the hash are not the model's", len(ops))
	}
	for _, id := range c.saved {
		if !m.Has(id) {
			c.t.Errorf("the answered write %s is lost", id)
		}
	}
	isLive = map[string]bool{}
	for _, op := range ops {
		isLive[record.Short(op.ID().String())] = m.Stands(op.ID())
	}
	return isLive
}

func (c *checkedBrowser) judgeAttacks(events []record.Event) {
	isLive, counts := c.judgeTables(), map[record.Kind]int{}
	if _, isHeld := isLive[record.Short(c.southern.String())]; isHeld {
		c.t.Error("the browser holds an operation of another group")
	}
	for _, e := range events {
		counts[e.Kind]++
		_, isHeld := isLive[e.Op]
		isBroken := map[record.Kind]bool{record.Forged: isHeld, record.Lie: !e.Heard, record.Stranger: e.Heard, record.Verdict: e.Detail != ""}
		isBroken[record.Authority] = slices.ContainsFunc(slices.Concat(e.Kept, e.Cancelled), func(id string) bool {
			live, isHeld := isLive[id]
			return isHeld && isLive[e.Op] && live != slices.Contains(e.Kept, id)
		})
		if isBroken[e.Kind] {
			c.t.Errorf("%s: %s, %s: %s %s", e.Kind, e.Name, e.Delivery, e.Op, e.Detail)
		}
	}
	c.t.Logf("%d operations, %d answered writes, and the events %v", len(isLive), len(c.saved), counts)
}

// Three tabs write to one counter, with no peer, while four older tabs each run the Worker and are closed.
func TestTabsThatCloseUnderLoadLoseAndRepeatNothing(t *testing.T) {
	l := newLaptop(t)
	l.exec("INSERT INTO reports (org, shelter) VALUES ('north', 'gym')")
	tabs := []*phone{l.enrol("websocket")}
	tabs[0].Eval(`db.setPaused(true)`)
	const takeovers, writers = 4, 3
	for len(tabs) < takeovers+writers {
		tabs = append(tabs, tabs[0].secondTab())
	}
	for _, p := range tabs[takeovers:] {
		p.Eval(`void (window.counting = (async () => {
			for (window.counted = 0; !window.isEnough; counted++) await db.execute("UPDATE reports SET occupancy = occupancy + 1");
		})())`)
	}
	last := tabs[len(tabs)-1]
	for n, p := range tabs[:takeovers] {
		if n == 0 { // The driver would close the other tabs with this one.
			p.Open("about:blank")
		} else {
			must(0, chromedp.Cancel(p.Context()))
		}
		last.await("true", `counted > %s`, 5+must(strconv.Atoi(last.Eval(`counted`))))
	}
	total := 0
	for _, p := range tabs[takeovers:] {
		total += must(strconv.Atoi(p.Eval(`(isEnough = true, counting.then(() => counted))`)))
	}
	const runaway = `UPDATE reports SET occupancy = occupancy + (WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT min(i) FROM n)`
	last.expect("timeout", `codeOf(db.execute(%s))`, runaway)
	last.kill()
	last.switchOn()
	last.expect(strconv.Itoa(total), `one("SELECT occupancy FROM reports")`)
	l.agreeWith(last)
}
