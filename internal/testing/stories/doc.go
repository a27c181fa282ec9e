// Package stories plays seeded stories of crashes, damage, full disks, restores, files, drops and lies among real
// nodes. Only the clock, the disks and the wires are stood in for. A judge looks at what a user could see: the
// status, exports, rows, and whether a write or a revocation is taken.
//
//	story_test.go    the events, and how a seed draws them
//	world_test.go    the devices, and what each event does to them
//	device_test.go   one device: its disk, its runs, and what it shows
//	history_test.go  the operations, and the database with which every story begins
//	network_test.go  lines that open, stall and break
//	lies_test.go     what the liar makes of its node's messages
//	judge_test.go    the promises that hold at every moment
//	clients_test.go  the promises to a client with a session token
//	healing_test.go  the promises that hold once the faults are over
//	wipes_test.go    stories of their own, in which owners wipe devices
//
// A seed fixes the events, but not the order in which goroutines run. So a story that has failed may need several plays to fail again:
//
//	go test ./internal/testing/stories -stories 100000 -timeout 0
//	go test ./internal/testing/stories -first-story SEED -stories 1 -narrate -count 10
package stories
