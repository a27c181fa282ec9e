package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/cli/terminal"
)

// A listedConflict is a row of tidewatch_conflicts.
type listedConflict struct {
	ID       string                     `json:"id"`
	Kind     string                     `json:"kind"`
	Table    string                     `json:"table_name"`
	Key      []tidewatch.Value          `json:"key"`
	Author   tidewatch.Key              `json:"author"`
	TimeMs   int64                      `json:"time"`
	Reason   string                     `json:"reason"`
	Written  map[string]tidewatch.Value `json:"written"`
	Amounts  map[string]tidewatch.Value `json:"amounts"`
	Recounts map[string]tidewatch.Value `json:"recounts"`
	Others   []struct {
		Op      tidewatch.ID               `json:"op"`
		Author  tidewatch.Key              `json:"author"`
		Verb    string                     `json:"verb"`
		Amounts map[string]tidewatch.Value `json:"amounts"`
	} `json:"others"`
}

// readConflicts lists those that meet a condition in SQL, which takes one parameter.
func readConflicts(ctx context.Context, c *client.Client, condition string, param any) ([]listedConflict, error) {
	sql := `SELECT json_object('id', id, 'kind', kind, 'table_name', table_name, 'key', json(key), 'author', author, 'time', time, 'reason', reason,
		'written', json(written), 'amounts', json(amounts), 'recounts', json(recounts), 'others', json(others)) FROM tidewatch_conflicts WHERE ` + condition
	rows, err := c.Query(ctx, client.Query{Statement: client.Statement{SQL: sql, Params: []any{param}}})
	conflicts := make([]listedConflict, len(rows.Rows))
	for i := 0; i < len(conflicts) && err == nil; i++ {
		err = json.Unmarshal([]byte(rows.Rows[i][0].Text()), &conflicts[i])
	}
	return conflicts, err
}

func conflictsCommand(g *globals) *cobra.Command {
	var table string
	cmd := &cobra.Command{
		Use:   "conflicts",
		Short: "List the writes that wait for a person's decision",
		Long: `List the concurrent writes that wait for a person's decision, such as an update to a row
that another device has deleted. Every device lists the same conflicts. Decide each one
with settle.`,
		Args: takes(0, 0),
		RunE: g.listing(func(ctx context.Context, c *client.Client, _ []string) error {
			condition := "?1 = ''"
			if table != "" { // By itself, so that the other tables are not examined.
				condition = "table_name = ?1 COLLATE NOCASE"
			}
			conflicts, err := readConflicts(ctx, c, condition, table)
			if err != nil {
				return err
			}
			return g.show(client.Object{"conflicts": conflicts}, func() { g.printConflicts(ctx, c, conflicts) })
		}),
	}
	cmd.Flags().StringVar(&table, "table", "", "only conflicts in this `table`")
	return cmd
}

func (g *globals) printConflicts(ctx context.Context, c *client.Client, conflicts []listedConflict) {
	if len(conflicts) == 0 {
		g.printf("There are no conflicts.\n")
	}
	var authors []tidewatch.Key
	for _, each := range conflicts {
		authors = append(authors, each.Author)
		for _, other := range each.Others {
			authors = append(authors, other.Author)
		}
	}
	names := rosterOf(ctx, c, authors...)
	for _, each := range conflicts {
		op, place, _ := strings.Cut(each.ID, ".")
		key := make([]string, len(each.Key))
		for i, v := range each.Key {
			key[i] = v.String()
		}
		g.printf("%s\n", terminal.Line(fmt.Sprintf("%.12s.%s  %s in %s (%s)", op, place, each.Kind, each.Table, strings.Join(key, ", "))))
		t := terminal.NewTable()
		t.Add("written by", names.who(each.Author)+" at "+clock(each.TimeMs))
		t.Add("because", each.Reason)
		addValues := func(title string, values map[string]tidewatch.Value) {
			if len(values) > 0 {
				t.Add(title, spellValues(values))
			}
		}
		addValues("values", each.Written)
		addValues("amounts", each.Amounts)
		for _, other := range each.Others {
			t.Add("met", strings.TrimSpace(fmt.Sprintf("the %s %s by %s  %s", other.Verb, other.Op.Short(), names.who(other.Author), spellValues(other.Amounts))))
		}
		addValues("if applied", each.Recounts)
		t.Print(g.out, "  ")
	}
}

func spellValues(values map[string]tidewatch.Value) string {
	var spelt []string
	for _, column := range slices.Sorted(maps.Keys(values)) {
		spelt = append(spelt, column+"="+values[column].String())
	}
	return strings.Join(spelt, " ")
}

func settleCommand(g *globals) *cobra.Command {
	var row, sets []string
	cmd := &cobra.Command{
		Use:   "settle CONFLICT apply|dismiss",
		Short: "Apply or dismiss a write that tidewatch conflicts lists",
		Long: `Decide a conflict that tidewatch conflicts lists. Dismissing a conflict changes no row.
What applying it does depends on its kind:

  stranded, barred           make the write to its own row, or to the row given by --row
  hidden                     restore the row, with its children
  saved_back, entered_again  take the counter's value as a recount
  copied                     give the row the values of the live writes`,
		Example: `  tidewatch settle 9c41e0.0 apply --row north,hall,water
  tidewatch settle 5be207.0 apply --set bed=7
  tidewatch settle 77d1aa.2 dismiss`,
		Args: takes(2, 2),
		RunE: g.attached(func(ctx context.Context, c *client.Client, args []string) error {
			body := client.Object{"conflict": args[0], "decision": args[1]}
			if len(row)+len(sets) > 0 {
				if err := addSettledValues(ctx, c, body, args[0], row, sets); err != nil {
					return err
				}
			}
			result, err := client.Post[api.Written](ctx, c, "/v1/settlements", body)
			if err != nil {
				return err
			}
			return g.showf(result, "Settled, in operation %s.\n", result.Op.Short())
		}),
	}
	cmd.Flags().StringSliceVar(&row, "row", nil, "apply a stranded or barred write to the row with these `values` in its primary key")
	cmd.Flags().StringArrayVar(&sets, "set", nil, "give a column another value, as `column=value`; the word NULL is NULL")
	return cmd
}

// addSettledValues adds a key and some columns' values to a settlement. The conflict's table says whether 7 is a number or text.
func addSettledValues(ctx context.Context, c *client.Client, body client.Object, id string, row, sets []string) error {
	conflicts, err := readConflicts(ctx, c, "id GLOB replace(lower(?1), '.', '*.')", id)
	if err != nil || len(conflicts) == 0 {
		return err // Without a conflict, the replica says what is wrong.
	}
	catalog, err := c.Catalog(ctx)
	if err != nil {
		return err
	}
	table := conflicts[0].Table
	if len(row) > 0 {
		body["row"] = parseKey(catalog, table, row)
	}
	values := map[string]tidewatch.Value{}
	for _, set := range sets {
		column, word, isPair := strings.Cut(set, "=")
		if !isPair {
			return fmt.Errorf("--set takes column=value, not %q", set)
		}
		values[column] = tidewatch.Value{}
		if word != "NULL" {
			values[column] = parseValue(word, columnType(catalog, table, column))
		}
	}
	body["set"] = values
	return nil
}

// columnType is empty if there is no such column.
func columnType(catalog tidewatch.Catalog, table, column string) string {
	for _, t := range catalog.Tables {
		for _, c := range t.Columns {
			if t.Name == table && strings.EqualFold(c.Name, column) {
				return c.Type
			}
		}
	}
	return ""
}
