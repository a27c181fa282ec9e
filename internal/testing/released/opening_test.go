//go:build unix

package released_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/node"
	"tidewatch.example/tidewatch/internal/store/disk"
	stored "tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/long"
	"tidewatch.example/tidewatch/internal/testing/released"
)

// The first opening is where a build migrates a folder. It is cut off before each call of the disk,
// by a kill, by a power cut that keeps nothing unsynced, and by one that keeps a random share.
func TestAFirstOpeningThatIsCutOffLosesNothing(t *testing.T) {
	long.Test(t)
	forEachDevice(t, func(t *testing.T, f *fixture, d released.Device) {
		// The state hash stands for the rows, and the log for the histories.
		d = f.withRaisedHash(t, d, "/v1/status", "/v1/log", "/v1/execute", "/v1/invites")
		original := f.folders[d.Name]
		medium := original.inMemory()

		var mu sync.Mutex
		random := rand.New(rand.NewPCG(1, 2))
		remains := map[string]*disktest.FS{} // by where the opening was cut off
		seen := map[[sha256.Size]byte]bool{}
		medium.SetHook(func(call disktest.Call) error {
			if call.Kind == disktest.Read {
				return nil
			}
			mu.Lock()
			defer mu.Unlock()
			for i, left := range []*disktest.FS{medium.Kill(), medium.Crash(nil), medium.Crash(random)} {
				if sum := digest(left); !seen[sum] {
					seen[sum] = true
					remains[fmt.Sprint("call ", medium.Calls(), " ", call, ", cut ", i)] = left
				}
			}
			return nil
		})
		signer := must(stored.ReadKey(medium))
		config := node.Config{Folder: medium, Signer: signer, Offline: true, Follow: d.Follow, Logger: slog.New(slog.DiscardHandler)}
		must(0, must(node.Start(config)).Close())
		if len(remains) < 2 {
			t.Fatal("the opening wrote nothing")
		}

		for where, left := range remains {
			t.Run(where, func(t *testing.T) {
				checkAlone(t, d, stampAsOriginal(original.as(left).unpack(t)))
			})
		}
	})
}

func digest(medium disk.FS) [sha256.Size]byte {
	hash := sha256.New()
	for _, name := range must(medium.List()) {
		contents := must(disk.ReadFile(medium, name))
		fmt.Fprintln(hash, name, len(contents))
		hash.Write(contents)
	}
	return [sha256.Size]byte(hash.Sum(nil))
}

func TestAFolderOfALaterBuildIsRefusedUntouched(t *testing.T) {
	forEachDevice(t, func(t *testing.T, f *fixture, d released.Device) {
		later := maps.Clone(f.folders[d.Name])
		header := []byte("tidewatch log Z\n")
		header = binary.LittleEndian.AppendUint32(header, logChecksum(header))
		log := later["ops.log"]
		log.contents = append(header, log.contents[len(header):]...)
		later["ops.log"] = log
		dir := later.unpack(t)

		db, err := tidewatch.Open(dir, tidewatch.Options{Offline: true})
		if err == nil {
			db.Close()
		}
		if err == nil || !strings.Contains(err.Error(), "left as it is") {
			t.Errorf("opening gave %v", err)
		}
		if files := must(os.ReadDir(dir)); len(files) != len(later) {
			t.Errorf("the folder now holds %v", files)
		}
		for name, file := range later {
			if !bytes.Equal(must(os.ReadFile(filepath.Join(dir, name))), file.contents) {
				t.Errorf("%s has changed", name)
			}
		}
	})
}

func logChecksum(header []byte) uint32 {
	return crc32.Update(0x7e1de5a7, crc32.MakeTable(crc32.Castagnoli), header)
}
