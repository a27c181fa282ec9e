package acceptance

import "math/rand/v2"

// Noise is a text of so many bytes, of which packing saves under a fifth. A test needs it
// if it counts on the bytes that cross a link.
func Noise(bytes int) string {
	text := make([]byte, bytes)
	for i := range text {
		text[i] = ' ' + rand.N[byte]('~'-' '+1)
	}
	return string(text)
}
