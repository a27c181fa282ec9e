package cli

import (
	"context"

	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/cli/shell"
)

// listing is attached for a command whose list covers only the groups that the device has. It ends with the notes that a query would.
func (g *globals) listing(list clientFunc) runFunc {
	return g.attached(func(ctx context.Context, c *client.Client, args []string) error {
		covered, err := c.Query(ctx, client.Query{Statement: client.Statement{SQL: "SELECT 1"}, Stale: true})
		if err == nil {
			err = list(ctx, c, args)
		}
		if err == nil {
			(&shell.Shell{Notes: g.notes}).NoteGroups(covered)
		}
		return err
	})
}
