package claims_test

import (
	"fmt"
	"maps"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// These tests run the three recipes of docs/decisions.md.

func TestTheGuideQuotesTheExample(t *testing.T) {
	_, recipes, _ := strings.Cut(string(must(os.ReadFile("../../../../docs/decisions.md"))), "\n## Recipes")
	blocks := regexp.MustCompile("(?s)```sql\n(.*?)```").FindAllStringSubmatch(recipes, -1)
	if len(blocks) < 3 {
		t.Fatalf("the guide has %d recipes", len(blocks))
	}
	for _, block := range blocks {
		for declaration := range strings.SplitSeq(block[1], "\n\n") {
			if strings.HasPrefix(declaration, "CREATE") && !strings.Contains(examples.Decisions, declaration) {
				t.Errorf("examples/decisions.sql lacks:\n%s", declaration)
			}
		}
	}
}

// race has some devices each make the same calls at once, and counts the answers.
func (w *town) race(callers []*device, times int, procedure string, argsOf func(i int) args) map[string]int {
	var mu sync.Mutex
	var calls sync.WaitGroup
	counts := map[string]int{}
	for i := range times {
		for _, caller := range callers {
			calls.Go(func() {
				a := must(caller.CallWith(w.t.Context(), tidewatch.Call{Procedure: procedure, Group: w.group, Args: argsOf(i), Wait: time.Minute}))
				mu.Lock()
				defer mu.Unlock()
				counts[spell(a)]++
			})
		}
	}
	calls.Wait()
	return counts
}

func wantCounts(t *testing.T, got, want map[string]int) {
	t.Helper()
	if !maps.Equal(got, want) {
		t.Fatalf("the answers are %v, want %v", got, want)
	}
}

func TestATaskIsGivenOnce(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		counts := w.race([]*device{w.vera, w.sam, w.carla, w.desk, w.office}, 50, "claim", func(i int) args { return args{"task": i} })
		wantCounts(t, counts, map[string]int{"confirmed": 50, "refused: taken": 200})
		w.await(w.lead, "[[50]]", `SELECT count(*) FROM holders h JOIN answers a ON (a.caller, a.id) = (h.volunteer, h.call) WHERE state = 'confirmed'`)

		w.claim("confirmed", w.vera, "roof")
		w.want("refused: not yours", w.sam, "release", args{"task": "roof"})
		w.want("confirmed", w.vera, "release", args{"task": "roof"})
		w.claim("confirmed", w.sam, "roof")
		w.settle()
		if report := w.verify(); report.Decisions != 254 || report.Undecided != 0 {
			t.Errorf("the replay gives %+v", report)
		}
	})
}

func TestStockIsNeverOverdrawnAndAShareIsSpentOffline(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.want("confirmed", w.carla, "deliver", args{"item": "water", "n": 100})
		counts := w.race([]*device{w.vera, w.sam}, 50, "take", func(int) args { return args{"item": "water", "n": 3} })
		wantCounts(t, counts, map[string]int{"confirmed": 33, "refused: too few": 67})

		w.want("confirmed", w.carla, "deliver", args{"item": "water", "n": 49})
		phone := w.vera.Key().String()
		share := w.want("confirmed", w.vera, "take_share", args{"item": "water", "n": 30, "device": phone})
		w.want("refused: too few", w.sam, "take_share", args{"item": "water", "n": 30, "device": w.sam.Key().String()})
		laptop := w.enrolAs(w.carla, tidewatch.Grant{Role: "volunteer", Scope: "north", Replaces: w.vera.Key()})
		w.await(laptop, "[[1]]", `SELECT count(*) FROM shares WHERE holder = author()`)
		w.split(w.vera)
		const spend = `UPDATE shares SET used = used + ? WHERE org = 'north' AND holder = author() AND id = ? AND device = ?`
		must(w.vera.Exec(t.Context(), spend, 12, share.ID, phone))
		if must(laptop.Exec(t.Context(), spend, 30, share.ID, laptop.Key().String())).RowsAffected > 0 {
			t.Error("the holder's other device has spent the share too")
		}
		wantError(t, tidewatch.ErrConstraint, "only a procedure", second(laptop.Exec(t.Context(), `UPDATE shares SET device = ?`, laptop.Key().String())))
		acceptance.WantCode(t, tidewatch.ErrConstraint, second(w.vera.Exec(t.Context(), spend, 19, share.ID, phone)))
		wantError(t, tidewatch.ErrConstraint, "only a procedure", second(w.vera.Exec(t.Context(), `UPDATE shares SET size = 99`)))
		acceptance.WantCode(t, tidewatch.ErrForbidden, second(w.sam.Exec(t.Context(), `UPDATE shares SET used = 1`)))
		w.want("refused: not this device's", laptop, "give_back", args{"share": share.ID, "n": 30, "device": laptop.Key().String()})

		must(w.vera.Write(t.Context(), tidewatch.Transaction{Statements: []tidewatch.Statement{
			{SQL: `INSERT INTO calls (org, name, args) SELECT org, 'give_back', json_object('share', id, 'n', size - used, 'device', ?2) FROM shares WHERE org = 'north' AND holder = author() AND id = ?1`, Args: []any{share.ID, phone}},
			{SQL: `UPDATE shares SET used = size WHERE org = 'north' AND holder = author() AND id = ?1`, Args: []any{share.ID}},
		}}))
		w.heal()
		w.want("refused: no such share", w.vera, "give_back", args{"share": share.ID, "n": 18, "device": phone})
		w.await(w.lead, "[[38 0]]", `SELECT free, (SELECT count(*) FROM shares) FROM stock`)
		w.settle()
		w.verify()
	})
}

