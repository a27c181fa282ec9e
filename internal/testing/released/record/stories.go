package main

import (
	"fmt"
	"path/filepath"

	"tidewatch.example/tidewatch/internal/testing/released"
)

const plainSchema = `
CREATE ROLE coordinator GRANTED BY founder;
CREATE ROLE volunteer GRANTED BY coordinator ALLOWANCE 4 MB;
CREATE TABLE shelters (id TEXT PRIMARY KEY, name TEXT NOT NULL, phone TEXT UNIQUE, occupancy COUNTER, lat REAL, photo BLOB, old TEXT);
CREATE TABLE supplies (
  shelter TEXT REFERENCES shelters ON DELETE CASCADE ON UPDATE CASCADE, item TEXT, quantity COUNTER, PRIMARY KEY (shelter, item));
CREATE TABLE tasks (id INTEGER PRIMARY KEY, title TEXT NOT NULL, shelter TEXT REFERENCES shelters ON DELETE SET NULL ON UPDATE CASCADE);
CREATE TABLE notes (body TEXT);
CREATE VIRTUAL TABLE search USING fts5(title, content = 'tasks', content_rowid = 'id');
CREATE VIEW found AS SELECT title FROM search WHERE search MATCH 'pump';
CREATE POLICY work ON shelters USING (has_role('volunteer'));
CREATE POLICY work ON supplies USING (has_role('volunteer'));
CREATE POLICY work ON tasks USING (has_role('volunteer'));
CREATE POLICY work ON notes USING (has_role('volunteer'));`

