package transfer

import "iter"

// ahead runs a sequence on another goroutine, which may have so many items ready, and be at work on a further one. That goroutine has ended when the loop has.
func ahead[T any](items iter.Seq[T], most int) iter.Seq[T] {
	return func(yield func(T) bool) {
		ready, unwanted := make(chan T, most), make(chan struct{})
		go func() {
			defer close(ready)
			for item := range items {
				select {
				case ready <- item:
				case <-unwanted:
					return
				}
			}
		}()
		defer func() {
			close(unwanted)
			for range ready {
			}
		}()
		for item := range ready {
			if !yield(item) {
				return
			}
		}
	}
}
