package cli

import (
	"net/http"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch/internal/cli/client"
)

func renewAction() action {
	return action{
		cmd: &cobra.Command{
			Use:   "renew GROUP",
			Short: "Make a group's grants from rules 1 again, in the root",
			Long: `Make the grants that were made in a group under rules 1 again, in the root, so that other
groups' devices accept their holders. Run it once the founders have raised the rules, on a
device that is serving and is synced in the group.

It tops up each member, out of this device's allowance. Look at the list first: a puppet
that is renewed outlasts the thief who enrolled it.`,
			Example: "  tidewatch renew north --dry-run",
			Args:    takes(1, 1),
		},
		caution: askIfAble,
		request: func(args []string) (request, error) {
			return request{http.MethodPost, "/v1/top-ups", client.Object{"group": args[0]}, nil}, nil
		},
		done: "Renewed, by operation %s.",
	}
}
