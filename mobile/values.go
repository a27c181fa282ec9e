package mobile

import (
	"context"

	"tidewatch.example/tidewatch"
)

// defaultCacheMiB stands in for a zero in Options.ValueCacheMiB.
const defaultCacheMiB = 256

// Encrypt encrypts the folder dir, making it if need be, or unlocks it if it is encrypted already. Call it at each start, before
// any other call on the folder. The secret is 32 random bytes from the system's keystore, or a passphrase in UTF-8.
func Encrypt(dir string, secret []byte) error { return coded(tidewatch.Encrypt(dir, secret)) }

// ChangeSecret gives an encrypted folder, which must not be open, another secret.
func ChangeSecret(dir string, old, fresh []byte) error {
	return coded(tidewatch.ChangeSecret(dir, old, fresh))
}

// ForgetSecret locks an encrypted folder again, as when its user signs out. Close its replica too.
func ForgetSecret(dir string) { tidewatch.ForgetSecret(dir) }

// PutValue stores a photo or other erasable bytes for a row of a group, or of no group if that
// is "". It returns the handle to write into the row's column of the type ERASABLE TEXT.
func (r *Replica) PutValue(group string, contents []byte) (string, error) {
	handle, err := r.db.PutValue(context.Background(), group, contents)
	return handle, coded(err)
}

// GetValue returns the bytes that a handle names, and fetches them first if need be. After a timeout, another call goes on from there.
func (r *Replica) GetValue(handle string, timeoutMillis int64) ([]byte, error) {
	ctx, cancel := within(timeoutMillis)
	defer cancel()
	contents, err := r.db.GetValue(ctx, handle)
	return contents, coded(err)
}

// ValueInfo says in JSON how much of a value is here, and whether a peer has it.
func (r *Replica) ValueInfo(handle string) (string, error) {
	return toJSON(r.db.ValueInfo(context.Background(), handle))
}

// EvictValue frees the room of a value that was fetched on demand.
func (r *Replica) EvictValue(handle string) error {
	return coded(r.db.EvictValue(context.Background(), handle))
}
