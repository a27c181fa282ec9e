package cli

import (
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/cli/terminal"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/store/replica"
)

func appCommand(g *globals) *cobra.Command {
	var noOpen, readOnly, fixedPort bool
	cmd := &cobra.Command{
		Use:   "app [URL]",
		Short: "Open a web app in a browser, signed in to this replica",
		Long: `Open the app that serve --app offers, by a link that signs in one browser, once.
For an app that is served elsewhere, give its URL, and start serve with --allow-origin.
That app must list the API's address in signIn({ apis }).`,
		Example: "  tidewatch app\n  tidewatch app http://localhost:5173\n  tidewatch app --read-only --no-open",
		Args:    takes(0, 1),
		RunE: interruptible(func(ctx context.Context, args []string) error {
			if err := g.needKey(); err != nil {
				return err
			}
			c, err := client.AwaitServe(ctx, g.dir, g.wait)
			if err != nil {
				return fmt.Errorf("%w; start it with --app FOLDER or --allow-origin URL", err)
			}
			defer c.Close()
			c.LinksToFixedPort = fixedPort
			link, err := c.AppURL(ctx, strings.Join(args, ""), readOnly)
			if err != nil {
				return err
			}
			return g.showLink(link, !noOpen)
		}),
	}
	// This starts no browser. It is off because most people want the page. Set it in a script, or to choose the
	// browser. The gain was not measured. See journal/console.md.
	cmd.Flags().BoolVar(&noOpen, "no-open", false, "only print the link")
	// A token that leaks can then change nothing. It is off because most clients write. Set it for a display or a
	// report. The gain was not measured. See journal/small-switches.md.
	cmd.Flags().BoolVar(&readOnly, "read-only", false, "give the page a token that cannot write")
	fixedPortFlag(cmd, &fixedPort)
	return cmd
}

// With this flag a page keeps its address and its sign-in across restarts, and works through a forwarded port. It is off because another
// user who has had the port can steal the link. Set it on a machine with no other users. See journal/bugs/fixed/squatters-script-stays.md.
func fixedPortFlag(cmd *cobra.Command, isSet *bool) {
	cmd.Flags().BoolVar(isSet, "fixed-port", false, "link to the port of serve --api; only on a machine with no other users")
}

// showLink prints a one-time link, and opens it if a person is there.
func (g *globals) showLink(link string, open bool) error {
	err := g.showf(map[string]string{"url": link}, "This link works once, within %.0f minutes:\n\n  %s\n\n", limit.LoginLife.Minutes(), link)
	watched := !g.json && terminal.Is(os.Stdout)
	if err == nil && open && watched {
		openBrowser(link)
	}
	return err
}

func tokenCommand(g *globals) *cobra.Command {
	var readOnly bool
	cmd := &cobra.Command{
		Use:   "token",
		Short: "Print a token for the HTTP API",
		Long: `Print the token with which a program acts as this device, or one that can only read.
To end both, stop serve and delete the file api-token.`,
		Example: "  tidewatch token --read-only",
		Args:    takes(0, 0),
		RunE: func(*cobra.Command, []string) error {
			token, err := g.token()
			if err != nil {
				return err
			}
			if readOnly {
				token = api.ReadOnlyToken(token)
			}
			return g.showf(client.Object{"token": token, "read_only": readOnly}, "%s\n", token)
		},
	}
	// A token that leaks can then change nothing. It is off because most clients write. Set it for a display or a
	// report. The gain was not measured. See journal/small-switches.md.
	cmd.Flags().BoolVar(&readOnly, "read-only", false, "a token that cannot write, as for a wall display")
	return cmd
}

// token reads the folder's token, or makes it if serve has never run.
func (g *globals) token() (string, error) {
	if err := g.needKey(); err != nil {
		return "", err
	}
	folder, err := g.folder()
	if err != nil {
		return "", err
	}
	if token, err := replica.ReadToken(folder); err == nil {
		return token, nil
	}
	lock, err := replica.Lock(g.dir)
	if err != nil {
		return replica.ReadToken(folder) // a serve that was starting has made it by now
	}
	defer lock.Close()
	return replica.EnsureToken(folder)
}
