//go:build linux

package browser_test

import "testing"

// No call reports a wait, so the test looks for it in the browser's files.
func TestABrowserNotesItsSitesTimeWhileAValueWaits(t *testing.T) {
	l := newLaptop(t)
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
