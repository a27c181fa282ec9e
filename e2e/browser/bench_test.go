//go:build linux

package browser_test

import (
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"tidewatch.example/tidewatch/lab/flood"
	"tidewatch.example/tidewatch/lab/history"
)

// The defaults give the phone about as many operations as the median volunteer's has in a history of 12 million.
var (
	historyOps = flag.Int("history", 700_000, "the `operations` in the laptop's history")
	group      = flag.Int("group", 0, "the `number` of the phone's group, from 0 for the busiest")
)

// joinScript joins, and meanwhile calls as an app would. It leaves its figures in window.figures.
const joinScript = `void (async () => {
	await db.hasJoined();
	const began = performance.now(), waits = [];
	await db.join(%s);
	let status;
	for (let i = 0; !(status?.position > %s && status.synced); i++) {
		await new Promise((resolve) => setTimeout(resolve, 100));
		const asked = performance.now();
		if (i & 1) await codeOf(db.query("SELECT name FROM shelters LIMIT 20", [], { stale: true }));
		else status = await db.status();
		waits.push(performance.now() - asked);
	}
	waits.sort((a, b) => a - b);
	return {
		operations: status.position, "operations/s": status.position / (performance.now() - began) * 1000,
		"call-p50-ms": waits[waits.length >> 1], "call-p99-ms": waits[Math.floor(waits.length * 0.99)], "call-max-ms": waits.at(-1),
	};
})().then(JSON.stringify, String).then((figures) => window.figures = figures)`

// BenchmarkJoin has a volunteer's browser fetch its group from a laptop, and then start again. Run it with -benchtime 1x.
func BenchmarkJoin(b *testing.B) {
	cache := filepath.Join(must(os.UserCacheDir()), "tidewatch-lab")
	past := must(history.Get(b.Context(), cache, history.Params{Ops: *historyOps, Seed: 1, Schema: flood.Partitioned}))
	dir, seed := b.TempDir(), past.Device(0).Seed()
	must(0, past.CopyTo(dir))
	must(0, os.WriteFile(filepath.Join(dir, "key"), []byte(hex.EncodeToString(seed[:])+"\n"), 0o600))
	l := openLaptop(b, dir)
	for _, tunnel := range []string{"websocket", "webtransport"} {
		b.Run(tunnel, func(b *testing.B) {
			l.t = b
			p := l.newPhone(map[string]any{"tunnels": []string{tunnel}, "retryForMs": 0})
			p.Eval(joinScript, l.ticket(flood.GroupName(*group)), json.Number(strconv.Itoa(past.LenFollowing(*group))))
			var privateMB float64 // The kernel keeps no peak of this, so it is sampled.
			for p.Eval(`new Promise((resolve) => setTimeout(() => resolve(window.figures), 50))`) == "undefined" {
				privateMB = max(privateMB, p.memoryMB("RssAnon"))
			}
			var figures map[string]float64
			if outcome := p.Eval(`figures`); json.Unmarshal([]byte(outcome), &figures) != nil {
				b.Fatal(outcome)
			}
			figures["peak-MB"], figures["private-MB"] = p.peakMB(), privateMB
			l.agreeWith(p)

			delete(p.options, "retryForMs")
			// Nothing closes a replica whose browser is stopped, so this start is the slowest that a user will see.
			p.kill()
			p.switchOn()
			figures["start-after-kill-ms"] = p.firstRowsMs()
			p.Eval(`db.close()`)
			p.kill()
			p.switchOn()
			figures["start-ms"] = p.firstRowsMs()
			figures["started-MB"] = p.peakMB()
			l.agreeWith(p)
			for unit, figure := range figures {
				b.ReportMetric(figure, unit)
			}
		})
	}
}

// firstRowsMs is the time from the page's request until a query is answered.
func (p *phone) firstRowsMs() float64 {
	return must(strconv.ParseFloat(p.Eval(`db.query("SELECT name FROM shelters LIMIT 20", [], { stale: true }).then(() => performance.now())`), 64))
}

// peakMB is the most resident memory that any of the browser's renderers has had.
func (p *phone) peakMB() float64 { return p.memoryMB("VmHWM") }

// memoryMB is the greatest of the renderers' figures with a name in /proc.
func (p *phone) memoryMB(name string) (most float64) {
	for _, process := range p.processes() {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", process.ID))
		if found := regexp.MustCompile(name + `:\s+(\d+)`).FindSubmatch(status); found != nil && process.Type == "renderer" {
			most = max(most, must(strconv.ParseFloat(string(found[1]), 64))/1024)
		}
	}
	return most
}
