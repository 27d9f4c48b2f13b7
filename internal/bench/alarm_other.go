//go:build !linux

package bench

import "time"

// alarm sleeps. Outside Linux the runtime's own timers are precise enough.
type alarm struct{}

func newAlarm() (*alarm, error) { return new(alarm), nil }

func (*alarm) sleep(d time.Duration) error {
	time.Sleep(d)
	return nil
}

func (*alarm) Close() error { return nil }
