// Package value says what an erasable value is: bytes that live outside the log, and that a row names by their handle.
//
// A value is stored and sent as its body, which is a manifest and then the contents. The manifest is a random salt
// and the SHA-256 of each chunk of the contents. The handle has the manifest's hash. So each segment of a body, be it the
// manifest or a chunk, can be verified as it arrives, and once the body is erased its handle confirms no guess at the contents.
//
// The handle of a confidential value also names the role that may read the value (clearance.go).
package value

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

const (
	// MaxBytes is the most that a value may have.
	MaxBytes = 32 << 20
	// SmallBytes is the most that a value may have and still go to every replica that has its row.
	SmallBytes = 16 << 10
	// Prefix begins every handle's text.
	Prefix = "tv1."

	chunkBytes = 32 << 10
	saltBytes  = 16
	// hasReader is set in the size of a short form that goes on with a role.
	hasReader = 1 << 31
)

var (
	// ErrTooLarge refuses contents of more than MaxBytes.
	ErrTooLarge = fmt.Errorf("%w: a value may have %d MiB", op.ErrTooLarge, MaxBytes>>20)
	// ErrMismatch means that a segment is not the one that its handle names.
	ErrMismatch = errors.New("a value does not match its handle")
)

// A Handle names a value. Two handles name the same value only if they are equal.
type Handle struct {
	hash [sha256.Size]byte
	// tag ties the handle to one group, so that a copy in another group's row is seen to name nothing.
	tag [8]byte
	// Size is the length of the contents.
	Size int
	// Reader is the role whose holders alone may read the value. It is zero if the whole group may. The hash covers it.
	Reader schema.RoleID
}

// New makes a value of a group. It returns the handle, and the manifest that precedes the contents in the body.
func New(group string, contents []byte) (h Handle, manifest []byte) {
	return NewFor(group, schema.RoleID{}, contents)
}

// NewFor is New for a value with a Reader.
func NewFor(group string, reader schema.RoleID, contents []byte) (h Handle, manifest []byte) {
	manifest = make([]byte, saltBytes)
	rand.Read(manifest)
	for chunk := range slices.Chunk(contents, chunkBytes) {
		sum := sha256.Sum256(chunk)
		manifest = append(manifest, sum[:]...)
	}
	h.Size, h.Reader = len(contents), reader
	h.hash = h.hashOf(manifest)
	h.tag = h.tagOf(group)
	return h, manifest
}

func (h Handle) hashOf(manifest []byte) [sha256.Size]byte {
	return sha256.Sum256(fmt.Appendf(nil, "tidewatch value 1\n%d%s\n%s", h.Size, h.readerText(), manifest))
}

// readerText follows the size, in the handle's text and in what is hashed.
func (h Handle) readerText() string {
	if !h.IsConfidential() {
		return ""
	}
	return "." + hex.EncodeToString(h.Reader[:])
}

// IsConfidential reports whether the value has a Reader.
func (h Handle) IsConfidential() bool { return h.Reader != schema.RoleID{} }

func (h Handle) tagOf(group string) [8]byte {
	sum := sha256.Sum256(append(h.hash[:], group...))
	return [8]byte(sum[:])
}

// IsOf reports whether the value belongs to a group, or to the root if that is empty.
func (h Handle) IsOf(group string) bool { return h.tag == h.tagOf(group) }

// Tag is a short text by which one who has the handle can tell that it is meant. It shows nothing to anyone else.
func (h Handle) Tag() string { return hex.EncodeToString(h.tag[:]) }

// IsSmall reports whether the value goes wherever its row does.
func (h Handle) IsSmall() bool { return h.Size <= SmallBytes }

// String is the text that a row holds.
func (h Handle) String() string {
	return fmt.Sprintf("%s%x.%x.%d%s", Prefix, h.hash, h.tag, h.Size, h.readerText())
}

// Parse reads what String gives, and nothing else.
func Parse(text string) (h Handle, ok bool) {
	parts := strings.SplitN(text, ".", 5)
	if len(parts) < 4 {
		return h, false
	}
	if len(parts) == 5 {
		reader, _ := hex.DecodeString(parts[4])
		copy(h.Reader[:], reader)
	}
	hash, _ := hex.DecodeString(parts[1])
	tag, _ := hex.DecodeString(parts[2])
	copy(h.hash[:], hash)
	copy(h.tag[:], tag)
	h.Size, _ = strconv.Atoi(parts[3])
	return h, 0 <= h.Size && h.Size <= MaxBytes && h.String() == text
}

