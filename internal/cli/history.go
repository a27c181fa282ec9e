package cli

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/cli/terminal"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

func logCommand(g *globals) *cobra.Command {
	var (
		author, table, status string
		row                   []string
		most                  int
		before                int64
	)
	cmd := &cobra.Command{
		Use:   "log",
		Short: "List operations, newest first",
		Long:  "List operations, newest first. The time is when this device received each, which its author cannot forge.",
		Example: `  tidewatch log --author 9c41
  tidewatch log --status cancelled --limit 500
  tidewatch log --table shelters --row north,gym`,
		Args: takes(0, 0),
		RunE: g.listing(func(ctx context.Context, c *client.Client, _ []string) error {
			query := url.Values{"table": {table}, "status": {status}}
			if author != "" {
				key, _, err := findDevice(ctx, c, author)
				if err != nil {
					return err
				}
				query.Set("author", key)
			}
			if err := setRow(ctx, c, query, row); err != nil {
				return err
			}
			page, err := readLog(ctx, c, query, before, most)
			if err != nil {
				return err
			}
			return g.show(page, func() { g.printLog(page) })
		}),
	}
	flags := cmd.Flags()
	flags.StringVar(&author, "author", "", "only operations by this `device`, given by its key or its name")
	flags.StringVar(&table, "table", "", "only operations that write to this `table`")
	flags.StringSliceVar(&row, "row", nil, "with --table, only writes to the row with these `values` in its primary key")
	flags.StringVar(&status, "status", "", "only operations that are live, or cancelled")
	flags.IntVarP(&most, "limit", "n", 20, "how many to list")
	flags.Int64Var(&before, "before", 0, "only operations before this `position`")
	choices(cmd, "status", "live", "cancelled")
	return cmd
}

// readLog follows the pages until it has enough, as one may be short or empty.
func readLog(ctx context.Context, c *client.Client, query url.Values, before int64, most int) (tidewatch.LogPage, error) {
	all := tidewatch.LogPage{Ops: []tidewatch.Entry{}, Next: before}
	if most < 1 {
		return all, errors.New("--limit must be at least 1")
	}
	for {
		query.Set("before", fmt.Sprint(all.Next))
		query.Set("limit", fmt.Sprint(min(most-len(all.Ops), limit.Listed)))
		page, err := client.Get[tidewatch.LogPage](ctx, c, "/v1/log?"+query.Encode())
		all.Ops, all.Next = append(all.Ops, page.Ops...), page.Next
		if err != nil || all.Next == 0 || len(all.Ops) >= most {
			return all, err
		}
	}
}

func (g *globals) printLog(page tidewatch.LogPage) {
	t := terminal.NewTable("operation", "received", "author", "status", "what")
	for _, e := range page.Ops {
		t.Add(e.Op.Short(), clock(e.ReceivedMs), who(e.Author, e.AuthorName), string(e.Status), e.Summary)
	}
	t.Print(g.out, "")
	if page.Next != 0 {
		fmt.Fprintf(g.notes, "For earlier ones, add --before %d\n", page.Next)
	}
}

func clock(ms int64) string { return time.UnixMilli(ms).Format(time.DateTime) }

// setRow adds a primary key to a query that names its table. The schema says
// whether 7 is a number or text.
func setRow(ctx context.Context, c *client.Client, query url.Values, words []string) error {
	if len(words) == 0 {
		return nil
	}
	catalog, err := c.Catalog(ctx)
	if err != nil {
		return err
	}
	text, err := json.Marshal(parseKey(catalog, query.Get("table"), words))
	query.Set("row", string(text))
	return err
}

func parseKey(catalog tidewatch.Catalog, table string, words []string) []tidewatch.Value {
	types := keyTypes(catalog, table)
	key := make([]tidewatch.Value, len(words))
	for i, word := range words {
		key[i] = op.Text(word)
		if i < len(types) { // otherwise the replica says what is wrong
			key[i] = parseValue(word, types[i])
		}
	}
	return key
}

func keyTypes(catalog tidewatch.Catalog, table string) (types []string) {
	for _, t := range catalog.Tables {
		if !strings.EqualFold(t.Name, table) {
			continue
		}
		for _, name := range t.Key {
			i := slices.IndexFunc(t.Columns, func(c tidewatch.Column) bool { return c.Name == name })
			types = append(types, t.Columns[i].Type)
		}
	}
	return types
}

// parseValue leaves as text a word that is not of the type.
func parseValue(word, as string) tidewatch.Value {
	if i, err := strconv.ParseInt(word, 10, 64); err == nil && (as == "INTEGER" || as == "ANY") {
		return op.Int(i)
	}
	if f, err := strconv.ParseFloat(word, 64); err == nil && as == "REAL" {
		return op.Real(f)
	}
	if b, err := hex.DecodeString(word); err == nil && as == "BLOB" {
		return op.Blob(b)
	}
	return op.Text(word)
}

func historyCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use:   "history TABLE VALUE...",
		Short: "Show every write to one row, with those that lost",
		Long: `Show the writes to the row whose primary key has these values; give a BLOB in hex.
The list includes writes that were overwritten, lost to a concurrent write or were
cancelled. A star marks what counts now.`,
		Example: "  tidewatch history shelters north gym",
		Args:    takes(2, math.MaxInt),
		RunE: g.attached(func(ctx context.Context, c *client.Client, args []string) error {
			query := url.Values{"table": {args[0]}}
			if err := setRow(ctx, c, query, args[1:]); err != nil {
				return err
			}
			h, err := client.Get[api.History](ctx, c, "/v1/history?"+query.Encode())
			if err != nil {
				return err
			}
			return g.show(h, func() { g.printHistory(h.Writes) })
		}),
	}
}

