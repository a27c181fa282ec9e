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

	"github.com/skip2/go-qrcode"
	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/cli/terminal"
	"tidewatch.example/tidewatch/internal/core/limit"
)

func inviteCommand(g *globals) *cobra.Command {
	var (
		life  time.Duration
		addrs []string
	)
	cmd := &cobra.Command{
		Use:   "invite ROLE SCOPE",
		Short: "Make a ticket that lets one device in",
		Long: `Print a ticket, and the same as a QR code. The first device that gives it to join gets
this role within this scope; '*' is every scope. Keep it secret until then. This device
must be serving when the ticket is used, at an address that the other can reach.

Only the ticket goes to standard output.`,
		Example: "  tidewatch invite volunteer north\n  tidewatch invite lead south --expires 48h --addr hq.example.org:7400",
		Args:    takes(2, 2),
		RunE: interruptible(func(ctx context.Context, args []string) error {
			if life < time.Second || life > limit.LongestTicket {
				return fmt.Errorf("--expires must be from 1s to %s", limit.LongestTicket)
			}
			c, err := g.attachListening(ctx)
			if err != nil {
				return err
			}
			body := client.Object{"role": args[0], "scope": args[1], "seconds": life / time.Second, "addrs": addrs}
			invite, err := client.Post[api.Invite](ctx, c, "/v1/invites", body)
			if err = errors.Join(err, c.Close()); err != nil {
				return err
			}
			return g.show(invite, func() { g.printInvite(invite, c.Local == nil) })
		}),
	}
	cmd.Flags().DurationVar(&life, "expires", limit.TicketLife, "how long the ticket is good for")
	cmd.Flags().StringArrayVar(&addrs, "addr", nil, "the `HOST:PORT` that reaches this device, if not where it listens; may be repeated")
	return cmd
}

// attachListening is attach for a ticket, which has to say where serve will be.
func (g *globals) attachListening(ctx context.Context) (*client.Client, error) {
	if err := g.needKey(); err != nil {
		return nil, err
	}
	c, err := g.attachWith(ctx, tidewatch.Options{Offline: true, NoDiscovery: true, Listen: []string{usualListen(g.dir)}})
	if err != nil || c.Local == nil {
		return c, err
	}
	if err := c.Local.Resume(); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (g *globals) printInvite(invite api.Invite, served bool) {
	if code, err := qrcode.New(strings.ToUpper(invite.Ticket), qrcode.Low); err == nil && terminal.Is(os.Stdout) {
		printCode(os.Stdout, code)
	}
	g.printf("%s\n", invite.Ticket)
	fmt.Fprintf(g.notes, "On the new device, run: tidewatch join TICKET\nIt works once, until %s, and leads to %s.\n",
		invite.Expires.Local().Format(time.DateTime), strings.Join(invite.Addrs, " or "))
	if !served {
		fmt.Fprintln(g.notes, "Before that, start tidewatch serve here, without --listen.")
	}
}

// printCode sets both colours, as a scanner wants dark on light whatever the theme.
func printCode(w io.Writer, code *qrcode.QRCode) {
	const blackOnWhite, reset = "\x1b[30;107m", "\x1b[0m"
	for line := range strings.Lines(code.ToSmallString(true)) {
		fmt.Fprint(w, blackOnWhite, strings.TrimSuffix(line, "\n"), reset, "\n")
	}
}

func joinCommand(g *globals) *cobra.Command {
	var addrs []string
	cmd := &cobra.Command{
		Use:   "join TICKET",
		Short: "Enrol this device with a ticket, and fetch the database",
		Long: `Have the device that made a ticket grant this one its role, and fetch the database from
it. This device's private key never leaves it. Afterwards, serve needs no flags.
If it is cut off, run the same command again. '-' reads the ticket from standard input.`,
		Example: "  tidewatch join tw1...\n  tidewatch serve",
		Args:    takes(1, math.MaxInt), // a ticket may have been copied in pieces
		RunE: func(cmd *cobra.Command, args []string) error {
			t, err := readTicket(args)
			if err != nil {
				return err
			}
			return interruptible(func(ctx context.Context, _ []string) error { return g.join(ctx, t, addrs) })(cmd, nil)
		},
	}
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

func (g *globals) join(ctx context.Context, t tidewatch.Ticket, addrs []string) (err error) {
	if _, err := tidewatch.DeviceKey(g.dir); err != nil {
		return err
	}
	c, err := g.attachWith(ctx, tidewatch.Options{DB: t.DB, NoDiscovery: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	e, err := g.enrol(ctx, c, client.Object{"ticket": t, "addrs": addrs})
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
	return g.show(e, func() {
		g.printf("Joined the database %s as %s in %s, with the key %s. It holds %s.\n",
			e.DB.Short(), terminal.Line(e.Role), terminal.Line(e.Scope), e.Key.Short(), terminal.Count(s.Position, "operation"))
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

// awaitGrant waits until the grant is visible. That descends from all that the
// inviter had, so then everything is.
func awaitGrant(ctx context.Context, c *client.Client, grant tidewatch.ID, patience time.Duration) (tidewatch.Status, error) {
	return awaitSync(ctx, c, patience, func(tidewatch.Status) bool {
		o, err := client.Get[tidewatch.Op](ctx, c, "/v1/ops/"+grant.String())
		return err == nil && o.Status != tidewatch.Waiting
	})
}
