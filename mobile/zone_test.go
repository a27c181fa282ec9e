package mobile

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// The zone is the whole process's, so the test has a process of its own, which begins as a phone's does.
func TestLocalTimeOnAPhoneIsNeverSilentlyUTC(t *testing.T) {
	if os.Getenv("AS_A_PHONE") == "" {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), "AS_A_PHONE=1", "TZ=UTC")
		if out, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	lacksZone = true
	dir := t.TempDir()
	for _, name := range []string{"", "Local", "Europe/Atlantis"} {
		if SetTimeZone(name) == nil {
			t.Errorf("%q is taken for a zone", name)
		}
	}
	if _, err := Open(dir, &Options{Paused: true}); err == nil || !strings.Contains(err.Error(), "SetTimeZone") {
		t.Fatalf("with no zone, Open gives %v", err)
	}
	if err := SetTimeZone("Pacific/Auckland"); err != nil {
		t.Fatal(err)
	}
	if _, err := Found(dir, "CREATE TABLE t (id INTEGER PRIMARY KEY)"); err != nil {
		t.Fatal(err)
	}
	r, err := Open(dir, &Options{Paused: true})
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	rows, err := r.Query("SELECT datetime('2026-01-15 12:00', 'localtime') || ' ' || time('2026-07-15 12:00', 'utc')", "")
	if err != nil || !strings.Contains(rows, "2026-01-16 01:00:00 00:00:00") {
		t.Errorf("the times are %s, %v", rows, err)
	}
}
