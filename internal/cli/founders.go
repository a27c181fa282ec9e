package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/cli/terminal"
)

func proposeCommand(g *globals) *cobra.Command {
	var file string
	cmd := &cobra.Command{
		Use:   "propose grant|revoke|unrevoke|migrate ... --out FILE",
		Short: "Draft an action that several founders must sign",
		Long: `Where acting as the founder takes several keys, one device drafts the action as a file,
signed if that device is a founder. Other founders add their signatures with cosign,
which needs only their keys. Then any member gives the file to submit.`,
		Example: `  tidewatch propose grant KEY steward '*' --out steward.proposal
  tidewatch cosign steward.proposal --dir second-founder
  tidewatch submit steward.proposal`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return usageError(cmd, errors.New("say what to propose"))
		},
	}
	cmd.PersistentFlags().StringVarP(&file, "out", "o", "", "the `file` to write")
	for _, define := range []func() action{grantAction, revokeAction, unrevokeAction, migrateAction} {
		a := define()
		a.cmd.Use += " --out FILE"
		a.cmd.Long, a.cmd.Example = "", ""
		a.cmd.RunE = g.attached(func(ctx context.Context, c *client.Client, args []string) error {
			if file == "" {
				return usageError(a.cmd, errors.New("name the proposal's file with --out"))
			}
			r, err := g.complete(ctx, c, a, args, true)
			if err != nil {
				return err
			}
			return g.propose(ctx, c, r, file)
		})
		cmd.AddCommand(a.cmd)
	}
	return cmd
}

func (g *globals) propose(ctx context.Context, c *client.Client, r request, file string) error {
	p, err := client.Post[tidewatch.Proposal](ctx, c, "/v1/proposals", r.proposal)
	if err != nil {
		return err
	}
	if err := writeFile(file, p.File); err != nil {
		return err
	}
	return g.show(p, func() {
		printProposal(g.out, p)
		if effect, err := r.dryRun(ctx, c); err == nil { // only a founder may try it out
			effect.Warning = "" // the proposal's says it too
			printEffect(ctx, g.out, c, effect.Effect)
		}
		printWarning(g.out, p.Warning)
		g.printf("Wrote %s. It has %d of the %d signatures that it needs.\n", file, len(p.Signers), p.Need)
	})
}

func printProposal(w io.Writer, p tidewatch.Proposal) {
	t := terminal.NewTable()
	t.Add("proposal", p.Op.String())
	t.Add("database", p.DB.String())
	t.Add("signed by", shorts(p.Signers))
	t.Print(w, "")
	printContent(w, p.Content)
}

func cosignCommand(g *globals) *cobra.Command {
	var yes bool
	cmd := &cobra.Command{
		Use:   "cosign FILE",
		Short: "Add this device's signature to a proposal",
		Long: `Show what a proposal does, ask, and add this device's signature to the file. It needs
only the device's key: no network, and no copy of the database.`,
		Example: "  tidewatch cosign steward.proposal",
		Args:    takes(1, 1),
		RunE: interruptible(func(ctx context.Context, args []string) error {
			file, err := os.ReadFile(args[0])
			if err = errors.Join(err, g.needKey()); err != nil {
				return err
			}
			p, err := tidewatch.ReadProposal(file)
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			printProposal(g.notes, p)
			if !yes && !(terminal.CanAsk() && terminal.Ask(ctx, "Sign it?")) {
				return errors.New("nothing was signed; answer yes, or add --yes")
			}
			if p, err = tidewatch.Cosign(g.dir, file); err != nil {
				return err
			}
			if err := writeFile(args[0], p.File); err != nil {
				return err
			}
			return g.showf(p, "Signed. %s now has %s.\n", args[0], terminal.Count(len(p.Signers), "signature"))
		}),
	}
	cmd.Flags().BoolVarP(&yes, "yes", "y", false, "do not ask")
	return cmd
}

func submitCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use:     "submit FILE",
		Short:   "Carry out a proposal that enough founders have signed",
		Example: "  tidewatch submit steward.proposal",
		Args:    takes(1, 1),
		RunE: g.attached(func(ctx context.Context, c *client.Client, args []string) error {
			file, err := os.ReadFile(args[0])
			if err != nil {
				return err
			}
			result, err := client.Post[struct {
				Op tidewatch.ID `json:"op"`
			}](ctx, c, "/v1/proposals/submit", client.Object{"file": file})
			if err != nil {
				return err
			}
			return g.showf(result, "Submitted, as operation %s.\n", result.Op.Short())
		}),
	}
}

// shorts lists keys or ids by their prefixes.
func shorts[T interface{ Short() string }](all []T) string { return listed(all, T.Short) }

// listed spells the first few items of a list, and counts the rest.
func listed[T any](all []T, spell func(T) string) string {
	const most = 8
	if len(all) == 0 {
		return "none"
	}
	var words []string
	for _, one := range all[:min(len(all), most)] {
		words = append(words, spell(one))
	}
	if len(all) > most {
		words = append(words, fmt.Sprintf("and %d more", len(all)-most))
	}
	return strings.Join(words, " ")
}
