package value

import "context"

type guestKey struct{}

// AsGuest returns the context of a caller who is not the device's owner, such as a wall display. A guest has none of the device's roles, and so reads no confidential value.
func AsGuest(ctx context.Context) context.Context { return context.WithValue(ctx, guestKey{}, true) }

// IsGuest reports whether a context comes from AsGuest.
func IsGuest(ctx context.Context) bool { return ctx.Value(guestKey{}) != nil }

// IsKeptFrom reports whether a caller may not read the value, whatever roles the device has.
func (h Handle) IsKeptFrom(ctx context.Context) bool { return h.IsConfidential() && IsGuest(ctx) }
