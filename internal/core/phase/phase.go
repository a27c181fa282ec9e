// Package phase times the parts of a write, for a trial.
package phase

import (
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"
)

var (
	mu   sync.Mutex
	buf  []byte
	file *os.File
)

func init() {
	if dir := os.Getenv("PHASES"); dir != "" {
		file, _ = os.Create(fmt.Sprint(dir, "/", os.Getpid()))
	}
}

// On reads a switch.
func On(name string) bool { return os.Getenv(name) != "" }

// End notes a phase.
func End(name string, start time.Time) {
	if file == nil {
		return
	}
	d := time.Since(start)
	mu.Lock()
	defer mu.Unlock()
	buf = append(append(buf, name...), ' ')
	buf = append(strconv.AppendInt(buf, start.UnixMilli(), 10), ' ')
	buf = append(strconv.AppendInt(buf, d.Microseconds(), 10), '\n')
	if len(buf) > 16<<10 {
		file.Write(buf)
		buf = buf[:0]
	}
}
