//go:build linux

// Tidewatch-lab measures Tidewatch: it runs real replicas over lossy links,
// under load, and checks every answer. See docs/benchmarks.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch/lab/bench"
)

// errReported ends the program with a failure that has been printed already.
var errReported = errors.New("failed")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	// A closed pipe must not end the lab before it has cleaned up, and the liars' sockets raise the same signal.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	root := &cobra.Command{Use: "tidewatch-lab", Short: "Benchmarks for Tidewatch", SilenceUsage: true, SilenceErrors: true}
	benchmarks := &cobra.Command{Use: "bench", Short: "Run a benchmark", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() }}
	benchmarks.AddCommand(fieldCommand(), crowdCommand(), rejoinCommand(), backlogCommand(), stormCommand(), equivocateCommand(), hostileCommand(), historyCommand())
	root.AddCommand(benchmarks, reportCommand(), simCommand())
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		if !errors.Is(err, errReported) {
			fmt.Fprintln(os.Stderr, "tidewatch-lab:", err)
		}
		os.Exit(1)
	}
}

func reportCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "report FOLDER...", Args: cobra.MinimumNArgs(1),
		Short: "Merge the records of a field run, check every answer, and draw its latencies"}
	out := cmd.Flags().String("out", "", "folder for the drawings (default: the first FOLDER)")
	cache := cmd.Flags().String("cache", defaultCache(), "folder for histories")
	asJSON := cmd.Flags().Bool("json", false, "print one JSON object")
	cmd.RunE = func(cmd *cobra.Command, dirs []string) error {
		if *out == "" {
			*out = dirs[0]
		}
		result, err := bench.Report(cmd.Context(), dirs, *cache, *out)
		if err != nil {
			return err
		}
		return show(result, *asJSON)
	}
	return cmd
}

func defaultCache() string {
	dir, err := os.UserCacheDir()
	if err != nil {
		dir = os.TempDir()
	}
	return filepath.Join(dir, "tidewatch-lab")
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
