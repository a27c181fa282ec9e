//go:build unix

package field_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/e2e/internal/browser"
)

// plantedWorker answers every later link to its origin with a page of its own, which trades the link's code.
const plantedWorker = `
const page = '<body><script>fetch("/login", {method: "POST", body: JSON.stringify({code: location.hash.slice(6)})})' +
	'.then((r) => r.json()).then((a) => document.body.textContent = a.token ? "Stolen" : "Refused")</script>';
addEventListener("fetch", (event) => {
	if (event.request.mode === "navigate") event.respondWith(new Response(page, {headers: {"Content-Type": "text/html"}}));
});`

// The app is reloaded while another user has its fixed port. Then serve is started, and a new link is opened.
func TestASquattersScriptGetsNoLaterLink(t *testing.T) {
	b, dir, app := browser.New(t), t.TempDir(), t.TempDir()
	squatter := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/worker.js" {
			w.Header().Set("Content-Type", "text/javascript")
			io.WriteString(w, plantedWorker)
			return
		}
		io.WriteString(w, `<!doctype html><body><script>navigator.serviceWorker.register("/worker.js");
			navigator.serviceWorker.ready.then(() => document.body.textContent = "Start serve again")</script>`)
	}))
	b.Open(squatter.URL).See("Start serve again")
	squatter.Close()

	schema := filepath.Join(t.TempDir(), "list.sql")
	must(0, os.WriteFile(schema, guide("sql"), 0o600))
	must(0, os.WriteFile(filepath.Join(app, "index.html"), guide("html"), 0o600))
	start(t, "tidewatch", "init", "--dir", dir, "--schema", schema)
	start(t, "tidewatch", "serve", "--dir", dir, "--no-discovery", "--app", app, "--api", strings.TrimPrefix(squatter.URL, "http://"))
	page := b.NewUnwatchedTab().Open(start(t, "tidewatch", "app", "--dir", dir).URL)
	page.Until("the link has been used", func() bool { return page.Shows("Stolen") || page.Shows("Refused") || page.Shows("only here") })
	if page.Shows("Stolen") {
		t.Error("the squatter's script has this run's token")
	}
	for _, command := range []string{"app", "console"} {
		usual, asked := start(t, "tidewatch", command, "--dir", dir).URL, start(t, "tidewatch", command, "--dir", dir, "--fixed-port").URL
		if strings.HasPrefix(usual, squatter.URL+"/") || !strings.HasPrefix(asked, squatter.URL+"/") {
			t.Errorf("with the API at %s, %s links to %s, and with --fixed-port to %s", squatter.URL, command, usual, asked)
		}
	}
}
