// Package cli holds the commands that run and manage a replica.
//
// Apart from the few commands that only need the device's key, each is a client
// of the HTTP API: of the serve that holds the folder or, if none does, of a
// replica opened in this process. So there is one way to do each thing.
package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/cli/terminal"
)

// globals is what every command has: the common flags, and where to print.
type globals struct {
	dir  string
	json bool
	wait time.Duration

	acceptsOldDisk, givesUpLostWork bool

	sessionFile string

	passphraseFile string
	secret         []byte // the folder's passphrase, or nil if it is not encrypted
	age            ageFlags

	// Both escape control characters, as anything here may have come from a liar.
	out, notes io.Writer
	data       io.Writer // For CSV and SQL, which programs read back. It escapes only if it goes to a terminal.
	answered   bool      // JSON has been printed, so a failure must add none
}

// Main runs the command that the arguments name, and exits if it fails.
func Main() {
	// QUIC would warn that it cannot have buffers which the replica does not want. No C thread is reading the environment here.
	_ = os.Setenv("QUIC_GO_DISABLE_RECEIVE_BUFFER_WARNING", "true")
	stdout := &watchedWriter{w: os.Stdout}
	g := &globals{out: terminal.Safe(stdout), notes: terminal.Safe(os.Stderr), data: stdout}
	if terminal.Is(os.Stdout) {
		g.data = g.out
	}
	if err := cmp.Or(rootCommand(g).Execute(), stdout.failure()); err != nil {
		if status, isAnswer := errors.AsType[exitStatus](err); isAnswer {
			os.Exit(int(status))
		}
		g.report(err)
		if errors.Is(err, errDoNotWipe) || errors.Is(err, errOnlyHere) {
			os.Exit(exitDoNotWipe)
		}
		os.Exit(1)
	}
}

// A watchedWriter remembers its first failure, so that a command whose output was lost does not end well.
type watchedWriter struct {
	w     io.Writer
	first atomic.Pointer[error]
}

func (w *watchedWriter) Write(b []byte) (int, error) {
	n, err := w.w.Write(b)
	if err != nil {
		w.first.CompareAndSwap(nil, &err)
	}
	return n, err
}

func (w *watchedWriter) failure() error {
	if err := w.first.Load(); err != nil {
		return fmt.Errorf("the command has done its work, but could not print the answer: %w", *err)
	}
	return nil
}

