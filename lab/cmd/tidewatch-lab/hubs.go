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
	flags.BoolVar(&h.Revive, "revive", false, "with --kill: that hub starts again when the load ends")
	flags.Var((*seconds)(&h.Stall), "stall", "stop every hub for so long, a third of the way through")
	flags.Var((*seconds)(&h.Squeeze), "squeeze", "narrow every hub's line for so long, a third of the way through")
	squeezeMbit := flags.Float64("squeeze-mbit", 60, "to so many Mbit/s")
	flags.Float64Var(&h.Rate, "rate", 2000, "writes a second, in all")
	flags.Var((*seconds)(&h.Length), "seconds", "how long to measure")
	return r.runs(func(ctx context.Context, c bench.Common) (*bench.Result, error) {
		switch {
		case h.Hubs < 2 || h.Phones < 2 || h.Cores < 0 || h.Rate*h.Length.Seconds() < 1:
			return nil, errors.New("--hubs and --phones must be at least 2, and --rate and --seconds must leave writes to measure")
		case h.Revive && !h.Kill:
			return nil, errors.New("--revive needs --kill")
		case h.Squeeze > 0 && (c.Link == "none" || *squeezeMbit <= 0):
			return nil, errors.New("--squeeze needs the lab's link, and a --squeeze-mbit above 0")
		case h.Stall+h.Squeeze > h.Length*2/3:
			return nil, errors.New("a stall or a squeeze must end within --seconds")
		case c.Even:
			return nil, errors.New("this benchmark does not take --traffic even")
		}
		h.Common, h.SqueezeRate = c, *squeezeMbit*1e6
		return h.Run(ctx)
	})
}
