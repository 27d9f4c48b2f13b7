package api

import (
	"net/http"
	"strconv"
	"strings"
	"time"
)

// longestPreferredWait is short, so that such a request does not hold up a node that is stopping.
const longestPreferredWait = 5 * time.Second

// preference returns the value of one of a request's preferences, as RFC 7240 has them.
func preference(h http.Header, name string) (value string, found bool) {
	for one := range strings.SplitSeq(strings.Join(h.Values("Prefer"), ","), ",") {
		one, _, _ = strings.Cut(one, ";")
		if key, value, _ := strings.Cut(one, "="); strings.EqualFold(strings.TrimSpace(key), name) {
			return strings.Trim(value, "\" \t"), true
		}
	}
	return "", false
}

func prefersAsync(h http.Header) bool {
	_, found := preference(h, "respond-async")
	return found
}

// preferredWait returns how long an answer may be held back. A value that is no number of seconds is ignored, as the RFC asks.
func preferredWait(h http.Header) time.Duration {
	value, _ := preference(h, "wait")
	seconds, _ := strconv.ParseUint(value, 10, 16) // zero if it is malformed, and the greatest if it is too large
	return min(time.Duration(seconds)*time.Second, longestPreferredWait)
}
