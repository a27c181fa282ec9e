package op

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"slices"
	"testing"
)

// This saves editing the file by hand. It is off because the test would then accept any change. Set it after a
// deliberate change, and read the diff. It has no gain to measure. See journal/small-switches.md.
var update = flag.Bool("update", false, "rewrite docs/vectors.json")

const vectorsFile = "../../../docs/vectors.json"

type vector struct {
	Name    string `json:"name"`
	Verdict string `json:"verdict"`
	ID      string `json:"id,omitempty"`
	Bytes   string `json:"bytes"`
}

func verdict(b []byte) string {
	o, err := Parse(b)
	if err == nil {
		_, err = Verify(o)
	}
	switch {
	case errors.Is(err, ErrMalformed):
		return "malformed"
	case errors.Is(err, ErrSignature):
		return "bad signature"
	case err != nil:
		return err.Error()
	}
	return "good"
}

// TestVectors holds the code to the published vectors. Vectors are only ever
// added to them.
func TestVectors(t *testing.T) {
	var vectors []vector
	add := func(want string, samples []sample) {
		for _, s := range samples {
			if got := verdict(s.bytes); got != want {
				t.Errorf("%s: %s, want %s", s.name, got, want)
			}
			v := vector{Name: s.name, Verdict: want, Bytes: hex.EncodeToString(s.bytes)}
			if o, err := Parse(s.bytes); err == nil {
				v.ID = o.ID.String()
			}
			vectors = append(vectors, v)
		}
	}
	add("good", slices.Concat(goodSamples(), oddSamples()))
	add("bad signature", badlySignedSamples())
	add("malformed", malformedSamples())
	add("good", []sample{{"ties and partings", signed(bonded).Encode()}})
	add("malformed", malformedBonds())
	add("good", []sample{{"a grant with a base", signed(toppedUp).Encode()}})
	add("malformed", malformedBases())
	add("good", []sample{{"a grant with an identity", signed(inherited).Encode()}})
	add("malformed", malformedHeirs())
	want := append(must(json.MarshalIndent(map[string]any{"operations": vectors}, "", "  ")), '\n')
	if *update {
		if err := os.WriteFile(vectorsFile, want, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(bytes.ReplaceAll(must(os.ReadFile(vectorsFile)), []byte("\r"), nil), want) {
		t.Errorf("%s differs; if that is meant, run this test with -update", vectorsFile)
	}
}
