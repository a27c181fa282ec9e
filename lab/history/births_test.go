package history

import (
	"encoding/hex"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/lab/flood"
)

func TestMadeUpWritesAreWhatAReplicaSignsForTheSameSQL(t *testing.T) {
	for _, schema := range []flood.Schema{flood.Plain, flood.Partitioned} {
		h, err := Get(t.Context(), t.TempDir(), Params{Ops: 6000, Seed: 7, Schema: schema})
		if err != nil {
			t.Fatal(err)
		}
		dir := t.TempDir()
		if err := h.CopyTo(dir); err != nil {
			t.Fatal(err)
		}
		traffic := flood.NewGenerator(rand.New(rand.NewPCG(1, 1)), h.Pools.Clone())
		traffic.Grow = true
		var writes []flood.Write
		for range 400 {
			writes = append(writes, traffic.Next())
		}
		writeKey(t, dir, h.Device(0))
		compareWithReplica(t, dir, h.Device(0), maps.Clone(h.Births()), writes)
	}
}

func TestAGroupsFirstRowsAreWhatAReplicaSignsForTheSameSQL(t *testing.T) {
	for schema, text := range schemaTexts {
		dir, key := t.TempDir(), signer(1, "author", founder)
		writeKey(t, dir, key)
		if _, err := tidewatch.Init(dir, text); err != nil {
			t.Fatal(err)
		}
		openGroup(t, dir, flood.GroupName(0))
		traffic := flood.NewGenerator(rand.New(rand.NewPCG(1, 1)), new(flood.Pools))
		traffic.Schema = schema
		compareWithReplica(t, dir, key, Births{}, traffic.Found(0))
	}
}

func openGroup(t *testing.T, dir, group string) {
	db, err := tidewatch.Open(dir, tidewatch.Options{Offline: true})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	if _, err := db.Grant(t.Context(), tidewatch.Grant{Key: op.GenerateSigner().Key(), Role: "steward", Scope: group}); err != nil {
		t.Fatal(err)
	}
}

func writeKey(t *testing.T, dir string, key *op.Signer) {
	seed := key.Seed()
	if err := os.WriteFile(filepath.Join(dir, "key"), []byte(hex.EncodeToString(seed[:])+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
}

// compareWithReplica has a replica run the writes. Each operation must keep its id when the made-up body replaces the real body.
func compareWithReplica(t *testing.T, dir string, key *op.Signer, births Births, writes []flood.Write) {
	ids := execute(t, dir, writes)
	s, err := openStore(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer s.close()
	for i, write := range writes {
		signed, err := s.log.Op(s.log.Find(ids[i]))
		if err != nil {
			t.Fatal(err)
		}
		own, madeUp := dotOf(key.Key(), signed.Depth), signed.Draft
		madeUp.Body = births.rows(write, own)
		if u, err := key.Prepare(madeUp); err != nil || u.ID() != signed.ID {
			t.Fatalf("write %d: the replica signed\n%+v\nand the lab made\n%+v (%v)", i, signed.Body, madeUp.Body, err)
		}
		births.note(write, signed.ID, own)
	}
}

func execute(t *testing.T, dir string, writes []flood.Write) (ids []op.ID) {
	db, err := tidewatch.Open(dir, tidewatch.Options{Offline: true, AcceptOldDisk: true})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	for _, write := range writes {
		var transaction tidewatch.Transaction
		for _, change := range write.Changes {
			sql, args := change.SQL()
			transaction.Statements = append(transaction.Statements, tidewatch.Statement{SQL: sql, Args: args})
		}
		result, err := db.Write(t.Context(), transaction)
		if err != nil || result.Op == nil {
			t.Fatalf("%v gave %+v, %v", transaction, result, err)
		}
		ids = append(ids, *result.Op)
		time.Sleep(time.Millisecond) // A second write to a row within a millisecond would have a lift.
	}
	return ids
}
