//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch/lab/bench"
	"tidewatch.example/tidewatch/lab/flood"
)

// seconds is a flag for a duration, given in seconds.
type seconds time.Duration

func (s *seconds) Type() string   { return "seconds" }
func (s *seconds) String() string { return fmt.Sprint(time.Duration(*s).Seconds()) }

func (s *seconds) Set(text string) error {
	f, err := strconv.ParseFloat(text, 64)
	if err != nil || !(f >= 0 && f <= 86400) {
		return errors.New("want a number of seconds, up to a day's")
	}
	*s = seconds(f * float64(time.Second))
	return nil
}

func rejoinCommand() *cobra.Command {
	r := newRunner("rejoin", "Time two replicas that meet after days apart", 1_000_000, "field")
	missing := r.cmd.Flags().Int("missing", 200_000, "operations that each holds and the other lacks")
	return r.runs(func(ctx context.Context, c bench.Common) (*bench.Result, error) {
		if *missing < 1 {
			return nil, errors.New("--missing must be at least 1")
		}
		return bench.Rejoin{Common: c, Missing: *missing}.Run(ctx)
	})
}

func photosCommand() *cobra.Command {
	r := newRunner("photos", "Time a photo's way between two phones, and other writes beside photos", 0, "phone")
	length := 120 * time.Second
	r.cmd.Flags().Var((*seconds)(&length), "seconds", "how long to write, both with and without photos")
	return r.runs(func(ctx context.Context, c bench.Common) (*bench.Result, error) {
		return bench.Photos{Common: c, Length: length}.Run(ctx)
	})
}

func backlogCommand() *cobra.Command {
	r := newRunner("backlog", "Time one device's backlog spreading to all its peers", 100_000, "field")
	var b bench.Backlog
	flags := r.cmd.Flags()
	flags.IntVar(&b.Nodes, "nodes", 20, "its peers, which are linked to each other too")
	flags.IntVar(&b.Missing, "missing", 5000, "operations that only it holds")
	flags.StringVar(&b.Device, "device", "phone", "its own link: field or phone")
	return r.runs(func(ctx context.Context, c bench.Common) (*bench.Result, error) {
		if b.Missing < 1 {
			return nil, errors.New("--missing must be at least 1")
		}
		b.Common = c
		return b.Run(ctx)
	})
}

func stormCommand() *cobra.Command {
	r := newRunner("storm", "Time a late revocation, and its undoing, under load", 1_000_000, "none")
	s := bench.Storm{Length: 9 * time.Second}
	flags := r.cmd.Flags()
	flags.IntVar(&s.Nodes, "nodes", 2, "replicas, which share the load")
	flags.Float64Var(&s.Rate, "rate", 2000, "writes a second, in all")
	flags.Var((*seconds)(&s.Length), "seconds", "how long to write around each of the two barriers")
	flags.IntVar(&s.Cancelled, "cancelled", 50_000, "operations that the revocation cancels")
	flags.IntVar(&s.Authors, "authors", 500, "keys that wrote them")
	return r.runs(func(ctx context.Context, c bench.Common) (*bench.Result, error) {
		if s.Rate*s.Length.Seconds() < 1 || s.Cancelled < 1 || s.Authors < 1 {
			return nil, errors.New("--rate, --seconds, --cancelled and --authors must each be at least 1")
		}
		s.Common = c
		return s.Run(ctx)
	})
}

func historyCommand() *cobra.Command {
	r := newRunner("history", "Time an empty replica's joining, and its restart", 12_000_000, "none")
	peers := r.cmd.Flags().Int("peers", 1, "replicas that hold the history")
	group := r.cmd.Flags().Int("group", flood.MedianGroup(), "with --schema groups: the joiner's, where 0 is the largest")
	r.schemaFlag()
	return r.runs(func(ctx context.Context, c bench.Common) (*bench.Result, error) {
		if *peers < 1 || *group < 0 || *group >= flood.Groups {
			return nil, fmt.Errorf("--peers must be at least 1, and --group from 0 to %d", flood.Groups-1)
		}
		return bench.Join{Common: c, Peers: *peers, Group: *group}.Run(ctx)
	})
}

// attackFlags are those of a benchmark that is calm for a while, and then attacked.
func attackFlags(r *runner, a *bench.Attacked) {
	flags := r.cmd.Flags()
	flags.IntVar(&a.Nodes, "nodes", a.Nodes, "honest replicas")
	flags.Float64Var(&a.Rate, "rate", 500, "honest writes a second, in all")
	flags.Var((*seconds)(&a.Calm), "calm", "how long to measure before the attack")
	flags.Var((*seconds)(&a.Attack), "seconds", "how long the attack lasts")
}

func hostileCommand() *cobra.Command {
	r := newRunner("hostile", "Measure one replica while its peers try to exhaust it", 100_000, "field")
	h := bench.Hostile{Attacked: bench.Attacked{Nodes: 10, Calm: 20 * time.Second, Attack: time.Minute}}
	attackFlags(r, &h.Attacked)
	r.cmd.Flags().IntVar(&h.Peers, "peers", 30, "hostile peers; two in five have no member's key")
	r.cmd.Flags().StringSliceVar(&h.Only, "attacks", nil, "make only these attacks (default: all)")
	return r.runs(func(ctx context.Context, c bench.Common) (*bench.Result, error) {
		h.Common = c
		return h.Run(ctx)
	})
}

