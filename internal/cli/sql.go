package cli

import (
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/cli/shell"
	"tidewatch.example/tidewatch/internal/cli/terminal"
)

func sqlCommand(g *globals) *cobra.Command {
	s := &shell.Shell{Attach: g.attach, Warn: g.warnOfSelf, Format: shell.Table, Out: g.out, Notes: g.notes, Data: g.data}
	cmd := &cobra.Command{
		Use:   "sql [STATEMENT]",
		Short: "Run SQL, or start a shell",
		Long: `Run SELECT, INSERT, UPDATE or DELETE, in SQLite's dialect. With no statement, read a
script from standard input, or start a shell if that is a terminal.

Each statement is a transaction, unless it is between BEGIN and COMMIT. A script stops
at its first failure. A sole founder may also CREATE, ALTER and DROP; migrate takes a whole file.`,
		Example: `  tidewatch sql "SELECT name, occupancy FROM shelters"
  tidewatch sql "UPDATE shelters SET occupancy = occupancy + 4 WHERE id = 'gym'"
  tidewatch sql --format csv "SELECT * FROM supplies" > supplies.csv
  tidewatch sql --at 3fa9 --from 3fa9 "SELECT * FROM tasks"    what we believed then
  tidewatch sql --at 3fa9 "SELECT * FROM tasks"                what was true then
  tidewatch sql < script.sql`,
		Args: takes(0, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if g.json {
				s.Format = shell.JSON
			}
			// A signal kills a script or a shell outright, as either may be waiting
			// for input. What was reported as saved is on disk.
			switch {
			case len(args) == 1:
				return s.Run(cmd.Context(), strings.NewReader(args[0]))
			case terminal.Is(os.Stdin) && terminal.Is(os.Stdout):
				return s.Interact(cmd.Context(), g.folder)
			}
			return s.Run(cmd.Context(), os.Stdin)
		},
	}
	flags := cmd.Flags()
	flags.Var(&s.Format, "format", "how to print answers")
	flags.StringSliceVar(&s.Version.After, "after", nil, "first wait until this `operation` is visible here")
	// tidewatch.Query.Stale says what this gains, why it is off and when to turn it on. See
	// journal/catching-up-and-repair.md.
	flags.BoolVar(&s.Version.Stale, "stale", false, "read at once, even while catching up")
	flags.StringSliceVar(&s.Version.At, "at", nil, "read the tables as of this `operation`")
	flags.StringSliceVar(&s.Version.From, "from", nil, "heed only the revocations up to this `operation`")
	choices(cmd, "format", "table", "csv", "json")
	return cmd
}

// choices lets the user's shell complete a flag.
func choices(cmd *cobra.Command, flag string, words ...string) {
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc(flag, cobra.FixedCompletions(words, cobra.ShellCompDirectiveNoFileComp)))
}

func schemaCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use:     "schema",
		Short:   "Print the schema as it stands",
		Example: "  tidewatch schema > app.sql    to edit, and then give to migrate",
		Args:    takes(0, 0),
		RunE: g.attached(func(ctx context.Context, c *client.Client, _ []string) error {
			text, err := c.Schema(ctx)
			if err != nil {
				return err
			}
			return g.show(client.Object{"schema": text}, func() { fmt.Fprint(g.data, text) })
		}),
	}
}
