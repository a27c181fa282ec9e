package oplog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/local"
)

// earlierMagics began the logs of the versions whose frames read as ours do, but whose
// operations mean something else.
var earlierMagics = []string{"tidewatch log 4\n", "tidewatch log 5\n", "tidewatch log 6\n", "tidewatch log 7\n", "tidewatch log 8\n"}

// migratedMagic began the logs of the version that had no journal. Their frames are the same as ours.
const migratedMagic = "tidewatch log 9\n"

// previousMagics began the logs that differ from ours only in their headers. The header changes at the first open, so that the build
// which wrote it refuses the folder: that build would take the standard raise for damage, or misread the floor and erase values.
var previousMagics = []string{"tidewatch log 11", magic10}

const magic10 = "tidewatch log 10"

// readableMagics began the logs that this build opens.
var readableMagics = slices.Concat([]string{logMagic}, previousMagics, []string{migratedMagic})

// knownMagics began the logs of this version and of all earlier ones that had such a header.
var knownMagics = slices.Concat(readableMagics, earlierMagics)

func header() []byte { return headerOf(logMagic) }

func headerOf(magic string) []byte { return appendChecksum([]byte(magic), 0, 0) }

// CheckVersion refuses a folder whose log is of another version, or seems to be under another key of encryption, and changes nothing in it.
// A header that is missing or cannot be read passes, since Open mends that or reports it.
func CheckVersion(folder disk.FS) error {
	got, err := readHeader(folder)
	if err != nil {
		return err
	}
	if !bytes.HasPrefix(got, []byte("tidewatch")) && slices.Max(got) > 0 && !local.IsLegible(folder) && readCheckpoint(folder) == nil {
		return errGarbled
	}
	return refuseOtherVersion(got)
}

var errGarbled = errors.New(`neither the log nor the files that describe it can be read, so the folder was left as it is. ` +
	`If the folder was encrypted, restore its file "encryption". If a plain backup was copied over an encrypted folder, restore it into an empty one`)

// readHeader gives zeros for what is missing or cannot be read.
func readHeader(folder disk.FS) ([]byte, error) {
	got := make([]byte, logHeader)
	exists, err := disk.Exists(folder, logFile)
	if err != nil || !exists {
		return got, err
	}
	file, err := folder.Open(logFile)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	_, _ = io.ReadFull(disk.NewSectorRange(file, 0, size), got)
	return got, err
}

// magicOf says which version wrote a header. A damaged header is taken for this version's, unless its sound half is an earlier
// version's. The checksum is tried first, since one bad bit turns one version's magic into another's.
func magicOf(got []byte) string {
	if magic, sound := checked(got, 0); sound {
		return string(magic)
	}
	sum := got[len(logMagic):]
	for _, magic := range knownMagics {
		if bytes.HasSuffix(headerOf(magic), sum) {
			return magic
		}
	}
	if magic := string(got[:len(logMagic)]); slices.Contains(knownMagics, magic) {
		return magic
	}
	return logMagic
}

// refuseOtherVersion returns an error if got is the header of another version's log.
func refuseOtherVersion(got []byte) error {
	magic := magicOf(got)
	if slices.Contains(readableMagics, magic) {
		return nil
	}
	return fmt.Errorf("%s is a %q, and this build reads only from %q to %q, so the folder was left as it is; "+
		"use the older or newer build that made it, which can also give its rows with tidewatch export --sqlite",
		logFile, strings.TrimSpace(magic), strings.TrimSpace(migratedMagic), logMagic)
}

// version10Fact is set in the journal of a log that this build has migrated from version 10.
const version10Fact = "log: was of version 10"

// WasOfVersion10 reports whether the last earlier build to use the folder was d1b82ab3. Nothing else in its journal says so.
func (l *Log) WasOfVersion10() bool { return l.isVersion10 || l.journal.Get(version10Fact) != nil }

// rememberVersion comes before the header changes.
func (l *Log) rememberVersion() error {
	if !l.isVersion10 {
		return nil
	}
	return l.journal.Put(version10Fact, []byte{1})
}