func equivocateCommand() *cobra.Command {
	r := newRunner("equivocate", "Measure a network while one key floods it with branches", 100_000, "field")
	e := bench.Equivocate{Attacked: bench.Attacked{Nodes: 100, Calm: 15 * time.Second, Attack: 30 * time.Second}}
	attackFlags(r, &e.Attacked)
	flags := r.cmd.Flags()
	flags.IntVar(&e.Branches, "branches", 50_000, "branches that the key signs")
	flags.IntVar(&e.Links, "links", 30, "replicas that the key, and each colluder, is linked to")
	flags.IntVar(&e.Colluders, "colluders", 0, "keys that vouch for the branches")
	flags.StringVar(&e.Style, "style", "both", "how they do: direct, hidden (one behind another), both (a run of each), or nested (every key forks)")
	return r.runs(func(ctx context.Context, c bench.Common) (*bench.Result, error) {
		e.Common = c
		return e.Run(ctx)
	})
}

func thiefCommand() *cobra.Command {
	r := newRunner("thief", "Measure a network while a stolen key does its worst, and once it is revoked", 100_000, "field")
	t := bench.Thief{Attacked: bench.Attacked{Nodes: 10, Calm: 20 * time.Second, Attack: time.Minute, Aftermath: 10 * time.Second}}
	attackFlags(r, &t.Attacked)
	flags := r.cmd.Flags()
	flags.StringVar(&t.Role, "role", "volunteer", "the stolen key's: observer, volunteer or coordinator")
	flags.Float64Var(&t.MBPerSecond, "mb-per-s", 1, "how fast it writes; 0 is its link's rate")
	flags.StringVar(&t.Style, "style", "hasty", "hasty writes at that rate; patient only as fast as replicas take it; small has puppets write many small operations")
	// This has the thief fork as well. It is off because the usual run measures one chain. Set it after a change to
	// the bounds on branches. It has no gain to measure. See journal/attacks-on-real-processes.md.
	flags.BoolVar(&t.Forks, "forks", false, "give each replica four branches of its own, each of which spends the whole allowance")
	return r.runs(func(ctx context.Context, c bench.Common) (*bench.Result, error) {
		t.Common = c
		return t.Run(ctx)
	})
}

func crowdCommand() *cobra.Command {
	r := newRunner("crowd", "Measure what one replica costs among the thousands that the lab plays", 100_000, "none")
	c := bench.Crowd{Warmup: 5 * time.Second, Length: 5 * time.Minute}
	flags := r.cmd.Flags()
	flags.IntVar(&c.Authors, "authors", 1000, "keys that write")
	flags.IntVar(&c.Peers, "peers", 16, "the replica's peers")
	flags.Float64Var(&c.Parents, "parents", 390, "parents of an operation, on average")
	flags.Float64Var(&c.Rate, "rate", 2000, "writes a second, in all")
	flags.Var((*seconds)(&c.Length), "seconds", "how long to measure")
	flags.Float64Var(&c.Lagging, "lagging", 0, fmt.Sprint("percent of authors that are ", bench.LeastLag, " to ", bench.MostLag, " behind"))
	flags.StringVar(&c.Live, "live", "", "another query to keep open")
	// This gives the figures that an app would see. It is off because the bars are for serve. Set it after a change to
	// runtime tuning. It has no gain to measure. See journal/what-is-left-of-the-cost.md.
	flags.BoolVar(&r.embedded, "embedded", false, "measure the Go library in an app, in place of tidewatch serve")
	flags.StringSliceVar(&c.Beside, "beside", nil, "other tidewatch programs to measure at the same time")
	return r.runs(func(ctx context.Context, common bench.Common) (*bench.Result, error) {
		if c.Rate*c.Length.Seconds() < 1 || c.Peers < 2 || c.Authors < len(c.Beside)+2 {
			return nil, errors.New("--rate and --seconds must leave writes to measure, and --peers and --authors be at least 2")
		}
		if c.Lagging < 0 || c.Lagging > 100 || c.Parents < 0 || c.Parents > 900 {
			return nil, errors.New("--lagging is a percentage, and --parents from 0 to 900")
		}
		if c.Lagging > 0 {
			c.Warmup = bench.MostLag // until then, nothing is old enough to be named
		}
		c.Common = common
		result, err := c.Run(ctx)
		if err == nil {
			result.Set("embedded", r.embedded)
			result.Set("live", c.Live)
		}
		return result, err
	})
}

func callsCommand() *cobra.Command {
	r := newRunner("calls", "Time what the users of one replica wait for, through each client and beside sqlite3", 1_000_000, "none")
	var c bench.Calls
	flags := r.cmd.Flags()
	flags.StringSliceVar(&c.Parts, "parts", []string{"rows", "past", "live", "small"}, "what to time")
	flags.IntSliceVar(&c.Sizes, "rows", []int{1, 1000, 100_000}, "the sizes of the tables")
	flags.StringSliceVar(&c.Ways, "ways", []string{"sqlite3", "cli", "http", "hrana", "typescript", "sql"}, "the clients")
	return r.runs(func(ctx context.Context, common bench.Common) (*bench.Result, error) {
		c.Common = common
		return c.Run(ctx)
	})
}

func migrateCommand() *cobra.Command {
	r := newRunner("migrate", "Time the writes to one table while the schema of a large one changes", 0, "none")
	var m bench.Migrate
	r.cmd.Flags().IntVar(&m.Rows, "rows", 1_000_000, "of the large table")
	r.cmd.Flags().StringSliceVar(&m.Changes, "changes", nil, "the changes to make, by the names of their figures; the default is all")
	return r.runs(func(ctx context.Context, common bench.Common) (*bench.Result, error) {
		m.Common = common
		return m.Run(ctx)
	})
}
