package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/cli/terminal"
	"tidewatch.example/tidewatch/internal/core/value"
)

func valueCommand(g *globals) *cobra.Command {
	var group string
	put := &cobra.Command{
		Use:   "put FILE",
		Short: "Store a file as a value, and print its handle",
		Args:  takes(1, 1),
		RunE: g.attached(func(ctx context.Context, c *client.Client, args []string) error {
			file, size, err := openInput(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			if size > tidewatch.MaxValueBytes {
				return &tidewatch.Error{Code: tidewatch.ErrTooLarge, Message: value.ErrTooLarge.Error()}
			}
			stored, err := c.PutValue(ctx, group, file, size)
			if err != nil {
				return err
			}
			return g.showf(stored, "%s\n", stored.Handle)
		}),
	}
	put.Flags().StringVar(&group, "group", "", "the `group` of the row that will name the value")
	get := &cobra.Command{
		Use:   "get HANDLE FILE",
		Short: "Write a value to a file, fetching it if need be",
		Args:  takes(2, 2),
		RunE: g.attached(func(ctx context.Context, c *client.Client, args []string) error {
			return g.getValue(ctx, c, args[0], args[1])
		}),
	}
	cmd := &cobra.Command{
		Use:   "value",
		Short: "Store and fetch photos and other erasable values",
		Long: `A column of the type ERASABLE TEXT holds handles, and the bytes live outside the log. They go to
those who may read the row, and are erased once no row has named them for 14 days. '-' is
standard input or output.`,
		Example: `  handle=$(tidewatch value put roof.jpg --group north)
  tidewatch sql "UPDATE shelters SET photo = '$handle' WHERE org = 'north' AND id = 'gym'"
  tidewatch value get "$handle" roof.jpg`,
		Args: takes(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	put.Example, get.Example = cmd.Example, cmd.Example
	cmd.AddCommand(put, get)
	return cmd
}

func (g *globals) getValue(ctx context.Context, c *client.Client, handle, file string) error {
	if file == standard && terminal.Is(os.Stdout) {
		return errors.New("a value may not be text; name a file, or redirect it")
	}
	body, err := c.Open(ctx, http.MethodGet, "/v1/values/"+url.PathEscape(handle), nil)
	if err != nil {
		return err
	}
	defer body.Close()
	var size int64
	fill := func(w io.Writer) (err error) {
		size, err = io.Copy(w, body)
		return err
	}
	if file == standard {
		g.answered = true
		return fill(os.Stdout)
	}
	if err := replaceOutput(file, fill); err != nil {
		return err
	}
	return g.showf(client.Object{"file": file, "bytes": size}, "Wrote %s to %s.\n", terminal.Bytes(uint64(size)), file)
}

// describeValues is a line of the status.
func describeValues(v tidewatch.ValueStatus) string {
	text := fmt.Sprintf("%s here, in %s", terminal.Number(v.Held), terminal.Bytes(uint64(v.Bytes)))
	add := func(count int, what string) {
		if count > 0 {
			text += "; " + terminal.Number(count) + " " + what
		}
	}
	add(v.Unshared, "that no peer has yet")
	add(v.Missing, "to fetch")
	add(v.OverQuota, "beyond their authors' quotas")
	return text
}

// valueFlags adds the flags for tidewatch.ValueOptions, which says what the cache gains, why it is off and when to turn it on.
func valueFlags(cmd *cobra.Command, o *tidewatch.ValueOptions) {
	mebibytes := func(into *int64) func(string) error {
		return func(text string) error {
			n, err := strconv.ParseInt(text, 10, 32)
			*into = n << 20
			return err
		}
	}
	flags := cmd.Flags()
	flags.DurationVar(&o.EraseAfter, "erase-after", 0, "from now on, erase a value once no row has named it for so long; 336h at first")
	flags.Func("value-quota", "from now on, hold so many `MiB` of each author's values; 512 at first", mebibytes(&o.QuotaBytes))
	// tidewatch.ValueOptions.CacheBytes says what this gains, why it is off and when to turn it on. See journal/erasable-values.md.
	flags.Func("value-cache", "from now on, fetch large values only on demand, and keep so many `MiB` of them; -1 fetches all", mebibytes(&o.CacheBytes))
}

// awaitValues waits until a peer has each of this device's values, and until others' values have stopped coming.
func (g *globals) awaitValues(ctx context.Context, c *client.Client) (tidewatch.Status, error) {
	const patienceForOthers = 2 * time.Second // No peer in reach may have them.
	var traffic int64
	for moved := time.Now(); ; time.Sleep(pollGap) {
		s, err := c.Status(ctx)
		if err != nil || s.Values == nil || s.Values.Unshared+s.Values.Missing == 0 {
			return s, err
		}
		if s.Values.Traffic != traffic {
			traffic, moved = s.Values.Traffic, time.Now()
		}
		switch stalled := time.Since(moved); {
		case s.Values.Unshared == 0 && stalled > patienceForOthers:
			printWarning(g.notes, "no peer in reach has given "+terminal.Count(s.Values.Missing, "value")+" that the rows name")
			return s, nil
		case s.Values.Unshared > 0 && stalled > g.wait:
			message := "the rows are in sync, but no peer has taken " + terminal.Count(s.Values.Unshared, "value") + " of this device's; sync with one that fetches all"
			return s, &tidewatch.Error{Code: tidewatch.ErrTimeout, Message: message}
		}
	}
}
