package cli

import (
	"context"
	"net/http"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/cli/terminal"
)

func foundersCommand(g *globals) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "founders",
		Short:   "List or change the founders",
		Example: "  tidewatch founders\n  tidewatch propose founders --retire OLD --add NEW --out founders.proposal",
		Args:    takes(0, 0),
		RunE: g.attached(func(ctx context.Context, c *client.Client, _ []string) error {
			catalog, err := client.Get[tidewatch.Catalog](ctx, c, "/v1/catalog")
			if err != nil {
				return err
			}
			return g.show(catalog.Founders, func() { g.printFounders(catalog.Founders) })
		}),
	}
	change := direct(g, successionAction)
	change.Use = "change --retire KEY --add KEY"
	cmd.AddCommand(change, forgetCommand(g))
	return cmd
}

func (g *globals) printFounders(f tidewatch.Founders) {
	t := terminal.NewTable("key", "status")
	for _, k := range f.Keys {
		t.Add(k.String(), "founder")
	}
	for _, k := range f.Retired {
		t.Add(k.String(), "retired")
	}
	t.Print(g.out, "")
	g.printf("Acting as the founders takes %s.\n", terminal.Count(f.Threshold, "signature"))
}

func successionAction() action {
	cmd := &cobra.Command{
		Use:   "founders --retire KEY --add KEY",
		Short: "Retire some founders, and add at least as many",
		Long: `Retire some founders, and add at least as many. Nothing is cancelled, and the threshold
stays the same. If several founders must sign, use propose founders.`,
		Example: "  tidewatch founders change --add $(tidewatch id --dir second-laptop)",
		Args:    takes(0, 0),
	}
	retire := cmd.Flags().StringArray("retire", nil, "a founder's `key`; may be repeated")
	add := cmd.Flags().StringArray("add", nil, "a new founder's `key`, as its id command prints it; may be repeated")
	return action{
		cmd: cmd,
		request: func([]string) (request, error) {
			body := client.Object{"retire": append([]string{}, *retire...), "add": append([]string{}, *add...)}
			return request{http.MethodPost, "/v1/founders", body, client.Object{"founders": body}}, nil
		},
		caution: askOrRefuse,
		done:    "Changed the founders, by operation %s.",
	}
}

func forgetCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use:   "forget OP",
		Short: "Forget a change of founders that was signed here and never submitted",
		Long: `After co-signing a change of founders, this device refuses to sign any proposal that was
drafted without the change, since a retired key's signature would still count there.
This command lifts the refusal. Use it only if the change will never be submitted.`,
		Example: "  tidewatch founders forget 6f1c0b7e52a94d38c1e07b9a3d5f2c8841b6e09d7a3c5f1e2b8d4a6c0e9f7b35",
		Args:    takes(1, 1),
		RunE: interruptible(func(_ context.Context, args []string) error {
			var id tidewatch.ID
			if err := id.UnmarshalText([]byte(args[0])); err != nil {
				return err
			}
			if err := tidewatch.ForgetSuccession(g.dir, id); err != nil {
				return err
			}
			return g.showf(client.Object{"forgotten": id}, "Forgot the change of founders %s.\n", id.Short())
		}),
	}
}
