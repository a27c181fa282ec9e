package procedure_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/decided"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/decide/procedure"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

const (
	roles = "CREATE ROLE judge GRANTED BY founder; CREATE ROLE guest GRANTED BY founder;\n"
	beds  = roles + "CREATE TABLE beds (org TEXT, id TEXT, guest TEXT, PRIMARY KEY (org, id)) DECIDED BY judge IN (org);\n"
)

func layoutOf(t *testing.T, text string) *decided.Layout {
	t.Helper()
	expanded, err := procedure.Expand(text)
	if err != nil {
		t.Fatal(err)
	}
	version, err := schema.Compile(nil, op.ID{}, 0, expanded)
	if err := errors.Join(err, sandbox.CheckSchema(expanded)); err != nil {
		t.Fatal(err)
	}
	return decided.LayoutOf(schema.Merge([]*schema.Version{version}))
}

func TestASchemaWithoutProceduresIsLeftAlone(t *testing.T) {
	lookalike := `CREATE TABLE decisions (decided TEXT, "by" TEXT, note TEXT DEFAULT 'DECIDED BY x'); -- CREATE PROCEDURE`
	for _, text := range []string{"", examples.Flood, examples.FloodGroups, lookalike, "no schema at all ("} {
		if expanded, err := procedure.Expand(text); expanded != text || err != nil {
			t.Errorf("%.40q has become %.40q, %v", text, expanded, err)
		}
	}
	if layoutOf(t, lookalike) != nil {
		t.Error("a table of the user's is taken for the log of decisions")
	}
}

func TestALayoutIsReadBack(t *testing.T) {
	text := "\ufeff" + strings.ReplaceAll(`CREATE ROLE "the judge's" GRANTED BY founder;
		create table if not exists [the beds] ("the org" text, id text, primary key ("the org", id)) strict decided by "The Judge's" in ("The Org");
		create procedure Book (id text, Weight real) for founder, "the judge's" begin -- a comment; END;
			select case when :WEIGHT > 1 then raise(abort, 'over :weight; END') end;
		undo select 1; end;
		CREATE PROCEDURE nothing () FOR founder BEGIN SELECT :caller /* :other */, :call; END -- and no more`, "\n", "\r\n")
	l := layoutOf(t, text)
	if got := fmt.Sprint(l.Role, "|", l.Column, "|", l.IsWhole, l.Procedures); got != "the judge's|the org|false [{Book [{id TEXT} {Weight REAL}] true} {nothing [] false}]" {
		t.Error(got)
	}
	if !layoutOf(t, roles+"CREATE TABLE seats (id INTEGER PRIMARY KEY) DECIDED BY judge").IsWhole {
		t.Error("a table with no column of groups has groups")
	}
}

