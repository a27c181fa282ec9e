package cli

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/testing/ports"
)

// patience is for what should take a moment, on a machine that may be very busy.
const patience = time.Minute

// TestMain puts this binary on the PATH as tidewatch.
func TestMain(m *testing.M) {
	// No test may leave the machine. The scripts' commands come through here too, and keep a port that their script has set.
	if !strings.HasPrefix(os.Getenv("TIDEWATCH_LISTEN"), "127.0.0.1:") {
		os.Setenv("TIDEWATCH_LISTEN", "127.0.0.1:0")
	}
	os.Setenv("GORACE", "atexit_sleep_ms=0") // or the race detector adds a second to each command
	testscript.Main(m, map[string]func(){"tidewatch": Main})
}

// TestScripts runs the scripts in testdata. Each has flood.sql and groups.sql, and these commands:
//
//	capture NAME REGEXP        set $NAME to the group in the last output
//	decay FILE TEXT            invert one bit of that text in a file
//	expand FILE                put the variables' values into a file
//	now NAME                   set $NAME to the present time, which no operation shares
//	serving DIR                wait until a serve in the background answers
//	until REGEXP COMMAND...    run a command until its output matches
func TestScripts(t *testing.T) { runScripts(t, "testdata", nil) }

// runScripts runs the scripts in a folder, with some further environment variables.
func runScripts(t *testing.T, dir string, variables map[string]string) {
	testscript.Run(t, testscript.Params{
		Dir:  dir,
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"capture": capture, "decay": decay, "expand": expand, "now": now, "serving": serving, "shorten": shorten, "until": until},
		Setup: func(env *testscript.Env) error {
			env.Setenv("LASTING_PORT", lastingPort())
			for _, name := range []string{"TIDEWATCH_LISTEN", "GORACE"} {
				env.Setenv(name, os.Getenv(name))
			}
			for name, value := range variables {
				env.Setenv(name, value)
			}
			return errors.Join(
				os.WriteFile(filepath.Join(env.WorkDir, "flood.sql"), []byte(examples.Flood), 0o600),
				os.WriteFile(filepath.Join(env.WorkDir, "groups.sql"), []byte(examples.FloodGroups), 0o600))
		},
	})
}

func capture(ts *testscript.TestScript, _ bool, args []string) {
	found := regexp.MustCompile("(?m)" + args[1]).FindStringSubmatch(ts.ReadFile("stdout"))
	if found == nil {
		ts.Fatalf("nothing matches %s", args[1])
	}
	ts.Setenv(args[0], found[1])
}

// shorten copies a file, but for its last bytes.
func shorten(ts *testscript.TestScript, _ bool, args []string) {
	contents := ts.ReadFile(args[0])
	ts.Check(os.WriteFile(ts.MkAbs(args[1]), []byte(contents[:len(contents)-20]), 0o600))
}

func decay(ts *testscript.TestScript, _ bool, args []string) {
	contents := ts.ReadFile(args[0])
	at := strings.Index(contents, args[1])
	if at < 0 {
		ts.Fatalf("%s does not hold %s", args[0], args[1])
	}
	damaged := []byte(contents)
	damaged[at] ^= 1
	ts.Check(os.WriteFile(ts.MkAbs(args[0]), damaged, 0o600))
}

func expand(ts *testscript.TestScript, _ bool, args []string) {
	ts.Check(os.WriteFile(ts.MkAbs(args[0]), []byte(os.Expand(ts.ReadFile(args[0]), ts.Getenv)), 0o600))
}

func now(ts *testscript.TestScript, _ bool, args []string) {
	ts.Setenv(args[0], time.Now().Format(time.RFC3339Nano))
	time.Sleep(2 * time.Millisecond) // Operations are dated in milliseconds.
}

func serving(ts *testscript.TestScript, _ bool, args []string) {
	if !eventually(func() bool { return isServed(ts.MkAbs(args[0])) }) {
		ts.Fatalf("%s is not served", args[0])
	}
}

func isServed(dir string) bool {
	if _, err := os.Stat(filepath.Join(dir, client.AddrFile)); err != nil {
		return false
	}
	lock, err := disk.Lock(dir)
	if err == nil {
		lock.Close()
	}
	return err != nil
}

func until(ts *testscript.TestScript, _ bool, args []string) {
	want := regexp.MustCompile("(?m)" + args[0])
	if !eventually(func() bool { return ts.Exec(args[1], args[2:]...) == nil && want.MatchString(ts.ReadFile("stdout")) }) {
		ts.Fatalf("%s never printed %s", strings.Join(args[1:], " "), want)
	}
}

func eventually(holds func() bool) bool {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if holds() {
			return true
		}
	}
	return false
}

func TestParseTime(t *testing.T) {
	now := time.Date(2027, 1, 4, 18, 0, 0, 0, time.FixedZone("", 3600))
	for _, text := range []string{"14:00", "14:00:00.000", "2027-01-04 14:00", "2027-01-04T14:00", "2027-01-04T13:00:00Z", "4h"} {
		if got, err := parseTime(text, now); err != nil || !got.Equal(now.Add(-4*time.Hour)) {
			t.Errorf("%s: %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "23:00", "-4h", "two", "2027-01-05"} {
		if got, err := parseTime(text, now); err == nil {
			t.Errorf("%q was taken as %v", text, got)
		}
	}
}

// lastingPort is a port that a replica can count on getting back after a restart, however busy the other tests are.
func lastingPort() string {
	_, port, _ := net.SplitHostPort(ports.Listen()[0])
	return port
}
