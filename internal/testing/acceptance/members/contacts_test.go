package members_test

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

// contactOf gives some columns of a device's row of tidewatch_contacts, joined to its grants as a user would.
func contactOf(t *testing.T, db *tidewatch.DB, key tidewatch.Key, columns string) string {
	sql := `SELECT DISTINCT ` + columns + ` FROM tidewatch_grants LEFT JOIN tidewatch_contacts USING (key) WHERE key = ?`
	return fmt.Sprint(must(db.Read(t.Context(), tidewatch.Query{SQL: sql, Args: []any{key}, Stale: true})).Rows)
}

const minutesSilent = `(unixepoch() - last_contact / 1000 + 30) / 60`

func wantContact(t *testing.T, db *tidewatch.DB, key tidewatch.Key, columns, want string) {
	t.Helper()
	if got := contactOf(t, db, key, columns); got != want {
		t.Fatalf("%s is %s, want %s", columns, got, want)
	}
}

func awaitContact(t *testing.T, db *tidewatch.DB, key tidewatch.Key, columns, want string) {
	t.Helper()
	acceptance.Eventually(t, columns+" is "+want, func() bool { return contactOf(t, db, key, columns) == want })
}

func TestAHubRemembersAPhoneThatHasLeft(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		if !fakeclock.IsOn() {
			t.Skip("it waits for an hour")
		}
		c := acceptance.NewCounty(t)
		phone, _ := c.Enrol("volunteer", "north")
		absent := must(tidewatch.DeviceKey(t.TempDir()))
		c.Grant(absent, "volunteer", "north")
		wantContact(t, c.Hub, absent, `last_contact, last_write`, `[[NULL NULL]]`)
		wantContact(t, c.Hub, phone.Key(), `last_write`, `[[NULL]]`)

		acceptance.Spread(c, must(phone.Exec(t.Context(), `INSERT INTO reports (org, shelter) VALUES ('north', 'gym')`)), c.Hub)
		must(acceptance.AddTask(t, c.Hub, "south", "elsewhere")) // The phone is not behind for another group's work.
		time.Sleep(10 * time.Minute)
		wantContact(t, c.Hub, phone.Key(), minutesSilent+`, behind, unsent, seen_by, (unixepoch() - last_write / 1000) / 60`, `[[0 0 0 NULL 10]]`)
		position := must(c.Hub.Status()).Position

		must(0, phone.Close())
		time.Sleep(time.Hour)
		columns, want := minutesSilent+`, build LIKE '% `+runtime.GOOS+`/%'`, `[[60 1]]`
		wantContact(t, c.Hub, phone.Key(), columns, want)
		killed := filepath.Join(t.TempDir(), "killed")
		must(0, acceptance.CopyUnnoticed(killed, c.Dir))
		must(0, c.Hub.Close())
		hub := c.Open(killed, tidewatch.Options{Offline: true})
		wantContact(t, hub, phone.Key(), columns, want)
		if got := must(hub.Status()).Position; got != position {
			t.Errorf("the log has grown from %d to %d", position, got)
		}

		must(0, hub.Close())
		must(0, os.WriteFile(filepath.Join(killed, "last-contacts"), []byte("spoilt"), 0o600))
		wantContact(t, c.Open(killed, tidewatch.Options{Offline: true}), phone.Key(), `last_contact, last_write NOTNULL`, `[[NULL 1]]`)
	})
}

func TestAHubRemembersHowFarBehindAPhoneWas(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		c := acceptance.NewCounty(t)
		phone, dir := c.Enrol("volunteer", "north")
		must(0, phone.Close())
		for i := range 300 {
			must(c.Hub.Exec(t.Context(), `INSERT INTO tasks (org, id, title, shelter_org, shelter) VALUES ('north', ?, hex(randomblob(50)), 'north', 'gym')`, i))
		}
		phone = c.Open(dir, tidewatch.Options{Peers: []string{acceptance.SlowLink(t, must(c.Hub.Status()).Addrs[0], 3000)}})
		awaitContact(t, c.Hub, phone.Key(), `behind BETWEEN 100 AND 310`, `[[1]]`)
		if peers := must(c.Hub.Status()).Peers; peers[0].Lacks == 0 {
			t.Errorf("the status has %+v", peers)
		}
		must(0, phone.Close())
		acceptance.Eventually(t, "the link has ended", func() bool { return len(must(c.Hub.Status()).Peers) == 0 })
		wantContact(t, c.Hub, phone.Key(), `behind BETWEEN 100 AND 310`, `[[1]]`)
	})
}

