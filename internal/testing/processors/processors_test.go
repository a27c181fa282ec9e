package processors

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/cli/client"
)

var (
	goarch   = flag.String("goarch", "", "the other replica's processor")
	emulator = flag.String("emulator", "", "the program that emulates it")
	writes   = flag.Int("writes", 1000, "how many computations each replica tries")
	seed     = flag.Uint64("seed", 1, "the seed of the writes")
)

const patience = 2 * time.Minute

// Each expression has a table, which stores its result and checks it. They are chosen for
// what processors do differently: fusing operations, converting a float that is out of range,
// overflowing, and the width of an int.
var expressions = []string{
	"r * s - t", "r * r + s * s", "r / s + t", "i * j", "i + j", "i - j", "i / j", "i % j", "r % s", "i & j", "i | r", "-i", "abs(r)",
	"i < r", "i = r", "max(i, r)", "sign(r)", "round(r, j)", "round(r / 7, 2)",
	"CAST(r AS INTEGER)", "CAST(i AS REAL)", "CAST(r AS TEXT)", "CAST(x AS NUMERIC)", "CAST(x AS INTEGER)", "CAST(x AS REAL)",
	"substr(x, i, j)", "length(x)", "unicode(x)", "upper(x)", "lower(x)", "trim(x)", "x LIKE '%é_'",
	"julianday(r)", "unixepoch(r)", "strftime('%Y %s %f', r)", "julianday(x)", "datetime(x)",
	"json_extract('[' || r || ']', '$[0]')",
}

func schema() string {
	text := `CREATE ROLE member GRANTED BY founder;
		CREATE TABLE merged (id NUMERIC PRIMARY KEY, total COUNTER, r REAL UNIQUE, x TEXT COLLATE NOCASE UNIQUE);
		CREATE POLICY anyone ON merged USING (has_role('member', '*'));`
	for i, e := range expressions {
		text += fmt.Sprintf(`
			CREATE TABLE t%d (i INTEGER, j INTEGER, r REAL, s REAL, t REAL, x TEXT, result, CHECK (result IS (%s)));
			CREATE POLICY anyone ON t%[1]d USING (has_role('member', '*'));`, i, e)
	}
	return text
}

// A generator spells extreme values, and writes of them, in SQL.
type generator struct{ *rand.Rand }

func pick[T any](g generator, options ...T) T { return options[g.IntN(len(options))] }

func (g generator) integer() string {
	edge := pick[int64](g, 0, 0, 3, 1<<31, -1<<31, 1<<32, 1<<53, math.MaxInt64-1, math.MinInt64+1, g.Int64())
	return fmt.Sprint(edge + g.Int64N(3) - 1)
}

func (g generator) real() string {
	const lastJulianDay = 5373484.5
	f := pick(g, 0, 0.5, 1+0x1p-27, 1<<31, 1<<53, 1<<63, 1e19, math.MaxFloat64, math.SmallestNonzeroFloat64, 0x1p-1022,
		g.Float64(), g.Float64(), g.Float64()*lastJulianDay, math.Ldexp(g.Float64(), g.IntN(2000)-1000))
	f = pick(g, f, f, math.Nextafter(f, 0), -f)
	return strconv.FormatFloat(f, 'e', -1, 64)
}

func (g generator) text() string {
	return "'" + pick(g, g.integer(), g.real(), " 1e400", "", "ÉéßİıK\U0010ffff", "Aéb", "aéB", "\u00a0a\u2003",
		"2023-02-31", "9999-12-31 23:59:59.9996", "0000-01-01 00:00+14:00", "2038-01-19T03:14:08Z") + "'"
}

// computation stores the result of one of the expressions.
func (g generator) computation() client.Statement {
	table := g.IntN(len(expressions))
	sql := fmt.Sprintf("INSERT INTO t%d SELECT *, %s FROM (SELECT %s AS i, %s AS j, %s AS r, %s AS s, %s AS t, %s AS x)",
		table, expressions[table], g.integer(), g.integer(), g.real(), g.real(), g.real(), g.text())
	return client.Statement{SQL: sql}
}

