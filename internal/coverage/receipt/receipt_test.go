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

// isLater takes each write to descend from those at earlier positions.
func isLater(later, earlier Receipt) bool { return later.Position > earlier.Position }

func isTrue(Receipt) bool { return true }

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
			hasAll := issuer.GiveWrite(token, issuer.Seal(db, write(fmt.Sprintf("%0*d", nameBytes, group), group)), isLater)
			issuer.GiveLog(token, issuer.Seal(db, Claim{Generation: 1, Position: uint64(group)}), isTrue)
			if hasAll != (len(token.entries) == group+1) {
				t.Fatalf("after %d groups the token has %d receipts, and it is %t that it has all", group, len(token.entries), hasAll)
			}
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
	issuer.GiveWrite(token, issuer.Seal(db, write("north", 5)), isLater)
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
		token := new(Token)
		issuer.GiveWrite(token, r, isLater)
		issuer.GiveWrite(token, issuer.Seal(db, write("south", 6)), isLater)
		token = sent(t, token)
		for _, isTold := range []bool{false, true} { // The receipt stays while the client is given another answer.
			ctx, end := Begin(NewContext(t.Context(), token))
			_, endInner := Begin(ctx)
			_, err := issuer.Unchecked(token, db)
			if endInner(err); !errors.Is(err, ErrInvalid) {
				t.Errorf("a receipt that is %s gives %v", name, err)
			}
			if !isTold {
				err = nil
			}
			end(err)
		}
		if rest, err := issuer.Unchecked(token, db); err != nil || len(rest) != 1 || rest[0].Partition != "south" {
			t.Errorf("after a receipt that is %s, the token has %+v (%v)", name, rest, err)
		}
	}
}

func TestAWriteGivesWayOnlyToItsDescendant(t *testing.T) {
	issuer, token := newIssuer(1), new(Token)
	give := func(position int, covers func(later, earlier Receipt) bool, want string) {
		t.Helper()
		token = sent(t, token)
		issuer.GiveWrite(token, issuer.Seal(db, write("north", position)), covers)
		var positions []uint64
		for _, e := range token.entries {
			positions = append(positions, e.Position)
		}
		if fmt.Sprint(positions) != want {
			t.Errorf("given position %d, the token has %v, want %s", position, positions, want)
		}
	}
	give(5, isLater, "[5]")
	give(4, isLater, "[5]")
	give(5, isLater, "[5]")
	give(8, func(_, _ Receipt) bool { return false }, "[5 8]")
	give(9, isLater, "[9]")
}

func TestALogsReceiptStaysWhileItMayShowARollback(t *testing.T) {
	issuer := newIssuer(1)
	for _, c := range []struct {
		next                   Claim
		isBorneOut, isReplaced bool
	}{
		{Claim{Generation: 1, Position: 9}, true, true},
		{Claim{Generation: 1, Position: 9}, false, false},
		{Claim{Generation: 1, Position: 4}, true, false},
		{Claim{Generation: 0, Position: 9}, true, false},
		{Claim{Generation: 2, Position: 4}, false, true},
	} {
		token := new(Token)
		issuer.GiveLog(token, issuer.Seal(db, Claim{Generation: 1, Position: 5}), isTrue)
		token = sent(t, token)
		issuer.GiveLog(token, issuer.Seal(db, c.next), func(Receipt) bool { return c.isBorneOut })
		if len(token.entries) != 1 || (token.entries[0].Claim == c.next) != c.isReplaced {
			t.Errorf("%+v leaves %+v", c, token.entries)
		}
	}
}

func TestNoReadPushesOutAWrite(t *testing.T) {
	token := new(Token)
	for group := 1; newIssuer(1).GiveWrite(token, newIssuer(1).Seal(db, write(fmt.Sprint(group), group)), isLater); group++ {
	}
	writes := token.bytes(isWrite)
	for replica := range byte(60) {
		issuer := newIssuer(replica)
		r := issuer.Seal(db, Claim{Generation: 1 << 59, Position: 1<<32 - 1})
		issuer.GiveLog(token, r, isTrue)
		if token = sent(t, token); token.bytes(isWrite) != writes || token.entries[len(token.entries)-1].Receipt != r {
			t.Fatalf("after a read at replica %d the token is %s", replica, textOf(token))
		}
	}
}

func FuzzToken(f *testing.F) {
	issuer, token := newIssuer(1), new(Token)
	issuer.GiveWrite(token, issuer.Seal(db, write("north", 5)), isLater)
	f.Add(textOf(token))
	f.Fuzz(func(t *testing.T, text string) {
		if read := new(Token); read.UnmarshalText([]byte(text)) == nil && textOf(read) != text {
			t.Errorf("%q is read, and written as %q", text, textOf(read))
		}
	})
}