func (g *globals) printHistory(writes []tidewatch.RowWrite) {
	if len(writes) == 0 {
		g.printf("Nobody has written to that row.\n")
		return
	}
	star := map[bool]string{true: "*"}
	t := terminal.NewTable("operation", "received", "author", "status", "write")
	for _, w := range writes {
		words := []string{star[w.Won] + w.Verb}
		for _, s := range w.Sets {
			words = append(words, star[s.Won]+spellSet(s.Set))
		}
		t.Add(w.Op.Short(), clock(w.ReceivedMs), who(w.Author, w.AuthorName), string(w.Status), strings.Join(words, " "))
	}
	t.Print(g.out, "")
	g.printf("A star marks what counts now.\n")
}

func spellSet(s tidewatch.Set) string {
	if s.Add {
		return s.Column + "+=" + s.Value.String()
	}
	return s.Column + "=" + s.Value.String()
}

func explainCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use:     "explain OP",
		Short:   "Show who wrote an operation, what it did, and by whose authority",
		Example: "  tidewatch explain 3fa9",
		Args:    takes(1, 1),
		RunE: g.attached(func(ctx context.Context, c *client.Client, args []string) error {
			e, err := client.Get[tidewatch.Explanation](ctx, c, "/v1/ops/"+url.PathEscape(args[0])+"/explain")
			if err != nil {
				return err
			}
			return g.show(e, func() { g.printExplanation(e, rosterOf(ctx, c, keysIn(e)...)) })
		}),
	}
}

// keysIn lists the devices that an explanation mentions without their names.
func keysIn(e tidewatch.Explanation) []tidewatch.Key {
	keys := slices.Clone(e.AckedBy)
	for _, grant := range slices.Concat(e.Chains...) {
		keys = append(keys, grant.Granter)
	}
	return keys
}

func (g *globals) printExplanation(e tidewatch.Explanation, names roster) {
	t := terminal.NewTable()
	t.Add("operation", e.Op.String())
	t.Add("author", e.Author.String())
	if e.AuthorName != "" {
		t.Add("named", e.AuthorName)
	}
	t.Add("sequence", fmt.Sprint(e.Seq))
	t.Add("written", clock(e.TimeMs)+", by its author's clock")
	t.Add("received", clock(e.ReceivedMs))
	t.Add("status", string(e.Status))
	if e.Reason != "" {
		t.Add("because", e.Reason)
	}
	t.Add("parents", shorts(e.Parents))
	t.Add("acked by", names.list(e.AckedBy))
	t.Print(g.out, "")
	if e.Kind == op.KindMerge.String() {
		g.printf("It is a merge: it joins its parents, and changes nothing.\n")
	} else {
		printContent(g.out, e.Content)
	}
	for _, chain := range e.Chains {
		g.printf("under the grants:\n")
		grants := terminal.NewTable()
		for _, grant := range chain {
			if grant.Key == (tidewatch.Key{}) {
				grants.Add("founder")
			} else {
				grants.Add(grant.Role+" in "+grant.Scope, "to "+who(grant.Key, grant.Name), "by "+names.who(grant.Granter), "in operation "+grant.Op.Short(), grant.Status)
			}
		}
		grants.Print(g.out, "  ")
	}
}

// printContent leaves nothing out and shortens no id, as a founder signs by it.
func printContent(w io.Writer, c tidewatch.Content) {
	line := func(format string, args ...any) { fmt.Fprintln(w, " ", terminal.Line(fmt.Sprintf(format, args...))) }
	fmt.Fprintln(w, "does:")
	for _, change := range c.Changes {
		var key, sets []string
		for _, v := range change.Row {
			key = append(key, v.String())
		}
		for _, s := range change.Sets {
			sets = append(sets, " "+spellSet(s))
		}
		if change.Marker {
			change.Verb = "settle the " + change.Verb + " of"
		}
		line("%s %s (%s)%s", change.Verb, change.Table, strings.Join(key, ", "), strings.Join(sets, ""))
	}
	for _, grant := range c.Grants {
		if grant.Name == "" {
			line("grant %s in %q to %s", grant.Role, grant.Scope, grant.Key)
		} else {
			line("grant %s in %q to %s (%s)", grant.Role, grant.Scope, grant.Key, grant.Name)
		}
		if grant.Replaces != (tidewatch.Key{}) {
			line("  in place of %s, whose rows it then owns", grant.Replaces)
		}
	}
	for _, id := range c.Revokes {
		line("revoke the grant %s", id)
	}
	for _, id := range c.Cut {
		line("keep through the operation %s", id)
	}
	for _, m := range c.Marks {
		line("in the group %q, keep through the operation %s, number %d of %s", m.Group, m.Op, m.Seq, m.Author)
	}
	if len(c.Spares) > 0 {
		line("spare %s, whatever its policies say: %s", terminal.Count(len(c.Spares), "operation"), shorts(c.Spares))
	}
	if len(c.Revokes) > 0 && len(c.Cut)+len(c.Marks) == 0 {
		line("keep nothing")
	}
	if c.Withdraws != nil {
		line("withdraw the revocation %s", c.Withdraws)
	}
	for _, k := range c.Founders {
		line("make %s a founder, of whom %d must sign", k, c.Threshold)
	}
	for text := range strings.Lines(c.Schema) {
		line("%s", strings.TrimRight(text, "\r\n"))
	}
}
