package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/cli/terminal"
)

// pollGap is the pause between two looks at a replica that is being waited for.
const pollGap = 50 * time.Millisecond

func syncCommand(g *globals) *cobra.Command {
	var peers []string
	var options tidewatch.Options
	cmd := &cobra.Command{
		Use:   "sync",
		Short: "Trade changes with the peers, and stop once that is done",
		Long: `Wait until this device has what its peers had, and one of them has saved all that this
device wrote. If serve is not running, connect to the peers for just that long.
It fails if nothing moves for as long as --wait.`,
		Example: "  tidewatch sync\n  tidewatch sync --peer hq.example.org:7400 && poweroff",
		Args:    takes(0, 0),
		RunE: interruptible(func(ctx context.Context, _ []string) error {
			if err := g.needKey(); err != nil {
				return err
			}
			options.Listen = []string{usualListen(g.dir)}
			c, err := g.attachWith(ctx, options)
			if err != nil {
				return err
			}
			return errors.Join(g.sync(ctx, c, peers), c.Close())
		}),
	}
	cmd.Flags().StringArrayVar(&peers, "peer", nil, "another peer: HOST:PORT, KEY@HOST:PORT or a multiaddr; may be repeated")
	followFlag(cmd, &options)
	return cmd
}

func (g *globals) sync(ctx context.Context, c *client.Client, peers []string) error {
	for _, addr := range peers {
		if _, err := client.Post[struct{}](ctx, c, "/v1/peers", client.Object{"addr": addr}); err != nil {
			return err
		}
	}
	s, err := awaitSync(ctx, c, g.wait, isLevel)
	if err != nil {
		return err
	}
	client.MarkOrigin(g.dir)
	return g.showf(s, "In sync with %s. This device holds %s.\n", terminal.Count(members(s), "peer"), terminal.Count(s.Position, "operation"))
}

// isLevel reports whether the replica has had all that some member had, and a peer has saved its own writes.
func isLevel(s tidewatch.Status) bool { return s.Ready && s.Synced && s.Unacknowledged == 0 }

// members counts the connected members that the replica has caught up with.
func members(s tidewatch.Status) (n int) {
	for _, p := range s.Peers {
		if p.Member && p.CaughtUp {
			n++
		}
	}
	return n
}

// awaitSync shows the sync's progress until it is done, or has stood still for as long as patience.
func awaitSync(ctx context.Context, c *client.Client, patience time.Duration, done func(tidewatch.Status) bool) (tidewatch.Status, error) {
	bar := terminal.NewBar("syncing")
	defer bar.Clear()
	position, moved := int64(-1), time.Now()
	for ; ; time.Sleep(pollGap) {
		s, err := c.Status(ctx)
		if err != nil {
			return s, err
		}
		if done(s) {
			return c.Status(ctx) // this one includes whatever done saw
		}
		if s.Position != position {
			position, moved = s.Position, time.Now()
		} else if time.Since(moved) > patience {
			return s, stalled(s, patience)
		}
		bar.Show(s.Position, syncedShare(s), s.SecondsLeft)
	}
}

func stalled(s tidewatch.Status, patience time.Duration) error {
	for _, p := range s.Peers {
		if p.Refusal != "" {
			return &tidewatch.Error{Code: tidewatch.ErrForbidden, Message: p.Key.Short() + " " + terminal.Line(peerState(p))}
		}
	}
	if len(s.Peers) == 0 {
		return &tidewatch.Error{Code: tidewatch.ErrTimeout, Message: fmt.Sprintf("no peer has answered for %s; see that one is serving", patience)}
	}
	return &tidewatch.Error{Code: tidewatch.ErrTimeout, Message: fmt.Sprintf("nothing has arrived for %s", patience)}
}
