//go:build unix

package hostile

import (
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/opfile"
)

const patience = 5 * time.Minute

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A process is tidewatch serve on a folder of its own.
type process struct {
	*client.Client
	b       *testing.B
	program string
	dir     string
	key     op.Key
	cmd     *exec.Cmd
}

func newProcess(b *testing.B, program string) *process {
	p := &process{b: b, program: program, dir: b.TempDir()}
	p.key = must(tidewatch.DeviceKey(p.dir))
	return p
}

func (p *process) start(flags ...string) {
	p.cmd = exec.Command(p.program, "serve", "--dir", p.dir, "--listen", "127.0.0.1:0", "--no-discovery", "--log-level", "error", "--until-stdin-closes")
	p.cmd.Args = append(p.cmd.Args, flags...)
	p.cmd.Stderr = os.Stderr
	must(p.cmd.StdinPipe())
	must(0, p.cmd.Start())
	p.Client = must(client.AwaitServe(p.b.Context(), p.dir, patience))
	p.Patience = patience
}

func (p *process) kill() {
	_ = errors.Join(p.Close(), p.cmd.Process.Kill(), p.cmd.Wait()) // the error is that it was killed
	must(0, client.ClearStale(p.dir))
}

func (p *process) status() tidewatch.Status { return must(p.Status(p.b.Context())) }

func (p *process) write(sql string) op.ID {
	return *must(p.Execute(p.b.Context(), nil, client.Statement{SQL: sql})).Op
}

const honestWrite = "UPDATE shelters SET occupancy = occupancy + 1 WHERE org = 'south' AND id = 'hall'"

func (p *process) importOps(db op.ID, ops []op.Verified) {
	file, pipe := io.Pipe()
	go func() {
		w := opfile.NewWriter(pipe, db)
		for _, v := range ops {
			_ = w.Write(v.Op()) // Close reports it
		}
		pipe.CloseWithError(w.Close())
	}()
	must(client.Job[tidewatch.ImportReport](p.b.Context(), p.Client, "/v1/import", file, 0, func(tidewatch.Progress) {}))
}

// keepWriting makes an honest write every few milliseconds while something is done, and
// returns the longest that one took.
func (p *process) keepWriting(do func()) (longest time.Duration) {
	ctx, stop := context.WithCancel(p.b.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for ctx.Err() == nil {
			start := time.Now()
			p.write(honestWrite)
			longest = max(longest, time.Since(start))
			time.Sleep(20 * time.Millisecond)
		}
	})
	do()
	stop()
	writer.Wait()
	return longest
}

// await waits until a process shows a new write of another's, and so all that the other had.
func (p *process) await(other *process) {
	last := other.write(honestWrite)
	query := client.Query{Statement: client.Statement{SQL: "SELECT 1"}, After: []string{last.String()}}
	for deadline := time.Now().Add(patience); ; {
		_, err := p.Query(p.b.Context(), query)
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			p.b.Fatal(err)
		}
	}
}

// BenchmarkAttacks has one process import each attack, and relay it to a victim that takes
// honest writes. The victim is then killed and started again, revokes the thief, and is killed
// and started once more. The figures are the longest wait of a write in each phase, and for a
// start the time until the first write is saved.
func BenchmarkAttacks(b *testing.B) {
	program := filepath.Join(b.TempDir(), "tidewatch")
	if out, err := exec.Command("go", "build", "-o", program, "tidewatch.example/tidewatch/cmd/tidewatch").CombinedOutput(); err != nil {
		b.Fatalf("%v: %s", err, out)
	}
	for _, a := range attacks {
		b.Run(a.name, func(b *testing.B) {
			for b.Loop() {
				serveAttack(b, program, a)
			}
		})
	}
}

func serveAttack(b *testing.B, program string, a attack) {
	relay, victim, p := newProcess(b, program), newProcess(b, program), newPlot()
	p.add(p.founder.Next(op.Grants{{Key: relay.key, Role: "steward", Scope: "*"}, {Key: victim.key, Role: "steward", Scope: "*"}}))
	p.pause()
	a.write(p, a.large)
	db, stages := p.founder.DB, p.stages()

	relay.start("--db", db.String())
	defer relay.kill()
	relay.importOps(db, stages[0])
	peer := relay.status().Addrs[0]
	victim.start("--db", db.String(), "--peer", peer)
	defer victim.kill()
	victim.write("INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('south', 'hall', 'Hall', 0, 0, 1)")
	relay.await(victim)

	restart := func() time.Duration {
		relay.await(victim)
		victim.kill()
		start := time.Now()
		victim.start("--peer", peer)
		victim.write(honestWrite)
		return time.Since(start)
	}
	attack := func() {
		for _, ops := range stages[1:] {
			relay.importOps(db, ops)
			victim.await(relay)
		}
	}
	revoke := func() {
		start := time.Now()
		must(client.Post[tidewatch.Result](b.Context(), victim.Client, "/v1/revocations", client.Object{"key": p.thief.Key(), "keep_none": true}))
		b.ReportMetric(time.Since(start).Seconds(), "s/revocation")
		time.Sleep(time.Second)
	}
	b.ReportMetric(victim.keepWriting(attack).Seconds(), "s/write-attacked")
	b.ReportMetric(restart().Seconds(), "s/start-attacked")
	b.ReportMetric(victim.keepWriting(revoke).Seconds(), "s/write-revoking")
	b.ReportMetric(restart().Seconds(), "s/start-revoked")
}
