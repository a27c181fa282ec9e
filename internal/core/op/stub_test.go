package op

import (
	"reflect"
	"slices"
	"testing"
)

func TestAStubRestoresOnlyItsOwnOperation(t *testing.T) {
	for _, body := range []Body{Merge{}, reusedKey} {
		whole := signed(body)
		v := Verified{must(SkimParts(whole.Header(), whole.Parents, whole.Rest()))}
		stub, header, gist, rest := v.Stub(), whole.Header(), v.AppendGist(nil), slices.Clone(whole.Rest())
		if got, err := stub.Restore(header, gist, rest); err != nil || !reflect.DeepEqual(got, v) {
			t.Errorf("restored %+v, %v; want %+v", got.op, err, v.op)
		}
		for _, part := range [][]byte{gist, rest, header.Prev[:], header.Author[:], header.Catalog[:]} {
			for i := range part {
				part[i] ^= 1
				if _, err := stub.Restore(header, gist, rest); err == nil {
					t.Errorf("a change to byte %d of %d was not noticed", i, len(part))
				}
				part[i] ^= 1
			}
		}
	}
}
