//go:build unix

package field_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"tidewatch.example/tidewatch/e2e/internal/browser"
)

// guide returns the block of docs/apps.md that is in a language.
func guide(language string) []byte {
	return regexp.MustCompile("(?s)```" + language + "\n(.*?)```").FindSubmatch(must(os.ReadFile("../../docs/apps.md")))[1]
}

var link = regexp.MustCompile(`http://\S+#code=\S+`)

// TestTheGuidesAppWorks saves the guide's files, and pastes its commands as a whole.
func TestTheGuidesAppWorks(t *testing.T) {
	b, dir := browser.New(t), t.TempDir()
	must(0, os.Mkdir(dir+"/app", 0o700))
	must(0, os.WriteFile(dir+"/list.sql", guide("sql"), 0o600))
	must(0, os.WriteFile(dir+"/app/index.html", guide("html"), 0o600))
	bash := exec.Command("bash", "-e", "-c", string(guide("sh")))
	bash.Dir, bash.SysProcAttr = dir, &syscall.SysProcAttr{Setpgid: true}
	out, err := bash.CombinedOutput()
	t.Cleanup(func() { syscall.Kill(-bash.Process.Pid, syscall.SIGKILL) })
	links := link.FindAllString(string(out), -1)
	if err != nil || len(links) != 2 {
		t.Fatalf("%v:\n%s", err, out)
	}

	laptop, phone := b.NewTab().Open(links[0]), b.NewTab().Open(links[1])
	for _, device := range []*browser.Tab{laptop, phone} {
		device.Front().See("In sync")
		device.Enter("Item", "eggs")
		device.Press("Add")
		device.See("× eggs")
	}
	phone.See("2 × eggs", "only here: 0")
	laptop.Front().See("2 × eggs")
}

// fifty follows 50 queries from another origin.
const fifty = `<!doctype html><body><script type="module">
	const api = new URLSearchParams(location.hash.slice(1)).get("api"); // A real page would know its own.
	const { signIn } = await import(api + "/tidewatch.js");
	const db = await signIn({ apis: [api] });
	for (let i = 0; i < 50; i++) {
		const line = document.body.appendChild(document.createElement("p"));
		(async () => {
			for await (const { rows } of db.subscribe("SELECT item FROM groceries WHERE wanted >= ? ORDER BY wanted DESC", [i])) {
				line.textContent = "[" + i + ": " + rows.length + " from " + rows[0]?.item + "]";
			}
		})();
	}
	window.write = async (from, to) => {
		let slowest = 0;
		for (let i = from; i < to; i++) {
			const began = performance.now();
			await db.execute("INSERT INTO groceries (item, wanted) VALUES (?, ?)", ["item" + i, i]);
			slowest = Math.max(slowest, performance.now() - began);
		}
		return slowest;
	};
</script>`

func TestAPageFromAnotherOriginFollowsFiftyQueries(t *testing.T) {
	b, dir := browser.New(t), t.TempDir()
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte(fifty)) }))
	defer site.Close()
	schema := filepath.Join(t.TempDir(), "list.sql")
	must(0, os.WriteFile(schema, []byte(`CREATE TABLE groceries (item TEXT PRIMARY KEY, wanted COUNTER);`), 0o600))
	start(t, "tidewatch", "init", "--dir", dir, "--schema", schema)
	start(t, "tidewatch", "serve", "--dir", dir, "--no-discovery", "--allow-origin", site.URL)

	page := b.Open(start(t, "tidewatch", "app", "--dir", dir, site.URL).URL)
	page.See("[49: 0 from undefined]")
	for from := 0; from < 200; from += 10 { // The deadline of one call is for finding hangs, and must not be a bar for 200 writes.
		t.Log("the slowest of ten writes took", page.Eval("write(%v, %v)", from, from+10), "ms")
	}
	for i := range 50 {
		page.See("[" + strconv.Itoa(i) + ": " + strconv.Itoa(200-i) + " from item199]")
	}

	display := b.NewTab().Open(start(t, "tidewatch", "app", "--dir", dir, "--read-only", site.URL).URL)
	display.See("[49: 151 from item199]")
	if refusal := display.Eval("write(0, 1).catch((error) => error.message)"); !strings.Contains(refusal, "read-only") {
		t.Errorf("a read-only page wrote: %s", refusal)
	}
}

// goodAndBad opens a live query together with the fates from a position that is no number.
const goodAndBad = `<!doctype html><body><script type="module">
	import { signIn } from "/tidewatch.js";
	const db = await signIn();
	const good = db.subscribe("SELECT 1").next();
	db.fates(NaN).next().catch(() => {});
	document.body.textContent = "The query " + await good.then(() => "answered", (error) => "failed: " + error.message);
</script>`

func TestASubscriptionThatCannotBeSentEndsNoOther(t *testing.T) {
	b, dir, app := browser.New(t), t.TempDir(), t.TempDir()
	schema := filepath.Join(t.TempDir(), "list.sql")
	must(0, os.WriteFile(schema, []byte(`CREATE TABLE t (id INTEGER PRIMARY KEY);`), 0o600))
	must(0, os.WriteFile(filepath.Join(app, "index.html"), []byte(goodAndBad), 0o600))
	start(t, "tidewatch", "init", "--dir", dir, "--schema", schema)
	start(t, "tidewatch", "serve", "--dir", dir, "--no-discovery", "--app", app)
	page := b.Open(start(t, "tidewatch", "app", "--dir", dir).URL)
	page.See("The query")
	if !page.Shows("answered") {
		t.Error(page.Eval(`document.body.textContent`))
	}
}
