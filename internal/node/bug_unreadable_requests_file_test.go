package node

import (
	"log/slog"
	"sync/atomic"
	"testing"

	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A file has a sector that cannot be read, until it is written over or the file is replaced.
// Only the key and the log matter, so the replica must start.
func TestBugAnUnreadableSectorOutsideTheLogDoesNotKeepAReplicaDown(t *testing.T) {
	knownbug.Expect(t, "unreadable-requests-file")
	for _, file := range []string{"ops.checkpoint", "ops.index", "tables.db", "requests"} { // The first three are controls.
		t.Run(file, func(t *testing.T) {
			a := foundHost(t)
			must(a.Execute(a.ctx(), []sandbox.Statement{{SQL: `INSERT INTO notes VALUES ('a', NULL)`}}, nil, "request 1"))
			a.Close()
			var mended atomic.Bool
			a.fs.SetHook(func(c disktest.Call) error {
				switch {
				case c.Name == file && (c.Kind == disktest.Write || c.Kind == disktest.Remove || c.Kind == disktest.Truncate || c.Kind == disktest.Rename):
					mended.Store(true)
				case c.Name == file && c.Kind == disktest.Read && !mended.Load():
					return disktest.ErrInjected
				}
				return nil
			})
			var err error
			for range 3 {
				var n *Node
				if n, err = Start(Config{Folder: a.fs, Signer: a.config.Signer, Offline: true, Logger: slog.New(slog.DiscardHandler)}); err == nil {
					n.Close()
					return
				}
			}
			t.Errorf("the replica never starts: %v", err)
		})
	}
}
