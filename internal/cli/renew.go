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
			Short: "Renew a group's grants after an upgrade from the first release",
			Long: `The first release kept a member's grant in its group, where other groups' devices cannot
see it. This command grants each such member its role again in the root, which every
device holds. Run it on a device that is serving and is synced in the group.

Each renewal is a top-up, paid from this device's allowance. Read the list first: a key
that a thief enrolled stays a member after the thief is revoked, if you renew it.`,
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
