package scenario

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

const (
	saveGym     = "INSERT OR REPLACE INTO sites (org, id) VALUES ('north', 'gym')"
	stockTheGym = "INSERT INTO stock (org, id, up_org, up) VALUES ('north', 'x', 'north', 'gym')"
)

// saveGymInTurn has more devices save the gym than a reference has dots for.
func saveGymInTurn(d *depot) (savers []string) {
	d.say("online founder")
	for i := range 36 {
		savers = append(savers, fmt.Sprint("saver", i))
		d.say("founder: grant %s member north", savers[i])
		d.say("%s: %s", savers[i], saveGym)
	}
	return savers
}

func TestAChildOutlastsTheManyKeysThatReplacedItsParent(t *testing.T) {
	d := openPlainDepot(t, false)
	d.say("founder: %s", saveGym)
	savers := saveGymInTurn(d)
	d.say("founder: %s", stockTheGym)
	for _, name := range savers {
		d.say("founder: revoke %s keep none", name)
	}
	if got := d.say("SELECT id FROM stock")[0]; got != `id="x"` {
		t.Errorf("the stock has %s", got)
	}
}

func TestBugABusyKeyThatIsUsedAgainInheritsNoChild(t *testing.T) {
	knownbug.Expect(t, "busy-key-inherits-children")
	d := openPlainDepot(t, false)
	saveGymInTurn(d)
	d.say("founder: %s", stockTheGym)
	d.say("carol: DELETE FROM sites WHERE id = 'gym'")
	d.say("carol: %s", saveGym)
	if got := d.say("SELECT id FROM stock")[0]; got != "no rows" {
		t.Errorf("the new gym has the old one's stock: %s", got)
	}
}
