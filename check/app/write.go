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
	Statements  []Statement
	Refused     bool  // it breaks a rule, so it must never be saved
	MayClash    bool  // it may break a constraint, depending on the rows at the time
	Adds        int64 // what it adds to a shelter's occupancy, if that shelter shows
	Triggers    bool  // if it changes a radio, a trigger adds 1 to that radio's tally
	WritesTwice bool  // two of its statements write each row but the receipt
}

const insertShelter = "INSERT INTO shelters (org, id, name, lat, beds, reserved, occupancy) VALUES "

// Shelter picks a shelter's id.
func Shelter(rng *rand.Rand) string { return fmt.Sprint("s", rng.IntN(4)) }

const (
	// DepotClient is the client that writes the depots and crates. The others write the rest.
	DepotClient = 5
	// LibSQLClient is the client that speaks libSQL's protocol, which has no request ids and does not name the operation.
	LibSQLClient = 6
	// RadioClient is the client that writes the radios and batteries.
	RadioClient = 7
	// StockClient is the client that writes the stock, in large transactions.
	StockClient = 8
)

// Transaction makes up a request's statements. The first writes its receipt,
// so a transaction that is saved in part, or twice, leaves a trace.
func (w *World) Transaction(r Request) Transaction {
	rng := rand.New(rand.NewPCG(w.Seed, uint64(r.Replica)<<52|uint64(r.Client)<<44|uint64(r.Boot)<<32|uint64(r.N)))
	var t Transaction
	table := uint64(Depots)
	switch r.Client {
	case DepotClient:
		t.writeDepots(r, rng)
	case RadioClient:
		table = Radios
		t.writeRadios(r, rng)
	case StockClient:
		table = Stock
		t.writeStock(r, rng)
	default:
		table = t.writeShelters(r, rng)
	}
	inGroup := w.Partition(table, Org(r.Replica)) != ""
	if w.Partitioned && r.N > 0 && rng.IntN(50) == 0 {
		t.Refused = true // It crosses partitions.
		t.do("INSERT INTO diary VALUES (?, ?, 'crossing')", Org(r.Replica), "x"+r.String())
		t.do("INSERT INTO depots VALUES (?, ?, 'crossing')", Org(r.Replica), r.String())
	}
	receipts := "receipts"
	if inGroup {
		receipts = "group_receipts"
	}
	receipt := Statement{
		SQL:    "INSERT INTO " + receipts + " VALUES (?, ?, ?, 1) ON CONFLICT DO UPDATE SET request = excluded.request, writes = writes + 1",
		Params: []any{Org(r.Replica), fmt.Sprint(r.Replica, ".", r.Client), r.String()},
	}
	t.Statements = append([]Statement{receipt}, t.Statements...)
	return t
}

func (t *Transaction) do(sql string, params ...any) {
	t.Statements = append(t.Statements, Statement{sql, params})
}

// writeShelters returns the first table that it writes.
func (t *Transaction) writeShelters(r Request, rng *rand.Rand) (table uint64) {
	org, id := Org(r.Replica), r.String()
	shelter := Shelter(rng)
	task := fmt.Sprint("t", rng.IntN(3))
	update := func(set string, value any) {
		t.do("UPDATE shelters SET "+set+" WHERE org = ? AND id = ?", value, org, shelter)
	}
	switch n := rng.IntN(100); {
	case r.N == 0 || n < 15:
		t.do("INSERT INTO diary VALUES (?, ?, ?) ON CONFLICT DO UPDATE SET body = excluded.body", org, id, strings.Repeat("water ", rng.IntN(60)))
		return Diary
	case n < 35:
		t.Adds = 1 + rng.Int64N(9)
		update("occupancy = occupancy + ?", t.Adds)
	case n < 38:
		update("occupancy = recount(?)", int64(rng.IntN(100)))
	case n < 45:
		update("beds = reserved + ?", rng.IntN(3))
	case n < 52:
		update("reserved = max(0, beds - ?)", rng.IntN(3))
	case n < 58:
		update("note = ?", id)
	case n < 72:
		t.do(insertShelter+"(?, ?, ?, ?, ?, 0, 1) ON CONFLICT DO UPDATE SET name = excluded.name",
			org, shelter, id, float64(rng.IntN(90))+0.5, rng.IntN(50))
	case n < 74:
		t.do("DELETE FROM shelters WHERE org = ? AND id = ?", org, shelter)
	case n < 88:
		t.MayClash = true
		t.do("INSERT INTO tasks VALUES (?, ?, ?, ?) ON CONFLICT DO UPDATE SET shelter_org = excluded.shelter_org, shelter = excluded.shelter",
			org, task, Org(rng.IntN(2)), shelter)
		t.do("INSERT INTO assignments VALUES (?, ?, ?, 'assigned') ON CONFLICT DO UPDATE SET status = 'done'", org, task, fmt.Sprint("v", rng.IntN(2)))
		return Tasks
	case n < 90:
		t.do("DELETE FROM tasks WHERE org = ? AND id = ?", org, task)
		return Tasks
	case n < 94:
		t.Refused = true
		t.do("INSERT INTO diary VALUES (?, ?, 'not ours')", Org(r.Replica+1), id)
		return Diary
	case n < 98:
		t.Refused = true
		t.do(insertShelter+"(?, ?, 'overbooked', 0.5, 1, 2, 0)", org, id)
	default:
		t.Refused = true
		t.do("INSERT INTO nowhere VALUES (?)", id)
	}
	return Shelters
}

