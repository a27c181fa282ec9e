package liar

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"tidewatch.example/tidewatch/check/wire"
)

type deaf struct{}

func (deaf) react(*link, byte, wire.Reader) {}

// The fields of this Unwanted, if they were read as messages, would ask for a list.
func TestAnAddedMessageIsPassedOverWhole(t *testing.T) {
	const tagUnwanted = 132
	l := &link{behaviour: deaf{}, received: received{counts: map[byte]int{}}}
	frame := &wire.Reader{Rest: wire.Buffer{tagUnwanted}.Bytes([]byte{tagOpen})}
	l.handle(frame)
	if len(frame.Rest) > 0 {
		t.Errorf("the bytes %v are left to be read as messages", frame.Rest)
	}
}

// A message with no layout would have its fields read as further messages, and so fail a run by chance.
func TestEachMessageOfTheProtocolHasALayout(t *testing.T) {
	page, err := os.ReadFile("../../docs/protocol/sync.md")
	rows := regexp.MustCompile("(?m)^\\| (\\d+) \\| `(\\w+)` \\| (?:reader|sender|either) ").FindAllSubmatch(page, -1)
	if len(rows) < len(layouts) {
		t.Fatalf("the protocol lists %d messages, and the liar knows %d: %v", len(rows), len(layouts), err)
	}
	for _, row := range rows {
		tag, _ := strconv.Atoi(string(row[1]))
		if _, isKnown := layouts[byte(tag)]; !isKnown {
			t.Errorf("the liar has no layout for %s, with the tag %d", row[2], tag)
		}
	}
}
