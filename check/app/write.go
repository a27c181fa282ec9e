package app

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"tidewatch.example/tidewatch/check/wire"
)

// A Request names a transaction, and with the seed decides what it does.
type Request struct{ Replica, Client, Boot, N int }

func (r Request) String() string { return fmt.Sprintf("%d.%d.%d.%d", r.Replica, r.Client, r.Boot, r.N) }

// ParseRequest undoes String.
func ParseRequest(s string) (r Request, err error) {
	_, err = fmt.Sscanf(s, "%d.%d.%d.%d", &r.Replica, &r.Client, &r.Boot, &r.N)
	return r, err
}

// A Statement is one statement of a transaction.
type Statement struct {
	SQL    string `json:"sql"`
	Params []any  `json:"params"`
}

// A Transaction is what a Request does.
type Transaction struct {
	Statements []Statement
	Refused    bool  // it breaks a rule, so it must never be saved
	MayClash   bool  // it may break a constraint, depending on the rows at the time
	Adds       int64 // what it adds to a shelter's occupancy, if that shelter shows
}

const insertShelter = "INSERT INTO shelters (org, id, name, lat, beds, reserved, occupancy) VALUES "

// Shelter picks a shelter's id.
func Shelter(rng *rand.Rand) string { return fmt.Sprint("s", rng.IntN(4)) }

// Transaction makes up a request's statements. The first writes its receipt,
// so a transaction that is saved in part, or twice, leaves a trace.
func (w *World) Transaction(r Request) Transaction {
	rng := rand.New(rand.NewPCG(w.Seed, uint64(r.Replica)<<52|uint64(r.Client)<<44|uint64(r.Boot)<<32|uint64(r.N)))
	org := Org(r.Replica)
	id := r.String()
	shelter := Shelter(rng)
	task := fmt.Sprint("t", rng.IntN(3))
	var t Transaction
	do := func(sql string, params ...any) { t.Statements = append(t.Statements, Statement{sql, params}) }
	update := func(set string, value any) {
		do("UPDATE shelters SET "+set+" WHERE org = ? AND id = ?", value, org, shelter)
	}
	do("INSERT INTO receipts VALUES (?, ?, ?, 1) ON CONFLICT DO UPDATE SET request = excluded.request, writes = writes + 1",
		org, fmt.Sprint(r.Replica, ".", r.Client), id)
	switch n := rng.IntN(100); {
	case r.N == 0 || n < 15:
		do("INSERT INTO diary VALUES (?, ?, ?) ON CONFLICT DO UPDATE SET body = excluded.body", org, id, strings.Repeat("water ", rng.IntN(60)))
	case n < 35:
		t.Adds = 1 + rng.Int64N(9)
		update("occupancy = occupancy + ?", t.Adds)
	case n < 38:
		update("occupancy = ?", rng.IntN(100))
	case n < 45:
		update("beds = reserved + ?", rng.IntN(3))
	case n < 52:
		update("reserved = max(0, beds - ?)", rng.IntN(3))
	case n < 58:
		update("note = ?", id)
	case n < 72:
		do(insertShelter+"(?, ?, ?, ?, ?, 0, 1) ON CONFLICT DO UPDATE SET name = excluded.name",
			org, shelter, id, float64(rng.IntN(90))+0.5, rng.IntN(50))
	case n < 74:
		do("DELETE FROM shelters WHERE org = ? AND id = ?", org, shelter)
	case n < 88:
		t.MayClash = true
		do("INSERT INTO tasks VALUES (?, ?, ?, ?) ON CONFLICT DO UPDATE SET shelter_org = excluded.shelter_org, shelter = excluded.shelter",
			org, task, Org(rng.IntN(2)), shelter)
		do("INSERT INTO assignments VALUES (?, ?, ?, 'assigned') ON CONFLICT DO UPDATE SET status = 'done'", org, task, fmt.Sprint("v", rng.IntN(2)))
	case n < 90:
		do("DELETE FROM tasks WHERE org = ? AND id = ?", org, task)
	case n < 94:
		t.Refused = true
		do("INSERT INTO diary VALUES (?, ?, 'not ours')", Org(r.Replica+1), id)
	case n < 98:
		t.Refused = true
		do(insertShelter+"(?, ?, 'overbooked', 0.5, 1, 2, 0)", org, id)
	default:
		t.Refused = true
		do("INSERT INTO nowhere VALUES (?)", id)
	}
	return t
}

// Receipt is the id of the request that an operation came from, if any.
func Receipt(op *wire.Op) string {
	for _, c := range op.Changes {
		for _, s := range c.Sets {
			if id, ok := s.Value.(string); ok && c.Table == Receipts && s.Column == 2 {
				return id
			}
		}
	}
	return ""
}
