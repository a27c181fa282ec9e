package local

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// A disk holds a replica's folder. It can be filled if it is a file system of its own.
type disk struct {
	root, folder, backup string
	own                  bool
}

func newDisk(root string, own bool) *disk {
	d := &disk{root: root, folder: filepath.Join(root, "replica"), backup: root + ".backup"}
	d.own = own && os.Mkdir(root, 0o700) == nil && exec.Command("mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", root).Run() == nil
	return d
}

func (d *disk) release() {
	if d.own {
		exec.Command("umount", "--lazy", d.root).Run()
	}
}

func (d *disk) resize(size string) error {
	if out, err := exec.Command("mount", "-o", "remount,size="+size, d.root).CombinedOutput(); err != nil {
		return fmt.Errorf("resizing %s: %w: %s", d.root, err, out)
	}
	return nil
}

// fill shrinks the disk to a little more than it holds, and fills the rest.
func (d *disk) fill() error {
	used := int64(32 << 20)
	filepath.Walk(d.root, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			used += info.Size()
		}
		return nil
	})
	if err := d.resize(fmt.Sprint(used)); err != nil {
		return err
	}
	ballast, err := os.Create(filepath.Join(d.root, "ballast"))
	if err != nil {
		return err
	}
	for chunk := make([]byte, 1<<20); err == nil; {
		_, err = ballast.Write(chunk)
	}
	return ballast.Close()
}

func (d *disk) makeRoom() error {
	return errors.Join(d.resize("4g"), os.Remove(filepath.Join(d.root, "ballast")))
}

// damage spoils a file in one of the ways that disks do, and says how.
func damage(path string, rng *rand.Rand) (how string, err error) {
	way := rng.IntN(4)
	share := rng.Float64()
	noise := rng.Uint64()
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(data) == 0 {
		return "found no " + filepath.Base(path), nil
	} else if err != nil {
		return "", err
	}
	// A file may end in space that is set aside and not used yet.
	at := int(share * float64(len(strings.TrimRight(string(data), "\x00"))))
	switch way {
	case 0:
		how = "flipped a bit at"
		data[at] = data[at] ^ 1<<(noise%8)
	case 1:
		how = "zeroed 4 KiB from"
		clear(data[at:min(at+4096, len(data))])
	case 2:
		how = "scrambled 64 KiB from"
		rand.NewChaCha8([32]byte{byte(noise)}).Read(data[at:min(at+64<<10, len(data))])
	case 3:
		how = "cut at"
		data = data[:at]
	}
	return fmt.Sprint(filepath.Base(path), ": ", how, " byte ", at), os.WriteFile(path, data, 0o600)
}

// traceFsync has strace do something to each of a process's fsyncs, from when it returns until undo.
// If any paths are given, it leaves the other files alone.
func traceFsync(pid int, what string, paths ...string) (undo func(), err error) {
	const calls = "fsync,fdatasync"
	cmd := exec.Command("strace", "-f", "-p", fmt.Sprint(pid), "-o", os.DevNull, "-e", "trace="+calls, "-e", "inject="+calls+":"+what)
	for _, path := range paths {
		cmd.Args = append(cmd.Args, "-P", path)
	}
	stderr, err := cmd.StderrPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	line, _ := bufio.NewReader(stderr).ReadString('\n')
	go io.Copy(io.Discard, stderr)
	undo = func() {
		cmd.Process.Signal(os.Interrupt)
		cmd.Wait()
	}
	if !strings.Contains(line, "attached") {
		undo()
		return nil, errors.New(strings.TrimSpace(line))
	}
	return undo, nil
}
