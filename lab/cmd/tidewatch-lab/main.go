//go:build linux

// Tidewatch-lab measures Tidewatch: it runs real replicas over lossy links,
// under load, and checks every answer. See lab/README.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch/lab/bench"
	"tidewatch.example/tidewatch/lab/cluster"
	"tidewatch.example/tidewatch/lab/history"
	"tidewatch.example/tidewatch/lab/results"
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
	benchmarks.AddCommand(fieldCommand(), overloadCommand(), crowdCommand(), hubsCommand(), decisionsCommand(), rejoinCommand(), photosCommand(), backlogCommand(),
		stormCommand(), equivocateCommand(), hostileCommand(), thiefCommand(), historyCommand(), callsCommand(), migrateCommand())
	root.AddCommand(benchmarks, reportCommand(), pastCommand(), publishCommand(), simCommand())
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
		Short: "Merge the records of a field run, check every answer, and say how it went"}
	out := cmd.Flags().String("out", "", "folder for the charts (default: the first FOLDER)")
	cache := cmd.Flags().String("cache", defaultCache(), "folder for histories")
	partition := cmd.Flags().Float64Slice("partition", nil, "`FROM,TO` in Unix seconds, if the network was partitioned from outside the lab")
	yardstick := cmd.Flags().Float64("yardstick", 0, "the p99 in `ms` of a reference program on the same machines, to note in the result")
	var o output
	o.register(cmd)
	cmd.RunE = func(cmd *cobra.Command, dirs []string) error {
		if *out == "" {
			*out = dirs[0]
		}
		var cut, healed time.Time
		switch times := *partition; len(times) {
		case 0:
		case 2:
			cut, healed = time.UnixMilli(int64(1000*times[0])), time.UnixMilli(int64(1000*times[1]))
		default:
			return errors.New("--partition takes two times, with a comma between them")
		}
		result, err := bench.Report(cmd.Context(), dirs, *cache, *out, cut, healed)
		if err != nil {
			return err
		}
		if *yardstick > 0 {
			result.Set("yardstick_p99_ms", *yardstick)
		}
		return o.deliver(result, *cache)
	}
	return cmd
}

func pastCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "make-history [FOLDER]", Args: cobra.MaximumNArgs(1),
		Short: "Make a history unless it is cached, and print where it is",
		Long: `Make a history unless it is cached, and print where it is. With FOLDER, copy it there
as the replica of a coordinator of every group, ready for "tidewatch serve --dir FOLDER".`}
	var p history.Params
	cmd.Flags().IntVar(&p.Ops, "history", 100_000, "operations")
	cmd.Flags().Uint64Var(&p.Seed, "history-seed", 1, "decides them")
	cache := cmd.Flags().String("cache", defaultCache(), "folder for histories")
	cmd.RunE = func(cmd *cobra.Command, dirs []string) error {
		past, err := history.Get(cmd.Context(), *cache, p)
		if err != nil {
			return err
		}
		fmt.Println(past.Folder())
		if len(dirs) == 0 {
			return nil
		}
		if files, _ := os.ReadDir(dirs[0]); len(files) > 0 {
			return fmt.Errorf("%s is not empty", dirs[0])
		}
		if err := past.CopyTo(dirs[0]); err != nil {
			return err
		}
		_, err = cluster.NewReplica(cluster.Node{Dir: dirs[0], Signer: past.Device(0)}, cluster.Program{})
		return err
	}
	return cmd
}

func publishCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "publish", Args: cobra.NoArgs,
		Short: "Write the table and the charts of docs/benchmarks.md from the results in docs/results"}
	docs := cmd.Flags().String("docs", "docs", "the folder of documents")
	// This shows how to repeat each result. It is off because the command's usual work is then left undone. Set it to
	// repeat a result by hand. It has no gain to measure. See journal/small-switches.md.
	list := cmd.Flags().Bool("list", false, "only print the command that makes each result on one machine")
	cmd.RunE = func(*cobra.Command, []string) error {
		if !*list {
			return results.Publish(*docs)
		}
		for _, row := range results.Rows {
			if row.Args != "" {
				fmt.Println(os.Args[0], "bench", row.Args, "--repeat 3 --save", filepath.Join(*docs, "results", row.Name+".json"))
			}
		}
		return nil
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
