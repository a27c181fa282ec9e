//go:build linux

package browser_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/e2e/internal/browser"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// slowOpening runs in the Worker before the Worker's own script. While it is told "slow", files take as long to open as the test likes.
// Chromium holds a file's handle only weakly meanwhile, and so does this. If the handle is collected, Chromium never answers, and this fails.
const slowOpening = `{
	const open = FileSystemFileHandle.prototype.createSyncAccessHandle, test = new BroadcastChannel("test");
	let opening;
	FileSystemFileHandle.prototype.createSyncAccessHandle = function () {
		if (!opening) return open.call(this);
		opening.push({ handle: new WeakRef(this), ...Promise.withResolvers() });
		test.postMessage("opening");
		return opening.at(-1).promise;
	};
	test.onmessage = async ({ data }) => {
		await gc({ type: "major", execution: "async" });
		for (const { handle, resolve, reject } of opening ?? []) {
			if (handle.deref()) resolve(open.call(handle.deref()));
			else reject(new Error("the file's handle has been collected"));
		}
		opening = data === "slow" ? [] : undefined;
		test.postMessage(data);
	};
}
`

func TestAFileOpensAlthoughBothCollectorsRunMeanwhile(t *testing.T) {
	long.Test(t)
	t.Parallel()
	dir := t.TempDir()
	must(tidewatch.Init(dir, "CREATE ROLE volunteer GRANTED BY founder; CREATE TABLE t (id INTEGER PRIMARY KEY, photo ERASABLE TEXT);"))
	l := openLaptop(t, dir)
	pages := http.NewServeMux()
	pages.Handle("/", http.FileServer(http.Dir(must(project()))))
	pages.HandleFunc("/node_modules/tidewatch/dist/engine/worker.js", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/javascript")
		w.Write(append([]byte(slowOpening), must(os.ReadFile(filepath.Join(must(project()), r.URL.Path)))...))
	})
	site := httptest.NewServer(pages)
	t.Cleanup(site.Close)
	p := &phone{Tab: browser.Start(t, chromedp.Flag("js-flags", "--expose-gc")), t: t, site: site.URL}
	p.load()
	p.expect("false", `db.hasJoined()`)

	p.Eval(`(window.heard = [], (window.test = new BroadcastChannel("test")).onmessage = ({ data }) => heard.push(data), test.postMessage("slow"))`)
	p.await("true", `heard.includes("slow")`)
	p.Eval(`void (window.joining = db.join(%s).then(() => "joined", (error) => error.message))`, l.ticket("*"))
	p.await("true", `heard.includes("opening")`)
	// A browser refuses these calls without waiting for the replica to open. Their long paths make Go collect its garbage many times.
	p.Eval(`(async () => {
		const caller = new (await import("/node_modules/tidewatch/dist/src/replica/caller.js")).Caller("tidewatch-default");
		for (let i = 0; i < 16; i++) await caller.fetch("http://localhost/v1/proposals/" + "x".repeat(1e6));
	})()`)
	p.expect("joined", `(test.postMessage("quick"), joining)`)
}
