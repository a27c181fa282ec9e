//go:build linux

package browser_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestABrowserNotesItsSitesTimeWhileAValueWaits(t *testing.T) { newLaptop(t).expectSitesTime() }

func TestABrowserNotesTheTimeOfASiteThatIsSlow(t *testing.T) {
	l := newLaptop(t)
	files := http.FileServer(http.Dir(must(project())))
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodHead {
			time.Sleep(2500 * time.Millisecond)
		}
		files.ServeHTTP(w, r)
	}))
	t.Cleanup(slow.Close)
	l.site = slow.URL
	l.expectSitesTime()
}

// expectSitesTime looks in a browser's files, since no call reports a wait.
func (l *laptop) expectSitesTime() {
	l.exec("ALTER TABLE reports ADD COLUMN photo ERASABLE TEXT")
	p := l.enrol("websocket")
	p.Eval(`db.putValue("named by no row", { group: "north" })`)
	p.await("true", `(async function hasTime(folder) {
		for await (const entry of (folder ?? await navigator.storage.getDirectory()).values()) {
			const text = entry.kind === "file" ? await entry.getFile().then((file) => file.text()).catch(() => "") : "";
			if (/"Site":{"First":\d{19}/.test(text) || entry.kind === "directory" && await hasTime(entry)) return true;
		}
		return false;
	})().catch(() => false)`)
}
