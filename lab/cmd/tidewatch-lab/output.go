//go:build linux

package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch/lab/bench"
)

// An output prints a result, and saves it as a file.
type output struct {
	json   bool
	save   string
	commit string
}

func (o *output) register(cmd *cobra.Command) {
	flags := cmd.Flags()
	// This gives output that a program can parse. It is off because people read text more easily. Set it in scripts.
	// The gain was not measured. See journal/small-switches.md.
	flags.BoolVar(&o.json, "json", false, "print one JSON object")
	flags.StringVar(&o.save, "save", "", "file for the result (default: a new one under the cache folder)")
	flags.StringVar(&o.commit, "commit", "", "the commit to note in the result (default: this checkout's)")
}

// deliver saves and prints a result, and fails unless it is ok.
func (o *output) deliver(result *bench.Result, cache string) error {
	now := time.Now().UTC()
	result.Set("commit", cmp.Or(o.commit, checkedOut()))
	result.Set("date", now.Format(time.DateOnly))
	name := fmt.Sprint(result.Get("bench"), "-", now.Format("20060102-150405"), ".json")
	path := cmp.Or(o.save, filepath.Join(cache, "results", name))
	if err := result.Save(path); err != nil {
		slog.Warn("could not save the result", "err", err)
	} else {
		slog.Info("saved the result", "file", path)
	}
	return show(result, o.json)
}

// checkedOut names the commit in the current folder, with a mark if files have changed since.
func checkedOut() string {
	name, err := exec.Command("git", "describe", "--always", "--dirty", "--exclude=*").Output()
	if err != nil {
		return "unknown"
	}
	return strings.TrimSpace(string(name))
}

// show prints a result, and fails unless it is ok.
func show(result *bench.Result, asJSON bool) error {
	if !asJSON {
		result.Print(os.Stdout)
	} else if err := json.NewEncoder(os.Stdout).Encode(result); err != nil {
		return err
	}
	if !result.OK() {
		return errReported
	}
	return nil
}
