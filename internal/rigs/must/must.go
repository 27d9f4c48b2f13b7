// Package must stops a test or a simulation at the first thing that is not as it should be. The product does not use it.
package must

import (
	"errors"
	"reflect"
	"testing"
)

// Get returns the value of a call that cannot fail. Like Do it panics, and so serves in any goroutine.
func Get[T any](value T, err error) T {
	Do(err)
	return value
}

// Do panics unless every error is nil.
func Do(errs ...error) {
	if err := errors.Join(errs...); err != nil {
		panic(err)
	}
}

// Equal ends the test unless got and want are deeply equal.
func Equal[T any](t testing.TB, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s: got %+v, want %+v", what, got, want)
	}
}
