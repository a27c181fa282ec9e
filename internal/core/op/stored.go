package op

import "tidewatch.example/tidewatch/internal/core/codec"

// ReadStoredValue is ReadValue for bytes that never change, and that this replica has already checked.
// It does not check a TEXT again, and the value shares the memory of the bytes.
func ReadStoredValue(r *codec.Reader) Value {
	start := *r
	head := r.Uvarint()
	if tag := Type(head & (1<<tagBits - 1)); (tag == TypeText || tag == TypeBlob) && head>>tagBits <= uint64(r.Len()) {
		return Value{typ: tag, str: stringOf(r.Take(int(head>>tagBits)), true)}
	}
	*r = start
	return readValue(r, true)
}
