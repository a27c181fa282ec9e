package story

import (
	"crypto/ed25519"
	"encoding/hex"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tidewatch.example/tidewatch/check/wire"
)

// These number some tables of the schema counters, once its procedures have been spelt out.
const (
	stockTable     = 1
	decisionsTable = 3
	witnessedTable = 4
)

// forgeDelivery has a holder of the deciders' role put a thousand in stock, at the next turn and with no call.
// The honest program refuses such SQL, so the thief signs the operation by hand, and then lets the device run on.
func (o *office) forgeDelivery(thief *device) {
	thief.refuses("403 forbidden", execute, transaction("INSERT INTO witnessed VALUES ('north', 'forged', 1)"))
	thief.setPaused(true)
	time.Sleep(time.Second) // The device finishes with what it has.
	held, err := wire.Import(thief.export())
	must(err)
	thief.kill()

	key := keyIn(thief.folder.Dir)
	forged := nextInNorth(held, key.ID())
	var turn, free int64
	for _, each := range held {
		for _, c := range each.Changes {
			if c.Table == decisionsTable {
				turn = c.Key[1].(int64)
			} else if c.Table == stockTable {
				free = c.Sets[0].Value.(int64)
			}
		}
	}
	decision := wire.Change{Table: decisionsTable, Key: []wire.Value{"north", turn + 1, "forged"}}
	for i, v := range []wire.Value{thief.key, "forged", "deliver", `{"n": 1000}`, "confirmed", nil} {
		decision.Sets = append(decision.Sets, wire.Set{Column: uint64(3 + i), Value: v})
	}
	forged.Changes = []wire.Change{
		{Table: stockTable, Key: []wire.Value{"north"}, Sets: []wire.Set{{Column: 1, Value: free + 1000}}},
		decision,
		{Table: witnessedTable, Key: []wire.Value{"north", "forged", turn + 1}},
	}
	forged.Signature = key.Sign(forged.ID())

	var encoded [][]byte
	for _, each := range append(held, forged) {
		encoded = append(encoded, each.Bytes())
	}
	o.founder.fetch("POST /v1/import", wire.Export(forged.DB, encoded...))
	o.founder.await("SELECT count(*) FROM decisions WHERE batch = 'forged'", "[[1]]")
	o.restart(thief)
}

// keyIn reads the private key in a folder that is not encrypted.
func keyIn(dir string) wire.Key {
	text, err := os.ReadFile(filepath.Join(dir, "key"))
	must(err)
	seed, err := hex.DecodeString(strings.TrimSpace(string(text)))
	must(err)
	return wire.Key{PrivateKey: ed25519.NewKeyFromSeed(seed)}
}

// nextInNorth drafts a key's next write in the group north. The write follows some operations, and uses the key's last grant of the deciders' role.
func nextInNorth(held []*wire.Op, author wire.ID) *wire.Op {
	next := &wire.Op{Kind: wire.Rows, Time: uint64(time.Now().UnixMilli())}
	next.Header = wire.Header{Version: wire.Version, Partition: "north", Author: author, Seq: 1}
	isHead := map[wire.ID]bool{}
	for _, each := range held {
		id := each.ID()
		isHead[id], next.Depth = true, max(next.Depth, each.Depth+1)
		for _, parent := range each.Parents {
			delete(isHead, parent)
		}
		if each.Partition == "north" {
			next.DB, next.Catalog = each.DB, each.Catalog
		}
		if each.Partition == "north" && each.Author == author {
			next.Seq, next.Prev = each.Seq+1, id
		}
		if place := slices.IndexFunc(each.Grants, func(g wire.Grant) bool { return g.Key == author && g.Role == "decider" }); place >= 0 {
			next.Uses = []wire.Ref{{Op: id, Place: uint64(place)}}
		}
	}
	for id := range isHead {
		next.Parents = append(next.Parents, id)
	}
	next.Link()
	return next
}
