package schema

import (
	"strings"
	"testing"

	"tidewatch.example/tidewatch/examples"
)

func editedFlood(t *testing.T, oldNew ...string) string {
	t.Helper()
	text := examples.Flood
	for ; len(oldNew) > 0; oldNew = oldNew[2:] {
		if !strings.Contains(text, oldNew[0]) {
			t.Fatalf("the schema lacks %q", oldNew[0])
		}
		text = strings.Replace(text, oldNew[0], oldNew[1], 1)
	}
	return text
}

func TestDiffIgnoresSpelling(t *testing.T) {
	flood := load(t, examples.Flood)
	for _, text := range []string{
		examples.Flood,
		flood.SQL(),
		editedFlood(t, "CREATE TABLE tasks", `create table "TASKS"`, "capacity >= 0", "Capacity>=0", "OF status, note", "OF note, status", "'volunteer'", "'Volunteer'"),
	} {
		if m, err := Diff(flood, text); err != nil || m.Text != "" || m.Steps != nil {
			t.Errorf("%+v, %v", m, err)
		}
	}
}

func TestDiff(t *testing.T) {
	flood := load(t, examples.Flood)
	wanted := editedFlood(t,
		"(org, id),\n  FOREIGN KEY (shelter_org", "(org, id), due INT CHECK (due > 0), FOREIGN KEY (shelter_org",
		"-500 AND 500", "-50 AND 50",
		"CREATE POLICY manage ON tasks", "-- ",
	) + `CREATE ROLE medic GRANTED BY lead;
	CREATE TABLE visits (org TEXT, id TEXT, PRIMARY KEY (org, id), FOREIGN KEY (org, id) REFERENCES shelters);
	CREATE POLICY visit ON visits USING (has_role('medic', org));
	CREATE INDEX by_due ON tasks (due);`
	m, err := Diff(flood, wanted)
	if err != nil {
		t.Fatal(err)
	}
	same(t, "text", m.Text, `CREATE ROLE medic GRANTED BY lead;
CREATE OR REPLACE POLICY report ON shelters FOR UPDATE OF note, occupancy
  USING (has_role('volunteer', org))
  WITH CHECK (occupancy BETWEEN -50 AND 50);
ALTER TABLE tasks ADD COLUMN due INT;
ALTER TABLE tasks ADD CHECK (due > 0);
CREATE INDEX by_due ON tasks (due);
DROP POLICY manage ON tasks;
CREATE TABLE visits (
  org TEXT,
  id TEXT,
  PRIMARY KEY (org, id),
  FOREIGN KEY (org, id) REFERENCES shelters (org, id)
);
CREATE POLICY visit ON visits FOR ALL
  USING (has_role('medic', org));
`)
	same(t, "steps", len(m.Steps), 8)
	_, migrated := extend(t, flood, m.Text)
	if m, err := Diff(migrated, wanted); err != nil || m.Text != "" {
		t.Errorf("after migrating: %+v, %v", m, err)
	}
}

func TestDiffRefusals(t *testing.T) {
	flood := load(t, examples.Flood)
	try := func(text string) error {
		_, err := Diff(flood, text)
		return err
	}
	for want, text := range map[string]string{
		"role observer cannot be removed":    editedFlood(t, "CREATE ROLE observer", "-- ") + "^",
		"who grants observer cannot change":  editedFlood(t, "observer    GRANTED BY coordinator", "^observer GRANTED BY lead"),
		"table assignments cannot be":        strings.ReplaceAll(examples.Flood, " assignments ", " jobs ") + "^",
		"tasks.title cannot be removed":      editedFlood(t, "TABLE tasks", "TABLE ^tasks", "  title ", "  -- "),
		"only the default of tasks.priority": editedFlood(t, "priority    INTEGER NOT NULL DEFAULT 3", "^priority TEXT NOT NULL DEFAULT 3"),
		"primary key of assignments":         editedFlood(t, "TABLE assignments", "TABLE ^assignments", "(org, task, volunteer)", "(task, org, volunteer)"),
		"assignments cannot gain":            editedFlood(t, "REFERENCES tasks", "REFERENCES ^shelters"),
		"old column capacity":                editedFlood(t, "capacity >= 0)", "capacity >= 0) CHECK (^capacity < 9)"),
		"no value for it":                    editedFlood(t, "  FOREIGN KEY (shelter_org", "  ^due INT NOT NULL, FOREIGN KEY (shelter_org"),
	} {
		refused(t, try, text, want)
	}
}

func TestDiffLoosensAndDrops(t *testing.T) {
	flood := load(t, examples.Flood+"CREATE VIEW open AS SELECT * FROM tasks;")
	wanted := editedFlood(t,
		"NOT NULL DEFAULT 3", "DEFAULT 2",
		"capacity >= 0", "capacity >= -1",
		"CHECK (closed IN (0, 1))", "",
		"CREATE INDEX tasks", "-- ",
	) + "CREATE VIEW open AS SELECT * FROM tasks WHERE status = 'open';"
	m, err := Diff(flood, wanted)
	if err != nil {
		t.Fatal(err)
	}
	same(t, "text", m.Text, `DROP VIEW open;
ALTER TABLE shelters ALTER CHECK (capacity >= 0) TO (capacity >= -1);
ALTER TABLE shelters DROP CHECK (closed IN (0, 1));
ALTER TABLE tasks ALTER COLUMN priority TO priority INTEGER DEFAULT 2 CHECK (priority BETWEEN 1 AND 5);
DROP INDEX tasks_by_shelter;
CREATE VIEW open AS SELECT * FROM tasks WHERE status = 'open';
`)
	_, migrated := extend(t, flood, m.Text)
	if m, err := Diff(migrated, wanted); err != nil || m.Text != "" {
		t.Errorf("after migrating: %+v, %v", m, err)
	}
}
