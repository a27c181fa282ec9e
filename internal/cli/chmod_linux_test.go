package cli

import (
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"tidewatch.example/tidewatch"
)

// Each command makes the folder pass for a copy. Only the last three can have taken back a use of the ticket.
func TestOnlyARestoreVoidsTheOpenTickets(t *testing.T) {
	// A use of the ticket would replace its file in this way.
	const replace = "cp -a hq backup && cp hq/invites.json hq/new && mv hq/new hq/invites.json && "
	for command, want := range map[string]string{
		"chmod -R go-rwx hq":                             "open",
		"cp -al hq backup":                               "open",
		replace + "cp -a backup/. hq/":                   "void",
		"cp -a hq backup && rm -r hq && cp -a backup hq": "void",
		"cp -al hq backup && rm -r hq && mv backup hq":   "void",
	} {
		f, dir := &field{t: t}, t.TempDir()
		needTimesOfBirth(t, dir)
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

// After a backup by hard links the log and the tables get new files, as they do in a drop. The ticket is used, and the backup is put back.
func TestARestoredBackupByHardLinksReopensNoUsedTicket(t *testing.T) {
	wantUsedTicketAfterRestore(t, "rm -r hq && mv backup hq")
}

// The same, but the backup's files replace those in the folder.
func TestABackupThatIsMovedIntoTheFolderReopensNoUsedTicket(t *testing.T) {
	wantUsedTicketAfterRestore(t, "rm -r hq/* && mv backup/* hq")
}

// wantUsedTicketAfterRestore backs up the folder hq, uses a ticket, and runs the shell command restore.
func wantUsedTicketAfterRestore(t *testing.T, restore string) {
	f, dir := &field{t: t}, t.TempDir()
	needTimesOfBirth(t, dir)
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

	if out := run(restore + " && tidewatch tickets --dir hq"); strings.Contains(out, "open") {
		t.Errorf("the used ticket is open again:\n%s", out)
	}
}

func TestAnIntactFolderAnswersAfterItsFilesGetOtherModesOrLinks(t *testing.T) {
	const query = "tidewatch sql --dir hq 'SELECT 1'"
	for command, answers := range map[string]bool{
		"chmod -R go-rwx hq": true,
		"cp -al hq backup":   true,
		"cp -a hq backup && " + query + " && cp -a backup/. hq/":            false,
		"cp -al hq backup && " + query + " && rm -r hq/* && mv backup/* hq": false,
	} {
		f, dir := &field{t: t}, t.TempDir()
		needTimesOfBirth(t, dir)
		_, err := tidewatch.Init(dir+"/hq", `CREATE ROLE clerk GRANTED BY founder;`)
		f.check(err)
		shell := exec.Command("sh", "-c", query+" && sleep 0.1 && "+command+" && "+query)
		shell.Dir = dir
		if out, err := shell.CombinedOutput(); answers != (err == nil) || answers == strings.Contains(string(out), "is a copy") {
			t.Errorf("after %s, the query gives %v\n%s", command, err, out)
		}
	}
}

func needTimesOfBirth(t *testing.T, dir string) {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		t.Skip("the file system keeps no times of birth")
	}
}
