package sigbatch

// A Hint is the x of a signature's R, which otherwise takes a square root and a quarter of the
// signature's cost. The curve's equation confirms a hint, so a wrong one changes no verdict. Zero means none.
type Hint [32]byte

// Set makes h the hint of a signature.
func (h *Hint) Set(sig *[64]byte) {
	var nonce compressed
	nonce.set((*[32]byte)(sig[:32]))
	decompress([]*compressed{&nonce})
	*h = Hint(nonce.x)
}

// Fits reports whether h is the hint of a signature.
func (h *Hint) Fits(sig *[64]byte) bool {
	var nonce compressed
	nonce.set((*[32]byte)(sig[:32]))
	return nonce.takeHint(h)
}
