package node

import (
	"bytes"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// After a crash, the whole disk fails a few reads of the log in a row, and then works again. No byte on it is wrong.
// A start may fail meanwhile, but the next one must have every write that was answered. The three tries of a sector
// come with no pause, so the fault is taken for damage, and the log is truncated with no copy of that sector kept.
func TestBugAPassingReadFaultDestroysSavedWrites(t *testing.T) {
	knownbug.Expect(t, "passing-read-fault")
	t.Parallel()
	a := newDatabase(t)
	var saved []op.ID
	for id := range 60 {
		saved = append(saved, a.note(string(rune('A'+id))))
	}
	crashed := a.fs.Kill()
	start := func(fs *disktest.FS) (*Node, error) {
		return Start(Config{Folder: fs, Signer: a.config.Signer, Offline: true, Logger: slog.New(slog.DiscardHandler)})
	}
	for _, failures := range []int32{3, 5, 6, 8} { // The first is a control.
		for first := int32(1); first <= 8; first++ {
			fs := crashed.Kill()
			var reads atomic.Int32
			fs.SetHook(func(c disktest.Call) error {
				if c.Kind != disktest.Read || c.Name != logFile {
					return nil
				}
				if n := reads.Add(1); n >= first && n < first+failures {
					return disktest.ErrInjected
				}
				return nil
			})
			if n, err := start(fs); err == nil {
				n.Close()
			}
			fs.SetHook(nil)
			n, err := start(fs)
			if err != nil {
				t.Errorf("after %d failed reads from read %d on, a sound disk does not start: %v", failures, first, err)
				continue
			}
			rows, err := n.Query(a.ctx(), Query{Statement: sandbox.Statement{SQL: `SELECT count(*) FROM notes`}, Stale: true})
			n.Close()
			if err == nil && rows.Rows[0][0].Int() == int64(len(saved)) {
				continue
			}
			var anywhere []byte
			for _, name := range must(fs.List()) {
				if name == logFile || strings.HasPrefix(name, "salvage") {
					anywhere = append(anywhere, must(disk.ReadFile(fs, name))...)
				}
			}
			gone := slices.DeleteFunc(slices.Clone(saved), func(id op.ID) bool {
				return bytes.Contains(anywhere, passingFaultSignature(a, id))
			})
			t.Errorf("after %d failed reads from read %d on, it shows %v (%v) of %d saved writes, and %d are neither in the log nor in the salvage",
				failures, first, rows.Rows, err, len(saved), len(gone))
		}
	}
}

// passingFaultSignature is an operation's signature, which every form of it holds.
func passingFaultSignature(h *host, id op.ID) []byte {
	return must(locked(h.Node, func() ([]byte, error) {
		log := h.replica.Ledger.Log()
		o, err := log.Op(log.Find(id))
		if err != nil {
			return nil, err
		}
		return o.Sig[:], nil
	}))
}