// clash writes to one of the few rows that both replicas write to.
func (g generator) clash() client.Statement {
	key := pick(g, "0", "-0.0", "9007199254740993", "9007199254740992.0", "9223372036854775807", "9223372036854775808.0", "1e-320")
	sql := pick(g,
		fmt.Sprintf("REPLACE INTO merged VALUES (%s, coalesce((SELECT total FROM merged WHERE id = %[1]s), %s), %s, %s)", key, g.integer(), g.real(), g.text()),
		fmt.Sprintf("UPDATE merged SET total = total + %s WHERE id = %s", g.integer(), key),
		fmt.Sprintf("UPDATE merged SET r = %s, x = %s WHERE id = %s", g.real(), g.text(), key))
	return client.Statement{SQL: sql}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// serveEmulated builds the program for the other processor, and serves a folder with it.
func serveEmulated(t *testing.T, dir string, db tidewatch.ID) *client.Client {
	program := filepath.Join(t.TempDir(), "tidewatch")
	build := exec.Command("go", "build", "-o", program, "tidewatch.example/tidewatch/cmd/tidewatch")
	build.Env = append(os.Environ(), "CGO_ENABLED=0", "GOARCH="+*goarch)
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	serve := exec.Command(*emulator, program, "serve", "--dir", dir, "--db", db.String(),
		"--listen", "127.0.0.1:0", "--no-discovery", "--until-stdin-closes")
	serve.Stderr = t.Output()
	stdin := must(serve.StdinPipe())
	must(0, serve.Start())
	t.Cleanup(func() {
		if err := errors.Join(stdin.Close(), serve.Wait()); err != nil {
			t.Errorf("the emulated replica: %v", err)
		}
	})
	c := must(client.AwaitServe(t.Context(), dir, patience))
	c.Patience = patience
	t.Cleanup(func() { c.Close() })
	return c
}

// converge waits until both replicas hold the same operations, and compares their hashes.
func converge(t *testing.T, native, emulated *client.Client) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		ours, theirs := must(native.Status(t.Context())), must(emulated.Status(t.Context()))
		switch {
		case ours.Position == theirs.Position && ours.StateHash == theirs.StateHash:
			t.Logf("%d operations, %d of them cancelled, give %s on both", ours.Position, ours.Cancelled, ours.StateHash)
			return
		case time.Now().After(deadline):
			t.Fatalf("this replica has %d operations and the hash %s, and the emulated one %d and %s",
				ours.Position, ours.StateHash, theirs.Position, theirs.StateHash)
		}
	}
}

func TestProcessorsAgree(t *testing.T) {
	if *goarch == "" {
		t.Skip("this needs -goarch and -emulator; see .ci/run arm")
	}
	ctx, dir, otherDir := t.Context(), t.TempDir(), t.TempDir()
	id := must(tidewatch.Init(dir, schema()))
	db := must(tidewatch.Open(dir, tidewatch.Options{Listen: []string{"127.0.0.1:0"}, NoDiscovery: true}))
	native := must(client.Serve(db))
	t.Cleanup(func() { native.Close(); db.Close() })
	otherKey := must(tidewatch.DeviceKey(otherDir))
	must(db.Grant(ctx, tidewatch.Grant{Key: otherKey, Role: "member", Scope: "*"}))
	emulated := serveEmulated(t, otherDir, id)
	link := func() { must(0, db.AddPeer(must(emulated.Status(ctx)).Addrs[0])) }
	link()
	converge(t, native, emulated)

	// They write apart. Both try every computation, and must give it the same verdict.
	must(0, db.Pause())
	g, refused := generator{rand.New(rand.NewPCG(*seed, 0))}, 0
	for range *writes {
		computation := g.computation()
		_, ours := native.Execute(ctx, nil, computation)
		_, theirs := emulated.Execute(ctx, nil, computation)
		if (ours == nil) != (theirs == nil) {
			t.Errorf("%s\ngives %v here, and %v on %s", computation.SQL, ours, theirs, *goarch)
		}
		if ours != nil {
			refused++
		}
		// A UNIQUE may refuse this one.
		_, _ = pick(g, native, emulated).Execute(ctx, nil, g.clash())
	}
	if refused > *writes/10 {
		t.Errorf("%d of the %d computations were refused", refused, *writes)
	}
	must(0, db.Resume())
	link()
	converge(t, native, emulated)

	must(db.Revoke(ctx, tidewatch.Revocation{Key: otherKey, KeepNone: true}))
	converge(t, native, emulated)
}
