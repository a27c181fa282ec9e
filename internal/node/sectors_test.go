package node

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// A spoiltFS cannot read the sector of any file that has certain bytes there.
type spoiltFS struct {
	disk.FS
	offset int64
	holds  []byte
}

type spoiltFile struct {
	disk.File
	fs spoiltFS
}

const sectorBytes = 4096

// spoilSector makes a sector of a file unreadable, wherever the file is moved.
func spoilSector(fs disk.FS, name string, sector int64) spoiltFS {
	return spoiltFS{fs, sector * sectorBytes, must(disk.ReadFile(fs, name))[sector*sectorBytes:][:sectorBytes]}
}

func (fs spoiltFS) Open(name string) (disk.File, error) {
	file, err := fs.FS.Open(name)
	return spoiltFile{file, fs}, err
}

func (f spoiltFile) ReadAt(b []byte, offset int64) (int, error) {
	held := make([]byte, sectorBytes)
	f.File.ReadAt(held, f.fs.offset)
	if offset < f.fs.offset+sectorBytes && f.fs.offset < offset+int64(len(b)) && bytes.Equal(held, f.fs.holds) {
		return 0, disktest.ErrInjected
	}
	return f.File.ReadAt(b, offset)
}

// The salvage file has a bad sector, before the write that only it holds.
func TestABadSectorInTheSalvageFileLosesOnlyItsOperation(t *testing.T) {
	for name, isCutAgain := range map[string]bool{"in a repair": false, "at a second cut": true} {
		t.Run(name, func(t *testing.T) {
			a := foundHost(t)
			b := a.enrol()
			must(b.notes(a.note("decays first")))
			must(b.notes(a.note("decays second")))
			must(b.notes(*must(a.noteOnce("", `INSERT INTO notes VALUES ('large', randomblob(20000))`)).Op))
			must(0, b.Pause())
			unsent := b.note("unsent")
			b.Close()
			decay(b.fs, "decays second")
			must(b.startOffline(b.fs)).Close()
			if isCutAgain {
				decay(b.fs, "decays first")
			}

			fs := spoilSector(b.fs, oplog.SalvageFile, 2)
			n, err := Start(Config{
				Folder: fs, Scratch: t.TempDir(), Signer: b.config.Signer, Logger: slog.New(slog.DiscardHandler),
				Listen: []string{"127.0.0.1:0"}, Peers: must(a.Status()).Addrs,
			})
			if err != nil {
				t.Fatalf("the replica does not start: %v", err)
			}
			defer n.Close()
			a.eventually("the write reaches the peer", func() bool {
				_, err := ExplainStale(a.ctx(), a.Node, unsent)
				return err == nil
			})
			keepsSector := slices.ContainsFunc(must(fs.List()), func(name string) bool {
				file := must(fs.Open(name))
				defer file.Close()
				_, err := file.ReadAt(make([]byte, 1), fs.offset)
				return err != nil && err != io.EOF
			})
			if !keepsSector {
				t.Error("the sector that could not be read has been deleted")
			}
		})
	}
}

// Both copies of the answers are damaged in the same place.
func TestARetryDoesNotWriteTwiceAfterDamageToTheRequestIDs(t *testing.T) {
	a := foundHost(t)
	const requests = 3 * sectorBytes / 64
	var first []replica.Result
	for i := range requests {
		first = append(first, must(a.noteOnce(fmt.Sprint(i), fmt.Sprintf(`INSERT INTO notes (id) VALUES (%d)`, i))))
	}
	a.Node = must(a.Restart())
	a.note("the journal begins a new lap")
	a.Close()
	flipped := a.fs.Kill()
	flipped.Flip("journal.facts", 100, 0)
	flipped.Flip("journal.facts.copy", 100, 0)
	unreadable := spoilSector(a.fs.Kill(), "journal.facts", 1) // The copy has the same bytes there, and so fails too.
	for damage, fs := range map[string]disk.FS{"a bad bit": flipped, "a bad sector": unreadable} {
		r, snapshot, err := replica.Open(fs, a.config.Signer, replica.Options{})
		must(0, err)
		for i, want := range first {
			if got, found := r.Answered(fmt.Sprint(i)); !found || *got.Op != *want.Op {
				t.Errorf("after %s, request %d is forgotten", damage, i)
				break
			}
		}
		snapshot.Release()
		r.Close()
	}
}
