package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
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

// ticketFlags is what every command that issues a ticket takes.
type ticketFlags struct {
	life  time.Duration
	addrs []string
	link  string // the address of a web app, or ""
}

func addTicketFlags(cmd *cobra.Command) *ticketFlags {
	f := new(ticketFlags)
	cmd.Flags().DurationVar(&f.life, "expires", limit.TicketLife, "how long the ticket is good for")
	cmd.Flags().StringArrayVar(&f.addrs, "addr", nil, "the `HOST:PORT` that reaches this device, if not where it listens; may be repeated")
	cmd.Flags().StringVar(&f.link, "link", "", "print the ticket as a link to the web app at this `URL`, for a browser to join by")
	return f
}

// addTo puts the flags in a call's body.
func (f *ticketFlags) addTo(body client.Object) error {
	if f.life < time.Second || f.life > limit.LongestTicket {
		return fmt.Errorf("--expires must be from 1s to %s", limit.LongestTicket)
	}
	if site, err := url.Parse(f.link); f.link != "" && (err != nil || site.Scheme == "" || site.Host == "" || strings.Contains(f.link, "#")) {
		return errors.New("--link must be a site's address with no #, such as https://app.example.org/")
	}
	body["seconds"], body["addrs"] = f.life/time.Second, f.addrs
	return nil
}

func inviteCommand(g *globals) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "invite ROLE SCOPE | --as PERSON [ROLE SCOPE]",
		Short: "Make a ticket that lets a device in",
		Long: `Print a ticket, and on a terminal its QR code. The first device that runs join with the
ticket gets ROLE within SCOPE; '*' is every scope. Keep the ticket secret until it is used.

This device must be serving when the ticket is used, at an address that the new device
can reach. This device's allowance must be able to pay for all the ticket's uses.

With --as, the ticket is for a further device of a member's, such as a laptop. It gets the
member's roles, or the one that you name, and owns the same rows, such as assignments.

Only the ticket goes to standard output.`,
		Example: `  tidewatch invite volunteer north --name "Vera Lind"
  tidewatch invite volunteer north --uses 30 --label "Tuesday's briefing"
  tidewatch invite lead south --expires 48h --addr hq.example.org:7400
  tidewatch invite --as Vera --name "Vera's laptop"`,
		Args: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 && cmd.Flags().Changed("as") {
				return nil
			}
			return takes(2, 2)(cmd, args)
		},
	}
	as := cmd.Flags().String("as", "", "the `PERSON` whose further device this is, by the key or the name of one that they have")
	name := cmd.Flags().String("name", "", "what to call the new device")
	label := cmd.Flags().String("label", "", "what to call the ticket in this device's list")
	uses := cmd.Flags().Int("uses", 1, "how many devices may join with it")
	ticket := addTicketFlags(cmd)
	cmd.RunE = withClient(g.attachListening, func(ctx context.Context, c *client.Client, args []string) error {
		if *uses < 1 {
			return errors.New("--uses must be at least 1")
		}
		body := client.Object{"name": *name, "label": *label, "uses": *uses}
		if len(args) > 0 {
			body["role"], body["scope"] = args[0], args[1]
		}
		if cmd.Flags().Changed("as") {
			first, err := g.findTarget(ctx, c, *as)
			if err != nil {
				return err
			}
			body["as"] = first
		}
		if err := ticket.addTo(body); err != nil {
			return err
		}
		invite, err := client.Post[api.Invite](ctx, c, "/v1/invites", body)
		if err != nil {
			return err
		}
		return g.show(invite, func() { g.printInvite(invite, ticket.link, *uses, c.Local == nil) })
	})
	return cmd
}

func replaceCommand(g *globals) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replace DEVICE --since TIME | --keep-through OP | --keep-none | --keep-all",
		Short: "Revoke a lost device, and make a ticket for its successor",
		Long: `Revoke a device, and print a ticket for the same name and roles. The device that joins
with the ticket inherits the old device's identity, and so its rows, such as its assignments.
That takes a role that is REPLACEABLE, or a founder. Choose the cut as for revoke.`,
		Example: "  tidewatch replace Vera --since 14:00    stolen at two\n  tidewatch replace Vera --keep-all       dropped in the river",
		Args:    takes(1, 1),
	}
	cut, ticket, addRole := addCutFlags(cmd), addTicketFlags(cmd), addRoleFlags(cmd)
	// This lets a script run unattended. It is off so that a person sees the effect first. Set it once that is known.
	// The gain was not measured. See journal/command-line.md.
	yes := cmd.Flags().BoolP("yes", "y", false, "do not ask")
	revoke := action{onDevice: true, ask: cut.ask, request: cut.request}
	cmd.RunE = withClient(g.attachListening, func(ctx context.Context, c *client.Client, args []string) error {
		r, err := g.complete(ctx, c, revoke, args, !*yes)
		if err != nil {
			return err
		}
		aside := *g
		aside.out = g.notes // only the ticket goes to standard output
		if _, _, err := aside.confirm(ctx, c, &r, askIfAble, *yes); err != nil {
			return err
		}
		if err := ticket.addTo(r.body); err != nil {
			return err
		}
		replaced, err := client.Post[api.Replaced](ctx, c, "/v1/replacements", addRole(r.body))
		if err != nil {
			return err
		}
		err = g.show(replaced, func() {
			printWarning(g.notes, replaced.Warning)
			fmt.Fprintln(g.notes, "The old device is revoked.")
			g.printInvite(replaced.Invite, ticket.link, 1, c.Local == nil)
		})
		if err != nil {
			return err
		}
		return cut.awaitHandOver(ctx, g, c, args[0])
	})
	return cmd
}

