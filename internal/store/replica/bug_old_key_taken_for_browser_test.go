package replica

import (
	"encoding/binary"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The first release took any seed for a key.
func TestBugAnyKeyOfTheFirstReleaseMayBeAFounders(t *testing.T) {
	knownbug.Expect(t, "old-key-taken-for-browser")
	for n := range uint32(8192) {
		var seed [32]byte
		binary.LittleEndian.PutUint32(seed[:], n)
		if err := checkNewFounders([]op.Key{op.NewSigner(seed).Key()}, op.Key{}); err != nil {
			t.Fatal(err)
		}
	}
}
