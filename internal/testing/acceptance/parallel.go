package acceptance

import (
	"flag"
	"runtime"
	"strconv"
	"testing"
)

// RunWaitingTests is the TestMain of a package whose tests spend most of their time waiting for timeouts.
// It runs at least 12 of them at once, however few cores there are, unless -parallel says otherwise.
func RunWaitingTests(m *testing.M) {
	must(0, flag.Set("test.parallel", strconv.Itoa(max(12, runtime.GOMAXPROCS(0)))))
	m.Run()
}