func TestSlipsAreRefusedAtTheirPlace(t *testing.T) {
	procedureOf := func(body string) string {
		return beds + "CREATE PROCEDURE p (a TEXT) FOR guest BEGIN " + body + " END;"
	}
	for text, want := range map[string]string{
		roles + "CREATE TABLE t (id TEXT PRIMARY KEY, n COUNTER) DECIDED BY judge":                                            "line 2, column 14: t has one writer at a time",
		roles + "CREATE TABLE p (id TEXT PRIMARY KEY);\nCREATE TABLE t (id TEXT PRIMARY KEY REFERENCES p) DECIDED BY judge":   "line 3, column 14: t cannot point at p",
		roles + "CREATE TABLE t (id TEXT PRIMARY KEY) DECIDED BY jduge":                                                       `line 2, column 49: there is no role "jduge"`,
		roles + "CREATE TABLE t (id TEXT PRIMARY KEY) DECIDED BY founder":                                                     "a founder cannot decide",
		roles + "CREATE TABLE t (id TEXT PRIMARY KEY) DECIDED BY judge PARTITION BY (id)":                                     "DECIDED BY must come last",
		roles + "CREATE TABLE t (id TEXT PRIMARY KEY, org TEXT) DECIDED BY judge IN (org)":                                    `"org" cannot name the groups`,
		roles + "CREATE TABLE t (id TEXT PRIMARY KEY) DECIDED BY judge IN (id)":                                               "cannot be called id",
		roles + "CREATE TABLE g (o TEXT PRIMARY KEY) PARTITION BY (o); CREATE TABLE t (id TEXT PRIMARY KEY) DECIDED BY judge": "belongs to the groups",
		roles + "CREATE PROCEDURE p () FOR guest BEGIN SELECT 1; END":                                                         "needs a table",
		beds + "CREATE TABLE t (org TEXT PRIMARY KEY) DECIDED BY guest IN (org)":                                              "one role decides all",
		beds + "CREATE TABLE t (id TEXT PRIMARY KEY) DECIDED BY judge":                                                        "by the same column",
		beds + "CREATE TABLE calls (id TEXT PRIMARY KEY)":                                                                     "rename your own calls",
		beds + "CREATE POLICY all_of_it ON beds USING (has_role('guest', org))":                                               "without a procedure",
		beds + "CREATE TABLE t (id TEXT PRIMARY KEY, CHECK (nothing > 0))":                                                    "line 3, column 45",
		beds + "CREATE PROCEDURE p (a) FOR guest BEGIN SELECT 1; END":                                                         "line 3, column 22: the parameter a needs a type",
		beds + "CREATE PROCEDURE p (org TEXT) FOR guest BEGIN SELECT 1; END":                                                  ":org has a meaning already",
		beds + "CREATE PROCEDURE p () BEGIN SELECT 1; END":                                                                    "FOR is missing",
		beds + "CREATE PROCEDURE p () FOR guest BEGIN SELECT 1;":                                                              "END, is missing",
		procedureOf("SELECT :b;"):                                                        "line 3, column 52: the procedure has no parameter :b",
		procedureOf("SELECT author();"):                                                  "would speak of the decider",
		procedureOf("UPDATE beds SET gust = :a;"):                                        "line 3, column 18: the procedure p cannot run: no such column: gust",
		procedureOf("SELECT 1; UNDO DELETE FROM bed;"):                                   "no such table",
		procedureOf("SELECT 1;") + "CREATE PROCEDURE P () FOR guest BEGIN SELECT 1; END": "a name of its own",
		beds + "CREATE TABLE t (org TEXT, id TEXT, o TEXT, PRIMARY KEY (org, id), FOREIGN KEY (o, id) REFERENCES beds) DECIDED BY judge IN (org)": "in another group",
		beds + "CREATE UNIQUE INDEX u ON beds (org, guest); CREATE POLICY p ON beds FOR UPDATE OF guest USING (has_role('guest', org))":           "could hide a decided row",
		procedureOf("UPDATE beds SET guest\u00a0= :a;"):    "line 3, column 66: a no-break",
		procedureOf("SELECT RAISE(ABORT, ‘taken’);"):       "curly quote",
		procedureOf("SELECT RAISE(ABORT, 'caf\xe9');"):     "UTF-8",
		procedureOf("UPDATE beds SET guest = recount(1);"): "cannot recount",
		"DROP TABLE t; " + beds:                            "only in a whole schema",
	} {
		_, err := procedure.Expand(text)
		if _, isPlaced := errors.AsType[*schema.Error](err); !isPlaced || !strings.Contains(err.Error(), want) {
			t.Errorf("%s\ngives %v, want %s", text, err, want)
		}
	}
}

func FuzzExpand(f *testing.F) {
	f.Add(beds + "CREATE PROCEDURE p (a TEXT, n REAL) FOR guest BEGIN UPDATE beds SET guest = :a WHERE org = :org; UNDO SELECT :n; END;")
	f.Add(roles + "CREATE TABLE t (o TEXT PRIMARY KEY, n INT) PARTITION BY (o) DECIDED BY judge; CREATE POLICY p ON t FOR UPDATE OF n USING (TRUE)")
	f.Fuzz(func(t *testing.T, text string) {
		expanded, err := procedure.Expand(text)
		if err != nil || expanded == text {
			return
		}
		version, err := schema.Compile(nil, op.ID{}, 0, expanded)
		if err != nil || decided.LayoutOf(schema.Merge([]*schema.Version{version})) == nil {
			t.Fatalf("the expansion has no layout: %v", err)
		}
		if again, err := procedure.Expand(expanded); again != expanded || err != nil {
			t.Fatalf("the expansion expands again: %v", err)
		}
	})
}
