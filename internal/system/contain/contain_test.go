package contain

import (
	"errors"
	"io"
	"strings"
	"testing"
)

func TestAPanicBecomesAnErrorThatSaysWhereItWas(t *testing.T) {
	ended := make(chan error)
	var none []error
	Go(func() error { return none[3] }, func(err error) { ended <- err })
	err := <-ended
	if p, ok := errors.AsType[*PanicError](err); !ok || !strings.HasPrefix(p.Where, "contain/contain_test.go:") || !strings.Contains(err.Error(), "index out of range [3]") {
		t.Errorf("got %v", err)
	}
}

func TestWorkThatDoesNotPanicKeepsItsResult(t *testing.T) {
	if n, err := Value(func() (int, error) { return 7, io.EOF }); n != 7 || !errors.Is(err, io.EOF) {
		t.Errorf("got %d and %v", n, err)
	}
}
