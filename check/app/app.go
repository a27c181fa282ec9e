// Package app is the application that the checker's clients run: a schema,
// a database founded from a seed, and the transactions and queries. It has few
// rows, so that writes clash and one query can read them all.
package app

import (
	_ "embed"
	"slices"
	"strings"
	"sync"

	"tidewatch.example/tidewatch/check/history"
	"tidewatch.example/tidewatch/check/wire"
)

// schema is the text in the genesis, but for its partitionMarks.
//
//go:embed schema.sql
var schema string

// partitionMark follows each table that is partitioned in a database with groups.
const partitionMark = " /* by group */"

// TraineeAllowance is that role's, in bytes.
const TraineeAllowance = 20_000

// HasAllowance reports whether the schema gives a role one.
func HasAllowance(role string) bool {
	return role == "mentor" || role == "trainee" || role == "warden" || role == "helper"
}

// The two schema changes that are made, any number of times and concurrently.
const (
	// Widening adds a column that nobody gives a value, and an index.
	Widening = "ALTER TABLE shelters ADD COLUMN spare TEXT; CREATE INDEX by_name ON shelters (name)"
	// Tightening is a barrier: it lowers what a volunteer may add to TightLimit.
	Tightening = `CREATE OR REPLACE POLICY report ON shelters FOR UPDATE OF occupancy, note
		USING (has_role('volunteer', org)) WITH CHECK (occupancy BETWEEN -400 AND 400)`
	TightLimit = 400
	// LooseLimit is what a volunteer may add before that.
	LooseLimit = 500
)

// Drops has, for some tables that have one constraint each, the schema change that drops it. Only stories make those.
var Drops = map[uint64]string{
	Tasks:       "ALTER TABLE tasks DROP FOREIGN KEY (shelter_org, shelter)",
	Assignments: "ALTER TABLE assignments DROP FOREIGN KEY (org, task)",
	Radios:      "ALTER TABLE radios DROP UNIQUE (org, channel)",
	Batteries:   "ALTER TABLE batteries DROP FOREIGN KEY (org, radio)",
}

// The tables' numbers.
const (
	Shelters = iota
	Tasks
	Assignments
	Receipts
	GroupReceipts
	Depots
	Crates
	Radios
	Batteries
	Tallies
	Diary
	Stock
)

// The numbers of the columns of shelters.
const (
	Name = 2 + iota
	Lat
	Beds
	Reserved
	Occupancy
	Note
)

// A Table repeats what the schema says of one. No column has a default.
type Table struct {
	Name    string
	Columns []string
	Key     int // how many columns, from the first, are the primary key
	Counter int // the column that is a counter, or 0
	Unique  int // the column that is UNIQUE together with org, or 0
	Foreign []ForeignKey
}

// IsConstrained reports whether a foreign key or the UNIQUE constraint reads a column.
func (t *Table) IsConstrained(column int) bool {
	return column == t.Unique || slices.ContainsFunc(t.Foreign, func(fk ForeignKey) bool { return slices.Contains(fk.Columns, column) })
}

// A ForeignKey points at the primary key of another table.
type ForeignKey struct {
	Columns  []int
	Parent   int
	OnDelete Action
}

// An Action is what the delete of a parent does to its children.
type Action int

const (
	NoAction Action = iota
	Cascade
	SetNull
)

// Tables lists the tables by number. Parents come before their children.
var Tables = []Table{
	{Name: "shelters", Columns: []string{"org", "id", "name", "lat", "beds", "reserved", "occupancy", "note"}, Key: 2, Counter: Occupancy},
	{Name: "tasks", Columns: []string{"org", "id", "shelter_org", "shelter"}, Key: 2, Foreign: []ForeignKey{{[]int{2, 3}, Shelters, Cascade}}},
	{Name: "assignments", Columns: []string{"org", "task", "volunteer", "status"}, Key: 3, Foreign: []ForeignKey{{[]int{0, 1}, Tasks, Cascade}}},
	{Name: "receipts", Columns: []string{"org", "client", "request", "writes"}, Key: 2, Counter: 3},
	{Name: "group_receipts", Columns: []string{"org", "client", "request", "writes"}, Key: 2, Counter: 3},
	{Name: "depots", Columns: []string{"org", "id", "name"}, Key: 2},
	{Name: "crates", Columns: []string{"org", "id", "depot", "origin_org", "origin"}, Key: 2,
		Foreign: []ForeignKey{{[]int{0, 2}, Depots, NoAction}, {[]int{3, 4}, Depots, SetNull}}},
	{Name: "radios", Columns: []string{"org", "id", "channel", "holder"}, Key: 2, Unique: 2},
	{Name: "batteries", Columns: []string{"org", "id", "radio"}, Key: 2, Foreign: []ForeignKey{{[]int{0, 2}, Radios, Cascade}}},
	{Name: "tallies", Columns: []string{"org", "id", "handovers"}, Key: 2, Counter: 2},
	{Name: "diary", Columns: []string{"org", "id", "body"}, Key: 2},
	{Name: "stock", Columns: []string{"org", "id", "label", "quantity"}, Key: 2, Counter: 3},
}

