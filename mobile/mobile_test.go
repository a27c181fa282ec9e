package mobile_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/mobile"
)

const pantry = `
CREATE ROLE cook GRANTED BY founder;
CREATE TABLE items (
  kitchen TEXT NOT NULL,
  name    TEXT NOT NULL,
  count   COUNTER NOT NULL DEFAULT 0,
  PRIMARY KEY (kitchen, name)
);
CREATE POLICY stock ON items FOR ALL USING (has_role('cook', kitchen));`

const stock = `SELECT name, count FROM items ORDER BY name`

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func second[T any](_ T, err error) error { return err }

type status struct {
	DB     string
	Addrs  []string
	Peers  []any
	Synced bool
}

func statusOf(r *mobile.Replica) (s status) {
	must(0, json.Unmarshal([]byte(must(r.Status())), &s))
	return s
}

func rowsOf(answer string) string {
	var a struct{ Rows json.RawMessage }
	must(0, json.Unmarshal([]byte(answer), &a))
	return string(a.Rows)
}

// newPair opens a founder, and a cook that has yet to catch up with it.
func newPair(t *testing.T) (laptop, phone *mobile.Replica) {
	t.Parallel()
	laptopDir, phoneDir := t.TempDir(), t.TempDir()
	id := must(mobile.Found(laptopDir, pantry))
	laptop = must(mobile.Open(laptopDir, &mobile.Options{Listen: "127.0.0.1:0", NoDiscovery: true}))
	must(laptop.Grant(must(mobile.DeviceKey(phoneDir)), "cook", "home"))
	phone = must(mobile.Open(phoneDir, &mobile.Options{Database: id, Peers: statusOf(laptop).Addrs[0], NoDiscovery: true}))
	t.Cleanup(func() { must(0, errors.Join(phone.Close(), laptop.Close())) })
	return laptop, phone
}

// A screen has the rows that a live query has shown, and errors' codes.
type screen chan string

// A painter is a listener that passes on the rows whenever they differ.
type painter struct {
	screen screen
	shown  string
}

func (p *painter) OnRows(answer string) {
	if rows := rowsOf(answer); rows != p.shown {
		p.shown = rows
		p.screen <- rows
	}
}

func (p *painter) OnError(code, _ string) { p.screen <- code }

func watch(r *mobile.Replica, query string) (screen, *mobile.Subscription) {
	s := make(screen, 16)
	return s, must(r.Subscribe(query, "", &painter{screen: s}))
}

func (s screen) shows(t *testing.T, want string) {
	t.Helper()
	select {
	case got := <-s:
		if got != want {
			t.Fatalf("%s, want %s", got, want)
		}
	case <-time.After(time.Minute):
		t.Fatalf("never heard %s", want)
	}
}

func TestLiveQueryLastsThroughAPause(t *testing.T) {
	laptop, phone := newPair(t)
	onPhone, _ := watch(phone, stock)
	onPhone.shows(t, `[]`)
	must(laptop.Execute(`INSERT INTO items VALUES ('home', ?, ?)`, `["eggs", 12]`))
	onPhone.shows(t, `[["eggs",12]]`)

	must(0, phone.Pause())
	onLaptop, _ := watch(laptop, stock)
	onLaptop.shows(t, `[["eggs",12]]`)
	must(laptop.Execute(`UPDATE items SET count = count - 3`, ""))
	onLaptop.shows(t, `[["eggs",9]]`)
	must(phone.Execute(`UPDATE items SET count = count - :n`, `{"n": 2}`))
	onPhone.shows(t, `[["eggs",10]]`)
	if s := statusOf(phone); len(s.Addrs) > 0 {
		t.Errorf("paused, and listening on %v", s.Addrs)
	}

	must(0, phone.Resume())
	onPhone.shows(t, `[["eggs",7]]`)
	onLaptop.shows(t, `[["eggs",7]]`)
	must(0, phone.Close())
	onPhone.shows(t, "closed")
}

