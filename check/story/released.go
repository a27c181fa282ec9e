package story

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"tidewatch.example/tidewatch/check/replica"
)

// Upgrades lists the stories in which the first release makes the folders. They need Setting.Released.
var Upgrades = []Story{
	{"an upgrade keeps requests, tickets, times of receipt and unsent writes", []int{1, 23, 86, 96, 143, 144}, upgradeKeepsAll},
	{"an upgrade that is killed loses nothing", []int{1, 23, 143}, killedUpgrade},
	{"an upgrade does not end a restored folder's wait", []int{16, 143}, func(s *stage) { upgradeWhileWaiting(s, (*device).restoreOldCopy) }},
	{"nor that of a folder whose log is cut", []int{28, 143}, func(s *stage) { upgradeWhileWaiting(s, (*device).cutLog) }},
	{"groups are upgraded one device at a time, and then raised", []int{125, 126, 143, 144, 145, 160}, upgradeOfGroups},
	{"an export of the first release restores a device", []int{30, 143}, releasedExport},
}

// foundWithTheRelease founds a database with the first release, which new devices then run too.
func (s *stage) foundWithTheRelease(schema string) *device {
	s.binary = s.Released
	return s.found(schema)
}

// upgrade kills the replica, and starts the build under test on its folder. New devices run that build from then on.
func (d *device) upgrade(flags ...string) {
	d.kill()
	d.binary, d.folder.Binary = d.Binary, d.Binary
	d.launch(flags...)
}

func upgradeKeepsAll(s *stage) {
	founder := s.foundWithTheRelease(relief + stock)
	founder.write("INSERT INTO shelters VALUES ('hall', 'Hall', 0)")
	thief, phone := founder.enrol("thief", "volunteer", "north"), founder.enrol("phone", "volunteer", "north")
	thief.write(deliver("honest"))
	founder.take(thief)
	time.Sleep(50 * time.Millisecond)
	theft := time.Now().Format(time.RFC3339Nano)
	time.Sleep(50 * time.Millisecond)
	thief.write(deliver("stolen"))
	founder.take(thief)
	repeat := founder.addAndRepeat(5)
	ticket := founder.invite("volunteer", object{}).text("ticket")
	phone.write(deliver("unsent"))

	founder.upgrade("--listen", founder.Listen)
	founder.await("SELECT 1", "[[1]]")
	repeat()
	s.device("guest").run("join", ticket)
	require(s.device("late").folder.Run("join", ticket) != nil, "the ticket let in one too many")
	answer := founder.call(revoke, object{"key": thief.key, "since": theft})
	require(answer["warning"] == nil, "the revocation warns: %v", answer)

	phone.link(founder)
	time.Sleep(time.Second)
	for _, d := range []*device{founder, phone} {
		require(d.status().text("synced") == "false", "%s is synced with another build", d.name)
	}
	phone.awaitStatus("unacknowledged", "1")
	phone.upgrade("--peer", founder.Listen)
	founder.await(allItems, "[[honest] [unsent]]")
	phone.await(allItems, "[[honest] [unsent]]")
	s.agree(founder, phone)

	founder.stop()
	before := founder.files()
	require(replica.Folder{Binary: s.Released, Dir: founder.folder.Dir}.Run("sql", "SELECT 1") != nil, "the first release opens a migrated folder")
	for name, content := range founder.files() {
		require(content == before[name], "the first release has changed %s", name)
	}
}

// files is the contents of the folder, by name.
func (d *device) files() map[string]string {
	entries, err := os.ReadDir(d.folder.Dir)
	must(err)
	files := map[string]string{}
	for _, entry := range entries {
		if entry.Type().IsRegular() {
			content, err := os.ReadFile(d.path(entry.Name()))
			must(err)
			files[entry.Name()] = string(content)
		}
	}
	return files
}

// killedUpgrade kills the first start a little later each time, until one has ended by itself.
func killedUpgrade(s *stage) {
	founder := s.foundWithTheRelease(stock)
	repeat := founder.addAndRepeat(200)
	founder.kill()
	for wait, ended := time.Millisecond, false; !ended; wait += wait/20 + time.Millisecond {
		command := exec.CommandContext(s.ctx, s.Binary, "sql", "SELECT 1", "--dir", founder.folder.Dir)
		must(command.Start())
		timer := time.AfterFunc(wait, func() { command.Process.Kill() })
		err := command.Wait()
		timer.Stop()
		ended = command.ProcessState.Exited()
		require(!ended || err == nil, "after a kill, the first start fails: %v", err)
	}
	founder.upgrade()
	founder.await("SELECT 1", "[[1]]")
	repeat()
	s.agree(founder)
}

