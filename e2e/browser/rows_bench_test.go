//go:build linux

package browser_test

import (
	"encoding/json"
	"fmt"
	"strconv"
	"testing"

	"tidewatch.example/tidewatch"
)

// rowsScript does in a page what the lab's benchmark "calls" does through the other clients. It leaves its figures in window.figures.
const rowsScript = `void (async (size) => {
	const figures = {}, items = Array.from({ length: size }, (_, n) =>
		["item-" + String(n).padStart(7, "0"), "blanket " + (n * 2654435761 >>> 0).toString(16), n * 7 & 1023, (n & 63) + 0.5, "dry, ".repeat(n & 7) + "boxed"]);
	const timed = async (name, call) => {
		const began = performance.now(), answer = await call();
		figures[name + "-ms"] = performance.now() - began;
		return answer;
	};
	const each = (sql, paramsOf) => async () => {
		for (let first = 0; first < size; first += 1000) await db.transaction(items.slice(first, first + 1000).map((item) => ({ sql, params: paramsOf(item) })));
	};
	const read = async () => (await db.query("SELECT * FROM items ORDER BY id", [], { arrays: true })).rows;
	const expect = (got, want) => { if (JSON.stringify(got) !== JSON.stringify(want)) throw new Error("the rows are wrong"); };
	await timed("insert", each("INSERT INTO items VALUES (?, ?, ?, ?, ?)", (item) => item));
	expect(await timed("read", read), items);
	await timed("update", each("UPDATE items SET quantity = ? WHERE id = ?", (item) => [++item[2], item[0]]));
	expect(await read(), items);
	await timed("delete", each("DELETE FROM items WHERE id = ?", (item) => [item[0]]));
	expect(await read(), []);
	return figures;
})(%s).then(JSON.stringify, String).then((figures) => window.figures = figures)`

// BenchmarkRows has a page write and read rows in its own replica, which is paused. Run it with -benchtime 1x.
func BenchmarkRows(b *testing.B) {
	for _, size := range []int{100, 10_000, 100_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			dir := b.TempDir()
			must(tidewatch.Init(dir, `CREATE ROLE clerk GRANTED BY founder;
				CREATE TABLE items (id TEXT PRIMARY KEY, name TEXT NOT NULL, quantity INTEGER NOT NULL, weight REAL, note TEXT);
				CREATE POLICY anything ON items USING (has_role('clerk'))`))
			l := openLaptop(b, dir)
			p := l.newPhone(map[string]any{"tunnels": []string{"websocket"}})
			p.Eval(`db.join(%s)`, must(l.Invite(b.Context(), tidewatch.Invitation{Role: "clerk", Scope: "*"})).String())
			p.await("0", `one("SELECT count(*) FROM items").catch(String)`)
			p.Eval(`db.setPaused(true)`)
			p.Eval(rowsScript, json.Number(strconv.Itoa(size)))
			for p.Eval(`new Promise((resolve) => setTimeout(() => resolve(window.figures), 200))`) == "undefined" {
			}
			var figures map[string]float64
			if outcome := p.Eval(`figures`); json.Unmarshal([]byte(outcome), &figures) != nil {
				b.Fatal(outcome)
			}
			for unit, figure := range figures {
				b.ReportMetric(figure, unit)
			}
		})
	}
}