func TestTransactionAndRevocation(t *testing.T) {
	laptop, phone := newPair(t)
	must(0, phone.AwaitReady(60_000))
	onLaptop, _ := watch(laptop, stock)
	onLaptop.shows(t, `[]`)
	stolen := time.Now().Add(-time.Minute)

	tx := must(phone.Begin())
	must(tx.Execute(`INSERT INTO items VALUES ('home', 'jam', 1)`, ""))
	tx.Rollback()
	tx = must(phone.Begin())
	must(tx.Execute(`INSERT INTO items VALUES ('home', 'eggs', ?)`, `[9007199254740993]`))
	must(tx.Execute(`INSERT INTO items VALUES ('home', 'tea', 1)`, ""))
	const both = `[["eggs",9007199254740993],["tea",1]]`
	if inside, outside := rowsOf(must(tx.Query(stock, ""))), rowsOf(must(phone.Query(stock, ""))); inside != both || outside != `[]` {
		t.Errorf("%s inside the transaction, and %s outside", inside, outside)
	}
	if result := must(tx.Commit()); len(result.Op) != 64 || result.RowsAffected != 2 {
		t.Errorf("%+v", result)
	}
	onLaptop.shows(t, both)
	must(laptop.Revoke(phone.Key(), stolen.UnixMilli()))
	onLaptop.shows(t, `[]`)
}

// A chef has revoked a cook, unaware of a write that only the founder holds.
func TestARefusedRevocationCanLeaveOutCancelledWork(t *testing.T) {
	ctx, dir := t.Context(), t.TempDir()
	id := must(tidewatch.Init(dir, strings.Replace(pantry, "cook GRANTED BY founder", "chef GRANTED BY founder; CREATE ROLE cook GRANTED BY chef", 1)))
	open := func(dir string) *tidewatch.DB {
		db := must(tidewatch.Open(dir, tidewatch.Options{DB: id, Offline: true, NoDiscovery: true}))
		t.Cleanup(func() { db.Close() })
		return db
	}
	carry := func(from, to *tidewatch.DB) {
		var file bytes.Buffer
		must(0, from.Export(ctx, &file, tidewatch.Holdings{}))
		must(to.Import(ctx, &file, 0, nil))
	}
	founder, chef, cook := open(dir), open(t.TempDir()), open(t.TempDir())
	must(founder.Grant(ctx, tidewatch.Grant{Key: chef.Key(), Role: "chef", Scope: "home"}))
	must(founder.Grant(ctx, tidewatch.Grant{Key: cook.Key(), Role: "cook", Scope: "home"}))
	carry(founder, chef)
	carry(founder, cook)
	must(cook.Exec(ctx, `INSERT INTO items VALUES ('home', 'jam', 1)`))
	carry(cook, founder)
	first := must(chef.Revoke(ctx, tidewatch.Revocation{Key: cook.Key(), KeepAll: true})).Op.String()
	carry(chef, founder)
	must(0, founder.Close())

	laptop := must(mobile.Open(dir, &mobile.Options{NoDiscovery: true, Stale: true}))
	defer laptop.Close()
	if _, err := laptop.RevokeKeepingAll(cook.Key().String()); err == nil || !strings.Contains(err.Error(), "keep_live") {
		t.Fatalf("the default cut gives %v", err)
	}
	must(laptop.RevokeKeepingLive(cook.Key().String()))
	must(laptop.Call("DELETE", "/v1/revocations/"+first, ""))
	if rows := rowsOf(must(laptop.Query(stock, ""))); rows != `[]` {
		t.Errorf("the cancelled work has come back: %s", rows)
	}
}

