// Tidewatch-embedded is an app that embeds the Go library, for the lab to measure.
// It takes the flags that the lab gives "tidewatch serve" and answers the same HTTP
// calls, but leaves the Go runtime as any app would find it.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"log"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
)

func main() {
	if len(os.Args) < 2 || os.Args[1] != "serve" {
		log.Fatal("tidewatch-lab runs this program: see its flag --embedded")
	}
	if err := serve(os.Args[2:]); err != nil {
		log.Fatal(err)
	}
}

func serve(args []string) error {
	var options tidewatch.Options
	flags := flag.NewFlagSet("serve", flag.ExitOnError)
	dir := flags.String("dir", "", "the replica's folder")
	apiAddr := flags.String("api", "", "where the HTTP API listens")
	flags.String("db", "", "ignored, since the folder must hold the database")
	flags.StringVar(&options.Congestion, "congestion", "auto", "TCP's congestion control")
	// tidewatch.Options.NoDiscovery says what this gains, why it is off and when to turn it on. See
	// journal/peer-selection.md.
	flags.BoolVar(&options.NoDiscovery, "no-discovery", false, "dial only the addresses given")
	flags.Func("listen", "where peers connect", appendTo(&options.Listen))
	flags.Func("peer", "a peer's address", appendTo(&options.Peers))
	if err := flags.Parse(args); err != nil {
		return err
	}

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	listener, err := net.Listen("tcp", *apiAddr)
	if err != nil {
		return err
	}
	db, err := tidewatch.Open(*dir, options)
	if err != nil {
		return err
	}
	token := rand.Text()
	server := &http.Server{Handler: api.New(db, api.Config{Token: token})}
	go server.Serve(listener)
	err = errors.Join(
		os.WriteFile(filepath.Join(*dir, "api-token"), []byte(token), 0o600),
		os.WriteFile(filepath.Join(*dir, "api-addr"), []byte(listener.Addr().String()), 0o600))
	if err == nil {
		<-ctx.Done()
	}
	return errors.Join(err, server.Close(), db.Close())
}

func appendTo(list *[]string) func(string) error {
	return func(value string) error {
		*list = append(*list, value)
		return nil
	}
}
