// Package story acts out, with a few replicas, the kinds of request and fault in which two features meet. Each story founds a
// database of its own, and names the promises of check/promises.md that it tests. The stories use only the command line and
// the HTTP API, but for what the first release would have signed.
package story

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"tidewatch.example/tidewatch/check/replica"
	"tidewatch.example/tidewatch/check/wire"
)

// A Story puts some promises to the test.
type Story struct {
	Name     string
	Promises []int // by their numbers in check/promises.md
	play     func(*stage)
}

// All lists the stories.
var All = slices.Concat(
	schemaStories, mergingStories, theftStories, authorityStories, groupStories, recoveryStories, restoreStories, apiStories, loadStories,
	conflictStories, membershipStories, raiseStories, folderStories, fileStories, shortValueStories, randomStories,
	sessionStories, heirStories, savedRowStories, warehouseStories, decisionStories, largeTableStories,
)

// Long lists further stories under load, which take a minute or more each. The command plays them, and the tests do not.
var Long = slices.Concat(rivalStories, routineStories, confidentialStories, peopleStories, contactStories, mirrorStories, backlogStories)

// Open gives the slug of the open bug that a story shows, by the story's name. Such a story is expected to fail.
var Open = map[string]string{}

// A Setting is what a story is played with.
type Setting struct {
	Binary   string // the build under test
	Released string // the binary of the first release, which only Upgrades need
	Seed     uint64 // decides the keys, and so the order of ids
	Out      string // a folder for what a story's clients have recorded, or empty
}

// Run plays a story, and says how a promise was broken if one was.
func (story Story) Run(ctx context.Context, setting Setting) error {
	return story.run(ctx, setting, longestStory)
}

func (story Story) run(ctx context.Context, setting Setting, timeout time.Duration) (err error) {
	dir, err := os.MkdirTemp("", "tidewatch-check")
	if err != nil {
		return err
	}
	s := &stage{Setting: setting, binary: setting.Binary, dir: dir}
	s.ctx, s.end = context.WithTimeout(ctx, timeout)
	defer func() {
		s.end()
		for _, d := range s.devices {
			d.kill()
		}
		for _, disk := range s.disks {
			exec.Command("umount", "--lazy", disk).Run()
		}
		os.RemoveAll(dir)
	}()
	return attempt(func() { story.play(s) })
}

const (
	// patience is the promised time to converge.
	patience = 30 * time.Second
	// longestStory ends a story in which a call hangs.
	longestStory = 5 * time.Minute
)

// A stage holds one story's database and devices. Its methods, and theirs, end the story at the first thing that goes wrong.
type stage struct {
	Setting
	ctx     context.Context
	end     context.CancelFunc // cancels ctx
	binary  string             // that new devices run
	dir     string
	db      string
	devices []*device
	disks   []string // where the story has mounted a file system
}

// A failure is the panic that ends a story, as testing.T's FailNow ends a test.
type failure struct{ error }

func must(err error) {
	if err != nil {
		panic(failure{err})
	}
}

func require(ok bool, format string, args ...any) {
	if !ok {
		must(fmt.Errorf(format, args...))
	}
}

// attempt returns the failure that ended steps, if one did.
func attempt(steps func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case failure:
			err = cause.error
		default:
			panic(cause)
		}
	}()
	steps()
	return nil
}

// eventually repeats steps until they pass, or the patience is used up.
func (s *stage) eventually(steps func()) {
	deadline := time.Now().Add(patience)
	for {
		err := attempt(steps)
		if err == nil || time.Now().After(deadline) || s.ctx.Err() != nil {
			must(err)
			return
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// file saves some content under a name, and returns its path.
func (s *stage) file(name string, content []byte) string {
	path := filepath.Join(s.dir, name)
	must(os.WriteFile(path, content, 0o600))
	return path
}

// device makes a folder that holds only a new key.
func (s *stage) device(name string) *device {
	key := wire.DeriveKey(s.Seed, "story", name)
	d := &device{stage: s, name: name, key: key.ID().String()}
	d.folder = replica.Folder{Binary: s.binary, Dir: filepath.Join(s.dir, name)}
	must(d.folder.WriteNewKey(key.PrivateKey))
	s.devices = append(s.devices, d)
	return d
}

// found starts the founder of a new database. The flags are those of init.
func (s *stage) found(schema string, flags ...string) *device {
	d := s.device("founder")
	d.run(append([]string{"init", "--schema", s.file("schema.sql", []byte(schema))}, flags...)...)
	d.start()
	s.db = d.status().text("db")
	return d
}

// genesis makes the stage's database, in which any one founder may act, and returns its first operation.
func (s *stage) genesis(rules uint64, schema string, founders []wire.ID) *wire.Op {
	author := wire.DeriveKey(s.Seed, "story", "the author of the genesis")
	genesis := &wire.Op{Kind: wire.Genesis, Rules: rules, Threshold: 1, Text: schema}
	genesis.Header = wire.Header{Version: wire.Version, Author: author.ID(), Seq: 1, Depth: 1}
	genesis.Founders = slices.SortedFunc(slices.Values(founders), wire.Compare)
	genesis.Signature = author.Sign(genesis.ID())
	s.db = genesis.ID().String()
	return genesis
}

// foundWithTwo starts two founders that have no link. The threshold is how many of them it takes to act.
func (s *stage) foundWithTwo(schema string, threshold int) (first, second *device) {
	second = s.device("second founder")
	first = s.found(schema, "--founder", second.key, "--threshold", fmt.Sprint(threshold))
	second.startWith(first.export())
	return first, second
}

// meet has devices trade all that they hold, through files.
func meet(devices ...*device) {
	devices[0].take(devices[1:]...)
	for _, d := range devices[1:] {
		d.take(devices[0])
	}
}

// agree has devices that follow everything meet. Each must then pass verify, and have the same state hash and rows as a
// replica that is given all the operations at once. The first must still have them after a kill.
func (s *stage) agree(devices ...*device) {
	meet(devices...)
	fresh := s.device(fmt.Sprint("fresh ", len(s.devices)))
	// With the first device's key it follows the same groups. It never writes, and has no peer to wait for.
	key, err := os.ReadFile(filepath.Join(devices[0].folder.Dir, "key"))
	must(errors.Join(err, os.WriteFile(filepath.Join(fresh.folder.Dir, "key"), key, 0o600)))
	fresh.startWith(devices[0].export(), "--accept-old-disk")
	defer fresh.kill()
	want := fresh.contents()
	compare := func(d *device) {
		got := d.contents()
		for i := range min(len(got), len(want)) {
			require(got[i] == want[i], "%s has %.400s, and a fresh replica %.400s", d.name, got[i], want[i])
		}
		require(len(got) == len(want), "%s and a fresh replica have different tables", d.name)
	}
	for _, d := range devices {
		compare(d)
		d.verify()
	}
	devices[0].restart()
	compare(devices[0])
}
