package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/cli/terminal"
)

func proposeCommand(g *globals) *cobra.Command {
	var file string
	cmd := &cobra.Command{
		Use:   "propose grant|revoke|unrevoke|migrate|founders ... --out FILE",
		Short: "Draft an action that several founders must sign",
		Long: `When several founders must sign an action, one device drafts it as a file, and signs the
file if that device is a founder. Other founders add their signatures with cosign, which
needs only their keys. Then any member gives the file to submit.`,
		Example: `  tidewatch propose grant KEY steward '*' --out steward.proposal
  tidewatch cosign steward.proposal --dir second-founder
  tidewatch submit steward.proposal`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return usageError(cmd, errors.New("say what to propose"))
		},
	}
	cmd.PersistentFlags().StringVarP(&file, "out", "o", "", "the `file` to write")
	for _, define := range []func() action{namelessGrantAction, revokeAction, unrevokeAction, migrateAction, successionAction} {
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

// namelessGrantAction is grant without --name. A name takes an operation of its own, and a proposal is one operation.
func namelessGrantAction() action {
	a := grantAction()
	replaces := a.cmd.Flags().Lookup("replaces")
	a.cmd.ResetFlags()
	a.cmd.Flags().AddFlag(replaces)
	return a
}

func (g *globals) propose(ctx context.Context, c *client.Client, r request, file string) error {
	p, err := client.Post[tidewatch.Proposal](ctx, c, "/v1/proposals", r.proposal)
	if err != nil {
		return err
	}
	fill := func(w io.Writer) error {
		_, err := w.Write(p.File)
		return err
	}
	if err := replaceOutput(file, fill); err != nil {
		return err
	}
	return g.show(p, func() {
		printProposal(g.out, p)
		if effect, err := reviewProposal(ctx, c, p.File); err == nil {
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
	if p.Group != "" {
		t.Add("group", p.Group)
	}
	if p.Schema != "" { // The parents of any other kind do not bear on its effect.
		t.Add("depth", terminal.Number(int(p.Depth)))
		for _, parent := range p.Parents {
			t.Add("follows", parent.String())
		}
	}
	t.Print(w, "")
	printContent(w, p.Content)
}

const submitPath = "/v1/proposals/submit"

// reviewProposal asks a replica what a proposal would do there.
func reviewProposal(ctx context.Context, c *client.Client, file []byte) (api.DryRun, error) {
	return client.Post[api.DryRun](ctx, c, submitPath, client.Object{"file": file, "dry_run": true})
}

// vetProposal tries a proposal out on the replica in dir, or else on this device's, if there is
// one. It returns an error if a person should not sign without a second thought.
func (g *globals) vetProposal(ctx context.Context, p tidewatch.Proposal, dir string) (checked bool, _ error) {
	if dir == "" && !holdsDatabase(g.dir) {
		printWarning(g.notes, p.Warning)
		if p.NeedsReview() {
			return false, errors.New("nothing was signed; name a replica with --replica, or see submit --dry-run on a device that you trust and add --force")
		}
		return false, nil
	}
	warning, err := g.showReview(ctx, cmp.Or(dir, g.dir), p.File)
	if err != nil {
		printWarning(g.notes, "it could not be tried out: "+err.Error())
	}
	// A founder's own replica is often out of date. That must not hold up a proposal whose
	// words say all that it does, but a thief can also hold back a parent to evade the check.
	mustCheck := dir != "" || p.NeedsReview()
	if warning != "" || err != nil && mustCheck {
		return false, errors.New("nothing was signed, because of that warning; to sign all the same, add --force")
	}
	return err == nil, nil
}

// showReview prints what a proposal would do on the replica in dir, and returns the warning, if any.
func (g *globals) showReview(ctx context.Context, dir string, file []byte) (warning string, err error) {
	there := *g
	there.dir = dir
	if dir != g.dir && tidewatch.IsEncrypted(dir) {
		if err := there.unlockFolder("Passphrase of " + dir + ":"); err != nil {
			return "", err
		}
	}
	c, err := there.attach(ctx)
	if err != nil {
		return "", err
	}
	effect, err := reviewProposal(ctx, c, file)
	if err == nil {
		printEffect(ctx, g.notes, c, effect.Effect)
	}
	return effect.Warning, errors.Join(err, c.Close())
}

// holdsDatabase reports whether a folder has more in it than a key.
func holdsDatabase(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, "ops.log"))
	return err == nil
}

func cosignCommand(g *globals) *cobra.Command {
	var o cosignOptions
	cmd := &cobra.Command{
		Use:   "cosign FILE...",
		Short: "Add this device's signature to a proposal",
		Long: `Show what a proposal does, ask, and add this device's signature to the file. Signing needs
only the device's key: no network, and no copy of the database.

What a revocation or a new policy cancels depends on the history that its drafter had, or
pretended to have. So cosign tries the proposal out on this folder's replica, or on the
replica that --replica names, and stops at a warning.

With no replica, cosign refuses a schema change, and a revocation that keeps work in
groups. Run submit --dry-run on a device that you trust, and then add --force here.`,
		Example: "  tidewatch cosign steward.proposal\n  tidewatch cosign policy.proposal --dir stick --replica hq",
		Args:    takes(1, mostProposals),
		RunE: interruptible(func(ctx context.Context, args []string) error {
			return eachProposal(args, func(name string, p tidewatch.Proposal) error {
				printProposal(g.notes, p)
				return g.cosign(ctx, name, p, o)
			})
		}),
	}
	// This lets a script run unattended. It is off so that a person sees the effect first. Set it once that is known.
	// The gain was not measured. See journal/command-line.md.
	cmd.Flags().BoolVarP(&o.yes, "yes", "y", false, "do not ask")
	cmd.Flags().StringVar(&o.replica, "replica", "", "the `folder` of a replica to try the proposal out on")
	// This gets a proposal past a warning. It is off because the proposal may cancel honest writes. Set it after
	// reading what would be cancelled. The gain was not measured. See journal/bugs/fixed/backdated-proposal.md.
	cmd.Flags().BoolVar(&o.force, "force", false, "sign even if the replica warns of the proposal, or there is no replica")
	return cmd
}

type cosignOptions struct {
	yes, force bool
	replica    string
}

func (g *globals) cosign(ctx context.Context, name string, p tidewatch.Proposal, o cosignOptions) error {
	if err := g.needKey(); err != nil {
		return err
	}
	checked, err := g.vetProposal(ctx, p, o.replica)
	if err != nil && !o.force {
		return err
	}
	if !o.yes && !(terminal.CanAsk() && terminal.Ask(ctx, "Sign it?")) {
		return errors.New("nothing was signed; answer yes, or add --yes")
	}
	if p, err = tidewatch.ForceCosign(g.dir, p.File); err != nil {
		return err
	}
	if checked {
		p.Warning = ""
	}
	if err := writeFile(name, p.File); err != nil {
		return err
	}
	return g.showf(p, "Signed. %s now has %s.\n", name, terminal.Count(len(p.Signers), "signature"))
}

// mostProposals is how many files one command takes.
const mostProposals = 64

// eachProposal reads some proposals' files, and then calls do for each until it fails. A change
// of founders comes last, since the others were drafted without it.
func eachProposal(names []string, do func(name string, p tidewatch.Proposal) error) error {
	proposals := map[string]tidewatch.Proposal{}
	var first, last []string
	for _, name := range names {
		file, err := os.ReadFile(name)
		if err != nil {
			return err
		}
		if proposals[name], err = tidewatch.ReadProposal(file); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if proposals[name].IsSuccession() {
			last = append(last, name)
		} else {
			first = append(first, name)
		}
	}
	for _, name := range append(first, last...) {
		if err := do(name, proposals[name]); err != nil {
			return err
		}
	}
	return nil
}

func submitCommand(g *globals) *cobra.Command {
	var onlyShow, force bool
	cmd := &cobra.Command{
		Use:   "submit FILE...",
		Short: "Carry out a proposal that enough founders have signed",
		Long: `Carry out a proposal that enough founders have signed. Without --force, submit refuses a
policy, a revocation or a withdrawal that would cancel work which its drafter may not have
seen, and a proposal that names operations which this replica lacks.`,
		Example: "  tidewatch submit steward.proposal\n  tidewatch submit policy.proposal --dry-run",
		Args:    takes(1, mostProposals),
		RunE: g.attached(func(ctx context.Context, c *client.Client, args []string) error {
			return eachProposal(args, func(_ string, p tidewatch.Proposal) error {
				if onlyShow {
					return g.showProposal(ctx, c, p)
				}
				result, err := client.Post[api.Written](ctx, c, submitPath, client.Object{"file": p.File, "force": force})
				if err != nil {
					return err
				}
				return g.show(result, func() {
					printWarning(g.out, result.Warning)
					g.printf("Submitted, as operation %s.\n", result.Op.Short())
				})
			})
		}),
	}
	// It shows the effect, or the refusal, and saves nothing. It is off because the call is made in order to act. Set
	// it to preview a change. The gain was not measured. See journal/bugs/fixed/backdated-proposal.md.
	cmd.Flags().BoolVar(&onlyShow, "dry-run", false, "only show what would change, whoever has signed so far")
	// This gets a proposal past a warning. It is off because the proposal may cancel honest writes. Set it after
	// reading what would be cancelled. The gain was not measured. See journal/bugs/fixed/backdated-proposal.md.
	cmd.Flags().BoolVar(&force, "force", false, "submit it in spite of the dry run's warning")
	return cmd
}

func (g *globals) showProposal(ctx context.Context, c *client.Client, p tidewatch.Proposal) error {
	effect, err := reviewProposal(ctx, c, p.File)
	if err != nil {
		return err
	}
	return g.show(effect, func() {
		printProposal(g.out, p)
		printEffect(ctx, g.out, c, effect.Effect)
	})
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
