// Package scenario holds the tests that set the whole engine (log, ledger and
// tables, on a disk that can crash) against package model. It has no code of
// its own.
//
// TestScripts runs the stories in testdata/*.txt, most of them attacks, and then
// replays each one's operations in every causal order, or in many. The language
// is described in script_test.go. After changing a story, regenerate its answers
// and read the difference:
//
//	go test ./internal/testing/scenario -run Scripts -rewrite
//
// TestRandomHistories does the same for histories that nobody would think of.
// A failure names its seed. To repeat one, or to search further:
//
//	go test ./internal/testing/scenario -run Random -first 17 -seeds 1
//	go test ./internal/testing/scenario -run Random -first 1000 -seeds 5000
//
// TestRowsAreAsIfThievesHadNeverWritten takes the same flags. Its judge is not the model, but
// a book of what honest people did. So do the searches in amounts_test.go, which judge the writer
// under rules 2, and TestCrowdedHistories, whose every seed is ten short histories of a few keys.
package scenario
