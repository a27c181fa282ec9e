package cli

import (
	"encoding/json"
	"io"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/cli/client"
)

// firstAnswer starts a command, and decodes the first JSON that it prints.
func firstAnswer(t *testing.T, args ...string) (answer struct{ URL string }, text string) {
	cmd := exec.CommandContext(t.Context(), "tidewatch", append(args, "--json")...)
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cmd.Wait() })
	var printed strings.Builder
	if err := json.NewDecoder(io.TeeReader(out, &printed)).Decode(&answer); err != nil {
		t.Fatal(err)
	}
	return answer, printed.String()
}

func TestConsoleLink(t *testing.T) {
	for name, served := range map[string]bool{"served": true, "offline": false} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			db, err := tidewatch.Init(dir, examples.Flood)
			if err != nil {
				t.Fatal(err)
			}
			var announced string
			if served {
				_, announced = firstAnswer(t, "serve", "--dir", dir, "--listen", "127.0.0.1:0", "--no-discovery")
			}
			answer, printed := firstAnswer(t, "console", "--dir", dir)
			link, err := url.Parse(answer.URL)
			if err != nil {
				t.Fatal(err)
			}
			code := api.Login{Code: strings.TrimPrefix(link.Fragment, "code=")}
			login, err := client.Post[struct{ Token string }](t.Context(), client.New(link.Host, ""), "/login", code)
			if err != nil {
				t.Fatal(err)
			}
			if s, err := client.New(link.Host, login.Token).Status(t.Context()); err != nil || s.DB != db {
				t.Errorf("the link leads to %s, and not to %s: %v", s.DB, db, err)
			}
			if strings.Contains(announced+printed, login.Token) {
				t.Error("the token was printed")
			}
			if own, _ := os.ReadFile(filepath.Join(dir, client.RunFile)); strings.Contains(string(own), login.Token) != served {
				t.Error("the link is not to the replica's own serve")
			}
		})
	}
}
