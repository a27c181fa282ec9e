package sandbox

import (
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
)

func TestNamedGroups(t *testing.T) {
	catalog := compileCatalog(t, `CREATE TABLE shelters (id TEXT PRIMARY KEY, org TEXT);
		CREATE TABLE tasks (org TEXT NOT NULL, id TEXT NOT NULL, n INTEGER, PRIMARY KEY (org, id)) PARTITION BY (org);
		CREATE TABLE calls (org TEXT NOT NULL, id TEXT NOT NULL, PRIMARY KEY (org, id)) PARTITION BY (org);
		CREATE TRIGGER counts AFTER INSERT ON calls BEGIN UPDATE tasks SET n = 1 WHERE id = NEW.id; END;
		CREATE VIEW everything AS SELECT 'a' AS org, id FROM tasks;`)
	for sql, want := range map[string]string{
		`SELECT count(*) FROM tasks t WHERE n > 1 AND t.org = 'a' GROUP BY id`:             "a",
		`SELECT * FROM tasks WHERE (n = 1 OR n = 2) AND org IN ('a', ?)`:                   "a p",
		`DELETE FROM tasks WHERE org = ? RETURNING id`:                                     "p",
		`UPDATE tasks SET n = ? WHERE org = ?`:                                             "q",
		`INSERT INTO tasks (id, org) VALUES ('1', 'a'), ('2', 'b') ON CONFLICT DO NOTHING`: "a b",
		`INSERT OR REPLACE INTO tasks VALUES ('a', '1', 1)`:                                "a",
		`SELECT * FROM tasks`: "",
		`SELECT * FROM tasks WHERE org = 'a' AND n = 1 OR n = 2`:                                        "",
		`SELECT * FROM tasks WHERE n BETWEEN 0 AND org = 'a'`:                                           "",
		`SELECT * FROM tasks WHERE org = 'a' = 0`:                                                       "",
		`SELECT * FROM tasks WHERE org = 'a' || 'b'`:                                                    "",
		`SELECT * FROM tasks WHERE org = 'A' COLLATE NOCASE`:                                            "",
		`SELECT * FROM tasks WHERE org = "id"`:                                                          "",
		`SELECT * FROM tasks WHERE org IN ('a') IN (0)`:                                                 "",
		`SELECT * FROM tasks WHERE NOT org = 'a'`:                                                       "",
		`SELECT (SELECT count(*) FROM tasks) FROM tasks WHERE org = 'a'`:                                "",
		`SELECT * FROM tasks WHERE org = 'a' UNION SELECT * FROM tasks`:                                 "",
		`SELECT * FROM tasks, calls WHERE tasks.org = 'a'`:                                              "",
		`SELECT * FROM everything WHERE org = 'a'`:                                                      "",
		`SELECT * FROM shelters WHERE org = 'a'`:                                                        "",
		`UPDATE tasks SET org = 'b' WHERE org = 'a'`:                                                    "",
		`UPDATE tasks SET n = 1 FROM calls WHERE tasks.org = 'a'`:                                       "",
		`INSERT INTO tasks VALUES ('a', '1', 1) UNION VALUES ('b', '1', 1)`:                             "",
		`INSERT INTO tasks VALUES (lower('B'), '1', 1) ON CONFLICT DO UPDATE SET n = 2 WHERE org = 'a'`: "",
		`INSERT INTO calls VALUES ('a', '1')`:                                                           "",
	} {
		got := NamedGroups(catalog, Statement{SQL: sql, Params: []op.Value{op.Text("p"), op.Text("q")}})
		if strings.Join(got, " ") != want {
			t.Errorf("%s names %q, want %q", sql, got, want)
		}
	}
}
