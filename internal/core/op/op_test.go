package op

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
)

func repeated(b byte) [32]byte { return [32]byte(bytes.Repeat([]byte{b}, 32)) }

var (
	alice, bob, carol = NewSigner(repeated(1)), NewSigner(repeated(2)), NewSigner(repeated(3))
	catalog           = repeated(0xca)
	db, early, late   = ID(repeated(0xdb)), ID(repeated(0x11)), ID(repeated(0xee))
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func draft(body Body) Draft {
	return Draft{DB: db, Seq: 300, Prev: late, Depth: 500, Catalog: catalog, Time: 1000, Uses: []GrantRef{{early, 5}}, Body: body}
}

func signed(body Body) *Op { return must(alice.Sign(draft(body))).Op() }

var everyValue = Rows{
	{Table: 2, Verb: Insert, Lift: 7, Key: []Value{Text("né"), Int(-2)}, Sets: []Set{
		{Column: 2, Value: Real(1.5)},
		{Column: 3, Add: true, Value: Int(64)},
		{Column: 4},
		{Column: 5, Value: Blob([]byte{0, 0xff})},
		{Column: 64, Value: Text(late.String())},
	}},
	{Table: 32, Verb: Delete, Key: []Value{Text("")}, Sets: []Set{}},
}

var reusedKey = Rows{
	{Verb: Insert, Key: []Value{Text("")}, Sets: []Set{}, Entry: Replace, Ends: MakeSeen(Dot{Anyone, 1})},
	{
		Table: 1, Verb: Insert, Key: []Value{Text("")}, Sets: []Set{}, Entry: Again, Ends: MakeSeen(Dot{7, 300}, Dot{5, 0}),
		Cause: Cause{{{Op: late}, {Op: early, Cancelled: true}}, {{Op: late, Cancelled: true}}, {}}, References: []Seen{"", MakeSeen(Dot{7, 2})},
	},
}

var movedRows = Rows{
	{Verb: Insert, Key: []Value{Text("")}, Sets: []Set{}, Source: 0x0102030405060708},
	{Verb: Insert, Key: []Value{Text("")}, Sets: []Set{}, Entry: Replace, Ends: MakeSeen(Dot{Anyone, 1}), Source: 1},
}

var anchored = Rows{
	{Verb: Delete, Lift: 3, Key: []Value{Text("")}, Sets: []Set{}, Anchors: []Anchor{{Time: 5000, Op: early, To: 5000}, {Time: 6000, Op: late, To: limit.Time}}},
}

// forks is some of alice's headers in the group north, all with one prev.
func forks(seq uint32, count int) (headers []SignedHeader) {
	for i := range count {
		d := draft(Merge{})
		d.Partition, d.Seq, d.Prev, d.Time = "north", seq, ID{byte(seq - 1)}, int64(i)
		headers = append(headers, must(alice.Sign(d)).Op().SignedHeader())
	}
	return headers
}

func proof(evidence ...SignedHeader) *Op {
	return must(NewProof(GrantRef{early, 5}, Header{DB: db, Depth: 7, Catalog: catalog}, evidence))
}

// withEvidence is a proof's bytes with other evidence, in the order given.
func withEvidence(evidence ...SignedHeader) []byte {
	good := proof(forks(1, 5)...)
	b := good.Encode()
	return appendEvidence(b[:len(b)-len(appendEvidence(nil, good.Evidence))], evidence)
}

func byID(headers []SignedHeader) []SignedHeader {
	return slices.SortedFunc(slices.Values(headers), func(a, b SignedHeader) int { return a.ID().Compare(b.ID()) })
}

func malformedProofs() []sample {
	altered := func(alter func(*SignedHeader)) []byte {
		headers := forks(1, 5)
		alter(&headers[0])
		return withEvidence(byID(headers)...)
	}
	otherAuthor := proof(forks(1, 5)...).Encode()
	otherAuthor[1+len(db)+len("\x05north")]++
	four := byID(forks(1, 4))
	backwards := byID(forks(1, 5))
	slices.Reverse(backwards)
	must(Parse(altered(func(*SignedHeader) {})))
	return []sample{
		{"a proof with four branches", withEvidence(four...)},
		{"a proof whose six headers show four branches", withEvidence(byID(slices.Concat(forks(1, 2), forks(2, 2), forks(3, 2)))...)},
		{"a proof with nine headers", withEvidence(byID(forks(1, 9))...)},
		{"a proof with a header twice", withEvidence(append(four, four[3])...)},
		{"a proof with headers out of order", withEvidence(backwards...)},
		{"a proof with another key's header", altered(func(s *SignedHeader) { s.Author = bob.Key() })},
		{"a proof with another partition's header", altered(func(s *SignedHeader) { s.Partition = "" })},
		{"a proof with another database's header", altered(func(s *SignedHeader) { s.DB = early })},
		{"a proof with the wrong author", otherAuthor},
	}
}

func TestAProofHasOneIDWhateverItsEvidence(t *testing.T) {
	one, other := proof(forks(1, 5)...), proof(forks(2, 6)...)
	grant := GrantRef{early, 5}.ID()
	if one.ID != other.ID || one.Author != sha256.Sum256([]byte("tidewatch proof\x00"+raw(grant))) || one.Depth != 8 {
		t.Errorf("got %+v and %+v", one.Header(), other.Header())
	}
}

// A sample is an operation's bytes, and what they are there to show.
type sample struct {
	name  string
	bytes []byte
}

func goodSamples() []sample {
	genesis := must(alice.Sign(Draft{Seq: 1, Body: Genesis{
		Rules: 1, Nonce: [16]byte{9}, Founders: []Key{alice.Key(), bob.Key(), carol.Key()}, Threshold: 2, Schema: "CREATE TABLE t (id INT PRIMARY KEY)",
	}}))
	extremes := Rows{{Table: limit.Tables - 1, Verb: Update, Lift: limit.Time - 1000, Key: []Value{Int(math.MinInt64), Int(math.MaxInt64)},
		Sets: []Set{{Column: limit.Columns - 1, Value: Text(strings.ToUpper(late.String()))}}}}
	marks := []Mark{{"south", bob.Key(), 1, early}, {"north", bob.Key(), 200, late}}
	inGroup := draft(Merge{})
	inGroup.Partition = "north"
	listing := inGroup
	listing.Body = Revocation{Grants: []GrantRef{{early, 0}}, Aliases: []Alias{{1}}}
	traced := draft(everyValue)
	traced.Follows = early.Trace()
	adopting := draft(Merge{})
	adopting.Adopts = true
	receipted := traced
	receipted.Receipt = Receipt{alice.TagOf("once"), 300}
	return []sample{
		{"a genesis", genesis.Op().Encode()},
		{"the same genesis with two co-signatures", must(bob.Cosign(must(carol.Cosign(genesis)))).Op().Encode()},
		{"a merge", signed(Merge{}).Encode()},
		{"an insert with every type of value, and a delete", signed(everyValue).Encode()},
		{"an update at the limits, with uppercase hex left unpacked", signed(extremes).Encode()},
		{"inserts with entries, a cause and references", signed(reusedKey).Encode()},
		{"inserts with sources", signed(movedRows).Encode()},
		{"two grants", signed(Grants{{Key: bob.Key(), Role: "lead", Scope: "north"}, {Key: carol.Key(), Role: "steward", Scope: "*"}}).Encode()},
		{"a revocation", signed(Revocation{Grants: []GrantRef{{early, 0}, {early, 1}, {late, 0}}, Cut: []ID{repeated(0x22), late}}).Encode()},
		{"a revocation that keeps nothing", signed(Revocation{Grants: []GrantRef{{early, 0}}}).Encode()},
		{"a withdrawal", signed(Withdrawal{repeated(0x22)}).Encode()},
		{"a schema change", signed(Schema{Text: "ALTER TABLE t ADD n COUNTER"}).Encode()},
		{"a raise with marks", signed(Schema{Text: "RULES 2", Marks: marks}).Encode()},
		{"a revocation that keeps notices", signed(Revocation{Grants: []GrantRef{{early, 0}}, Aliases: []Alias{{2}, {1}}}).Encode()},
		{"a revocation with marks", signed(Revocation{Grants: []GrantRef{{early, 0}}, Marks: marks}).Encode()},
		{"a revocation in a group with a list", must(alice.Sign(listing)).Op().Encode()},
		{"a merge in a group", must(alice.Sign(inGroup)).Op().Encode()},
		{"row changes with a trace", must(alice.Sign(traced)).Op().Encode()},
		{"a proof with five first operations", proof(forks(1, 5)...).Encode()},
		{"a proof with four forks of two", proof(slices.Concat(forks(1, 2), forks(2, 2), forks(3, 2), forks(4, 2))...).Encode()},
		{"a delete with two anchors", signed(anchored).Encode()},
		{"a merge that adopts its prev", must(alice.Sign(adopting)).Op().Encode()},
		{"row changes with a trace and a receipt", must(alice.Sign(receipted)).Op().Encode()},
		{"changes that name lives", signed(namedLives).Encode()},
		{"a counter that is saved back, and a settlement", signed(settling).Encode()},
		{"a delete with anchors on authors", signed(anchoredOnAuthors).Encode()},
		{"a schema change with row changes", signed(Schema{Text: "ALTER TABLE t ADD n;\nTHEN;\nDROP TABLE u", Rows: everyValue}).Encode()},
	}
}

// byHand spells an operation as docs/protocol/operations.md does, without the encoder.
// Its zero fields are those of draft.
type byHand struct {
	version, db, partition, seq, prevID, depth, catalog string
	parents, prev, time, uses, body, cosigs             string
}

func (h byHand) bytes() []byte {
	b, _ := h.spell()
	return b
}

func (h byHand) spell() ([]byte, ID) {
	or := func(s, usual string) string {
		if s == "" {
			return usual
		}
		return strings.TrimPrefix(s, "none")
	}
	seed := repeated(1)
	key := ed25519.NewKeyFromSeed(seed[:])
	header := or(h.version, "\x04") + or(h.db, raw(db)) + or(h.partition, "\x00") + string(key[32:]) + or(h.seq, "\xac\x02") +
		or(h.prevID, raw(late)) + or(h.depth, "\xf4\x03") + or(h.catalog, raw(catalog))
	parents := or(h.parents, "\x02"+raw(early)+raw(late))
	signed := or(h.prev, "\x01") + or(h.time, "\xe8\x07") + or(h.uses, "\x01\x00\x05") + or(h.body, "\x00")
	hash := func(s string) string { return raw(sha256.Sum256([]byte(s))) }
	id := hash(header + hash(hash(parents[1:])+signed))
	signature := ed25519.Sign(key, []byte("tidewatch op\x00"+id))
	return []byte(header + parents + signed + string(signature) + or(h.cosigs, "\x00")), ID([]byte(id))
}

func raw(b [32]byte) string { return string(b[:]) }

func TestEncodingIsAsDocumented(t *testing.T) {
	want, id := byHand{body: "\x01\x02" +
		"\x10\x07" + "\x02\x1bné\x01\x03" + "\x05" +
		"\x04\x02\x00\x00\x00\x00\x00\x00\xf8\x3f" + "\x07\x01\x80\x01" + "\x08\x00" + "\x0a\x14\x00\xff" + "\x80\x01\x05" + raw(late) +
		"\x82\x02\x00" + "\x01\x03" + "\x00"}.spell()
	if got := signed(everyValue).Encode(); !bytes.Equal(got, want) {
		t.Errorf("\n got %x\nwant %x", got, want)
	}
	o := must(Parse(want))
	if !reflect.DeepEqual(o.Body, everyValue) || o.Prev != late || o.ID != id {
		t.Errorf("parsed as %+v", o)
	}
}

// dot is one by hand, with a small tag and depth.
func dot(tag, depth byte) string { return string([]byte{7: tag, 11: depth}) }

// withCause is an insert of a key that had been used, with the encoding of a cause.
func withCause(cause string) byHand {
	return byHand{body: "\x01\x01\x04\x00\x01\x01" + dot(1, 1) + cause + "\x00\x01\x03\x00"}
}

func TestEntriesAndReferencesAreEncodedAsDocumented(t *testing.T) {
	want := byHand{body: "\x01\x02" +
		"\x04\x00" + "\x02\x01" + dot(0, 1) + "\x00" + "\x01\x03\x00" +
		"\x0c\x00" + "\x01\x02" + dot(5, 0) + dot(7, 0)[:10] + "\x01\x2c" +
		"\x03" + "\x02\x00" + string(late[:]) + "\x03" + string(early[:]) + "\x01\x01" + "\x00" +
		"\x02\x00\x01" + dot(7, 2) + "\x01\x03\x00"}.bytes()
	if got := signed(reusedKey).Encode(); !bytes.Equal(got, want) {
		t.Errorf("\n got %x\nwant %x", got, want)
	}
	if o := must(Parse(want)); !reflect.DeepEqual(o.Body, reusedKey) {
		t.Errorf("parsed as %+v", o.Body)
	}
}

func malformedSamples() []sample {
	keyed := func(value string) byHand { return byHand{body: "\x01\x01\x02\x00\x01" + value + "\x00"} }
	cosig := func(k Key) string { return raw(k) + strings.Repeat("s", 64) }
	low, high := Key{1}, Key{2}
	genesis := func(founders string) byHand {
		return byHand{db: raw(ID{}), seq: "\x01", prevID: raw(ID{}), depth: "\x01", catalog: raw(ID{}),
			parents: "\x00", prev: "none", uses: "\x00", body: "\x06\x01" + strings.Repeat("n", 16) + founders + "\x01;"}
	}
	inDatabase := genesis("\x01" + raw(low) + "\x01")
	deep, withCatalog, noRules := inDatabase, inDatabase, inDatabase
	inDatabase.db, deep.depth, withCatalog.catalog = "", "", ""
	noRules.body = "\x06\x00" + noRules.body[2:]
	mark := func(partition, seq string) string { return partition + raw(low) + seq + raw(early) }
	marked := func(partition string, marks ...string) byHand {
		return byHand{partition: partition, body: "\x05\x01;" + string(rune(len(marks))) + strings.Join(marks, "") + "\x00"}
	}
	samples := malformedProofs()
	for _, s := range []struct {
		name string
		byHand
	}{
		{"version 1", byHand{version: "\x01"}},
		{"version 2", byHand{version: "\x02"}},
		{"version 3", byHand{version: "\x03"}},
		{"version 5", byHand{version: "\x05"}},
		{"the partition *", byHand{partition: "\x01*"}},
		{"a partition that is not UTF-8", byHand{partition: "\x01\xff"}},
		{"a partition of 129 bytes", byHand{partition: "\x81\x01" + strings.Repeat("p", 129)}},
		{"a receipt of zeros", byHand{body: "\x20" + strings.Repeat("\x00", 9)}},
		{"a trace of zeros", byHand{body: "\x80" + strings.Repeat("\x00", 16)}},
		{"depth 0", byHand{depth: "\x00"}},
		{"a header with another prev than the rest", byHand{prevID: raw(early)}},
		{"a first operation with a prev", byHand{seq: "\x01", prev: "none"}},
		{"a mark in the root", marked("", mark("\x00", "\x01"))},
		{"a mark with seq 0", marked("", mark("\x01n", "\x00"))},
		{"an operation spared twice", byHand{body: "\x05\x01;\x00\x02" + strings.Repeat("x", 64)}},
		{"marks out of order", marked("", mark("\x01n", "\x02"), mark("\x01n", "\x01"))},
		{"marks outside the root", marked("\x01n", mark("\x01n", "\x01"))},
		{"a genesis of depth 500", deep},
		{"a genesis with a catalog", withCatalog},
		{"a genesis with rules number 0", noRules},
		{"no database", byHand{db: raw(ID{})}},
		{"seq 0", byHand{seq: "\x00", prev: "none"}},
		{"seq 2^32", byHand{seq: "\x80\x80\x80\x80\x10"}},
		{"a padded number", byHand{time: "\xe8\x87\x00"}},
		{"time 2^63", byHand{time: strings.Repeat("\x80", 9) + "\x01"}},
		{"parents out of order", byHand{parents: "\x02" + raw(late) + raw(early)}},
		{"a parent twice", byHand{parents: "\x02" + raw(late) + raw(late)}},
		{"a prev that is no parent", byHand{prev: "\x02"}},
		{"no grant used", byHand{uses: "\x00"}},
		{"a grant used twice", byHand{uses: "\x02\x00\x05\x00\x05"}},
		{"an unknown kind", byHand{body: "\x08"}},
		{"no changes", byHand{body: "\x01\x00"}},
		{"verb 3", byHand{body: "\x01\x01\x03\x00\x01\x03\x00"}},
		{"an update of nothing", byHand{body: "\x01\x01\x01\x00\x01\x03\x00"}},
		{"a delete that sets a column", byHand{body: "\x01\x01\x02\x00\x01\x03\x01\x02\x00"}},
		{"a column set twice", byHand{body: "\x01\x01\x01\x00\x01\x03\x02\x02\x00\x03\x00"}},
		{"a change with no key", byHand{body: "\x01\x01\x00\x00\x00\x01\x02\x00"}},
		{"a lift beyond the greatest time", byHand{body: "\x01\x01\x02" + strings.Repeat("\xff", 8) + "\x7f\x01\x03\x00"}},
		{"an empty list of anchors", byHand{body: "\x01\x01\x02" + strings.Repeat("\x80", 9) + "\x01\x00\x01\x03\x00"}},
		{"an anchor beyond the greatest time", byHand{
			body: "\x01\x01\x02" + strings.Repeat("\x80", 9) + "\x01\x01\x01" + string(early[:]) + strings.Repeat("\xff", 8) + "\x7f\x01\x03\x00",
		}},
		{"extra fields that are all empty", byHand{body: "\x01\x01\x06\x00\x00\x00\x01\x03\x00"}},
		{"references that end with an empty one", byHand{body: "\x01\x01\x04\x00\x01\x00\x02\x01" + dot(1, 1) + "\x00\x01\x03\x00"}},
		{"an update with an entry", byHand{body: "\x01\x01\x05\x00\x01\x00\x00\x01\x03\x01\x02\x00"}},
		{"a delete with a cause", byHand{body: "\x01\x01\x06\x00\x01\x01" + dot(1, 1) + "\x01\x00\x00\x01\x03\x00"}},
		{"an update with a source", byHand{body: "\x01\x01\x05\x00\x04" + "12345678" + "\x00\x01\x03\x01\x02\x00"}},
		{"a source of 0", byHand{body: "\x01\x01\x04\x00\x05" + "\x00\x00\x00\x00\x00\x00\x00\x00" + "\x00\x00\x01\x03\x00"}},
		{"an unknown entry", byHand{body: "\x01\x01\x04\x00\x03\x00\x00\x01\x03\x00"}},
		{"dots out of order", byHand{body: "\x01\x01\x04\x00\x02\x02" + dot(2, 1) + dot(1, 1) + "\x00\x01\x03\x00"}},
		{"a dot twice", byHand{body: "\x01\x01\x04\x00\x02\x02" + dot(1, 1) + dot(1, 1) + "\x00\x01\x03\x00"}},
		{"a cause with no alternatives", withCause("\x00")},
		{"a term that skips a number", withCause("\x01\x01\x02" + string(early[:]))},
		{"a cause that spells an id twice", withCause("\x01\x02\x00" + string(early[:]) + "\x02" + string(early[:]))},
		{"a cause with 17 alternatives", withCause("\x11" + strings.Repeat("\x00", 17))},
		{"an alternative with 257 terms", withCause("\x01\x81\x02\x00" + string(early[:]) + strings.Repeat("\x00", 256))},
		{"negative zero", keyed("\x02\x00\x00\x00\x00\x00\x00\x00\x80")},
		{"infinity", keyed("\x02\x00\x00\x00\x00\x00\x00\xf0\x7f")},
		{"not a number", keyed("\x02\x01\x00\x00\x00\x00\x00\xf8\x7f")},
		{"text that is not UTF-8", keyed("\x0b\xff")},
		{"text with a NUL", keyed("\x0b\x00")},
		{"64 hex digits left unpacked", keyed("\x83\x04" + late.String())},
		{"a NULL with a length", keyed("\x08")},
		{"an unknown type", keyed("\x06")},
		{"a grant with no scope", byHand{body: "\x02\x01" + raw(low) + "\x01r\x00"}},
		{"a revocation of nothing", byHand{body: "\x03\x00\x00\x00\x00"}},
		{"a cut out of order", byHand{body: "\x03\x01\x00\x00\x02\x01\x00\x00\x00"}},
		{"a notice that is kept twice", byHand{body: "\x03\x01\x00\x00\x00\x00\x02" + strings.Repeat("n", 32)}},
		{"an empty schema change", byHand{body: "\x05\x00\x00"}},
		{"a genesis inside a database", inDatabase},
		{"founders out of order", genesis("\x02" + raw(high) + raw(low) + "\x01")},
		{"a threshold of 0", genesis("\x01" + raw(low) + "\x00")},
		{"a threshold above the founders", genesis("\x01" + raw(low) + "\x02")},
		{"the author as co-signer", byHand{cosigs: "\x01" + cosig(alice.Key())}},
		{"a co-signer twice", byHand{cosigs: "\x02" + cosig(low) + cosig(low)}},
		{"a trailing byte", byHand{cosigs: "\x00\x00"}},
		{"an empty list of lives", updateWith("\x08\x00")},
		{"lives out of order", updateWith("\x08\x04" + name(2) + name(1))},
		{"a life twice", updateWith("\x08\x04" + name(1) + name(1))},
		{"129 lives", updateWith("\x08\x82\x02" + names(129))},
		{"a change that names its own place", updateWith("\x08\x01\x00")},
		{"lives in an insert that is no REPLACE", byHand{body: "\x01\x01\x04\x00\x08\x02" + name(1) + "\x00\x01\x03\x00"}},
		{"lives in a delete", byHand{body: "\x01\x01\x06\x00\x08\x02" + name(1) + "\x00\x01\x03\x00"}},
		{"an empty list of saved counters", updateWith("\x10\x00")},
		{"a saved counter that is NULL", updateWith("\x10\x01\x04\x00")},
		{"an anchor on the author 0", byHand{body: "\x01\x01\x02" + top(0) + "\x01" + top(5) + name(0) + "\x01\x03\x00"}},
		{"a settlement of 0", updateWith("\x20" + name(0))},
		{"a delete that settles", byHand{body: "\x01\x01\x06\x00\x20" + name(9) + "\x00\x01\x03\x00"}},
		{"a schema change with an empty list of row changes", byHand{body: "\x05\x00\x00\x01;\x00\x00"}},
	} {
		samples = append(samples, sample{s.name, s.bytes()})
	}
	// The helpers must be sound, or the samples would fail for another reason.
	must(Parse(marked("", mark("\x01n", "\x01"), mark("\x01n", "\x02")).bytes()))
	must(Parse(marked("\x01n").bytes()))
	must(Parse(keyed("\x0bk").bytes()))
	must(Parse(genesis("\x01" + raw(low) + "\x01").bytes()))
	must(Parse(byHand{cosigs: "\x02" + cosig(low) + cosig(high)}.bytes()))
	return samples
}

func TestEveryTruncationIsMalformed(t *testing.T) {
	for _, s := range goodSamples() {
		for n := range s.bytes {
			if _, err := Parse(s.bytes[:n]); !errors.Is(err, ErrMalformed) {
				t.Fatalf("%s, cut to %d bytes: %v", s.name, n, err)
			}
		}
	}
}

func TestEveryByteIsProtected(t *testing.T) {
	for _, s := range slices.Concat(goodSamples()[1:4], goodSamples()[11:]) {
		for at := range s.bytes {
			b := bytes.Clone(s.bytes)
			b[at] ^= 1 << (at % 8)
			if verdict(b) == "good" && !changesAProofsPlace(s.bytes, b) {
				t.Errorf("%s is still good with byte %d changed", s.name, at)
			}
		}
	}
}

// changesAProofsPlace reports whether two proofs differ in their ids. Nobody signs a
// proof's own depth and catalog, so it is validation that refuses wrong ones.
func changesAProofsPlace(before, after []byte) bool {
	a, b := must(Parse(before)), must(Parse(after))
	return a.Body.Kind() == KindProof && a.ID != b.ID
}

func TestSignSortsAndNamesParents(t *testing.T) {
	d := draft(Revocation{Grants: []GrantRef{{ID{3}, 1}, {ID{3}, 0}, {ID{3}, 1}}, Cut: []ID{{2}, {1}}})
	d.Parents = []ID{late, {4}}
	o := must(alice.Sign(d)).Op()
	if !slices.Equal(o.Parents, []ID{{1}, {2}, {3}, {4}, early, late}) ||
		!reflect.DeepEqual(o.Body, Revocation{[]GrantRef{{ID{3}, 0}, {ID{3}, 1}}, []ID{{1}, {2}}, nil, nil}) || d.Parents[0] != late {
		t.Errorf("got %+v", o.Draft)
	}
}

func TestSignRefusesWhatPeersWould(t *testing.T) {
	deleting := func(key ...Value) Change { return Change{Verb: Delete, Key: key} }
	big := Blob(make([]byte, limit.ValueBytes))
	must(alice.Sign(draft(Rows{deleting(big)})))
	must(alice.Sign(draft(slices.Repeat(Rows{deleting(Int(1))}, limit.Changes))))
	for name, test := range map[string]struct {
		body Body
		want error
	}{
		"too many bytes":   {Rows{deleting(big, big)}, ErrTooLarge},
		"too many changes": {slices.Repeat(Rows{deleting(Int(1))}, limit.Changes+1), ErrTooLarge},
		"a long value":     {Rows{deleting(Text(strings.Repeat("x", limit.ValueBytes+1)))}, ErrMalformed},
		"infinity":         {Rows{deleting(Real(math.Inf(1)))}, ErrMalformed},
		"a long role":      {Grants{{Key: bob.Key(), Role: strings.Repeat("r", limit.NameBytes+1), Scope: "*"}}, ErrMalformed},
	} {
		if _, err := alice.Sign(draft(test.body)); !errors.Is(err, test.want) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestCosigningKeepsTheID(t *testing.T) {
	v := must(alice.Sign(draft(Merge{})))
	both := must(bob.Cosign(v))
	if both.Op().ID != v.Op().ID || len(both.Op().Cosigs) != 1 || len(v.Op().Cosigs) != 0 {
		t.Errorf("got %+v", both.Op())
	}
	for _, s := range []*Signer{alice, bob} {
		if _, err := s.Cosign(both); err == nil {
			t.Error("signed twice")
		}
	}
}

// joinRows decodes what SplitRows gives.
func joinRows(seq uint32, rest []byte) (time int64, rows Rows) {
	time, changes, _ := SplitRows(seq, rest)
	for _, raw := range changes {
		c := raw.withoutValues()
		c.Sets = slices.Collect(raw.Sets.All())
		for r := codec.NewReader(raw.Key); r.Len() > 0 && r.Err() == nil; {
			c.Key = append(c.Key, ReadValue(&r))
		}
		rows = append(rows, c)
	}
	return time, rows
}

// FuzzParse holds that an operation has one encoding: accepted bytes are what
// its parsed fields encode to, by every route.
func FuzzParse(f *testing.F) {
	for _, s := range slices.Concat(goodSamples(), malformedSamples()) {
		f.Add(s.bytes)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		_, _, _ = ReadRows(1, input)
		_, _ = joinRows(1, input)
		o, err := Parse(input)
		if err != nil {
			if !errors.Is(err, ErrMalformed) && !errors.Is(err, ErrTooLarge) {
				t.Fatalf("an unmarked error: %v", err)
			}
			return
		}
		d := o.normalized()
		signed := d.appendTail(nil)
		header := SignedHeader{Header: d.Header(), Content: contentHash(d.Parents, signed)}
		rest := appendSeal(signed, o.Sig, o.Cosigs)
		if o.Body.Kind() == KindProof {
			rest = appendEvidence(signed, o.Evidence)
		}
		if o.ID != header.ID() || !bytes.Equal(rest, o.Rest()) {
			t.Fatalf("its fields encode to %x", rest)
		}
		if !bytes.Equal(o.Encode(), input) || o.Size() != len(input) {
			t.Fatalf("it encodes to %x", o.Encode())
		}
		want := RowsOf(o.Body)
		if time, rows, err := ReadRows(o.Seq, o.Rest()); err != nil || time != o.Time || !reflect.DeepEqual(rows, want) {
			t.Fatalf("ReadRows gives %v, %v, %v", time, rows, err)
		}
		if time, rows := joinRows(o.Seq, o.Rest()); time != o.Time || !bytes.Equal(rows.appendTo(nil, nil), want.appendTo(nil, nil)) {
			t.Fatalf("SplitRows gives %v, %v", time, rows)
		}
	})
}

func TestABodyHasBoundedTerms(t *testing.T) {
	c := Change{Verb: Insert, Key: []Value{Int(1)}, Entry: Again, Ends: MakeSeen(Dot{Tag: 1, Depth: 1}), Cause: Cause{make([]Term, limit.CauseTerms)}}
	rows := slices.Repeat(Rows{c}, limit.BodyTerms/limit.CauseTerms)
	if _, err := Parse(byHand{body: "\x01" + string(rows.appendTo(nil, nil))}.bytes()); err != nil {
		t.Errorf("the most terms gave %v", err)
	}
	c.Cause = Cause{make([]Term, 1)}
	if _, err := Parse(byHand{body: "\x01" + string(append(rows, c).appendTo(nil, nil))}.bytes()); err == nil {
		t.Error("one term more was taken")
	}
}
