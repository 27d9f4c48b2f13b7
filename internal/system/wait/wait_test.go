package wait

import (
	"context"
	"errors"
	"testing"
	"time"
)

func TestForSaysWhyTheContextEnded(t *testing.T) {
	ctx, cancel := context.WithCancelCause(t.Context())
	if err := For(ctx, time.Millisecond); err != nil {
		t.Errorf("a live context gave %v", err)
	}
	cause := errors.New("stopped")
	cancel(cause)
	for _, d := range []time.Duration{0, time.Hour} {
		if err := For(ctx, d); !errors.Is(err, cause) {
			t.Errorf("waiting for %v gave %v", d, err)
		}
	}
}

func TestAnAlarmRingsAndIsNeverEarly(t *testing.T) {
	precise, err := NewAlarm()
	if err != nil {
		t.Fatal(err)
	}
	for _, alarm := range []Alarm{precise, {}} {
		for _, d := range []time.Duration{-time.Second, 0, 1, 3 * time.Millisecond} {
			began := time.Now()
			alarm.Sleep(d)
			if slept := time.Since(began); slept < d {
				t.Errorf("slept for %v of %v", slept, d)
			}
		}
		alarm.Close()
	}
}
