//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/lab/bench"
	"tidewatch.example/tidewatch/lab/check"
	"tidewatch.example/tidewatch/lab/flood"
	"tidewatch.example/tidewatch/lab/link"
)

// A runner does what all benchmarks need around them: flags, a binary, a
// scratch folder, a network namespace, repeats and the printing.
type runner struct {
	bench.Common
	output
	cmd      *cobra.Command
	data     string
	traffic  string
	embedded bool
	repeat   int
}

// A benchmark makes one run.
type benchmark func(context.Context, bench.Common) (*bench.Result, error)

func newRunner(name, short string, history int, link string) *runner {
	r := &runner{cmd: &cobra.Command{Use: name, Short: short, Args: cobra.NoArgs}}
	flags := r.cmd.Flags()
	flags.Uint64Var(&r.Seed, "seed", 0, "decides the traffic and the network (default: random)")
	flags.IntVar(&r.History.Ops, "history", history, "operations that the database holds beforehand")
	flags.Uint64Var(&r.History.Seed, "history-seed", 1, "decides that history, which is cached")
	flags.StringVar(&r.Link, "link", link, "field, phone or none")
	flags.StringVar(&r.Congestion, "congestion", "bbr", "bbr or cubic")
	flags.StringVar(&r.traffic, "traffic", "field", "field, or even: evenly spaced writes by coordinators of every group")
	flags.StringVar(&r.Binary, "binary", "", "the tidewatch to measure (default: built from this checkout)")
	flags.StringVar(&r.Cache, "cache", defaultCache(), "folder for histories")
	flags.StringVar(&r.data, "data", "", "folder for the replicas (default: the cache folder)")
	// This leaves evidence to examine. It is off because the folders fill the disk. Set it to look into a failure. It
	// has no gain to measure. See journal/small-switches.md.
	flags.BoolVar(&r.Keep, "keep", false, "leave the replicas' folders and logs behind")
	flags.StringVar(&r.Profile, "profile", "", "folder for one replica's CPU and heap profiles")
	flags.IntVar(&r.repeat, "repeat", 1, "runs, with successive seeds; prints the median and the worst")
	r.output.register(r.cmd)
	return r
}

// schemaFlag is for the benchmarks that can use either schema.
func (r *runner) schemaFlag() {
	r.cmd.Flags().Func("schema", "plain, or groups: each replica follows only its own (default plain)", func(name string) error {
		schema, known := map[string]flood.Schema{"plain": flood.Plain, "groups": flood.Partitioned}[name]
		if !known {
			return errors.New("want plain or groups")
		}
		r.History.Schema = schema
		return nil
	})
}

// runs makes the runner's command run b.
func (r *runner) runs(b benchmark) *cobra.Command {
	r.cmd.RunE = func(cmd *cobra.Command, _ []string) error { return r.run(cmd.Context(), b) }
	return r.cmd
}

// check refuses bad values of the flags that all benchmarks take.
func (r *runner) check() error {
	_, lossy := bench.Links[r.Link]
	switch {
	case !lossy && r.Link != "none":
		return errors.New("--link must be field, phone or none")
	case r.Congestion != "bbr" && r.Congestion != "cubic":
		return errors.New("--congestion must be bbr or cubic")
	case r.traffic != "field" && r.traffic != "even":
		return errors.New("--traffic must be field or even")
	case r.repeat < 1:
		return errors.New("--repeat must be at least 1")
	}
	r.Even = r.traffic == "even"
	return nil
}

