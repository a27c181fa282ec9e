package crypt

import (
	"errors"
	"regexp"
	"strings"
)

// ErrForeignFile means that a folder has a file that is not the replica's, and that would be of no use if it were encrypted.
var ErrForeignFile = errors.New("is not one of the replica's files; move it out of the folder first")

var (
	// ownFiles matches the files that a replica of any build reads through its FS.
	ownFiles = wholeNames(
		`key|new-key|database-id|api-token|last-contacts|loans|notices|replacing|tables\.db`,
		`(draft\.)?ops\.((log|index|times)(\.part-\d{6,})?(\.kept)?|ids\.\d+-\d+|checkpoint|latest|damaged|order|held)`,
		`(draft\.)?journal(\.unread|\.(facts|times)(\.copy)?)?`,
		`salvage(\.(json|ids|kept|loose(\.[0-9a-f]{12})?|damaged\.\d+|torn\.[0-9a-f]{12}|unread\.\d+\.\d+-\d+(\.before|\.after)?))?`,
		`(dropped|expelled)\.[0-9a-f]{12}\.ops`,
		`first-received(\.copy)?|requests(\.copy|\.dropped|\.results(\.\d+)?)?`,
		`(invites|joined|peers|successions|reissue|catching-up|request-warnings)\.json`,
		`sql-history(\.[A-Z2-7]{26})?`,
		`erasure(\.list(\.[0-9a-f]{64})?|\.copy)?|[0-9a-f]{64}\.[0-9a-f]{16}\.\d+(\.[0-9a-f]{32})?(\.part)?`,
	)
	// plainFiles matches those that are never encrypted. They hold marks, and the addresses of a running process.
	plainFiles = wholeNames(`encryption(\.copy)?|lock|wiping|listen|origin(-stamp|-pulse|-tickets|-closed)?|api-(addr|run|spare)|\.DS_Store`)
)

// wholeNames matches some names, and the temporary files through which those are replaced.
func wholeNames(patterns ...string) *regexp.Regexp {
	return regexp.MustCompile(`^(` + strings.Join(patterns, "|") + `)(\.tmp)?$`)
}

// IsOwnFile reports whether an encrypted folder's file of this name is encrypted.
func IsOwnFile(name string) bool { return ownFiles.MatchString(name) }

// IsReserved reports whether a replica may use a file of this name in its folder.
func IsReserved(name string) bool {
	return ownFiles.MatchString(name) || plainFiles.MatchString(name) || draftName.MatchString(name)
}
