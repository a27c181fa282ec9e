package mobile_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/mobile"
)

// ServeApp serves its folder to anyone who can reach loopback, which on a phone is every other app, and needs no token.
func TestServeAppKeepsTheKeyToItself(t *testing.T) {
	for name, test := range map[string]struct{ app, keyURL string }{
		"a folder of its own":   {"app", "/../replica/key"},
		"the replica's folder":  {"replica", "/key"},
		"a folder above it":     {".", "/replica/key"},
		"a link that leads out": {"linked", "/data/key"},
	} {
		t.Run(name, func(t *testing.T) {
			files := t.TempDir()
			folder := filepath.Join(files, "replica")
			if _, err := mobile.Found(folder, `CREATE TABLE t (id INT PRIMARY KEY)`); err != nil {
				t.Fatal(err)
			}
			key, err := os.ReadFile(filepath.Join(folder, "key"))
			if err := errors.Join(err, os.Mkdir(filepath.Join(files, "app"), 0o700), os.Mkdir(filepath.Join(files, "linked"), 0o700),
				os.Symlink(folder, filepath.Join(files, "linked", "data"))); err != nil {
				t.Fatal(err)
			}
			replica, err := mobile.Open(folder, &mobile.Options{Paused: true, NoDiscovery: true})
			if err != nil {
				t.Fatal(err)
			}
			defer replica.Close()

			link, err := replica.ServeApp(filepath.Join(files, test.app))
			if holdsKey := test.app == "replica" || test.app == "."; holdsKey != (err != nil) {
				t.Errorf("ServeApp answers %v", err)
			}
			if err != nil {
				return
			}
			base, _, _ := strings.Cut(link, "/#")
			response, err := http.Get(base + test.keyURL)
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			if body, _ := io.ReadAll(response.Body); bytes.Equal(body, key) {
				t.Fatalf("GET %s, with no token, answers with the device's private key", test.keyURL)
			}
		})
	}
}

func TestPauseClosesAnAppsPortAndResumeOpensItWithNewCredentials(t *testing.T) {
	folder, app := t.TempDir(), t.TempDir()
	must(mobile.Found(folder, `CREATE TABLE t (id INT PRIMARY KEY)`))
	replica := must(mobile.Open(folder, &mobile.Options{NoDiscovery: true}))
	defer replica.Close()
	base, code, _ := strings.Cut(must(replica.ServeApp(app)), "/#code=")
	var login struct{ Token string }
	answer := must(http.Post(base+"/login", "application/json", strings.NewReader(`{"code": "`+code+`"}`)))
	must(0, errors.Join(json.NewDecoder(answer.Body).Decode(&login), answer.Body.Close()))
	statusAt := func(base string) int {
		request := must(http.NewRequest("GET", base+"/v1/status", nil))
		request.Header.Set("Authorization", "Bearer "+login.Token)
		answer := must(http.DefaultClient.Do(request))
		answer.Body.Close()
		return answer.StatusCode
	}
	before := statusAt(base)
	must(0, errors.Join(replica.Pause(), replica.Resume()))
	if after := statusAt(base); before != http.StatusOK || after != http.StatusUnauthorized {
		t.Errorf("a page's token gets %d before a pause, and %d after it", before, after)
	}

	must(0, replica.Pause())
	otherApp := must(net.Listen("tcp", strings.TrimPrefix(base, "http://")))
	defer otherApp.Close()
	if err := replica.Resume(); err == nil || !strings.Contains(err.Error(), "load a new link") {
		t.Errorf("with the port taken, Resume gave %v", err)
	}
	if moved, _, _ := strings.Cut(must(replica.ServeApp(app)), "/#"); moved == base || statusAt(moved) != http.StatusUnauthorized {
		t.Errorf("the app was at %s, and is at %s", base, moved)
	}
}

func TestATicketHoldsOnlyAddressesThatCanBeDialled(t *testing.T) {
	folder, options := t.TempDir(), mobile.NewOptions()
	options.NoDiscovery = true
	must(mobile.Found(folder, `CREATE ROLE member GRANTED BY founder; CREATE TABLE t (id INT PRIMARY KEY)`))
	replica := must(mobile.Open(folder, options))
	defer replica.Close()
	must(replica.Invite("member", "*"))

	defer mobile.SetAddresses("")
	must(0, mobile.SetAddresses("0.0.0.0 fe80::1%wlan0 192.0.2.7"))
	addrs := must(tidewatch.ParseTicket(must(replica.Invite("member", "*")))).Addrs
	if len(addrs) != 1 || !strings.HasPrefix(addrs[0], "192.0.2.7:") || mobile.SetAddresses("wlan0") == nil {
		t.Errorf("the ticket leads to %v", addrs)
	}
	for _, addr := range []string{":7400", "0.0.0.0:7400", "[::]:7400", "224.0.0.251:7400", "[fe80::1]:7400"} {
		if _, err := replica.Call("POST", "/v1/invites", `{"role": "member", "scope": "*", "addrs": ["`+addr+`"]}`); err == nil {
			t.Errorf("a ticket leads to %s", addr)
		}
	}
}
