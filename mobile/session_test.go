package mobile

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
)

func check[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// rolledBack returns a phone's folder from before a write, the options that link it to a laptop, and the session that has made the write.
func rolledBack(t *testing.T, write func(*Replica)) (snapshot string, options Options, session string) {
	t.Parallel()
	laptopDir, dir, snapshot := t.TempDir(), t.TempDir(), t.TempDir()
	id := check(Found(laptopDir, `CREATE ROLE cook GRANTED BY founder; CREATE TABLE items (name TEXT PRIMARY KEY); CREATE POLICY p ON items USING (has_role('cook'));`))
	laptop := check(Open(laptopDir, &Options{Listen: "127.0.0.1:0", NoDiscovery: true}))
	t.Cleanup(func() { laptop.Close() })
	check(laptop.Grant(check(DeviceKey(dir)), "cook", "*"))
	options = Options{Database: id, Peers: check(laptop.db.Status()).Addrs[0], NoDiscovery: true}
	phone := check(Open(dir, &options))
	check(0, errors.Join(phone.AwaitReady(60_000), phone.Close(), acceptance.CopyUnnoticed(snapshot, dir)))
	phone = check(Open(dir, &Options{Paused: true}))
	write(phone)
	check(0, phone.Close())
	return snapshot, options, phone.Session()
}

func addTea(r *Replica) { check(r.Execute(`INSERT INTO items VALUES ('tea')`, "")) }

func TestAPhonesSessionFindsOutADiskThatHasGoneBack(t *testing.T) {
	for name, write := range map[string]func(*Replica){
		"a statement": addTea,
		"a call": func(r *Replica) {
			check(r.Call("POST", "/v1/execute", `{"statements": [{"sql": "INSERT INTO items VALUES ('tea')"}]}`))
		},
	} {
		t.Run(name, func(t *testing.T) {
			snapshot, _, session := rolledBack(t, write)
			phone := check(Open(snapshot, &Options{Paused: true, Session: session}))
			defer phone.Close()
			for _, want := range []string{"catching_up", "lost_write"} {
				if _, err := phone.Query(`SELECT * FROM items`, ""); err == nil || !strings.HasPrefix(err.Error(), want) {
					t.Fatalf("the query gives %v, want %s", err, want)
				}
				check(phone.Call("POST", "/v1/accept-old-disk", ""))
			}
			check(phone.Query(`SELECT * FROM items`, ""))
		})
	}
}

type answers chan string

func (a answers) OnRows(answer string)   { a <- answer }
func (a answers) OnError(code, _ string) { a <- code }

func (a answers) await(t *testing.T, text string) {
	t.Helper()
	for heard := ""; !strings.Contains(heard, text); {
		select {
		case heard = <-a:
		case <-time.After(time.Minute):
			t.Fatalf("the listener never hears %s", text)
		}
	}
}

func TestALiveQueryIsNotSyncedWhileTheReplicaDoesNotAnswer(t *testing.T) {
	snapshot, options, session := rolledBack(t, addTea)
	phone, heard := check(Open(snapshot, &options)), make(answers, 64)
	defer phone.Close()
	check(phone.Subscribe(`SELECT * FROM items`, "", heard))
	heard.await(t, `"synced":true`)

	token := new(tidewatch.SessionToken) // Another client shows that the disk is old.
	check(0, token.UnmarshalText([]byte(session)))
	acceptance.WantCode(t, tidewatch.ErrCatchingUp, phone.db.CheckSession(tidewatch.WithSession(t.Context(), token)))
	heard.await(t, `"synced":false`)
	check(0, phone.db.AcceptOldDisk(t.Context()))
	addTea(phone)
	heard.await(t, "tea")
}
