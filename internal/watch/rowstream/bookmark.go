package rowstream

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// ErrTooFarBack means that rewinding the tables would take too much time or room.
var ErrTooFarBack = errors.New("it is too far back")

// A bookmark says which rows a copy has. The hash decides that, and the position only says where to look for them.
type bookmark struct {
	position replica.Pos
	rows     [16]byte // the start of the snapshot's RowsHash
	chosen   [4]byte
}

func bookmarkOf(s *replica.Snapshot, chosen choice) bookmark {
	rows, names := s.RowsHash(), sha256.Sum256(fmt.Appendf(nil, "%q", chosen))
	return bookmark{s.Position(), [16]byte(rows[:]), [4]byte(names[:])}
}

func (b bookmark) String() string { return fmt.Sprintf("%d-%x%x", b.position, b.rows, b.chosen) }

func parseBookmark(text string) (b bookmark, err error) {
	digits, rest, _ := strings.Cut(text, "-")
	position, positionErr := strconv.ParseUint(digits, 10, 63)
	hashes, hashesErr := hex.DecodeString(rest)
	if positionErr != nil || position == 0 || hashesErr != nil || len(hashes) != len(b.rows)+len(b.chosen) {
		return b, fmt.Errorf(`%w: %.80q is not the "resume" of a mark in a stream of rows`, replica.ErrBadRequest, text)
	}
	return bookmark{replica.Pos(position), [16]byte(hashes), [4]byte(hashes[len(b.rows):])}, nil
}

func (b bookmark) refusal(reason string) error {
	return fmt.Errorf("%w: the stream of rows cannot resume from position %d, since %s; begin again without a bookmark", replica.ErrNotFound, b.position, reason)
}

// resume finds the snapshot that the reader's copy equals.
func (s *stream) resume(ctx context.Context, after string) error {
	wanted, err := parseBookmark(after)
	if err != nil {
		return err
	}
	latest, _, err := s.latest(ctx)
	if err != nil {
		return err
	}
	s.hold(latest)
	switch present := bookmarkOf(latest, s.chosen); {
	case present.chosen != wanted.chosen:
		return wanted.refusal("that mark is from a stream of other tables")
	case present.rows != wanted.rows:
		if err := s.rewindTo(ctx, wanted); err != nil {
			return err
		}
	}
	return s.send(apitype.RowEvent{Kind: apitype.RowsResumed})
}

func (s *stream) rewindTo(ctx context.Context, wanted bookmark) error {
	const otherRows = "this replica did not have those rows there, as after a restore, a repair or a change of the groups that it follows"
	if wanted.position >= s.copied.Position() {
		return wanted.refusal(otherRows)
	}
	err := s.source.Call(ctx, func(ctx context.Context) error {
		past, err := s.source.Rewound(ctx, wanted.position)
		if err == nil {
			s.hold(past)
		}
		return err
	})
	switch {
	case errors.Is(err, ErrTooFarBack):
		return wanted.refusal(ErrTooFarBack.Error())
	case err == nil && bookmarkOf(s.copied, s.chosen).rows != wanted.rows:
		return wanted.refusal(otherRows)
	}
	return err
}
