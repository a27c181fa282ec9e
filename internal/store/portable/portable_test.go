package portable

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/sqlvalue"
)

// eachCall gives every function the same arguments on every processor.
func eachCall(visit func(sql string, x, y op.Value)) {
	values := []op.Value{{}, op.Text("2"), op.Text("two"), op.Blob([]byte("2")), op.Int(3), op.Int(-3), op.Int(1000)}
	for _, f := range []float64{0, 0.5, 1, 2, 10, 1e-300, 1e300, math.MaxFloat64, math.Inf(1), math.Pi / 2} {
		values = append(values, op.Real(f), op.Real(-f))
	}
	rng := rand.New(rand.NewPCG(1, 2))
	for range 30 {
		values = append(values, op.Real(math.Ldexp(float64(rng.Int64N(1<<53)-1<<52), rng.IntN(12)-58)))
	}
	for _, x := range values {
		for _, name := range slices.Sorted(maps.Keys(unary)) {
			visit(name+"(?1), ?2", x, x)
		}
		for _, name := range slices.Sorted(maps.Keys(binary)) {
			for _, y := range values {
				visit(name+"(?1, ?2)", x, y)
			}
		}
	}
}

func caller(t *testing.T, replaced bool) func(sql string, x, y op.Value) op.Value {
	db, err := sqlite3.Open(":memory:")
	if err == nil && replaced {
		err = Register(db)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return func(sql string, x, y op.Value) op.Value {
		s, _, err := db.Prepare("SELECT " + sql)
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		if sqlvalue.Bind(s, 1, x) != nil || sqlvalue.Bind(s, 2, y) != nil || !s.Step() {
			t.Fatal(sql, s.Err())
		}
		return sqlvalue.Of(s.ColumnValue(0))
	}
}

func TestResultsAreCloseToSQLites(t *testing.T) {
	ours, theirs := caller(t, true), caller(t, false)
	eachCall(func(sql string, x, y op.Value) {
		got, want := ours(sql, x, y), theirs(sql, x, y)
		isClose := got.Type() == want.Type() && math.Abs(got.Real()-want.Real()) <= 1e-12*max(math.Abs(want.Real()), 1e-300)
		// Go's tangent loses digits near a pole, and its atan2 the sign of a quotient that underflows.
		isExempt := sql[:3] == "tan" && math.Abs(x.Real()) == math.Pi/2 || sql[:5] == "atan2" && x.Real()/y.Real() == 0 && want.Real() == -got.Real()
		if got != want && !isClose && !isExempt {
			t.Errorf("%s of %v and %v is %v, and SQLite's is %v", sql, x, y, got, want)
		}
	})
}

func TestResultsAreTheSameOnEveryProcessor(t *testing.T) {
	call, digest := caller(t, true), sha256.New()
	eachCall(func(sql string, x, y op.Value) { digest.Write(op.AppendValue(nil, call(sql, x, y))) })
	const want = "b79dd1b39c448aeb91d94ae8ef50afda"
	if got := fmt.Sprintf("%.16x", digest.Sum(nil)); got != want {
		t.Errorf("the results' digest is %s, want %s", got, want)
	}
}
