package claims_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
	"tidewatch.example/tidewatch/internal/testing/long"
)

func pick[T any](r *rand.Rand, among ...T) T { return among[r.IntN(len(among))] }

// A ledger has the first answer that each caller saw.
type ledger struct {
	mu      sync.Mutex
	first   map[string]string // by the call's id
	changed []string
}

// watch records a device's answers for as long as it runs.
func (l *ledger) watch(t *testing.T, db *tidewatch.DB) {
	const own = `SELECT id, state || ' ' || name || ' ' || args FROM answers WHERE caller = author()`
	for update, err := range db.Subscribe(t.Context(), tidewatch.Query{SQL: own}) {
		if err != nil {
			return
		}
		l.mu.Lock()
		for _, row := range update.Answer.Rows {
			id, answer := row[0].Text(), row[1].Text()
			if first, isKnown := l.first[id]; isKnown && first != answer && !strings.HasPrefix(answer, "pending") {
				l.changed = append(l.changed, first+" became "+answer)
			} else if !strings.HasPrefix(answer, "pending") {
				l.first[id] = answer
			}
		}
		l.mu.Unlock()
	}
}

// judge lists the broken promises, once every call has an answer.
func (l *ledger) judge(stock int) (broken []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	wins := map[string]int{}
	for _, answer := range l.first {
		switch {
		case strings.HasPrefix(answer, "confirmed take"):
			if stock--; stock == -1 {
				broken = append(broken, "the stock is overdrawn")
			}
		case strings.HasPrefix(answer, "confirmed claim"):
			if wins[answer]++; wins[answer] == 2 {
				broken = append(broken, "two callers have read "+answer)
			}
		}
	}
	return append(broken, l.changed...)
}

// playStory makes calls through restarts, splits and handovers by two superiors.
func playStory(t *testing.T, seed uint64, isForced bool) (broken []string) {
	const stock = 25
	r := rand.New(rand.NewPCG(seed, 1))
	w := newTown(t)
	workers, callers := []*device{w.desk, w.office, w.enrol(w.lead, "volunteer"), w.enrol(w.lead, "volunteer")}, []*device{w.vera, w.sam, w.carla}
	w.want("confirmed", w.carla, "deliver", args{"item": "water", "n": stock})
	l := &ledger{first: map[string]string{}}
	for _, c := range callers {
		go l.watch(t, c.DB)
	}
	calls := 1
	handOver := func(by *device, decider, witness int, force bool) error {
		return second(w.tryAppoint(by, workers[decider], workers[witness], force))
	}
	for round := range 12 {
		var handovers sync.WaitGroup
		switch r.IntN(5) {
		case 0:
			d := pick(r, workers...)
			w.restart(d, d.dir, tidewatch.Options{})
		case 1, 2:
			w.heal()
			var away []*device
			for _, d := range w.devices {
				if r.IntN(3) == 0 {
					away = append(away, d)
				}
			}
			w.split(away...)
		}
		for _, superior := range []*device{w.lead, w.founder} {
			if pair := r.Perm(len(workers)); r.IntN(3) == 0 {
				handovers.Go(func() { _ = handOver(superior, pair[0], pair[1], isForced) }) // Many are refused.
			}
		}
		for step := range 4 {
			for _, c := range callers {
				call := tidewatch.Call{Procedure: "claim", Group: w.group, Args: args{"task": fmt.Sprint(round, step)}, Wait: tidewatch.NoWait}
				if r.IntN(4) == 0 {
					call.Procedure, call.Args = "take", args{"item": "water", "n": 1}
				}
				must(c.CallWith(t.Context(), call))
				calls++
			}
			time.Sleep(time.Duration(r.IntN(1500)) * time.Millisecond)
		}
		handovers.Wait()
		time.Sleep(time.Second)
	}
	w.heal()
	w.settle()
	if err := handOver(w.lead, 0, 1, false); err != nil {
		t.Fatalf("%v. Halts: %s", err, w.halts())
	}
	w.await(w.founder, fmt.Sprintf("[[%d]]", calls), `SELECT count(*) FROM answers WHERE state <> 'pending'`)
	w.settle()
	w.eventually("the callers have read every answer", func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return len(l.first) == calls
	})
	time.Sleep(time.Second)
	if report := w.verify(); report.Decisions != int64(calls) {
		t.Errorf("%d calls have %d decisions", calls, report.Decisions)
	}
	return l.judge(stock)
}

func TestNoAnswerChangesInRandomStories(t *testing.T) {
	for seed := range uint64(long.Count(16, 2)) {
		fakeclock.Run(t, fmt.Sprint(seed), func(t *testing.T) {
			if broken := playStory(t, seed, false); len(broken) > 0 {
				t.Error(broken)
			}
		})
	}
}

// awkward has procedures that fail in every way that one can, some after a part of their work.
const awkward = `
CREATE TABLE notes (org TEXT, id TEXT, body TEXT, PRIMARY KEY (org, id)) PARTITION BY (org);
CREATE POLICY write ON notes USING (has_role('volunteer', org));
CREATE TABLE things (org TEXT, id TEXT, n INTEGER CHECK (n < 90), x REAL, UNIQUE (org, n), PRIMARY KEY (org, id)) PARTITION BY (org) DECIDED BY decider;
CREATE TABLE parts (org TEXT, id TEXT, thing TEXT, PRIMARY KEY (org, id),
  FOREIGN KEY (org, thing) REFERENCES things (org, id) ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED) PARTITION BY (org) DECIDED BY decider;
`

