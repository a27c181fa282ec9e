package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/disk"
	"tidewatch.example/tidewatch/internal/replica"
)

// addrFile holds the API's HOST:PORT while serve runs. A crash leaves it behind.
const addrFile = "api-addr"

type serveFlags struct {
	options  tidewatch.Options
	db       string
	api      string
	apiHosts []string
	logLevel string
}

func serveCommand(g *globals) *cobra.Command {
	var f serveFlags
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Run the replica",
		Example: "  tidewatch serve --listen 0.0.0.0:7400 --api 127.0.0.1:7401\n" +
			"  tidewatch serve --dir phone --db ID --peer 192.0.2.7:7400",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return serve(cmd, g, &f) },
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&f.options.Listen, "listen", []string{"0.0.0.0:0"}, "where peers connect: HOST:PORT or a multiaddr; may be repeated")
	flags.StringVar(&f.api, "api", "127.0.0.1:0", "where the HTTP API listens; with no host, on loopback")
	flags.StringArrayVar(&f.apiHosts, "api-host", nil, "another name by which clients may reach the API; may be repeated")
	flags.StringVar(&f.db, "db", "", "the id of the database to fetch, if the folder holds none")
	flags.StringArrayVar(&f.options.Peers, "peer", nil, "a peer: HOST:PORT, KEY@HOST:PORT or a multiaddr; may be repeated")
	flags.BoolVar(&f.options.NoDiscovery, "no-discovery", false, "dial only the addresses given")
	flags.StringVar(&f.options.Congestion, "congestion", "auto", "TCP's congestion control: bbr, cubic or auto")
	flags.StringVar(&f.logLevel, "log-level", "info", "debug, info, warn or error")
	return cmd
}

func (f *serveFlags) parse(g *globals) (err error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(f.logLevel)); err != nil {
		return fmt.Errorf("--log-level: %w", err)
	}
	f.options.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: level}))
	if g.json {
		f.options.Logger = slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: level}))
	}
	if f.db != "" {
		if f.options.DB, err = tidewatch.ParseID(f.db); err != nil {
			return fmt.Errorf("--db: %w", err)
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

func serve(cmd *cobra.Command, g *globals, f *serveFlags) error {
	if err := f.parse(g); err != nil {
		return err
	}
	logger := f.options.Logger
	ctx, stop := context.WithCancel(cmd.Context())
	defer stop()

	db, err := tidewatch.Open(g.dir, f.options)
	if errors.Is(err, tidewatch.ErrLocked) {
		return fmt.Errorf("%s: %w; is another serve running on it?", g.dir, err)
	} else if err != nil {
		return err
	}
	defer db.Close()
	folder, err := disk.Dir(g.dir)
	if err != nil {
		return err
	}
	token, err := replica.EnsureToken(folder)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", f.api)
	if err != nil {
		return fmt.Errorf("--api: %w", err)
	}
	server := &http.Server{
		Handler:           api.New(db, api.Config{Token: token, Hosts: f.apiHosts, Logger: logger}),
		ReadHeaderTimeout: 10 * time.Second,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
		BaseContext:       func(net.Listener) context.Context { return ctx }, // ends the streams
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	defer server.Close()

	addr := listener.Addr().String()
	if err := disk.WriteFile(folder, addrFile, []byte(addr+"\n")); err != nil {
		logger.Warn("cannot write the API's address; other commands will not find this process", "error", err)
	}
	if err := announce(cmd, g, db, addr); err != nil {
		return err
	}
	select {
	case err = <-failed:
	case <-ctx.Done():
	}
	logger.Info("stopping")
	os.Remove(filepath.Join(g.dir, addrFile))
	grace, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	server.Shutdown(grace) // lets answers to saved writes go out
	server.Close()
	return errors.Join(err, db.Close())
}

func announce(cmd *cobra.Command, g *globals, db *tidewatch.DB, addr string) error {
	s, err := db.Status()
	if errors.Is(err, tidewatch.ErrCatchingUp) { // it has found damage already, and is restarting
		s, err = tidewatch.Status{Key: db.Key()}, nil
	}
	if err != nil {
		return err
	}
	return g.print(cmd, map[string]any{"db": s.DB, "key": s.Key, "listen": s.Addrs, "api": addr},
		"database %s\nkey      %s\npeers    %s\napi      http://%s\n", s.DB, s.Key, strings.Join(s.Addrs, " "), addr)
}
