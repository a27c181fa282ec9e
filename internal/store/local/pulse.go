package local

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"tidewatch.example/tidewatch/internal/store/disk"
)

// pulseFile gets new contents with each save of the device's own operations, and then a random time of
// modification in the distant past. So a restore that takes back such a save has to write this file too,
// whether it compares contents or times, and one that keeps no times leaves it with a recent time.
// The contents begin with how far the folder had come, which shows a restore that has left this file alone.
const pulseFile = "origin-pulse"

// A pulse's time is one of so many, from firstPulseTime on. They are two seconds apart, which FAT can keep.
const (
	pulseTimes = 1 << 27
	pulseStep  = 2 * time.Second
)

var firstPulseTime = time.Date(2001, 1, 1, 0, 0, 0, 0, time.UTC)

func isPulseTime(t time.Time) bool {
	since := t.Sub(firstPulseTime)
	return since >= 0 && since < pulseTimes*pulseStep && since%pulseStep == 0
}

// The file has renewingMode from before it is written until its time is set,
// so that a crash between the two is not taken for a restore.
const (
	settledMode  = 0o600
	renewingMode = 0o700
)

// pulseFormat has a generation, the length of the log, and some random text. The contents are always as long, so none is left over.
const pulseFormat = "%020d %020d %s"

// Pulsed is what the last Pulse was told, or zeros.
func Pulsed(dir string) (generation, saved uint64) {
	contents, _ := os.ReadFile(filepath.Join(dir, pulseFile))
	if _, err := fmt.Sscanf(string(contents), pulseFormat, &generation, &saved, new(string)); err != nil {
		return 0, 0
	}
	return generation, saved
}

// Pulse notes how far a folder has durably come, as coverage.Progress does. If it fails, a restore may go unnoticed until the next.
func Pulse(dir string, generation, saved uint64) {
	path := filepath.Join(dir, pulseFile)
	file, err := disk.Create(path, os.O_WRONLY, renewingMode)
	if err != nil {
		return
	}
	if file.Chmod(renewingMode) == nil {
		_, _ = fmt.Fprintf(file, pulseFormat, generation, saved, rand.Text())
	}
	_ = file.Close()
	when := firstPulseTime.Add(mathrand.N[time.Duration](pulseTimes) * pulseStep)
	if os.Chtimes(path, when, when) == nil {
		_ = os.Chmod(path, settledMode)
	}
}

// isPulseRewritten reports whether something other than Pulse has written the file last.
// It looks twice, since serve may be renewing the file meanwhile.
func isPulseRewritten(dir string) bool {
	for range 2 {
		info, err := os.Stat(filepath.Join(dir, pulseFile))
		if err != nil || info.Mode().Perm() == renewingMode || isPulseTime(info.ModTime()) {
			return false
		}
	}
	return true
}
