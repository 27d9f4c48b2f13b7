package client

import (
	"crypto/rand"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/quarrytide/tidemark/internal/base"
)

// A key is the text of [rand.Text], then madeMark, and then the time of day in milliseconds.
// That time is all that a process knows of when another may have sent the key's transaction.
const (
	madeMark      = "@"
	randomLength  = 26
	randomLetters = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"
)

// NewIdempotencyKey returns a key that has never been used. It tells when it was made, and [Client.CommitWithKey] takes it for ten minutes from then.
func NewIdempotencyKey() string {
	return rand.Text() + madeMark + strconv.FormatInt(time.Now().UnixMilli(), 10)
}

// madeAt returns when [NewIdempotencyKey] made a key, or zero for any other key.
func madeAt(key string) time.Time {
	random, number, _ := strings.Cut(key, madeMark)
	millis, err := strconv.ParseInt(number, 10, 64)
	if err != nil || len(random) < randomLength || strings.Trim(random, randomLetters) != "" {
		return time.Time{}
	}
	return time.UnixMilli(millis)
}

// checkIdempotencyKey refuses what a node would take for no key. HTTP drops the blanks around a header's value.
func checkIdempotencyKey(key string) error {
	if strings.Trim(key, " \t") == "" || !httpguts.ValidHeaderFieldValue(key) {
		return base.Errorf(BadRequest, "%q cannot be an idempotency key", key)
	}
	return nil
}
