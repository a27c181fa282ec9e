// Package trace stamps the hops of sampled operations, for an experiment.
package trace

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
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

// Settings are the variant under trial.
type Settings struct {
	Hold, Hard, Grace, Stripes, Share, Longest, Show, Shed, ShedCopies, Pushers, Queue, Fifo int
}

var usual = Settings{Hard: 256, Grace: 200, Stripes: 3, Share: 8, Longest: 30, Shed: 60, ShedCopies: 2, Pushers: 6, Queue: 60}

// K is the present variant.
var K = usual

var variants []json.RawMessage
var _ = json.Unmarshal([]byte(os.Getenv("TW_VARIANTS")), &variants)
var begins, each int64
var _, _ = fmt.Sscan(os.Getenv("TW_PHASES"), &begins, &each)

// Step moves on to the variant that is due.
func Step(now int64, share float64, busy bool) {
	if now/1000 != StepAt/1000 && each > 0 {
		k := usual
		json.Unmarshal(variants[int(max(now/1000-begins, 0)/each)%len(variants)], &k)
		K = k
		if out != nil {
			mu.Lock()
			fmt.Fprintf(out, "P x %d %d %d\n", now%10000000, int(share*100), map[bool]int{true: 1}[busy])
			out.Flush()
			mu.Unlock()
		}
	}
	StepAt = now
}

// Ms is so many milliseconds.
func Ms(n int) time.Duration { return time.Duration(n) * time.Millisecond }
