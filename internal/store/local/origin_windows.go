package local

import (
	"os"
	"unsafe"

	"golang.org/x/sys/windows"
)

// basicInfo is FILE_BASIC_INFO.
type basicInfo struct {
	created, accessed, written, changed windows.Filetime
	attributes                          uint64 // with the padding, and for the alignment
}

// factsOf relies on NTFS, which numbers its files and keeps their times of last change.
func factsOf(path string) (_ fileFacts, ok bool) {
	file, err := os.Open(path)
	if err != nil {
		return fileFacts{}, false
	}
	defer file.Close()
	var info windows.ByHandleFileInformation
	var times basicInfo
	handle := windows.Handle(file.Fd())
	ok = windows.GetFileInformationByHandle(handle, &info) == nil &&
		windows.GetFileInformationByHandleEx(handle, windows.FileBasicInfo, (*byte)(unsafe.Pointer(&times)), uint32(unsafe.Sizeof(times))) == nil
	return fileFacts{uint64(info.FileIndexHigh)<<32 | uint64(info.FileIndexLow), times.changed.Nanoseconds(), times.written.Nanoseconds()}, ok
}
