// Package engine compiles the replica for browsers.
package engine

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"tidewatch.example/tidewatch/internal/browser/engine/reshape"
)

const moduleFile = "tidewatch.wasm"

// pieceBytes bounds a function's size. Smaller pieces take less memory to optimize, and more time to pass between.
const pieceBytes = 8 << 10

// Build puts tidewatch.wasm in a folder, with a file of its data, and the wasm_exec.js that belongs to the same release of Go.
// It needs the command go, and must run within this module.
func Build(ctx context.Context, dir string) error {
	// Go would take a reshaped module for its own output, and leave it.
	earlier, _ := fs.Glob(os.DirFS(dir), reshape.DataPattern) // The pattern is well formed.
	for _, name := range append(earlier, moduleFile) {
		if err := os.RemoveAll(filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	build := exec.CommandContext(ctx, "go", "build", "-trimpath", "-buildvcs=false", "-ldflags=-s -w",
		"-o", filepath.Join(dir, moduleFile), "tidewatch.example/tidewatch/cmd/tidewatch-wasm")
	build.Env = append(os.Environ(), "GOOS=js", "GOARCH=wasm")
	if out, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("compiling the replica for browsers: %w\n%s", err, out)
	}
	if err := reshapeIn(dir); err != nil {
		return fmt.Errorf("reshaping the replica for browsers: %w", err)
	}
	root, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
	if err != nil {
		return err
	}
	script, err := os.ReadFile(filepath.Join(strings.TrimSpace(string(root)), "lib", "wasm", "wasm_exec.js"))
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "wasm_exec.js"), script, 0o644)
}

func reshapeIn(dir string) error {
	linked, err := os.ReadFile(filepath.Join(dir, moduleFile))
	if err != nil {
		return err
	}
	module, err := reshape.Parse(linked)
	if err != nil {
		return err
	}
	if err := module.RewriteCode(pieceBytes); err != nil {
		return err
	}
	dataFile, data, err := module.TakeData()
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(filepath.Join(dir, dataFile), data, 0o644), os.WriteFile(filepath.Join(dir, moduleFile), module.Bytes(), 0o644))
}
