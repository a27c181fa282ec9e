package cli

import (
	"os/exec"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
)

func TestListsSayWhichGroupsTheyMayLack(t *testing.T) {
	t.Parallel()
	f, dir := &field{t: t}, t.TempDir()
	_, err := tidewatch.Init(dir, `CREATE ROLE clerk GRANTED BY founder;
		CREATE TABLE tasks (org TEXT, id INTEGER, PRIMARY KEY (org, id)) PARTITION BY (org);`)
	f.check(err)
	office, err := tidewatch.Open(dir, tidewatch.Options{Offline: true})
	f.check(err)
	_, err = office.Grant(t.Context(), tidewatch.Grant{Key: office.Key(), Role: "clerk", Scope: "south"})
	f.check(err)
	f.check(office.Close())
	for _, command := range []string{"devices", "log", "conflicts"} {
		out, err := exec.Command("tidewatch", "--dir", dir, command).CombinedOutput()
		if err != nil || !strings.Contains(string(out), `the groups ["south"] are not synced`) {
			t.Errorf("%s ends with %v: %s", command, err, out)
		}
	}
}
