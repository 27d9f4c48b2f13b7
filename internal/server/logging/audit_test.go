package logging

import (
	"log/slog"
	"strings"
	"testing"
)

func TestNoLevelSilencesTheAuditLog(t *testing.T) {
	var log strings.Builder
	Audit(slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelError})), "key deleted", "name", "acme")
	if !strings.HasSuffix(log.String(), `msg="key deleted" audit=true name=acme`+"\n") {
		t.Errorf("got %q", &log)
	}
}
