package groups_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

func TestAPastViewListsOnlyTheGroupsThatItHas(t *testing.T) {
	t.Parallel()
	db := Found(t, `CREATE ROLE member GRANTED BY founder; CREATE TABLE notes (body TEXT);
		CREATE TABLE stock (org TEXT PRIMARY KEY, quantity COUNTER) PARTITION BY (org)`)
	for _, group := range []string{"north", "south"} {
		must(db.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "member", Scope: group}))
	}
	south := *must(db.Exec(t.Context(), `INSERT INTO stock VALUES ('south', 500)`)).Op
	north := *must(db.Exec(t.Context(), `INSERT INTO stock VALUES ('north', 99)`)).Op
	root := *must(db.Exec(t.Context(), `INSERT INTO notes VALUES ('last')`)).Op
	for want, q := range map[string]tidewatch.Query{
		`[[99]] ["north"] ["north"]`:                  {At: []tidewatch.ID{north, root}},
		`[[599]] ["north" "south"] ["north" "south"]`: {At: []tidewatch.ID{south, north, south}},
		`[[NULL]] [] []`:                              {At: []tidewatch.ID{root}},
		`[[599]] ["*"] ["north" "south"]`:             {From: []tidewatch.ID{north}},
	} {
		q.SQL = `SELECT sum(quantity) FROM stock`
		answer := must(db.Read(t.Context(), q))
		if got := fmt.Sprintf("%v %q %q", answer.Rows, answer.Groups, answer.UnsyncedGroups); got != want || answer.Groups == nil {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
