package opfile

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
)

func sample(t testing.TB) []byte {
	s := op.NewSigner([32]byte{1})
	genesis, err := s.Sign(op.Draft{Seq: 1, Body: op.Genesis{Founders: []op.Key{s.Key()}, Threshold: 1, Schema: "s"}})
	if err != nil {
		t.Fatal(err)
	}
	db := genesis.Op().ID
	merge, err := s.Sign(op.Draft{DB: db, Seq: 2, Prev: db, Depth: 2, Uses: []op.GrantRef{{Op: db}}})
	if err != nil {
		t.Fatal(err)
	}
	var b bytes.Buffer
	w := NewWriter(&b, db)
	if err := errors.Join(w.Write(genesis.Op()), w.Write(merge.Op()), w.Close()); err != nil {
		t.Fatal(err)
	}
	return b.Bytes()
}

// rewrite reads a whole file and writes it again.
func rewrite(file []byte) ([]byte, error) {
	r := NewReader(bytes.NewReader(file))
	db, _ := r.DB() // Next reports the error too
	var b bytes.Buffer
	for w := NewWriter(&b, db); ; {
		o, err := r.Next()
		if errors.Is(err, io.EOF) {
			err = w.Close()
			return b.Bytes(), err
		}
		if err != nil {
			return nil, err
		}
		if err := w.Write(o); err != nil {
			return nil, err
		}
	}
}

func TestAnyChangeIsNoticed(t *testing.T) {
	file := sample(t)
	if again, err := rewrite(file); err != nil || !bytes.Equal(again, file) {
		t.Fatalf("the file does not survive a round trip: %v", err)
	}
	spoilt := [][]byte{slices.Concat(file, file)}
	for i := range file {
		spoilt = append(spoilt, file[:i])
		if inDB := i >= len(magic) && i < len(magic)+len(op.ID{}); !inDB {
			flipped := slices.Clone(file)
			flipped[i] ^= 1 << (i % 8)
			spoilt = append(spoilt, flipped)
		}
	}
	for _, b := range spoilt {
		if _, err := rewrite(b); !errors.Is(err, ErrMalformed) {
			t.Fatalf("reading %x: %v", b, err)
		}
	}
}

func FuzzReader(f *testing.F) {
	f.Add(sample(f))
	f.Fuzz(func(t *testing.T, file []byte) {
		if again, err := rewrite(file); err == nil && !bytes.Equal(again, file) {
			t.Fatalf("%x is rewritten as %x", file, again)
		}
	})
}