// plainStory is a database without groups, and with two founders of whom either can act.
func plainStory(w *world) {
	hq, deputy := w.device("hq"), w.device("deputy")
	hq.found(plainSchema, "--founder", deputy.key, "--threshold", "1")
	deputy.start("--peer", hq.addr)
	deputy.awaitReady()
	phone := hq.invite("unsent", "coordinator", "*")
	killed, damaged := hq.invite("killed", "volunteer", "*"), hq.invite("damaged", "volunteer", "*")
	all := []*device{hq, deputy, phone, killed, damaged}
	w.rows = [][2]string{
		{"shelters", `["school"]`}, {"shelters", `["gym"]`}, {"shelters", `["hall"]`}, {"shelters", `["barn"]`},
		{"supplies", `["school","water"]`}, {"supplies", `["arena","water"]`}, {"supplies", `["barn","water"]`},
	}

	w.further = []string{
		`UPDATE tasks SET title = 'fire the triggers' WHERE title = 'unsent'`,
		`UPDATE supplies SET quantity = quantity + 1`,
		`UPDATE shelters SET name = 'College' WHERE id = 'school'`,
		`DELETE FROM shelters WHERE id = 'arena'`,
	}

	w.note(hq.write(
		`INSERT INTO shelters VALUES ('school', 'École', '101', 10, 51.5, x'00ff', 'a'), ('gym', 'Gym', '102', 20, -0.25, NULL, 'b'),
			('hall', 'Hall', NULL, 0, NULL, NULL, NULL), ('barn', 'Barn', NULL, 3, NULL, NULL, NULL), ('mill', 'Mill', NULL, 1, NULL, NULL, NULL)`,
		`INSERT INTO tasks (title, shelter) VALUES ('mend the pump', 'hall'), ('count the beds', 'gym') RETURNING id`,
		`INSERT INTO supplies SELECT id, 'water', 100 FROM shelters`))
	w.sync(all...)

	// Each kind of clash: counters, two inserts of one key, a cascade, a key that is used again, and a UNIQUE.
	part(all...)
	w.note(hq.write(
		`UPDATE supplies SET quantity = quantity + 5 WHERE shelter = 'school'`,
		`INSERT INTO shelters (id, name, occupancy) VALUES ('arena', 'Arena', 20)`,
		`INSERT INTO supplies VALUES ('arena', 'water', 100)`,
		`DELETE FROM shelters WHERE id IN ('hall', 'barn')`,
		`INSERT INTO shelters (id, name, phone) VALUES ('barn', 'New barn', '555')`,
		`INSERT INTO supplies VALUES ('barn', 'water', 5)`))
	w.note(phone.write(
		`UPDATE supplies SET quantity = quantity - 30`,
		`INSERT INTO supplies VALUES ('hall', 'soup', 7), ('barn', 'soup', 8), ('school', 'cots', 2)`,
		`INSERT INTO shelters (id, name, phone) VALUES ('church', 'Church', '555')`))
	killed.write(
		`UPDATE shelters SET occupancy = 40 WHERE id = 'school'`,
		`INSERT INTO shelters (id, name, occupancy) VALUES ('arena', 'Arena', 20)`,
		`INSERT INTO supplies VALUES ('arena', 'water', 100)`,
		`INSERT INTO supplies VALUES ('school', 'cots', 4)`)
	damaged.write(`UPDATE shelters SET name = 'School', occupancy = occupancy + 2 WHERE id = 'school'`)
	w.sync(all...)

	// A thief, its accomplice, a revocation with a cut, and a revocation that is withdrawn.
	thief, accomplice := hq.invite("thief", "coordinator", "*"), w.device("accomplice")
	honest := thief.write(`UPDATE supplies SET quantity = quantity + 1 WHERE item = 'cots'`)
	thief.post("/v1/grants", object{"key": accomplice.key, "role": "volunteer", "scope": "*"})
	w.note(thief.write(`DELETE FROM shelters WHERE id = 'school'`))
	w.sync(append(all, thief)...)
	thief.stop()
	w.note(hq.post("/v1/revocations", object{"key": thief.key, "keep_through": honest}))
	part(hq)
	mistake := hq.post("/v1/revocations", object{"key": killed.key, "keep_none": true})
	hq.call("DELETE", "/v1/revocations/"+mistake, nil)
	hq.post("/v1/top-ups", object{"key": killed.key})
	hq.post("/v1/names", object{"key": killed.key, "name": "Vera"})
	w.sync(all...)

	// Concurrent schema changes give one name to two columns, so one founder's view fails, as does the view on the
	// dropped column. The new policy cancels a write that had not seen it.
	part(all...)
	hq.migrate(`ALTER TABLE tasks ADD COLUMN due TEXT DEFAULT 'today';
		CREATE VIEW hq_due AS SELECT title, due FROM tasks;
		ALTER TABLE shelters DROP COLUMN old; ALTER TABLE shelters RENAME COLUMN lat TO latitude;`)
	w.note(hq.migrate(`ALTER ROLE volunteer ALLOWANCE 8 MB;
		CREATE OR REPLACE POLICY work ON supplies USING (has_role('volunteer')) WITH CHECK (quantity < 1000);`))
	deputy.migrate(`ALTER TABLE tasks ADD COLUMN due INTEGER DEFAULT 7;
		CREATE VIEW deputy_due AS SELECT title, due FROM tasks;
		CREATE VIEW old_names AS SELECT old FROM shelters;`)
	phone.write(`UPDATE shelters SET lat = 1.5, old = 'c' WHERE id = 'mill'`, `INSERT INTO supplies VALUES ('mill', 'sand', 5000)`)
	w.sync(all...)
	hq.write(`CREATE TRIGGER renamed AFTER UPDATE OF title ON tasks BEGIN INSERT INTO notes VALUES ('renamed: ' || new.title); END;`)
	w.sync(all...)
	w.note(phone.write(`UPDATE tasks SET title = 'mend the big pump' WHERE title = 'mend the pump'`))
	w.sync(all...)

	hq.write(`INSERT INTO notes VALUES ('this decays')`)
	w.addBulk(hq)
	w.sync(all...)
	late := w.device("catching-up")
	hq.post("/v1/grants", object{"key": late.key, "role": "volunteer", "scope": "*"})
	w.sync(all...)
	late.fetchPart(hq, partBytes)
	hq.keepTicket("volunteer", "*")
	hq.run("export", filepath.Join(w.dir, released.BackupFile))

	part(all...)
	phone.write(
		`UPDATE supplies SET quantity = quantity + 11 WHERE shelter = 'school'`,
		`UPDATE shelters SET name = 'Windmill' WHERE id = 'mill'`,
		`INSERT INTO tasks (title) VALUES ('unsent') RETURNING title`)
	killed.write(`UPDATE supplies SET quantity = quantity + 13 WHERE shelter = 'school'`, `DELETE FROM shelters WHERE id = 'barn'`)
	damaged.write(`UPDATE supplies SET quantity = quantity + 17 WHERE shelter = 'school'`)
	killed.kill()
	stop(hq, deputy, phone, damaged)
	damaged.decay("this decays")
	w.kept = append(all, late)
}

const groupsSchema = `
CREATE ROLE lead GRANTED BY founder;
CREATE ROLE coordinator GRANTED BY lead ALLOWANCE 64 MB, 1 MB IN ROOT;
CREATE ROLE volunteer GRANTED BY coordinator ALLOWANCE 4 MB;
CREATE TABLE shelters (id TEXT PRIMARY KEY, name TEXT NOT NULL);
CREATE TABLE notes (body TEXT);
CREATE TABLE supplies (
  org TEXT, shelter TEXT REFERENCES shelters ON DELETE CASCADE, item TEXT, quantity COUNTER, PRIMARY KEY (org, shelter, item)
) PARTITION BY (org);
CREATE POLICY work ON shelters USING (has_role('coordinator'));
CREATE POLICY work ON supplies USING (has_role('volunteer', org));`

