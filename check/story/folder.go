package story

import (
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// In these stories a folder has lost something, and must either get that back or say so.
var folderStories = []Story{
	{"the journal gives back what a power cut took from the log", []int{1, 23, 161}, logLosesItsTail},
	{"the journal mends a log that is damaged after a kill", []int{1, 17, 28, 161}, damageAfterAKill},
	{"either copy of the folder's facts is enough", []int{23, 27, 162}, oneCopyOfTheFacts},
	{"an accepted old disk does not pass a part for the whole", []int{16, 17, 163}, acceptedPart},
	{"a disk that was rolled back in place waits once a peer shows it its own write", []int{7, 16, 31}, rolledBackInPlace},
	{"members who have both lost part of a group wait, until one gives that up", []int{16, 28, 163}, lostGroup},
}

func (d *device) path(name string) string { return filepath.Join(d.folder.Dir, name) }

// addOne is a request that is not harmless to run twice.
func addOne(id string) object {
	request := transaction("INSERT INTO stock VALUES ('water', 1) ON CONFLICT DO UPDATE SET n = n + 1 RETURNING n")
	request["request_id"] = id
	return request
}

// addAndRepeat makes some requests, and returns what requires their retries to get the same answers and write nothing.
func (d *device) addAndRepeat(count int) (repeat func()) {
	var answers []string
	for n := range count {
		answers = append(answers, fmt.Sprint(d.call(execute, addOne(fmt.Sprint(n)))))
	}
	return func() {
		for n, want := range answers {
			got := fmt.Sprint(d.call(execute, addOne(fmt.Sprint(n))))
			require(got == want, "a retry gives %s, and not %s", got, want)
		}
		d.expect("SELECT n FROM stock WHERE id = 'water'", fmt.Sprintf("[[%d]]", count))
	}
}

func logLosesItsTail(s *stage) {
	founder := s.found(stock)
	founder.stop()
	synced, err := os.ReadFile(founder.path("ops.log"))
	must(err)
	founder.start()
	repeat := founder.addAndRepeat(10)
	founder.kill()
	must(os.WriteFile(founder.path("ops.log"), synced, 0o600))
	founder.start()
	repeat()
	s.agree(founder)
}

func damageAfterAKill(s *stage) {
	founder := s.found(notes)
	founder.writeNotes(10)
	founder.kill()
	founder.flipBit("note number 2")
	founder.start()
	founder.expect("SELECT count(*), min(body LIKE 'note number _') FROM notes", "[[10 1]]")
	s.agree(founder)
}

func oneCopyOfTheFacts(s *stage) {
	founder := s.found(stock)
	repeat := founder.addAndRepeat(5)
	for _, name := range []string{"journal.facts", "journal.facts.copy", "journal.times", "journal.times.copy"} {
		founder.stop()
		must(os.Remove(founder.path(name)))
		founder.start()
		repeat()
	}
	s.agree(founder)
}

// acceptedPart has a hub accept a log that is cut. A new device that has only the hub, or its export, must not take that for everything.
func acceptedPart(s *stage) {
	founder := s.found(notes)
	phone, tablet := s.device("phone"), s.device("tablet")
	founder.grant(phone, "member", "*")
	founder.grant(tablet, "member", "*")
	hub := founder.enrol("hub", "member", "*")
	founder.writeNotes(10)
	hub.take(founder)
	hub.damage("note number 5")
	hub.start("--accept-old-disk")
	phone.launch("--peer", hub.Listen)
	time.Sleep(time.Second)
	if answer, err := phone.try(query, object{"sql": "SELECT count(*) FROM notes"}); err == nil {
		require(answer.text("synced") == "false", "a part passes for the whole: %v", answer)
	}
	tablet.run("import", s.file("part.ops", hub.export()))
	tablet.launch()
	tablet.refuses("503 catching_up", query, object{"sql": "SELECT count(*) FROM notes"})
	hub.link(founder)
	phone.await("SELECT count(*) FROM notes", "[[10]]")
	phone.awaitStatus("synced", "true")
	s.agree(hub, phone, founder)
}

// rolledBackInPlace writes each file's old bytes over it, as the restore of a snapshot would.
func rolledBackInPlace(s *stage) {
	founder := s.found(notes)
	phone := founder.enrol("phone", "member", "*")
	phone.link(founder)
	phone.awaitStatus("synced", "true")
	phone.stop()
	snapshot := phone.files()
	delete(snapshot, "key")
	phone.start()
	phone.writeNotes(10)
	phone.awaitStatus("unacknowledged", "0")
	phone.stop()
	for name, content := range snapshot {
		must(os.WriteFile(phone.path(name), []byte(content), 0o600))
	}
	phone.launch()
	s.eventually(func() { phone.write("INSERT INTO notes SELECT 100, count(*) FROM notes") })
	phone.expect("SELECT body FROM notes WHERE id = 100", "[[10]]")
	s.agree(founder, phone)
	founder.expect("SELECT count(*) FROM tidewatch_forks", "[[0]]")
}

// lostGroup wipes one member of the south, and cuts the log of the only other.
func lostGroup(s *stage) {
	founder := s.foundGroups()
	cut, wiped := founder.enrol("cut", "lead", "south"), founder.enrol("wiped", "lead", "south")
	founder.stop()
	wiped.link(cut)
	cut.write(task("south", "kept"))
	wiped.await(allTasks, "[[south kept]]")
	wiped.write(task("south", "destroyed"))
	cut.await("SELECT count(*) FROM tasks", "[[2]]")
	wiped.wipe()
	cut.damage("destroyed")
	cut.launch()
	wiped.launch("--peer", cut.Listen)
	time.Sleep(giveUp + time.Second)
	for _, d := range []*device{cut, wiped} {
		d.refuses("503 catching_up", query, object{"sql": allTasks})
	}
	cut.restart("--give-up-lost-work", "--peer", wiped.Listen)
	for _, d := range []*device{cut, wiped} {
		s.eventually(func() { d.write(task("south", d.name)) })
	}
	for _, d := range []*device{cut, wiped} {
		d.await(allTasks, "[[south cut] [south kept] [south wiped]]")
		d.awaitStatus("synced", "true")
	}
}
