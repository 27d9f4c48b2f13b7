package known

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

type recorder struct{ failure string }

func (*recorder) Helper()             {}
func (*recorder) Logf(string, ...any) {}

func (r *recorder) Errorf(format string, args ...any) { r.failure += fmt.Sprintf(format, args...) }

func TestAMarkPassesOnlyForTheRightReason(t *testing.T) {
	for _, c := range []struct {
		name    string
		mark    func(Test, string, func() error)
		result  error
		failure string
	}{
		{"a bug shows", Bug, Broken("a row is lost"), ""},
		{"a bug has gone", Bug, nil, "remove this mark"},
		{"the setup fails", Bug, errors.New("no port"), "could not run: no port"},
		{"a rare bug shows", Sometimes, Broken("a row is lost"), ""},
		{"a rare bug hides", Sometimes, nil, ""},
		{"a rare bug's setup fails", Sometimes, errors.New("no port"), "could not run: no port"},
	} {
		var r recorder
		c.mark(&r, "lost-row", func() error { return c.result })
		if (r.failure == "") != (c.failure == "") || !strings.Contains(r.failure, c.failure) {
			t.Errorf("%s: the failure is %q, want %q", c.name, r.failure, c.failure)
		}
	}
}
