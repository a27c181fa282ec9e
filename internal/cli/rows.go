package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api/apijson"
	"tidewatch.example/tidewatch/internal/cli/client"
)

func rowsCommand(g *globals) *cobra.Command {
	var after string
	var follow bool
	cmd := &cobra.Command{
		Use:   "rows [TABLE...]",
		Short: "Print the rows that appear, change and vanish, for a copy elsewhere",
		Long: `Prints some tables, or all, as lines of JSON, and ends with a mark. A copy that takes
the lines in order equals the tables at each mark. Give the mark's "resume" to --after,
with the same tables, to get only what has changed since.`,
		Example: `  tidewatch rows shelters beds
  tidewatch rows shelters beds --after "$resume"
  tidewatch rows --follow`,
		RunE: g.attached(func(ctx context.Context, c *client.Client, tables []string) error {
			if follow && c.Local != nil {
				return errors.New("nothing changes the rows while serve is not running; start serve, or leave out --follow")
			}
			err := g.printRows(ctx, c, url.Values{"table": tables, "after": {after}}, follow)
			if follow && ctx.Err() != nil {
				return nil
			}
			return err
		}),
	}
	cmd.Flags().StringVar(&after, "after", "", "print what has changed since the mark with this `resume`")
	cmd.Flags().BoolVar(&follow, "follow", false, "go on after the first mark, until interrupted")
	return cmd
}

// printRows passes on the whole lines of a stream of rows, up to the first mark unless it follows.
func (g *globals) printRows(ctx context.Context, c *client.Client, query url.Values, follow bool) error {
	body, err := c.Open(ctx, http.MethodGet, "/v1/rows?"+query.Encode(), nil)
	if err != nil {
		return err
	}
	defer body.Close()
	for lines := bufio.NewReaderSize(body, 64<<10); ; {
		var event struct {
			Kind  tidewatch.RowEventKind `json:"kind"`
			Error *tidewatch.Error       `json:"error"`
		}
		line, err := lines.ReadBytes('\n')
		if err == nil {
			err = apijson.Decode(line, &event)
		}
		switch {
		case err != nil:
			return fmt.Errorf("the stream broke off, so discard what came after its last mark: %w", err)
		case event.Error != nil:
			return event.Error
		}
		if _, err := g.data.Write(line); err != nil || event.Kind == tidewatch.RowsMarked && !follow {
			return err
		}
	}
}
