// Command tidewatch-check tests Tidewatch's promises from outside. See check/README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tidewatch.example/tidewatch/check/agent"
	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/judge"
	"tidewatch.example/tidewatch/check/liar"
	"tidewatch.example/tidewatch/check/local"
	"tidewatch.example/tidewatch/check/netns"
	"tidewatch.example/tidewatch/check/replica"
	"tidewatch.example/tidewatch/check/story"
)

const usage = `usage:
  tidewatch-check run [flags]         run replicas, load, liars and faults on this machine, and judge them
  tidewatch-check scenarios [flags]   the same, with scripted failures in place of random ones: large revocations, restores, and more
  tidewatch-check eclipses [flags]    have liars try to keep a replica from catching up, by each tactic in turn
  tidewatch-check stories [flags]     act out cases in which two features meet, each with a few replicas
  tidewatch-check values [flags]      the same for erasable values and encrypted folders, also under load and faults
  tidewatch-check phones [flags]      the same for phones behind NAT, on hubs that lie and fail; needs root
  tidewatch-check machine [flags]     be one of several machines, with faults from outside
  tidewatch-check judge FOLDER...     judge the records of a run, one folder for each replica
  tidewatch-check mutations [flags]   plant bugs from outside, and see each caught
Give -h after a command for its flags.`

const stockUsage = "rows a second that each replica also changes in a table which outgrows its caches"

var errBroken = errors.New("a promise was broken")

func main() {
	commands := map[string]func(context.Context, *flag.FlagSet, []string) error{
		"run":       run,
		"scenarios": scenarios,
		"eclipses":  eclipses,
		"stories":   stories,
		"values":    values,
		"phones":    phones,
		"machine":   machine,
		"judge":     judgeFolders,
		"mutations": mutations,
	}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		fmt.Fprintln(os.Stderr, usage)
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := commands[os.Args[1]](ctx, flag.NewFlagSet(os.Args[1], flag.ExitOnError), os.Args[2:])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "tidewatch-check:", err)
		os.Exit(1)
	}
}

// localFlags parses the flags of a check on one machine, and makes the folder and binary that they leave out.
func localFlags(flags *flag.FlagSet, args []string, c *local.Config) (cleanUp func(), err error) {
	flags.StringVar(&c.Binary, "binary", "", "the tidewatch binary (default: build ./cmd/tidewatch)")
	flags.StringVar(&c.Out, "out", "", "a new folder for the records (default: a temporary one, which is kept after a failure)")
	flags.Uint64Var(&c.Seed, "seed", 1, "decides the keys, transactions, attacks and faults")
	flags.Float64Var(&c.Stock, "stock", 0, stockUsage)
	flags.Var(&c.Rules, "rules", "the rules under which the database begins: latest (the default), 1, 2 or 3")
	flags.Parse(args)
	scratch, err := os.MkdirTemp("", "tidewatch-check")
	if err != nil {
		return nil, err
	}
	if c.Out == "" {
		c.Out = filepath.Join(scratch, "records")
	}
	if c.Binary == "" {
		c.Binary, err = replica.Build(scratch)
	} else {
		c.Binary, err = exec.LookPath(c.Binary)
	}
	return func() { os.RemoveAll(scratch) }, err
}

// partFlag adds a flag that splits a list among several machines. The result reports whether an item is this machine's.
func partFlag(flags *flag.FlagSet) func(index int) bool {
	part, parts := 1, 1
	flags.Func("part", "K/N: just every Nth item, from the Kth", func(s string) error {
		if _, err := fmt.Sscanf(s, "%d/%d", &part, &parts); err != nil || part < 1 || part > parts {
			return errors.New("it must be K/N, with K from 1 to N")
		}
		return nil
	})
	return func(index int) bool { return index%parts == part-1 }
}

