package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch/internal/cli/demo"
	"tidewatch.example/tidewatch/internal/cli/terminal"
)

func demoCommand(g *globals) *cobra.Command {
	var once, groups bool
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Start a local network of replicas, and show it at work",
		Long: `Start five replicas on this machine, in a temporary folder. They share data, heal a
partition, refuse a forbidden write, and undo a theft. On a terminal they then keep
running until Ctrl-C, with a picture in the browser to play with. Nothing is left behind.

With --groups they have a schema with groups instead, and each phone holds only its own.`,
		Example: "  tidewatch demo\n  tidewatch demo --once\n  tidewatch demo --groups",
		Args:    takes(0, 0),
		RunE: interruptible(func(ctx context.Context, _ []string) error {
			// A terminal or a pipe that closes must not cut the cleaning up short.
			signal.Ignore(syscall.SIGPIPE)
			ctx, stop := signal.NotifyContext(ctx, syscall.SIGHUP)
			defer stop()
			onTerminal := terminal.Is(os.Stdin) && terminal.Is(os.Stdout)
			return g.demo(ctx, groups, onTerminal && !once && !g.json)
		}),
	}
	// The demo then needs nobody at the keyboard. It is off so that a viewer can follow. Set it in a test or a
	// recording. The gain was not measured. See journal/console.md.
	cmd.Flags().BoolVar(&once, "once", false, "do not pause, and stop at the end of the story")
	// This tells the story of a partitioned database. It is off because the plain story is the simpler start. Set it
	// to learn about groups. There is no gain to measure. See journal/changing-groups.md.
	cmd.Flags().BoolVar(&groups, "groups", false, "show phones that hold only their own group's rows")
	return cmd
}

func (g *globals) demo(ctx context.Context, groups, attended bool) (err error) {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	start := demo.StartFlood
	if groups {
		start = demo.StartGroups
	}
	network, err := start(ctx, binary)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, network.Close()) }()

	out, pause := g.out, time.Duration(0)
	if g.json {
		out = io.Discard
	} else if attended {
		pause = 2 * time.Second
	}
	summary, err := demo.Story(ctx, network, out, pause)
	if err != nil {
		return err
	}
	if !attended {
		return g.showf(summary, "\nThat is all. The processes stop now, and their folders are removed.\n")
	}
	picture, err := demo.ServePicture(network)
	if err != nil {
		return err
	}
	defer picture.Close()
	g.printf(`
The devices are still running. Cut their links and steal them yourself, at

  %s

Or in another terminal, try:

  export TIDEWATCH_DIR=%s
  go run ./cmd/tidewatch sql "SELECT * FROM shelters"
  go run ./cmd/tidewatch log
  go run ./cmd/tidewatch history shelters north gym

Ctrl-C stops them, and removes their folders.
`, picture.URL, network.Device("lena").Dir)
	openBrowser(picture.URL)
	<-ctx.Done()
	return nil
}
