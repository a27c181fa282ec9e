package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/cli/terminal"
)

func joinCommand(g *globals) *cobra.Command {
	var addrs []string
	var name string
	cmd := &cobra.Command{
		Use:   "join TICKET",
		Short: "Enrol this device with a ticket, and fetch the database",
		Long: `Enrol this device with a ticket from invite. The inviter grants the ticket's role, and
the database comes from the inviter or its peers. This device's private key never
leaves it. Afterwards, serve needs no flags.

If the join is interrupted, run the same command again. '-' reads the ticket from
standard input.`,
		Example: "  tidewatch join tw4...\n  tidewatch serve",
		Args:    takes(1, math.MaxInt), // a ticket may have been copied in pieces
		RunE: func(cmd *cobra.Command, args []string) error {
			t, err := readTicket(args)
			if err != nil {
				return err
			}
			return interruptible(func(ctx context.Context, _ []string) error { return g.join(ctx, t, name, addrs) })(cmd, nil)
		},
	}
	cmd.Flags().StringVar(&name, "name", "", "what to call this device, unless the inviter has named it")
	cmd.Flags().StringArrayVar(&addrs, "addr", nil, "the inviter's `HOST:PORT`, if not the ticket's; may be repeated")
	return cmd
}

func readTicket(args []string) (tidewatch.Ticket, error) {
	if args[0] != standard {
		return tidewatch.ParseTicket(strings.Join(args, ""))
	}
	text, err := io.ReadAll(io.LimitReader(os.Stdin, 1<<16))
	if err != nil {
		return tidewatch.Ticket{}, err
	}
	return tidewatch.ParseTicket(string(text))
}

func (g *globals) join(ctx context.Context, t tidewatch.Ticket, name string, addrs []string) (err error) {
	if _, err := tidewatch.DeviceKey(g.dir); err != nil {
		return err
	}
	c, err := g.attachWith(ctx, tidewatch.Options{DB: t.DB})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	e, err := g.enrol(ctx, c, client.Object{"ticket": t, "name": name, "addrs": addrs})
	if err != nil {
		return err
	}
	s, err := awaitGrant(ctx, c, e.Op, 4*g.wait)
	if err != nil {
		return fmt.Errorf("this device is enrolled, and has yet to get everything; run join again, or serve: %w", err)
	}
	if err := stillLive(ctx, c, e.Op); err != nil {
		return err
	}
	if c.Local != nil && c.Local.IsPartlyRestored() {
		// A key that has written before waits as a copy. If this run does not see the end of that, the next one waits on.
		brief, cancel := context.WithTimeout(ctx, g.wait)
		defer cancel()
		_ = c.Local.Ready(brief)
	}
	return g.show(e, func() {
		g.printf("Joined the database %s as %s in %s, with the key %s. It holds %s.\n",
			e.DB.Short(), terminal.Line(e.Role), terminal.Line(e.Scope), terminal.Line(who(e.Key, e.Name)), terminal.Count(s.Position, "operation"))
		printWarning(g.out, terminal.Line(e.Warning))
		if s.Values != nil && s.Values.Missing > 0 {
			g.printf("It has yet to fetch %s that the rows name.\n", terminal.Count(s.Values.Missing, "value"))
		}
		if c.Local != nil {
			g.printf("To stay in sync, run tidewatch serve.\n")
		}
	})
}

// enrol keeps trying for a while, as the inviter may be starting or catching up.
func (g *globals) enrol(ctx context.Context, c *client.Client, body client.Object) (tidewatch.Enrolment, error) {
	for deadline := time.Now().Add(g.wait); ; time.Sleep(500 * time.Millisecond) {
		e, err := client.Post[tidewatch.Enrolment](ctx, c, "/v1/join", body)
		passing := errors.Is(err, tidewatch.ErrTimeout) || errors.Is(err, tidewatch.ErrCatchingUp)
		if !passing || time.Now().After(deadline) {
			return e, err
		}
	}
}

// stillLive keeps a repeated join from reporting a grant that has since been revoked.
func stillLive(ctx context.Context, c *client.Client, grant tidewatch.ID) error {
	const sql = "SELECT status FROM tidewatch_grants WHERE op = ? AND status <> 'live'"
	ended, err := c.Query(ctx, client.Query{Statement: client.Statement{SQL: sql, Params: []any{grant}}, Stale: true})
	if err == nil && len(ended.Rows) > 0 {
		return &tidewatch.Error{Code: tidewatch.ErrTicketUsed,
			Message: "used ticket: this device has joined with it, and its grant has since been " + ended.Rows[0][0].Text()}
	}
	return err
}

// awaitGrant waits until the grant is visible. The replica says so only once it has all that the inviter had.
func awaitGrant(ctx context.Context, c *client.Client, grant tidewatch.ID, patience time.Duration) (tidewatch.Status, error) {
	return awaitSync(ctx, c, patience, func(tidewatch.Status) bool {
		o, err := client.Get[tidewatch.Op](ctx, c, "/v1/ops/"+grant.String()+"?stale=true")
		return err == nil && o.Status != tidewatch.Waiting
	})
}
