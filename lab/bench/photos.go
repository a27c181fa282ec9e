//go:build linux

package bench

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/lab/check"
	"tidewatch.example/tidewatch/lab/cluster"
	"tidewatch.example/tidewatch/lab/link"
)

// Photos follows erasable values from one phone, through a hub, to another. It times a photo that was taken offline, with
// the hub killed on the way. It times other writes with and without photos that fill the uplink. Last, it checks an erasure.
type Photos struct {
	Common
	Length time.Duration // of the writes, both with and without photos
}

const (
	photosSchema = `CREATE ROLE volunteer GRANTED BY founder;
		CREATE TABLE notes (id INTEGER PRIMARY KEY, note TEXT, photo ERASABLE TEXT);
		CREATE POLICY all_notes ON notes USING (has_role('volunteer'));`
	photoBytes = 3_000_000
	// photoMark is in each photo, so that files can be searched for it.
	photoMark = "Ana has diabetes"
)

// A photoRun has the hub, which is the founder, and then the phones.
type photoRun struct {
	Photos
	program  cluster.Program
	db       op.ID
	replicas []*cluster.Replica
}

// Run runs the benchmark once.
func (p Photos) Run(ctx context.Context) (*Result, error) {
	profile, isLossy := Links[p.Link]
	if !isLossy {
		return nil, errors.New("this benchmark needs a link to fill")
	}
	network, err := link.Start(profile, 4)
	if err != nil {
		return nil, err
	}
	defer network.Close()
	network.SetRates(0, link.Field)
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	ctx, cancel := context.WithTimeout(ctx, guardLimit+2*p.Length)
	defer cancel()
	run := &photoRun{Photos: p, program: cluster.Program{Binary: p.Binary, Congestion: p.Congestion, Connections: 256, Crashed: stop}}
	defer func() {
		for _, r := range run.replicas {
			r.Kill()
		}
	}()
	for range 3 {
		if err := run.add(ctx); err != nil {
			return nil, err
		}
	}
	result := p.result("photos")
	for _, stage := range []func(context.Context, *Result) error{run.carryAcrossRestart, run.timeWrites, run.erase} {
		if err := stage(ctx, result); err != nil {
			return nil, err
		}
	}
	return result.Judge(check.Problems{}), nil
}

// add starts the next replica, and waits until it answers.
func (p *photoRun) add(ctx context.Context) error {
	i := len(p.replicas)
	node := cluster.Node{Index: i, Signer: op.GenerateSigner(), Dir: filepath.Join(p.Dir, fmt.Sprint(i)), Listen: link.Addr(i).String() + ":7400"}
	r, err := cluster.NewReplica(node, p.program)
	if err != nil {
		return err
	}
	if i == 0 {
		p.db, err = tidewatch.Init(node.Dir, photosSchema)
	} else {
		r.Dial, r.Flags = []string{p.replicas[0].Addr()}, []string{"--value-cache", "256"}
		grants := []tidewatch.Grant{{Key: node.Signer.Key(), Role: "volunteer", Scope: "*"}}
		err = p.replicas[0].Call(ctx, http.MethodPost, "/v1/grants", map[string]any{"grants": grants}, new(any))
	}
	if r.DB = p.db; err != nil {
		return err
	}
	p.replicas = append(p.replicas, r)
	return startAndAwait(ctx, r)
}

func startAndAwait(ctx context.Context, r *cluster.Replica) error {
	if err := r.Start(ctx); err != nil {
		return err
	}
	return awaitShown(ctx, r)
}

// awaitShown waits until a replica answers, and shows some operations.
func awaitShown(ctx context.Context, r *cluster.Replica, ops ...op.ID) error {
	return cluster.Retry(ctx, 5*time.Millisecond, func() error {
		_, err := r.Query(ctx, cluster.Statement{SQL: "SELECT 1", After: ops})
		return err
	})
}

func writeNote(ctx context.Context, r *cluster.Replica, sql string, params ...any) (op.ID, error) {
	var out struct{ Op op.ID }
	err := r.Call(ctx, http.MethodPost, "/v1/execute", map[string]any{"statements": []cluster.Statement{{SQL: sql, Params: params}}}, &out)
	return out.Op, err
}

// takePhoto has the first phone store a photo, and a row that names it.
func (p *photoRun) takePhoto(ctx context.Context, size int) (path string, photo []byte, err error) {
	photo = make([]byte, size)
	rand.Read(photo)
	copy(photo, photoMark)
	var out struct{ Handle string }
	if err = p.replicas[1].Call(ctx, http.MethodPost, "/v1/values", bytes.NewReader(photo), &out); err == nil {
		_, err = writeNote(ctx, p.replicas[1], "INSERT INTO notes (photo) VALUES (?)", out.Handle)
	}
	return "/v1/values/" + out.Handle, photo, err
}

func (p *photoRun) receivedAtHub(ctx context.Context, path string) int64 {
	var info tidewatch.ValueInfo
	_ = p.replicas[0].Call(ctx, http.MethodGet, path+"/info", nil, &info) // The hub may lack the row so far.
	return info.Received
}

