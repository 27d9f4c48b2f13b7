package cli

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

// TestMain refuses to be run as a command. bench, dev and demo start their own program again, and here that would run every test, without end.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		fmt.Fprintf(os.Stderr, "a test has started the test binary as %q\n", os.Args[1])
		os.Exit(exitUsage)
	}
	m.Run()
}
