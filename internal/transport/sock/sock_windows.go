package sock

import "golang.org/x/sys/windows"

func (Tuning) tune(fd uintptr) {
	_ = windows.SetsockoptInt(windows.Handle(fd), windows.IPPROTO_TCP, windows.TCP_MAXRT, int(deadAfter.Seconds()))
}
