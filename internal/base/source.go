package base

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// A call that a source's follower makes has its [Turn] in FollowerHeader. A transaction that leaves the tables whole has their [Position] in PositionHeader.
const (
	FollowerHeader = "Tidemark-Follower"
	PositionHeader = "Tidemark-Position"
)

// LSN is a place in a source's log. As text it has PostgreSQL's form, such as 16/B374D848.
type LSN uint64

func (l LSN) String() string { return fmt.Sprintf("%X/%X", uint64(l)>>32, uint64(l)&0xffffffff) }

// MarshalText implements [encoding.TextMarshaler].
func (l LSN) MarshalText() ([]byte, error) { return []byte(l.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (l *LSN) UnmarshalText(text []byte) error {
	upper, lower, _ := strings.Cut(string(text), "/")
	high, highErr := strconv.ParseUint(upper, 16, 32)
	low, lowErr := strconv.ParseUint(lower, 16, 32)
	if highErr != nil || lowErr != nil {
		return Errorf(BadRequest, "%.40q is not an LSN, such as 16/B374D848", text)
	}
	*l = LSN(high<<32 | low)
	return nil
}

// Position is a state of a source between two transactions. It has those that end at or before LSN, which are those that had committed by Time.
type Position struct {
	LSN  LSN       `json:"lsn"`
	Time time.Time `json:"time"` // by the source's clock
}

// Precedes reports whether p is short of q, by either measure.
func (p Position) Precedes(q Position) bool { return p.LSN < q.LSN || p.Time.Before(q.Time) }

// Header returns the value of a [PositionHeader].
func (p Position) Header() string {
	return p.LSN.String() + " " + p.Time.UTC().Format(time.RFC3339Nano)
}

// Check refuses a position that no source has.
func (p Position) Check() error {
	if p.LSN == 0 || p.Time.UTC().Year() < 1970 || p.Time.UTC().Year() > 9999 {
		return Errorf(BadRequest, "a position needs an LSN above 0/0, and a time from 1970 to 9999")
	}
	return nil
}

// ParsePosition is the inverse of [Position.Header].
func ParsePosition(header string) (p Position, _ error) {
	lsn, at, _ := strings.Cut(header, " ")
	lsnErr, timeErr := p.LSN.UnmarshalText([]byte(lsn)), p.Time.UnmarshalText([]byte(at))
	if lsnErr != nil || timeErr != nil {
		return p, Errorf(BadRequest, "%s must be an LSN and a time in RFC 3339, not %.100q", PositionHeader, header)
	}
	return p, p.Check()
}

// SourcePosition says which state of a source an instant holds.
type SourcePosition struct {
	Name string    `json:"name"`
	LSN  LSN       `json:"lsn"`
	Time time.Time `json:"time"`
}

// Equal reports whether two positions, either of which may be nil, are the same.
func (p *SourcePosition) Equal(q *SourcePosition) bool {
	return p == q || p != nil && q != nil && p.Name == q.Name && p.LSN == q.LSN && p.Time.Equal(q.Time)
}

// Turn is a follower's right to write. The follower numbers its steps, and each step ends the turns of those before it.
type Turn struct {
	Follower string `json:"follower"`
	Step     uint64 `json:"step"`
}

// Header returns the value of a [FollowerHeader].
func (t Turn) Header() string { return t.Follower + " " + strconv.FormatUint(t.Step, 10) }

// ParseTurn is the inverse of [Turn.Header].
func ParseTurn(header string) (Turn, error) {
	follower, number, _ := strings.Cut(header, " ")
	step, err := strconv.ParseUint(number, 10, 64)
	if err != nil || follower == "" || len(follower) > 64 {
		return Turn{}, Errorf(BadRequest, "%s must be a follower's id and the number of a step, not %.100q", FollowerHeader, header)
	}
	return Turn{follower, step}, nil
}
