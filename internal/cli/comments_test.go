package cli

import (
	"os/exec"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
)

func TestNoCommentHidesAWriteBeforeACommit(t *testing.T) {
	dir := t.TempDir()
	if _, err := tidewatch.Init(dir, `CREATE TABLE t (a);`); err != nil {
		t.Fatal(err)
	}
	const script = "BEGIN;\n-- note\rINSERT INTO t VALUES (1);\nCOMMIT;\n"
	if out, err := exec.Command("tidewatch", "sql", "--dir", dir, script).CombinedOutput(); err == nil || !strings.Contains(string(out), "carriage return") {
		t.Errorf("the script gave %v: %s", err, out)
	}
}