// groupsStory is a database with two groups.
func groupsStory(w *world) {
	hub := w.device("hub")
	hub.found(groupsSchema)
	north, south := hub.invite("north", "coordinator", "north"), hub.invite("killed", "coordinator", "south")
	dropper := hub.invite("dropper", "lead", "*")
	phone, damaged := north.invite("unsent", "volunteer", "north"), south.invite("damaged", "volunteer", "south")
	all := []*device{hub, north, south, dropper, phone, damaged}
	w.rows = [][2]string{{"shelters", `["gym"]`}, {"supplies", `["north","school","water"]`}, {"supplies", `["south","school","water"]`}}
	w.further = []string{`UPDATE supplies SET quantity = quantity + 1 WHERE org = 'south'`, `DELETE FROM supplies WHERE item = 'soup'`}

	hub.write(`INSERT INTO shelters VALUES ('school', 'School'), ('gym', 'Gym')`)
	w.sync(all...)
	w.note(north.write(`INSERT INTO supplies SELECT 'north', id, 'water', 100 FROM shelters`))
	w.note(south.write(`INSERT INTO supplies SELECT 'south', id, 'water', 200 FROM shelters`))
	w.sync(all...)

	part(all...)
	w.note(north.write(`DELETE FROM shelters WHERE id = 'gym'`))
	phone.write(`UPDATE supplies SET quantity = quantity + 5`, `INSERT INTO supplies VALUES ('north', 'gym', 'soup', 3)`)
	damaged.write(`UPDATE supplies SET quantity = quantity - 20`, `INSERT INTO supplies VALUES ('south', 'school', 'cots', 6)`)
	dropper.write(`UPDATE supplies SET quantity = quantity + 2 WHERE org = 'south'`)
	w.sync(all...)

	// A group's coordinator makes the first revocation, and the founder the second.
	thief, rogue := north.invite("thief", "volunteer", "north"), hub.invite("rogue", "coordinator", "south")
	honest := thief.write(`UPDATE supplies SET quantity = quantity + 1`)
	w.note(thief.write(`UPDATE supplies SET quantity = 0`))
	kept := rogue.write(`UPDATE supplies SET quantity = quantity + 3`)
	rogue.write(`DELETE FROM supplies`)
	w.sync(append(all, thief, rogue)...)
	stop(thief, rogue)
	w.note(north.post("/v1/revocations", object{"key": thief.key, "keep_through": honest}))
	w.note(hub.post("/v1/revocations", object{"key": rogue.key, "keep_through": kept}))
	w.sync(all...)
	w.note(hub.migrate(`ALTER TABLE supplies ADD COLUMN note TEXT DEFAULT 'none';
		CREATE OR REPLACE POLICY work ON supplies USING (has_role('volunteer', org)) WITH CHECK (quantity < 1000);`))
	w.sync(all...)

	south.write(`UPDATE supplies SET note = 'this decays' WHERE item = 'cots'`)
	w.addBulk(hub)
	late := w.device("catching-up")
	hub.post("/v1/grants", object{"key": late.key, "role": "lead", "scope": "*"})
	w.sync(all...)
	late.fetchPart(hub, partBytes)

	dropper.stop()
	dropper.follow = []string{"north"}
	dropper.start("--peer", hub.addr)
	w.sync(all...)
	dropper.call("DELETE", "/v1/groups/south", nil)
	dropper.awaitReady()
	north.keepTicket("volunteer", "north")
	hub.run("export", filepath.Join(w.dir, released.BackupFile))

	part(all...)
	phone.write(`UPDATE supplies SET quantity = quantity + 11`, `INSERT INTO supplies VALUES ('north', 'school', 'soup', 9, 'unsent')`)
	north.post("/v1/grants", object{"key": w.device("absent").key, "role": "volunteer", "scope": "north", "name": "unsent grant"})
	south.write(`UPDATE supplies SET quantity = quantity + 13`, `INSERT INTO shelters VALUES ('mill', 'Mill')`)
	damaged.write(`UPDATE supplies SET quantity = quantity + 17`)
	south.kill()
	stop(hub, north, dropper, phone, damaged)
	damaged.decay("this decays")
	w.kept = append(all, late)
}

// requestsStory is a database with groups, in which grants have been asked for with request ids. A name in a group is an operation of its own.
func requestsStory(w *world) {
	hub := w.device("hub")
	hub.found(groupsSchema)
	for i, g := range [][2]string{{"coordinator", "north"}, {"volunteer", "north"}, {"volunteer", "south"}} {
		id := fmt.Sprint("grant-", i)
		request := object{"key": w.device(id).key, "role": g[0], "scope": g[1], "name": id, "request_id": id}
		hub.actions = append(hub.actions, hub.ask("POST", "/v1/grants", request, "op", "ops"))
	}
	hub.run("export", filepath.Join(w.dir, released.BackupFile))
	hub.stop()
	w.kept = []*device{hub}
}

// note marks an operation as a moment for past views.
func (w *world) note(op string) { w.moments = append(w.moments, op) }

// partBytes is how much a link carries before it fails, which is less than addBulk's rows take when they are packed.
const partBytes = 50_000

// addBulk makes a database large enough to be fetched in part. It deletes the rows again, to keep the record small.
func (w *world) addBulk(d *device) {
	for range 12 {
		d.post("/v1/execute", object{"statements": []object{{"sql": `INSERT INTO notes VALUES (hex(randomblob(5000)))`}}})
	}
	d.write(`DELETE FROM notes WHERE length(body) > 1000`)
}
