package wait

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Alarm sleeps on a timer that is a file, so that its goroutine is woken the way a request's is:
// by the network poller. Go's own timers take another path, and are up to a millisecond late.
// One goroutine may sleep on it at a time.
type Alarm struct {
	fd   int
	file *os.File
}

// NewAlarm returns an alarm. With an error it returns one that works too, but on Go's timers.
func NewAlarm() (Alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return Alarm{}, os.NewSyscallError("timerfd_create", err)
	}
	return Alarm{fd, os.NewFile(uintptr(fd), "alarm")}, nil
}

// Sleep returns after d.
func (a Alarm) Sleep(d time.Duration) {
	// A timer that is set to zero never rings.
	if d <= 0 || a.file == nil || a.ring(d) != nil {
		time.Sleep(d)
	}
}

func (a Alarm) ring(after time.Duration) error {
	if err := unix.TimerfdSettime(a.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(after))}, nil); err != nil {
		return err
	}
	var expirations [8]byte
	_, err := a.file.Read(expirations[:])
	return err
}

// Close frees the timer. The alarm must not be used again.
func (a Alarm) Close() { a.file.Close() }