// writeDepots deletes, replaces and reuses the keys of parents, while other replicas give them children.
func (t *Transaction) writeDepots(r Request, rng *rand.Rand) {
	org := Org(r.Replica)
	anyDepot := func() string { return fmt.Sprint("d", rng.IntN(2)) }
	depot, crate := anyDepot(), fmt.Sprint("c", rng.IntN(3))
	switch n := rng.IntN(100); {
	case n < 20:
		t.do("INSERT INTO depots VALUES (?, ?, ?) ON CONFLICT DO UPDATE SET name = excluded.name", org, depot, r.String())
	case n < 30:
		t.do("REPLACE INTO depots VALUES (?, ?, ?)", org, depot, r.String())
	case n < 60:
		t.MayClash = true
		t.do("INSERT INTO crates VALUES (?, ?, ?, ?, ?) ON CONFLICT DO UPDATE SET depot = excluded.depot", org, crate, depot, Org(rng.IntN(2)), anyDepot())
	case n < 80:
		t.MayClash = true
		t.do("UPDATE crates SET origin_org = ?, origin = ? WHERE org = ? AND id = ?", Org(rng.IntN(2)), depot, org, crate)
	case n < 88:
		t.do("DELETE FROM crates WHERE org = ? AND depot = ?", org, depot)
		t.do("DELETE FROM depots WHERE org = ? AND id = ?", org, depot)
	case n < 94:
		t.MayClash = true
		t.do("DELETE FROM depots WHERE org = ? AND id = ?", org, depot)
	default:
		t.Refused = true
		t.do("INSERT INTO crates VALUES (?, ?, 'nowhere', NULL, NULL)", org, r.String())
	}
}

// Radio picks a radio's id.
func Radio(rng *rand.Rand) string { return fmt.Sprint("r", rng.IntN(3)) }

// Channel picks a value for the UNIQUE column. There are few more than radios, so that writers often take the same one.
func Channel(rng *rand.Rand) int64 { return rng.Int64N(4) }

// writeRadios takes and gives up UNIQUE values, while other replicas take the same ones and give the rows children.
func (t *Transaction) writeRadios(r Request, rng *rand.Rand) {
	org, radio := Org(r.Replica), Radio(rng)
	switch n := rng.IntN(100); {
	case n < 40:
		t.MayClash = true
		t.Triggers = true
		t.do("INSERT INTO radios VALUES (?, ?, ?, ?) ON CONFLICT (org, id) DO UPDATE SET channel = excluded.channel, holder = excluded.holder",
			org, radio, Channel(rng), r.String())
	case n < 55:
		t.MayClash = true
		t.Triggers = true
		t.do("UPDATE radios SET channel = ?, holder = ? WHERE org = ? AND id = ?", Channel(rng), r.String(), org, radio)
	case n < 62:
		t.Triggers = true
		t.do("UPDATE radios SET channel = NULL, holder = ? WHERE org = ? AND id = ?", r.String(), org, radio)
	case n < 70:
		t.Triggers = true
		t.do("UPDATE radios SET holder = ? WHERE org = ? AND id = ?", r.String(), org, radio)
	case n < 88:
		t.MayClash = true
		t.do("INSERT INTO batteries VALUES (?, ?, ?) ON CONFLICT DO UPDATE SET radio = excluded.radio", org, fmt.Sprint("b", rng.IntN(3)), radio)
	case n < 96:
		t.do("DELETE FROM radios WHERE org = ? AND id = ?", org, radio)
	default:
		t.Refused = true
		t.do("INSERT INTO radios VALUES (?1, ?2 || 'a', 99, 'twin'), (?1, ?2 || 'b', 99, 'twin')", org, r.String())
	}
}

const (
	// StockRows is how many rows one of StockClient's transactions names.
	StockRows = 200
	// stockKeys is how many rows a group's stock can have. Those of two groups are several times as large as a replica's caches.
	stockKeys = 75_000
)

// writeStock changes rows from all over a large table. Most were last written long ago, so what becomes
// of them depends on state that the replica has had to keep on its disk, through every fault since.
func (t *Transaction) writeStock(r Request, rng *rand.Rand) {
	const keys = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < ?3) SELECT 'k' || ((?4 + i * ?5) % ?6) AS id FROM n"
	const chosen = " WHERE org = ?1 AND id IN (" + keys + ")"
	label := r.String() + strings.Repeat(" rice", rng.IntN(30))
	// The stride is too short to come round to a key twice.
	first, stride := rng.IntN(stockKeys), 1+rng.IntN(stockKeys/StockRows)
	var sql string
	switch n := rng.IntN(100); {
	case n < 70:
		sql = "INSERT INTO stock SELECT ?1, id, ?2, 1 FROM (" + keys + ") WHERE true ON CONFLICT DO UPDATE SET quantity = quantity + 1"
	case n < 85:
		sql = "UPDATE stock SET label = ?2" + chosen
	case n < 93:
		t.WritesTwice = true
		t.do("UPDATE stock SET label = ?2"+chosen, Org(r.Replica), label, StockRows, first, stride, stockKeys)
		sql = "UPDATE stock SET quantity = recount(length(?2))" + chosen
	default:
		sql = "DELETE FROM stock" + chosen
	}
	t.do(sql, Org(r.Replica), label, StockRows, first, stride, stockKeys)
}

// Receipt is the id of the request that an operation came from, if any.
func Receipt(op *wire.Op) string {
	for _, c := range op.Changes {
		if c.Table != Receipts && c.Table != GroupReceipts {
			continue
		}
		for _, s := range c.Sets {
			if id, ok := s.Value.(string); ok && s.Column == 2 {
				return id
			}
		}
	}
	return ""
}
