package cli

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/cli/client"
)

func dropCommand(g *globals) *cobra.Command {
	var options tidewatch.Options
	cmd := &cobra.Command{
		Use:   "drop GROUP",
		Short: "Delete this device's copy of a group that it no longer follows",
		Long: `Delete this device's copy of a group, and free its space. The device must have lost its
grant for the group, or leave the group out with --follow. No other device is affected.

A peer that follows the group must first confirm that it has all that this device holds
of the group. If serve is not running, drop connects to the peers itself.

Writers who are not linked still count on this device to keep what it has acknowledged.
So their writes, and this device's own, stay in the folder, in a file dropped.*.ops.
Remove that file once a peer that you trust has the group.

The group's photos and other values are deleted too, as far as a trusted keeper confirms
them. Run drop again for any that it had to keep.

The replica copies all that it keeps, so it needs that much free space, and it answers
nothing meanwhile.`,
		Example: "  tidewatch drop south\n  tidewatch drop south --follow north",
		Args:    takes(1, 1),
	}
	handOver := addHandOverFlags(cmd, abandonsOwn)
	cmd.RunE = withClient(g.attachOnline(&options), func(ctx context.Context, c *client.Client, args []string) error {
		keepers, err := handOver.findKeepers(ctx, g, c)
		if err != nil {
			return err
		}
		query := url.Values{"to": keepers, "abandon_values": {strconv.FormatBool(handOver.abandons)}}
		released, err := client.Call[tidewatch.Released](ctx, c, http.MethodDelete, "/v1/groups/"+url.PathEscape(args[0])+"?"+query.Encode(), nil)
		if err != nil {
			return err
		}
		g.warnOfKept(released)
		return g.showf(released, "Dropped the group %s.\n", args[0])
	})
	followFlag(cmd, &options)
	return cmd
}

// followFlag is for a command that opens the replica itself if serve is not running.
func followFlag(cmd *cobra.Command, options *tidewatch.Options) {
	cmd.Flags().StringArrayVar(&options.Follow, "follow", nil, "if serve is not running, follow only this `group` and the root; may be repeated")
}
