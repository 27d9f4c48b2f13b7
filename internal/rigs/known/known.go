// Package known marks the tests of open bugs as expected to fail. The product does not use it.
//
// Such a test states a promise, and returns Broken if the promise is not kept. Any other error, a panic and a call of
// t.Fatal fail the test as usual, so a test whose own setup goes wrong does not pass for one that showed its bug.
// Each name has a line under "Known issues" in the README.
package known

import (
	"errors"
	"fmt"
)

// Test is what a mark needs of *testing.T.
type Test interface {
	Helper()
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
}

var errBroken = errors.New("the promise is broken")

// Broken says how a promise was broken.
func Broken(format string, args ...any) error {
	return fmt.Errorf("%w: %s", errBroken, fmt.Sprintf(format, args...))
}

// Bug checks a promise that an open bug breaks in every run. The test fails if the promise is kept.
func Bug(t Test, name string, promise func() error) {
	t.Helper()
	if kept(t, name, promise) {
		t.Errorf("the known issue %s did not show: if it is fixed, remove this mark and its line in the README", name)
	}
}

// Sometimes checks a promise that an open bug breaks only in some runs. The test passes whether or not it is kept.
func Sometimes(t Test, name string, promise func() error) {
	t.Helper()
	if kept(t, name, promise) {
		t.Logf("the known issue %s did not show in this run", name)
	}
}

// kept runs a check, and reports the outcomes that both marks treat alike.
func kept(t Test, name string, promise func() error) bool {
	t.Helper()
	err := promise()
	if errors.Is(err, errBroken) {
		t.Logf("expected failure, the known issue %s: %v", name, err)
	} else if err != nil {
		t.Errorf("the test of the known issue %s could not run: %v", name, err)
	}
	return err == nil
}
