package scenario

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/internal/core/limit"
)

const (
	saveGym = "INSERT OR REPLACE INTO sites (org, id, n) VALUES ('north', 'gym', coalesce((SELECT n FROM sites WHERE id = 'gym'), 0)); " +
		"UPDATE sites SET n = recount(0) WHERE id = 'gym' AND n <> 0"
	stockTheGym = "INSERT INTO stock (org, id, up_org, up) VALUES ('north', 'x', 'north', 'gym')"
)

// manySavers is more devices than a reference has dots for.
const manySavers = 36

func saveGymInTurn(d *depot, devices int) (savers []string) {
	d.say("online founder")
	for i := range devices {
		savers = append(savers, fmt.Sprint("saver", i))
		d.say("founder: grant %s member north", savers[i])
		d.say("%s: %s", savers[i], saveGym)
	}
	return savers
}

func TestAChildOutlastsTheManyKeysThatReplacedItsParent(t *testing.T) {
	d := openPlainDepot(t, false)
	d.say("founder: %s", saveGym)
	savers := saveGymInTurn(d, manySavers)
	d.say("founder: %s", stockTheGym)
	for _, name := range savers {
		d.say("founder: revoke %s keep none", name)
	}
	if got := d.say("SELECT id FROM stock")[0]; got != `id="x"` {
		t.Errorf("the stock has %s", got)
	}
}

func TestABusyKeyThatIsUsedAgainInheritsNoChild(t *testing.T) {
	d := openPlainDepot(t, false)
	saveGymInTurn(d, manySavers)
	d.say("founder: %s", stockTheGym)
	d.say("carol: DELETE FROM sites WHERE id = 'gym'")
	d.say("carol: %s", saveGym)
	if got := d.say("SELECT id FROM stock")[0]; got != "no rows" {
		t.Errorf("the new gym has the old one's stock: %s", got)
	}
}

// The new gym's insert is shallower than those of all who saved the old gym.
func TestABusyKeyThatIsUsedAgainTakesNewChildren(t *testing.T) {
	d := openPlainDepot(t, false)
	saveGymInTurn(d, manySavers)
	d.say("carol: DELETE FROM sites WHERE id = 'gym'")
	d.say("carol: %s", saveGym)
	d.meet("founder", "carol")
	d.say("founder: %s", stockTheGym)
	if got := d.say("SELECT id FROM stock")[0]; got != `id="x"` {
		t.Errorf("the stock has %s", got)
	}
}

func TestAChildIsEnteredUnderAParentOfMoreInsertsThanItCanName(t *testing.T) {
	t.Parallel()
	d := openPlainDepot(t, false)
	saveGymInTurn(d, limit.ReferenceDots)
	if refusal := d.say("founder: %s", stockTheGym); refusal != nil {
		t.Error(refusal)
	}
}
