package op

import (
	"bytes"

	"tidewatch.example/tidewatch/internal/core/codec"
)

// An Alias is an entry of a revocation's list, which means nothing. The first release filled such lists, and their operations keep their bytes.
type Alias [16]byte

// Compare orders aliases as byte strings.
func (a Alias) Compare(other Alias) int { return bytes.Compare(a[:], other[:]) }

func appendAliases(b []byte, aliases []Alias) []byte {
	b = codec.AppendInt(b, len(aliases))
	for _, alias := range aliases {
		b = append(b, alias[:]...)
	}
	return b
}

// readAliases reads an ascending list. What describes its count.
func readAliases(r *codec.Reader, most int, what string) (aliases []Alias) {
	for i := range r.Count(most, len(Alias{}), what) {
		var alias Alias
		r.Fill(alias[:])
		if i > 0 && aliases[i-1].Compare(alias) >= 0 {
			r.Failf("aliases out of order")
		}
		aliases = append(aliases, alias)
	}
	return aliases
}
