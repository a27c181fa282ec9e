package disktest

// FlipBelowCache is Flip for a file that the system has cached. Reads show the damage only after Uncache, or after a crash.
func (f *FS) FlipBelowCache(name string, offset int64, bit uint) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.names[name].durable[offset] ^= 1 << (bit % 8)
}