func rootCommand(g *globals) *cobra.Command {
	root := &cobra.Command{
		Use:   "tidewatch",
		Short: "A SQL database on every device, synced between peers that need not trust each other",
		Long: `Tidewatch keeps a SQL database on every device, synced between peers that need not
trust each other. A device's copy is a replica, which lives in one folder. Each
transaction becomes one signed operation, and a grant gives a device a role.

Commands work whether or not serve is running on the folder, unless their help says
otherwise. Give a known key or operation by its first few digits, and a device by its
key or its name.`,
		Example: `  tidewatch demo                          see it work
  tidewatch init --schema app.sql         create a database
  tidewatch serve                         keep it in sync
  tidewatch invite volunteer north        let another device in
  tidewatch sql "SELECT * FROM shelters"  read and write`,
		Version:       version().String(),
		SilenceUsage:  true,
		SilenceErrors: true,

		PersistentPreRunE: g.unlock,
	}
	flags := root.PersistentFlags()
	flags.StringVar(&g.dir, "dir", cmp.Or(os.Getenv("TIDEWATCH_DIR"), "tidewatch-data"), "the replica's `folder`; TIDEWATCH_DIR sets the default")
	// This gives output that a program can parse. It is off because people read text more easily. Set it in scripts.
	// The gain was not measured. See journal/command-line.md.
	flags.BoolVar(&g.json, "json", false, "print JSON")
	flags.DurationVar(&g.wait, "wait", 15*time.Second, "how long to wait for a replica that is busy or catching up")
	flags.StringVar(&g.passphraseFile, "passphrase-file", os.Getenv("TIDEWATCH_PASSPHRASE_FILE"), "the `file` with an encrypted folder's passphrase; TIDEWATCH_PASSPHRASE_FILE sets the default")
	// This has each command see the earlier ones' writes, at any replica and after a snapshot is restored. It is off because only the
	// user knows of a place that is not restored with the folder. Set it in scripts. See journal/the-session-token.md.
	flags.StringVar(&g.sessionFile, "session", os.Getenv("TIDEWATCH_SESSION"), "keep the session's token in this `file`, on another disk than the folder; TIDEWATCH_SESSION sets the default")
	// tidewatch.Options says what each of these two gains, why it is off and when to turn it on. See journal/one-rule-for-old-disks.md.
	flags.BoolVar(&g.acceptsOldDisk, "accept-old-disk", false, "go on from a copied or damaged folder, without the peers that it waits for")
	flags.BoolVar(&g.givesUpLostWork, "give-up-lost-work", false, "forget the work that this folder is known to lack")
	cobra.CheckErr(root.MarkPersistentFlagDirname("dir"))
	root.SetFlagErrorFunc(usageError)

	cobra.EnableCommandSorting = false
	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, cmd := range commands {
			cmd.GroupID = title
			root.AddCommand(cmd)
		}
	}
	group("Getting started:", demoCommand(g), initCommand(g), idCommand(g), serveCommand(g), syncCommand(g), inviteCommand(g), joinCommand(g))
	group("Data:", sqlCommand(g), callCommand(g), valueCommand(g), conflictsCommand(g), settleCommand(g), consoleCommand(g), appCommand(g), tokenCommand(g), schemaCommand(g), direct(g, migrateAction))
	group("Who may do what:", devicesCommand(g), direct(g, grantAction), direct(g, topUpAction), direct(g, renewAction), acceptCommand(g), direct(g, renameAction), ticketsCommand(g), direct(g, moveAction), direct(g, revokeAction), direct(g, recutAction), direct(g, unrevokeAction), replaceCommand(g), appointCommand(g),
		foundersCommand(g), proposeCommand(g), cosignCommand(g), submitCommand(g))
	group("Looking into it:", statusCommand(g), logCommand(g), explainCommand(g), historyCommand(g), verifyCommand(g))
	group("Files:", exportCommand(g), rowsCommand(g), importCommand(g), holdingsCommand(g), dropCommand(g), wipeCommand(g), encryptCommand(g), passphraseCommand(g))
	root.AddCommand(versionCommand(g))
	return root
}

// takes checks the number of arguments, and shows the usage if it is wrong.
func takes(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		switch {
		case len(args) < least:
			return usageError(cmd, errors.New("too few arguments"))
		case len(args) > most:
			return usageError(cmd, fmt.Errorf("did not expect %q", args[most]))
		}
		return nil
	}
}

func usageError(cmd *cobra.Command, err error) error {
	return fmt.Errorf("%w\nusage: %s\nFor more, try %s --help", err, strings.TrimSuffix(cmd.UseLine(), " [flags]"), cmd.CommandPath())
}

type runFunc = func(*cobra.Command, []string) error

// interruptible runs f until it returns. A first signal ends its context, so that
// it can clean up, and a second kills the process.
func interruptible(f func(ctx context.Context, args []string) error) runFunc {
	return func(_ *cobra.Command, args []string) error {
		signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
		if !signal.Ignored(syscall.SIGHUP) { // Under nohup, the command must outlast its terminal.
			signals = append(signals, syscall.SIGHUP)
		}
		ctx, stop := signal.NotifyContext(context.Background(), signals...)
		defer stop()
		context.AfterFunc(ctx, stop)
		err := f(ctx, args)
		if err != nil && ctx.Err() != nil && !errors.Is(err, errPartlySaved) && !errors.Is(err, errCallMayBeSaved) && !errors.Is(err, errDoNotWipe) {
			return &tidewatch.Error{Code: tidewatch.ErrInternal, Message: "interrupted"} // Any other code would say that nothing was saved.
		}
		return err
	}
}

// A clientFunc is a command that works through a client of the folder's replica.
type clientFunc func(ctx context.Context, c *client.Client, args []string) error

// attached runs f with the client that attach gives.
func (g *globals) attached(f clientFunc) runFunc { return withClient(g.attach, f) }

func withClient(attach func(context.Context) (*client.Client, error), f clientFunc) runFunc {
	return interruptible(func(ctx context.Context, args []string) error {
		c, err := attach(ctx)
		if err != nil {
			return err
		}
		return errors.Join(f(ctx, c, args), c.Close())
	})
}

