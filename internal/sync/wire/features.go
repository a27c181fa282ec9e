package wire

import (
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// Features is a set of additions to the protocol, with one bit for each. A link has the features that both
// of its ends name in their greetings, and only a feature that the link has may change a message's fields or meaning.
type Features uint64

// StatesWasFilled lets a part of a Statement have the flag for coverage.Part.WasFilled.
const StatesWasFilled Features = 1 << 0

// RecallsCredentials lets a Credentials have a one-byte number in place of a large operation that the link has carried before.
const RecallsCredentials Features = 1 << 1

const (
	// LeastRecalledBytes is the size from which an operation gets such a number.
	LeastRecalledBytes = 4 << 10
	// MostRecalledBytes is the size of all that get one, in each direction.
	MostRecalledBytes = 512 << 10
)

// AnswersInquiries says that a replica knows the message Inquiry.
const AnswersInquiries Features = 1 << 2

// OwnFeatures is the features that this build has.
const OwnFeatures = StatesWasFilled | RecallsCredentials | AnswersInquiries

// firstExtension is the lowest tag of an Extension.
const firstExtension = 128

// An Extension is a message that was added after this build. It has a length, so that it can be ignored.
type Extension struct {
	Number byte // below 128
	Fields []byte
}

func (m *Extension) Append(b []byte) []byte {
	return codec.AppendBytes(append(b, firstExtension+m.Number), m.Fields)
}

func (m *Extension) read(r *codec.Reader) { m.Fields = r.Bytes(limit.FrameBytes, "an extension") }
