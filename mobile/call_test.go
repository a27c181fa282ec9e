package mobile_test

import (
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch/mobile"
)

type lines chan string

func (l lines) OnLine(line string)         { l <- line }
func (l lines) OnEnd(code, message string) { l <- "end " + code }

func TestCallReachesTheWholeAPI(t *testing.T) {
	dir, app := t.TempDir(), t.TempDir()
	must(mobile.Found(dir, "CREATE TABLE notes (id TEXT PRIMARY KEY);"))
	r := must(mobile.Open(dir, &mobile.Options{Paused: true}))
	defer r.Close()
	heard := make(lines, 10)
	defer must(r.Stream("GET", "/v1/changes?after=1", "", heard)).Cancel()

	op := must(r.Execute("INSERT INTO notes VALUES ('a')", "")).Op
	if line := <-heard; !strings.Contains(line, op) {
		t.Errorf("heard %s", line)
	}
	if answer := must(r.Call("GET", `/v1/history?table=notes&row=["a"]`, "")); !strings.Contains(answer, op) {
		t.Errorf("the history is %s", answer)
	}
	if _, err := r.Call("POST", "/v1/query", `{"sql": "SELEC"}`); err == nil || !strings.HasPrefix(err.Error(), "syntax: ") {
		t.Errorf("a bad query: %v", err)
	}
	must(r.Stream("GET", "/v1/nothing", "", heard))
	if line := <-heard; line != "end not_found" {
		t.Errorf("heard %s", line)
	}

	must(0, os.WriteFile(app+"/index.html", []byte("hello"), 0o600))
	page := must(http.Get(must(r.ServeApp(app))))
	defer page.Body.Close()
	if text := must(io.ReadAll(page.Body)); string(text) != "hello" {
		t.Errorf("the app is %q", text)
	}
}

func TestAnExportComesAsBytesAndNeverAsText(t *testing.T) {
	dir := t.TempDir()
	must(mobile.Found(dir, "CREATE TABLE notes (id TEXT PRIMARY KEY);"))
	r := must(mobile.Open(dir, &mobile.Options{Paused: true}))
	defer r.Close()
	if _, err := r.Call("POST", "/v1/export", ""); err == nil || !strings.Contains(err.Error(), "CallBytes") {
		t.Errorf("an export as text: %v", err)
	}
	file := must(r.CallBytes("POST", "/v1/export", nil))
	if report := string(must(r.CallBytes("POST", "/v1/import", file))); !strings.Contains(report, `"known":1`) {
		t.Errorf("its import says %s", report)
	}
}

func TestAWritesWarningReachesTheApp(t *testing.T) {
	dir := t.TempDir()
	must(mobile.Found(dir, "CREATE TABLE stock (id TEXT PRIMARY KEY, name TEXT, n COUNTER);"))
	r := must(mobile.Open(dir, &mobile.Options{Paused: true}))
	defer r.Close()
	must(r.Execute("INSERT INTO stock VALUES ('a', 'cots', 4)", ""))
	if must(r.Execute("REPLACE INTO stock VALUES ('a', 'beds', 4)", "")).Warning == "" {
		t.Error("a count that was saved back has no warning")
	}
}

func TestTheImportOfHalfABackupFails(t *testing.T) {
	dir := t.TempDir()
	id := must(mobile.Found(dir, "CREATE TABLE notes (id TEXT PRIMARY KEY);"))
	source := must(mobile.Open(dir, &mobile.Options{Paused: true}))
	defer source.Close()
	for range 20 {
		must(source.Execute("INSERT INTO notes VALUES (hex(randomblob(100)))", ""))
	}
	file := must(source.CallBytes("POST", "/v1/export", nil))
	r := must(mobile.Open(t.TempDir(), &mobile.Options{Database: id, Paused: true}))
	defer r.Close()
	answer, err := r.CallBytes("POST", "/v1/import", file[:len(file)/2])
	if err == nil || !strings.HasPrefix(err.Error(), "bad_request: ") || !strings.Contains(err.Error(), "is saved") {
		t.Errorf("the import gave the error %v, and %s", err, answer)
	}
}

func TestAStreamOfChangesLastsThroughARepair(t *testing.T) {
	laptop, _ := newPair(t)
	dir := t.TempDir()
	must(laptop.Grant(must(mobile.DeviceKey(dir)), "cook", "home"))
	const stockUp = "INSERT INTO items VALUES ('home', hex(randomblob(100)), 1)"
	for range 40 {
		must(laptop.Execute(stockUp, ""))
	}
	phone := must(mobile.Open(dir, &mobile.Options{Database: statusOf(laptop).DB, Peers: statusOf(laptop).Addrs[0], NoDiscovery: true}))
	defer phone.Close()
	must(0, phone.AwaitReady(60_000))
	heard := make(lines, 1000)
	defer must(phone.Stream("GET", "/v1/changes?after=0", "", heard)).Cancel()
	hearsAWrite := func() {
		op := must(laptop.Execute(stockUp, "")).Op
		for line := <-heard; !strings.Contains(line, op); line = <-heard {
			if strings.HasPrefix(line, "end") {
				t.Fatalf("heard %q", line)
			}
		}
	}
	hearsAWrite()

	log := must(os.OpenFile(dir+"/ops.log", os.O_WRONLY, 0))
	must(log.WriteAt([]byte("damage"), 5000))
	must(0, log.Close())
	t.Log(phone.Call("POST", "/v1/verify", ""))
	hearsAWrite()
}

// A gauge is a listener that passes on whether each answer is synced.
type gauge chan bool

func (g gauge) OnRows(answer string) { g <- strings.Contains(answer, `"synced":true`) }
func (g gauge) OnError(_, _ string)  { close(g) }

func TestALiveQueryIsNotSyncedWhileARepairWaits(t *testing.T) {
	laptop, _ := newPair(t)
	dir := t.TempDir()
	must(laptop.Grant(must(mobile.DeviceKey(dir)), "cook", "home"))
	for range 40 {
		must(laptop.Execute("INSERT INTO items VALUES ('home', hex(randomblob(100)), 1)", ""))
	}
	phone := must(mobile.Open(dir, &mobile.Options{Database: statusOf(laptop).DB, Peers: statusOf(laptop).Addrs[0], NoDiscovery: true}))
	defer phone.Close()
	heard := make(gauge, 1000)
	defer must(phone.Subscribe("SELECT count(*) FROM items", "", heard)).Cancel()
	await := func(want bool) {
		for timeout := time.After(time.Minute); ; {
			select {
			case isSynced, isOpen := <-heard:
				if !isOpen {
					t.Fatal("the subscription has ended")
				} else if isSynced == want {
					return
				}
			case <-timeout:
				t.Fatalf("the listener has not heard that synced is %t", want)
			}
		}
	}
	await(true)
	log := must(os.OpenFile(dir+"/ops.log", os.O_WRONLY, 0))
	must(log.WriteAt([]byte("damage"), 5000))
	must(0, errors.Join(log.Close(), laptop.Pause()))
	t.Log(phone.Call("POST", "/v1/verify", ""))
	await(false)
}
