package cli

import (
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"tidewatch.example/tidewatch"
)

// Each command makes the folder pass for a copy. Only the last two can have taken back a use of the ticket.
func TestOnlyARestoreVoidsTheOpenTickets(t *testing.T) {
	// A use of the ticket would replace its file in this way.
	const replace = "cp -a hq backup && cp hq/invites.json hq/new && mv hq/new hq/invites.json && "
	for command, want := range map[string]string{
		"chmod -R go-rwx hq":                             "open",
		"cp -al hq backup":                               "open",
		replace + "cp -a backup/. hq/":                   "void",
		"cp -a hq backup && rm -r hq && cp -a backup hq": "void",
	} {
		f, dir := &field{t: t}, t.TempDir()
		var stat unix.Statx_t
		if unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
			t.Skip("the file system keeps no times of birth")
		}
		_, err := tidewatch.Init(dir+"/hq", `CREATE ROLE clerk GRANTED BY founder;`)
		f.check(err)
		db, err := tidewatch.Open(dir+"/hq", tidewatch.Options{Listen: []string{"127.0.0.1:0"}, NoDiscovery: true})
		f.check(err)
		_, err = db.Invite(t.Context(), tidewatch.Invitation{Role: "clerk", Scope: "*"})
		f.check(err)
		f.check(db.Close())
		shell := exec.Command("sh", "-c", "tidewatch tickets --dir hq >/dev/null && sleep 0.1 && "+command+" && tidewatch tickets --dir hq")
		shell.Dir = dir
		if out, err := shell.CombinedOutput(); err != nil || !strings.Contains(string(out), want) {
			t.Errorf("after %s, the ticket is not %s: %v\n%s", command, want, err, out)
		}
	}
}
