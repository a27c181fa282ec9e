package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch"
)

func initCommand(g *globals) *cobra.Command {
	var (
		schemaFile string
		founders   []string
		threshold  int
	)
	cmd := &cobra.Command{
		Use:     "init --schema FILE",
		Short:   "Found a database, with this device as founder",
		Example: "  tidewatch init --schema flood.sql\n  tidewatch init --schema flood.sql --founder KEY1 --founder KEY2 --threshold 2",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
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
			if err != nil {
				return err
			}
			key, err := tidewatch.DeviceKey(g.dir)
			if err != nil {
				return err
			}
			return g.print(cmd, map[string]any{"db": db, "key": key}, "database %s\nfounder  %s\n", db, key)
		},
	}
	cmd.Flags().StringVar(&schemaFile, "schema", "", "the schema's file")
	cmd.Flags().StringArrayVar(&founders, "founder", nil, "another founder's key; may be repeated")
	cmd.Flags().IntVar(&threshold, "threshold", 1, "how many founders must sign to act as the founder")
	cobra.CheckErr(cmd.MarkFlagRequired("schema"))
	return cmd
}

func idCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use:   "id",
		Short: "Print this device's key, making one if it has none",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			key, err := tidewatch.DeviceKey(g.dir)
			if err != nil {
				return err
			}
			return g.print(cmd, map[string]any{"key": key}, "%s\n", key)
		},
	}
}
