package flat

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/testing/long"
)

func TestABuildForA32BitProcessorFails(t *testing.T) {
	long.Test(t)
	if testing.Short() {
		t.Skip("this runs the compiler")
	}
	build := exec.CommandContext(t.Context(), "go", "build", ".")
	build.Env = append(os.Environ(), "CGO_ENABLED=0", "GOOS=linux", "GOARCH=arm")
	if out, err := build.CombinedOutput(); err == nil || !strings.Contains(string(out), "tidewatchNeedsA64BitProcessor") {
		t.Errorf("the build gave %v: %s", err, out)
	}
}