// A cook has a grant in each of two kitchens, and the chef's phone follows one of them.
func TestAPhoneThatLacksAGroupRevokesOnlyPartially(t *testing.T) {
	const kitchens = `
		CREATE ROLE chef GRANTED BY founder;
		CREATE ROLE cook GRANTED BY chef ALLOWANCE 1 MB;
		CREATE TABLE items (kitchen TEXT, name TEXT, count COUNTER, PRIMARY KEY (kitchen, name)) PARTITION BY (kitchen);
		CREATE POLICY stock ON items USING (has_role('cook', kitchen));`
	for name, c := range map[string]struct {
		ago  time.Duration
		want string
	}{
		"with the present time, the work stays":     {0, `[["jam",1]]`},
		"with an earlier time, the later work goes": {time.Hour, `[]`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			id := must(mobile.Found(dir, kitchens))
			open := func(dir string, options mobile.Options) *mobile.Replica {
				options.Database, options.Listen, options.NoDiscovery = id, "127.0.0.1:0", true
				r := must(mobile.Open(dir, &options))
				t.Cleanup(func() { r.Close() })
				return r
			}
			laptop := open(dir, mobile.Options{})
			chefDir, cookDir := t.TempDir(), t.TempDir()
			must(laptop.Grant(must(mobile.DeviceKey(chefDir)), "chef", "*"))
			for _, kitchen := range []string{"home", "work"} {
				must(laptop.Grant(must(mobile.DeviceKey(cookDir)), "cook", kitchen))
			}
			hub := statusOf(laptop).Addrs[0]
			cook, chef := open(cookDir, mobile.Options{Peers: hub}), open(chefDir, mobile.Options{Peers: hub, Follow: "home"})
			must(0, cook.AwaitReady(60_000))
			must(0, chef.AwaitReady(60_000))
			must(cook.Execute(`INSERT INTO items VALUES ('home', 'jam', 1)`, ""))
			awaitRows(t, chef, stock, `[["jam",1]]`)
			for deadline := time.Now().Add(time.Minute); !statusOf(chef).Synced; time.Sleep(20 * time.Millisecond) {
				if time.Now().After(deadline) { // A row can show before its group counts as fetched.
					t.Fatal("the chef is not synced")
				}
			}

			if _, err := chef.RevokePartially(cook.Key(), 0); err == nil || !strings.HasPrefix(err.Error(), "bad_request: ") {
				t.Fatalf("a revocation with no cut gives %v", err)
			}
			since := time.Now().Add(-c.ago).UnixMilli()
			if _, err := chef.Revoke(cook.Key(), since); err == nil || !strings.HasPrefix(err.Error(), "forbidden: ") {
				t.Fatalf("a whole revocation gives %v", err)
			}
			if result := must(chef.RevokePartially(cook.Key(), since)); !strings.Contains(result.Warning, `"work"`) {
				t.Errorf("the warning is %q", result.Warning)
			}
			grants := `SELECT scope, status FROM tidewatch_grants WHERE key = '` + cook.Key() + `' ORDER BY scope`
			awaitRows(t, laptop, grants, `[["home","revoked"],["work","revoked"]]`)
			if got := rowsOf(must(chef.Query(stock, ""))); got != c.want {
				t.Errorf("%s, want %s", got, c.want)
			}
		})
	}
}

// awaitRows waits until a query gives some rows.
func awaitRows(t *testing.T, r *mobile.Replica, query, want string) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		got := rowsOf(must(r.Query(query, "")))
		if got == want {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("%s, want %s", got, want)
		}
	}
}

func TestJoinByTicket(t *testing.T) {
	laptop, _ := newPair(t)
	ticket := must(laptop.Invite("cook", "work"))
	tablet := must(mobile.Open(t.TempDir(), &mobile.Options{Database: must(mobile.DatabaseOf(ticket)), NoDiscovery: true}))
	defer tablet.Close()
	onTablet, _ := watch(tablet, stock)
	must(0, tablet.Join(ticket, 60_000))
	onTablet.shows(t, `[]`)
	must(laptop.Execute(`INSERT INTO items VALUES ('work', 'tea', 1)`, ""))
	onTablet.shows(t, `[["tea",1]]`)
	must(tablet.Execute(`DELETE FROM items`, ""))
}

func TestCancelledSubscriptionIsSilent(t *testing.T) {
	laptop, _ := newPair(t)
	cancelled, subscription := watch(laptop, stock)
	cancelled.shows(t, `[]`)
	subscription.Cancel()
	must(laptop.Execute(`INSERT INTO items VALUES ('home', 'tea', 1)`, ""))
	later, _ := watch(laptop, stock)
	later.shows(t, `[["tea",1]]`)
	if len(cancelled) > 0 {
		t.Errorf("heard %s", <-cancelled)
	}
}

