package cli

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// A coordinator's allowance pays for only about half of those who come. Every command is a process of its own.
func TestABriefingEnrolsEveryoneWhoComes(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const devices = 200
	dir := t.TempDir()
	command := func(args ...string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), "tidewatch", args...)
		cmd.Dir = dir
		return cmd
	}
	try := func(args ...string) (string, error) {
		var notes bytes.Buffer
		cmd := command(args...)
		cmd.Stderr = &notes
		out, err := cmd.Output()
		if err != nil {
			err = fmt.Errorf("%v: %w: %s", args, err, &notes)
		}
		return strings.TrimSpace(string(out)), err
	}
	run := func(args ...string) string {
		t.Helper()
		out, err := try(args...)
		if err != nil {
			t.Fatal(err)
		}
		return out
	}
	carry := func() {
		run("export", "--dir", "hq", "all.ops")
		run("import", "--dir", "carla", "all.ops")
	}
	if err := os.WriteFile(filepath.Join(dir, "schema.sql"), []byte(examples.FloodGroups), 0o600); err != nil {
		t.Fatal(err)
	}
	run("init", "--dir", "hq", "--schema", "schema.sql")
	carla := run("id", "--dir", "carla")
	run("grant", "--dir", "hq", carla, "coordinator", "north")
	carry()
	serve := command("serve", "--dir", "carla", "--no-discovery")
	if err := serve.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { serve.Wait() })
	if !eventually(func() bool { return isServed(filepath.Join(dir, "carla")) }) {
		t.Fatal("the coordinator is not served")
	}

	invite := []string{"invite", "--dir", "carla", "volunteer", "north", "--uses", strconv.Itoa(devices)}
	_, err := try(invite...)
	if err == nil || !strings.Contains(err.Error(), "can pay to enrol 109 ") {
		t.Fatalf("a ticket for more than the allowance pays for gives %v", err)
	}
	run("top-up", "--dir", "hq", carla)
	carry()
	ticket := run(invite...)
	var joins errgroup.Group
	joins.SetLimit(8)
	for i := range devices {
		joins.Go(func() error {
			_, err := try("join", "--dir", fmt.Sprint("phone", i), ticket)
			return err
		})
	}
	if err := joins.Wait(); err != nil {
		t.Fatal(err)
	}
	const enrolled = "SELECT count(DISTINCT key) AS n FROM tidewatch_grants WHERE role = 'volunteer' AND status = 'live'"
	if got := run("sql", "--dir", "carla", "--format", "csv", enrolled); got != fmt.Sprint("n\n", devices) {
		t.Errorf("of %d devices, these have grants: %q", devices, got)
	}
}
