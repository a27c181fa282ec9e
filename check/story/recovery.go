package story

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

var recoveryStories = []Story{
	{"a start waits for a peer that is away", []int{33, 34, 35, 36, 38}, peerIsAway},
	{"a restored phone is not vouched for by a restored hub", []int{16, 36}, restoredHub},
	{"an old disk answers nothing while it is cut off", []int{16, 31}, oldDiskCutOff},
	{"a damaged log does not replace a good backup", []int{17, 28, 30}, exportOfADamagedLog},
	{"a folder outlasts the loss of its small files", []int{1, 27, 107}, lostFiles},
	{"sync ends only once writes are safe", []int{19, 20, 21, 107}, syncCommand},
	{"a paused device has no links, and a metered one relays", []int{112, 113}, pausedAndMetered},
	{"a roomful join with one ticket", []int{96, 98}, roomful},
	{"strangers read nothing, and keep out no member", []int{8, 114, 130}, strangers},
	{"a device that is restored from an export waits for its peers", []int{16, 30}, exportCutOff},
	{"a write that a policy cancels does not hold up sync", []int{20, 21, 78}, cancelledLastWrite},
	{"acknowledgements outlast a restart, and a dropped peer stays dropped", []int{19, 36, 113}, acknowledgedAndDropped},
	{"no row, key or token is given away", []int{131, 132, 136}, secrets},
	{"a peer that has given up on its own does not end a copy's wait", []int{16, 36}, relayThatGaveUp},
	{"an export replaces no file of a replica", []int{17}, exportOverTheKey},
}

// A gate is a proxy to a replica, which holds connections until it is opened.
type gate struct {
	addr string
	open func()
	// openTo opens it to another address, for a replica that has started again since.
	openTo func(addr string)
	// heard has all that the replica has sent.
	heard *transcript
	// line carries that on.
	line *line
}

// A transcript is a buffer that several connections may write to.
type transcript struct {
	mu   sync.Mutex
	text strings.Builder
}

func (t *transcript) Write(data []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text.Write(data)
}

func (t *transcript) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text.String()
}

func (d *device) gate() gate {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	opened := make(chan struct{})
	var target string // It is set before opened is closed.
	var once sync.Once
	openTo := func(addr string) {
		once.Do(func() {
			target = addr
			close(opened)
		})
	}
	heard, line := new(transcript), new(line)
	pass := func(near net.Conn) {
		defer near.Close()
		select {
		case <-opened:
		case <-d.ctx.Done():
			return
		}
		far, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		defer far.Close()
		go io.Copy(far, near)
		line.carry(near, io.TeeReader(far, heard))
	}
	go func() {
		<-d.ctx.Done()
		listener.Close()
	}()
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go pass(near)
		}
	}()
	present := d.Listen
	return gate{listener.Addr().String(), func() { openTo(present) }, openTo, heard, line}
}

