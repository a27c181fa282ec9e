// Package trace stamps the hops of sampled operations, for an experiment.
package trace

import (
	"bufio"
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"
)

var mu sync.Mutex
var out *bufio.Writer

// StepAt is when the present step began, in Unix ms.
var StepAt int64

func init() {
	if dir := os.Getenv("TW_TRACE"); dir != "" && len(os.Args) > 1 && os.Args[1] != "bench" {
		f, _ := os.Create(fmt.Sprintf("%s/%d", dir, os.Getpid()))
		out = bufio.NewWriter(f)
	}
}

// Stamp notes an event of one operation in 32.
func Stamp(kind string, id [32]byte, made int64, more ...int64) {
	if out == nil || id[7] >= 8 {
		return
	}
	mu.Lock()
	defer mu.Unlock()
	fmt.Fprintf(out, "%s %x %d %d", kind, id[:4], made%10000000, time.Now().UnixMilli()-made)
	for _, m := range more {
		fmt.Fprintf(out, " %d", m)
	}
	out.WriteByte('\n')
}

// Knob reads a setting.
func Knob(name string, usual int) int {
	if n, err := strconv.Atoi(os.Getenv("TW_" + name)); err == nil {
		return n
	}
	return usual
}
