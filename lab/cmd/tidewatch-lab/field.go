//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch/lab/bench"
	"tidewatch.example/tidewatch/lab/flood"
	"tidewatch.example/tidewatch/lab/load"
)

// fieldFlags describe a bench.Field. The commands field and overload differ only in their defaults.
type fieldFlags struct {
	*runner
	field  bench.Field
	liars  float64 // percent
	spread bench.Spread
	start  int64

	partition, starvation, surge, stall fault
}

// A fault's times count from the warm-up's end.
type fault struct{ at, length time.Duration }

func (f fault) period(warmup time.Duration, happens bool) load.Period {
	if !happens {
		return load.Period{}
	}
	return load.Period{From: warmup + f.at, To: warmup + f.at + f.length}
}

func fieldCommand() *cobra.Command {
	f := &fieldFlags{runner: newRunner("field", "Time each write from its origin to every other replica", 100_000, "field")}
	f.field.Scenario = bench.Scenario{Rate: 2000, Warmup: 5 * time.Second, Length: 2 * time.Minute}
	f.register()
	f.cmd.RunE = func(cmd *cobra.Command, _ []string) error { return f.execute(cmd.Context()) }
	return f.cmd
}

func overloadCommand() *cobra.Command {
	const afterwards = 40 * time.Second
	f := &fieldFlags{runner: newRunner("overload", "Starve some replicas, or overload all, and time the recovery", 100_000, "field")}
	f.field.Name = "overload"
	f.field.Scenario = bench.Scenario{Rate: 1500, Warmup: 10 * time.Second, Starved: 15}
	f.register()
	f.cmd.Flags().Lookup("seconds").Usage += fmt.Sprint(" (default: until ", afterwards, " after the fault)")
	f.cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		s := &f.field.Scenario
		// Starving is the fault, unless another is asked for.
		defaults := map[string]string{"partition-at": "25"}
		if s.SurgeFactor > 0 || s.Writers > 0 || s.Cores > 0 || f.stall.length > 0 || f.partition.length > 0 {
			defaults["starve"] = "0"
		}
		if s.Writers > 0 {
			maps.Copy(defaults, map[string]string{"rate": "2000", "nodes": "40", "busy": "0.65", "warmup": "20"})
		}
		if s.Cores > 0 {
			delete(defaults, "busy")
		}
		for name, value := range defaults {
			if flag := cmd.Flags().Lookup(name); !flag.Changed {
				_ = flag.Value.Set(value) // these are all valid
			}
		}
		if s.Length == 0 {
			f.schedule()
			s.Length = max(f.stall.at, max(s.Starvation.To, s.Surge.To, s.Stall.To, s.Partition.To)-s.Warmup) + afterwards
			if s.Writers > 0 && (s.SurgeFactor > 0 || f.partition.length > 0) {
				s.Length += 3 * afterwards // The processors have no room to recover sooner.
			}
		}
		return f.execute(cmd.Context())
	}
	return f.cmd
}

