package tuning

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"runtime"
	"sync/atomic"
	"time"
)

// machineLookGap is the least time between two readings of the machine's counters, which go in steps of 10 ms.
const machineLookGap = time.Second

var machinePermille atomic.Int32

// MachineLoad is the part of the machine's processor time that was lately used, or stolen by its host. It is
// zero unless the settings have been applied, on a system that says.
func MachineLoad() float64 { return float64(machinePermille.Load()) / 1000 }

// A machineMeter keeps MachineLoad up to date.
type machineMeter struct {
	looked     time.Time
	idle, busy uint64 // the system's counters then
}

func (m *machineMeter) look(now time.Time) {
	if runtime.GOOS != "linux" || now.Sub(m.looked) < machineLookGap {
		return
	}
	m.looked = now
	if stat, err := os.Open("/proc/stat"); err == nil {
		defer stat.Close()
		machinePermille.Store(int32(1000 * m.read(stat)))
	}
}

// read returns the load since the last reading, from the first line of Linux's /proc/stat.
func (m *machineMeter) read(stat io.Reader) (load float64) {
	var user, nice, system, idle, waiting, hard, soft, stolen uint64
	if _, err := fmt.Fscanf(bufio.NewReaderSize(stat, 256), "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &waiting, &hard, &soft, &stolen); err != nil {
		return 0
	}
	busy, idle := user+nice+system+hard+soft+stolen, idle+waiting
	if busy > m.busy && idle >= m.idle {
		load = float64(busy-m.busy) / float64(busy-m.busy+idle-m.idle)
	}
	m.idle, m.busy = idle, busy
	return load
}