var (
	awkwardStatements = []string{
		`INSERT INTO things VALUES (:org, :s, :n, :x)`,
		`REPLACE INTO things VALUES (:org, :s, :n, :x)`,
		`INSERT OR FAIL INTO things SELECT :org, :s || value, :n + value, 0 FROM json_each('[1, 2, 3]')`,
		`UPDATE things SET n = n + :n WHERE org = :org AND id = :s`,
		`UPDATE things SET n = :s WHERE org = :org AND n = :n`,
		`UPDATE things SET x = x * :x * 1e300 WHERE org = :org AND id = :s`,
		`DELETE FROM things WHERE org = :org AND n > :n`,
		`INSERT INTO parts VALUES (:org, :call, :s)`,
		`INSERT INTO things SELECT 'south', :s, 1, 1 WHERE :n = 3`,
		`INSERT INTO notes SELECT :org, :call, :s WHERE :n = 2`,
		`SELECT RAISE(ABORT, 'odd') WHERE :n % 2`,
		`SELECT RAISE(FAIL, 'one') WHERE :n = 1`,
		`SELECT RAISE(ROLLBACK, 'four') WHERE :n = 4`,
		`SELECT RAISE(IGNORE) WHERE :n = 5`,
		`SELECT json(:s) WHERE :n = 0`,
		`SELECT abs(:n - 1)`,
		`SELECT RAISE(ABORT, 'noted') FROM notes WHERE org = :org AND id = :s`,
		`INSERT INTO things SELECT :org, printf('%.2000c', 'k'), NULL, 0 WHERE :n = 6`,
	}
	awkwardTexts   = []string{`"a"`, `"b"`, `"c"`, `"7"`, `""`, `"\u0000"`, `"a\u0000b"`, `"\ud800"`, `"🌊"`, `null`, `5`, `[1]`}
	awkwardNumbers = []string{`0`, `1`, `2`, `3`, `4`, `5`, `6`, `7`, `88`, `-9223372036854775807`, `9223372036854775807`, `1e999`, `0.5`, `"1"`, `true`}
)

func TestEveryAwkwardCallGetsOneAnswerAndReplays(t *testing.T) {
	for seed := range uint64(long.Count(24, 2)) {
		fakeclock.Run(t, fmt.Sprint(seed), func(t *testing.T) {
			const procedures, calls = 6, 240
			r := rand.New(rand.NewPCG(seed, 2))
			schema := examples.Decisions + awkward
			for p := range procedures {
				schema += fmt.Sprintf("CREATE PROCEDURE p%d (s TEXT, n INTEGER, x REAL) FOR volunteer BEGIN\n%s;\n", p, awkwardStatements[p%2])
				for range 1 + r.IntN(3) {
					schema += pick(r, awkwardStatements...) + ";\n"
				}
				schema += "UNDO " + pick(r, awkwardStatements...) + ";\n" + pick(r, awkwardStatements...) + "; END;\n"
			}
			w := newTownWith(t, schema, "north")
			for range calls / 20 {
				var tx tidewatch.Transaction
				for range 20 {
					arguments := fmt.Sprintf(`{"s": %s, "n": %s, "x": %s}`, pick(r, awkwardTexts[:3+r.IntN(2)*9]...), pick(r, awkwardNumbers[:9+r.IntN(2)*6]...), pick(r, awkwardNumbers...))
					tx.Statements = append(tx.Statements, tidewatch.Statement{
						SQL: `INSERT INTO calls (org, name, args) VALUES ('north', ?, ?)`, Args: []any{fmt.Sprint("p", r.IntN(procedures)), arguments},
					})
				}
				must(pick(r, w.vera, w.sam).Write(t.Context(), tx))
				must(w.sam.Exec(t.Context(), pick(r, `REPLACE INTO notes VALUES ('north', 'a', '')`, `DELETE FROM notes`)))
				time.Sleep(time.Duration(r.IntN(300)) * time.Millisecond)
			}
			w.await(w.founder, fmt.Sprintf("[[%d 2]]", calls), `SELECT count(*), count(DISTINCT state) FROM answers WHERE state <> 'pending'`)
			w.await(w.founder, "[]", `SELECT 1 FROM parts p JOIN answers a ON a.id = p.id WHERE state = 'refused'`)
			w.revoke(w.founder, w.vera, tidewatch.Revocation{KeepNone: true})
			w.await(w.founder, "[[0]]", `SELECT sum(iif(outcome = 'confirmed', 1, -1)) FROM decisions WHERE caller = ? AND outcome <> 'refused'`, w.vera.Key())
			w.claim("confirmed", w.sam, "roof")
			w.settle(w.vera)
			w.verify()
		})
	}
}

func TestABadArgumentIsRefusedBeforeItIsSaved(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTown(t)
		for part, a := range map[string]args{
			`cannot take NULL for n`:  {"item": "water"},
			`cannot take "two" for n`: {"item": "water", "n": "two"},
			`cannot take 1.5 for n`:   {"item": "water", "n": 1.5},
			`for item`:                {"item": "a\x00b", "n": 1},
			`no parameter "count"`:    {"item": "water", "n": 1, "count": 1},
		} {
			wantError(t, tidewatch.ErrBadRequest, part, second(w.vera.Call(t.Context(), "take", "north", a)))
		}
		wantError(t, tidewatch.ErrTooLarge, "4000 bytes", second(w.vera.Call(t.Context(), "claim", "north", args{"task": strings.Repeat("x", 4000)})))
		w.await(w.vera, "[[0]]", `SELECT count(*) FROM calls`)
	})
}