func (f *fieldFlags) register() {
	s, flags := &f.field.Scenario, f.cmd.Flags()
	s.Settle = 40 * time.Second
	f.starvation = fault{at: 25 * time.Second, length: 80 * time.Second}
	f.surge = fault{at: 25 * time.Second, length: 20 * time.Second}
	f.stall = fault{at: 25 * time.Second}

	flags.IntVar(&s.Nodes, "nodes", 100, "replicas, liars included")
	f.schemaFlag()
	// See history.Params.Crowded.
	flags.BoolVar(&f.History.Crowded, "crowded", false, "enrol all 40,000 members in the history, however few --nodes there are")
	flags.Float64Var(&f.liars, "liars", 5, "percent of nodes that lie")
	// These two attack pushes and the frontier. They are off so that runs can be compared with older builds'. Set them
	// after a change to either. They have no gain to measure. See journal/recovery.md.
	flags.BoolVar(&s.Feign, "feign", false, "have the liars attack stripes and hop counts")
	flags.IntVar(&f.field.Outsiders, "chains", 0, "stolen keys that try to keep every place in the frontier, on one machine")
	flags.Float64Var(&s.Phones, "phones", 0, "percent of nodes on phone links")
	// This includes the choice of peers in the run. It is off because a fixed topology makes runs comparable. Set it
	// after a change to peering. It has no gain to measure. See journal/peer-selection.md.
	flags.BoolVar(&s.Discovery, "discovery", false, "give each replica one address, and let it choose its peers")
	// Without this, hubs on a crowded machine showed 547 of 2,000 operations a second. It is off because it needs
	// privileges and flatters the result. Set it when each hub would have its own processor in the field. See
	// journal/groups-under-load.md.
	flags.BoolVar(&s.FavourHubs, "favour-hubs", false, "with --schema groups: give hubs nine times the usual share of a crowded machine, which needs privileges")
	flags.Float64Var(&s.Unreachable, "unreachable", 0, "with --schema groups: percent of the members whom nobody can call, as behind NAT")
	flags.IntVar(&s.Hubs, "hubs", 0, "with --schema groups: how many nodes are hubs (default: one in a hundred, or one for ten groups)")
	flags.IntVar(&s.LyingHubs, "lying-hubs", 0, "how many of --hubs lie, besides --liars")
	flags.IntVar(&s.DyingHubs, "dying-hubs", 0, "how many of --hubs lose power a third of the way through, until the load ends")
	flags.IntVar(&s.HubLinks, "hub-links", 0, "with --discovery: how many members each hub has room for (default: the product's)")
	flags.Float64Var(&s.Rate, "rate", s.Rate, "writes a second, in all; 0 measures idling")
	flags.Var((*seconds)(&s.Length), "seconds", "how long to measure")
	flags.Var((*seconds)(&s.Warmup), "warmup", "how long to write before measuring")
	flags.Var((*seconds)(&s.Settle), "settle", "the most time for converging afterwards")
	flags.StringVar(&f.field.Out, "out", "", "folder for the run's record, which the report command reads, and its charts")

	// This shows whether the flag tells anything. It is off because the calls take the replicas' processor time. Set it
	// after a change to catching up. It has no gain to measure. See journal/one-meaning-of-synced.md.
	flags.BoolVar(&s.CountSynced, "count-synced", false, "ask each replica once a second whether it is synced")
	flags.Float64Var(&s.Churn, "churn", 0, "percent of replicas killed and restarted")
	flags.Var((*seconds)(&f.partition.length), "partition", "how long to split the network")
	flags.Var((*seconds)(&f.partition.at), "partition-at", "when to, from the warm-up's end")
	flags.Float64Var(&s.CutOff, "cut-off", 50, "percent of nodes on the partition's far side")
	flags.Float64Var(&s.Starved, "starve", s.Starved, "percent of nodes, or with --hosts of machines, to starve of processor time")
	flags.Float64Var(&s.StarvedShare, "starve-share", 0.25, "what they get, as a share of what they used before")
	flags.Var((*seconds)(&f.starvation.at), "starve-at", "when to starve them, from the warm-up's end")
	flags.Var((*seconds)(&f.starvation.length), "starve-for", "how long to")
	flags.Float64Var(&s.SurgeFactor, "surge", 0, "multiply the rate by this for a while")
	flags.Var((*seconds)(&f.surge.at), "surge-at", "when to, from the warm-up's end")
	flags.Var((*seconds)(&f.surge.length), "surge-for", "how long to")
	flags.IntVar(&s.Writers, "writers", 0, "keys that write, of which each replica stands for many (default: one for each)")
	flags.Float64Var(&s.Busy, "busy", 0, "limit each replica's processor time, so that it needs this share of it in the calm")
	flags.Float64Var(&s.Cores, "cores", 0, "limit each replica to so many cores, from the start of the warm-up")
	flags.Float64Var(&s.Limited, "limited", 100, "percent of nodes, or with --hosts of machines, that --cores applies to")
	flags.Var((*seconds)(&f.stall.length), "stall", "how long to stop every replica")
	flags.Var((*seconds)(&f.stall.at), "stall-at", "when to, from the warm-up's end")

	flags.StringSliceVar(&f.spread.Hosts, "hosts", nil, "run on these machines, over their real links")
	flags.IntVar(&s.HubMachines, "hub-hosts", 0, "with --hosts and --schema groups: so many of the first machines hold the hubs, and nothing else")
	flags.IntVar(&f.spread.Index, "index", 0, "with --hosts: this machine's place in the list, from 0")
	flags.IntVar(&f.spread.Port, "port", 7000, "with --hosts: the first of one port for each node on a machine")
	flags.Int64Var(&f.start, "start", 0, "with --hosts: when writing starts, in Unix seconds")
}

// schedule puts the faults in the scenario.
func (f *fieldFlags) schedule() {
	s := &f.field.Scenario
	s.Partition = f.partition.period(s.Warmup, f.partition.length > 0)
	s.Starvation = f.starvation.period(s.Warmup, s.Starved > 0)
	s.Surge = f.surge.period(s.Warmup, s.SurgeFactor != 0)
	s.Stall = f.stall.period(s.Warmup, f.stall.length > 0)
}

func (f *fieldFlags) execute(ctx context.Context) error {
	s := &f.field.Scenario
	s.Liars = int(math.Round(f.liars*float64(s.Nodes)/100)) + s.LyingHubs
	f.schedule()
	if err := s.Check(); err != nil {
		return err
	}
	if s.HubMachines < 0 || s.HubMachines > 0 && (s.HubMachines >= len(f.spread.Hosts) || f.History.Schema != flood.Partitioned) {
		return errors.New("--hub-hosts needs --schema groups, and must leave some of --hosts for the members")
	}
	if len(f.spread.Hosts) > 0 {
		return f.runSpread(ctx)
	}
	return f.run(ctx, func(ctx context.Context, c bench.Common) (*bench.Result, error) {
		f.field.Common = c
		if f.field.Outsiders > 0 {
			f.field.Before = bench.KeepPlaces
		}
		return f.field.Run(ctx)
	})
}

func (f *fieldFlags) runSpread(ctx context.Context) error {
	for _, flag := range []string{"index", "seed", "start", "binary", "data", "out"} {
		if !f.cmd.Flags().Changed(flag) {
			return fmt.Errorf("--hosts needs --%s too", flag)
		}
	}
	field, s := f.field, f.spread
	switch {
	case s.Index < 0 || s.Index >= len(s.Hosts) || len(s.Hosts) > field.Nodes:
		return errors.New("--index must be a place in --hosts, and there must be a node for each host")
	case s.Port < 1:
		return errors.New("--port must be above 0")
	case f.repeat != 1 || f.cmd.Flags().Changed("link"):
		return errors.New("--hosts takes neither --repeat nor --link")
	}
	if err := f.check(); err != nil {
		return err
	}
	s.Start = time.Unix(f.start, 0)
	field.Common = f.Common
	field.Link = "real"
	field.Dir = filepath.Join(f.data, fmt.Sprint("run-", f.Seed, "-", f.start, "-", s.Index))
	if !f.cmd.Flags().Changed("cache") {
		field.Cache = filepath.Join(f.data, "cache")
	}
	result, err := field.RunSpread(ctx, s)
	return show(f.outcome(f.Seed, result, err), f.json)
}
