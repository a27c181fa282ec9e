//go:build linux

package browser_test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/storage"
	"github.com/chromedp/chromedp"

	"tidewatch.example/tidewatch"
)

const items = `one("SELECT group_concat(item, ' ' ORDER BY item) FROM supplies")`

const showOccupancy = `void codeOf((async () => {
	for await (const { rows } of db.subscribe("SELECT occupancy FROM reports")) document.body.innerText = rows[0].occupancy + " people";
})()).then((code) => document.body.innerText = code)`

func TestTwoBrowsersAndALaptopWorkOfflineAndAgree(t *testing.T) {
	l := newLaptop(t)
	l.exec("INSERT INTO supplies VALUES ('south', 'south', 'hall', 'of another group', 1, '')")
	l.exec("INSERT INTO reports (org, shelter) VALUES ('north', 'gym')")
	for round := range 4 { // These take several of a tunnel's windows.
		l.exec(`WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000)
			INSERT INTO tasks (org, id, title, shelter_org, shelter) SELECT 'north', ? || '-' || i, hex(randomblob(100)), 'north', 'gym' FROM n`, round)
	}
	vera, sam := l.enrol("websocket"), l.enrol("webtransport")
	sam.Eval(showOccupancy)

	for name, p := range map[string]*phone{"vera": vera, "sam": sam} {
		p.Eval(`db.setPaused(true)`)
		p.Eval(`stock(%s)`, name)
		p.Eval(`db.execute("UPDATE reports SET occupancy = occupancy + 4")`)
	}
	l.exec("UPDATE reports SET occupancy = occupancy + 1")
	sam.See("4 people")
	for _, p := range []*phone{vera, sam} {
		p.expect("2", `db.status().then((s) => s.unacknowledged)`)
		p.Eval(`db.setPaused(false)`)
	}

	l.agreeWith(vera, sam)
	sam.See("9 people")
	for _, p := range []*phone{vera, sam} {
		p.expect("sam vera", items)
		p.expect("4000", `one("SELECT count(*) FROM tasks")`)
	}
}

func TestAKilledBrowserLosesNoAnsweredWrite(t *testing.T) {
	l := newLaptop(t)
	p := l.enrol("websocket")
	key := p.Eval(`db.status().then((s) => s.key)`)
	for round := range 3 {
		p.Eval(`db.setPaused(true)`) // So only the browser's own files have the writes.
		p.Eval(`void (async () => { for (window.answered = 0; ; answered++) await stock(%s + "-" + answered) })()`, strconv.Itoa(round))
		p.await("true", `answered > %s`, 5+rand.IntN(40))
		answered := must(strconv.Atoi(p.Eval(`answered`)))
		p.kill()
		p.switchOn()
		p.expect(strconv.Itoa(answered), `one(%s)`, countOfRound(round, answered))
		l.agreeWith(p)
	}
	p.expect(key, `db.status().then((s) => s.key)`)
	if forked := must(l.Status()).Forked; len(forked) > 0 {
		t.Errorf("the browser's key has forked: %v", forked)
	}
}

func TestAFullQuotaRefusesWritesUntilThereIsRoom(t *testing.T) {
	l := newLaptop(t)
	p := l.enrol("websocket")
	used := must(strconv.ParseFloat(p.Eval(`navigator.storage.estimate().then((e) => e.usage)`), 64))
	setQuota := func(bytes *float64) {
		must(chromedp.Call(p.Context(), storage.OverrideQuotaForOrigin, storage.OverrideQuotaForOriginParams{Origin: p.site, QuotaSize: bytes}))
	}
	setQuota(&used)
	p.expect("disk_full", `codeOf((async () => {
		for (window.answered = 0; answered < 200; answered++) await db.execute(%s, [answered]);
	})())`, `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 50)
		INSERT INTO supplies SELECT 'north', 'north', 'gym', ?1 || '-' || i, ?1, hex(randomblob(1000)) FROM n`)
	answered := must(strconv.Atoi(p.Eval(`answered`)))

	p.load()
	p.expect("1", `one("SELECT count(*) FROM shelters WHERE id = 'gym'")`)

	setQuota(nil)
	p.await("no error", `codeOf(stock(crypto.randomUUID()))`)
	p.load()
	p.expect(strconv.Itoa(50*answered), `one(%s)`, fmt.Sprint("SELECT count(*) FROM supplies WHERE note <> '' AND quantity < ", answered))
	l.agreeWith(p)
}

