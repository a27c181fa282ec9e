//go:build linux

package main

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch/internal/testing/liar"
	"tidewatch.example/tidewatch/internal/testing/sim"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

func simCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "sim", Short: "Run replicas on a simulated clock, network and disk", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() }}
	cmd.AddCommand(chaosCommand(), latencyCommand(), collusionCommand())
	return cmd
}

func chaosCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "chaos", Short: "Check the promises under faults and liars, for a range of seeds", Args: cobra.NoArgs}
	first := cmd.Flags().Uint64("seed", 1, "the first seed")
	count := cmd.Flags().Uint64("seeds", 100, "how many seeds")
	most := cmd.Flags().Int("failures", 10, "stop after this many")
	var variant sim.Variant
	// Each of these six searches a kind of fault that the plain simulation lacks. They are off so that a seed means
	// one small, quick run. Set one after a change to what it covers, or --mixed for a wide search. They have no gain
	// to measure. See journal/simulator.md.
	cmd.Flags().BoolVar(&variant.Backlogs, "backlogs", false, "have 40,000 members, and backlogs of thousands of their operations")
	cmd.Flags().BoolVar(&variant.Groups, "groups", false, "partition the database, and have liars fake parents and marks")
	cmd.Flags().BoolVar(&variant.GrantsInRoot, "grants-in-root", false, "with --groups, make volunteers' grants in the root, as under rules 2")
	cmd.Flags().BoolVar(&variant.Phones, "phones", false, "give every device a phone's line")
	cmd.Flags().BoolVar(&variant.Restores, "restores", false, "restore one device from a backup again and again, while it writes")
	cmd.Flags().BoolVar(&variant.SlowDisks, "slow-disks", false, "make a save take up to half a second")
	mixed := cmd.Flags().Bool("mixed", false, "let each seed choose one of those variants, or none")
	run := func(seed uint64) (sim.Outcome, error) {
		if *mixed {
			return sim.VariantFor(seed).Chaos(seed)
		}
		return variant.Chaos(seed)
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var (
			next           atomic.Uint64
			wg             sync.WaitGroup
			mu             sync.Mutex
			passed, failed int
			slow           = map[string]int{}
			total          = sim.Outcome{Faults: map[string]int{}}
		)
		record := func(out sim.Outcome, err error) (goOn bool) {
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				fmt.Println(err)
				failed++
				return failed < *most
			}
			passed++
			if out.Obstacle != "" {
				slow[out.Obstacle]++
			}
			total.Operations += out.Operations
			total.Replicas, total.Converged = max(total.Replicas, out.Replicas), max(total.Converged, out.Converged)
			for kind, n := range out.Faults {
				total.Faults[kind] += n
			}
			return failed < *most
		}
		for range runtime.GOMAXPROCS(0) {
			wg.Go(func() {
				for cmd.Context().Err() == nil {
					i := next.Add(1) - 1
					if i >= *count || !record(run(*first+i)) {
						return
					}
				}
			})
		}
		wg.Wait()
		for _, kind := range slices.Sorted(maps.Keys(total.Faults)) {
			fmt.Printf("%8d %s\n", total.Faults[kind], kind)
		}
		fmt.Printf("%d operations, up to %d replicas, slowest convergence %v\n", total.Operations, total.Replicas, total.Converged)
		for _, obstacle := range slices.Sorted(maps.Keys(slow)) {
			fmt.Printf("%d took over 30 s, with %s\n", slow[obstacle], obstacle)
		}
		fmt.Printf("%d passed, %d failed\n", passed, failed)
		if failed > 0 {
			return errReported
		}
		return cmd.Context().Err()
	}
	return cmd
}

func latencyCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "latency", Short: "Measure how long writes take to spread over field links", Args: cobra.NoArgs}
	load, flags := sim.Load{Path: simnet.FieldPath, Line: simnet.FieldLine, Costs: sim.LaptopCosts}, cmd.Flags()
	seed := flags.Uint64("seed", 1, "decides the traffic and the network")
	liars := flags.Float64("liars", 5, "percent of replicas that lie")
	// These two attack pushes and the frontier. They are off so that runs can be compared with older builds'. Set them
	// after a change to either. They have no gain to measure. See journal/recovery.md.
	flags.BoolVar(&load.Feign, "feign", false, "have the liars attack stripes and hop counts")
	flags.IntVar(&load.Chains, "chains", 0, "stolen keys that try to keep every place in the frontier")
	flags.IntVar(&load.Replicas, "nodes", 1000, "replicas, liars included")
	flags.IntVar(&load.Writers, "writers", 1000, "the most replicas that write")
	flags.IntVar(&load.Population, "population", 0, "members without replicas, who write in place of the replicas")
	flags.IntVar(&load.Groups, "groups", 0, "partition the database into so many groups, of which each replica follows its own")
	flags.IntVar(&load.Offline, "offline", 0, "further members, who never come")
	phones := flags.Float64("phones", 0, "percent of replicas that are on a phone's line")
	// This models a kernel without BBR, where a lossy link carried 0.13 MB/s in place of 10.4. It is off because BBR
	// is the default. Set it to see what such devices get. See journal/link-cost.md.
	flags.BoolVar(&load.Path.Cubic, "cubic", false, "take every loss for congestion")
	flags.Float64Var(&load.Churn, "churn", 0, "replicas that restart in each second")
	flags.DurationVar(&load.Warmup, "warmup", 3*time.Second, "simulated time for which writing goes on beforehand")
	flags.DurationVar(&load.TroubleLasts, "trouble", 0, "how long a surge, a stall, a partition or starving lasts")
	// These two show how the network recovers from a stall or a partition. They are off because the usual run measures
	// a steady load. Set one, with --trouble, after a change to catching up. They have no gain to measure. See
	// journal/too-many-heads.md.
	flags.BoolVar(&load.Stall, "stall", false, "stop every replica meanwhile")
	flags.BoolVar(&load.Partition, "partition", false, "cut the network in two meanwhile")
	flags.Float64Var(&load.Surge, "surge", 0, "how many times as high the rate is meanwhile")
	starved := flags.Float64("starved", 0, "percent of replicas that are starved meanwhile")
	flags.Float64Var(&load.Slowdown, "slowdown", 20, "how many times as slow their processors are")
	flags.Float64Var(&load.Rate, "rate", 100, "writes a second, in all")
	flags.DurationVar(&load.Cooldown, "cooldown", 0, "simulated time for which writing goes on afterwards")
	flags.DurationVar(&load.Length, "length", 5*time.Second, "simulated time to measure")
	flags.DurationVar(&load.Costs.Step, "step-cost", load.Costs.Step, "processor time for each step")
	flags.DurationVar(&load.Costs.Verify, "verify-cost", load.Costs.Verify, "processor time to check an operation")
	flags.DurationVar(&load.Costs.Parent, "parent-cost", load.Costs.Parent, "processor time for each of its parents")
	flags.DurationVar(&load.Costs.Show, "show-cost", load.Costs.Show, "processor time to show an operation")
	cmd.RunE = func(*cobra.Command, []string) error {
		load.Liars, load.Writers = *liars/100, min(load.Writers, load.Replicas)
		load.Phones, load.Starved = *phones/100, *starved/100
		delays, err := sim.Latency(*seed, load)
		fmt.Printf("%+v\n", delays)
		return err
	}
	return cmd
}

func collusionCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "collusion", Short: "Measure what a forker and its colluders cost, over field links", Args: cobra.NoArgs}
	plot, flags := sim.Plot{Load: sim.Load{Path: simnet.FieldPath, Line: simnet.FieldLine, Costs: sim.LaptopCosts}}, cmd.Flags()
	seed := flags.Uint64("seed", 1, "decides the traffic and the network")
	style := flags.String("style", string(liar.Hidden), "how the colluders vouch: direct, hidden, nested, buried or dripped")
	flags.IntVar(&plot.Replicas, "nodes", 100, "honest replicas")
	flags.Float64Var(&plot.Rate, "rate", 100, "honest writes a second, in all")
	flags.DurationVar(&plot.Length, "length", 30*time.Second, "simulated time for which the attack lasts")
	flags.IntVar(&plot.Branches, "branches", 50_000, "branches that the key signs")
	flags.IntVar(&plot.Reach, "links", 30, "replicas that the key, and each colluder, is linked to")
	flags.IntVar(&plot.Colluders, "colluders", 10, "keys that vouch for the branches")
	cmd.RunE = func(*cobra.Command, []string) error {
		plot.Writers, plot.Style = plot.Replicas, liar.Style(*style)
		damage, err := sim.Collusion(*seed, plot)
		fmt.Printf("%+v\n", damage)
		return err
	}
	return cmd
}
