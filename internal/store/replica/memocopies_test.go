package replica

import (
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

func answerWithResults(n, size int) answer {
	a := answer{key: keyOfRequest(fmt.Sprint(n)), witness: op.ID{1, byte(n)}, wrote: true}
	a.stagedMemo = string(a.memo()) + strings.Repeat("r", size)
	return a
}

// The sizes put the second entry's beginning on both sides of the end of the first read.
func TestACopiedMemoIsFoundBehindADamagedOne(t *testing.T) {
	for size := 64<<10 - 130; size < 64<<10-50; size++ {
		fs := disktest.New()
		first, second := answerWithResults(1, size), answerWithResults(2, 10)
		must(0, (&memoCopies{folder: fs}).save(0, []answer{first, second}))
		fs.Flip(memoCopiesPrefix+"0", 1, 0)
		copies := memoCopies{folder: fs.Crash(nil)}
		if copies.find(first) != nil || string(copies.find(second)) != second.stagedMemo {
			t.Fatalf("behind %d bytes of results, the second is %q", size, copies.find(second))
		}
	}
}

func TestCopiedMemosAreBounded(t *testing.T) {
	copies := memoCopies{folder: disktest.New()}
	const laps = 12
	for lap := range laps {
		must(0, copies.save(uint64(lap), []answer{answerWithResults(lap, 10)}))
	}
	for lap := range laps {
		if isKept := copies.find(answerWithResults(lap, 10)) != nil; isKept != (lap >= laps-keptLaps) {
			t.Errorf("that the memo of lap %d is kept is %t", lap, isKept)
		}
	}
}
