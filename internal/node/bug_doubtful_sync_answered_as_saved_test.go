package node

import (
	"testing"

	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The disk fills up in the way that oplog's settle allows for: it refuses even to overwrite or to
// truncate, as a copy-on-write or thinly provisioned one does. The first sign of it is a failed fsync.
// The replica is restarted, and the client retries with its request id, as docs/api.md tells it to.
func TestBugAWriteWhoseFsyncFailedIsNotAnsweredAsSavedOnAFullDisk(t *testing.T) {
	knownbug.Expect(t, "doubtful-batch")
	for name, staysFull := range map[string]bool{"control: there is room at the restart": false, "still full": true} {
		t.Run(name, func(t *testing.T) {
			a := foundHost(t)
			a.note("a")
			insert := func(h *host) error {
				_, err := h.Execute(h.ctx(), []sandbox.Statement{{SQL: `INSERT INTO notes VALUES ('b', NULL)`}}, nil, "request 1")
				return err
			}
			full := make(chan struct{})
			a.fs.SetHook(func(c disktest.Call) error {
				select {
				case <-full:
					if c.Kind == disktest.Write || c.Kind == disktest.Truncate {
						return disk.ErrFull
					}
				default:
					if c == (disktest.Call{Kind: disktest.Sync, Name: logFile}) {
						close(full)
						return disk.ErrFull
					}
				}
				return nil
			})
			if err := insert(a); !disk.IsFull(err) {
				t.Fatalf("on a full disk, the write gave %v", err)
			}

			a.Close()
			if !staysFull {
				a.fs.SetHook(nil)
			}
			a.Node = must(a.Restart())
			must(0, a.WaitReady(a.ctx()))
			shown, retry := must(a.notes()), insert(a)

			after := startHost(t, a.fs.Crash(nil), Config{Signer: a.config.Signer, Offline: true}) // the power fails
			must(0, after.WaitReady(after.ctx()))
			kept := must(after.notes())
			if retry == nil && kept != "ab" {
				t.Errorf("the retry was answered as saved, and after a power cut the notes are %q", kept)
			}
			if len(kept) < len(shown) {
				t.Errorf("reads went back across a crash, from %q to %q", shown, kept)
			}
		})
	}
}
