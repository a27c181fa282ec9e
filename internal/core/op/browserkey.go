package op

import "encoding/binary"

// browserMarkBits is how many bits of a browser's key are zero. Finding such a key takes a thousand tries.
const browserMarkBits = 10

// HasBrowserMark reports whether the key looks as if a browser had made it. A browser may erase its key, so that
// must not become a founder's, and whoever names a founder sees nothing but the key. The mark guards against
// a mistake, and decides no validity: about one in a thousand keys from elsewhere has it by chance.
func (k Key) HasBrowserMark() bool {
	return binary.LittleEndian.Uint16(k[16:])%(1<<browserMarkBits) == 0 && k.Usable()
}

// GenerateBrowserSigner makes a new key pair whose key has a browser's mark.
func GenerateBrowserSigner() *Signer { return generateSigner(true) }
