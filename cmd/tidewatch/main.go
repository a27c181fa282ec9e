// Command tidewatch runs and manages a replica.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
)

// globals is the flags that every command takes.
type globals struct {
	dir  string
	json bool
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal kills
	g := new(globals)
	if err := rootCommand(g).ExecuteContext(ctx); err != nil {
		g.report(err)
		os.Exit(1)
	}
}

func rootCommand(g *globals) *cobra.Command {
	root := &cobra.Command{
		Use:           "tidewatch",
		Short:         "A SQL database on every device, synced between peers that need not trust each other",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.PersistentFlags().StringVar(&g.dir, "dir", "tidewatch-data", "the replica's folder")
	root.PersistentFlags().BoolVar(&g.json, "json", false, "print JSON")
	root.AddCommand(initCommand(g), idCommand(g), serveCommand(g))
	return root
}

// print shows v as JSON if that was asked for, and otherwise the text.
func (g *globals) print(cmd *cobra.Command, v any, format string, args ...any) error {
	if g.json {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(v)
	}
	_, err := fmt.Fprintf(cmd.OutOrStdout(), format, args...)
	return err
}

func (g *globals) report(err error) {
	fmt.Fprintln(os.Stderr, "tidewatch:", err)
	if g.json {
		code := tidewatch.ErrBadRequest
		if e, ok := errors.AsType[*tidewatch.Error](err); ok {
			code = e.Code
		}
		json.NewEncoder(os.Stdout).Encode(api.Failure{Error: &tidewatch.Error{Code: code, Message: err.Error()}})
	}
}