func TestTabsShareOneReplicaAndTakeItOver(t *testing.T) {
	l := newLaptop(t)
	l.exec("INSERT INTO reports (org, shelter) VALUES ('north', 'gym')")
	first := l.enrol("websocket")
	second := first.secondTab()
	second.expect(first.Eval(`db.status().then((s) => s.key)`), `db.status().then((s) => s.key)`)
	second.Eval(showOccupancy)
	first.Eval(`db.execute("UPDATE reports SET occupancy = occupancy + 1")`)
	second.See("1 people")

	// Each write counts once, although the Worker stops under them.
	second.Eval(`void (window.counting = (async () => {
		for (window.counted = 1; !window.isEnough; counted++) await db.execute("UPDATE reports SET occupancy = occupancy + 1");
	})())`)
	second.await("true", `counted > 5`)
	must(chromedp.Call(first.Context(), page.SetWebLifecycleState, page.SetWebLifecycleStateParams{State: "frozen"}))
	second.await("true", `counted > %s`, 5+must(strconv.Atoi(second.Eval(`counted`))))
	total := second.Eval(`(isEnough = true, counting.then(() => counted))`)
	second.See(total + " people")

	must(chromedp.Call(first.Context(), page.SetWebLifecycleState, page.SetWebLifecycleStateParams{State: "active"}))
	third := first.secondTab()
	second.Eval(`db.close()`)
	second.See("aborted")
	second.expect("aborted", `codeOf(db.status())`)
	first.expect(total, `one("SELECT occupancy FROM reports")`)
	must(0, chromedp.Cancel(second.Context()))
	first.Open("about:blank")
	third.Eval(`stock("from the last tab")`)
	l.agreeWith(third)
}

func TestAPauseOutlastsTheWorker(t *testing.T) {
	const network = `db.status().then((s) => [s.paused, s.metered])`
	l := newLaptop(t)
	first := l.enrol("websocket")
	first.Eval(`db.setPaused(true).then(() => db.setConditions({ metered: true }))`)
	second := first.secondTab()
	second.expect("true,true", network)
	first.Eval(`db.close()`)
	second.expect("true,true", network)
	second.Eval(`stock("offline").then(() => db.setPaused(false))`)
	l.agreeWith(second)
}

// Tabs go by the Worker's latest announcement, so the latest must not be older than a pause.
func TestTheWorkerAnnouncesAPause(t *testing.T) {
	p := newLaptop(t).enrol("websocket")
	p.Eval(`void ((window.news = new BroadcastChannel("tidewatch-default")).onmessage = ({ data }) => window.told = data.network ?? window.told)`)
	p.Eval(`db.setPaused(true)`)
	p.await("true", `window.told?.paused === true`)
	p.Eval(`db.erase()`)
	p.await("false", `told.paused`)
}

func TestCallsOfAbsentPeersDoNotKeepABrowserFromItsLaptop(t *testing.T) {
	l := newLaptop(t)
	p := l.enrol("webtransport")
	for range 6 {
		silent := must(net.ListenPacket("udp", "127.0.0.1:0"))
		defer silent.Close()
		p.Eval(`db.addPeer(%s)`, silent.LocalAddr().String())
	}
	for round := range 4 { // Each round would call them all again.
		p.Eval(`db.setPaused(true).then(() => stock(%s)).then(() => db.setPaused(false))`, strconv.Itoa(round))
		l.agreeWith(p)
	}
}

func TestABrowserObeysPoliciesAndRevocations(t *testing.T) {
	l := newLaptop(t)
	vera, thief := l.enrol("webtransport"), l.enrol("websocket")
	thief.expect("forbidden", `codeOf(db.execute("DELETE FROM shelters"))`)
	honest := must(tidewatch.ParseID(thief.Eval(`stock("honest").then((written) => written.op)`)))
	thief.Eval(`stock("stolen")`)
	vera.await("honest stolen", items)

	key := must(tidewatch.ParseKey(thief.Eval(`db.status().then((s) => s.key)`)))
	must(l.Revoke(t.Context(), tidewatch.Revocation{Key: key, KeepThrough: []tidewatch.ID{honest}}))
	l.agreeWith(vera)
	vera.expect("honest", items)
	thief.await("forbidden", `codeOf(stock(crypto.randomUUID()))`)
	l.agreeWith(vera)
	vera.expect("honest", items)
}

