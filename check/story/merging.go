package story

// In these stories a transaction of several statements meets an earlier write from a device that was apart. The rows
// that they expect are those that the statements would give as transactions of their own.
var mergingStories = []Story{
	{"a delete counts though its transaction deletes the row's first parent", []int{42, 68}, clash{
		schema:     owners("CASCADE"),
		setUp:      ownedTask,
		elsewhere:  "UPDATE tasks SET owner = 'cy'",
		statements: []string{"UPDATE tasks SET owner = 'bob'", "DELETE FROM owners WHERE id = 'ann'", "DELETE FROM tasks"},
		query:      "SELECT * FROM tasks",
		want:       "[]",
	}.play},
	{"a NULL counts though its transaction deletes the row's parent", []int{42, 66}, clash{
		schema:     owners("SET NULL"),
		setUp:      ownedTask,
		elsewhere:  "UPDATE tasks SET owner = 'cy'",
		statements: []string{"UPDATE tasks SET owner = NULL", "DELETE FROM owners WHERE id = 'ann'"},
		query:      "SELECT * FROM tasks",
		want:       "[[t <nil>]]",
	}.play},
	{"a key that an UPDATE vacates inherits no children", []int{69}, clash{
		schema:     owners("CASCADE"),
		setUp:      []string{"INSERT INTO owners VALUES ('ann')"},
		elsewhere:  "INSERT INTO tasks VALUES ('t', 'ann')",
		statements: []string{"UPDATE owners SET id = 'former ann'", "INSERT INTO owners VALUES ('ann')"},
		query:      "SELECT * FROM tasks",
		want:       "[]",
	}.play},
	{"a row that is saved back and added to keeps others' additions", []int{60, 67}, clash{
		schema:     stock,
		setUp:      []string{"INSERT INTO stock VALUES ('water', 40)"},
		elsewhere:  "UPDATE stock SET n = n + 4",
		statements: []string{"REPLACE INTO stock VALUES ('water', 40)", "UPDATE stock SET n = n + 5"},
		query:      "SELECT n FROM stock",
		want:       "[[49]]",
	}.play},
	{"a recount of a new row replaces an earlier count", []int{60, 67}, clash{
		schema:     stock,
		setUp:      []string{"INSERT INTO stock VALUES ('cots', 1)"},
		elsewhere:  "INSERT INTO stock VALUES ('water', 7)",
		statements: []string{"INSERT OR IGNORE INTO stock (id) VALUES ('water')", "UPDATE stock SET n = recount(40) WHERE id = 'water'"},
		query:      "SELECT n FROM stock WHERE id = 'water'",
		want:       "[[40]]",
	}.play},
	{"a row that moves onto a deleted key takes none of its additions", []int{67, 68}, clash{
		schema:     stock,
		setUp:      []string{"INSERT INTO stock VALUES ('old', 10)"},
		elsewhere:  "UPDATE stock SET n = n + 4 WHERE id = 'old'",
		statements: []string{"INSERT INTO stock VALUES ('new', 10)", "DELETE FROM stock WHERE id = 'old'", "UPDATE stock SET id = 'old'", "UPDATE stock SET n = n + 1000"},
		query:      "SELECT * FROM stock",
		want:       "[[old 1010]]",
	}.play},
	{"an addition counts though its transaction deletes the row's former parent", []int{42, 67}, clash{
		schema: `CREATE TABLE owners (id TEXT PRIMARY KEY);
			CREATE TABLE stock (id TEXT PRIMARY KEY, owner TEXT REFERENCES owners ON DELETE CASCADE, n COUNTER);`,
		setUp:      []string{"INSERT INTO owners VALUES ('ann'), ('cy')", "INSERT INTO stock VALUES ('water', 'ann', 10)"},
		elsewhere:  "UPDATE stock SET owner = 'cy'",
		statements: []string{"UPDATE stock SET n = n + 1000", "DELETE FROM owners WHERE id = 'ann'"},
		query:      "SELECT * FROM stock",
		want:       "[[water cy 1010]]",
	}.play},
}

const stock = "CREATE TABLE stock (id TEXT PRIMARY KEY, n COUNTER);"

// owners is a schema whose foreign key has an action on delete.
func owners(action string) string {
	return `CREATE TABLE owners (id TEXT PRIMARY KEY);
		CREATE TABLE tasks (id TEXT PRIMARY KEY, owner TEXT REFERENCES owners ON DELETE ` + action + ");"
}

var ownedTask = []string{"INSERT INTO owners VALUES ('ann'), ('bob'), ('cy')", "INSERT INTO tasks VALUES ('t', 'ann')"}

// A clash is some statements on one device, and an earlier write on another that they have not seen.
type clash struct {
	schema     string
	setUp      []string // Both devices have seen these.
	elsewhere  string
	statements []string
	query      string
	want       string
}

func (c clash) play(s *stage) {
	first, second := s.foundWithTwo(c.schema, 1)
	first.write(c.setUp...)
	second.take(first)
	second.write(c.elsewhere)
	first.write(c.statements...)
	s.agree(first, second)
	first.expect(c.query, c.want)
}
