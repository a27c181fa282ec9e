// Command record makes the fixtures of package released, by running a released build as its users would.
//
//	go run ./internal/testing/released/record -commit d1b82ab3 [-program PATH] -out FOLDER
//
// Without -program it builds that commit from git. Keys and times are fresh in each run.
package main

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"sync"

	"tidewatch.example/tidewatch/internal/testing/released"
)

func main() {
	commit := flag.String("commit", "d1b82ab3", "the released commit, which names the fixtures")
	program := flag.String("program", "", "a build of that commit")
	out := flag.String("out", ".", "the folder for the fixtures")
	only := flag.String("story", "", "the one story to record, for a release that has the others already")
	flag.Parse()

	scratch := must(os.MkdirTemp("", "tidewatch-record-"))
	defer os.RemoveAll(scratch)
	if *program == "" {
		*program = build(*commit, scratch)
	}
	stories := map[string]func(*world){"plain": plainStory, "groups": groupsStory, "values": valuesStory, "encrypted": encryptedStory, "requests": requestsStory}
	stories["recounting"] = recountingStory
	for name, change := range procedureSchemas {
		stories["procedures-"+name] = func(w *world) { proceduresStory(w, change) }
	}
	for name, story := range stories {
		if *only != "" && name != *only {
			continue
		}
		w := &world{program: *program, dir: filepath.Join(scratch, name)}
		check(os.Mkdir(w.dir, 0o700))
		story(w)
		path := filepath.Join(*out, *commit+"-"+name+".tar.gz")
		check(os.WriteFile(path, w.archive(), 0o644))
		log.Print("wrote ", path)
	}
}

func build(commit, scratch string) (program string) {
	program = filepath.Join(scratch, "tidewatch")
	script := `mkdir "$1/source" && cd "$(git rev-parse --show-toplevel)" && git archive "$0" | tar -x -C "$1/source" &&
		cd "$1/source" && go build -o "$2" ./cmd/tidewatch`
	if output, err := exec.Command("sh", "-c", script, commit, scratch, program).CombinedOutput(); err != nil {
		log.Panicf("building %s: %v\n%s", commit, err, output)
	}
	return program
}

// A world is one database and its devices. A story fills it, and leaves every device stopped.
type world struct {
	program, dir string
	db           string
	kept         []*device // the devices of the fixture, beginning with a founder
	record       released.Record

	further []string    // statements that the founder runs once all have synced again
	moments []string    // operations at which to take past views
	rows    [][2]string // the table and the key, in JSON, of rows whose histories to record
}

// archive packs the folders as the story left them, and only then runs them again to record their answers.
func (w *world) archive() []byte {
	var packed bytes.Buffer
	zipped := must(gzip.NewWriterLevel(&packed, gzip.BestCompression))
	archive := tar.NewWriter(zipped)
	for _, d := range w.kept {
		check(fs.WalkDir(os.DirFS(w.dir), d.name, func(name string, file fs.DirEntry, err error) error {
			if err == nil && !file.IsDir() {
				w.pack(archive, name)
			}
			return err
		}))
	}
	w.pack(archive, released.BackupFile)

	w.recordAnswers()
	check(os.WriteFile(filepath.Join(w.dir, released.RecordFile), must(json.Marshal(w.record)), 0o600))
	w.pack(archive, released.RecordFile)
	check(archive.Close())
	check(zipped.Close())
	return packed.Bytes()
}

func (w *world) pack(archive *tar.Writer, name string) {
	folder := os.DirFS(w.dir)
	info, contents := must(fs.Stat(folder, name)), must(fs.ReadFile(folder, name))
	check(archive.WriteHeader(&tar.Header{Name: name, Size: info.Size(), Mode: int64(info.Mode().Perm()), ModTime: info.ModTime()}))
	must(archive.Write(contents))
}

func (w *world) recordAnswers() {
	w.record.Devices = make([]released.Device, len(w.kept))
	var all sync.WaitGroup
	for i, d := range w.kept {
		all.Go(func() {
			d.addr = anyPort // The other devices must not find this one.
			d.start()
			if !d.isIncomplete {
				d.awaitReady()
			}
			w.record.Devices[i] = released.Device{Name: d.name, Follow: d.follow, IsIncomplete: d.isIncomplete, Values: d.heldValues(), Alone: d.everything()}
			d.stop()
		})
	}
	all.Wait()

	for _, d := range w.kept {
		d.follow = nil
		d.start()
	}
	w.sync(w.kept...)
	for i, d := range w.kept {
		w.record.Devices[i].Reunited = append(d.present(), d.retries()...)
	}
	w.record.Further = w.kept[0].furtherWrites()
	stop(w.kept...)

	restored := w.device("restored")
	restored.run("import", filepath.Join(w.dir, released.BackupFile))
	restored.start()
	restored.awaitReady()
	w.record.Backup = append(restored.present(), restored.pastViews()...)
	restored.stop()
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func panicf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
