package mobile_test

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// gobind leaves out what it cannot export, and says so only in a comment.
func TestGobindExportsEverything(t *testing.T) {
	t.Parallel()
	out := t.TempDir()
	if said, err := exec.Command("go", "tool", "gobind", "-lang=go,java,objc", "-outdir", out, ".").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	var all strings.Builder
	must(0, filepath.WalkDir(out, func(path string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			all.Write(must(os.ReadFile(path)))
		}
		return err
	}))
	for line := range strings.Lines(all.String()) {
		if strings.Contains(line, "// skipped") {
			t.Error(line)
		}
	}
	for _, want := range []string{"public native void pause() throws Exception;", "- (void)onRows:"} {
		if !strings.Contains(all.String(), want) {
			t.Errorf("the bindings lack %q", want)
		}
	}
}
