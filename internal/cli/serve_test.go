package cli

import (
	"net/http/httptest"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/cli/client"
)

// A page sends its token to whoever has the port once serve has stopped. So that token must not work in the next run.
func TestAPagesTokenEndsWithTheRunOnAFixedPort(t *testing.T) {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	_, err := tidewatch.Init(dir, examples.Flood)
	check(err)
	db, err := tidewatch.Open(dir, tidewatch.Options{Offline: true})
	check(err)
	defer db.Close()
	const lasting = "the lasting token"
	run := func() (addr string) {
		config, err := (&serveFlags{api: "127.0.0.1:7401"}).apiConfig(dir)
		check(err)
		config.Token = lasting
		server := httptest.NewServer(api.New(db, config))
		t.Cleanup(server.Close)
		return strings.TrimPrefix(server.URL, "http://")
	}
	first := run()
	code, err := client.Post[api.Login](t.Context(), client.New(first, lasting), "/v1/logins", client.Object{})
	check(err)
	page, err := client.Post[struct{ Token string }](t.Context(), client.New(first, ""), "/login", code)
	check(err)
	if _, err := client.New(run(), page.Token).Status(t.Context()); err == nil {
		t.Error("the token that a page would send to a stranger works after a restart")
	}
}
