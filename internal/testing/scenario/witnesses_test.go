package scenario

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
)

// Devices that are apart write in two groups, and close the shelters in the root. Each write is to a key of its own.
// It must end in a row, or be listed, unless someone who had heard of it has closed its shelter.
// Some stories end with a revocation, which cancels witnesses too. Only the model judges those.
func TestAGroupsWriteIsListedUnlessADeleterInTheRootHadIt(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := &heist{world: newWorld(t), rng: rand.New(rand.NewPCG(seed, 3))}
			defer h.close()
			defer blame(t, func() string {
				return fmt.Sprintf("repeat with -first %d -seeds 1:\n%s\n", seed, strings.Join(h.story, "\n"))
			})
			isDue := h.closeShelters()
			revokes := h.rng.IntN(4) == 0
			if revokes {
				h.say("founder: revoke carol")
			}
			d := h.shown(h.witness)
			compareConflicts(d, h.referee.current(d, &h.history))
			isKept := map[string]bool{}
			for _, row := range d.query(d.shown, "SELECT item FROM supplies UNION SELECT key ->> '$[#-1]' FROM tidewatch_conflicts WHERE table_name = 'supplies'").Rows {
				isKept[row[0].Text()] = true
			}
			if !revokes && !maps.Equal(isKept, isDue) {
				panic(fmt.Sprintf("these are shown or listed: %v\nand these should be: %v", isKept, isDue))
			}
		})
	}
}

// closeShelters plays a story, and gives the items that no deleter of their shelter has had before its eyes.
func (h *heist) closeShelters() (isDue map[string]bool) {
	h.say("found groups by founder")
	h.say("founder: grant carol lead *")
	h.say("founder: grant cora lead *")
	h.say("founder: grant founder lead *")
	for _, group := range []string{"north", "south"} {
		h.say("founder: grant %s coordinator %[1]s", group)
	}
	const shelters = 4
	for shelter := range shelters {
		h.say("founder: INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 's%d', 'x', 0, 0, 1)", shelter)
	}
	h.say("offline %s", strings.Join(honestPeople, " "))
	isDue = map[string]bool{}
	for turn := range 40 {
		name, shelter := pick(h.rng, honestPeople...), h.rng.IntN(shelters)
		switch n := h.rng.IntN(10); {
		case n < 6:
			const insert = "%s: INSERT INTO supplies (org, shelter_org, shelter, item, quantity) VALUES ('%s', 'north', 's%d', 'i%d', 1)"
			if refusal := h.say(insert, name, pick(h.rng, "north", "south"), shelter, turn); refusal == nil {
				isDue[fmt.Sprint("i", turn)] = true
			}
		case n < 7:
			d := h.shown(h.people[name])
			for _, row := range d.query(d.shown, fmt.Sprintf("SELECT item FROM supplies WHERE shelter = 's%d'", shelter)).Rows {
				delete(isDue, row[0].Text())
			}
			h.say("%s: DELETE FROM shelters WHERE id = 's%d'", name, shelter)
		default:
			h.meet(name, pick(h.rng, honestPeople...))
		}
	}
	return isDue
}
