package node

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// tables.db is one file, and the log is in parts of 1 GiB. So at a file system's limit on the size of a file, the tables can
// no longer be written while the log can. The replica goes on taking writes, and keeps all their pages in memory.
// The control can write both. It takes about 1 GB of memory, so it is not parallel.
func TestBugTablesThatCannotBeWrittenGrowInMemory(t *testing.T) {
	knownbug.Expect(t, "unwritable-tables")
	const writes, rowBytes, most = 600, 500_000, 500 << 20
	for _, limited := range []bool{false, true} {
		t.Run(fmt.Sprint("limited=", limited), func(t *testing.T) {
			a := newDatabase(t)
			a.fs.SetHook(func(c disktest.Call) error {
				if limited && c.Kind == disktest.Write && c.Name == "tables.db" {
					return disk.ErrFull
				}
				return nil
			})
			for i := range writes {
				insert := sandbox.Statement{SQL: `INSERT INTO notes VALUES (?, zeroblob(?))`, Params: []op.Value{op.Text(fmt.Sprint(i)), op.Int(rowBytes)}}
				if _, err := a.Execute(a.ctx(), []sandbox.Statement{insert}, nil, ""); err != nil {
					break // To refuse writes is right.
				}
			}
			a.saveMu.Lock()
			defer a.saveMu.Unlock()
			must(0, a.projector.settle())
			if unsaved := a.replica.Dirty(); unsaved > most {
				t.Errorf("the tables hold %d MB that are not on disk, and writes are still taken", unsaved>>20)
			}
		})
	}
}