func TestABrowserCannotBeMadeAFounder(t *testing.T) {
	l := newLaptop(t)
	p := l.enrol("websocket")
	keys := []tidewatch.Key{must(tidewatch.ParseKey(p.Eval(`db.status().then((s) => s.key)`)))}
	_, founding := tidewatch.InitShared(t.TempDir(), "CREATE TABLE t (id INTEGER PRIMARY KEY);", keys, 1)
	_, adding := l.Do(t.Context(), tidewatch.Action{Founders: &tidewatch.Succession{Add: keys}})
	for _, err := range []error{founding, adding} {
		if err == nil || !strings.Contains(err.Error(), "marked as a browser's") {
			t.Errorf("naming a browser's key as a founder gave %v", err)
		}
	}
}

func TestARunawayQueryIsStopped(t *testing.T) {
	for name, sql := range map[string]string{
		"between steps":     "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n",
		"within a function": "SELECT instr(printf('%.*c', 3000000, 'a'), printf('%.*c', 1000000, 'a') || 'b')",
	} {
		t.Run(name, func(t *testing.T) {
			l := newLaptop(t)
			p := l.enrol("websocket")
			p.Eval(`stock("before")`)
			p.Eval(`void codeOf(one(%s)).then((code) => window.outcome = code)`, sql)
			if strings.HasPrefix(sql, "WITH") {
				p.expect("before undefined", items+`.then((rows) => rows + " " + window.outcome)`)
			}
			p.await("timeout", `window.outcome`)
			p.Eval(`stock("later")`)
			p.expect("before later", items)
			l.agreeWith(p)
		})
	}
}

func TestABrowserIsWipedOnlyOnceAPeerHasItsWrites(t *testing.T) {
	l := newLaptop(t)
	p := l.enrol("websocket")
	p.Eval(`db.setPaused(true).then(() => stock("kept"))`)
	p.expect("constraint", `codeOf(db.wipe())`)
	p.Eval(`db.setPaused(false)`)
	l.agreeWith(p)
	p.Eval(`db.wipe()`)
	p.expect("false", `db.hasJoined()`)
	p.Eval(`db.join(%s)`, l.ticket("north"))
	l.agreeWith(p)
	p.expect("kept", items)
}

func TestABrowserJoinsOnlyByAGoodTicketAndCanStartAfresh(t *testing.T) {
	l := newLaptop(t)
	dir := t.TempDir()
	must(tidewatch.Init(dir, "CREATE ROLE volunteer GRANTED BY founder; CREATE TABLE t (id INTEGER PRIMARY KEY);"))
	other := openLaptop(t, dir)
	void := other.ticket("*")
	must(0, other.VoidTicket(must(tidewatch.ParseTicket(void)).ID()))

	p := l.newPhone(nil)
	p.expect("false", `db.hasJoined()`)
	p.expect("unauthorized", `codeOf(stock("early"))`)
	p.expect("ticket_wrong", `codeOf(db.join("tw4nonsense"))`)
	p.expect("ticket_void", `codeOf(db.join(%s))`, void)
	p.expect("false", `db.hasJoined()`)
	key := p.Eval(`db.join(%s).then((e) => e.key)`, l.ticket("north"))
	l.agreeWith(p)
	p.expect("bad_request", `codeOf(db.join(%s))`, other.ticket("*"))
	p.Eval(`stock("kept")`)
	p.expect("true", `db.exportOps().then((file) => db.importOps(file)).then((report) => report.known > 2 && report.refused === 0)`)
	l.agreeWith(p)

	p.expect("false", `db.setPaused(true).then(() => db.markRestored()).then(() => db.status()).then((status) => status.ready)`)
	p.Eval(`db.acceptOldDisk()`)
	p.expect("kept", items)

	p.Eval(`db.erase()`)
	p.load()
	p.expect("false", `db.hasJoined()`)
	p.expect("true", `db.join(%s).then((e) => e.key !== %s)`, l.ticket("north"), key)
	l.agreeWith(p)
	p.expect("kept", items)
}
