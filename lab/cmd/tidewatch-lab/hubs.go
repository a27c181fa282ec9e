//go:build linux

package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch/lab/bench"
)

func hubsCommand() *cobra.Command {
	r := newRunner("hubs", "Measure what real hubs cost under the thousands of phones that the lab plays", 20_000, "field")
	h := bench.HubLoad{Warmup: 5 * time.Second, Length: 20 * time.Second}
	flags := r.cmd.Flags()
	flags.IntVar(&h.Hubs, "hubs", 3, "real hubs, of which each phone dials three")
	flags.IntVar(&h.Phones, "phones", 2000, "phones, which make all the writes")
	flags.IntVar(&h.Cores, "cores", 0, "keep each hub to so many cores of its own (default: any)")
	flags.BoolVar(&h.Kill, "kill", false, "one hub loses power a third of the way through")
	flags.Float64Var(&h.Rate, "rate", 2000, "writes a second, in all")
	flags.Var((*seconds)(&h.Length), "seconds", "how long to measure")
	return r.runs(func(ctx context.Context, c bench.Common) (*bench.Result, error) {
		switch {
		case h.Hubs < 2 || h.Phones < 2 || h.Cores < 0 || h.Rate*h.Length.Seconds() < 1:
			return nil, errors.New("--hubs and --phones must be at least 2, and --rate and --seconds must leave writes to measure")
		case c.Even:
			return nil, errors.New("this benchmark does not take --traffic even")
		}
		h.Common = c
		return h.Run(ctx)
	})
}
