package schema

import (
	"errors"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/op"
)

// An oracle evaluates expressions twice: with the evaluator, and with SQLite.
type oracle struct {
	catalog *Catalog
	db      *sqlite3.Conn
}

func newOracle(t testing.TB) oracle {
	const table = "CREATE TABLE t (i INTEGER, j INTEGER, r REAL, s TEXT, u TEXT, b BLOB, n NUMERIC, x, c TEXT COLLATE NOCASE, id INTEGER PRIMARY KEY)"
	db, err := sqlite3.Open(":memory:")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	if err := db.Exec(table); err != nil {
		t.Fatal(err)
	}
	return oracle{load(t, table), db}
}

func (o oracle) ours(text string, values []op.Value) (_ op.Value, err error) {
	defer catch(text, &err)
	p := parser{tokens: lex(text)}
	e := &expr{root: p.or(), names: map[int]mention{}}
	if p.peek().kind != tokenEnd {
		p.unexpected("stop here")
	}
	table := o.catalog.Tables[0]
	(&resolver{o.catalog, table, clauseCheck, e}).resolve(e.root)
	ch := &op.Change{Key: []op.Value{op.Int(1)}}
	for column, v := range values {
		ch.Sets = append(ch.Sets, op.Set{Column: column, Value: v})
	}
	evaluator := evaluator{change: ch, places: table.bind(e).places}
	v := evaluator.eval(e.root)
	if evaluator.failed {
		return v, errors.New("it fails")
	}
	return v, nil
}

func (o oracle) store(values []op.Value) error {
	insert, _, err := o.db.Prepare("REPLACE INTO t VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, 1)")
	if err != nil {
		return err
	}
	defer insert.Close()
	for i, v := range values {
		switch v.Type() {
		case op.TypeInt:
			err = insert.BindInt64(i+1, v.Int())
		case op.TypeReal:
			err = insert.BindFloat(i+1, v.Real())
		case op.TypeText:
			err = insert.BindText(i+1, v.Text())
		case op.TypeBlob:
			err = insert.BindBlob(i+1, []byte(v.Text()))
		}
		if err != nil {
			return err
		}
	}
	return insert.Exec()
}

func (o oracle) theirs(text string, values []op.Value) (op.Value, error) {
	if err := o.store(values); err != nil {
		return null, err
	}
	query, _, err := o.db.Prepare("SELECT " + text + "\nFROM t")
	if err != nil {
		return null, err
	}
	defer query.Close()
	if !query.Step() {
		return null, query.Err()
	}
	switch query.ColumnType(0) {
	case sqlite3.INTEGER:
		return op.Int(query.ColumnInt64(0)), nil
	case sqlite3.FLOAT:
		return op.Real(query.ColumnFloat(0)), nil
	case sqlite3.TEXT:
		return op.Text(query.ColumnText(0)), nil
	case sqlite3.BLOB:
		return op.Blob(query.ColumnBlob(0, nil)), nil
	}
	return null, nil
}

// compare reports whether the evaluator took text, and fails if SQLite disagrees.
func (o oracle) compare(t *testing.T, text string, values []op.Value) bool {
	ours, err := o.ours(text, values)
	if err != nil {
		return false
	}
	theirs, err := o.theirs(text, values)
	if err != nil && strings.Contains(err.Error(), "integer overflow") {
		return false // abs() of the least INTEGER, which fails here too
	}
	if err != nil && strings.Contains(err.Error(), "malformed JSON") {
		return false // in an operand that could not matter, and that SQLite computed all the same
	}
	if err != nil || ours != theirs {
		t.Errorf("%s\nover %v\nis %v %v, but SQLite says %v %v, %v", text, values, ours.Type(), ours, theirs.Type(), theirs, err)
	}
	return true
}

// grammar expands #, $ and @ to a number, a text and a blob, and ¤, § and ¶ to a value of
// any type, some JSON and a time. It leaves out
// most parentheses, so that precedence is compared too.
var grammar = map[rune]struct{ leaves, branches []string }{
	'#': {
		strings.Fields("i j r i j r NULL TRUE FALSE 0 1 2 3 -1 -2 0.5 2.0 1e300 9223372036854775807 -9223372036854775808 9223372036854775809"),
		strings.Split("(#)|(#)|# + #|# - #|# * #|# / #|# % #|- #|+ #|NOT #|# AND #|# OR #|# = #|# != #|# < #|# <= #|# > #|# >= #|"+
			"$ = $|$ < $|@ >= @|# IS NULL|$ IS NOT NULL|# BETWEEN # AND #|$ NOT BETWEEN $ AND $|# IN (1, 2.0)|# NOT IN (0, NULL)|$ IN ('a', '')|"+
			"abs(#)|length($)|length(@)|instr($, $)|coalesce(#, #, #)|ifnull(#, #)|CASE WHEN # THEN # END|CASE # WHEN # THEN # WHEN # THEN # ELSE # END|"+
			"$ IS $|# IS NOT #|# IS TRUE|$ ISNULL|# & #|min(#, #)|max(#, #, #)|nullif(#, #)|iif(#, #, #)|sign(¤)|round((#) % 99 / 8.0, (#) % 3)|"+
			"¤ = ¤|¤ < ¤|¤ BETWEEN ¤ AND ¤|¤ IN (1, '2', 'a')|¤ + ¤|NOT ¤|CAST(¤ AS INTEGER)|CAST(¤ AS NUMERIC)|CAST(¤ AS REAL)|unicode($)|octet_length(¤)|"+
			"json_valid(§)|json_array_length(§)|json_extract(§, '£.a[1]')|unixepoch(¶)|julianday(¶)|$ LIKE '~~~' ESCAPE '^'|"+
			"$ LIKE '~~~'|$ NOT LIKE '~~~~'|$ GLOB '~~~'|$ GLOB '*[~~~]*'|$ GLOB '[~-~~]~'", "|"),
	},
	'$': {
		[]string{"s", "u", "s", "u", "c", "s || u", "NULL", "'~~'", "''"},
		strings.Split("$ COLLATE NOCASE|$ COLLATE RTRIM|trim($, $)|replace($, '~', '~~')|typeof(¤)|CAST(¤ AS TEXT)|json_type(§)|§ ->> 'a'|"+
			"date(¶)|datetime(¶)|strftime('%s %f', ¶)|lower($)|upper($)|trim($)|ltrim($)|rtrim($)|substr($, (#) % 9)|substr($, (#) % 9, (#) % 9)|coalesce($, $)|CASE $ WHEN $ THEN $ ELSE $ END", "|"),
	},
	'@': {[]string{"b", "x''", "x'00'", "x'ff01'"}, []string{"ifnull(@, @)"}},
	'~': {alphabet, alphabet},
	'¤': {mixed, mixed},
	'§': {documents, documents},
	'¶': {moments, moments},
}

