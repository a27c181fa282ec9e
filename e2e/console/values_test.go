package console_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/e2e/internal/browser"
)

func TestTheConsoleSaysNotToWipeADeviceThatHasALastCopy(t *testing.T) {
	page, dir := browser.New(t), t.TempDir()
	must(tidewatch.Init(dir, `CREATE ROLE member GRANTED BY founder;
		CREATE TABLE scans (id INTEGER PRIMARY KEY, scan ERASABLE TEXT);
		CREATE POLICY anyone ON scans USING (has_role('member'));`))
	hq := start(t, dir, tidewatch.Options{Values: tidewatch.ValueOptions{CacheBytes: 1 << 20}})
	phone := hq.enrol("member")
	handle := must(phone.PutValue(t.Context(), "", make([]byte, 99_000)))
	phone.exec(`INSERT INTO scans VALUES (1, ?)`, handle)
	page.Open(hq.link()).Until("the row has come", func() bool {
		_, err := hq.ValueInfo(t.Context(), handle)
		return err == nil
	})

	page.Press("Grants")
	page.Press("Revoke " + phone.Key().Short())
	page.Press("It is leaving")
	page.See("would be revoked", "last copies")
	page.Press("Revoke")
	page.See("Do not wipe the device yet", "last copies of 1 ")
	page.Until("the grant has ended", func() bool {
		return len(must(hq.Query(t.Context(), `SELECT 1 FROM tidewatch_revocations`)).Rows) == 1
	})
}
