package receipt

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

var db = op.ID{7}

func newIssuer(name byte) *Issuer { return NewIssuer(op.NewSigner([32]byte{name})) }

func write(partition string, position int) Claim {
	return Claim{Generation: 1, Position: uint64(position), IsWrite: true, ID: op.ID{byte(position)}, Partition: partition}
}

func textOf(t *Token) string {
	text, _ := t.MarshalText()
	return string(text)
}

// sent is a token as a replica gets it from a client.
func sent(t *testing.T, token *Token) *Token {
	t.Helper()
	read := new(Token)
	if err := read.UnmarshalText([]byte(textOf(token))); err != nil {
		t.Fatal(err)
	}
	return read
}

func TestATokenOfSixHundredGroupsKeepsTheLatestWithinItsBound(t *testing.T) {
	for _, nameBytes := range []int{8, limit.NameBytes} {
		issuer, token := newIssuer(1), new(Token)
		for group := 1; group <= 600; group++ {
			issuer.Give(token, issuer.Seal(db, write(fmt.Sprintf("%0*d", nameBytes, group), group)))
			issuer.Give(token, issuer.Seal(db, Claim{Generation: 1, Position: uint64(group)}))
		}
		kept, err := issuer.Unchecked(sent(t, token), db)
		if err != nil || len(textOf(token)) > MostBytes || len(kept) < 10 {
			t.Fatalf("with names of %d bytes, %d bytes have %d receipts (%v)", nameBytes, len(textOf(token)), len(kept), err)
		}
		if last := kept[len(kept)-2:]; !last[0].IsWrite || last[0].Position != 600 || last[1].IsWrite || last[1].Position != 600 {
			t.Errorf("the token ends with %+v", last)
		}
	}
}

func TestNoAlteredTokenIsRead(t *testing.T) {
	issuer, token := newIssuer(1), new(Token)
	issuer.Give(token, issuer.Seal(db, write("north", 5)))
	text := textOf(token)
	altered := []string{"", text + "A", text + separator, strings.Repeat(text, 100)}
	for i := range text {
		altered = append(altered, text[:i]+string(text[i]^1)+text[i+1:])
		if i != len(version) {
			altered = append(altered, text[:i])
		}
	}
	for _, text := range altered {
		if err := token.UnmarshalText([]byte(text)); !errors.Is(err, ErrInvalid) || textOf(token) != version {
			t.Errorf("%q is read as %q (%v)", text, textOf(token), err)
		}
	}
}

func TestAnIssuerRefusesWhatItHasNotSealedAndThenForgetsThat(t *testing.T) {
	issuer, forger := newIssuer(1), newIssuer(2)
	changed := issuer.Seal(db, write("north", 5))
	changed.Generation++
	forger.name = issuer.name
	for name, r := range map[string]Receipt{
		"changed": changed, "forged": forger.Seal(db, write("north", 5)), "of another database": issuer.Seal(op.ID{8}, write("north", 5)),
	} {
		token := &Token{entries: []entry{{Receipt: r}, {Receipt: issuer.Seal(db, write("south", 6))}}}
		token = sent(t, token)
		if _, err := issuer.Unchecked(token, db); !errors.Is(err, ErrInvalid) {
			t.Errorf("a receipt that is %s gives %v", name, err)
		}
		if rest, err := issuer.Unchecked(token, db); err != nil || len(rest) != 1 || rest[0].Partition != "south" {
			t.Errorf("after a receipt that is %s, the token has %+v (%v)", name, rest, err)
		}
	}
}

func TestAReceiptIsReplacedOnlyOnceItIsCheckedAndOnlyByALaterOne(t *testing.T) {
	issuer, token := newIssuer(1), new(Token)
	first := issuer.Seal(db, write("north", 5))
	issuer.Give(token, first)
	token = sent(t, token)
	give := func(position int, want uint64) {
		t.Helper()
		if issuer.Give(token, issuer.Seal(db, write("north", position))); len(token.entries) != 1 || token.entries[0].Position != want {
			t.Errorf("given position %d, the token has %+v", position, token.entries)
		}
	}
	give(9, 5)
	issuer.NoteHeld(token, first)
	give(4, 5)
	give(9, 9)
}

func FuzzToken(f *testing.F) {
	issuer, token := newIssuer(1), new(Token)
	issuer.Give(token, issuer.Seal(db, write("north", 5)))
	f.Add(textOf(token))
	f.Fuzz(func(t *testing.T, text string) {
		if read := new(Token); read.UnmarshalText([]byte(text)) == nil && textOf(read) != text {
			t.Errorf("%q is read, and written as %q", text, textOf(read))
		}
	})
}