// attach reaches the replica. If serve is not running, it dials nobody.
func (g *globals) attach(ctx context.Context) (*client.Client, error) {
	return g.attachOffline(ctx, tidewatch.ValueOptions{})
}

// attachOffline is attach for a command that may change the settings for values.
func (g *globals) attachOffline(ctx context.Context, values tidewatch.ValueOptions) (*client.Client, error) {
	if err := g.needKey(); err != nil {
		return nil, err
	}
	return g.attachWith(ctx, tidewatch.Options{Offline: true, LeaveOutParts: true, Values: values})
}

// attachOnline is attach for a command that needs the peers. It reads the options once the flags have been parsed.
func (g *globals) attachOnline(o *tidewatch.Options) func(context.Context) (*client.Client, error) {
	return func(ctx context.Context) (*client.Client, error) {
		if err := g.needKey(); err != nil {
			return nil, err
		}
		listenAsUsual(g.dir, o)
		c, err := g.attachWith(ctx, *o)
		if err == nil {
			c.Patience = g.wait // A replica that has just been opened is still catching up with its peers.
		}
		return c, err
	}
}

func (g *globals) attachWith(ctx context.Context, o tidewatch.Options) (*client.Client, error) {
	o.Logger = slog.New(slog.NewTextHandler(g.notes, &slog.HandlerOptions{Level: slog.LevelError}))
	o.AsTool = true
	c, err := client.Attach(ctx, g.dir, o, g.wait)
	if err != nil {
		return nil, err
	}
	if c.Local == nil && o.Values != (tidewatch.ValueOptions{}) {
		return nil, errors.Join(errValueFlagsWhileServing, c.Close())
	}
	return g.prepared(ctx, c)
}

// prepared gives a new client the session's file, and passes on the owner's words. It closes the client if that fails.
func (g *globals) prepared(ctx context.Context, c *client.Client) (_ *client.Client, err error) {
	if g.sessionFile != "" {
		if c.Session, err = client.OpenSession(g.sessionFile); err != nil {
			return nil, errors.Join(err, c.Close())
		}
	}
	if err := g.giveWords(ctx, c); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// giveWords passes on the flags by which the owner ends a wait.
func (g *globals) giveWords(ctx context.Context, c *client.Client) (err error) {
	if g.acceptsOldDisk {
		_, err = client.Post[struct{}](ctx, c, "/v1/accept-old-disk", nil)
	}
	if g.givesUpLostWork && err == nil {
		_, err = client.Post[struct{}](ctx, c, "/v1/give-up-lost-work", nil)
	}
	return err
}

// canAsk reports whether a person is there to answer a question.
func (g *globals) canAsk() bool { return !g.json && terminal.CanAsk() }

// needKey keeps a mistyped --dir from becoming a replica.
func (g *globals) needKey() error {
	if _, err := os.Stat(filepath.Join(g.dir, "key")); errors.Is(err, fs.ErrNotExist) {
		return &tidewatch.Error{Code: tidewatch.ErrNotFound,
			Message: fmt.Sprintf("there is no replica in %s: start one with init or join, or name its folder with --dir", g.dir)}
	}
	return nil
}

// show prints v as JSON if that was asked for, and otherwise calls text.
func (g *globals) show(v any, text func()) error {
	if g.json {
		g.answered = true
		return json.NewEncoder(g.out).Encode(v)
	}
	text()
	return nil
}

// showf is show for one formatted text.
func (g *globals) showf(v any, format string, args ...any) error {
	return g.show(v, func() { g.printf(format, args...) })
}

func (g *globals) printf(format string, args ...any) { fmt.Fprintf(g.out, format, args...) }

func (g *globals) report(err error) {
	fmt.Fprintln(g.notes, "tidewatch:", err)
	if g.json && !g.answered {
		code := tidewatch.ErrBadRequest
		if e, ok := errors.AsType[*tidewatch.Error](err); ok {
			code = e.Code
		}
		json.NewEncoder(g.out).Encode(api.Failure{Error: &tidewatch.Error{Code: code, Message: err.Error()}})
	}
}
