//go:build js

// Package opfs keeps a volume's files in a folder of the browser's origin private file system.
package opfs

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall/js"

	"tidewatch.example/tidewatch/internal/browser/jsval"
	"tidewatch.example/tidewatch/internal/core/turn"
	"tidewatch.example/tidewatch/internal/store/disk"
)

// A Folder is a FileSystemDirectoryHandle, as a volume's Store.
type Folder struct{ Handle js.Value }

// Open opens a file, creating it if need be. A file can be open only once at a time.
func (f Folder) Open(name string) (disk.File, error) {
	handle, err := jsval.AwaitCall(f.Handle, "getFileHandle", name, map[string]any{"create": true})
	if err == nil {
		handle, err = jsval.AwaitCall(handle, "createSyncAccessHandle")
	}
	if err != nil {
		return nil, classify(err)
	}
	return file{handle}, nil
}

// Remove deletes a file that is closed.
func (f Folder) Remove(name string) error {
	_, err := jsval.AwaitCall(f.Handle, "removeEntry", name)
	return err
}

// List returns the files' names.
func (f Folder) List() (names []string, _ error) {
	for keys := f.Handle.Call("keys"); ; {
		next, err := jsval.AwaitCall(keys, "next")
		if err != nil || next.Get("done").Bool() {
			return names, err
		}
		names = append(names, next.Get("value").String())
	}
}

// Sync can do nothing. When a new file's name becomes durable is up to the browser.
func (Folder) Sync() error { return nil }

// meanings has the errors that the replica acts on, by the browser's names for them.
var meanings = map[string]error{"QuotaExceededError": disk.ErrFull, "NoModificationAllowedError": disk.ErrLocked}

func classify(err error) error {
	if thrown, ok := errors.AsType[*jsval.Error](err); ok && meanings[thrown.Name] != nil {
		return fmt.Errorf("%w: %w", meanings[thrown.Name], err)
	}
	return err
}

// A file is a FileSystemSyncAccessHandle.
type file struct{ handle js.Value }

// All bytes pass through one array, since the browser would free a new one only after Go's next collection.
const passageBytes = 256 << 10

var (
	passage = jsval.Uint8Array.New(passageBytes)
	// The script makes the arguments of these two methods, since each object that Go makes costs it a finalizer.
	read, write = jsval.Host().Get("read"), jsval.Host().Get("write")
)

func (f file) transfer(function js.Value, bytes int, at int64) (int, error) {
	count, err := jsval.Try(func() js.Value { return function.Invoke(f.handle, passage, bytes, at) })
	if err != nil {
		return 0, classify(err)
	}
	return count.Int(), nil
}

func (f file) call(method string, args ...any) (js.Value, error) {
	result, err := jsval.Try(func() js.Value { return f.handle.Call(method, args...) })
	return result, classify(err)
}

func (f file) ReadAt(b []byte, at int64) (n int, _ error) {
	for part := range slices.Chunk(b, passageBytes) {
		turn.Yield()
		count, err := f.transfer(read, len(part), at+int64(n))
		if err != nil {
			return n, err
		}
		n += js.CopyBytesToGo(part[:count], passage)
		if count < len(part) {
			return n, io.EOF
		}
	}
	return n, nil
}

func (f file) WriteAt(b []byte, at int64) (n int, _ error) {
	for part := range slices.Chunk(b, passageBytes) {
		turn.Yield()
		js.CopyBytesToJS(passage, part)
		count, err := f.transfer(write, len(part), at+int64(n))
		if err != nil {
			return n, err
		}
		if count != len(part) {
			return n, disk.ErrFull
		}
		n += len(part)
	}
	return n, nil
}

func (f file) Size() (int64, error) {
	size, err := f.call("getSize")
	if err != nil {
		return 0, err
	}
	return int64(size.Float()), nil
}

func (f file) Truncate(size int64) error { return f.do("truncate", size) }
func (f file) Sync() error               { return f.do("flush") }
func (f file) Close() error              { return f.do("close") }
func (file) Uncache() error              { return nil }

func (f file) do(method string, args ...any) error {
	_, err := f.call(method, args...)
	return err
}