func TestAHubShowsOtherHubsMembersAsTheirWord(t *testing.T) {
	c := acceptance.NewCounty(t)
	hq, _ := c.Enrol("steward", "*")
	far, _ := c.Enrol("steward", "*")
	phone, _ := c.Enrol("volunteer", "north")
	acceptance.Eventually(t, "the hubs know the phone", func() bool {
		return contactOf(t, hq, phone.Key(), `1`) == `[[1]]` && contactOf(t, far, phone.Key(), `1`) == `[[1]]`
	})
	wantContact(t, hq, phone.Key(), `last_contact`, `[[NULL]]`)
	gather := func(db *tidewatch.DB) []tidewatch.AskedHub { return must(db.GatherContacts(t.Context())).Hubs }
	if asked := gather(hq); len(asked) != 1 || asked[0] != (tidewatch.AskedHub{Key: c.Hub.Key()}) {
		t.Fatalf("it has asked %v", asked)
	}
	wantContact(t, hq, phone.Key(), minutesSilent+`, seen_by = '`+c.Hub.Key().String()+`'`, `[[0 1]]`)
	if asked := gather(phone); len(asked) != 0 {
		t.Errorf("a phone has asked %v", asked)
	}

	// A hub that is down is named, and what it has said stays. A hub's word goes with its grant.
	dir := t.TempDir()
	acceptance.Spread(c, c.Grant(must(tidewatch.DeviceKey(dir)), "volunteer", "south"), far, hq)
	southerner := c.Open(dir, tidewatch.Options{Peers: must(far.Status()).Addrs})
	awaitContact(t, far, southerner.Key(), `last_contact NOTNULL`, `[[1]]`)
	must(0, hq.AddPeer(must(far.Status()).Addrs[0]))
	acceptance.Eventually(t, "both hubs answer", func() bool { return len(gather(hq)) == 2 })
	must(0, far.Close())
	if asked := fmt.Sprint(gather(hq)); strings.Count(asked, "cannot be reached") != 1 {
		t.Errorf("it has asked %s", asked)
	}
	wantContact(t, hq, southerner.Key(), `seen_by = '`+far.Key().String()+`'`, `[[1]]`)
	acceptance.Spread(c, must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: far.Key(), KeepNone: true})), hq)
	awaitContact(t, hq, southerner.Key(), `last_contact`, `[[NULL]]`)
}

func TestOnlyAQueryReadsContacts(t *testing.T) {
	db := acceptance.Found(t, `CREATE TABLE t (a); CREATE VIEW quiet AS SELECT key FROM tidewatch_contacts WHERE last_write NOTNULL`)
	acceptance.Play(t, db, `
		INSERT INTO t VALUES (1)
		SELECT count(*) FROM quiet WHERE key = lower(author()) => [[1]]
		SELECT count(*) FROM tidewatch_contacts WHERE key IN ('x', 7, NULL, upper(author())) => [[0]]
		SELECT count(*) FROM tidewatch_contacts WHERE key = upper(author()) COLLATE NOCASE => [[1]]
		SELECT count(*) FROM tidewatch_contacts, (SELECT count(*) FROM tidewatch_conflicts) WHERE last_contact NOTNULL => [[1]]
		INSERT INTO t SELECT last_contact FROM tidewatch_contacts => !only a query outside a transaction
		DELETE FROM tidewatch_contacts => !tidewatch_contacts`)
}

// The phone has made 40 writes while it was offline, and its link takes seconds to carry the first of them.
func TestUnsentIsWhatThePhoneHasWritten(t *testing.T) {
	fakeclock.Run(t, "on a slow link", func(t *testing.T) {
		c := acceptance.NewCounty(t)
		phone, dir := c.Enrol("volunteer", "north")
		must(0, phone.Close())
		phone = c.Open(dir, tidewatch.Options{Offline: true})
		for range 40 {
			must(phone.Exec(t.Context(), `REPLACE INTO reports (org, shelter) VALUES ('north', 'gym')`))
		}
		must(0, phone.Close())
		phone = c.Open(dir, tidewatch.Options{})
		must(0, c.Hub.AddPeer(acceptance.SlowLink(t, must(phone.Status()).Addrs[0], 1000)))
		awaitContact(t, c.Hub, phone.Key(), `unsent >= 40`, `[[1]]`)
		wantContact(t, c.Hub, phone.Key(), `unsent`, `[[40]]`)
	})
}
