//go:build linux

package browser_test

import (
	"compress/gzip"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/testing/long"
)

var recordedFile = flag.String("record", "", "the `file` for a new fixture, which is recorded in a checkout of the release")

// A fixture is the storage of a browser that ran a released build and was killed, and what that build had answered. It is never made again or edited.
type fixture struct {
	Files  map[string][]byte
	Survey string
}

// survey gives the key, the hash, the count of unsent writes, and each row with the SHA-256 of its value.
const survey = `(async () => {
	const { rows } = await db.query("SELECT * FROM people ORDER BY id", [], { stale: true });
	for (const row of rows) row.sum = new Uint8Array(await crypto.subtle.digest("SHA-256", await (await db.getValue(row.details)).arrayBuffer())).join();
	const { key, state_hash, unacknowledged, values } = await db.status();
	return JSON.stringify([key, state_hash, unacknowledged, values.held, rows]);
})()`

func (p *phone) admit(id string, size int) {
	p.Eval(`db.putValue(%s.padEnd(%v, "photo")).then((handle) => db.execute("INSERT INTO people VALUES (?, ?)", [%s, handle], { stale: true }))`, id, size, id)
}

func TestTheFolderOfAReleasedBuildOpensWholeInABrowser(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, release := range []string{"d1b82ab3", "caf34bae", "b0b9117f"} {
		t.Run(release, func(t *testing.T) { checkOpensWhole(t, "testdata/"+release+".json.gz") })
	}
}

func checkOpensWhole(t *testing.T, path string) {
	file := must(os.Open(path))
	defer file.Close()
	var f fixture
	must(0, json.NewDecoder(must(gzip.NewReader(file))).Decode(&f))
	p := (&laptop{t: t, site: newSite(t)}).newPhone(map[string]any{"name": "unused"})
	p.Eval(`(async () => {
		for (const [path, contents] of Object.entries(%s)) {
			const names = path.split("/"), last = names.pop();
			let folder = await navigator.storage.getDirectory();
			for (const name of names) folder = await folder.getDirectoryHandle(name, { create: true });
			const file = await (await folder.getFileHandle(last, { create: true })).createWritable();
			await file.write(Uint8Array.from(atob(contents), (c) => c.charCodeAt(0)));
			await file.close();
		}
	})()`, f.Files)
	p.options = map[string]any{}
	p.load()
	var recorded []json.RawMessage
	must(0, json.Unmarshal([]byte(f.Survey), &recorded))
	recorded[1] = json.RawMessage(p.Eval(`db.status().then((s) => JSON.stringify(s.state_hash))`)) // The standard raise changes the hash.
	p.expect(string(must(json.Marshal(recorded))), survey)
	p.expect(fmt.Sprint(limit.Rules), `db.status().then((s) => s.rules)`)

	p.admit("later", 50_000)
	later := p.Eval(survey)
	p.kill()
	p.switchOn()
	p.expect(later, survey)
}

// The browser has another's small and large value, two of its own that it has shared, and two that it alone has.
func TestRecordAReleasedBuildsFolder(t *testing.T) {
	if *recordedFile == "" {
		t.Skip("this records a fixture, and needs -record")
	}
	dir := t.TempDir()
	must(tidewatch.Init(dir, `CREATE ROLE volunteer GRANTED BY founder; CREATE TABLE people (id TEXT PRIMARY KEY, details ERASABLE TEXT);
		CREATE POLICY edit ON people USING (has_role('volunteer'));`))
	l := openLaptop(t, dir)
	for id, size := range map[string]int{"other's small": 100, "other's large": 70_000} {
		l.exec("INSERT INTO people VALUES (?, ?)", id, must(l.PutValue(t.Context(), "", make([]byte, size))))
	}
	p := l.newPhone(map[string]any{})
	p.Eval(`db.join(%s)`, l.ticket("*"))
	p.admit("shared small", 100)
	p.admit("shared large", 70_000)
	p.await("true", `db.status().then((s) => s.unacknowledged + s.values.unshared === 0)`)
	p.Eval(survey)
	must(0, l.Close())
	p.admit("unsent small", 100)
	p.admit("unsent large", 70_000)
	f := fixture{Survey: p.Eval(survey)}
	t.Log(f.Survey)
	p.Open(p.site) // That ends the Worker with no warning.
	must(0, json.Unmarshal([]byte(p.Eval(`(async () => {
		const files = {};
		async function read(folder, prefix) {
			for await (const [name, entry] of folder) {
				if (entry.kind === "directory") await read(entry, prefix + name + "/");
				else files[prefix + name] = new Uint8Array(await (await entry.getFile()).arrayBuffer()).toBase64();
			}
		}
		await read(await navigator.storage.getDirectory(), "");
		return JSON.stringify(files);
	})()`)), &f.Files))
	file := must(os.OpenFile(*recordedFile, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644))
	packed := gzip.NewWriter(file)
	must(0, json.NewEncoder(packed).Encode(f))
	must(0, packed.Close())
	must(0, file.Close())
}
