package main

import (
	"fmt"
	"path/filepath"

	"tidewatch.example/tidewatch/internal/testing/released"
)

// procedureSchemas has, for each story of procedures, the change of the schema with which the story ends. Later builds refuse all but the first.
var procedureSchemas = map[string]string{
	"sound":   `ALTER TABLE notes ADD COLUMN body TEXT;`,
	"unique":  `ALTER TABLE beds ADD COLUMN locker INTEGER; CREATE UNIQUE INDEX lockers ON beds (org, locker); CREATE POLICY pick ON beds FOR UPDATE OF locker USING (has_role('volunteer', org));`,
	"renamed": `ALTER TABLE stops RENAME TO halts;`,
}

// proceduresStory is a database whose table of beds has become decided. It has a handover, a refusal, an undoing and a call that is pending.
func proceduresStory(w *world, lastChange string) {
	hub := w.device("hub")
	hub.found(released.BedsSchema + `; CREATE POLICY manage ON beds USING (has_role('volunteer', org));`)
	desk, office := hub.invite("desk", "decider", "north"), hub.invite("office", "decider", "north")
	vera, thief := hub.invite("vera", "volunteer", "north"), hub.invite("thief", "volunteer", "north")
	all := []*device{hub, desk, office, vera, thief}
	vera.write(`INSERT INTO beds VALUES ('north', 1, NULL), ('north', 2, NULL), ('north', 3, NULL)`)
	w.sync(all...)
	hub.migrate(released.BedsSchema + released.BookingSchema)
	w.sync(all...)
	book := func(d *device, bed, waitMs int, want string) {
		request := object{"procedure": "book", "group": "north", "args": object{"bed": bed}, "id": fmt.Sprint(d.name, bed), "wait_ms": waitMs}
		if state := d.call("POST", "/v1/calls", request)["state"]; state != want {
			panicf("%s's call for bed %d is %v", d.name, bed, state)
		}
	}
	hub.call("POST", "/v1/appointments", object{"group": "north", "decider": office.key, "witness": desk.key})
	book(vera, 1, 60000, "confirmed")
	hub.call("POST", "/v1/appointments", object{"group": "north", "decider": desk.key, "witness": office.key})
	book(thief, 1, 60000, "refused")
	book(thief, 2, 60000, "confirmed")
	w.sync(all...)
	thief.stop()
	all = all[:4]
	hub.post("/v1/revocations", object{"key": thief.key, "keep_none": true})
	w.sync(all...)
	book(vera, 2, 60000, "confirmed")
	w.sync(all...)
	hub.migrate(lastChange)
	w.sync(all...)
	hub.run("export", filepath.Join(w.dir, released.BackupFile))
	stop(desk, office)
	vera.write(`INSERT INTO calls (org, id, name, args) VALUES ('north', 'vera3', 'book', '{"bed":3}')`)
	stop(hub, vera)
	w.kept = all
}

// recountingStory is a database in which a procedure has recounted a counter, which later builds do not let a procedure do.
func recountingStory(w *world) {
	hub := w.device("hub")
	hub.found(released.BedsSchema + released.BookingSchema + `
		CREATE TABLE shelf (org TEXT, item TEXT, n COUNTER, PRIMARY KEY (org, item)) PARTITION BY (org);
		CREATE POLICY count ON shelf USING (has_role('decider', org));
		CREATE PROCEDURE stocktake (n INTEGER) FOR founder BEGIN UPDATE shelf SET n = :n WHERE org = :org; END;`)
	desk := hub.invite("desk", "decider", "north")
	hub.write(`INSERT INTO shelf VALUES ('north', 'water', 40)`)
	hub.call("POST", "/v1/appointments", object{"group": "north", "decider": desk.key, "witness": desk.key})
	for _, n := range []int{55, 55} {
		hub.call("POST", "/v1/calls", object{"procedure": "stocktake", "group": "north", "args": object{"n": n}, "wait_ms": 60000})
	}
	w.sync(hub, desk)
	hub.run("export", filepath.Join(w.dir, released.BackupFile))
	stop(hub, desk)
	w.kept = []*device{hub}
}
