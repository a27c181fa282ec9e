package cli

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/cli/client"
)

func initCommand(g *globals) *cobra.Command {
	var (
		schemaFile string
		founders   []string
		threshold  int
	)
	cmd := &cobra.Command{
		Use:   "init --schema FILE",
		Short: "Create a database, with this device as its founder",
		Long: `Create a database, with this device as its founder. A founder may write any row and grant
any role, and cannot be revoked, so guard its key. With several founders and --threshold,
that many founders must sign each action: see propose.`,
		Example: `  tidewatch init --schema flood.sql
  tidewatch init --schema flood.sql --founder KEY2 --founder KEY3 --threshold 2    any 2 of 3`,
		Args: takes(0, 0),
		RunE: func(*cobra.Command, []string) error {
			schema, err := os.ReadFile(schemaFile)
			if err != nil {
				return err
			}
			others := make([]tidewatch.Key, len(founders))
			for i, text := range founders {
				if others[i], err = tidewatch.ParseKey(text); err != nil {
					return fmt.Errorf("--founder: %w", err)
				}
			}
			db, err := tidewatch.InitShared(g.dir, string(schema), others, threshold)
			if errors.Is(err, tidewatch.ErrSyntax) {
				return fmt.Errorf("%s: %w", schemaFile, err)
			} else if err != nil {
				return err
			}
			for _, warning := range tidewatch.SchemaWarnings(string(schema)) {
				printWarning(g.notes, warning)
			}
			key, err := tidewatch.DeviceKey(g.dir)
			if err != nil {
				return err
			}
			client.PrepareToServe(g.dir)
			return g.showf(map[string]any{"db": db, "key": key}, "database %s\nfounder  %s\n", db, key)
		},
	}
	cmd.Flags().StringVar(&schemaFile, "schema", "", "the schema's `file`")
	cmd.Flags().StringArrayVar(&founders, "founder", nil, "another founder's `key`, as its id command prints it; may be repeated")
	cmd.Flags().IntVar(&threshold, "threshold", 1, "how many founders must sign to act as the founder")
	cobra.CheckErr(cmd.MarkFlagRequired("schema"))
	return cmd
}

func idCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use:     "id",
		Short:   "Print this device's key, making one if it has none",
		Example: "  tidewatch id --dir phone",
		Args:    takes(0, 0),
		RunE: func(*cobra.Command, []string) error {
			key, err := tidewatch.DeviceKey(g.dir)
			if err != nil {
				return err
			}
			return g.showf(map[string]any{"key": key}, "%s\n", key)
		},
	}
}
