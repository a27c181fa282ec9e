package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/cli/terminal"
)

// errDoNotWipe ends a command that has revoked a device which is leaving, and that cannot tell that the device's values are safe.
var errDoNotWipe = errors.New("revoked; do not wipe the device yet")

// exitDoNotWipe is the exit status for errDoNotWipe and errOnlyHere. Any other failure has the status 1.
const exitDoNotWipe = 3

// handOverFlags says on whose word a device may give up its values.
type handOverFlags struct {
	to       []string
	abandons bool
}

func addHandOverFlags(cmd *cobra.Command, abandoning string) *handOverFlags {
	f := new(handOverFlags)
	cmd.Flags().StringArrayVar(&f.to, "to", nil, "trust this `device` to keep the photos and other values, besides a founder who can act alone; may be repeated")
	// tidewatch.HandOver says what this gains, why it is off and when to turn it on. See journal/the-holder-decides.md.
	cmd.Flags().BoolVar(&f.abandons, "abandon-values", false, abandoning)
	return f
}

const abandonsOwn = "delete the photos and other values although this device may have their last copies"

// findKeepers looks up the devices of --to.
func (f *handOverFlags) findKeepers(ctx context.Context, g *globals, c *client.Client) (keys []string, err error) {
	keys = []string{}
	for _, device := range f.to {
		key, err := g.findTarget(ctx, c, device)
		if err != nil {
			return nil, fmt.Errorf("--to: %w", err)
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// addPeers gives a replica more peers to dial.
func addPeers(ctx context.Context, c *client.Client, peers []string) error {
	for _, addr := range peers {
		if _, err := client.Post[struct{}](ctx, c, "/v1/peers", client.Object{"addr": addr}); err != nil {
			return err
		}
	}
	return nil
}

func peerFlag(cmd *cobra.Command, peers *[]string) {
	cmd.Flags().StringArrayVar(peers, "peer", nil, "another peer: HOST:PORT, KEY@HOST:PORT or a multiaddr; may be repeated")
}

func wipeCommand(g *globals) *cobra.Command {
	var options tidewatch.Options
	var peers []string
	var abandonsWrites, abandonsKey, yes bool
	cmd := &cobra.Command{
		Use:   "wipe",
		Short: "Hand over what only this device has, and delete its folder",
		Long: `Delete this device's replica, with its key. Other files in the folder stay. A serve that
is running stops. If none is, wipe connects to the peers itself.

Nothing is deleted until trusted keepers have confirmed that they have all this device's
operations, and each photo or other value. A keeper is trusted if you name it with --to,
or if it is a founder who can act alone.

The key keeps its grants, so have a superior revoke the device first. A founder must be
retired first.`,
		Example: "  tidewatch wipe\n  tidewatch wipe --to hub --peer hub.example.org:7400 --yes",
		Args:    takes(0, 0),
	}
	handOver := addHandOverFlags(cmd, abandonsOwn)
	// tidewatch.Wipe says what this gains, why it is off and when to turn it on. See journal/the-holder-decides.md.
	cmd.Flags().BoolVar(&abandonsWrites, "abandon-writes", false, "go ahead although this device may have writes that no trusted keeper has")
	// tidewatch.Wipe says what this gains, why it is off and when to turn it on. See journal/what-a-wipe-lists.md.
	cmd.Flags().BoolVar(&abandonsKey, "abandon-key", false, "go ahead although this device's key is a founder's, or may be")
	// This lets a script run unattended. It is off because the folder may be the wrong one. Set it once that is known.
	// The gain was not measured. See journal/command-line.md.
	cmd.Flags().BoolVarP(&yes, "yes", "y", false, "do not ask")
	peerFlag(cmd, &peers)
	followFlag(cmd, &options)
	showWiped := func() error { return g.showf(struct{}{}, "Wiped the replica in %s.\n", g.dir) }
	wipe := withClient(g.attachOnline(&options), func(ctx context.Context, c *client.Client, _ []string) error {
		if err := addPeers(ctx, c, peers); err != nil {
			return err
		}
		keepers, err := handOver.findKeepers(ctx, g, c)
		switch {
		case err != nil:
			return err
		case !yes && !g.canAsk():
			return errors.New("nothing was wiped; add --yes to go ahead")
		case !yes && !terminal.Ask(ctx, fmt.Sprintf("Delete the replica in %s, with this device's key?", g.dir)):
			return errors.New("nothing was wiped")
		}
		request := client.Object{"to": keepers, "abandon_values": handOver.abandons, "abandon_writes": abandonsWrites, "abandon_key": abandonsKey}
		if _, err := client.Post[struct{}](ctx, c, "/v1/wipe", request); err != nil {
			return err
		}
		return showWiped()
	})
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		switch wasCut, err := tidewatch.FinishWipe(g.dir); {
		case err != nil:
			return err
		case wasCut:
			return showWiped()
		}
		return wipe(cmd, args)
	}
	return cmd
}

func releaseCommand(g *globals) *cobra.Command {
	var options tidewatch.Options
	var peers []string
	cmd := &cobra.Command{
		Use:   "release",
		Short: "Hand over and delete the values that this device need not keep",
		Long: `Free the room of the values in groups that this device no longer follows, and of others'
large values that it took before it had a --value-cache, or from a file. Each is deleted
only once a trusted keeper has confirmed that it has the value. If serve is not running,
release connects to the peers itself.`,
		Example: "  tidewatch value release --to hub",
		Args:    takes(0, 0),
	}
	handOver := addHandOverFlags(cmd, abandonsOwn)
	peerFlag(cmd, &peers)
	followFlag(cmd, &options)
	cmd.RunE = withClient(g.attachOnline(&options), func(ctx context.Context, c *client.Client, _ []string) error {
		if err := addPeers(ctx, c, peers); err != nil {
			return err
		}
		keepers, err := handOver.findKeepers(ctx, g, c)
		if err != nil {
			return err
		}
		released, err := client.Post[tidewatch.Released](ctx, c, "/v1/values/release", client.Object{"to": keepers, "abandon_values": handOver.abandons})
		if err != nil {
			return err
		}
		g.warnOfKept(released)
		return g.showf(released, "Released %s.\n", terminal.Count(released.Released, "value"))
	})
	return cmd
}

func (g *globals) warnOfKept(r tidewatch.Released) {
	if r.Kept > 0 {
		printWarning(g.notes, "this device has kept "+terminal.Count(r.Kept, "value")+" that no trusted keeper has confirmed; "+
			"link it to a member that fetches all values, and run this again with --to and that member")
	}
}

// awaitHandOver is the last step in revoking a device. If the device is leaving, it fails with errDoNotWipe unless the device has handed over its values.
func (f *cutFlags) awaitHandOver(ctx context.Context, g *globals, c *client.Client, key string) error {
	if !f.all && !f.live || f.moves || f.handOver.abandons || (f.role != "" || f.scope != "") && isStillMember(ctx, c, key) {
		return nil
	}
	var answer tidewatch.HandedOver
	keepers, err := f.handOver.findKeepers(ctx, g, c)
	if err == nil {
		answer, err = client.Post[tidewatch.HandedOver](ctx, c, "/v1/hand-overs", client.Object{"key": key, "to": keepers})
	}
	switch {
	case err != nil:
		return fmt.Errorf("%w: %w", errDoNotWipe, err)
	case !answer.MayWipe:
		return fmt.Errorf("%w: %s. Run tidewatch wipe on that device, which hands them over first. If it is lost or broken, nothing more is needed", errDoNotWipe, answer.Reason)
	}
	if s, err := c.Status(ctx); err == nil && s.Values != nil {
		fmt.Fprintln(g.notes, "The device has handed over its photos and other values, and may be wiped.")
	}
	return nil
}
