package whole

import (
	"fmt"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// hangTime is the real time for which virtual time may stand still.
const hangTime = time.Minute

// beat counts virtual seconds, until it is stopped.
func beat(pulse *atomic.Int64) (stop func()) {
	stopped := make(chan struct{})
	go func() {
		for {
			select {
			case <-stopped:
				return
			case <-time.After(time.Second):
				pulse.Add(1)
			}
		}
	}()
	return func() { close(stopped) }
}

// watch runs outside the bubble, and ends the process if the pulse stops. Nothing less can end a bubble that hangs.
func watch(pulse *atomic.Int64, test string) (stop func()) {
	stopped := make(chan struct{})
	go func() {
		// Seconds are counted one by one, so that a pause of this whole process is not taken for a hang.
		for last, still := int64(0), time.Duration(0); still < hangTime; still += time.Second {
			select {
			case <-stopped:
				return
			case <-time.After(time.Second):
			}
			if now := pulse.Load(); now != last {
				last, still = now, 0
			}
		}
		all := stacks()
		awake := slices.DeleteFunc(slices.Clone(all), func(stack string) bool {
			return !inBubble.MatchString(stack) || strings.Contains(stack, "(durable)")
		})
		panic(fmt.Sprintf("%s: virtual time stands still, because these goroutines spin or wait for a mutex:\n\n%s\n\nAll goroutines:\n\n%s",
			test, strings.Join(awake, "\n\n"), strings.Join(all, "\n\n")))
	}()
	return func() { close(stopped) }
}

var inBubble = regexp.MustCompile(`synctest bubble \d+\]`)

// stacks returns every goroutine's stack, the caller's first.
func stacks() []string {
	for text := make([]byte, 1<<20); ; text = make([]byte, 2*len(text)) {
		if n := runtime.Stack(text, true); n < len(text) {
			return strings.Split(string(text[:n]), "\n\n")
		}
	}
}

// othersInBubble returns the stacks of the goroutines in the caller's bubble, but for its own and those of synctest.
func othersInBubble() []string {
	all := stacks()
	bubble := inBubble.FindString(all[0])
	return slices.DeleteFunc(all[1:], func(stack string) bool {
		return !strings.Contains(stack, bubble) || strings.Contains(stack, "testing/synctest.")
	})
}
