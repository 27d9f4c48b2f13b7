// Package contain keeps a panic in work that can be done again from ending the process. It becomes that work's error.
//
// It is for serving requests, and for the goroutines that a library starts in its caller's program. It is never for work that
// changes replicated or stored state, such as applying the log, since half of a change would then be kept.
// The work must release its locks with defer.
package contain

import (
	"fmt"
	"path/filepath"
	"runtime"
	"strings"
)

// PanicError is a panic that was contained.
type PanicError struct {
	Value any
	// Where lists the innermost calls that led to it.
	Where string
}

func (e *PanicError) Error() string {
	return fmt.Sprintf("a bug in Tidemark: %v (at %s)", e.Value, e.Where)
}

// Go does work on a new goroutine, and then calls done there with its error, which is a [PanicError] if it panicked.
func Go(work func() error, done func(error)) {
	go func() { done(Call(work)) }()
}

// Call does work, and returns a [PanicError] if it panics.
func Call(work func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = &PanicError{Value: value, Where: callers()}
		}
	}()
	return work()
}

// Value is [Call] for work that has a result.
func Value[T any](work func() (T, error)) (result T, err error) {
	err = Call(func() (err error) {
		result, err = work()
		return err
	})
	return result, err
}

// callers describes the stack of the panic that its caller has just recovered.
func callers() string {
	const most = 6
	var counters [32]uintptr
	var places []string
	frames := runtime.CallersFrames(counters[:runtime.Callers(3, counters[:])])
	for more := true; more && len(places) < most; {
		var frame runtime.Frame
		frame, more = frames.Next()
		if !strings.HasPrefix(frame.Function, "runtime.") {
			places = append(places, fmt.Sprintf("%s/%s:%d", filepath.Base(filepath.Dir(frame.File)), filepath.Base(frame.File), frame.Line))
		}
	}
	return strings.Join(places, ", ")
}
