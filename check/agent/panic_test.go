package agent

import (
	"strconv"
	"strings"
	"testing"
)

func TestAPanicIsKeptWithItsWholeStack(t *testing.T) {
	stack := "panic: index out of range\n\ngoroutine 7 [running]:" + strings.Repeat("\nmain.f()\n\tmain.go:1", 1000)
	for log, want := range map[string]string{
		"time=1 msg=up\n": "",
		"time=1 msg=up\n" + stack + "\n--- started at 2 s\n":     stack,
		"time=1 msg=" + strconv.Quote(stack) + "\ntime=2 msg=up": stack + `"`,
	} {
		if got := firstPanic(log); got != want {
			t.Errorf("of %.60q it keeps %d bytes, not %d", log, len(got), len(want))
		}
	}
}
