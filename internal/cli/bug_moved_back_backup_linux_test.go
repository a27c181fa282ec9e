package cli

import (
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// After a backup by hard links the log gets a new file, as it does in a drop. The ticket is used in a run
// that does not mark the folder, as one that is killed does not. The backup's files then replace the folder's.
func TestBugABackupThatIsMovedIntoTheFolderReopensAUsedTicket(t *testing.T) {
	knownbug.Expect(t, "moved-back-backup-reopens-ticket")
	f, dir := &field{t: t}, t.TempDir()
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		t.Skip("the file system keeps no times of birth")
	}
	open := func(name string, id tidewatch.ID) *tidewatch.DB {
		db, err := tidewatch.Open(dir+"/"+name, tidewatch.Options{DB: id, Listen: []string{"127.0.0.1:0"}, NoDiscovery: true})
		f.check(err)
		return db
	}
	run := func(command string) string {
		shell := exec.Command("sh", "-c", command)
		shell.Dir = dir
		out, err := shell.CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v\n%s", command, err, out)
		}
		return string(out)
	}
	id, err := tidewatch.Init(dir+"/hq", `CREATE ROLE clerk GRANTED BY founder;`)
	f.check(err)
	hq := open("hq", id)
	ticket, err := hq.Invite(t.Context(), tidewatch.Invitation{Role: "clerk", Scope: "*"})
	f.check(err)
	f.check(hq.Close())
	run("tidewatch tickets --dir hq && sleep 0.1 && cp -al hq backup && mkdir new && cp -a hq/ops.* hq/tables.db new && mv new/* hq")

	hq = open("hq", id)
	status, err := hq.Status()
	f.check(err)
	ticket.Addrs = status.Addrs
	phone := open("phone", id)
	_, err = phone.Join(t.Context(), ticket)
	f.check(err)
	f.check(phone.Close())
	f.check(hq.Close())

	if out := run("rm -r hq/* && mv backup/* hq && tidewatch tickets --dir hq"); strings.Contains(out, "open") {
		t.Errorf("the used ticket is open again:\n%s", out)
	}
}
