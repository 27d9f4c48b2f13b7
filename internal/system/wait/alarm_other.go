//go:build !linux

package wait

import "time"

// Alarm sleeps on one of Go's timers, which outside Linux are precise enough.
type Alarm struct{}

// NewAlarm returns an alarm.
func NewAlarm() (Alarm, error) { return Alarm{}, nil }

// Sleep returns after d.
func (Alarm) Sleep(d time.Duration) { time.Sleep(d) }

// Close does nothing.
func (Alarm) Close() {}