func run(ctx context.Context, flags *flag.FlagSet, args []string) error {
	c := local.Config{Log: os.Stderr}
	flags.IntVar(&c.Replicas, "replicas", 6, "how many replicas")
	flags.Float64Var(&c.Rate, "rate", 60, "writes a second at each replica, at most")
	flags.DurationVar(&c.Duration, "duration", 90*time.Second, "how long faults go on")
	flags.DurationVar(&c.Hold, "hold", time.Second, "how long a fault usually lasts")
	flags.IntVar(&c.Deliveries, "deliveries", len(liar.Deliveries), "in how many ways each attack is made before the faults; 0 for no liars")
	flags.StringVar(&c.Released, "released", "", "the binary of a release, whose folders are then upgraded under load; needs -rules that it has")
	flags.StringVar(&c.Attacks, "attacks", "", "before the faults, make just the attacks whose names contain this")
	// This also checks how replicas choose peers. It is off because it needs root. Set it after a change to peering.
	// It has no gain to measure. See journal/checking-from-outside.md.
	flags.BoolVar(&c.Discovery, "discovery", false, "give each replica a network namespace, lose 2% of packets, and let the replicas find each other; needs root")
	// This also checks the promises about groups. It is off because the others are checked on a whole database. Set it
	// for a second run, after any change to the engine. It has no gain to measure. See
	// journal/checking-from-outside.md.
	flags.BoolVar(&c.Groups, "groups", false, "partition the database, with half of the replicas in each of two groups")
	flags.Func("faults", "only these, with commas between: none, "+strings.Join(local.FaultNames(), ", "), func(s string) error {
		c.Faults = slices.DeleteFunc(strings.Split(s, ","), func(name string) bool { return name == "none" })
		return nil
	})
	return runLocal(ctx, flags, args, &c)
}

func scenarios(ctx context.Context, flags *flag.FlagSet, args []string) error {
	if ran, err := netns.Isolate(ctx); ran {
		return err
	}
	c := local.Config{Log: os.Stderr, Hold: time.Second, Scenarios: local.ScenarioNames(), Size: local.Whole}
	flags.IntVar(&c.Replicas, "replicas", 6, "how many replicas")
	flags.Float64Var(&c.Rate, "rate", 40, "writes a second at each replica, at most")
	flags.IntVar(&c.Deliveries, "liars", 1, "0 for no liars")
	flags.IntVar(&c.Size.Batch, "batch", c.Size.Batch, "operations that each revocation of the mass invalidation cancels")
	flags.IntVar(&c.Size.Invalidations, "invalidations", c.Size.Invalidations, "rounds of the mass invalidation")
	flags.IntVar(&c.Size.Restores, "restores", c.Size.Restores, "how often one device is restored")
	flags.IntVar(&c.Size.Backlog, "backlog", c.Size.Backlog, "bytes behind the slow uplink")
	flags.StringVar(&c.Size.Tactics, "tactics", "", "with -only eclipse, just the tactics whose names contain this")
	flags.Func("only", "only these, with commas between: "+strings.Join(c.Scenarios, ", "), func(s string) error {
		c.Scenarios = strings.Split(s, ",")
		return nil
	})
	return runLocal(ctx, flags, args, &c)
}

// eclipses gives each tactic a database of its own, or the liars' writes would add to the next one's backlog.
func eclipses(ctx context.Context, flags *flag.FlagSet, args []string) error {
	c := local.Config{Log: os.Stderr, Hold: time.Second, Deliveries: 1, Scenarios: []string{local.Eclipse}, Size: local.Whole}
	flags.IntVar(&c.Replicas, "replicas", 3, "how many replicas")
	flags.Float64Var(&c.Rate, "rate", 20, "writes a second at each replica, at most")
	only := flags.String("only", "", "just the tactics whose names contain this")
	inPart := partFlag(flags)
	cleanUp, err := localFlags(flags, args, &c)
	if err != nil {
		return err
	}
	out, played := c.Out, 0
	for i, tactic := range local.TacticNames() {
		if !inPart(i) || !strings.Contains(tactic, *only) || ctx.Err() != nil {
			continue
		}
		c.Size.Tactics = tactic
		c.Out = filepath.Join(out, strings.ReplaceAll(c.Size.Tactics, " ", "-"))
		played++
		if failed := runAndJudge(ctx, c); failed != nil {
			err = errors.Join(err, fmt.Errorf("seed %d, records in %s: %w", c.Seed, c.Out, failed))
		}
	}
	if err != nil {
		return err
	}
	cleanUp()
	if played == 0 {
		return fmt.Errorf("no tactic's name contains %q; there are %q", *only, local.TacticNames())
	}
	return ctx.Err()
}

func stories(ctx context.Context, flags *flag.FlagSet, args []string) error {
	return play(ctx, flags, args, func() []story.Story { return slices.Concat(story.Long, story.All) })
}