func (p *photoRun) carryAcrossRestart(ctx context.Context, result *Result) error {
	hub, author, reader := p.replicas[0], p.replicas[1], p.replicas[2]
	pause := func(isPaused bool) error {
		return author.Call(ctx, http.MethodPost, "/v1/network", map[string]bool{"paused": isPaused}, new(any))
	}
	if err := pause(true); err != nil {
		return err
	}
	path, photo, err := p.takePhoto(ctx, photoBytes)
	if err := errors.Join(err, pause(false)); err != nil {
		return err
	}
	began := time.Now()
	awaitHub := func(bytes int64) {
		for p.receivedAtHub(ctx, path) < bytes && cluster.Sleep(ctx, 20*time.Millisecond) {
		}
	}
	awaitHub(photoBytes / 2)
	hub.Kill()
	if err := hub.Start(ctx); err != nil {
		return err
	}
	awaitHub(1)
	result.Set("resumed_at_byte", p.receivedAtHub(ctx, path))
	awaitHub(photoBytes)
	result.Set("to_hub_s", time.Since(began).Seconds())

	began = time.Now()
	var got []byte
	err = cluster.Retry(ctx, time.Second, func() error {
		body, err := reader.Stream(ctx, http.MethodGet, path, nil)
		if err == nil {
			defer body.Close()
			got, err = io.ReadAll(body)
		}
		return err
	})
	result.Set("to_phone_s", time.Since(began).Seconds())
	if err == nil && !bytes.Equal(got, photo) {
		err = errors.New("the photo has changed on its way")
	}
	return err
}

// timeWrites alternates periods with and without photos, so that both share the machine's noise.
func (p *photoRun) timeWrites(ctx context.Context, result *Result) error {
	const periods = 8
	var delays [2][]time.Duration
	var uploaded int64
	for i := range 2 * periods {
		var path string
		var err error
		if i%2 == 1 {
			if path, _, err = p.takePhoto(ctx, tidewatch.MaxValueBytes); err != nil {
				return err
			}
		}
		timed, err := p.writeFor(ctx, p.Length/periods)
		if err != nil {
			return err
		}
		delays[i%2] = append(delays[i%2], timed...)
		if path != "" {
			uploaded += p.receivedAtHub(ctx, path)
			if _, err := writeNote(ctx, p.replicas[1], "DELETE FROM notes WHERE photo NOT NULL"); err != nil {
				return err
			}
			cluster.Sleep(ctx, 2*time.Second)
		}
	}
	for i, name := range []string{"alone", "with_photos"} {
		slices.Sort(delays[i])
		for _, percent := range []int{50, 90, 99} {
			result.Set(fmt.Sprintf("%s_p%d_ms", name, percent), 1000*delays[i][len(delays[i])*percent/100].Seconds())
		}
	}
	result.Set("writes_each", len(delays[0]))
	result.Set("photos_uplink_share", float64(uploaded)*8/p.Length.Seconds()/Links[p.Link].Up)
	return nil
}

// writeFor has the first phone write at random times, and returns how long each write took to show on the second.
func (p *photoRun) writeFor(ctx context.Context, length time.Duration) ([]time.Duration, error) {
	const meanGap = 100 * time.Millisecond
	delays, rng := make([]time.Duration, max(length/meanGap, 1)), p.rng(streamPlan)
	var writers errgroup.Group
	for i := range delays {
		at := time.Duration(rng.Int64N(int64(length) + 1))
		writers.Go(func() error {
			cluster.Sleep(ctx, at)
			began := time.Now()
			id, err := writeNote(ctx, p.replicas[1], "INSERT INTO notes (note) VALUES ('Sandbags are needed')")
			if err == nil {
				err = awaitShown(ctx, p.replicas[2], id)
			}
			delays[i] = time.Since(began)
			return err
		})
	}
	return delays, writers.Wait()
}

// erase shortens every replica's wait, now that no row names a photo. It fails unless the photos then leave every file.
func (p *photoRun) erase(ctx context.Context, result *Result) error {
	path, _, err := p.takePhoto(ctx, 100)
	if err != nil {
		return err
	}
	for p.receivedAtHub(ctx, path) == 0 && cluster.Sleep(ctx, 20*time.Millisecond) {
	}
	deletion, err := writeNote(ctx, p.replicas[1], "DELETE FROM notes WHERE photo NOT NULL")
	if err := errors.Join(err, awaitShown(ctx, p.replicas[2], deletion)); err != nil {
		return err
	}
	result.Set("files_with_photos_before", p.filesWithMark())
	for _, r := range p.replicas {
		r.Kill()
		r.Flags = []string{"--erase-after", "2s"}
		if err := startAndAwait(ctx, r); err != nil {
			return err
		}
	}
	for began := time.Now(); p.filesWithMark() > 0; time.Sleep(time.Second) {
		if time.Since(began) > time.Minute {
			return errors.New("a photo has not been erased")
		}
	}
	if err := p.add(ctx); err != nil {
		return err
	}
	_, err = p.replicas[3].Stream(ctx, http.MethodGet, path, nil)
	if refusal, isRefused := errors.AsType[*cluster.Refusal](err); !isRefused || refusal.Status != http.StatusNotFound || p.filesWithMark() > 0 {
		return fmt.Errorf("a new member who asked for an erased photo got: %v", err)
	}
	return nil
}

func (p *photoRun) filesWithMark() (count int) {
	filepath.WalkDir(p.Dir, func(path string, _ fs.DirEntry, _ error) error {
		if contents, _ := os.ReadFile(path); bytes.Contains(contents, []byte(photoMark)) {
			count++
		}
		return nil
	})
	return count
}
