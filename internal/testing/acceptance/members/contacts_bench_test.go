package members_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/node/contacts"
)

// BenchmarkContacts asks a hub that has a contact for each of 40,000 named members, in 600 groups.
func BenchmarkContacts(b *testing.B) {
	const members, groups, atOnce = 40_000, 600, 500
	dir, now := b.TempDir(), time.Now()
	must(tidewatch.Init(dir, examples.FloodGroups))
	db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
	var book contacts.Book
	for first := 0; first < members; first += atOnce {
		grants := make([]tidewatch.Grant, atOnce)
		for i := range grants {
			n := first + i
			grants[i] = tidewatch.Grant{Role: "volunteer", Scope: fmt.Sprint("group ", n*groups/members), Name: fmt.Sprint("Volunteer ", n)}
			grants[i].Key = op.GenerateSigner().Key()
			book.Note(now, grants[i].Key, contacts.Contact{AtMs: now.Add(-time.Duration(n%7200) * time.Second).UnixMilli(), Build: "v1 android/arm64"})
		}
		must(db.Grant(b.Context(), grants...))
	}
	must(0, db.Close())
	must(0, os.WriteFile(filepath.Join(dir, "last-contacts"), book.TakeUnsaved(now), 0o600))
	db = must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
	defer db.Close()

	const joined = `SELECT count(last_contact) FROM tidewatch_grants LEFT JOIN tidewatch_contacts USING (key) WHERE status = 'live'`
	for _, c := range []struct {
		name, sql string
		count     int64
	}{
		{"all", joined, members},
		{"group", joined + ` AND scope = 'group 0'`, members/groups + 1},
		{"own", `SELECT count(*) FROM tidewatch_contacts WHERE key = author()`, 1},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				if count := must(db.Query(b.Context(), c.sql)).Rows[0][0].Int(); count != c.count {
					b.Fatal("the count is", count)
				}
			}
		})
	}
}
