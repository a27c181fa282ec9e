//go:build linux

package browser_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch"
)

func TestABrowserReadsAConfidentialValueOnlyWhileItHasTheRole(t *testing.T) {
	l := newLaptop(t)
	l.exec("ALTER TABLE reports ADD COLUMN advice ERASABLE TEXT FOR coordinator")
	handle := must(l.PutValueFor(t.Context(), "north", "coordinator", []byte("insulin")))
	l.exec("INSERT INTO reports (org, shelter, advice) VALUES ('north', 'gym', ?)", handle)
	p := l.enrol("websocket")
	read := fmt.Sprintf(`db.getValue(%q).then((blob) => blob.text(), (failure) => failure.code)`, handle)
	p.await("forbidden", read)

	key := must(l.Query(t.Context(), `SELECT key FROM tidewatch_grants WHERE role = 'volunteer'`)).Rows[0][0].Text()
	browser := must(tidewatch.ParseKey(key))
	must(l.Grant(t.Context(), tidewatch.Grant{Key: browser, Role: "coordinator", Scope: "north"}))
	p.await("insulin", read)
	must(l.Revoke(t.Context(), tidewatch.Revocation{Key: browser, Role: "coordinator", KeepAll: true}))
	p.await("forbidden", read)
}