func TestATransferIsCountedOnceThroughAFailover(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		south := *w
		south.group = "south"
		head := south.enrol(w.founder, "lead")
		depot, store, spare := south.enrol(head, "decider"), south.enrol(head, "decider"), south.enrol(head, "decider")
		unloaders := []*device{south.enrol(head, "coordinator"), south.enrol(head, "coordinator")}
		south.appoint(head, depot, store)

		w.want("confirmed", w.carla, "deliver", args{"item": "water", "n": 100})
		var waybills []string
		for range 10 {
			waybills = append(waybills, w.want("confirmed", w.carla, "send", args{"target": "south", "item": "water", "n": 10}).ID)
		}
		w.want("refused: too few", w.carla, "send", args{"target": "south", "item": "water", "n": 10})
		receive := func(i int) args { return args{"source": "north", "waybill": waybills[i], "item": "water", "n": 10} }
		wantCounts(t, south.race(unloaders, 5, "receive", receive), map[string]int{"confirmed": 5, "refused: counted already": 5})
		must(0, depot.Close())
		south.appoint(head, spare, store)
		wantCounts(t, south.race(unloaders, 10, "receive", receive), map[string]int{"confirmed": 5, "refused: counted already": 15})
		w.await(w.founder, `[["north" 0] ["south" 100]]`, `SELECT org, free FROM stock ORDER BY org`)
		south.verify()
	})
}

// The calls here are more than a decider that starts reads on one core, and more than it decides in one save.
func TestALongQueueKeepsEachCallersOrder(t *testing.T) {
	long.Test(t)
	const calls = 20_000
	dir := t.TempDir()
	must(tidewatch.Init(dir, examples.Decisions))
	founder := acceptance.OpenOffline(t, dir)
	desk := acceptance.OpenOffline(t, t.TempDir())
	must(founder.Appoint(t.Context(), tidewatch.Appointment{Group: "north", Decider: desk.Key(), Witness: desk.Key()}))
	for i := range calls {
		must(founder.Exec(t.Context(), `INSERT INTO calls (org, name, args) VALUES ('north', ?, '{"task": "roof"}')`, []string{"claim", "release"}[i%2]))
	}
	acceptance.Carry(t, founder, desk)
	w := &town{t: t, group: "north", founder: &device{DB: desk}}
	w.await(w.founder, fmt.Sprintf("[[%d]]", calls), `SELECT max(turn) FROM witnessed`)
	w.await(w.founder, fmt.Sprintf(`[["confirmed" %d]]`, calls), `SELECT state, count(*) FROM answers GROUP BY 1`)
	if report := w.verify(); report.Decisions != calls {
		t.Errorf("the replay gives %+v", report)
	}
}
