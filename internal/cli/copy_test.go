package cli

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/store/local"
)

// As on a full disk, one file cannot be replaced, though the folder can be marked.
func TestACopyIsNotMarkedUntilItHasSavedThatItIsOne(t *testing.T) {
	for _, file := range []string{"invites.json"} {
		f, original, copied := &field{t: t}, t.TempDir(), t.TempDir()
		_, err := tidewatch.Init(original, `CREATE ROLE clerk GRANTED BY founder;
			CREATE TABLE tasks (org TEXT, id INT, PRIMARY KEY (org, id)) PARTITION BY (org);`)
		f.check(err)
		db, err := tidewatch.Open(original, tidewatch.Options{Listen: []string{"127.0.0.1:0"}, NoDiscovery: true})
		f.check(err)
		_, err = db.Invite(t.Context(), tidewatch.Invitation{Role: "clerk", Scope: "*"})
		f.check(err)
		f.check(db.Close())
		f.check(os.CopyFS(copied, os.DirFS(original)))
		obstacle := filepath.Join(copied, file+".tmp")
		f.check(os.MkdirAll(filepath.Join(obstacle, "obstacle"), 0o700))

		db, err = tidewatch.Open(copied, tidewatch.Options{Listen: []string{"127.0.0.1:0"}, NoDiscovery: true, Follow: []string{"north"}, AcceptOldDisk: true})
		f.check(err)
		f.check(db.Ready(t.Context()))
		time.Sleep(300 * time.Millisecond)
		if !local.IsCopy(copied) {
			t.Errorf("the copy is marked, though %s is not saved", file)
		}
		f.check(os.RemoveAll(obstacle))
		for range 300 {
			if local.IsCopy(copied) {
				time.Sleep(100 * time.Millisecond)
			}
		}
		if local.IsCopy(copied) {
			t.Errorf("the copy is not marked, though %s can be saved", file)
		}
		f.check(db.Close())
	}
}
