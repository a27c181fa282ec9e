package replica

import (
	"context"
	"crypto/rand"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/vfs"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/store/disk"
)

// SQLiteFile is the database that WriteSQLite makes.
const SQLiteFile = "tables.sqlite"

// createSQLite makes a database in a private folder, which the caller removes. SQLite's temporary files,
// in which it sorts large indexes, go in that folder too, since a container or a phone may have no other for them.
// The caller calls release once it has closed the database.
func createSQLite(scratch disk.FS) (db *sqlite3.Conn, release func(), err error) {
	name := "export-" + rand.Text()
	vfs.Register(name, exportFiles{scratch})
	release = func() { vfs.Unregister(name) }
	roomy := sqlite3.WithMaxMemory(context.Background(), limit.WriterHeapBytes+limit.FullTextHeapBytes)
	if db, err = sqlite3.OpenContext(roomy, "file:main?vfs="+name); err != nil {
		release()
	}
	return db, release, err
}

// exportFiles is the file system of one connection. Nothing else uses its files, so they need no locks.
type exportFiles struct{ scratch disk.FS }

func (e exportFiles) Open(_ string, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	name := SQLiteFile
	if flags&vfs.OPEN_MAIN_DB == 0 {
		name = "sorting-" + rand.Text()
	}
	file, err := e.scratch.Open(name)
	return exportFile{file}, flags, err
}

func (exportFiles) Delete(string, bool) error                   { return nil }
func (exportFiles) Access(string, vfs.AccessFlag) (bool, error) { return false, nil }
func (exportFiles) FullPathname(name string) (string, error)    { return name, nil }

type exportFile struct{ disk.File }

func (f exportFile) WriteAt(b []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(b, offset)
	if disk.IsFull(err) {
		err = vfs.SystemError(err, sqlite3.FULL)
	}
	return n, err
}

func (exportFile) Sync(vfs.SyncFlag) error                         { return nil }
func (exportFile) Lock(vfs.LockLevel) error                        { return nil }
func (exportFile) Unlock(vfs.LockLevel) error                      { return nil }
func (exportFile) CheckReservedLock() (bool, error)                { return false, nil }
func (exportFile) SectorSize() int                                 { return 0 }
func (exportFile) DeviceCharacteristics() vfs.DeviceCharacteristic { return 0 }
