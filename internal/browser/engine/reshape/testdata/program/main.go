// Command program prints results that depend on loops, switches, registers of each type, growing stacks, goroutines and panics.
package main

import (
	"bytes"
	"compress/flate"
	"crypto/sha256"
	"fmt"
	"math/big"
	"math/rand/v2"
	"regexp"
	"runtime"
	"slices"
)

func main() {
	results := make([]chan string, 8)
	for seed := range results {
		results[seed] = make(chan string)
		go func() {
			defer func() { results[seed] <- fmt.Sprint(recover()) }()
			descend(rand.New(rand.NewPCG(uint64(seed), 0)), 500, nil)
		}()
	}
	for _, result := range results {
		fmt.Println(<-result)
	}
}

func descend(random *rand.Rand, depth int, text []byte) {
	single, double, numbers := float32(1), 1.0, random.Perm(20)
	for _, n := range numbers {
		switch n % 3 {
		case 0:
			single += float32(n) / 7
		case 1:
			double /= float64(n) + float64(single)
		default:
			runtime.Gosched()
		}
	}
	slices.Sort(numbers[depth%20:])
	text = fmt.Appendln(text, single, double, numbers, new(big.Int).MulRange(1, int64(depth%50)))
	if depth > 0 {
		descend(random, depth-1, text)
	}
	runtime.GC()
	var packed bytes.Buffer
	packer, _ := flate.NewWriter(&packed, flate.DefaultCompression)
	packer.Write(regexp.MustCompile(`(\d+) (1\d*)`).ReplaceAll(text, []byte("$2 $1")))
	packer.Close()
	panic(sha256.Sum256(packed.Bytes()))
}
