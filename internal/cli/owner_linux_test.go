package cli

import (
	"os"
	"os/exec"
	"testing"

	"tidewatch.example/tidewatch"
)

func TestRootsCommandsLeaveAFolderToItsOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	f, dir := &field{t: t}, t.TempDir()
	needTimesOfBirth(t, dir)
	_, err := tidewatch.Init(dir+"/hq", `CREATE ROLE clerk GRANTED BY founder; CREATE TABLE t (photo ERASABLE TEXT);`)
	f.check(err)
	shell := exec.Command("sh", "-ec", `export TIDEWATCH_DIR=hq
		mkdir home && echo secret >secret && chmod 600 secret && chown -R 12345 hq home
		{
			tidewatch sql "INSERT INTO t VALUES ('$(tidewatch value put secret)')"
			tidewatch export home/backup.ops
			tidewatch encrypt --passphrase-file secret
		} >&2
		find hq home -user 0`)
	shell.Dir, shell.Stderr = dir, t.Output()
	if roots, err := shell.Output(); err != nil || string(roots) != "home/backup.ops\n" {
		t.Errorf("%v; root owns:\n%s", err, roots)
	}
}

func TestAFolderMayGetNewModesRightAfterInitOrEncrypt(t *testing.T) {
	dir := t.TempDir()
	needTimesOfBirth(t, dir)
	shell := exec.Command("sh", "-exc", `export TIDEWATCH_DIR=hq
		echo 'CREATE TABLE t (a);' >app.sql && echo secret >secret
		tidewatch init --schema app.sql
		sleep 0.1 && chmod -R go-rwx hq
		tidewatch sql 'INSERT INTO t VALUES (1)'
		tidewatch encrypt --passphrase-file secret
		sleep 0.1 && chmod -R go-rwx hq
		tidewatch sql --passphrase-file secret 'INSERT INTO t VALUES (2)'`)
	shell.Dir = dir
	if out, err := shell.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}