// Append adds the handle's short form to b: the hash, the tag, the size in four bytes, and any Reader.
func (h Handle) Append(b []byte) []byte {
	b = append(append(b, h.hash[:]...), h.tag[:]...)
	if !h.IsConfidential() {
		return binary.BigEndian.AppendUint32(b, uint32(h.Size))
	}
	return append(binary.BigEndian.AppendUint32(b, uint32(h.Size)|hasReader), h.Reader[:]...)
}

// Cut reads what Append has added from the start of b, and returns the rest.
func Cut(b []byte) (h Handle, rest []byte, ok bool) {
	const sizeAt = len(h.hash) + len(h.tag)
	if len(b) < sizeAt+4 {
		return Handle{}, nil, false
	}
	size, rest := binary.BigEndian.Uint32(b[sizeAt:]), b[sizeAt+4:]
	h = Handle{hash: [sha256.Size]byte(b), tag: [8]byte(b[sha256.Size:]), Size: int(size &^ hasReader)}
	if size&hasReader != 0 && len(rest) >= len(h.Reader) {
		h.Reader, rest = schema.RoleID(rest), rest[len(h.Reader):]
	}
	if h.Size > MaxBytes || h.IsConfidential() != (size&hasReader != 0) {
		return Handle{}, nil, false
	}
	return h, rest, true
}

// MarshalText implements encoding.TextMarshaler.
func (h Handle) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Handle) UnmarshalText(text []byte) error {
	parsed, ok := Parse(string(text))
	if !ok {
		return fmt.Errorf("%w: %.120q is not a value's handle", op.ErrMalformed, text)
	}
	*h = parsed
	return nil
}

// ManifestBytes is the offset of the contents in the body.
func (h Handle) ManifestBytes() int { return saltBytes + (h.Size+chunkBytes-1)/chunkBytes*sha256.Size }

// BodyBytes is the length of the body.
func (h Handle) BodyBytes() int { return h.ManifestBytes() + h.Size }

// Segment returns the bounds of the segment that has the body's byte at an offset.
func (h Handle) Segment(offset int) (from, to int) {
	if offset < h.ManifestBytes() {
		return 0, h.ManifestBytes()
	}
	from = offset - (offset-h.ManifestBytes())%chunkBytes
	return from, min(from+chunkBytes, h.BodyBytes())
}

// Verify checks the segment that begins at an offset. For a chunk it needs the manifest, which must have been verified.
func (h Handle) Verify(from int, segment, manifest []byte) error {
	sum, want := [sha256.Size]byte{}, h.hash[:]
	if from == 0 {
		sum = h.hashOf(segment)
	} else {
		sum, want = sha256.Sum256(segment), manifest[saltBytes+(from-len(manifest))/chunkBytes*sha256.Size:]
	}
	if !bytes.HasPrefix(want, sum[:]) {
		return ErrMismatch
	}
	return nil
}

// IsErasable reports whether a column holds handles, which it does if its type begins with ERASABLE.
func IsErasable(c *schema.Column) bool { return schema.IsErasableType(c.TypeName()) }

// CheckWrite refuses a local change that would put personal data itself into an erasable column, a handle that names nothing
// there, or a value for other readers than the column's. It is no rule of validity: in a peer's operation, such a cell is merely ignored.
func CheckWrite(c *schema.Catalog, t *schema.Table, change *op.Change) error {
	for _, set := range change.Sets {
		column := t.Columns[set.Column]
		if !IsErasable(column) || set.Value.Type() == op.TypeNull {
			continue
		}
		h, isHandle := Of(set.Value)
		if !isHandle {
			return fmt.Errorf("%w: %s.%s is ERASABLE, and takes only NULL or the handle of a value that has been stored", schema.ErrConstraint, t.Name, column.Name)
		}
		if group, _ := t.PartitionOf(change.Key); !h.IsOf(group) {
			return fmt.Errorf("%w: the value in %s.%s must be stored for its row's group, which is %q", schema.ErrConstraint, t.Name, column.Name, group)
		}
		if name := column.Reader(); name != "" {
			if role, _ := c.Role(name); !h.IsConfidential() || h.Reader != role {
				return fmt.Errorf("%w: the value in %s.%s must be stored for the role %s", schema.ErrConstraint, t.Name, column.Name, name)
			}
		}
	}
	return nil
}

// Of returns the handle that a cell holds.
func Of(cell op.Value) (h Handle, ok bool) {
	if cell.Type() != op.TypeText && cell.Type() != op.TypeBlob {
		return h, false
	}
	return Parse(cell.Text())
}