func ticketsCommand(g *globals) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "tickets",
		Short:   "List the tickets that this device has issued, or void one",
		Example: "  tidewatch tickets\n  tidewatch tickets void 5c1e",
		Args:    takes(0, 0),
		RunE: g.attached(func(ctx context.Context, c *client.Client, _ []string) error {
			all, err := client.Get[api.Invites](ctx, c, "/v1/invites")
			if err != nil {
				return err
			}
			return g.show(all, func() {
				table := terminal.NewTable("ticket", "label", "name", "role", "scope", "used", "expires", "status")
				for _, t := range all.Invites {
					used := fmt.Sprintf("%d of %d", len(t.Joined), t.Uses)
					table.Add(t.ID.Short(), t.Label, t.Name, t.Role, t.Scope, used, t.Expires.Local().Format(time.DateTime), t.Status)
				}
				table.Print(g.out, "")
			})
		}),
	}
	cmd.AddCommand(&cobra.Command{
		Use:   "void TICKET",
		Short: "Stop a ticket from letting anyone else in",
		Long:  "Stop a ticket from letting anyone else in. Give its id or label from the list, or the ticket itself.",
		Args:  takes(1, 1),
		RunE: g.attached(func(ctx context.Context, c *client.Client, args []string) error {
			id, err := findTicket(ctx, c, args[0])
			if err != nil {
				return err
			}
			answer, err := client.Call[struct{}](ctx, c, http.MethodDelete, "/v1/invites/"+url.PathEscape(id), nil)
			if err != nil {
				return err
			}
			return g.showf(answer, "The ticket is void. Devices that have joined with it stay.\n")
		}),
	})
	return cmd
}

// findTicket turns a ticket or a label into an id, and leaves anything else as it is.
func findTicket(ctx context.Context, c *client.Client, text string) (string, error) {
	if t, err := tidewatch.ParseTicket(text); err == nil {
		return t.ID().String(), nil
	}
	all, err := client.Get[api.Invites](ctx, c, "/v1/invites")
	open := slices.DeleteFunc(all.Invites, func(t tidewatch.IssuedTicket) bool { return t.Label != text || t.Status != "open" })
	switch len(open) {
	case 0:
		return text, err
	case 1:
		return open[0].ID.String(), nil
	}
	return "", fmt.Errorf("%d open tickets have that label; give an id from tidewatch tickets", len(open))
}

// startingTime is how long a serve that has just been started may take to claim its folder.
const startingTime = time.Second

// attachListening is attach for a ticket, which has to say where serve will be. A serve that
// is starting may have been told to listen elsewhere than last time, so it gets the folder first.
func (g *globals) attachListening(ctx context.Context) (*client.Client, error) {
	if err := g.needKey(); err != nil {
		return nil, err
	}
	if c, err := client.AwaitServe(ctx, g.dir, min(startingTime, g.wait)); err == nil {
		c.Patience = g.wait
		return g.prepared(ctx, c)
	}
	options := tidewatch.Options{Offline: true, NoDialling: true}
	listenAsUsual(g.dir, &options)
	c, err := g.attachWith(ctx, options)
	if err != nil || c.Local == nil {
		return c, err
	}
	if err := c.Local.Resume(); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	if status, err := c.Local.Status(); err == nil {
		rememberListen(g.dir, options.Listen[0], status.Addrs) // on a full disk, the port just changes
	}
	return c, nil
}

func (g *globals) printInvite(invite api.Invite, site string, uses int, served bool) {
	text, encoded, advice := invite.Ticket, strings.ToUpper(invite.Ticket), "run: tidewatch join TICKET"
	if site != "" {
		link := site + "#ticket=" + invite.Ticket
		text, encoded, advice = link, link, "open that link."
	}
	if code, err := qrcode.New(encoded, qrcode.Low); err == nil && terminal.Is(os.Stdout) {
		printCode(os.Stdout, code)
	}
	g.printf("%s\n", text)
	times := "once"
	if uses > 1 {
		times = "for " + terminal.Count(uses, "device")
	}
	fmt.Fprintf(g.notes, "On the new device, %s\nIt works %s, until %s, and leads to %s.\n",
		advice, times, invite.Expires.Local().Format(time.DateTime), strings.Join(invite.Addrs, " or "))
	if invite.Affords != nil {
		fmt.Fprintf(g.notes, "This device's allowance can pay for %s in that role.\n", terminal.Count(*invite.Affords, "device"))
	}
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
