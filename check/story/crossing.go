package story

import (
	"fmt"
	"path/filepath"
	"time"
)

// In these stories values meet restores, full disks and a raise of the rules.
var crossingStories = []Story{
	{"a hub that is restored onto a full disk answers nothing old, and does not fork", []int{16, 26, 164, 171}, restoreOntoAFullDisk},
	{"a restore undoes no erasure, and finishes none that was called off", []int{30, 178, 179}, restoreAmidErasures},
	{"values outlast a raise that a phone has not heard of", []int{145, 178, 179}, valuesAcrossARaise},
	{"an export keeps an older backup that has the only copy of a value", []int{177, 189}, backupWithTheOnlyValue},
}

const countEvacuees = "SELECT count(*) FROM evacuees"

// answersOnly requires that for longer than a start may wait, a query gives these rows or no answer.
func (d *device) answersOnly(sql, want string) {
	for end := time.Now().Add(7 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		answer, err := d.try(query, object{"sql": sql})
		require(err != nil || answer.text("rows") == want, "%s: %s gives %v, and not %s", d.name, sql, answer, want)
	}
}

func restoreOntoAFullDisk(s *stage) {
	hub, mirror := s.foundEvacuees(), s.device("mirror")
	if !mirror.moveToOwnDisk() {
		return
	}
	hub.grant(mirror, "member", "*")
	mirror.start(append(soon, "--peer", hub.Listen)...)
	values := []value{mirror.photograph("north", "first", largeValue)}
	hub.holds(values...)
	mirror.stop()
	restore := mirror.backUp()
	mirror.start("--peer", hub.Listen)
	for _, free := range []int64{60_000, 1_000_000} {
		for _, group := range []string{"north", "south"} {
			values = append(values, mirror.photograph(group, fmt.Sprint(free), largeValue))
			for range 4 { // These do not fit in the room that the journal has already.
				mirror.write(fmt.Sprintf("UPDATE evacuees SET note = hex(randomblob(200000)) WHERE org = '%s' AND id = '%d'", group, free))
			}
		}
		all := fmt.Sprintf("[[%d]]", len(values))
		hub.holds(values...)
		restore()
		makeRoom := mirror.fillDisk(free)
		mirror.launch("--peer", hub.Listen)
		mirror.answersOnly(countEvacuees, all)
		mirror.awaitAlert("cannot_save")
		require(mirror.status().text("synced") == "false", "a replica that cannot save says that it is synced")
		mirror.kill()
		hub.kill()
		makeRoom()
		mirror.launch()
		mirror.answersOnly(countEvacuees, all)
		hub.start("--peer", mirror.Listen)
		mirror.await(countEvacuees, all)
		mirror.holds(values...)
	}
	hub.holds(mirror.photograph("south", "last", smallValue))
	hub.expect("SELECT count(*) FROM tidewatch_forks", "[[0]]")
	mirror.verify()
}

func restoreAmidErasures(s *stage) {
	// The hub fetches no large value, so the phone has the only copies.
	hub := s.foundEvacuees(append(soon, "--value-cache", "1")...)
	phone, thief := hub.enrolWith("phone", "north", soon...), hub.enrolWith("thief", "north", "--value-cache", "1")
	unwanted, wanted := phone.photograph("north", "unwanted", smallValue), phone.photograph("north", "wanted", largeValue)
	thief.await(countEvacuees, "[[2]]")
	thief.write(deleteEvacuee("wanted"))
	phone.await(countEvacuees, "[[1]]")
	phone.stop()
	thief.kill()
	backup := filepath.Join(s.dir, "backup.ops")
	phone.run("export", backup)
	restoreCopy := phone.backUp()
	restoreExport := func() {
		phone.wipe()
		phone.run("import", backup)
	}
	hub.revoke(thief, "")
	hub.write(deleteEvacuee("unwanted"))
	companion := hub.keepSynced()
	hub.erases(unwanted)
	companion.kill()
	// The killed hub may lose the phone's list of peers, and a folder that began empty then waits for every member.
	for _, absent := range []*device{companion, s.device("north"), s.device("south")} {
		hub.revoke(absent, "")
	}
	for n, restore := range []func(){restoreCopy, restoreExport} {
		hub.kill()
		restore()
		phone.launch(soon...)
		outwait()
		hub.start("--peer", phone.Listen)
		if n == 1 { // A folder that began empty has no address.
			phone.link(hub)
		}
		phone.await("SELECT id FROM evacuees", "[[wanted]]")
		if n == 1 { // The first import has skipped the value, as documented, since no row named it then.
			phone.run("import", backup)
		}
		phone.erases(unwanted)
		phone.holds(wanted)
		hub.lacks(unwanted, wanted)
	}
}

func valuesAcrossARaise(s *stage) {
	hub := s.device("founder")
	s.foundUnderRules1(evacuees, hub).upgrade(hub)
	hub.restart(soon...)
	phone := hub.enrolWith("phone", "north", soon...)
	kept, replaced := phone.photograph("north", "kept", largeValue), phone.photograph("north", "again", largeValue)
	hub.holds(kept, replaced)
	phone.call("POST /v1/network", object{"paused": true})
	hub.write(deleteEvacuee("again"))
	entered := hub.photograph("north", "again", largeValue)
	unheard, ofOldRow := phone.photograph("north", "unheard", smallValue), phone.put("north", smallValue)
	phone.write("INSERT INTO visits VALUES ('north', 'a', 'again', '" + ofOldRow.handle + "')")
	phone.call("POST /v1/network", object{"paused": false})
	for _, d := range []*device{hub, phone} {
		d.erases(replaced)
	}
	outwait()
	for _, d := range []*device{hub, phone} {
		d.holds(kept, entered, unheard, ofOldRow)
	}
	s.agree(hub)
}

func backupWithTheOnlyValue(s *stage) {
	hub := s.foundEvacuees()
	phone := hub.enrolWith("phone", "north", "--value-cache", "64")
	photo, backup := hub.photograph("north", "a", largeValue), filepath.Join(s.dir, "backup.ops")
	phone.reads(photo)
	phone.run("export", backup)
	phone.call(photo.evict(), nil)
	hub.wipe()
	phone.run("export", backup)
	files, err := filepath.Glob(backup + "*")
	must(err)
	for _, file := range files {
		hub.run("import", file)
	}
	hub.start("--accept-old-disk")
	hub.holds(photo)
}
