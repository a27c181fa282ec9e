package cli

import (
	"context"
	"fmt"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/cli/terminal"
)

// listContacts is devices --contacts. It lists the devices whose grants contain some text, with the longest out of touch first.
func (g *globals) listContacts(ctx context.Context, c *client.Client, text string, all bool) error {
	asked, err := client.Post[tidewatch.AskedHubs](ctx, c, "/v1/contacts/gather", nil)
	if err != nil {
		return err
	}
	const sql = `SELECT key, name, scopes, last_contact, behind, unsent, last_write, build, seen_by FROM (
			SELECT key, max(name) AS name, group_concat(DISTINCT scope ORDER BY scope) AS scopes FROM tidewatch_grants
			WHERE (?1 OR status = 'live') AND instr(lower(concat_ws(' ', name, key, role, scope)), lower(?2)) GROUP BY key
		) LEFT JOIN tidewatch_contacts USING (key) ORDER BY last_contact, scopes, name, key`
	rows, err := c.Query(ctx, client.Query{Statement: client.Statement{SQL: sql, Params: []any{all, text}}})
	if err != nil {
		return err
	}
	err = g.show(rows, func() {
		t := terminal.NewTable("key", "name", "scope", "last contact", "behind", "unsent", "last write", "build", "according to")
		for _, row := range rows.Rows {
			t.Add(fmt.Sprintf("%.12s", row[0].Text()), row[1].Text(), row[2].Text(), timeOrNever(row[3]), countOrBlank(row[4]), countOrBlank(row[5]),
				timeOrNever(row[6]), row[7].Text(), fmt.Sprintf("%.12s", row[8].Text()))
		}
		t.Print(g.out, "")
	})
	if len(asked.Hubs) == 0 {
		fmt.Fprintln(g.notes, "No other hub was asked, so a device may have been in touch with others since. Only a hub that is serving can ask.")
	}
	for _, hub := range asked.Hubs {
		if hub.Failure != "" {
			fmt.Fprintf(g.notes, "The hub %s may have heard from some of these since, but %s.\n", hub.Key.Short(), terminal.Line(hub.Failure))
		}
	}
	return err
}

func timeOrNever(ms tidewatch.Value) string {
	if ms.Any() == nil {
		return "never"
	}
	return time.UnixMilli(ms.Int()).Format(time.DateTime)
}

func countOrBlank(count tidewatch.Value) string {
	if count.Any() == nil {
		return ""
	}
	return terminal.Number(count.Int())
}
