package transport

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"time"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// staggerTime is the head start that each of a peer's addresses has on the next.
const staggerTime = 300 * time.Millisecond

// enrolTime is how long an inviter has for its reply. A roomful waits there for one disk.
const enrolTime = 2 * time.Minute

// RequestEnrolment sends request to the Config.Enrol of the replica of db that
// holds key inviter, and returns its reply. It needs no Mesh. It tries all the
// addresses, and sends the request at most once, to the first that proves the key.
func RequestEnrolment(ctx context.Context, s *op.Signer, db op.ID, inviter op.Key, addrs []string, request []byte) ([]byte, error) {
	if len(request) > limit.EnrolBytes {
		return nil, fmt.Errorf("an enrolment request of %d bytes: %w", len(request), op.ErrTooLarge)
	}
	if !inviter.Usable() {
		return nil, errors.New("enrolment needs the inviter's key")
	}
	e, err := newEndpoint(s, "auto")
	if err != nil {
		return nil, err
	}
	p, err := first(ctx, addrs, func(ctx context.Context, s string) (*pipe, error) {
		a, err := ParsePeer(s)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, a.dialTime()+handshakeTime)
		defer cancel()
		a.Key = inviter
		return e.dial(ctx, a, enrolProtocol(db), func(op.Key) error { return nil })
	}, func(p *pipe) { p.close() })
	if err != nil {
		return nil, fmt.Errorf("cannot reach the inviter: %w", err)
	}
	defer p.close()
	ctx, cancel := context.WithTimeout(ctx, enrolTime)
	defer cancel()
	defer context.AfterFunc(ctx, p.close)()
	if err := p.writeAll(codec.AppendBytes(nil, request)); err != nil {
		return nil, fmt.Errorf("sending the enrolment request: %w", err)
	}
	reply, err := readFrame(bufio.NewReader(p), limit.EnrolBytes)
	if err != nil {
		return nil, fmt.Errorf("no reply from the inviter: %w", errors.Join(ctx.Err(), err))
	}
	return reply, nil
}

// answerEnrolment moves a caller that has made its request from the lobby to one of the places for enrolments,
// where the caller can wait for a slow disk. If those are all taken, the lobby goes on bounding its time.
func (m *Mesh) answerEnrolment(ctx context.Context, p *pipe) error {
	stop := context.AfterFunc(ctx, p.close)
	defer stop()
	request, err := readFrame(bufio.NewReader(p), limit.EnrolBytes)
	if err != nil {
		return err
	}
	select {
	case m.enrolling <- struct{}{}:
		defer func() { <-m.enrolling }()
		if !stop() {
			return ctx.Err()
		}
		m.lobby.release(ctx)
		ctx = m.ctx
	default:
	}
	reply := m.config.Enrol(p.peer, request)
	ctx, cancel := context.WithTimeout(ctx, handshakeTime)
	defer cancel()
	p.finish(ctx, codec.AppendBytes(nil, reply))
	return nil
}

// first tries the addresses side by side, each a little after the last, and
// returns the first success. Any other goes to discard.
func first[A, T any](ctx context.Context, addrs []A, try func(context.Context, A) (T, error), discard func(T)) (won T, err error) {
	type result struct {
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result)
	for i, a := range addrs {
		go func() {
			var r result
			if sleep(ctx, time.Duration(i)*staggerTime) {
				r.value, r.err = try(ctx, a)
			} else {
				r.err = ctx.Err()
			}
			results <- r
		}()
	}
	if len(addrs) == 0 {
		return won, errors.New("no address")
	}
	found := false
	for range addrs {
		switch r := <-results; {
		case r.err == nil && found:
			discard(r.value)
		case r.err == nil:
			won, found, err = r.value, true, nil
			cancel()
		case !found:
			err = errors.Join(err, r.err)
		}
	}
	return won, err
}
