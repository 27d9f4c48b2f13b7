//go:build !linux

package idle

import (
	"context"
	"errors"
	"log/slog"
	"syscall"
	"time"
)

// Process is never fit for work on this system.
type Process struct{}

// New returns a process that never starts.
func New(*slog.Logger, ...string) *Process { return &Process{} }

// Close does nothing.
func (*Process) Close() {}

// CPU returns zero.
func (*Process) CPU() time.Duration { return 0 }

// Spell returns a context that has ended.
func (*Process) Spell() context.Context { return NoSpell() }

// Dial fails.
func (*Process) Dial(syscall.Conn) (Job, error) { return nil, errors.ErrUnsupported }

// Serve fails.
func Serve(Handler) error { return errors.ErrUnsupported }

// Yield does nothing.
func Yield() {}
