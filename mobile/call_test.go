package mobile_test

import (
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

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
