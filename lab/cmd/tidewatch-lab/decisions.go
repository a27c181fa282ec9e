//go:build linux

package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch/lab/bench"
)

func decisionsCommand() *cobra.Command {
	r := newRunner("decisions", "Measure how soon and how fast one decider's witnessed answers reach their callers", 0, "field")
	d := bench.Decisions{Length: time.Minute}
	flags := r.cmd.Flags()
	flags.IntVar(&d.Nodes, "nodes", 12, "replicas: a lead, a decider, a witness, a coordinator, and volunteers who call")
	flags.BoolVar(&d.BehindNAT, "nat", false, "link the decider and the volunteers only to three hubs, of which one witnesses")
	flags.Float64Var(&d.Rate, "rate", 20, "calls a second, in all")
	flags.Var((*seconds)(&d.Length), "seconds", "how long to measure")
	flags.IntVar(&d.Waiting, "waiting", 0, "instead, save so many calls before the decider is appointed, and time it through those")
	return r.runs(func(ctx context.Context, c bench.Common) (*bench.Result, error) {
		if d.Nodes <= bench.FirstVolunteer || d.Waiting < 0 || d.Rate*d.Length.Seconds() < 1 {
			return nil, fmt.Errorf("--nodes must be above %d, and --waiting, or --rate and --seconds, must leave calls to measure", bench.FirstVolunteer)
		}
		d.Common = c
		return d.Run(ctx)
	})
}
