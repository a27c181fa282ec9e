package local

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tidewatch.example/tidewatch/check/agent"
)

// sector is what a disk writes whole or not at all.
const sector = 512

// tearWrites is a power cut on a disk that saves unsynced sectors in any order. It notes what the files hold, and from then on lets
// no fsync of theirs happen. After the kill, each sector that has changed since is put back as it was, with even odds.
// Half of the times only the tables are held up, and the replica is asked to stop, so that it gets as far as saving them.
func (s *injection) tearWrites() (undo func() error, err error) {
	wait(s.ctx, agent.Convergence, s.Serving)
	pattern := filepath.Join(s.disk.folder, "*")
	var only []string
	if s.rng.IntN(2) == 0 {
		pattern = filepath.Join(s.disk.folder, "tables.db")
		only = []string{pattern}
	}
	s.note = "in " + filepath.Base(pattern)
	if err := s.Process().SignalByName("STOP"); err != nil {
		return nil, err
	}
	// A backlog builds up meanwhile, so that the next save is a large one.
	pause(s.ctx, s.Hold)
	if !wait(s.ctx, agent.Convergence, func() bool { return isStopped(s.Process().Pid) }) {
		return nil, errors.New("the replica did not pause")
	}
	before, err := takeSnapshot(pattern)
	if err != nil {
		return nil, err
	}
	untrace, err := traceFsync(s.Process().Pid, "delay_enter=4s:error=EIO", only...)
	if err != nil {
		before.close()
		return nil, err
	}
	return func() error {
		defer before.close()
		if only != nil {
			s.Interrupt()
			time.Sleep(time.Second)
		}
		s.Stop()
		untrace()
		changed, lost, err := before.tear(pattern, s.rng)
		if err != nil {
			return err
		}
		s.logf("replica %d loses %d of %d unsynced sectors", s.Index, lost, changed)
		s.Crash()
		return s.restart()
	}, s.Process().SignalByName("CONT")
}

// isStopped reports whether every thread of a process has stopped, so that none is in the middle of an fsync.
func isStopped(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid))
	return !slices.ContainsFunc(threads, func(path string) bool {
		status, err := os.ReadFile(path)
		return err == nil && !bytes.Contains(status, []byte("State:\tT"))
	})
}

// A snapshot is what some files held. It knows them by their inodes, since they may be renamed, and keeps them open so that none is used again.
type snapshot []heldFile

type heldFile struct {
	file *os.File
	info os.FileInfo
	data []byte
}

// filesMatching leaves out folders. A replica has one only for scratch files, whose loss harms nothing.
func filesMatching(pattern string) []string {
	paths, _ := filepath.Glob(pattern)
	return slices.DeleteFunc(paths, func(path string) bool {
		info, err := os.Stat(path)
		return err == nil && info.IsDir()
	})
}

func takeSnapshot(pattern string) (snapshot, error) {
	var s snapshot
	for _, path := range filesMatching(pattern) {
		file, err := os.Open(path)
		if err != nil {
			s.close()
			return nil, err
		}
		info, statErr := file.Stat()
		data, readErr := io.ReadAll(file)
		s = append(s, heldFile{file, info, data})
		if err := errors.Join(statErr, readErr); err != nil {
			s.close()
			return nil, err
		}
	}
	return s, nil
}

func (s snapshot) close() {
	for _, f := range s {
		f.file.Close()
	}
}

// tear puts back half of the sectors that have changed since the snapshot. One that is new becomes zeros.
func (s snapshot) tear(pattern string, rng *rand.Rand) (changed, lost int, err error) {
	for _, path := range filesMatching(pattern) {
		info, statErr := os.Stat(path)
		data, readErr := os.ReadFile(path)
		if err := errors.Join(statErr, readErr); err != nil {
			return 0, 0, err
		}
		old, lostBefore := make([]byte, len(data)), lost
		if i := slices.IndexFunc(s, func(f heldFile) bool { return os.SameFile(f.info, info) }); i >= 0 {
			copy(old, s[i].data)
		}
		for from := 0; from < len(data); from += sector {
			to := min(from+sector, len(data))
			if bytes.Equal(data[from:to], old[from:to]) {
				continue
			}
			changed++
			if rng.IntN(2) == 0 {
				copy(data[from:to], old[from:to])
				lost++
			}
		}
		if lost == lostBefore {
			continue // Rewriting every file would make the folder look restored, and the replica warier than after a power cut.
		}
		if err := os.WriteFile(path, data, 0o600); err != nil {
			return 0, 0, err
		}
	}
	return changed, lost, nil
}
