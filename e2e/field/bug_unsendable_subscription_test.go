package field_test

import (
	"os"
	"path/filepath"
	"testing"

	"tidewatch.example/tidewatch/e2e/internal/browser"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// goodAndBad opens a live query together with the fates from a position that is no number.
const goodAndBad = `<!doctype html><body><script type="module">
	import { signIn } from "/tidewatch.js";
	const db = await signIn();
	const good = db.subscribe("SELECT 1").next();
	db.fates(NaN).next().catch(() => {});
	document.body.textContent = "The query " + await good.then(() => "answered", (error) => "failed: " + error.message);
</script>`

func TestBugASubscriptionThatCannotBeSentEndsOthers(t *testing.T) {
	knownbug.Expect(t, "unsendable-subscription-ends-others")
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
