package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/store/crypt"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/replica"
)

type serveFlags struct {
	options  tidewatch.Options
	db       string
	api      string
	apiHosts []string
	origins  []string
	app      string
	logLevel string
	attended bool
}

func serveCommand(g *globals) *cobra.Command {
	var f serveFlags
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Run the replica",
		Long: `Sync with peers and serve the HTTP API, until interrupted. With no flags, the replica
listens at its last address, dials the peers that it remembers, and looks for other
peers on the local network.`,
		Example: `  tidewatch serve
  tidewatch serve --listen 0.0.0.0:7400 --api 127.0.0.1:7401
  tidewatch serve --app dist --api 127.0.0.1:7401
  tidewatch serve --dir phone --db ID --peer 192.0.2.7:7400`,
		Args: takes(0, 0),
		RunE: interruptible(func(ctx context.Context, _ []string) error { return serve(ctx, g, &f) }),
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&f.options.Listen, "listen", nil, "where peers connect: `HOST:PORT` or a multiaddr; may be repeated")
	flags.StringVar(&f.api, "api", "127.0.0.1:0", "where the HTTP API listens; with no host, on loopback")
	flags.StringArrayVar(&f.apiHosts, "api-host", nil, "another name by which clients may reach the API; may be repeated")
	flags.StringVar(&f.app, "app", "", "serve the web app in this `folder` beside the API")
	flags.StringArrayVar(&f.origins, "allow-origin", nil, "let pages from this `URL` call the API, if they have a token; may be repeated")
	flags.StringVar(&f.db, "db", "", "the id of the database to fetch, if the folder holds none")
	flags.StringArrayVar(&f.options.Peers, "peer", nil, "a peer: HOST:PORT, KEY@HOST:PORT or a multiaddr; may be repeated")
	flags.StringArrayVar(&f.options.Follow, "follow", nil, "follow only this `group` and the root, of those that the grants cover; may be repeated")
	// tidewatch.Options.Copied says what this gains, why it is off and when to turn it on. See journal/bugs/fixed/rollback-unnoticed.md.
	flags.BoolVar(&f.options.Copied, "restored", false, "the folder is from a snapshot of the whole disk, so catch up with its peers before answering")
	// tidewatch.Options.NoDiscovery says what this gains, why it is off and when to turn it on. See
	// journal/peer-selection.md.
	flags.BoolVar(&f.options.NoDiscovery, "no-discovery", false, "dial only the addresses given")
	flags.IntVar(&f.options.HubLinks, "hub-links", 0, "as a hub, have room for only this `number` of members of groups, not 3072")
	valueFlags(cmd, &f.options.Values)
	flags.StringVar(&f.options.Congestion, "congestion", "auto", "TCP's congestion control: bbr, cubic or auto")
	flags.StringVar(&f.logLevel, "log-level", "info", "debug, info, warn or error")
	// This leaves no orphan when a parent dies. It is off because a service has no standard input, and would stop at
	// once. Set it when a program starts serve as its child. The gain was not measured. See journal/small-switches.md.
	flags.BoolVar(&f.attended, "until-stdin-closes", false, "stop when standard input ends, so as not to outlive a parent process")
	choices(cmd, "congestion", "auto", "bbr", "cubic")
	choices(cmd, "log-level", "debug", "info", "warn", "error")
	return cmd
}

func (f *serveFlags) parse(g *globals) (err error) {
	f.options.AcceptOldDisk, f.options.GiveUpLostWork = g.acceptsOldDisk, g.givesUpLostWork
	var level slog.Level
	if err := level.UnmarshalText([]byte(f.logLevel)); err != nil {
		return fmt.Errorf("--log-level: %w", err)
	}
	f.options.Logger = slog.New(slog.NewTextHandler(g.notes, &slog.HandlerOptions{Level: level}))
	if g.json {
		f.options.Logger = slog.New(slog.NewJSONHandler(g.notes, &slog.HandlerOptions{Level: level}))
	}
	if f.db != "" && !f.dbIsPrefix() {
		if f.options.DB, err = tidewatch.ParseID(f.db); err != nil {
			return fmt.Errorf("--db: %w; give the whole id, as status shows it on a member", err)
		}
	} else if err := g.needKey(); err != nil {
		return err
	}
	if len(f.options.Listen) == 0 {
		listenAsUsual(g.dir, &f.options)
	}
	for i, origin := range f.origins {
		if f.origins[i], err = api.ParseOrigin(origin); err != nil {
			return fmt.Errorf("--allow-origin: %w", err)
		}
	}
	host, port, err := net.SplitHostPort(f.api)
	if err != nil {
		return fmt.Errorf("--api: %w", err)
	}
	if host == "" {
		f.api = net.JoinHostPort("127.0.0.1", port)
	}
	f.apiHosts = append(f.apiHosts, host)
	if name, err := os.Hostname(); err == nil && net.ParseIP(host).IsUnspecified() {
		f.apiHosts = append(f.apiHosts, name)
	}
	return nil
}

// dbIsPrefix reports whether --db is only the start of an id. That can name the database
// that the folder holds. To fetch one takes the whole id, or a liar could offer another.
func (f *serveFlags) dbIsPrefix() bool { return f.db != "" && len(f.db) < 2*len(tidewatch.ID{}) }

func (f *serveFlags) checkPrefix(db *tidewatch.DB) error {
	if !f.dbIsPrefix() {
		return nil
	}
	if s, err := db.Status(); err == nil && !strings.HasPrefix(s.DB.String(), strings.ToLower(f.db)) {
		return fmt.Errorf("--db: the folder holds the database %s, which does not start with %s", s.DB, f.db)
	}
	return nil
}

