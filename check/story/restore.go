package story

import (
	"fmt"
	"path/filepath"
	"strings"
	"time"
)

// In these stories a device has lost part of its history, and is used before it has all of that back.
var restoreStories = []Story{
	{"a restored folder does not replace a later backup", []int{17, 30}, exportOfAnOldCopy},
	{"a command answers nothing from a log that is cut", []int{7, 28, 107}, commandOnACutLog},
	{"sync does not end well while writes wait in salvage", []int{17, 21}, syncWithSalvage},
	{"sync sends again what a peer has lost", []int{20, 21}, syncWithARestoredPeer},
	{"a device with only its key waits for the peer that has its write", []int{7, 15, 16}, func(s *stage) { absentKeeper(s, (*device).wipe) }},
	{"so does one whose log is cut", []int{7, 15, 16, 28}, func(s *stage) { absentKeeper(s, func(d *device) { d.damage("by the hub") }) }},
	{"two restored members of a group wait for a third that is away, and no longer", []int{8, 30}, twoRestoredInAGroup},
}

// writeNotes writes some notes, each in a transaction of its own.
func (d *device) writeNotes(count int) {
	for n := range count {
		d.write(fmt.Sprintf("INSERT INTO notes VALUES (%d, 'note number %[1]d')", n))
	}
}

func exportOfAnOldCopy(s *stage) {
	founder := s.found(notes)
	phone := founder.enrol("phone", "member", "*")
	phone.stop()
	restore := phone.backUp()
	phone.run("sql", "INSERT INTO notes VALUES (1, 'only in the backup')")
	backup := filepath.Join(s.dir, "backup.ops")
	phone.run("export", backup)
	restore()
	// It may fail, but must not leave a backup with less in it.
	phone.folder.Run("export", backup)
	founder.run("import", backup)
	founder.await("SELECT id FROM notes", "[[1]]")
}

func commandOnACutLog(s *stage) {
	founder := s.found(notes)
	phone := founder.enrol("phone", "member", "*")
	phone.link(founder)
	phone.writeNotes(10)
	phone.awaitStatus("unacknowledged", "0")
	phone.stop()
	phone.damage("note number 2")
	// Each may fail. The first finds the damage, and the others must neither answer from what is left nor fork the key.
	phone.folder.Run("verify")
	out, err := phone.folder.Output("sql", "SELECT 'found ' || count(*) FROM notes")
	require(err != nil || strings.Contains(string(out), "found 10"), "of ten notes, the command gives %s", out)
	phone.folder.Run("sql", "INSERT INTO notes VALUES (10, 'a fork')")
	phone.start()
	phone.expect("SELECT count(*) FROM notes WHERE id < 10", "[[10]]")
	s.agree(founder, phone)
	founder.expect("SELECT count(*) FROM tidewatch_forks", "[[0]]")
}

func syncWithSalvage(s *stage) {
	founder := s.found(notes)
	phone := founder.enrol("phone", "member", "*")
	phone.writeNotes(10)
	phone.stop()
	phone.damage("note number 2")
	// This goes on for the whole wait, which is long enough for a sync that would end well.
	if phone.folder.Run("sync", "--peer", founder.Listen, "--wait", giveUp.String()) == nil {
		founder.expect("SELECT count(*) FROM notes", "[[10]]")
	}
}

// syncWithARestoredPeer replaces the disk of the only peer that has acknowledged a phone's writes.
func syncWithARestoredPeer(s *stage) {
	const written = 200
	founder := s.found(notes)
	hub, phone := founder.enrol("hub", "member", "*"), founder.enrol("phone", "member", "*")
	phone.link(hub)
	phone.writeNotes(written)
	phone.awaitStatus("unacknowledged", "0")
	phone.stop()
	hub.wipe()
	hub.launch("--peer", founder.Listen) // The founder has never met the hub, and so cannot end its wait for the phone.
	s.eventually(func() { hub.call(query, object{"sql": "SELECT id FROM notes", "stale": true}) })
	phone.run("sync", "--peer", hub.Listen, "--wait", patience.String())
	hub.await("SELECT count(*) FROM notes", fmt.Sprintf("[[%d]]", written))
}

// absentKeeper has a phone lose a write that only the hub has. The hub is away, and the founder has given up on it.
func absentKeeper(s *stage, lose func(*device)) {
	founder := s.found(notes)
	hub, phone := founder.enrol("hub", "member", "*"), founder.enrol("phone", "member", "*")
	phone.write("INSERT INTO notes VALUES (1, 'known to all')")
	meet(founder, hub, phone)
	founder.link(hub)
	founder.awaitStatus("synced", "true")
	founder.stop()
	hub.write("INSERT INTO notes VALUES (2, 'by the hub')")
	phone.link(hub)
	phone.await("SELECT count(*) FROM notes", "[[2]]")
	phone.write("INSERT INTO notes VALUES (3, 'known to the hub')")
	phone.awaitStatus("unacknowledged", "0")
	phone.stop()
	hub.stop()
	lose(phone)
	founder.start()
	away := hub.gate()
	phone.launch("--peer", away.addr, "--peer", founder.Listen)
	time.Sleep(3*giveUp + 2*time.Second)
	phone.refuses("503 catching_up", query, object{"sql": "SELECT id FROM notes"})
	hub.start("--peer", founder.Listen)
	away.openTo(hub.Listen)
	var first object
	s.eventually(func() { first = phone.call(query, object{"sql": "SELECT id FROM notes ORDER BY id"}) })
	require(first.text("rows") == "[[1] [2] [3]]", "the phone's first answer is %v", first)
}

// twoRestoredInAGroup restores two members of the south at once. The third is switched off, and holds none of their writes.
// The copy cannot know that, so two members of the north who stay up do not end its wait.
func twoRestoredInAGroup(s *stage) {
	founder := s.foundGroups()
	north, otherNorth := founder.enrol("north lead", "lead", "north"), founder.enrol("other north lead", "lead", "north")
	first, second := founder.enrol("first", "lead", "south"), founder.enrol("second", "lead", "south")
	third := founder.enrol("third", "lead", "south")
	founder.stop()
	otherNorth.link(north)
	third.link(second)
	third.awaitStatus("synced", "true")
	second.awaitStatus("synced", "true")
	third.stop()
	second.link(first)
	for _, d := range []*device{first, second} {
		d.link(north)
		d.link(otherNorth)
		d.write("INSERT INTO sites VALUES ('" + d.name + "')")
		d.write(task("south", d.name))
		d.awaitStatus("unacknowledged", "0")
	}
	second.stop()
	restore := second.backUp()
	restore()
	first.wipe()
	first.launch("--peer", north.Listen, "--peer", otherNorth.Listen)
	second.launch("--peer", north.Listen, "--peer", otherNorth.Listen, "--peer", first.Listen)
	time.Sleep(3*giveUp + 2*time.Second)
	second.refuses("503 catching_up", query, object{"sql": allTasks})
	third.launch("--peer", second.Listen, "--peer", first.Listen)
	for _, d := range []*device{first, second} {
		d.await(allTasks, "[[south first] [south second]]")
	}
}
