package cli

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"os"
	"path/filepath"

	"tidewatch.example/tidewatch"
)

// --accept-old-disk and --give-up-lost-work each cover one event, even if they are left in a service's file. The folder knows which
// are spent, but a restore takes that knowledge back. So serve also keeps a mark for each in the user's cache folder, which no backup of the folder has.

// spentMarks is the start of the names of the marks for one folder and key. It is empty if the user has no cache folder.
type spentMarks string

func spentMarksOf(dir string) spentMarks {
	cache, cacheErr := os.UserCacheDir()
	dir, dirErr := filepath.Abs(dir)
	key, keyErr := os.ReadFile(filepath.Join(dir, "key"))
	if cacheErr != nil || dirErr != nil || keyErr != nil {
		return ""
	}
	sum := sha256.Sum256(append(key, dir...))
	return spentMarks(filepath.Join(cache, "tidewatch", hex.EncodeToString(sum[:16])))
}

// wordsIn has the two options, by the names of their marks.
func (m spentMarks) wordsIn(o *tidewatch.Options) map[string]*bool {
	if m == "" {
		return nil
	}
	return map[string]*bool{string(m) + ".accepted": &o.AcceptOldDisk, string(m) + ".given-up": &o.GiveUpLostWork}
}

// dropStale takes the words out of some options if each has been given at every start since it was spent, and reports whether it has.
func (m spentMarks) dropStale(o *tidewatch.Options) (isStale bool) {
	isFresh := false
	for mark, isGiven := range m.wordsIn(o) {
		if !*isGiven {
			_ = os.Remove(mark) // A mark that stays only has the next word given anew, by a command.
		} else if _, err := os.Stat(mark); err != nil {
			isFresh = true
		} else {
			isStale = true
		}
	}
	if isStale && !isFresh {
		o.AcceptOldDisk, o.GiveUpLostWork = false, false
	}
	return isStale && !isFresh
}

// spend leaves a mark for each word of a start, once the replica has acted on them. Without the marks, the folder's own record still counts.
func (m spentMarks) spend(ctx context.Context, db *tidewatch.DB, o tidewatch.Options) {
	for mark, isGiven := range m.wordsIn(&o) {
		if *isGiven && db.Ready(ctx) == nil && os.MkdirAll(filepath.Dir(mark), 0o700) == nil {
			_ = os.WriteFile(mark, nil, 0o600)
		}
	}
}
