//go:build unix

package terminal_test

import (
	"errors"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidewatch.example/tidewatch/e2e/internal/commands"

	"github.com/creack/pty"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/store/disk"
)

func TestMain(m *testing.M) { commands.Main(m) }

// eventually waits for what should take a moment, on a machine that may be very busy.
func eventually(holds func() bool) bool {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if holds() {
			return true
		}
	}
	return false
}

// A screen is the program on a terminal.
type screen struct {
	t   *testing.T
	cmd *exec.Cmd
	tty *os.File

	mu     sync.Mutex
	unread string
}

func command(dir string, args ...string) *exec.Cmd {
	cmd := exec.Command("tidewatch", args...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "TERM=xterm", "TMPDIR="+dir, "TIDEWATCH_DIR=", "BROWSER=true")
	return cmd
}

func run(t *testing.T, dir string, args ...string) string {
	t.Helper()
	out, err := command(dir, args...).Output()
	if err != nil {
		t.Fatalf("%q: %v\n%s", args, err, out)
	}
	return strings.TrimSpace(string(out))
}

func founded(t *testing.T) (dir string) {
	t.Parallel()
	dir = t.TempDir()
	if err := os.WriteFile(dir+"/flood.sql", []byte(examples.Flood), 0o600); err != nil {
		t.Fatal(err)
	}
	run(t, dir, "init", "--schema", "flood.sql")
	return dir
}

func onScreen(t *testing.T, dir string, args ...string) *screen {
	s := &screen{t: t, cmd: command(dir, args...)}
	var err error
	if s.tty, err = pty.StartWithSize(s.cmd, &pty.Winsize{Rows: 50, Cols: 200}); errors.Is(err, os.ErrNotExist) {
		t.Skip("needs a pseudo-terminal:", err)
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		s.cmd.Process.Kill()
		s.cmd.Wait()
		s.tty.Close()
	})
	go func() {
		for b := make([]byte, 4096); ; {
			n, err := s.tty.Read(b)
			if err != nil {
				return
			}
			s.mu.Lock()
			s.unread += string(b[:n])
			s.mu.Unlock()
		}
	}()
	return s
}

// see waits for a match, and returns what was printed up to its end.
func (s *screen) see(pattern string) (text string) {
	s.t.Helper()
	want := regexp.MustCompile(pattern)
	if !eventually(func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		text = s.unread
		at := want.FindStringIndex(text)
		if at != nil {
			text, s.unread = text[:at[1]], text[at[1]:]
		}
		return at != nil
	}) {
		s.t.Fatalf("never saw %s in %q", pattern, text)
	}
	return text
}

// answer types keys once the prompt shows.
func (s *screen) answer(prompt, keys string) {
	s.t.Helper()
	s.see(prompt)
	s.tty.WriteString(keys)
}

func TestShell(t *testing.T) {
	dir := founded(t)
	s := onScreen(t, dir, "sql")
	s.answer("tidewatch> ", "SELECT 6 *\r")
	s.answer(`\.\.\.> `, "7 AS answer;\r")
	s.see(`42\r\n`)
	run(t, dir, "status") // an idle shell keeps nobody out
	s.answer("tidewatch> ", "SELEC;\r")
	s.see("error: ")
	s.answer("tidewatch> ", "DELETE FROM\r")
	s.answer(`\.\.\.> `, "\x03")
	s.answer("tidewatch> ", ".mode csv\r")
	s.answer(`\ntidewatch> `, "SELECT char(27) || '[2J' AS x;\r")
	s.see(`\\u001b\[2J`)
	s.answer("tidewatch> ", "\x04")
	if err := s.cmd.Wait(); err != nil {
		t.Fatal(err)
	}

	s = onScreen(t, dir, "sql")
	s.answer("tidewatch> ", strings.Repeat("\x1b[A", 4)+"\r")
	s.see(`42\r\n`)
}

func TestRevokeAsks(t *testing.T) {
	dir := founded(t)
	phone := run(t, dir, "id", "--dir", "phone")
	run(t, dir, "grant", phone, "coordinator", "north")
	run(t, dir, "export", "ops")
	run(t, dir, "import", "ops", "--dir", "phone")
	onScreen(t, dir, "serve").see("api +http")

	s := onScreen(t, dir, "revoke", phone[:8])
	s.answer(`stolen`, "s\r")
	s.answer(`safe hands`, "4h\r")
	s.answer(`(?s)coordinator +north +revoked.*\[y/N\]`, "\r")
	if s.cmd.Wait() == nil || run(t, dir, "sql", "--format", "csv", "SELECT count(*) AS n FROM tidewatch_revocations") != "n\n0" {
		t.Fatal("it went ahead without a yes")
	}

	// What the thief writes while the question is on the screen is not kept.
	s = onScreen(t, dir, "revoke", phone[:8])
	s.answer(`leaving`, "l\r")
	s.see(`\[y/N\]`)
	run(t, dir, "sql", "--dir", "phone", "INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'pier', 'Pier', 1, 2, 3)")
	run(t, dir, "export", "ops", "--dir", "phone")
	run(t, dir, "import", "ops")
	s.answer("", "y\r")
	s.see("Revoked")
	if got := run(t, dir, "sql", "SELECT name FROM shelters"); strings.Contains(got, "Pier") {
		t.Errorf("kept:\n%s", got)
	}
}

