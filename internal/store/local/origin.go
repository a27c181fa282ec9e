package local

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tidewatch.example/tidewatch/internal/store/disk"
)

// originFile says where a folder was last in use. A copy of a folder may be older than
// the original, and a write from it forks the device's chain, which is allowed only a few times.
const originFile = "origin"

// stampFile gets new contents whenever the folder is marked. So whatever restores an older
// folder over this one has to write that file, which gives it another identity.
const stampFile = "origin-stamp"

// fileFacts is what the system keeps about a file. The times are in nanoseconds.
type fileFacts struct {
	number   uint64
	changed  int64 // which a copy or a restore does not set
	modified int64
}

// fileIdentity differs between a file and any copy of it. It is empty if there is no such file.
func fileIdentity(path string) string {
	file, ok := factsOf(path)
	if !ok {
		return ""
	}
	return fmt.Sprint(file.number, file.changed)
}

// wasPutBack reports whether a file has been given an earlier time of modification since the stamp was made,
// as a restore does. An ordinary write sets that time and the time of last change alike.
func wasPutBack(path, stamp string) bool {
	file, hasFile := factsOf(path)
	marked, hasStamp := factsOf(stamp)
	return hasFile && hasStamp && file.changed > marked.changed && file.hasEarlierTime()
}

func (f fileFacts) hasEarlierTime() bool {
	const coarsestTime = 2 * time.Second // that a file system keeps
	return time.Duration(f.changed-f.modified) > coarsestTime
}

// IsStamped reports whether a folder has the file by which a copy is told from the original.
func IsStamped(dir string) bool { return origin(dir) != "" }

// origin sums up this machine and the folder's stamp. Moving a folder within a disk keeps
// it, and copying or restoring one does not. It is empty if there is no stamp.
func origin(dir string) string {
	identity := fileIdentity(filepath.Join(dir, stampFile))
	if identity == "" {
		return ""
	}
	return markOf(identity)
}

// hostMark is the mark that 4376b9f1 made on Windows, where it told only machines apart.
func hostMark() string {
	name, _ := os.Hostname()
	return markOf("on " + name)
}

func markOf(identity string) string {
	machine, _ := os.ReadFile("/etc/machine-id")
	return fmt.Sprintf("%x\n", sha256.Sum256(append(machine, identity...)))
}

// IsCopy reports whether a folder has been copied or restored since it was last marked.
func IsCopy(dir string) bool {
	marked, err := os.ReadFile(filepath.Join(dir, originFile))
	present := origin(dir)
	if errors.Is(err, fs.ErrNotExist) || err == nil && strings.TrimSpace(string(marked)) == "" { // A restore that keeps no times shows in the pulse.
		stamp, hasStamp := factsOf(filepath.Join(dir, stampFile))
		return hasStamp && (stamp.hasEarlierTime() || isPulseRewritten(dir))
	}
	if err != nil { // A mark that cannot be read may be a copy's.
		return present != ""
	}
	return present != "" && string(marked) != present && string(marked) != hostMark()
}

// NoteRestore has a folder count as a copy if its log has been put back since it was last marked. A restore that
// skips unchanged files leaves the stamp alone, if the backup was made in a run that was then killed.
// It must come before the folder is opened, which writes to the log.
func NoteRestore(dir string) {
	if takeClosedMark(dir) {
		if IsCopy(dir) {
			MarkOrigin(dir)
		}
		return
	}
	entries, _ := os.ReadDir(dir)
	var lastPart string
	for _, entry := range entries {
		if name := entry.Name(); name == "ops.log" || strings.HasPrefix(name, "ops.log.part-") {
			lastPart = name
		}
	}
	isLogPutBack := lastPart != "" && wasPutBack(filepath.Join(dir, lastPart), filepath.Join(dir, stampFile))
	if isLogPutBack || isPulseRewritten(dir) {
		_ = os.Chmod(filepath.Join(dir, stampFile), 0o600) // This changes its identity, even on a full disk.
	}
}

// MarkAsCopy has a folder count as a copy until it is next marked, on its owner's word. Its tickets count as old too.
func MarkAsCopy(dir string) {
	folder, err := disk.Dir(dir)
	if err != nil {
		return
	}
	if origin(dir) == "" {
		_ = rewrite(folder, stampFile, rand.Text())
	}
	_ = rewrite(folder, originFile, strings.Repeat("0", hex.EncodedLen(sha256.Size))+"\n")
	_ = folder.Remove(TicketsMarkFile)
}

// MarkOrigin notes that a folder is in use here. If it is cut off part of the way, the folder is
// left unmarked, and is taken for a copy only if its other files show a restore.
func MarkOrigin(dir string) {
	folder, err := disk.Dir(dir)
	if err != nil {
		return
	}
	// The mark is blanked and not removed, so that it keeps its room on a full disk.
	if rewrite(folder, originFile, strings.Repeat(" ", hex.EncodedLen(sha256.Size))+"\n") != nil {
		return
	}
	// A backup must have the file, or its restore would leave a later one alone.
	if _, err := os.Stat(filepath.Join(dir, pulseFile)); err != nil || isPulseRewritten(dir) {
		Pulse(dir, 0, 0)
	}
	_ = rewrite(folder, stampFile, rand.Text()) // The old stamp is better than no mark.
	_ = rewrite(folder, originFile, origin(dir))
	markTickets(dir)
}

// rewrite replaces a small file. If that fails, as on a full disk, it overwrites the file in place, which takes no more room.
func rewrite(folder disk.FS, name, contents string) error {
	if disk.WriteFile(folder, name, []byte(contents)) == nil {
		return nil
	}
	file, err := folder.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.WriteAt([]byte(contents), 0); err != nil {
		return err
	}
	return file.Sync()
}

// Identity tells a file from any copy of it, even one that has taken its place. It is empty where the system cannot tell.
func Identity(path string) []byte {
	facts, ok := factsOf(path)
	if !ok {
		return nil
	}
	return fmt.Append(nil, facts)
}
