package transport

import (
	"math/rand/v2"
	"testing"
	"time"
)

// The peer speaks at random, and at last falls silent. The device sleeps at random, and then reads what has waited.
func TestAContactIsNeverDatedMoreThanATickTooLate(t *testing.T) {
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 11))
		now := time.Unix(1e9, 0)
		var h hearing
		h.begin(now)
		var read, sent uint64
		spoke, nextTick, woke := now, now.Add(time.Duration(rng.Int64N(int64(tickTime)))), now
		speak := func(step int) {
			if step < 100 && rng.IntN(4) == 0 {
				sent, spoke = sent+1, now
			}
		}
		for step := range 200 {
			now = now.Add(time.Second)
			speak(step)
			if rng.IntN(20) == 0 {
				now = now.Add(time.Hour)
				woke, nextTick = now, now
			}
			isReadFirst := rng.IntN(2) == 0
			if isReadFirst {
				read = sent
			}
			if !now.Before(nextTick) {
				h.tick(now, read)
				nextTick = now.Add(tickTime)
			}
			read = sent
			late := h.last(now, read).Sub(spoke)
			if late > tickTime+time.Second || late < -time.Second && spoke.After(woke.Add(2*tickTime)) {
				t.Fatalf("seed %d, step %d: the contact is %v too late", seed, step, late)
			}
		}
	}
}
