package statemachine

// Footprint is what a command asks of some rows, and what became of that.
type Footprint struct {
	Writes []Touch
	Fate   Fate
}

// Touch is a command's write to one row.
type Touch struct {
	Key string
	// Tests says that the command can fail by what the row was, and Derives that the new row is made from the old one.
	Tests, Derives bool
	// Record is what it would store, unless it derives or deletes the row.
	Record []byte
}

// Fate is how a command's writes went.
type Fate uint8

// The fates.
const (
	Postponed Fate = iota // it must be sent again, or has not been applied
	Blocked               // likewise, because of a lock
	Accepted              // they are made, or locked until a verdict
	Rejected              // a condition does not hold, or an earlier copy has decided it
)
