package base

import (
	"errors"
	"fmt"
	"time"
)

// Code classifies an error for users. The values are those of the HTTP interface.
type Code string

// The error codes.
const (
	BadRequest           Code = "bad_request"
	BadToken             Code = "bad_token"
	Unauthorized         Code = "unauthorized"
	Forbidden            Code = "forbidden"
	NotFound             Code = "not_found"
	TableNotFound        Code = "table_not_found"
	RowNotFound          Code = "row_not_found"
	ExportNotFound       Code = "export_not_found"
	SnapshotNotFound     Code = "snapshot_not_found"
	ConditionFailed      Code = "condition_failed"
	Overflow             Code = "overflow"
	Conflict             Code = "conflict"
	AlreadyExists        Code = "already_exists"
	InUse                Code = "in_use"
	PastEnd              Code = "past_end"
	SnapshotExpired      Code = "snapshot_expired"
	TableWritten         Code = "table_written"
	SnapshotLate         Code = "snapshot_late"
	SnapshotDue          Code = "snapshot_due"
	SourceOwned          Code = "source_owned"
	Deposed              Code = "deposed"
	OutOfTurn            Code = "out_of_turn"
	PreconditionFailed   Code = "precondition_failed"
	PreconditionRequired Code = "precondition_required"
	RangeNotSatisfiable  Code = "range_not_satisfiable"
	TooLarge             Code = "too_large"
	Busy                 Code = "busy"
	Unavailable          Code = "unavailable"
	OutcomeUnknown       Code = "outcome_unknown"
)

// EndReason says why an export or a named snapshot ended.
type EndReason string

// These are the reasons for which an export or a snapshot ends.
const (
	EndLease    EndReason = "lease"
	EndIdle     EndReason = "idle"
	EndBudget   EndReason = "budget"
	EndReleased EndReason = "released"
	// EndRecovered says that a range of its table was lost, and has been rebuilt without its history.
	EndRecovered EndReason = "recovered"
)

// Error is a failure that a user can act on. Logs and outcomes store its fields by position, so a new one goes last.
type Error struct {
	Code    Code      `json:"code"`
	Message string    `json:"message"`
	Reason  EndReason `json:"reason,omitempty"` // only with SnapshotExpired
	// RetryAfter, unless it is zero, is when a request that got Busy is expected to succeed.
	RetryAfter time.Duration `json:"-"`
	// DueInSeconds, unless it is zero, says that a schedule has yet to take the snapshot that was asked for, and when it will.
	DueInSeconds float64 `json:"due_in_s,omitempty"`
	// OpIndex, unless it is nil, is the place of a transaction's operation that failed, counted from zero.
	OpIndex *int `json:"op_index,omitempty" since:"6"`
}

func (e *Error) Error() string { return e.Message }

// OpNumber is the place of an operation in its transaction, counted from one. Zero names none.
type OpNumber uint16

// Blame returns a failure, which may be nil, as that of the operation.
func (n OpNumber) Blame(failure *Error) *Error {
	if failure == nil || n == 0 {
		return failure
	}
	blamed := *failure
	blamed.OpIndex = new(int(n) - 1)
	return &blamed
}

// IsZero lets an encoding leave a number out.
func (n OpNumber) IsZero() bool { return n == 0 }

// Errorf returns an [Error] with a formatted message.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// Expired returns the error for reading an export or snapshot that has ended.
func Expired(reason EndReason) *Error {
	why := map[EndReason]string{
		EndLease:     "its lease ran out",
		EndIdle:      "it was idle for too long",
		EndBudget:    "it held more storage than it was allowed",
		EndReleased:  "it was released",
		EndRecovered: "a range of its table was lost, and has been recovered without that instant",
	}[reason]
	return &Error{Code: SnapshotExpired, Message: "snapshot expired: " + why, Reason: reason}
}

// AsError returns the [Error] in err's chain. Any other error counts as [Unavailable].
func AsError(err error) *Error {
	if e, ok := errors.AsType[*Error](err); ok || err == nil {
		return e
	}
	return &Error{Code: Unavailable, Message: err.Error()}
}

// CodeOf returns the code of err, or "" for nil.
func CodeOf(err error) Code {
	if err == nil {
		return ""
	}
	return AsError(err).Code
}