// get asks for a path with no token.
func (d *device) get(path string) (*http.Response, string) {
	response, err := http.Get("http://" + d.API.Addr + path)
	must(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	must(err)
	return response, string(body)
}

const (
	// startPatience is how long an ordinary start waits for a peer that it cannot reach.
	startPatience = 4500 * time.Millisecond
	// giveUp is the time by which it has to answer.
	giveUp = 5 * time.Second
)

func peerIsAway(s *stage) {
	founder := s.found(notes)
	phone := founder.enrol("phone", "member", "*")
	phone.write("INSERT INTO notes VALUES (1, 'a')")
	phone.kill()
	away := founder.gate()
	began := time.Now()
	phone.launch("--peer", away.addr)
	stale := phone.call(query, object{"sql": "SELECT id FROM notes", "stale": true})
	require(stale.text("rows") == "[[1]]" && stale.text("synced") == "false", "a stale read gives %v", stale)
	ready, _ := phone.get("/readyz")
	require(ready.StatusCode == http.StatusServiceUnavailable || time.Since(began) >= startPatience, "/readyz gives %d while it catches up", ready.StatusCode)
	phone.await("SELECT id FROM notes", "[[1]]")
	require(time.Since(began) >= startPatience, "it answered %v after its start, without having reached its peer", time.Since(began))
	require(phone.status().text("synced") == "false", "it is synced with no link")
	ready, _ = phone.get("/readyz")
	require(ready.StatusCode == http.StatusOK, "/readyz gives %d while it answers", ready.StatusCode)
	_, metrics := phone.get("/metrics")
	for _, line := range []string{"tidewatch_ready 1", "tidewatch_synced 0", "tidewatch_peers 0", "tidewatch_unacknowledged_ops 1"} {
		require(strings.Contains(metrics, "\n"+line+"\n"), "the metrics lack %q", line)
	}
	away.open()
	phone.awaitStatus("synced", "true")
	founder.kill()
	phone.awaitStatus("synced", "false")
	phone.expect("SELECT id FROM notes", "[[1]]")
}

// restoredHub restores a phone and its only peer. The founder, which has the phone's write, is reached a moment later.
func restoredHub(s *stage) {
	founder := s.found(notes)
	hub, phone := founder.enrol("hub", "member", "*"), founder.enrol("phone", "member", "*")
	hub.take(founder)
	hub.stop()
	phone.stop()
	restoreHub, restorePhone := hub.backUp(), phone.backUp()
	phone.start()
	phone.write("INSERT INTO notes VALUES (1, 'before the restore')")
	founder.take(phone)
	restoreHub()
	restorePhone()
	slow := founder.gate()
	hub.launch("--peer", slow.addr)
	phone.launch("--peer", hub.Listen)
	time.AfterFunc(2*time.Second, slow.open)
	var first object
	s.eventually(func() { first = phone.call(query, object{"sql": "SELECT id FROM notes"}) })
	require(first.text("rows") == "[[1]]", "the restored phone's first answer is %v", first)
	phone.write("INSERT INTO notes VALUES (2, 'after it')")
	s.agree(founder, hub, phone)
	founder.expect("SELECT count(*) FROM tidewatch_forks", "[[0]]")
}

func oldDiskCutOff(s *stage) {
	founder := s.found(notes)
	phone := founder.enrol("phone", "member", "*")
	phone.stop()
	restore := phone.backUp()
	phone.start()
	phone.write("INSERT INTO notes VALUES (1, 'before the restore')")
	founder.take(phone)
	restore()
	away := founder.gate()
	phone.launch("--peer", away.addr)
	time.Sleep(giveUp + 2*time.Second)
	phone.refuses("503 catching_up", query, object{"sql": "SELECT id FROM notes"})
	phone.refuses("503 catching_up", execute, transaction("INSERT INTO notes VALUES (2, 'a fork')"))
	away.open()
	phone.await("SELECT id FROM notes", "[[1]]")
}

func exportOfADamagedLog(s *stage) {
	founder := s.found(notes)
	for n := range 10 {
		founder.write(fmt.Sprintf("INSERT INTO notes VALUES (%d, 'note number %[1]d')", n))
	}
	backup := filepath.Join(s.dir, "backup.ops")
	founder.run("export", backup)
	founder.stop()
	founder.damage("note number 1")
	// It may fail, but must not leave a backup with less in it.
	founder.folder.Run("export", backup)
	founder.run("import", backup)
	founder.start()
	founder.expect("SELECT count(*) FROM notes", "[[10]]")
	s.agree(founder)
}

func lostFiles(s *stage) {
	founder := s.found(notes)
	remove := func(names ...string) {
		for _, name := range names {
			must(os.RemoveAll(filepath.Join(founder.folder.Dir, name)))
		}
	}
	founder.write("INSERT INTO notes VALUES (1, 'a')")
	remove("lock")
	founder.run("sql", "INSERT INTO notes VALUES (2, 'by a command')")
	founder.write("INSERT INTO notes VALUES (3, 'by the API')")
	founder.kill()
	remove("api-token", "api-addr", "origin", "lock", "sql-history", "tables.db")
	require(founder.folder.Run("sql", "SELECT * FROM nothing_here") != nil, "a command that fails exits with 0")
	founder.start()
	founder.expect("SELECT id FROM notes ORDER BY id", "[[1] [2] [3]]")
	s.agree(founder)
}

func syncCommand(s *stage) {
	founder := s.found(notes)
	phone := founder.enrol("phone", "member", "*")
	other := founder.enrol("other", "member", "*")
	phone.stop()
	phone.run("sql", "INSERT INTO notes VALUES (1, 'offline')")
	founder.write("INSERT INTO notes VALUES (2, 'waiting')")
	away := founder.gate()
	require(phone.folder.Run("sync", "--peer", away.addr, "--wait", "1s") != nil, "sync ends well with no peer")
	phone.run("sync", "--peer", founder.Listen, "--wait", patience.String())
	founder.await("SELECT id FROM notes ORDER BY id", "[[1] [2]]")
	require(strings.Contains(phone.run("sql", "SELECT body FROM notes"), "waiting"), "after sync the phone lacks what its peer had")

	// It is in sync with one peer, and is asked to sync with another too.
	other.write("INSERT INTO notes VALUES (3, 'elsewhere')")
	phone.start("--peer", founder.Listen)
	phone.awaitStatus("synced", "true")
	slow := other.gate()
	time.AfterFunc(time.Second, slow.open)
	phone.run("sync", "--peer", slow.addr, "--wait", patience.String())
	phone.expect("SELECT id FROM notes ORDER BY id", "[[1] [2] [3]]")
	require(phone.status().text("unacknowledged") == "0", "after sync a write is unacknowledged")
}

func pausedAndMetered(s *stage) {
	founder := s.found(notes)
	middle, far := founder.enrol("middle", "member", "*"), founder.enrol("far", "member", "*")
	middle.link(founder)
	middle.link(far)
	middle.call("POST /v1/network", object{"metered": true, "battery_low": true})
	founder.write("INSERT INTO notes VALUES (1, 'relayed')")
	far.await("SELECT id FROM notes", "[[1]]")
	middle.call("POST /v1/network", object{"paused": true})
	middle.awaitStatus("synced", "false")
	far.awaitStatus("synced", "false")
	middle.write("INSERT INTO notes VALUES (2, 'while paused')")
	middle.expect("SELECT count(*) FROM notes", "[[2]]")
	far.expect("SELECT count(*) FROM notes", "[[1]]")
	middle.call("POST /v1/network", object{"paused": false})
	far.await("SELECT count(*) FROM notes", "[[2]]")
	founder.await("SELECT count(*) FROM notes", "[[2]]")

	// The peers that were added are dialled again after a restart.
	middle.stop()
	founder.write("INSERT INTO notes VALUES (3, 'after a restart')")
	middle.start()
	far.await("SELECT count(*) FROM notes", "[[3]]")
}

// roomful has more devices join, and stay linked, than the inviter has places for strangers.
func roomful(s *stage) {
	const guests = 22
	founder := s.found(relief)
	ticket := founder.invite("volunteer", object{"uses": guests}).text("ticket")
	for n := range guests {
		guest := s.device(fmt.Sprint("guest ", n))
		guest.run("join", ticket, "--name", guest.name, "--wait", patience.String())
		guest.start()
	}
	require(s.device("late").folder.Run("join", ticket) != nil, "the ticket let in one too many")
	founder.expect("SELECT count(*) FROM tidewatch_grants", fmt.Sprintf("[[%d]]", guests))
}

// strangers has keys with no grant link to a replica, and then a member that it has not heard of.
func strangers(s *stage) {
	founder := s.found(relief)
	founder.write("INSERT INTO shelters VALUES ('hall', 'Hall', 0)")
	coordinator := founder.enrol("coordinator", "coordinator", "north")
	vera := coordinator.enrol("vera", "volunteer", "north")
	vera.write("INSERT INTO supplies VALUES ('hall', 'water', 5)")
	var crowd []*device
	for n := range 20 {
		stranger := s.device(fmt.Sprint("stranger ", n))
		stranger.launch("--peer", founder.Listen)
		crowd = append(crowd, stranger)
	}
	vera.link(founder)
	founder.await(allSupplies, "[[hall water 5]]")
	for _, stranger := range crowd {
		require(stranger.status().text("position") == "0", "%s has read something", stranger.name)
	}
}

// exportCutOff restores a device from its key and an export, which lacks its last write.
func exportCutOff(s *stage) {
	founder := s.found(notes)
	phone := founder.enrol("phone", "member", "*")
	phone.write("INSERT INTO notes VALUES (1, 'in the backup')")
	backup := s.file("backup.ops", phone.export())
	phone.write("INSERT INTO notes VALUES (2, 'after it')")
	founder.take(phone)
	phone.wipe()
	phone.run("import", backup)
	away := founder.gate()
	phone.launch("--peer", away.addr)
	time.Sleep(giveUp + 2*time.Second)
	phone.refuses("503 catching_up", query, object{"sql": "SELECT id FROM notes"})
	away.open()
	phone.await("SELECT id FROM notes ORDER BY id", "[[1] [2]]")
}

func cancelledLastWrite(s *stage) {
	founder := s.found(notes)
	phone := founder.enrol("phone", "member", "*")
	phone.write("INSERT INTO notes VALUES (1, 'too long')")
	founder.write("CREATE OR REPLACE POLICY anyone ON notes USING (has_role('member')) WITH CHECK (length(body) < 6)")
	phone.take(founder)
	phone.run("sync", "--peer", founder.Listen, "--wait", patience.String())
	phone.write("INSERT INTO notes VALUES (2, 'short')")
	founder.await("SELECT id FROM notes", "[[2]]")
}

func acknowledgedAndDropped(s *stage) {
	founder := s.found(notes)
	phone := founder.enrol("phone", "member", "*")
	require(phone.status()["last_sync_ms"] == nil, "a device that has had no link says when it was synced")
	phone.link(founder)
	op := phone.write("INSERT INTO notes VALUES (1, 'a')")
	phone.awaitStatus("unacknowledged", "0")
	phone.awaitStatus("synced", "true")
	phone.call("DELETE /v1/peers/"+founder.key, nil)
	phone.awaitStatus("synced", "false")
	require(phone.status()["last_sync_ms"] != nil, "it does not say when it was synced")
	phone.stop()
	phone.start()
	acked := phone.call("GET /v1/ops/"+op, nil).text("acked_by")
	require(acked == "["+founder.key+"]", "after a restart, acked_by is %s", acked)
	time.Sleep(time.Second)
	require(len(phone.status().list("peers")) == 0, "a peer that was dropped is dialled again")
}

func secrets(s *stage) {
	founder := s.found(notes)
	phone := founder.enrol("phone", "member", "*")
	wiretap := founder.gate()
	wiretap.open()
	phone.call("POST /v1/peers", object{"addr": wiretap.addr})
	const secret = "zq7Vk2xW"
	founder.write("INSERT INTO notes VALUES (1, '" + secret + "')")
	phone.await("SELECT body FROM notes", "[["+secret+"]]")
	heard := wiretap.heard.String()
	require(len(heard) > 0 && !strings.Contains(heard, secret), "a row is in the %d bytes of a link", len(heard))

	spelt, err := os.ReadFile(filepath.Join(founder.folder.Dir, "key"))
	must(err)
	key, err := hex.DecodeString(strings.TrimSpace(string(spelt)))
	must(err)
	export := founder.export()
	require(!bytes.Contains(export, key) && !bytes.Contains(export, bytes.TrimSpace(spelt)), "an export holds the key")

	old := founder.API.Token
	founder.stop()
	must(os.Remove(filepath.Join(founder.folder.Dir, "api-token")))
	founder.start()
	founder.API.Token = old
	founder.refuses("401 unauthorized", "GET /v1/status", nil)
}

// relayThatGaveUp restores a phone, whose only peer lacks its last write and cannot reach the founder, which has it.
func relayThatGaveUp(s *stage) {
	founder := s.found(notes)
	relay, phone := founder.enrol("relay", "member", "*"), founder.enrol("phone", "member", "*")
	relay.link(founder)
	relay.write("INSERT INTO notes VALUES (1, 'by the relay')")
	relay.awaitStatus("unacknowledged", "0")
	relay.await("SELECT count(*) FROM tidewatch_grants", "[[2]]")
	relay.stop()
	phone.stop()
	restore := phone.backUp()
	phone.start()
	phone.write("INSERT INTO notes VALUES (2, 'before the restore')")
	founder.take(phone)
	restore()
	founder.stop()
	relay.start()
	phone.launch("--peer", relay.Listen)
	time.Sleep(2 * time.Second)
	phone.refuses("503 catching_up", query, object{"sql": "SELECT id FROM notes"})
	founder.start("--peer", relay.Listen)
	var first object
	s.eventually(func() { first = phone.call(query, object{"sql": "SELECT id FROM notes ORDER BY id"}) })
	require(first.text("rows") == "[[1] [2]]", "the restored phone's first answer is %v", first)
}

func exportOverTheKey(s *stage) {
	founder := s.found(notes)
	founder.write("INSERT INTO notes VALUES (1, 'a')")
	founder.stop()
	for _, name := range []string{"key", "ops.log"} {
		require(founder.folder.Run("export", filepath.Join(founder.folder.Dir, name)) != nil, "an export has replaced the file %s", name)
	}
	founder.start()
	founder.expect("SELECT id, author() FROM notes", "[[1 "+founder.key+"]]")
}
