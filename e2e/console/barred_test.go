package console_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/e2e/internal/browser"
)

func TestAWriteThatAPolicyChangeCancelledIsMadeAfterAll(t *testing.T) {
	page := browser.New(t)
	hq := found(t, cotsSchema)
	vera := serve(t, t.TempDir(), tidewatch.Options{DB: must(hq.Status()).DB, Offline: true})
	must(hq.Grant(t.Context(), tidewatch.Grant{Key: vera.Key(), Role: "member", Scope: "*"}))
	carry(hq, vera)
	vera.exec(addCots)
	hq.exec(`DROP POLICY members ON supplies`)
	carry(vera, hq)
	page.Open(hq.link()).Press("Conflicts")
	page.See("barred", "a change of the policies")
	page.Press("Make it after all")
	page.Press("Apply")
	page.See("There are no conflicts.")
	hq.wantRows(`SELECT * FROM supplies`, `[["cots" 40 "hall" "wet"]]`)
}