// Org is the group that a replica leads. Org(replica+1) is the other one.
func Org(replica int) string { return []string{"north", "south"}[replica%2] }

// A World is a database and its keys. It follows from the seed alone, so
// machines that share nothing else agree on it.
type World struct {
	Seed uint64
	// Partitioned is whether the database has groups.
	Partitioned bool
	// Foreign has the ids, in hex, of the operations that were imported at a replica which does not follow their group.
	Foreign  sync.Map
	Schema   string
	DB       wire.ID
	Founders []wire.Key // any two may act
	Replicas []wire.Key // the first key of each
	Founding []*wire.Op // the genesis, and the replicas' grants
	Raise    wire.ID    // the standard raise, if the genesis has earlier rules than the latest
	// History has every operation that this process has signed, or has fetched in order to build on it.
	History history.Index

	owners map[wire.ID]int // the replica that has each key
}

// LatestRules is the rules number under which new databases begin.
const LatestRules = 4

// NewWorld founds a database under the latest rules.
func NewWorld(seed uint64, replicas int, partitioned bool) *World {
	return NewWorldUnder(LatestRules, seed, replicas, partitioned)
}

// NewWorldUnder founds a database under some rules number.
func NewWorldUnder(rules, seed uint64, replicas int, partitioned bool) *World {
	w := &World{Seed: seed, owners: map[wire.ID]int{}}
	w.Partitioned = partitioned
	w.Schema = strings.ReplaceAll(schema, partitionMark, "")
	if partitioned {
		w.Schema = strings.ReplaceAll(schema, partitionMark, " PARTITION BY (org)")
	}
	genesis := &wire.Op{Header: wire.Header{Version: wire.Version, Seq: 1}, Kind: wire.Genesis, Rules: rules, Threshold: 2, Text: w.Schema}
	for i := range 3 {
		w.Founders = append(w.Founders, wire.DeriveKey(seed, "founder", i))
		genesis.Founders = append(genesis.Founders, w.Founders[i].ID())
	}
	slices.SortFunc(genesis.Founders, wire.Compare)
	w.Link(genesis)
	w.DB = w.Sign(genesis, w.Founders[0]).ID()

	grants := &wire.Op{Kind: wire.Grants, Uses: []wire.Ref{{Op: w.DB}}}
	grants.Header = wire.Header{Version: wire.Version, DB: w.DB, Seq: 2, Prev: w.DB}
	for n := range KeysPerReplica {
		for i := range replicas {
			key := w.Key(i, n)
			if n == 0 {
				w.Replicas = append(w.Replicas, key)
			}
			w.owners[key.ID()] = i
			grants.Grants = append(grants.Grants, wire.Grant{Key: key.ID(), Role: "lead", Scope: Org(i)})
		}
	}
	w.Link(grants)
	w.Founding = []*wire.Op{genesis, w.Sign(grants, w.Founders[0], w.Founders[1])}
	if rules < LatestRules {
		w.Raise = w.standardRaise().ID()
	}
	return w
}

// KeysPerReplica is how many keys the founders grant for each replica. It takes the next when one has forked too often.
const KeysPerReplica = 16

// Key is a replica's nth key.
func (w *World) Key(replica, n int) wire.Key { return wire.DeriveKey(w.Seed, "replica", replica, n) }

// Grant is the grant of a replica's nth key.
func (w *World) Grant(replica, n int) wire.Ref {
	return wire.Ref{Op: w.Founding[1].ID(), Place: uint64(n*len(w.Replicas) + replica)}
}

// Replica is the number of the replica that has this key, or -1.
func (w *World) Replica(key wire.ID) int {
	if replica, ok := w.owners[key]; ok {
		return replica
	}
	return -1
}

// ProofID is the id of the proof against a grant in the root.
func (w *World) ProofID(grant wire.Ref) wire.ID {
	proof := wire.NewProof(w.DB, "", grant, nil)
	w.Link(proof)
	return proof.ID()
}

// Partition is where a group's rows of a table are.
func (w *World) Partition(table uint64, org string) string {
	if w.Partitioned && slices.Contains([]uint64{Tasks, Assignments, GroupReceipts, Diary, Stock}, table) {
		return org
	}
	return ""
}

// Follows reports whether a replica follows a partition.
func (w *World) Follows(replica int, partition string) bool {
	return partition == "" || partition == Org(replica)
}

// Link makes a parent of every operation that op mentions, and fills in its depth and catalog.
func (w *World) Link(op *wire.Op) {
	op.Link()
	op.Depth, op.Catalog = w.History.Header(op.Parents)
}

// Sign makes author the author of op, signs it and returns it.
func (w *World) Sign(op *wire.Op, author wire.Key, cosigners ...wire.Key) *wire.Op {
	op.Author = author.ID()
	id := op.ID()
	w.History.Add(id, op)
	op.Signature = author.Sign(id)
	op.CoSignatures = nil
	for _, key := range cosigners {
		op.CoSignatures = append(op.CoSignatures, wire.CoSignature{Key: key.ID(), Signature: key.Sign(id)})
	}
	slices.SortFunc(op.CoSignatures, func(a, b wire.CoSignature) int { return wire.Compare(a.Key, b.Key) })
	return op
}
