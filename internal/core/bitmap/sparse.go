package bitmap

import (
	"math/bits"
	"slices"
)

// A Sparse is a set of numbers, as those words of a bitmap that are not zero, ascending. It suits
// an operation's parents: hundreds that lie close together, and a few that are far from those.
type Sparse[N ~uint64] []Word[N]

// A Word has bit n set if First+n is in the set. First is a multiple of 64.
type Word[N ~uint64] struct {
	First N
	Bits  uint64
}

// WordBytes is the memory of a Word.
const WordBytes = 16

// Only is the set of one number.
func Only[N ~uint64](number N) Sparse[N] { return Sparse[N]{{number &^ 63, 1 << (number % 64)}} }

// AppendTo appends the numbers in ascending order.
func (s Sparse[N]) AppendTo(numbers []N) []N {
	for _, word := range s {
		at := len(numbers)
		numbers = slices.Grow(numbers, 64)
		room := (*[64]N)(numbers[at : at+64])
		var count uint
		for left := word.Bits; left != 0; left &= left - 1 {
			room[count%64] = word.First + N(bits.TrailingZeros64(left))
			count++
		}
		numbers = numbers[:at+int(count)]
	}
	return numbers
}

// A Sorter is the scratch space for making Sparse sets. It holds nothing between calls.
type Sorter[N ~uint64] struct {
	near  [sortedWords]uint64
	far   []N
	words Sparse[N]
}

// A Sorter needs no comparisons for the numbers in the last sortedWords of the bitmap.
const sortedWords = 1 << 10

// lineWords is how many words are passed over at once if they are unused.
const lineWords = sortedWords / 64

// Sort makes a set of numbers that are below end. It is valid until the next call.
func (s *Sorter[N]) Sort(numbers []N, end N) Sparse[N] {
	s.words = s.words[:0]
	firstWord := max(end/64+1, sortedWords) - sortedWords
	s.far = slices.Grow(s.far[:0], len(numbers))
	far, usedLines := s.mark(numbers, firstWord)

	slices.Sort(far)
	for _, number := range far {
		first := number &^ 63
		if len(s.words) == 0 || s.words[len(s.words)-1].First != first {
			s.words = append(s.words, Word[N]{First: first})
		}
		s.words[len(s.words)-1].Bits |= 1 << (number % 64)
	}
	for ; usedLines != 0; usedLines &= usedLines - 1 {
		s.drain(N(bits.TrailingZeros64(usedLines)), firstWord)
	}
	return s.words
}

// mark sets the bits of the numbers that are near, and returns the others, with a bit for each line that
// it has used. Its loop makes no call, so that the compiler can keep all in registers.
func (s *Sorter[N]) mark(numbers []N, firstWord N) (_ []N, usedLines uint64) {
	far, farCount := s.far[:len(numbers)], 0
	for _, number := range numbers {
		w := number/64 - firstWord
		if w >= sortedWords {
			far[farCount] = number
			farCount++
			continue
		}
		s.near[w] |= 1 << (number % 64)
		usedLines |= 1 << (w / lineWords % 64)
	}
	return far[:farCount], usedLines
}

// drain moves one line of the bitmap to the set.
func (s *Sorter[N]) drain(line, firstWord N) {
	for w := line * lineWords; w < (line+1)*lineWords; w++ {
		if s.near[w] != 0 {
			s.words = append(s.words, Word[N]{64 * (firstWord + w), s.near[w]})
			s.near[w] = 0
		}
	}
}