func values(ctx context.Context, flags *flag.FlagSet, args []string) error {
	return play(ctx, flags, args, func() []story.Story { return story.Values })
}

func phones(ctx context.Context, flags *flag.FlagSet, args []string) error {
	if ran, err := netns.Isolate(ctx); ran {
		return err
	}
	count := flags.Int("phones", 12, "how many phones; with 120, each hub has so many links that it serves them in turns")
	return play(ctx, flags, args, func() []story.Story { return []story.Story{story.Phones(*count)} })
}

// play plays some stories, a few at a time, and prints a line for each. It asks for the stories once it has parsed the flags.
func play(ctx context.Context, flags *flag.FlagSet, args []string, stories func() []story.Story) error {
	var c local.Config
	only := flags.String("only", "", "just the stories whose names contain this")
	flags.StringVar(&c.Released, "released", "", "the binary of the first release, for the stories of upgrades")
	atOnce := flags.Int("parallel", 4, "how many are played at once")
	cleanUp, err := localFlags(flags, args, &c)
	if err != nil {
		return err
	}
	defer cleanUp()
	var all sync.WaitGroup
	var broken atomic.Bool
	slots := make(chan struct{}, max(1, *atOnce))
	list, played := stories(), 0
	if c.Released != "" {
		list = slices.Concat(story.Upgrades, list)
	}
	for _, s := range list {
		if !strings.Contains(s.Name, *only) {
			continue
		}
		played++
		slots <- struct{}{}
		all.Go(func() {
			defer func() { <-slots }()
			if err := s.Run(ctx, story.Setting{Binary: c.Binary, Released: c.Released, Seed: c.Seed, Out: c.Out}); err != nil {
				broken.Store(true)
				fmt.Printf("BROKEN  %s, of the promises %v\n        %v\n", s.Name, s.Promises, err)
			} else {
				fmt.Printf("held    %s, of the promises %v\n", s.Name, s.Promises)
			}
		})
	}
	all.Wait()
	if played == 0 {
		return fmt.Errorf("no story's name contains %q", *only)
	}
	if broken.Load() {
		return errBroken
	}
	return nil
}

func runLocal(ctx context.Context, flags *flag.FlagSet, args []string, c *local.Config) error {
	cleanUp, err := localFlags(flags, args, c)
	if err != nil {
		return err
	}
	if c.Discovery {
		if ran, err := netns.Isolate(ctx); ran {
			cleanUp()
			return err
		}
	}
	if err := runAndJudge(ctx, *c); err != nil {
		return fmt.Errorf("seed %d, records in %s: %w", c.Seed, c.Out, err)
	}
	cleanUp()
	return nil
}

func mutations(ctx context.Context, flags *flag.FlagSet, args []string) error {
	c := local.Config{Replicas: 3, Rate: 100, Duration: 10 * time.Second, Hold: time.Second, Deliveries: 1, Size: local.Short, Log: io.Discard}
	only := flags.String("only", "", "just the bugs whose names contain this")
	inPart := partFlag(flags)
	cleanUp, err := localFlags(flags, args, &c)
	if err != nil {
		return err
	}
	defer cleanUp()
	out, missed := c.Out, 0
	for i, mutation := range local.Mutations {
		if !inPart(i) || !strings.Contains(mutation.Name, *only) {
			continue
		}
		c.Mutation = mutation
		c.Faults = append([]string{}, c.Mutation.Faults...)
		c.Scenarios = c.Mutation.Scenarios
		c.Groups = c.Mutation.Groups
		c.Out = filepath.Join(out, strings.ReplaceAll(c.Mutation.Name, " ", "-"))
		report, err := local.Run(ctx, c)
		if err != nil {
			return fmt.Errorf("%s: %w", c.Mutation.Name, err)
		}
		for _, promise := range c.Mutation.Breaks {
			if evidence := report.Broken[promise]; len(evidence) > 0 {
				fmt.Printf("caught  %-32s %-13s %.110s\n", c.Mutation.Name, promise, evidence[0])
			} else {
				fmt.Printf("MISSED  %-32s %s\n", c.Mutation.Name, promise)
				missed++
			}
		}
	}
	if missed > 0 {
		return fmt.Errorf("%d planted bugs were missed", missed)
	}
	return nil
}

