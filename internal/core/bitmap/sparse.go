package bitmap

import (
	"math/bits"
	"runtime"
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

// Last is the greatest number in a word that is not zero.
func (w Word[N]) Last() N { return w.First + N(bits.Len64(w.Bits)-1) }

// Lowest is the least number in a word that is not zero.
func (w Word[N]) Lowest() N { return w.First + N(LowestBit(w.Bits)) }

// LowestBit is bits.TrailingZeros64 of a word that is not zero, for the loops over an operation's parents.
// On amd64 that compiles to BSF, which AMD's processors run from microcode: a loop is then half as fast.
func LowestBit(word uint64) int {
	if runtime.GOARCH == "amd64" {
		return bits.OnesCount64(^word&(word-1)) & 63
	}
	return bits.TrailingZeros64(word) & 63
}

// Last is the greatest number in the set, or zero.
func (s Sparse[N]) Last() N {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].Last()
}

// Count is how many numbers the set has.
func (s Sparse[N]) Count() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word.Bits)
	}
	return count
}

// AppendBits adds first+n for each bit n of run. First must be above every number in the set.
func (s Sparse[N]) AppendBits(first N, run uint64) Sparse[N] {
	low, high := Word[N]{first &^ 63, run << (first % 64)}, Word[N]{first&^63 + 64, run >> 1 >> (63 - first%64)}
	if last := len(s) - 1; last >= 0 && s[last].First == low.First {
		s[last].Bits |= low.Bits
	} else if low.Bits != 0 {
		s = append(s, low)
	}
	if high.Bits != 0 {
		s = append(s, high)
	}
	return s
}

// Has reports whether a number is in the set.
func (s Sparse[N]) Has(number N) bool {
	at := slices.IndexFunc(s, func(word Word[N]) bool { return word.First == number&^63 })
	return at >= 0 && s[at].Bits&(1<<(number%64)) != 0
}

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
			room[count%64] = word.First + N(LowestBit(left))
			count++
		}
		numbers = numbers[:at+int(count)]
	}
	return numbers
}

// A Sorter makes Sparse sets of numbers that come in any order.
type Sorter[N ~uint64] struct {
	near      [sortedWords]uint64 // a bitmap of the numbers from first on
	first     N
	usedLines uint64 // a bit for each line of near that has any bit set
	far       []N    // the other numbers
	words     Sparse[N]
}

// A Sorter needs no comparisons for the numbers in the last sortedWords of the bitmap.
const sortedWords = 1 << 10

// lineWords is how many words are passed over at once if they are unused.
const lineWords = sortedWords / 64

// Sort makes a set of numbers that are below end. It is valid until the next call.
func (s *Sorter[N]) Sort(numbers []N, end N) Sparse[N] {
	s.Begin(end)
	s.Add(numbers...)
	return s.Finish()
}

// Begin begins a set of numbers that are below end. Finish must follow.
func (s *Sorter[N]) Begin(end N) { s.first = 64 * (max(end/64+1, sortedWords) - sortedWords) }

// Add adds some numbers.
func (s *Sorter[N]) Add(numbers ...N) {
	for numbers = s.addNear(numbers); len(numbers) > 0; numbers = s.addNear(numbers[1:]) {
		s.far = append(s.far, numbers[0])
	}
}

// addNear returns the numbers from the first that is far. It makes no call, so that the compiler can keep all in registers.
func (s *Sorter[N]) addNear(numbers []N) []N {
	first, usedLines, count := s.first, s.usedLines, 0
	for ; count < len(numbers); count++ {
		place := numbers[count] - first
		if place >= 64*sortedWords {
			break
		}
		s.near[place/64%sortedWords] |= 1 << (place % 64)
		usedLines |= 1 << (place / 64 / lineWords % 64)
	}
	s.usedLines = usedLines
	return numbers[count:]
}

// AddRun adds first+n for each bit n of run. It adds none and reports false if they are far from the end.
func (s *Sorter[N]) AddRun(first N, run uint64) bool {
	place := first - s.first
	if place >= 64*sortedWords {
		return false
	}
	low, high := place/64, (place/64+1)%sortedWords // No bit wraps around, since the numbers are below the end.
	s.near[low] |= run << (place % 64)
	s.near[high] |= run >> 1 >> (63 - place%64)
	s.usedLines |= 1<<(low/lineWords) | 1<<(high/lineWords)
	return true
}

// AddShifted adds each number of a word, plus the shift that is at its place in the word.
func (s *Sorter[N]) AddShifted(word Word[N], shifts *[64]int32) {
	first, usedLines := word.First-s.first, s.usedLines
	var far uint64
	for left := word.Bits; left != 0; left &= left - 1 {
		bit := LowestBit(left)
		place := first + N(bit) + N(shifts[bit])
		if place >= 64*sortedWords {
			far |= 1 << bit
			continue
		}
		s.near[place/64%sortedWords] |= 1 << (place % 64)
		usedLines |= 1 << (place / 64 / lineWords % 64)
	}
	s.usedLines = usedLines
	for ; far != 0; far &= far - 1 {
		bit := bits.TrailingZeros64(far)
		s.far = append(s.far, word.First+N(bit)+N(shifts[bit]))
	}
}

// Finish returns the set, which is valid until the next is finished.
func (s *Sorter[N]) Finish() Sparse[N] {
	s.words = s.words[:0]
	slices.Sort(s.far)
	for _, number := range s.far {
		first := number &^ 63
		if len(s.words) == 0 || s.words[len(s.words)-1].First != first {
			s.words = append(s.words, Word[N]{First: first})
		}
		s.words[len(s.words)-1].Bits |= 1 << (number % 64)
	}
	s.far = s.far[:0]
	for ; s.usedLines != 0; s.usedLines &= s.usedLines - 1 {
		s.drain(N(bits.TrailingZeros64(s.usedLines)))
	}
	return s.words
}

// drain moves one line of the bitmap to the set.
func (s *Sorter[N]) drain(line N) {
	for w := line * lineWords; w < (line+1)*lineWords; w++ {
		if s.near[w] != 0 {
			s.words = append(s.words, Word[N]{s.first + 64*w, s.near[w]})
			s.near[w] = 0
		}
	}
}
