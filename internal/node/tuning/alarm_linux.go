package tuning

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A kernelAlarm is a timerfd. Each of the runtime's own timers also wakes its monitor thread, which
// then polls until the process is idle again. A file that becomes readable leaves that thread asleep.
type kernelAlarm struct {
	file *os.File
	raw  syscall.RawConn
}

func newKernelAlarm() (Alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), "alarm")
	raw, err := file.SyscallConn()
	if err == nil {
		err = file.SetReadDeadline(time.Time{}) // This fails unless the runtime polls the file.
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return kernelAlarm{file, raw}, nil
}

func (a kernelAlarm) Set(delay time.Duration) {
	if delay > 0 {
		a.setTime(delay)
		return
	}
	_ = a.file.SetReadDeadline(time.Unix(1, 0)) // A busy runtime polls only every 10 ms.
}

func (a kernelAlarm) Stop()  { a.setTime(0) }
func (a kernelAlarm) Close() { _ = a.file.Close() }

// setTime can fail only once the alarm is closed.
func (a kernelAlarm) setTime(delay time.Duration) {
	_ = a.raw.Control(func(fd uintptr) {
		_ = unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}, nil)
	})
}

func (a kernelAlarm) Wait() bool {
	err := a.raw.Read(hasRung)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = a.file.SetReadDeadline(time.Time{})
	}
	return err == nil
}

// hasRung makes a raw system call, since any other would wake the monitor thread.
func hasRung(fd uintptr) bool {
	var rings uint64
	_, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&rings)), unsafe.Sizeof(rings))
	return errno == 0
}