func machine(ctx context.Context, flags *flag.FlagSet, args []string) (err error) {
	var c agent.Config
	hosts := flags.String("hosts", "", "every machine, as HOST or HOST:PORT, with commas between; the port is 7400 unless given")
	seed := flags.Uint64("seed", 1, "the same on every machine")
	// This also checks the promises about groups. It is off because the others are checked on a whole database. Set it
	// for a second run, after any change to the engine. It has no gain to measure. See
	// journal/checking-from-outside.md.
	groups := flags.Bool("groups", false, "partition the database; the same on every machine")
	// This checks erasable values and encrypted folders in place of the other promises, and each machine judges its own
	// record. Set it for a second run beside the first, with another port and folders. It has no gain to measure. See
	// journal/checking-from-outside.md.
	withValues := flags.Bool("values", false, "store and erase values instead, with every other folder encrypted; the same on every machine")
	start := flags.Int64("start", 0, "when the load begins, in Unix seconds; the same on every machine")
	duration := flags.Duration("duration", 2*time.Minute, "how long the load lasts; the faults must end by then, and the check ends 35 s later")
	flags.IntVar(&c.Index, "index", -1, "this machine's place in -hosts, from 0")
	flags.Float64Var(&c.Rate, "rate", 50, "writes a second on this machine, at most")
	flags.Float64Var(&c.Stock, "stock", 0, stockUsage)
	// This shows that the check can see a lost write: with it a first power cut lost 885, and without it 40 cuts lost
	// none. It is off because the run must then fail. Set it only for that control. See
	// journal/checking-from-outside.md.
	flags.BoolVar(&c.NoFsync, "no-fsync", false, "the control: have the kernel ignore the replica's fsyncs, so that a power cut must break a promise")
	flags.StringVar(&c.Folder.Binary, "binary", "", "the tidewatch binary")
	flags.StringVar(&c.Folder.Dir, "data", "", "the replica's folder, on the disk under test")
	flags.StringVar(&c.Out, "out", "", "the folder for the record, which must keep all that is written to it")
	flags.Parse(args)
	addrs := strings.Split(*hosts, ",")
	hasPlace := len(addrs) >= 2 && c.Index >= 0 && c.Index < len(addrs)
	hasPaths := c.Folder.Binary != "" && c.Folder.Dir != "" && c.Out != ""
	if !hasPlace || !hasPaths || *start == 0 {
		return errors.New("machine needs -hosts (two or more), -index, -start, -binary, -data and -out")
	}
	for i, addr := range addrs {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			addrs[i] = net.JoinHostPort(addr, "7400")
		}
	}
	for _, peer := range agent.Neighbours(c.Index, len(addrs)) {
		c.Peers = append(c.Peers, addrs[peer])
	}
	host, port, _ := net.SplitHostPort(addrs[c.Index])
	if host != "127.0.0.1" {
		host = "0.0.0.0"
	}
	c.World = app.NewWorld(*seed, len(addrs), *groups)
	c.Listen = net.JoinHostPort(host, port)
	if c.Clock, err = agent.SteadyClock(c.Out, time.Unix(*start, 0)); err != nil {
		return err
	}
	if !*withValues {
		return agent.RunMachine(ctx, c, *duration)
	}
	m := story.Machine{Dir: c.Folder.Dir, Index: c.Index, Count: len(addrs), Listen: c.Listen, Peers: c.Peers, Clock: c.Clock, NoFsync: c.NoFsync}
	m.Setting = story.Setting{Binary: c.Folder.Binary, Seed: *seed, Out: c.Out}
	return m.Run(ctx, *duration)
}

func judgeFolders(_ context.Context, flags *flag.FlagSet, args []string) error {
	flags.Parse(args)
	if flags.NArg() == 0 {
		return errors.New("judge needs the folder of each replica's record")
	}
	return verdict(judge.Folders(flags.Args()...))
}

func runAndJudge(ctx context.Context, c local.Config) error {
	report, err := local.Run(ctx, c)
	if err = verdict(report, err); errors.Is(err, errBroken) {
		local.Explain(os.Stdout, c, report)
	}
	return err
}

func verdict(report *judge.Report, err error) error {
	if err != nil {
		return err
	}
	report.Print(os.Stdout)
	if !report.OK() {
		return errBroken
	}
	return nil
}
