package conflict

import (
	"fmt"
	"strconv"
	"strings"

	"tidewatch.example/tidewatch/internal/core/op"
)

// String is the operation's id, a dot, and the change's place.
func (id ID) String() string { return id.Op.String() + "." + strconv.Itoa(id.Place) }

// ParseID undoes String. FindOp reads the operation's part, which may be a prefix.
func ParseID(text string, findOp func(string) (op.ID, error)) (ID, error) {
	prefix, number, _ := strings.Cut(text, ".")
	place, err := strconv.ParseUint(number, 10, 31)
	if err != nil {
		return ID{}, fmt.Errorf("%w: %.80q is no conflict's id, which is an operation's id, a dot and a number", op.ErrMalformed, text)
	}
	found, err := findOp(prefix)
	return ID{found, int(place)}, err
}
