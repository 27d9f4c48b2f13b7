package logging

import (
	"context"
	"log/slog"
	"time"
)

// Audit logs an event of the audit trail. No log level silences it.
func Audit(log *slog.Logger, what string, details ...any) {
	record := slog.NewRecord(time.Now(), slog.LevelInfo, what, 0)
	record.Add("audit", true)
	record.Add(details...)
	_ = log.Handler().Handle(context.Background(), record) // a log that fails has nowhere to say so
}
