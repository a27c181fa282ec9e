package oplog

import "testing"

func TestOneBadBitDoesNotChangeALogsVersion(t *testing.T) {
	for _, magic := range knownMagics {
		for bit := range 8 * logHeader {
			damaged := headerOf(magic)
			damaged[bit/8] ^= 1 << (bit % 8)
			if got := magicOf(damaged); got != magic {
				t.Errorf("with bit %d flipped, a %q is taken for a %q", bit, magic, got)
			}
		}
	}
}
