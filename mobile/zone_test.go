package mobile

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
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
	for name, want := range map[string]string{"GMT+05:30": "+05:30", "GMT-0330": "-03:30", "Etc/GMT+5": "-05:00"} {
		if err := SetTimeZone(name); err != nil || time.Now().Format("-07:00") != want {
			t.Errorf("in the zone %s it is %v (%v)", name, time.Now(), err)
		}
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
