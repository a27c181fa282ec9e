package watch

import (
	"context"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// A Bookmark is a position together with a digest of the log up to there. A position alone names other
// operations once a group has been dropped, the log has been cut, or the folder has been restored.
// The zero Bookmark is the start of any log.
type Bookmark struct {
	Position int64
	digest   [8]byte
}

func bookmarkOf(p replica.Pos, digest oplog.Digest) Bookmark {
	return Bookmark{int64(p), [8]byte(digest[:])}
}

// AppendText writes the position, a hyphen and the digest.
func (b Bookmark) AppendText(text []byte) ([]byte, error) {
	return hex.AppendEncode(append(strconv.AppendInt(text, b.Position, 10), '-'), b.digest[:]), nil
}

// MarshalText is AppendText.
func (b Bookmark) MarshalText() ([]byte, error) { return b.AppendText(nil) }

// UnmarshalText reads what MarshalText wrote.
func (b *Bookmark) UnmarshalText(text []byte) error {
	digits, rest, _ := strings.Cut(string(text), "-")
	position, positionErr := strconv.ParseUint(digits, 10, 63)
	digest, digestErr := hex.DecodeString(rest)
	if positionErr != nil || digestErr != nil || len(digest) != len(b.digest) {
		return fmt.Errorf("%.40q is not a bookmark", text)
	}
	*b = Bookmark{int64(position), [8]byte(digest)}
	return nil
}

func errOtherLog(position int64) error {
	return fmt.Errorf("%w: position %d is not of the log that this replica has now, as after a dropped group, a repair or a restore; "+
		"follow the changes again from 0", replica.ErrNotFound, position)
}

// Mark marks a position of the present log, or the latest that is visible if that is negative.
// If the position may be of an earlier log, it marks the last that the two logs surely share.
func Mark(ctx context.Context, s Source, position int64) (Bookmark, error) {
	return call(ctx, s, func(ctx context.Context) (Bookmark, error) {
		marked, err := bookmarkAt(ctx, s, position)
		if err != nil || position <= 0 {
			return marked, err
		}
		shared := inspect(s, func(r *replica.Replica) uint64 { return r.Log.Journal().SurelyShared(uint64(position)) })
		return bookmarkAt(ctx, s, int64(shared))
	})
}

func bookmarkAt(ctx context.Context, s Source, position int64) (Bookmark, error) {
	p := replica.Pos(position)
	shown := s.Latest()
	shown.Release()
	switch visible := shown.Position(); {
	case position < 0:
		p = visible
	case position > int64(visible):
		// The tables may be behind the log.
		saved := inspect(s, func(r *replica.Replica) replica.Pos { return r.Log.Len() })
		if position > int64(saved) {
			return Bookmark{}, errOtherLog(position)
		}
		if err := s.Reach(ctx, p); err != nil {
			return Bookmark{}, err
		}
	}
	latest := s.Latest()
	defer latest.Release()
	return bookmarkOf(p, latest.Log().Digest(p)), latest.Log().Err()
}

// addBookmarks gives each line of the batch the place from which to resume after that line. The last line of a position resumes from
// that position, and the other lines from the position before.
func (c *Cursor) addBookmarks() error {
	if len(c.batch) == 0 {
		return nil
	}
	log, first := c.to.Log(), replica.Pos(c.batch[0].Position-1)
	digests := log.Digests(first, c.told)
	if err := log.Err(); err != nil {
		return err
	}
	hasMore := c.owesNews()
	for i := range c.batch {
		line := &c.batch[i]
		isLast := !hasMore
		if i+1 < len(c.batch) {
			isLast = c.batch[i+1].Position > line.Position
		}
		p := replica.Pos(line.Position)
		if !isLast {
			p--
		}
		line.Resume = bookmarkOf(p, digests[p-first])
	}
	return nil
}
