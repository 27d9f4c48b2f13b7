package boottime

import "time"

// Source is a machine's clocks.
type Source interface {
	Now() time.Duration
	Uptime() time.Duration
	Boot() string
	Wall() time.Time
}

// Clock reads the clocks of the machine that a node runs on. The zero value reads this machine's.
type Clock struct {
	Source Source // nil, except on a simulated machine
}

// Now is [Now] on the clock's machine.
func (c Clock) Now() time.Duration {
	if c.Source != nil {
		return c.Source.Now()
	}
	return Now()
}

// Uptime is [Uptime] on the clock's machine.
func (c Clock) Uptime() time.Duration {
	if c.Source != nil {
		return c.Source.Uptime()
	}
	return Uptime()
}

// Boot is [Boot] on the clock's machine.
func (c Clock) Boot() string {
	if c.Source != nil {
		return c.Source.Boot()
	}
	return Boot()
}

// Wall returns the time of day, which may be wrong by any amount.
func (c Clock) Wall() time.Time {
	if c.Source != nil {
		return c.Source.Wall()
	}
	return time.Now()
}
