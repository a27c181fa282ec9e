package local

import (
	"os/exec"
	"testing"
)

// The backup's files are moved back into the folder itself, after a use has replaced the tickets' file.
func TestABackupByHardLinksKeepsNoMarkOfItsOldTickets(t *testing.T) {
	dir := t.TempDir()
	if fileBirth(dir) == "" {
		t.Skip("the file system keeps no times of birth")
	}
	run := func(command string) {
		shell := exec.Command("sh", "-c", command)
		shell.Dir = dir
		if out, err := shell.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", command, err, out)
		}
	}
	run("mkdir hq && echo unused >hq/invites.json")
	MarkOrigin(dir + "/hq")
	run("cp -al hq backup && echo used >new && mv new hq/invites.json")
	MarkOrigin(dir + "/hq")
	if !HasLatestTickets(dir + "/hq") {
		t.Fatal("the mark does not fit the latest tickets")
	}
	run("rm hq/* && mv backup/* hq")
	if HasLatestTickets(dir + "/hq") {
		t.Error("the mark fits the tickets as they were before the use")
	}
}
