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

// A disk holds a replica's folder. Where the machine allows, it is a file system of its own.
type disk struct {
	root, folder, backup string
	own                  bool
}

// isSmall reports whether a replica's disk is a tmpfs, which can be filled. The others are images, whose power can be cut.
func isSmall(replica int) bool { return replica%2 == 1 }

func newDisk(root string, small bool) *disk {
	d := &disk{root: root, folder: filepath.Join(root, "replica"), backup: root + ".backup"}
	if os.Mkdir(root, 0o700) != nil {
		return d
	}
	if small {
		d.own = command("mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", root) == nil
	} else {
		d.own = command("mkfs.ext4", "-q", "-J", "size=16", "-E", "lazy_itable_init=1", d.image(), "4g") == nil && d.mountImage() == nil
	}
	return d
}

func command(name string, args ...string) error {
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %q: %w: %s", name, args, err, out)
	}
	return nil
}

func (d *disk) image() string { return d.root + ".image" }

// mountImage mounts the image so that nothing but an fsync commits the file system's journal, not even a rename.
func (d *disk) mountImage() error {
	return command("mount", "-o", "loop,commit=3600,noauto_da_alloc,noinit_itable", d.image(), d.root)
}

// cutPower puts in the disk's place a copy of its image, which lacks what only the page cache had. The replica must be dead.
func (d *disk) cutPower() error {
	survivor := d.image() + ".cut"
	if err := command("cp", "--sparse=always", d.image(), survivor); err != nil {
		return err
	}
	if err := errors.Join(command("umount", "--lazy", d.root), os.Rename(survivor, d.image())); err != nil {
		return err
	}
	return d.mountImage()
}

// flush saves what the checker itself has done to the disk, as a person who restores a folder would.
func (d *disk) flush() error { return command("sync", "--file-system", d.root) }

func (d *disk) release() {
	if d.own {
		exec.Command("umount", "--lazy", d.root).Run()
	}
}

func (d *disk) resize(size string) error { return command("mount", "-o", "remount,size="+size, d.root) }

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
