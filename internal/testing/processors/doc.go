// Package processors holds the test that replicas on different processors agree. It has no
// code of its own.
//
// The test links a replica in this process to one that runs under QEMU. Both write extreme
// values to tables whose constraints depend on every bit that the schema's evaluator computes,
// and each must accept all that the other wrote. It runs only if it is given a processor:
//
//	go test ./internal/testing/processors -goarch arm64 -emulator qemu-aarch64
package processors
