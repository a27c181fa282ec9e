package local

import (
	"tidewatch.example/tidewatch/internal/core/phase"
	"time"
	"cmp"
	"crypto/rand"
	"errors"
	"slices"

	"tidewatch.example/tidewatch/internal/store/disk"
)

// RecentFile has the commits since the last checkpoint. Its two halves hold the same records. The first of those is
// a header, which has the size of a half in place of a serial. The commits follow from firstCommitAt on, and each
// checkpoint begins a new lap there. Records of earlier laps stay behind the latest, and are known by their serials.
const RecentFile = "journal"

const (
	recentMagic   = "tidewatch journal 1\n"
	pageBytes     = 4096
	firstCommitAt = pageBytes
	// unreadSuffix follows the name of a RecentFile that could not be read. A later day's disk may read it, or it may be the user's.
	unreadSuffix = ".unread"
)

// recent keeps RecentFile.
type recent struct {
	folder disk.FS
	file   disk.File // nil until the first write
	half   int64
	salt   salt

	next       int64 // where in each half the next commit goes
	zeroedTo   int64 // each half has been written up to here at some time
	hasHeaders bool  // both are sound
	isUnread   bool  // both halves have sectors that could not be read
	isForeign  bool  // the file begins with something, and neither half with a header

	encoded []byte // scratch space
}

// load returns the sound commits after a serial, in order. It reports whether there is a header to read them by.
func (r *recent) load(after uint64) (commits []record, isFound bool, err error) {
	r.next, r.zeroedTo = firstCommitAt, firstCommitAt
	rand.Read(r.salt[:])
	if exists, err := disk.Exists(r.folder, RecentFile); !exists {
		return nil, false, err
	}
	file, err := r.folder.Open(RecentFile)
	if err != nil {
		return nil, false, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, false, err
	}
	var lanes [2]*lane
	headers, isBlank := 0, true
	for i := range lanes {
		start := min(int64(i)*r.half, size)
		lanes[i] = &lane{file: file, start: start, size: min(size-start, r.half)}
		header, s, isSound := lanes[i].first()
		isBlank = isBlank && s == salt{}
		if isSound && string(header.payload) == recentMagic {
			r.salt, r.half = s, int64(header.serial)
			lanes[i].size = min(size-start, r.half)
			headers++
		}
	}
	for _, l := range lanes {
		for commit := range l.records(r.salt) {
			if commit.at >= firstCommitAt && commit.serial > after {
				commits = append(commits, commit)
			}
		}
	}
	_ = file.Uncache() // Reading ahead has filled the cache with large units: see writeTwice.
	r.hasHeaders, r.isUnread = headers == len(lanes), lanes[0].hasFailed && lanes[1].hasFailed
	r.isForeign = headers == 0 && !isBlank
	r.zeroedTo = max(r.zeroedTo, size-r.half)
	slices.SortStableFunc(commits, func(a, b record) int { return cmp.Compare(a.serial, b.serial) })
	return slices.CompactFunc(commits, func(a, b record) bool { return a.serial == b.serial }), headers > 0, nil
}

// prepare opens the file, and gives it durable headers. A checkpoint must hold all that it has.
func (r *recent) prepare() (err error) {
	if r.isUnread || r.isForeign {
		if err := r.folder.Rename(RecentFile, RecentFile+unreadSuffix); err != nil {
			return err
		}
		r.isUnread, r.isForeign, r.hasHeaders, r.zeroedTo = false, false, false, firstCommitAt
	}
	if r.file == nil {
		file, err := r.folder.Open(RecentFile)
		if err != nil {
			return err
		}
		r.file = file
	}
	if r.hasHeaders {
		return nil
	}
	header := record{serial: uint64(r.half), payload: []byte(recentMagic)}
	if err := r.writeTwice(header.encode(r.salt), 0); err != nil {
		return err
	}
	err = errors.Join(r.file.Sync(), r.folder.Sync())
	r.hasHeaders = err == nil
	return err
}

func (r *recent) hasRoomFor(payload []byte) bool {
	return r.next+recordHeader+int64(len(payload)) <= r.half
}

// add makes a commit durable, with one fsync. After a failure, void must succeed before anything else is written.
func (r *recent) add(serial uint64, payload []byte) error {
	defer phase.End("fsync", time.Now())
	commit := record{r.next, serial, payload}
	r.encoded = commit.encodeIn(r.encoded, r.salt)
	if err := r.writeTwice(r.encoded, commit.at); err != nil {
		return err
	}
	r.zeroAhead(commit.end())
	if err := r.file.Sync(); err != nil {
		return err
	}
	r.next = commit.end()
	return nil
}

// void makes sure that the commit which add has failed to save will never be read.
func (r *recent) void() error {
	if err := r.writeTwice(make([]byte, recordHeader), r.next); err != nil {
		return err
	}
	return r.file.Sync()
}

// writeTwice writes a page at a time. Linux caches a larger write as one unit, and would write all of that again for each later commit there.
func (r *recent) writeTwice(b []byte, at int64) error {
	for _, start := range []int64{at, r.half + at} {
		for done := 0; done < len(b); {
			offset := start + int64(done)
			n, err := r.file.WriteAt(b[done:min(len(b), done+int(pageBytes-offset%pageBytes))], offset)
			if err != nil {
				return err
			}
			done += n
		}
	}
	return nil
}

// zeroAhead fills some of each half with zeros, once the first lap has used up the last of those. An fsync that
// gives a file new blocks must also commit the file system's own journal. A failure only makes later fsyncs slower.
func (r *recent) zeroAhead(end int64) {
	if end <= r.zeroedTo {
		return
	}
	const share = 16
	r.zeroedTo = min(end+r.half/share, r.half)
	_ = r.writeTwice(make([]byte, r.zeroedTo-end), end)
}

func (r *recent) close() error {
	file := r.file
	if file == nil {
		return nil
	}
	r.file = nil
	return file.Close()
}