var (
	mixed     = strings.Split("n|x|n|x|c|s|i|b|+n|(n)|2|2.5|'2'|' 2 '|'2.0'|'1e2x'|'A'|1e17|1e-5|x'32'", "|")
	documents = []string{"s", "NULL", "2", `'{"a": [1, 2.5e0], "b": null}'`, `' {"a":"\u00e9\n"}'`, `'{"a":[0,{ "x" : true }]}'`, `'[1,]'`, `'[[],{}]'`, `'01'`}
	moments   = strings.Split("s|2459000.25|-1|'2023-02-31'|'2024-02-29T23:59:59.9996Z'|'0001-01-01 00:00+01:30'|'12:30'|'2023-13-01'|'1969-12-31 23:59:59.5'", "|")
)

var alphabet = []string{"", "", "a", "a", "A", "b", "é", "É", " ", "%", "%", "_", "*", "*", "?", "[", "]", "^", "-"}

func expand(rng *rand.Rand, text string, depth int) string {
	var b strings.Builder
	for _, r := range text {
		switch rules, ok := grammar[r]; {
		case r == '£':
			b.WriteByte('$')
		case !ok:
			b.WriteRune(r)
		case depth <= 0 || rng.IntN(5) == 0:
			b.WriteString(expand(rng, pick(rng, rules.leaves), 0))
		default:
			b.WriteString(expand(rng, pick(rng, rules.branches), depth-1))
		}
	}
	return b.String()
}

func randomRow(rng *rand.Rand) []op.Value {
	integers := []int64{0, 1, -1, 2, 3, -4, 7, 1 << 32, 1<<53 + 1, math.MaxInt64, math.MinInt64, math.MinInt64 + 1}
	reals := []float64{0, 0.1, 1, -1.5, 2, 1 << 53, 1 << 63, -1 << 63, -1e19, math.MaxFloat64, math.SmallestNonzeroFloat64}
	values := []op.Value{
		op.Int(pick(rng, integers)), op.Int(pick(rng, integers)), op.Real(pick(rng, reals)),
		op.Text(expand(rng, "~~~~~", 0)), op.Text(expand(rng, "~~", 0)), op.Blob([]byte(expand(rng, "~~", 0))),
	}
	values = append(values, numericAffinity.store(pick(rng, values)), pick(rng, append(values, op.Text("2"))), values[4])
	if i := rng.IntN(2 * len(values)); i < len(values) {
		values[i] = null
	}
	return values
}

func TestEvaluatorAgreesWithSQLite(t *testing.T) {
	const tries = 30_000
	o, rng, compared := newOracle(t), rand.New(rand.NewPCG(1, 2)), 0
	for i := range tries {
		if o.compare(t, expand(rng, pick(rng, []string{"#", "#", "#", "$"}), 1+i%4), randomRow(rng)) {
			compared++
		}
	}
	t.Logf("compared %d of %d", compared, tries)
	if compared < tries/2 {
		t.Error("too few")
	}
}

// FuzzEvaluator goes on from the test above, through other seeds.
func FuzzEvaluator(f *testing.F) {
	f.Add(uint64(0), int64(3), 0.25, "Aé*")
	o := newOracle(f)
	f.Fuzz(func(t *testing.T, seed uint64, i int64, r float64, s string) {
		rng := rand.New(rand.NewPCG(seed, 0))
		values := randomRow(rng)
		for column, v := range map[int]op.Value{0: op.Int(i), 2: op.Real(r), 3: op.Text(s)} {
			if v.Storable() == nil {
				values[column] = v
			}
		}
		for depth := range 20 {
			o.compare(t, expand(rng, "#", 1+depth%5), values)
		}
	})
}

func TestWhereSQLiteIsNoGuide(t *testing.T) {
	o, r := newOracle(t), op.Real(1+1.0/(1<<27))
	for text, want := range map[string]float64{
		"r * r - (1 + 1.0 / 67108864)": 0,        // a fused multiply-add, which arm64 compilers like, gives 2^-54
		"-(9223372036854775808)":       -1 << 63, // SQLite's parser makes an INTEGER of it
	} {
		if got, err := o.ours(text, []op.Value{null, null, r}); err != nil || got != op.Real(want) {
			t.Errorf("%s is %v, %v", text, got, err)
		}
	}
}