func TestErrorsBeginWithTheirCode(t *testing.T) {
	_, phone := newPair(t)
	must(0, phone.AwaitReady(60_000))
	for _, c := range []struct {
		code string
		err  error
	}{
		{"forbidden", second(phone.Execute(`INSERT INTO items VALUES ('work', 'tea', 1)`, ""))},
		{"syntax", second(phone.Query(`SELEC 1`, ""))},
		{"bad_request", second(phone.Query(`SELECT ?`, `[[1]]`))},
		{"bad_request", second(phone.Grant("nobody", "cook", "home"))},
		{"bad_request", second(phone.Subscribe(stock, "", nil))},
		{"not_found", second(mobile.Open(t.TempDir(), nil))},
	} {
		if c.err == nil || !strings.HasPrefix(c.err.Error(), c.code+": ") {
			t.Errorf("%v, want %s", c.err, c.code)
		}
	}
	broken, _ := watch(phone, `SELEC 1`)
	broken.shows(t, "syntax")
}

func TestAddedPeerIsDialledAfterARestart(t *testing.T) {
	laptop, _ := newPair(t)
	dir := t.TempDir()
	must(laptop.Grant(must(mobile.DeviceKey(dir)), "cook", "home"))
	options := &mobile.Options{Database: statusOf(laptop).DB, NoDiscovery: true}
	for i, want := range []string{`[["jam",1]]`, `[["tea",1]]`} {
		must(laptop.Execute(`DELETE FROM items`, ""))
		must(laptop.Execute(`INSERT INTO items VALUES ('home', ?, 1)`, `["`+want[3:6]+`"]`))
		tablet := must(mobile.Open(dir, options))
		if i == 0 {
			if err := tablet.AddPeer("nowhere"); err == nil || !strings.HasPrefix(err.Error(), "bad_request") {
				t.Errorf("a bad address: %v", err)
			}
			must(0, tablet.AddPeer(statusOf(laptop).Addrs[0]))
		}
		onTablet, _ := watch(tablet, stock)
		onTablet.shows(t, want)
		must(0, tablet.Close())
	}
}

func TestARestartedPhoneWorksWhileItCatchesUp(t *testing.T) {
	laptop, _ := newPair(t)
	dir := t.TempDir()
	must(laptop.Grant(must(mobile.DeviceKey(dir)), "cook", "home"))
	options := &mobile.Options{Database: statusOf(laptop).DB, Peers: statusOf(laptop).Addrs[0], NoDiscovery: true, Stale: true}
	phone := must(mobile.Open(dir, options))
	must(0, phone.AwaitReady(60_000))
	must(phone.Execute(`INSERT INTO items VALUES ('home', 'tea', 1)`, ""))
	must(0, phone.Close())
	must(0, laptop.Pause())

	phone = must(mobile.Open(dir, options))
	defer phone.Close()
	if answer := must(phone.Query(stock, "")); rowsOf(answer) != `[["tea",1]]` || !strings.Contains(answer, `"synced":false`) {
		t.Errorf("just after a restart, the answer is %s", answer)
	}
	must(0, laptop.Resume())
	must(phone.Execute(`UPDATE items SET count = count + 1`, ""))
	must(0, phone.AwaitReady(60_000))
	if got := rowsOf(must(phone.Query(stock, ""))); got != `[["tea",2]]` {
		t.Errorf("after the write: %s", got)
	}
}

func TestAStaleQueryWaitsForItsTable(t *testing.T) {
	laptop, _ := newPair(t)
	dir := t.TempDir()
	must(laptop.Grant(must(mobile.DeviceKey(dir)), "cook", "home"))
	options := &mobile.Options{Database: statusOf(laptop).DB, Peers: statusOf(laptop).Addrs[0], NoDiscovery: true, Stale: true}
	phone := must(mobile.Open(dir, options))
	must(0, errors.Join(phone.AwaitReady(60_000), phone.Close(), laptop.Pause()))
	must(laptop.Execute(`CREATE TABLE later (id INTEGER PRIMARY KEY)`, ""))

	options.Copied = true // So it is catching up for as long as the laptop is away.
	phone = must(mobile.Open(dir, options))
	defer phone.Close()
	onPhone, _ := watch(phone, `SELECT count(*) FROM later`)
	for query, code := range map[string]string{`SELECT * FROM later`: "catching_up: ", `SELECT price FROM items`: "catching_up: ", `SELEC 1`: "syntax: "} {
		if _, err := phone.Query(query, ""); err == nil || !strings.HasPrefix(err.Error(), code) {
			t.Errorf("%s gave %v, want %s", query, err, code)
		}
	}
	must(0, laptop.Resume())
	onPhone.shows(t, `[[0]]`)
}