// The revoker has received the owner's shelter after the theft, together with the thief's.
func TestRevokeAsksForTheLastHonestChange(t *testing.T) {
	dir := founded(t)
	phone := run(t, dir, "id", "--dir", "phone")
	run(t, dir, "grant", phone, "coordinator", "north")
	run(t, dir, "export", "ops")
	run(t, dir, "import", "ops", "--dir", "phone")
	insert := func(name string) {
		run(t, dir, "sql", "--dir", "phone", "INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', '"+name+"', '"+name+"', 1, 2, 3)")
	}
	insert("Honest")
	theft := time.Now().Format(time.RFC3339Nano)
	insert("Stolen")
	run(t, dir, "export", "ops", "--dir", "phone")
	run(t, dir, "import", "ops")

	s := onScreen(t, dir, "revoke", phone[:8], "--since", theft)
	s.answer(`(?s)1 +\w+ .*Honest.*really the owner's`, "1\r")
	s.answer(`(?s)1 operation would be cancelled.*Stolen.*\[y/N\]`, "y\r")
	s.see("Revoked")
	if got := run(t, dir, "sql", "SELECT name FROM shelters"); !strings.Contains(got, "Honest") || strings.Contains(got, "Stolen") {
		t.Errorf("kept:\n%s", got)
	}
	if status := run(t, dir, "status", "--json"); strings.Contains(status, "disputed_cut") {
		t.Errorf("a cut that a person has chosen raises an alert: %s", status)
	}
}

func TestACopiedFolderRefusesToWrite(t *testing.T) {
	dir := founded(t)
	if err := os.CopyFS(filepath.Join(dir, "copy"), os.DirFS(filepath.Join(dir, "tidewatch-data"))); err != nil {
		t.Fatal(err)
	}
	s := onScreen(t, dir, "grant", "--dir", "copy", run(t, dir, "id", "--dir", "phone"), "lead", "north")
	s.see(`(?s)is a copy or has been restored.*--accept-old-disk`)
	if s.cmd.Wait() == nil || !strings.Contains(run(t, dir, "status", "--dir", "copy", "--json"), `"position":1,`) {
		t.Error("it wrote without its owner's word")
	}
}

func TestInviteShowsACode(t *testing.T) {
	onScreen(t, founded(t), "invite", "volunteer", "north").see(`(?s)█▀▀▀▀▀█.*tw4\w+`)
}

func TestDemoEndsWithItsParent(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGHUP, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			s := onScreen(t, dir, "demo")
			s.see(`1\. Each writes`)
			folders, _ := filepath.Glob(dir + "/*/*/key")
			s.cmd.Process.Signal(signal)
			s.cmd.Wait()
			if left, _ := os.ReadDir(dir); len(folders) != 5 || len(left) > 0 && signal != syscall.SIGKILL {
				t.Errorf("ran %v, and left %v", folders, left)
			}
			for _, key := range folders {
				if !eventually(func() bool { return !errors.Is(client.ClearStale(filepath.Dir(key)), disk.ErrLocked) }) {
					t.Errorf("%s is still running", filepath.Dir(key))
				}
			}
		})
	}
}

func TestServeWaitsForACommand(t *testing.T) {
	dir := founded(t)
	lock, err := disk.Lock(filepath.Join(dir, "tidewatch-data"))
	if err != nil {
		t.Fatal(err)
	}
	s := onScreen(t, dir, "serve", "--listen", "127.0.0.1:0", "--wait", "1m")
	time.Sleep(limit.LockWait + time.Second) // longer than one Open waits
	lock.Close()
	s.see("api +http")
}

func TestServeAnswersWhileItOpens(t *testing.T) {
	dir := founded(t)
	lock, err := disk.Lock(filepath.Join(dir, "tidewatch-data")) // as slow as a rebuild
	if err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(dir, "tidewatch-data", "api-token"), []byte("secret"), 0o600); err != nil {
		t.Fatal(err)
	}
	probe, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	probe.Close()
	answers := func(status int) func() bool {
		return func() bool {
			r, err := http.Get("http://" + probe.Addr().String() + "/readyz")
			return err == nil && r.Body.Close() == nil && r.StatusCode == status
		}
	}
	onScreen(t, dir, "serve", "--listen", "127.0.0.1:0", "--api", probe.Addr().String(), "--wait", "1m")
	if !eventually(answers(http.StatusServiceUnavailable)) {
		t.Error("nothing answers")
	}
	lock.Close()
	if !eventually(answers(http.StatusOK)) {
		t.Error("it never gets ready")
	}
}
