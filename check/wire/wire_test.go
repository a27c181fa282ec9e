package wire

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"testing"
)

type vector struct{ Name, Verdict, ID, Bytes string }

func vectors(t testing.TB) []vector {
	data, err := os.ReadFile("../../docs/vectors.json")
	if err != nil {
		t.Fatal(err)
	}
	var file struct{ Operations []vector }
	if err := json.Unmarshal(data, &file); err != nil || len(file.Operations) == 0 {
		t.Fatalf("no vectors: %v", err)
	}
	return file.Operations
}

// The published vectors agree with an implementation made from the prose.
func TestVectors(t *testing.T) {
	for _, v := range vectors(t) {
		if v.Verdict == "malformed" {
			continue
		}
		data, _ := hex.DecodeString(v.Bytes)
		op, err := Decode(data)
		if err != nil {
			t.Errorf("%s: %v", v.Name, err)
		} else if op.ID().String() != v.ID || op.WellSigned() != (v.Verdict == "good") {
			t.Errorf("%s: id %s, well signed %v; want %s, %s", v.Name, op.ID(), op.WellSigned(), v.ID, v.Verdict)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, v := range vectors(f) {
		data, _ := hex.DecodeString(v.Bytes)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		Import(data)
		if _, err := Decode(data); err != nil {
			return
		}
		if ops, err := Import(Export(ID{}, data)); err != nil || len(ops) != 1 {
			t.Fatalf("an export of it gave %d operations: %v", len(ops), err)
		}
	})
}
