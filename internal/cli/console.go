package cli

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch/internal/cli/client"
)

func consoleCommand(g *globals) *cobra.Command {
	var noOpen, fixedPort bool
	cmd := &cobra.Command{
		Use:   "console",
		Short: "Open the replica in a browser",
		Long: `Open the web console: live tables, SQL, history, grants and peers. The link signs in one
browser tab, once. If serve is not running, the replica is shown offline until Ctrl-C.`,
		Example: "  tidewatch console\n  tidewatch console --no-open",
		Args:    takes(0, 0),
		RunE: g.attached(func(ctx context.Context, c *client.Client, _ []string) error {
			offline := c.Local != nil
			if offline {
				served, err := client.Serve(c.Local)
				if err != nil {
					return err
				}
				defer served.Close()
				c = served
			}
			c.LinksToFixedPort = fixedPort
			url, err := c.ConsoleURL(ctx)
			if err != nil {
				return err
			}
			if err := g.showLink(url, !noOpen); err != nil {
				return err
			}
			if offline {
				fmt.Fprintln(g.notes, "serve is not running, so nothing syncs, and other commands must wait until you press Ctrl-C.")
				<-ctx.Done()
			}
			return nil
		}),
	}
	// This starts no browser. It is off because most people want the page. Set it in a script, or to choose the
	// browser. The gain was not measured. See journal/console.md.
	cmd.Flags().BoolVar(&noOpen, "no-open", false, "only print the link")
	fixedPortFlag(cmd, &fixedPort)
	return cmd
}

// openBrowser does its best. The caller has printed the address.
func openBrowser(url string) {
	var opener *exec.Cmd
	switch {
	case os.Getenv("BROWSER") != "":
		opener = exec.Command(os.Getenv("BROWSER"), url)
	case runtime.GOOS == "darwin":
		opener = exec.Command("open", url)
	case runtime.GOOS == "windows":
		opener = exec.Command("rundll32", "url.dll,FileProtocolHandler", url)
	case os.Getenv("DISPLAY") != "" || os.Getenv("WAYLAND_DISPLAY") != "":
		opener = exec.Command("xdg-open", url)
	default:
		return
	}
	if opener.Start() == nil {
		go opener.Wait()
	}
}
