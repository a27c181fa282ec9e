package cli

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
)

// The first download is cut off in the north, and the owner settles for the south.
func TestACommandKeepsTheNarrowingOfAFolderThatHoldsAPartOfAnotherGroup(t *testing.T) {
	t.Parallel()
	f, officeDir, dir := &field{t: t}, t.TempDir(), t.TempDir()
	id, err := tidewatch.Init(officeDir, `CREATE ROLE clerk GRANTED BY founder;
		CREATE TABLE tasks (org TEXT, id INTEGER, PRIMARY KEY (org, id)) PARTITION BY (org);
		CREATE POLICY own ON tasks USING (has_role('clerk', org));`)
	f.check(err)
	office, err := tidewatch.Open(officeDir, tidewatch.Options{Listen: []string{"127.0.0.1:0"}, NoDiscovery: true})
	f.check(err)
	defer office.Close()
	key, err := tidewatch.DeviceKey(dir)
	f.check(err)
	for _, group := range []string{"south", "north"} {
		_, err := office.Grant(t.Context(), tidewatch.Grant{Key: key, Role: "clerk", Scope: group})
		f.check(err)
	}
	for i, group := range []string{"south", "north", "north", "north"} {
		_, err := office.Exec(t.Context(), `INSERT INTO tasks VALUES (?, ?)`, group, i)
		f.check(err)
	}
	var file bytes.Buffer
	f.check(office.Export(t.Context(), &file, tidewatch.Holdings{}))
	const cutBytes = 30 // the end mark, and some of the last operation
	cut := filepath.Join(t.TempDir(), "cut.ops")
	f.check(os.WriteFile(cut, file.Bytes()[:file.Len()-cutBytes], 0o600))
	run := func(args ...string) (string, error) {
		out, err := exec.Command("tidewatch", append([]string{"--dir", dir}, args...)...).CombinedOutput()
		return string(out), err
	}
	if out, _ := run("import", cut); !strings.Contains(out, "cut short") {
		t.Fatalf("the import says %s", out)
	}

	narrowed, err := tidewatch.Open(dir, tidewatch.Options{
		DB: id, Listen: []string{"127.0.0.1:0"}, NoDiscovery: true, Peers: []string{f.addr(office)}, Follow: []string{"south"},
	})
	f.check(err)
	f.check(narrowed.Ready(t.Context()))
	f.check(narrowed.Export(t.Context(), io.Discard, tidewatch.Holdings{}))
	f.check(narrowed.Close())
	for range 2 {
		out, err := run("sql", "--wait", "1s", "SELECT DISTINCT 'in the ' || org FROM tasks")
		if err != nil || !strings.Contains(out, "in the south") || strings.Contains(out, "in the north") {
			t.Fatalf("sql ends with %v: %s", err, out)
		}
		if out, err := run("export", filepath.Join(t.TempDir(), "backup.ops")); err != nil {
			t.Fatalf("export ends with %v: %s", err, out)
		}
	}
}