// apiConfig lacks only the token, which may not have been made yet.
func (f *serveFlags) apiConfig(dir string) (c api.Config, err error) {
	c = api.Config{Run: api.NewRun(), Hosts: f.apiHosts, Origins: f.origins, Logger: f.options.Logger}
	if f.app == "" {
		return c, nil
	}
	if c.App, err = api.AppFiles(f.app, dir); err != nil {
		return c, fmt.Errorf("--app: %w", err)
	}
	return c, nil
}

func serve(ctx context.Context, g *globals, f *serveFlags) error {
	signal.Ignore(syscall.SIGPIPE) // The replica outlives whatever reads its log.
	if err := f.parse(g); err != nil {
		return err
	}
	logger := f.options.Logger
	config, err := f.apiConfig(g.dir)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if f.attended {
		go func() {
			io.Copy(io.Discard, os.Stdin)
			stop()
		}()
	}
	tidewatch.TuneRuntime()

	server := newAPIServer(ctx, logger)
	defer server.Close()
	// A client that finds the API listening may count on its token being there.
	if _, err := os.Stat(filepath.Join(g.dir, replica.TokenFile)); err == nil {
		_ = server.listen(f.api) // whoever has the folder may have the port too, so this is tried again
	}

	marks := spentMarksOf(g.dir)
	if marks.dropStale(&f.options) {
		logger.Warn("--accept-old-disk and --give-up-lost-work count only once, and are ignored now; take them out, and give either anew to status if you mean it")
	}
	db, err := g.open(ctx, f.options)
	if f.dbIsPrefix() && errors.Is(err, tidewatch.ErrNotFound) {
		return errors.New("--db: the folder holds no database, and to fetch one takes its whole id, as status shows it on a member")
	} else if err != nil {
		return err
	}
	defer db.Close()
	go marks.spend(ctx, db, f.options)
	if err := f.checkPrefix(db); err != nil {
		return err
	}
	if db.IsCopy() {
		logger.Warn("this folder has been copied or restored. If the original is still in use, a write here forks this device's history, " +
			"and at five branches its work is cancelled; use only one of the two, and give any other device a key of its own")
	}
	plain, err := disk.Dir(g.dir)
	if err != nil {
		return err
	}
	folder, err := crypt.Open(plain)
	if err != nil {
		return err
	}
	if config.Token, err = replica.EnsureToken(folder); err != nil {
		return err
	}
	if isFixed := !strings.HasSuffix(f.api, ":0"); isFixed {
		if config.PageAddr, err = server.listenForPages(); err != nil {
			return err
		}
	}
	server.open(api.New(db, config))
	if err := server.listen(f.api); err != nil {
		return fmt.Errorf("--api: %w", err)
	}

	addr := server.listener.Addr().String()
	stopPublishing := publish(logger, func() error { return client.Publish(plain, addr, config.Run) })
	defer stopPublishing()
	if err := announce(g, db, f, addr); err != nil {
		return err
	}
	select {
	case err = <-server.failed:
	case <-db.Wiped():
	case <-ctx.Done():
	}
	logger.Info("stopping")
	stopPublishing()
	_ = client.Unpublish(g.dir) // clients are ready for what a crash leaves
	grace, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	server.Shutdown(grace) // lets answers to saved writes go out
	server.Close()
	return errors.Join(err, db.Close())
}

// publish writes the API's address. If that fails, as on a full disk, it goes on trying until stop is called.
func publish(logger *slog.Logger, write func() error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var trying sync.WaitGroup
	if err := write(); err != nil {
		logger.Warn("cannot write the API's address, so other commands may not find this process; will try again", "error", err)
		trying.Go(func() {
			for err != nil {
				select {
				case <-ctx.Done():
					return
				case <-time.After(time.Second):
					err = write()
				}
			}
		})
	}
	return func() {
		cancel()
		trying.Wait()
	}
}

// open waits for another command to let go of the folder, but not for another serve.
func (g *globals) open(ctx context.Context, o tidewatch.Options) (*tidewatch.DB, error) {
	if _, err := os.Stat(filepath.Join(g.dir, client.AddrFile)); err == nil {
		_ = client.ClearStale(g.dir) // Open reports a folder that is in use
	}
	for deadline := time.Now().Add(g.wait); ; {
		db, err := tidewatch.Open(g.dir, o)
		if !errors.Is(err, tidewatch.ErrLocked) {
			return db, err
		}
		_, addrErr := os.Stat(filepath.Join(g.dir, client.AddrFile))
		served := addrErr == nil
		if served || ctx.Err() != nil || time.Now().After(deadline) {
			return nil, fmt.Errorf("%s: %w; is another serve running on it?", g.dir, err)
		}
	}
}

func announce(g *globals, db *tidewatch.DB, f *serveFlags, addr string) error {
	s, err := db.Status()
	if errors.Is(err, tidewatch.ErrCatchingUp) { // it has found damage already, and is restarting
		s, err = tidewatch.Status{Key: db.Key()}, nil
	}
	if err != nil {
		return err
	}
	warnOfStrandedTickets(db, f.options.Logger, lastListen(g.dir), s.Addrs)
	if err := rememberListen(g.dir, f.options.Listen[0], s.Addrs); err != nil {
		fmt.Fprintln(g.notes, "cannot note the port for next time:", err)
	}
	return g.show(map[string]any{"db": s.DB, "key": s.Key, "listen": s.Addrs, "api": addr}, func() {
		g.printf("database %s\nkey      %s\nlisten   %s\napi      http://%s\n", s.DB, s.Key, strings.Join(s.Addrs, " "), addr)
		g.printf("console  run: tidewatch console --dir %q\n", g.dir)
		if f.app != "" {
			g.printf("app      run: tidewatch app --dir %q\n", g.dir)
		}
	})
}
