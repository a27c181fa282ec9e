package total

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/sqlvalue"
)

func open(t *testing.T) *sqlite3.Conn {
	db, err := sqlite3.Open(":memory:")
	if err != nil {
		t.Fatal(err)
	}
	f, err := Register(db)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		f.Close()
		db.Close()
	})
	return db
}

func evaluate(t *testing.T, db *sqlite3.Conn, expression string, args ...op.Value) (op.Value, error) {
	t.Helper()
	s, _, err := db.Prepare("SELECT " + expression)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	for i := range s.BindCount() {
		if err := sqlvalue.Bind(s, i+1, args[i]); err != nil {
			t.Fatal(err)
		}
	}
	if !s.Step() {
		return op.Value{}, s.Err()
	}
	return sqlvalue.Of(s.ColumnValue(0)), nil
}

func TestCallsGiveWhatSQLitesDoOrNull(t *testing.T) {
	db, rng := open(t), rand.New(rand.NewPCG(1, 2))
	pieces := []string{"a", "b", "é", " ", "{", "}", "[", "]", `"a":`, "1", "0x", "FFFFFFFFFFFFFFFFF", ",", "2024-02-30", "aaaaaaaaaaaaaaaaaa"}
	value := func() op.Value {
		var b strings.Builder
		for range rng.IntN(7) {
			b.WriteString(pieces[rng.IntN(len(pieces))])
		}
		return []op.Value{op.Text(b.String()), op.Text(b.String()), op.Blob([]byte(b.String())), op.Int(rng.Int64N(3) << 62 * 2), op.Real(-1 << 63), {}}[rng.IntN(6)]
	}
	calls := [][3]string{
		{"abs", "?1"}, {"date", "?1, '+1 day'"}, {"strftime", "'%j', ?1"}, {"json_extract", "?1, '$.a'"}, {"json_type", "?1"},
		{"->", "?1, 0", "?1 -> 0"}, {"->>", "?1, 'a'", "?1 ->> 'a'"}, {"instr", "?1, ?2"}, {"trim", "?1, ?2"}, {"ltrim", "?1, ?2"}, {"rtrim", "?1, ?2"},
	}
	for range 1500 {
		x, y := value(), value()
		for _, c := range calls {
			plain := c[2]
			if plain == "" {
				plain = c[0] + "(" + c[1] + ")"
			}
			want, failure := evaluate(t, db, plain, x, y)
			tried, err := evaluate(t, db, "tidewatch_try('"+c[0]+"', "+c[1]+")", x, y)
			strict, strictFailure := evaluate(t, db, "tidewatch_must('"+c[0]+"', "+c[1]+")", x, y)
			if err != nil || tried != want || strict != want || (failure == nil) != (strictFailure == nil) {
				t.Fatalf("%s of %v and %v is %v, %v; tried, %v, %v; strictly, %v, %v", plain, x, y, want, failure, tried, err, strict, strictFailure)
			}
		}
	}
}

// SQLite's own functions would take an hour here.
func TestSearchesTakeLinearTime(t *testing.T) {
	db := open(t)
	const size = 512 << 10
	text, characters := op.Text(strings.Repeat("a", size)), op.Text(strings.Repeat("b", size-1)+"a")
	for _, name := range []string{"trim", "ltrim", "rtrim"} {
		if got, err := evaluate(t, db, "tidewatch_try('"+name+"', ?, ?)", text, characters); err != nil || got != op.Text("") {
			t.Errorf("%s gives %.20v, %v", name, got, err)
		}
	}
}
