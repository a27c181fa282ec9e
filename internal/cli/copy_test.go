package cli

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/cli/client"
)

// As on a full disk, one file cannot be replaced, though the folder can be marked.
func TestACopyIsNotMarkedUntilItHasSavedThatItIsOne(t *testing.T) {
	for _, file := range []string{"invites.json", "catching-up.json"} {
		f, original, copied := &field{t: t}, t.TempDir(), t.TempDir()
		_, err := tidewatch.Init(original, `CREATE ROLE clerk GRANTED BY founder;
			CREATE TABLE tasks (org TEXT, id INT, PRIMARY KEY (org, id)) PARTITION BY (org);`)
		f.check(err)
		db, err := tidewatch.Open(original, tidewatch.Options{Listen: []string{"127.0.0.1:0"}, NoDiscovery: true})
		f.check(err)
		_, err = db.Invite(t.Context(), tidewatch.Invitation{Role: "clerk", Scope: "*"})
		f.check(err)
		f.check(db.Close())
		client.MarkOrigin(original)
		f.check(os.CopyFS(copied, os.DirFS(original)))
		obstacle := filepath.Join(copied, file+".tmp")
		f.check(os.MkdirAll(filepath.Join(obstacle, "obstacle"), 0o700))

		db, err = tidewatch.Open(copied, tidewatch.Options{Copied: true, Offline: true, Follow: []string{"north"}})
		f.check(err)
		f.check(db.Ready(t.Context()))
		stop := markWhenReady(db, copied, true)
		time.Sleep(300 * time.Millisecond)
		if !client.IsCopy(copied) {
			t.Errorf("the copy is marked, though %s is not saved", file)
		}
		f.check(os.RemoveAll(obstacle))
		for range 300 {
			if client.IsCopy(copied) {
				time.Sleep(100 * time.Millisecond)
			}
		}
		stop()
		if client.IsCopy(copied) {
			t.Errorf("the copy is not marked, though %s can be saved", file)
		}
		f.check(db.Close())
	}
}
