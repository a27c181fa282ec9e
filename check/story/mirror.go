package story

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"tidewatch.example/tidewatch/check/replica"
)

var mirrorStories = []Story{
	{"under load: the mirror in PostgreSQL, while it, PostgreSQL and the hub are killed", []int{196}, mirrorUnderLoad},
}

// mirroredSQL gives the mark's time and position, and then what summarySQL gives for the same rows, from one snapshot.
const mirroredSQL = `SET search_path = tidewatch;
SELECT (extract(epoch FROM marked_at) * 1000)::bigint, position, (SELECT count(*) FROM bulk) || ' ' || coalesce((SELECT string_agg(r, ' ' ORDER BY r) FROM (
	SELECT 'sites' || replace(json_build_array(id, name)::text, ', ', ',') AS r FROM sites
	UNION ALL SELECT 'beds' || replace(json_build_array(org, id, site, label, used)::text, ', ', ',') FROM beds
	UNION ALL SELECT 'stays' || replace(json_build_array(org, id, bed)::text, ', ', ',') FROM stays) AS rows), '') FROM tidewatch_mark`

// A postgres is a server of the story's own, which listens only on a socket in its folder.
type postgres struct{ bin, dir string }

// control runs one of the server's programs, which refuse to run as root.
func (p postgres) control(program string, args ...string) error {
	argv := append([]string{filepath.Join(p.bin, program), "-D", filepath.Join(p.dir, "data")}, args...)
	if os.Geteuid() == 0 {
		argv = append([]string{"runuser", "-u", "nobody", "--"}, argv...)
	}
	return system(argv[0], argv[1:]...)
}

func (p postgres) start() {
	must(p.control("pg_ctl", "start", "--log", filepath.Join(p.dir, "log"), "-o", "-c listen_addresses= -k "+p.dir))
}

// crash stops the server with no checkpoint, so that its next start has to recover.
func (p postgres) crash() error { return p.control("pg_ctl", "stop", "--mode", "immediate") }

func (p postgres) address() string { return "host=" + p.dir + " user=hq dbname=postgres" }

func mirrorUnderLoad(s *stage) {
	installed, _ := filepath.Glob("/usr/lib/postgresql/*/bin")
	if len(installed) == 0 {
		fmt.Println("NOT TESTED: the mirror, which needs Debian's postgresql")
		return
	}
	dir, err := os.MkdirTemp("", "pg")
	must(err)
	defer os.RemoveAll(dir)
	must(os.Chmod(dir, 0o777))
	server := postgres{installed[0], dir}
	must(server.control("initdb", "--username", "hq", "--auth", "trust", "--encoding", "UTF8", "--locale", "C", "--no-sync"))
	server.start()
	defer server.crash()
	program := filepath.Join(s.dir, "mirror")
	must(system("go", "build", "-o", program, "tidewatch.example/tidewatch/examples/mirror"))

	w := newWarehouse(s)
	api := freeAddr()
	w.hubFlags = []string{"--api", api}
	token := strings.TrimSpace(w.hub.run("token", "--read-only"))
	var mirror *exec.Cmd
	var ended chan error
	startMirror := func() {
		mirror = exec.CommandContext(s.ctx, program, "--api", "http://"+api, "--postgres", server.address())
		mirror.Env = append(os.Environ(), "TIDEWATCH_TOKEN="+token)
		ended = make(chan error, 1)
		go func(mirror *exec.Cmd, ended chan error) {
			out, err := mirror.CombinedOutput()
			ended <- fmt.Errorf("the mirror has ended with %w: %s", err, out[max(0, len(out)-600):])
		}(mirror, ended)
		time.Sleep(100 * time.Millisecond)
	}
	startMirror()
	random := rand.New(rand.NewPCG(s.Seed, 99))
	strike := func() {
		time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
		select {
		case err := <-ended:
			must(err)
		default:
		}
		switch random.IntN(3) {
		case 0:
			must(mirror.Process.Kill())
			startMirror()
		case 1:
			must(server.crash())
			server.start()
		}
	}

	// A mark belongs to the hub's present run if it was made after this reader first saw that run.
	var run *replica.API
	var runSeen int64
	read := func() {
		if now := w.api.Load(); now != run {
			run, runSeen = now, time.Now().UnixMilli()
		}
		out, err := exec.CommandContext(s.ctx, "psql", "-qAt", "-c", mirroredSQL, server.address()).Output()
		cells := strings.SplitN(strings.TrimSuffix(string(out), "\n"), "|", 3)
		if markedAt, _ := strconv.ParseInt(cells[0], 10, 64); err != nil || markedAt <= runSeen || run != w.api.Load() {
			return
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		w.latest = moment{run, cells[1]}
		w.copied[w.latest] = cells[2]
	}
	matches := w.run(read, strike)
	fmt.Printf("        %d of %d states of PostgreSQL were compared\n", matches, len(w.copied))
}