// restoreOldCopy puts back the copy that upgradeWhileWaiting made.
func (d *device) restoreOldCopy() {
	d.kill()
	must(errors.Join(os.RemoveAll(d.folder.Dir), replica.Folder{Dir: d.folder.Dir + ".backup"}.CopyTo(d.folder.Dir)))
}

func (d *device) cutLog() { d.damage("note number 2") }

// upgradeWhileWaiting has the first release find that a folder lacks something, while its peer is away.
func upgradeWhileWaiting(s *stage, lose func(*device)) {
	founder := s.foundWithTheRelease(notes)
	phone := founder.enrol("phone", "member", "*")
	phone.stop()
	phone.backUp()
	phone.start("--peer", founder.Listen)
	phone.writeNotes(10)
	phone.awaitStatus("unacknowledged", "0")
	lose(phone)
	founder.upgrade()
	away := founder.gate()
	const count = "SELECT count(*) FROM notes"
	phone.launch("--peer", away.addr)
	time.Sleep(time.Second)
	phone.refuses("503 catching_up", query, object{"sql": count})
	phone.upgrade("--peer", away.addr)
	time.Sleep(giveUp + time.Second)
	phone.refuses("503 catching_up", query, object{"sql": count})
	away.open()
	var first object
	s.eventually(func() { first = phone.call(query, object{"sql": count}) })
	require(first.text("rows") == "[[10]]", "the phone's first answer is %v", first)
	phone.write("INSERT INTO notes VALUES (10, 'no fork')")
	s.agree(founder, phone)
	founder.expect("SELECT count(*) FROM tidewatch_forks", "[[0]]")
}

func upgradeOfGroups(s *stage) {
	founder := s.foundWithTheRelease(groups)
	north, south := founder.enrol("north lead", "lead", "north"), founder.enrol("south lead", "lead", "south")
	hub := founder.enrol("hub", "lead", "*")
	vera, thief := north.enrol("vera", "member", "north"), north.enrol("thief", "member", "north")
	linked := []*device{north, south, hub, vera}
	for _, d := range linked {
		d.link(founder)
	}
	north.revoke(thief, "")
	hub.write(task("south", "by the hub"))
	s.eventually(func() { vera.write(task("north", "before")) })
	for _, d := range []*device{founder, hub} {
		d.await(allTasks, "[[north before] [south by the hub]]")
	}
	hub.restart("--follow", "north")
	s.eventually(func() { hub.call("DELETE /v1/groups/south", nil) })

	founder.upgrade("--listen", founder.Listen)
	vera.write(task("north", "unsent"))
	for _, d := range linked {
		d.upgrade()
	}
	var first object
	s.eventually(func() {
		first = hub.call(query, object{"sql": "SELECT id FROM tasks WHERE org = 'south'"})
		require(first.text("rows") != "[]" || first["unsynced_groups"] == nil, "the south has not come")
	})
	require(first.text("rows") == "[[by the hub]]", "the hub takes a group that it dropped for empty: %v", first)
	s.eventually(func() { hub.write(task("south", "again")) })
	founder.await("SELECT count(*) FROM tasks", "[[4]]")
	s.eventually(func() { north.call("POST /v1/top-ups", object{"group": "north"}) })
	founder.write("INSERT INTO sites VALUES ('raised')")
	thief.upgrade("--peer", south.Listen, "--peer", hub.Listen)
	vera.await("SELECT id FROM sites", "[[raised]]")
	vera.write(task("north", "after"))
	hub.await("SELECT count(*) FROM tasks", "[[5]]")
	founder.await("SELECT count(*) FROM tasks", "[[5]]")
	s.agree(founder, hub)
	founder.expect("SELECT count(*) FROM tidewatch_forks", "[[0]]")
	read := thief.call(query, object{"sql": "SELECT id FROM sites", "stale": true})
	require(read.text("rows") == "[]", "a key that was revoked before the upgrade reads %v", read)
}

func releasedExport(s *stage) {
	founder := s.foundWithTheRelease(groups)
	north := founder.enrol("north lead", "lead", "north")
	vera := north.enrol("vera", "member", "north")
	for n := range 3 {
		vera.write(task("north", fmt.Sprint(n)))
	}
	backup := filepath.Join(s.dir, "backup.ops")
	vera.run("export", backup)
	north.upgrade()
	vera.wipe()
	vera.folder.Binary = s.Binary
	vera.run("import", backup)
	// The first release left no list of peers with anyone, so the folder would wait for every member.
	vera.start("--accept-old-disk", "--peer", north.Listen)
	vera.write(task("north", "3"))
	north.await("SELECT count(*) FROM tasks", "[[4]]")
	north.expect("SELECT count(*) FROM tidewatch_forks", "[[0]]")
}
