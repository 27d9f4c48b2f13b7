//go:build !linux

package governor

import "time"

// alarm sleeps on one of Go's timers, which is as near to a request's wake-up as other systems allow.
type alarm struct{}

func newAlarm() alarm               { return alarm{} }
func (alarm) sleep(d time.Duration) { time.Sleep(d) }
func (alarm) close()                {}

func yield() {}