func (r *runner) run(ctx context.Context, b benchmark) error {
	if err := r.check(); err != nil {
		return err
	}
	if !link.Isolated() {
		cleanUp, err := r.prepare(ctx)
		if err != nil {
			return err
		}
		defer cleanUp()
		if r.Link != "none" {
			return r.isolate(ctx)
		}
	}
	if !r.cmd.Flags().Changed("seed") {
		r.Seed = rand.Uint64N(1e9)
	}
	var results []*bench.Result
	for i := 0; i < r.repeat && ctx.Err() == nil; i++ {
		c := r.Common
		c.Seed, c.Dir = r.Seed+uint64(i), filepath.Join(r.data, fmt.Sprint("run-", i))
		slog.Info("bench "+r.cmd.Name(), "seed", c.Seed)
		result, err := b(ctx, c)
		if errors.Is(err, link.ErrUnavailable) {
			return err
		}
		results = append(results, r.outcome(c.Seed, result, err))
	}
	if len(results) < r.repeat {
		return context.Cause(ctx)
	}
	return r.deliver(bench.Combine(results), r.Cache)
}

// outcome turns a run that broke off into a result that says so.
func (r *runner) outcome(seed uint64, result *bench.Result, err error) *bench.Result {
	if err == nil {
		return result
	}
	fmt.Fprintln(os.Stderr, "tidewatch-lab:", err)
	var problems check.Problems
	problems.Add(err)
	result = new(bench.Result)
	result.Set("bench", r.cmd.Name())
	result.Set("seed", seed)
	return result.Judge(problems)
}

// prepare makes a scratch folder for the runs, and builds the product there if it must.
func (r *runner) prepare(ctx context.Context) (cleanUp func(), err error) {
	if r.data == "" {
		r.data = r.Cache
	}
	if err := os.MkdirAll(r.data, 0o700); err != nil {
		return nil, err
	}
	sweep(r.data)
	prefix := scratchPrefix
	if r.Keep {
		prefix = "kept-"
	}
	if r.data, err = os.MkdirTemp(r.data, prefix); err != nil {
		return nil, err
	}
	lock, err := disk.Lock(r.data)
	if err != nil {
		return nil, err
	}
	cleanUp = func() {
		lock.Close()
		if !r.Keep {
			os.RemoveAll(r.data)
		}
	}
	if r.Binary == "" {
		r.Binary = filepath.Join(r.data, "tidewatch")
		err = r.build(ctx)
	}
	if err != nil {
		cleanUp()
	}
	return cleanUp, err
}

const scratchPrefix = "tidewatch-scratch-"

// sweep removes the scratch folders of labs that were killed before they could.
func sweep(data string) {
	dirs, _ := filepath.Glob(filepath.Join(data, scratchPrefix+"*"))
	for _, dir := range dirs {
		// A new folder may not have been locked yet.
		if info, err := os.Stat(dir); err != nil || time.Since(info.ModTime()) < time.Minute {
			continue
		}
		if lock, err := disk.Lock(dir); err == nil {
			os.RemoveAll(dir)
			lock.Close()
		}
	}
}

func (r *runner) build(ctx context.Context) error {
	program := "tidewatch.example/tidewatch/cmd/tidewatch"
	if r.embedded {
		program = "tidewatch.example/tidewatch/lab/cmd/tidewatch-embedded"
	}
	slog.Info("building " + path.Base(program))
	compiler := exec.CommandContext(ctx, "go", "build", "-o", r.Binary, program)
	compiler.Env = append(os.Environ(), "CGO_ENABLED=0") // as the README installs it
	if out, err := compiler.CombinedOutput(); err != nil {
		return fmt.Errorf("build tidewatch (run from a checkout, or pass --binary): %w\n%s", err, out)
	}
	return nil
}

// isolate runs this same command again in a private network namespace.
func (r *runner) isolate(ctx context.Context) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	inner := exec.CommandContext(ctx, self, append(os.Args[1:], "--binary", r.Binary, "--data", r.data)...)
	inner.Stdout, inner.Stderr = os.Stdout, os.Stderr
	inner.Cancel = func() error { return inner.Process.Signal(syscall.SIGTERM) }
	inner.WaitDelay = time.Minute
	if err := link.Isolate(inner); err != nil {
		return err
	}
	err = inner.Wait()
	if inner.ProcessState.ExitCode() == 1 {
		return errReported
	}
	return err
}
